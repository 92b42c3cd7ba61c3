//! What a merge adds to its [record](super::record).

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use tarn_format::{Digest, Ino, InodeSummary, Kind};

use super::decision::Plan;
use super::source::Source;
use crate::VolumeError;
use crate::content::{Shape, digest_of};
use crate::inode::Inode;
use crate::lookup::each;

/// For each row that has news, what the record is to say that the fork had.
pub(super) type Versions = BTreeMap<usize, Option<InodeSummary>>;

/// For each path that has news, from the volume's root, the versions through which it is to pass in the target.
pub(super) fn offers(
    subtree: &Path,
    plan: &Plan,
    versions: &Versions,
) -> Vec<(PathBuf, Vec<Option<InodeSummary>>)> {
    let (going, opened) = (BTreeSet::from_iter(plan.rows_that_go()), |shape: &Shape| {
        shape.is_closed().then(|| InodeSummary {
            ino: Ino(0),
            kind: Kind::Directory,
            shape: digest_of(&Shape { mode: shape.mode | 0o700, ..shape.clone() }),
            shape_of_copy: None,
            extents: Digest::default(),
            bytes: None,
        })
    });
    let offer = |(number, version): (&usize, &Option<InodeSummary>)| {
        let (row, mut passed) = (&plan.rows[*number], Vec::new());
        if going.contains(number) && row.ours_is_directory() {
            passed.extend(row.ours.as_ref().and_then(|it| opened(&it.shape)).map(Some));
            passed.extend(version.is_some().then_some(None));
        }
        if plan.is_taken[*number] {
            passed.extend(row.theirs.as_ref().and_then(|it| opened(&it.shape)).map(Some));
            passed.push(version.clone());
        }
        (subtree.join(&row.path), passed)
    };
    versions.iter().map(offer).filter(|(_, passed)| !passed.is_empty()).collect()
}

/// The same paths with their new bases, except in the rows that are `unmerged`.
pub(super) fn bases(
    subtree: &Path,
    plan: &Plan,
    versions: &Versions,
    unmerged: &BTreeSet<usize>,
) -> Vec<(PathBuf, Option<InodeSummary>)> {
    let merged = versions.iter().filter(|(row, _)| !unmerged.contains(row));
    merged.map(|(row, version)| (subtree.join(&plan.rows[*row].path), version.clone())).collect()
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
