//! Bringing what a fork has changed into a mount of a relative.
//!
//! It is a three-way merge of paths, between the *base* that both sides once had, the fork (*theirs*) and the target
//! (*ours*). Like a restore it works through the mount, under the caller's rights and the quota:
//!
//! 1. Read what the [`source`] has changed, and look at those [`rows`] in the [`target`].
//! 2. [`Decide`](decision) which of them to take, and stop here at a conflict.
//! 3. Make [`copies`] and an [`itinerary`] in a private directory, and note in the [`record`] that they are on their way.
//! 4. Put them in place, wherever nothing has been saved meanwhile: see [`steps`] and [`dates`].
//! 5. Note what has been merged. For those paths, that is the base of the next merge, in either direction.

mod copies;
mod databases;
mod dates;
mod decision;
mod directories;
mod exclusions;
mod family;
mod home;
mod itinerary;
mod landings;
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
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::pin::{Pin, pin};

use futures::future::{Either, join, select, try_join4};
use tarn_chunks::ReadError;
use tarn_store::{Store, StoreError};

use self::decision::Plan;
pub use self::decision::Side;
use self::directories::When;
pub use self::exclusions::Exclusions;
use self::exclusions::SCRATCH_PREFIX;
use self::home::Home;
use self::itinerary::Itinerary;
use self::record::{Offers, Record};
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
        let homes = Home::all_in(tree.root());
        // Release 0.2.0 had none.
        for home in homes.iter().map(|it| &it.directory).chain([tree.root()]) {
            for scratch in scratch::all_in(home, SCRATCH_PREFIX) {
                self.clear_up_after((home, &scratch), tree, &mut record).await?;
            }
        }
        if !self.is_dry_run {
            home::names_in(tree.root()).iter().for_each(|name| home::remove(tree.root(), name));
        }
        let Self { subtree, exclusions, .. } = *self;
        let survey = Survey { source: &source, record: record.bases(), subtree, exclusions, tree };
        let plan = Plan::make(survey.rows(&changed).await?, self.winner);
        Ok(Job { merge: self, tree, source, record, plan })
    }

    /// Learns how far another merge has come, of whichever fork. If that was killed, it records that and removes its `scratch`.
    async fn clear_up_after(
        &self,
        (home, scratch): (&File, &Scratch),
        tree: &Tree,
        record: &mut Record,
    ) -> Result<(), VolumeError> {
        let abandoned = (!self.is_dry_run).then(|| scratch.take_over(home).ok()).flatten();
        if let Some((offers, unreached)) = self.unreached_by((home, scratch), tree).await? {
            record.pass_over(&offers, &unreached);
            if abandoned.is_some() {
                use VolumeError::{Missing, Store, Unrelated};
                match offers.withdraw(self.target, &unreached).await {
                    // That fork has gone, or its next merge has conflicts at those paths.
                    Ok(()) | Err(Missing | Unrelated | Store(StoreError::Refused(_))) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        let path = self.directory.join(&scratch.name);
        match abandoned.map_or(Ok(true), |it| it.clear(home)) {
            Ok(true) => {}
            Ok(false) => {
                let path = path.display();
                tracing::warn!("a merge by release 0.2.0 has left {path}, which may hold a save");
            }
            Err(error) => tracing::info!("leaving {}: {error}", path.display()),
        }
        Ok(())
    }

    /// What the merge that has made `scratch` has offered, and where it has not been, if that can be told.
    async fn unreached_by(
        &self,
        (home, scratch): (&File, &Scratch),
        tree: &Tree,
    ) -> Result<Option<(Offers, BTreeSet<PathBuf>)>, VolumeError> {
        let Ok(Some(private)) = scratch.open_unkept(home) else { return Ok(None) };
        let place = self.place()?;
        let read = move |tree: &Tree, _: &Path| match Itinerary::read(&private)? {
            Some(it) if it.place == place => {
                it.unreached(tree, &private).map(|unreached| Some((it.offers, unreached)))
            }
            _ => Ok(None),
        };
        Ok(tree.try_on(Path::new(""), read).await.unwrap_or_else(|error| {
            tracing::warn!("cannot tell how far {} has come: {error}", scratch.name);
            None
        }))
    }

    /// See [`Itinerary::place`].
    fn place(&self) -> Result<(String, Vec<u8>), VolumeError> {
        Ok((self.target.url()?.to_owned(), self.subtree.as_os_str().as_bytes().to_vec()))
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
        let (home, (private, lock)) = Home::make(tree.root(), &scratch)
            .inspect_err(|_| home::discard(tree.root(), &scratch))
            .at(merge.directory)?;
        let mut is_complete = false;
        let placing = async {
            let staged = self
                .stage((&home, &scratch, &private), &mut merged, stop.as_mut(), on_progress)
                .await?;
            let Some((stamps, versions)) = staged else { return Ok(None) };
            let ino = private.metadata().at(merge.directory)?.ino();
            let private = Private {
                home: tree.beside(&home.directory)?,
                name: scratch.name_while_copying(),
                ino,
            };
            let is_stopped = &Cell::new(false);
            let steps = Steps { tree, plan, private, stamps, is_stopped };
            let unmerged = match select(stop, pin!(self.place(&steps, &mut merged))).await {
                Either::Left(((), placing)) => {
                    is_stopped.set(true);
                    placing.await?
                }
                Either::Right((unmerged, _)) => unmerged?,
            };
            (merged.changes, is_complete) = (plan.changes(&unmerged), unmerged.is_empty());
            Ok(Some(versions::bases(merge.subtree, plan, &versions, &unmerged)))
        };
        let bases: Result<_, VolumeError> = placing.await;
        if !is_complete
            && let Some((offers, unreached)) =
                merge.unreached_by((&home.directory, &scratch), tree).await?
        {
            offers.withdraw(merge.target, &unreached).await?;
        }
        let tidy = tree.run(Path::new(""), move |tree, _| {
            scratch.discard(&home.directory)?;
            home::remove(tree.root(), &scratch.name);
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
        (home, scratch, private): (&Home, &Scratch, &File),
        merged: &mut Merged,
        mut stop: Pin<&mut impl Future<Output = ()>>,
        on_progress: OnProgress<'_>,
    ) -> Result<Option<(Stamps, Versions)>, VolumeError> {
        let Self { merge, tree, source, record, plan } = self;
        let copy = try_join4(
            witness::check_is_mounted(merge.target, (&home.directory, merge.directory), scratch),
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
        let itinerary = Itinerary::of(plan, record.offers()?, merge.place()?);
        let private = private.try_clone().at(merge.directory)?;
        let write = move |tree: &Tree, _: &Path| {
            itinerary.write(&private)?;
            tree.root().sync_all()
        };
        tree.run(Path::new(""), write).await?;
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
        let mut lacking = directories::change(steps, When::First).await;
        let missed = steps.take().await;
        lacking.extend(directories::change(steps, When::Last).await);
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
