//! What a merge adds to its [`Record`].

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use tarn_format::{InodeSummary, Kind, MergedPath};

use super::decision::Plan;
use super::record::Record;
use super::source::Source;
use crate::VolumeError;
use crate::inode::Inode;
use crate::lookup::each;

/// For each row that has news, what the record is to say that the fork had.
pub(super) type Versions = BTreeMap<usize, Option<InodeSummary>>;

impl Record {
    /// Notes the versions that are about to be put in place.
    pub(super) async fn offer(
        &self,
        subtree: &Path,
        plan: &Plan,
        versions: &Versions,
    ) -> Result<(), VolumeError> {
        self.update(|paths| {
            for (row, version) in versions.iter().filter(|(row, _)| plan.is_taken[**row]) {
                let row = &plan.rows[*row];
                let entry = paths.entry(subtree.join(&row.path)).or_default();
                entry.offered.retain(|it| it != version && row.offered.contains(it));
                entry.offered.push(version.clone());
                entry.offered_in = self.number;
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
        let received = self.received_paths();
        self.update(|paths| {
            for (row, version) in versions.iter().filter(|(row, _)| !unmerged.contains(row)) {
                let (row, merged) = (&plan.rows[*row], Some(version.clone()));
                let (path, merged_in) = (subtree.join(&row.path), self.number);
                let is_start = version.as_ref() == row.start.as_ref().map(|it| &it.summary);
                match is_start && !received.contains(&path) {
                    true => paths.remove(&path),
                    false => paths.insert(path, MergedPath { merged, merged_in, ..<_>::default() }),
                };
            }
        })
        .await
    }
}

/// It reads the bytes that the fork may not keep, or that the target has never had.
pub(super) async fn read(source: &Source, plan: &Plan) -> Result<Versions, VolumeError> {
    let has_only_common_chunks =
        |file: Inode| file.extents.iter().all(|(_, it)| source.common.has_chunk(it.chunk));
    let version = async |row: usize| {
        let mut version = plan.version_to_record(row).cloned();
        if let Some(file) = version.as_mut().filter(|it| it.kind == Kind::File)
            && !source.inherited(file).await?.is_some_and(has_only_common_chunks)
        {
            file.bytes = source.bytes_of(file).await?;
        }
        Ok::<_, VolumeError>((row, version))
    };
    Ok(each(plan.rows_with_news(), version).await?.into_iter().collect())
}
