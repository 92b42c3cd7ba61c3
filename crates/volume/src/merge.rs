//! Bringing what a fork has changed into a mount of a relative.
//!
//! It is a three-way merge of paths, between the *base* that both sides once had, the fork (*theirs*) and the target
//! (*ours*). Like a restore it works through the mount, under the caller's rights and the quota:
//!
//! 1. Read what the [`source`] has changed, and look at those [`rows`] in the [`target`].
//! 2. [`Decide`](decision) which of them to take, and stop here at a conflict.
//! 3. Make [`copies`] in a private directory, and note in the [`record`] that they are on their way.
//! 4. Put them in place, wherever nothing has been saved meanwhile: see [`steps`] and [`dates`].
//! 5. Note what has been merged. For those paths, that is the base of the next merge, in either direction.

mod copies;
mod databases;
mod dates;
mod decision;
mod directories;
mod exclusions;
mod pair;
mod record;
mod rows;
mod source;
mod steps;
mod survey;
mod target;
mod versions;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::pin::{Pin, pin};

use futures::future::{Either, join, select, try_join4};
use tarn_chunks::ReadError;
use tarn_store::Store;

use self::decision::Plan;
pub use self::decision::Side;
use self::directories::When;
pub use self::exclusions::Exclusions;
use self::exclusions::SCRATCH_PREFIX;
use self::record::Record;
use self::rows::Verdict;
use self::source::Source;
use self::steps::{Private, Stamps, Steps};
use self::survey::Survey;
use self::target::Tree;
use self::versions::Versions;
use crate::error::At;
use crate::restore::scratch::{self, Scratch};
use crate::restore::{unless_ended, witness};
use crate::stored_view::Attempts;
use crate::{Difference, OnProgress, VolumeError};

/// What to merge, and where to.
pub struct Merge<'a> {
    /// The fork, or a snapshot or a point of it.
    pub source: &'a Store,
    /// The volume that is mounted.
    pub target: &'a Store,
    /// A directory in that mount. Only what is below it is merged.
    pub directory: &'a Path,
    /// Its path from the volume's root.
    pub subtree: &'a Path,
    /// The paths that stay as they are.
    pub exclusions: &'a Exclusions,
    /// Who wins each conflict. With nobody, a conflict stops the merge.
    pub winner: Option<Side>,
    /// Whether to write nothing, and only say what would happen.
    pub is_dry_run: bool,
}

/// What a merge did, or would do. The paths start from its directory, and are in order.
#[derive(Debug, Default)]
pub struct Merged {
    /// What has become of the target.
    pub changes: Vec<Difference>,
    /// The paths that both sides have changed differently, each with the side that has won.
    pub conflicts: Vec<(PathBuf, Option<Side>)>,
    /// The paths that were changed in the target during the merge, and have not been merged.
    pub overtaken: Vec<PathBuf>,
    /// The fork's files that have been left out, since their first writes are not yet saved, or were lost.
    pub unsaved: Vec<PathBuf>,
    /// The paths that could not be put in place.
    pub failed: Vec<(PathBuf, io::Error)>,
    /// The paths that have their content, but not all their attributes.
    pub unfinished: Vec<(PathBuf, io::Error)>,
    /// The file bytes that were copied.
    pub bytes: u64,
}

/// Merges, unless there is a conflict that nobody wins. If `stop` ends before the copies are whole, nothing changes.
/// It is first polled before anything is made.
pub async fn merge(
    merge: &Merge<'_>,
    stop: impl Future<Output = ()>,
    on_progress: OnProgress<'_>,
) -> Result<Merged, VolumeError> {
    let tree = Tree::open(merge.directory)?;
    let (mut stop, mut attempts) = (pin!(stop), Attempts::default());
    loop {
        let attempt = async { merge.prepare(&tree).await?.run(stop.as_mut(), on_progress).await };
        // Nothing of the fork is read once anything has been put in place.
        match attempt.await {
            Err(VolumeError::Read(ReadError::Missing(object))) if attempts.is_news(object)? => {}
            outcome => return outcome,
        }
    }
}

/// A merge that has been planned.
struct Job<'a> {
    merge: &'a Merge<'a>,
    tree: &'a Tree,
    source: Source,
    record: Record,
    plan: Plan,
}

impl<'a> Merge<'a> {
    /// It first removes what the caller's killed merges have left.
    async fn prepare(&'a self, tree: &'a Tree) -> Result<Job<'a>, VolumeError> {
        let (source, mut record) = Source::open(self.source, self.target).await?;
        let changed = source.changed().await?;
        record.heed_changes(&changed);
        if !self.is_dry_run {
            for kept in scratch::clear_abandoned(tree.root(), SCRATCH_PREFIX) {
                let path = self.directory.join(kept.scratch.name);
                tracing::warn!(
                    "a merge by release 0.2.0 has left {}, which may hold a save",
                    path.display()
                );
            }
        }
        let Self { subtree, exclusions, .. } = *self;
        let survey = Survey { source: &source, record: record.bases(), subtree, exclusions, tree };
        let plan = Plan::make(survey.rows(&changed).await?, self.winner);
        Ok(Job { merge: self, tree, source, record, plan })
    }
}

impl Job<'_> {
    async fn run(
        &self,
        mut stop: Pin<&mut impl Future<Output = ()>>,
        on_progress: OnProgress<'_>,
    ) -> Result<Merged, VolumeError> {
        let Self { merge, tree, record, plan, .. } = self;
        let (conflicts, unsaved) = (plan.conflicts(), plan.paths_with(Verdict::Unsaved));
        let mut merged = Merged { conflicts, unsaved, ..Merged::default() };
        if merge.is_dry_run {
            return Ok(Merged { changes: plan.changes(&BTreeSet::new()), ..merged });
        }
        if merged.conflicts.iter().any(|(_, winner)| winner.is_none()) || !plan.has_news() {
            return Ok(merged);
        }
        directories::check_writable(tree, plan).await?;

        unless_ended(stop.as_mut())?;
        let scratch = Scratch::named_at_random(SCRATCH_PREFIX, merge.source.host());
        let mut lock = None;
        let placing = async {
            let (private, held) = scratch.make(tree.root()).at(merge.directory)?;
            lock = Some(held);
            let staged =
                self.stage((&scratch, &private), &mut merged, stop.as_mut(), on_progress).await?;
            let Some((stamps, versions)) = staged else { return Ok(None) };
            let ino = private.metadata().at(merge.directory)?.ino();
            let private = Private { name: scratch.name_while_copying(), ino };
            let is_stopped = &Cell::new(false);
            let steps = Steps { tree, plan, private, stamps, is_stopped };
            let unmerged = match select(stop, pin!(self.place(&steps, &mut merged))).await {
                Either::Left(((), placing)) => {
                    is_stopped.set(true);
                    placing.await?
                }
                Either::Right((unmerged, _)) => unmerged?,
            };
            merged.changes = plan.changes(&unmerged);
            Ok(Some(versions::bases(merge.subtree, plan, &versions, &unmerged)))
        };
        let bases: Result<_, VolumeError> = placing.await;
        let tidy = tree.run(Path::new(""), move |tree, _| {
            scratch.discard(tree.root())?;
            tree.root().sync_all()
        });
        let note = async {
            match bases? {
                Some(bases) => record.settle(&bases).await,
                None => Ok(()),
            }
        };
        let (noted, tidied) = join(note, tidy).await;
        drop(lock);
        noted.and(tidied).map(|()| merged)
    }

    /// Does all that changes no path of the target. It gives nothing if one has been changed meanwhile.
    async fn stage(
        &self,
        (scratch, private): (&Scratch, &File),
        merged: &mut Merged,
        mut stop: Pin<&mut impl Future<Output = ()>>,
        on_progress: OnProgress<'_>,
    ) -> Result<Option<(Stamps, Versions)>, VolumeError> {
        let Self { merge, tree, source, record, plan } = self;
        let copy = try_join4(
            witness::check_is_mounted(merge.target, (tree.root(), merge.directory), scratch),
            steps::read_stamps(tree, plan),
            versions::read(source, plan),
            copies::make(source, plan, tree, private, on_progress),
        );
        let ((), stamps, mut versions, exported) = match select(stop.as_mut(), pin!(copy)).await {
            Either::Left(_) => return Err(VolumeError::Interrupted),
            Either::Right((copied, _)) => copied?,
        };
        merged.overtaken = plan.overtaken_in(tree).await?;
        if !merged.overtaken.is_empty() {
            return Ok(None);
        }
        (merged.bytes, merged.unfinished) = (exported.progress.bytes_done, exported.unfinished);
        copies::finish(plan, tree, private, &mut versions).await?;
        record.offer(&versions::offers(merge.subtree, plan, &versions)).await?;
        unless_ended(stop)?;
        Ok(Some((stamps, versions)))
    }

    /// Changes the target durably, and gives the rows that have not been merged after all.
    async fn place(
        &self,
        steps: &Steps<'_>,
        merged: &mut Merged,
    ) -> Result<BTreeSet<usize>, VolumeError> {
        let Self { merge, tree, plan, .. } = self;
        let mut lacking = directories::change(tree, plan, When::First).await;
        let missed = steps.take().await;
        lacking.extend(directories::change(tree, plan, When::Last).await);
        let (mut unmerged, path_of) = (BTreeSet::new(), |row: usize| plan.rows[row].path.clone());
        // A unit's copy goes in whole, or not at all.
        for unit in plan.units.iter().filter(|unit| missed.contains_key(&unit.start)) {
            unmerged.extend(unit.clone().filter(|row| plan.rows[*row].theirs.is_some()));
        }
        for (failures, rows) in
            [(&mut merged.unfinished, lacking), (&mut merged.failed, Vec::from_iter(missed))]
        {
            for (row, failure) in rows {
                match failure {
                    Some(error) => failures.push((path_of(row), error)),
                    None => merged.overtaken.push(path_of(row)),
                }
                unmerged.insert(row);
            }
        }
        merged.overtaken.sort();
        let undated = dates::set(tree, plan, &unmerged, merge.source.host().wall_clock_ns()).await;
        merged.unfinished.extend(undated.into_iter().map(|(row, error)| (path_of(row), error)));
        // What is merged must be durable before the record says so.
        tree.run(Path::new(""), |tree, _| tree.root().sync_all()).await?;
        Ok(unmerged)
    }
}
