//! Remembering what has been merged, so that the next merge brings only what is new.
//!
//! A path's *base* is the last version on which the two sides agreed, whichever way it came. Each direction has an object of
//! its own, and a merge reads both. They have digests and no bytes, so they pin nothing.
//!
//! The base is *unknown* if either side has been rolled back or restored since, or if the path has since been merged by way
//! of a third volume.
//!
//! Before a version is put in place it is *offered*. If the merge is then killed, the next one takes an offered version as
//! the base wherever the target has it. Elsewhere the base is unknown, unless the [itinerary](super::itinerary) shows that
//! the path was never reached.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use futures::future::{try_join, try_join_all, try_join3};
use serde::{Deserialize, Serialize};
use tarn_format::{
    Digest, ForkId, Head, InodeSummary, MergeKey, MergeRecord, MergedPath, Position, Standing,
};
use tarn_store::Store;

use super::family;
use super::pair::{Location, Pair, position_of, relative};
use crate::VolumeError;

const ATTEMPTS_MAX: usize = 10;

/// From the volume's root.
pub(super) type Paths = BTreeMap<PathBuf, MergedPath>;

pub(super) struct Record {
    pub(super) pair: Pair,
    /// Of the source and the target, just after the records were read.
    pub(super) positions: [Position; 2],
    /// That of this merge.
    number: u64,
    /// Tells it from a merge that has read the same records.
    id: u64,
    paths: Paths,
    /// What has gone the other way.
    received: Paths,
    /// Whether that had no numbers, and is yet to be stored with them.
    is_unnumbered: bool,
    /// Whether the source is an ancestor that has been rolled back since the fork began, and since it was last merged.
    is_start_doubted: bool,
    /// The paths that have no record, and whose bases that or an [unmarked detour](family) has made unknown.
    doubted: Vec<PathBuf>,
    /// See [`Pair::detours`].
    detours: BTreeMap<PathBuf, u64>,
}

/// Names the offers of one merge.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Offers {
    /// The URL and the id of the fork that keeps their record.
    keeper: (String, ForkId),
    key: String,
    by: u64,
}

/// The last version on which the two sides agreed at a path.
#[derive(Clone, Default)]
pub(super) enum Base {
    /// What the fork began with.
    #[default]
    Start,
    Merged(Option<InodeSummary>),
    Unknown,
}

/// What the two sides may last have had in common at one path.
#[derive(Clone, Default)]
pub(super) struct Bases {
    pub(super) agreed: Base,
    /// Each of these is the base if the target has it.
    pub(super) offered: Vec<Option<InodeSummary>>,
    /// And each of these is if the source has it.
    pub(super) received: Vec<Option<InodeSummary>>,
}

impl Record {
    pub(super) async fn read(pair: Pair) -> Result<Self, VolumeError> {
        let [location, other_way] = pair.records();
        let ((own, _), (received, _), detours) =
            try_join3(location.read(), other_way.read(), pair.detours()).await?;
        let standings = own.paths.iter().chain(&received.paths).map(|(_, it)| it.standing);
        let last = standings.map(|it| it.merged_in.max(it.offered_in)).max();
        let heads = pair.heads().await?;
        // What has no number may be later than all that has.
        let number = last.unwrap_or(0) + 2;
        let is_unnumbered = received.positions.is_none() && !received.paths.is_empty();
        let rolled_back_in = heads[0].rolled_back_in;
        let is_start_doubted = pair.parted_in.is_some_and(|it| Some(it) < rolled_back_in)
            && own.positions.is_none_or(|[source, _]| source.rolled_back_in != rolled_back_in);
        let positions = received.positions.map(|[source, target]| [target, source]);
        let doubted = match own.positions {
            Some(_) => Vec::new(),
            None => Vec::from_iter(family::unmarked_detours(&pair).await?),
        };
        let [mut paths, received] = try_join(
            as_of(own, (&pair, &heads), number),
            as_of(MergeRecord { positions, ..received }, (&pair, &heads), number),
        )
        .await?
        .into();
        doubt_unrecorded(&mut paths, &doubted);
        let positions = heads.each_ref().map(position_of);
        Ok(Self {
            id: pair.stores[1].host().random(),
            pair,
            positions,
            number,
            paths,
            received,
            is_unnumbered,
            is_start_doubted,
            doubted,
            detours,
        })
    }

    /// Takes note of the paths at which the source differs from the fork's start.
    pub(super) fn heed_changes(&mut self, changed: &[PathBuf]) {
        if self.is_start_doubted {
            self.doubted.extend_from_slice(changed);
            doubt_unrecorded(&mut self.paths, &self.doubted);
        }
    }

    /// Goes on as if `offers` had not been made at the paths that are `unreached`.
    pub(super) fn pass_over(&mut self, offers: &Offers, unreached: &BTreeSet<PathBuf>) {
        self.paths
            .iter_mut()
            .for_each(|(path, it)| offers.withdraw_from(it, unreached.contains(path)));
    }

    /// Those of this merge.
    pub(super) fn offers(&self) -> Result<Offers, VolumeError> {
        let [Location { keeper: (store, head), key }, _] = self.pair.records();
        let keeper = (store.url()?.to_owned(), head.fork_id());
        Ok(Offers { keeper, key: key.to_string(), by: self.id })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.paths.is_empty() && self.received.is_empty()
    }

    /// From the volume's root. The source's state must have been taken after this record was read.
    pub(super) fn bases(&self) -> BTreeMap<PathBuf, Bases> {
        let paths = self.paths.keys().chain(self.received.keys()).chain(self.detours.keys());
        BTreeSet::from_iter(paths).into_iter().map(|it| (it.clone(), self.bases_of(it))).collect()
    }

    fn bases_of(&self, path: &PathBuf) -> Bases {
        let [own, received] = [&self.paths, &self.received].map(|paths| {
            let mut entry = paths.get(path).cloned().unwrap_or_default();
            self.heed_detours(path, &mut entry);
            entry
        });
        let (ours, theirs) = (own.standing, received.standing);
        let base = |entry: &MergedPath, version| match version {
            _ if entry.standing.is_doubted => Base::Unknown,
            Some(version) => Base::Merged(version),
            None => Base::Start,
        };
        let as_copy = |version: &Option<InodeSummary>| version.clone().map(copy_of);
        let agreed = match theirs.merged_in > ours.merged_in {
            true => base(&received, received.merged.as_ref().map(as_copy)),
            false => base(&own, own.merged.clone()),
        };
        let mut bases = Bases { agreed, ..Bases::default() };
        if ours.offered_in >= theirs.merged_in {
            bases.offered = own.offered;
        }
        if theirs.offered_in > ours.merged_in {
            bases.received.extend(received.offered.iter().map(as_copy));
        }
        bases
    }

    fn heed_detours(&self, path: &PathBuf, entry: &mut MergedPath) {
        let heeded = self.detours.get(path).copied().unwrap_or(0);
        if std::mem::replace(&mut entry.standing.heeded, heeded) != heeded {
            doubt(entry);
        }
    }

    /// Notes the versions that are about to be put in place. Each path has those through which it will pass, in order.
    pub(super) async fn offer(
        &self,
        versions: &[(PathBuf, Vec<Option<InodeSummary>>)],
    ) -> Result<(), VolumeError> {
        if self.is_unnumbered {
            let [_, other_way] = self.pair.records();
            // With its numbers it no longer asks the family, so it must keep what this merge has found there.
            self.update(other_way, true, |paths| doubt_unrecorded(paths, &self.doubted)).await?;
        }
        let mark = |paths: &mut Paths| {
            for (path, _) in versions {
                paths.entry(path.clone()).or_default().standing.offered_in = self.number;
            }
        };
        self.update_all(mark, |paths| {
            for (path, versions) in versions {
                let (entry, earlier) =
                    (paths.entry(path.clone()).or_default(), self.bases_of(path));
                self.heed_detours(path, entry);
                entry.offered.retain(|it| earlier.offered.contains(it));
                entry.standing.offered_by = entry.offered.is_empty().then_some(self.id);
                entry.offered.retain(|it| !versions.contains(it));
                entry.offered.extend(versions.iter().cloned());
                entry.standing.offered_in = self.number;
            }
        })
        .await
    }

    /// Makes `versions` the base of the next merge.
    pub(super) async fn settle(
        &self,
        versions: &[(PathBuf, Option<InodeSummary>)],
    ) -> Result<(), VolumeError> {
        let mark = |paths: &mut Paths| {
            for (path, _) in versions {
                paths.entry(path.clone()).or_default().standing.merged_in = self.number;
            }
        };
        self.update_all(mark, |paths| {
            for (path, version) in versions {
                // This merge has stalled, and another has been here since.
                let is_later = |it: Standing| it.merged_in.max(it.offered_in) > self.number;
                if paths.get(path).is_some_and(|it| is_later(it.standing)) {
                    continue;
                }
                let heeded = self.detours.get(path).copied().unwrap_or(0);
                let standing = Standing { merged_in: self.number, heeded, ..Standing::default() };
                let merged = Some(version.clone());
                paths.insert(path.clone(), MergedPath { merged, offered: Vec::new(), standing });
            }
        })
        .await
    }

    /// Has `mark` change what other pairs read, and then `change` this direction's record.
    async fn update_all(
        &self,
        mark: impl Fn(&mut Paths),
        change: impl Fn(&mut Paths),
    ) -> Result<(), VolumeError> {
        try_join_all(self.pair.marks().map(|location| self.update(location, false, &mark))).await?;
        let [location, _] = self.pair.records();
        let change = |paths: &mut Paths| {
            doubt_unrecorded(paths, &self.doubted);
            change(paths);
        };
        self.update(location, false, change).await
    }

    /// Another merge of the same fork may be at work, in another directory.
    async fn update(
        &self,
        location: Location<'_>,
        is_other_way: bool,
        change: impl Fn(&mut Paths),
    ) -> Result<(), VolumeError> {
        let turned = |[one, other]: [Position; 2]| match is_other_way {
            true => [other, one],
            false => [one, other],
        };
        for _ in 0..ATTEMPTS_MAX {
            let (stored, version) = location.read().await?;
            let heads = self.pair.heads().await?;
            let stored = MergeRecord { positions: stored.positions.map(turned), ..stored };
            let mut paths = as_of(stored, (&self.pair, &heads), self.number).await?;
            change(&mut paths);
            if !self.pair.follows(&heads, self.positions).await? {
                paths.values_mut().for_each(doubt);
            }
            let paths = paths.into_iter().map(|(path, it)| (path.into_os_string().into_vec(), it));
            let positions = Some(turned(heads.each_ref().map(position_of)));
            if location.replace(version, &MergeRecord { positions, paths: paths.collect() }).await?
            {
                return Ok(());
            }
        }
        Err(VolumeError::Busy)
    }
}

impl Offers {
    /// Takes them out of their record at the paths that are `unreached`. `store` is any relative's.
    pub(super) async fn withdraw(
        &self,
        store: &Store,
        unreached: &BTreeSet<PathBuf>,
    ) -> Result<(), VolumeError> {
        let Some(key) = MergeKey::parse(&self.key) else { return Ok(()) };
        let keeper = &relative(store, &self.keeper.0, self.keeper.1).await?;
        let location = Location { keeper, key };
        for _ in 0..ATTEMPTS_MAX {
            let (mut record, version) = location.read().await?;
            if record.paths.iter().all(|(_, it)| it.standing.offered_by != Some(self.by)) {
                return Ok(());
            }
            for (path, entry) in &mut record.paths {
                self.withdraw_from(entry, unreached.contains(Path::new(OsStr::from_bytes(path))));
            }
            if location.replace(version, &record).await? {
                return Ok(());
            }
        }
        Err(VolumeError::Busy)
    }

    fn withdraw_from(&self, entry: &mut MergedPath, is_unreached: bool) {
        if entry.standing.offered_by.take_if(|it| *it == self.by).is_some() && is_unreached {
            entry.offered.clear();
        }
    }
}

/// The source's copy of one of the target's inodes.
fn copy_of(original: InodeSummary) -> InodeSummary {
    InodeSummary {
        shape: original.shape_of_copy.unwrap_or(original.shape),
        shape_of_copy: original.shape_of_copy.and(Some(original.shape)),
        // Relatives number their own chunks alike, so equal extents would not mean equal bytes.
        extents: if original.bytes.is_some() { Digest::default() } else { original.extents },
        ..original
    }
}

/// What `record` still says to the merge with this `number`, given `heads` that were read after it.
async fn as_of(
    record: MergeRecord,
    (pair, heads): (&Pair, &[Head; 2]),
    number: u64,
) -> Result<Paths, VolumeError> {
    let by_path = |(path, it): (Vec<u8>, _)| (OsString::from_vec(path).into(), it);
    let mut paths = Paths::from_iter(record.paths.into_iter().map(by_path));
    match record.positions {
        Some(positions) if pair.follows(heads, positions).await? => return Ok(paths),
        Some(_) => {}
        None => paths.values_mut().for_each(|it| it.standing.merged_in = number - 1),
    }
    paths.values_mut().for_each(doubt);
    Ok(paths)
}

fn doubt_unrecorded(paths: &mut Paths, doubted: &[PathBuf]) {
    for path in doubted {
        if !paths.contains_key(path) {
            doubt(paths.entry(path.clone()).or_default());
        }
    }
}

/// Makes its base unknown.
fn doubt(entry: &mut MergedPath) {
    let Standing { merged_in, offered_in, is_doubted, .. } = &mut entry.standing;
    (*merged_in, *is_doubted) = (std::mem::take(offered_in).max(*merged_in), true);
    entry.offered.clear();
}
