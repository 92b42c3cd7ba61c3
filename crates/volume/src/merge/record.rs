//! Remembering what has been merged, so that the next merge brings only what is new.
//!
//! The record has digests and no bytes, so it pins nothing. Before a version is put in place it is *offered*. If the merge
//! is then killed, or the target rolled back, the next one takes an offered version as the base wherever the target has it.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use tarn_format::{Epoch, Head, InodeSummary, Kind, MergeKey, MergeRecord, MergedPath};
use tarn_store::{Store, Version};

use super::decision::Plan;
use super::source::Source;
use crate::VolumeError;
use crate::head::swap;
use crate::lookup::each;

const ATTEMPTS_MAX: usize = 10;

/// For each row that has news, what the record is to say that the fork had.
pub(super) type Versions = BTreeMap<usize, Option<InodeSummary>>;
type Paths = BTreeMap<PathBuf, MergedPath>;

pub(super) struct Record {
    store: Store,
    key: MergeKey,
    rolled_back_in: Option<Epoch>,
    /// From the volume's root.
    pub(super) paths: Paths,
}

impl Record {
    pub(super) async fn read(source: &Source, target: &Head) -> Result<Self, VolumeError> {
        let (store, key) = source.record.clone();
        let record =
            Self { store, key, rolled_back_in: target.rolled_back_in, paths: Paths::new() };
        Ok(Self { paths: record.read_paths().await?.0, ..record })
    }

    /// Notes the versions that are about to be put in place.
    pub(super) async fn offer(
        &self,
        subtree: &Path,
        plan: &Plan,
        versions: &Versions,
    ) -> Result<(), VolumeError> {
        self.update(|paths| {
            for (row, version) in versions.iter().filter(|(row, _)| plan.is_taken[**row]) {
                let offered =
                    &mut paths.entry(subtree.join(&plan.rows[*row].path)).or_default().offered;
                if !offered.contains(version) {
                    offered.push(version.clone());
                }
            }
        })
        .await
    }

    /// Makes `versions` the base of the next merge, except in the rows that are `unmerged`.
    pub(super) async fn settle(
        &self,
        subtree: &Path,
        plan: &Plan,
        versions: &Versions,
        unmerged: &BTreeSet<usize>,
    ) -> Result<(), VolumeError> {
        self.update(|paths| {
            for (row, version) in versions.iter().filter(|(row, _)| !unmerged.contains(row)) {
                let (row, merged) = (&plan.rows[*row], Some(version.clone()));
                match version.as_ref() == row.start.as_ref().map(|it| &it.summary) {
                    true => paths.remove(&subtree.join(&row.path)),
                    false => paths.insert(
                        subtree.join(&row.path),
                        MergedPath { merged, offered: Vec::new() },
                    ),
                };
            }
        })
        .await
    }

    /// Another merge of the same fork may be at work, in another directory.
    async fn update(&self, change: impl Fn(&mut Paths)) -> Result<(), VolumeError> {
        for _ in 0..ATTEMPTS_MAX {
            let (mut paths, version) = self.read_paths().await?;
            change(&mut paths);
            let paths = paths.into_iter().map(|(path, it)| (path.into_os_string().into_vec(), it));
            let record =
                MergeRecord { rolled_back_in: self.rolled_back_in, paths: paths.collect() };
            let body = self.key.encode(&record);
            if swap(&self.store, &self.key.to_string(), version, body.clone()).await? == Some(body)
            {
                return Ok(());
            }
        }
        Err(VolumeError::Busy)
    }

    async fn read_paths(&self) -> Result<(Paths, Option<Version>), VolumeError> {
        let Some(stored) = self.store.read_if_present(&self.key.to_string()).await? else {
            return Ok(Default::default());
        };
        let url = format!("{}/{}", self.store.url()?, self.key);
        let MergeRecord { rolled_back_in, paths } =
            self.key.decode(&stored.bytes).map_err(|why| VolumeError::DamagedObject(url, why))?;
        let as_of_now = |(path, mut it): (Vec<u8>, MergedPath)| {
            it.offered.extend(it.merged.take_if(|_| rolled_back_in != self.rolled_back_in));
            (OsString::from_vec(path).into(), it)
        };
        Ok((paths.into_iter().map(as_of_now).collect(), Some(stored.version)))
    }
}

/// It reads the bytes that the fork may not keep.
pub(super) async fn versions(source: &Source, plan: &Plan) -> Result<Versions, VolumeError> {
    let version = async |row: usize| {
        let mut version = plan.version_to_record(row).cloned();
        if let Some(file) = version.as_mut().filter(|it| it.kind == Kind::File)
            && source.inherited(file).await?.is_none()
        {
            file.bytes = source.bytes_of(file).await?;
        }
        Ok::<_, VolumeError>((row, version))
    };
    Ok(each(plan.rows_with_news(), version).await?.into_iter().collect())
}
