//! Remembering what has been merged, so that the next merge brings only what is new.
//!
//! The record has digests and no bytes, so it pins nothing. Before a version is put in place it is *offered*. If the merge
//! is then killed, or the target rolled back, the next one takes an offered version as the base wherever the target has it.
//!
//! Each direction has an object of its own, and a merge reads both. What the source has *received* from the target is not
//! its own work, so the base of a path is the version that has last gone either way.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use futures::future::try_join;
use tarn_format::{Digest, Epoch, Framing, Head, InodeSummary, MergeKey, MergeRecord, MergedPath};
use tarn_store::{Store, Version};

use crate::VolumeError;
use crate::head::swap;
use crate::state::State;

const ATTEMPTS_MAX: usize = 10;

/// From the volume's root.
type Paths = BTreeMap<PathBuf, MergedPath>;

/// Where the merges in one direction are recorded.
pub(super) struct Location {
    pub(super) store: Store,
    pub(super) framing: Framing,
    pub(super) key: MergeKey,
}

pub(super) struct Record {
    location: Location,
    rolled_back_in: Option<Epoch>,
    /// That of this merge.
    pub(super) number: u64,
    paths: Paths,
    /// What has gone the other way.
    received: MergeRecord,
}

/// What the two sides may last have had in common at one path.
#[derive(Clone, Default)]
pub(super) struct Bases {
    /// It is the fork's start if this is `None`.
    pub(super) certain: Option<Option<InodeSummary>>,
    /// Each of these is the base if the target has it.
    pub(super) offered: Vec<Option<InodeSummary>>,
    /// And each of these is if the source has it.
    pub(super) received: Vec<Option<InodeSummary>>,
}

impl Record {
    pub(super) async fn read(
        [location, other_way]: [Location; 2],
        target: &Head,
    ) -> Result<Self, VolumeError> {
        let ((own, _), (received, _)) = try_join(location.read(), other_way.read()).await?;
        let all = own.paths.iter().chain(&received.paths);
        let number = 1 + all.map(|(_, it)| it.merged_in.max(it.offered_in)).max().unwrap_or(0);
        let (rolled_back_in, paths) = (target.rolled_back_in, as_of(own, target.rolled_back_in));
        Ok(Self { location, rolled_back_in, number, paths, received })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.paths.is_empty() && self.received.paths.is_empty()
    }

    /// The paths that have gone the other way.
    pub(super) fn received_paths(&self) -> BTreeSet<PathBuf> {
        self.received
            .paths
            .iter()
            .map(|(path, _)| OsString::from_vec(path.clone()).into())
            .collect()
    }

    /// From the volume's root. `source` must have been taken after this record was read.
    pub(super) fn bases(&self, source: &State) -> BTreeMap<PathBuf, Bases> {
        let own = |it: &MergedPath| Bases {
            certain: it.merged.clone(),
            offered: it.offered.clone(),
            received: Vec::new(),
        };
        let mut all = BTreeMap::from_iter(self.paths.iter().map(|(at, it)| (at.clone(), own(it))));
        let as_copy = |version: Option<InodeSummary>| version.map(copy_of);
        for (path, mut received) in as_of(self.received.clone(), source.view.head.rolled_back_in) {
            // A snapshot or a point may be older than any merge.
            if !source.is_present() {
                put_in_doubt(&mut received);
            }
            let own = self.paths.get(&path).cloned().unwrap_or_default();
            let bases = all.entry(path).or_default();
            if let Some(version) = received.merged.filter(|_| received.merged_in > own.merged_in) {
                bases.certain = Some(as_copy(version));
                bases.offered.retain(|_| own.offered_in >= received.merged_in);
            }
            if received.offered_in > own.merged_in {
                bases.received.extend(received.offered.into_iter().map(as_copy));
            }
        }
        all
    }

    /// Another merge of the same fork may be at work, in another directory.
    pub(super) async fn update(&self, change: impl Fn(&mut Paths)) -> Result<(), VolumeError> {
        for _ in 0..ATTEMPTS_MAX {
            let (stored, version) = self.location.read().await?;
            let mut paths = as_of(stored, self.rolled_back_in);
            change(&mut paths);
            let paths = paths.into_iter().map(|(path, it)| (path.into_os_string().into_vec(), it));
            let record =
                MergeRecord { rolled_back_in: self.rolled_back_in, paths: paths.collect() };
            if self.location.replace(version, &record).await? {
                return Ok(());
            }
        }
        Err(VolumeError::Busy)
    }
}

impl Location {
    async fn read(&self) -> Result<(MergeRecord, Option<Version>), VolumeError> {
        let Some(stored) = self.store.read_if_present(&self.key.to_string()).await? else {
            return Ok(Default::default());
        };
        let url = format!("{}/{}", self.store.url()?, self.key);
        let record = self
            .key
            .decode(&self.framing, &stored.bytes)
            .map_err(|why| VolumeError::DamagedObject(url, why))?;
        Ok((record, Some(stored.version)))
    }

    /// Returns `false` if the stored record is no longer of that `version`.
    async fn replace(
        &self,
        version: Option<Version>,
        record: &MergeRecord,
    ) -> Result<bool, VolumeError> {
        let body = self.key.encode(&self.framing, record);
        Ok(swap(&self.store, &self.key.to_string(), version, body.clone()).await? == Some(body))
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

/// What `record` says of its target, which was last `rolled_back_in` that epoch.
fn as_of(record: MergeRecord, rolled_back_in: Option<Epoch>) -> Paths {
    let by_path = |(path, it): (Vec<u8>, _)| (OsString::from_vec(path).into(), it);
    let mut paths = Paths::from_iter(record.paths.into_iter().map(by_path));
    if record.rolled_back_in != rolled_back_in {
        paths.values_mut().for_each(put_in_doubt);
    }
    paths
}

/// Takes the version that was merged for one that was only offered.
fn put_in_doubt(path: &mut MergedPath) {
    path.offered.extend(path.merged.take());
    path.offered_in = path.offered_in.max(std::mem::take(&mut path.merged_in));
}
