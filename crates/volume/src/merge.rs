//! Bringing what a fork has changed into a mount of a relative.
//!
//! It is a three-way merge of paths, between the *base* that both sides once had, the fork (*theirs*) and the target
//! (*ours*). Like a restore it works through the mount, under the caller's rights and the quota:
//!
//! 1. Read what the [`source`] has changed, and look at those [`rows`] in the [`target`].
//! 2. [`Decide`](decision) which of them to take, and stop here at a conflict.
//! 3. Make [`copies`] in a private directory, and note in the [`record`] that they are on their way.
//! 4. Exchange them for what is there, and give back anything that has been saved meanwhile: see [`steps`].
//! 5. Note what has been merged. For those paths, that is the base of the next merge, in either direction.

mod copies;
mod decision;
mod directories;
mod exclusions;
mod record;
mod rows;
mod source;
mod steps;
mod target;
mod versions;

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::pin::{Pin, pin};
use std::sync::Arc;

use futures::future::{Either, join, select, try_join, try_join3};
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
use self::steps::{Fate, Steps};
use self::target::Tree;
use self::versions::Versions;
use crate::error::At;
use crate::restore::scratch::{self, Scratch};
use crate::restore::{unless_ended, witness};
use crate::state::State;
use crate::stored_view::{Attempts, current_head};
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
    /// Where saves have been put that could not have their own names back, since those have been saved to as well.
    pub set_aside: Vec<PathBuf>,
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
    let (mut stop, mut attempts, mut set_aside) = (pin!(stop), Attempts::default(), Vec::new());
    loop {
        let attempt = async {
            let job = merge.prepare(&tree, &mut set_aside).await?;
            job.run(stop.as_mut(), on_progress).await
        };
        // Nothing of the fork is read once anything has been put in place.
        match attempt.await {
            Err(VolumeError::Read(ReadError::Missing(object))) if attempts.is_news(object)? => {}
            Err(error) => return Err(error),
            Ok(mut merged) => {
                merged.set_aside.extend(set_aside);
                return Ok(merged);
            }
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
    /// It first settles what the caller's killed merges have left.
    async fn prepare(
        &'a self,
        tree: &'a Tree,
        set_aside: &mut Vec<PathBuf>,
    ) -> Result<Job<'a>, VolumeError> {
        let (theirs, head) = try_join(State::take(self.source), current_head(self.target)).await?;
        let (mut source, record) = Source::open(theirs, (self.target, &head)).await?;
        // A source that was older than the record would seem to have taken back what has been merged since.
        if !record.is_empty() {
            (source, _) =
                Source::open(State::take(self.source).await?, (self.target, &head)).await?;
        }
        let (bases, changed) = (record.bases(&source.theirs), source.changed().await?);
        let rows = rows::read(&source, &bases, changed, self.subtree, self.exclusions).await?;
        if !self.is_dry_run {
            for kept in scratch::clear_abandoned(tree.root(), SCRATCH_PREFIX) {
                let steps = Steps::left_in(tree, &kept.directory, nonce_of(&kept.scratch))?;
                set_aside.extend(steps.settle().await?.into_iter().filter_map(Fate::aside));
                kept.scratch.discard(tree.root()).at(self.directory)?;
            }
        }
        let rows = rows::look_at(rows, &source, tree, self.exclusions).await?;
        Ok(Job { merge: self, tree, source, record, plan: Plan::make(rows, self.winner) })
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
        let staging = async {
            let (private, lock) = scratch.make(tree.root()).at(merge.directory)?;
            let staged = self.stage((&scratch, &private), &mut merged, stop, on_progress).await?;
            Ok(staged.zip(Some(lock)))
        };
        let staged: Result<_, VolumeError> = staging.await;
        let Ok(Some(((steps, versions), _lock))) = staged else {
            let discarded = scratch.discard(tree.root()).at(merge.directory);
            return staged.and(discarded).map(|()| merged);
        };

        // From here on a failure leaves the private directory for the next merge, since it may hold a save.
        let unmerged = place(&steps, plan, tree, &mut merged).await?;
        merged.changes = plan.changes(&unmerged);
        let tidy = tree.run(Path::new(""), move |tree, _| {
            scratch.discard(tree.root())?;
            tree.root().sync_all()
        });
        let (tidied, noted) =
            join(tidy, record.settle(merge.subtree, plan, &versions, &unmerged)).await;
        noted.and(tidied).map(|()| merged)
    }

    /// Does all that changes no path of the target. It gives nothing if one has been changed meanwhile.
    async fn stage(
        &self,
        (scratch, private): (&Scratch, &File),
        merged: &mut Merged,
        mut stop: Pin<&mut impl Future<Output = ()>>,
        on_progress: OnProgress<'_>,
    ) -> Result<Option<(Arc<Steps>, Versions)>, VolumeError> {
        let Self { merge, tree, source, record, plan } = self;
        let copy = try_join3(
            witness::check_is_mounted(merge.target, (tree.root(), merge.directory), scratch),
            versions::read(source, plan),
            copies::make(source, plan, tree, private, on_progress),
        );
        let ((), mut versions, exported) = match select(stop.as_mut(), pin!(copy)).await {
            Either::Left(_) => return Err(VolumeError::Interrupted),
            Either::Right((copied, _)) => copied?,
        };
        merged.overtaken = plan.overtaken_in(tree).await?;
        if !merged.overtaken.is_empty() {
            return Ok(None);
        }
        (merged.bytes, merged.unfinished) = (exported.progress.bytes_done, exported.unfinished);
        let steps = copies::finish(source, plan, tree, private, &mut versions).await?;
        let steps = Steps::new(tree, private, nonce_of(scratch), steps)?;
        try_join(record.offer(merge.subtree, plan, &versions), steps.write()).await?;
        unless_ended(stop)?;
        scratch.keep(tree.root()).at(merge.directory)?;
        Ok(Some((steps, versions)))
    }
}

fn nonce_of(scratch: &Scratch) -> &str {
    &scratch.name[SCRATCH_PREFIX.len()..]
}

/// Changes the target durably, and gives the rows that have not been merged after all.
async fn place(
    steps: &Arc<Steps>,
    plan: &Plan,
    tree: &Tree,
    merged: &mut Merged,
) -> Result<BTreeSet<usize>, VolumeError> {
    let mut lacking = directories::change(tree, plan, When::First).await;
    let failures = steps.take().await;
    lacking.extend(directories::change(tree, plan, When::Last).await);
    let mut unmerged = BTreeSet::new();
    for (row, failure) in lacking {
        let path = plan.rows[row].path.clone();
        match failure {
            Some(error) => merged.unfinished.push((path, error)),
            None => merged.overtaken.push(path),
        }
        unmerged.insert(row);
    }
    // What is merged must be durable before the record says so. This also gives a save that was under way time to arrive.
    tree.run(Path::new(""), |tree, _| tree.root().sync_all()).await?;
    let fates = steps.settle().await?;
    for ((unit, failure), fate) in plan.units.iter().zip(failures).zip(fates) {
        if fate == Fate::Merged {
            continue;
        }
        let path = plan.rows[unit.start].path.clone();
        match failure {
            Some(error) => merged.failed.push((path, error)),
            None => merged.overtaken.push(path),
        }
        merged.set_aside.extend(fate.aside());
        unmerged.extend(unit.clone());
    }
    merged.overtaken.sort();
    Ok(unmerged)
}
