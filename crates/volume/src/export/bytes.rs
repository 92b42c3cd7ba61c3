//! Filling the files of an export, many at a time.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{FutureExt, StreamExt, stream};
use tarn_format::Extent;
use tokio::sync::Semaphore;

use super::{Exported, Placed};
use crate::error::At;
use crate::inode::Inode;
use crate::snapshot::Snapshot;
use crate::{OnProgress, Problem, Progress, VolumeError};

const FILES_AT_ONCE: usize = 64;
const CHUNKS_AT_ONCE: usize = 64;

/// Writes the files' bytes in inode order, which is the order of the packs.
pub(super) async fn fill(
    snapshot: &Snapshot,
    placed: &[Placed<'_>],
    exported: &mut Exported,
    on_progress: OnProgress<'_>,
) -> Result<(), VolumeError> {
    let (filled, mut files): (Vec<_>, Vec<_>) =
        placed.iter().filter(|it| it.inode.is_file()).partition(|file| file.is_filled);
    files.sort_by_key(|file| file.inode.ino);
    let bytes = |files: &[&Placed<'_>]| -> u64 {
        let extents = files.iter().flat_map(|file| &file.inode.extents);
        extents.map(|(_, extent)| u64::from(extent.length)).sum()
    };
    let bytes_total = bytes(&filled) + bytes(&files);
    let copier = Copier {
        snapshot,
        on_progress,
        start: Progress { inodes: placed.len() as u64, bytes_done: 0, bytes_total },
        bytes_done: AtomicU64::new(bytes(&filled)),
        chunks_in_memory: Semaphore::new(CHUNKS_AT_ONCE),
    };
    let copy = |position: usize| {
        let Placed { inode, paths, .. } = files[position];
        copier.file(inode, &paths[0]).map(move |outcome| (paths, outcome))
    };
    let mut outcomes = stream::iter(0..files.len()).map(copy).buffered(FILES_AT_ONCE);
    while let Some((paths, outcome)) = outcomes.next().await {
        if let Some(problem) = outcome? {
            paths.iter().try_for_each(|path| fs::remove_file(path).at(path))?;
            exported.problems.push(problem);
            exported.lost.extend_from_slice(paths);
        }
    }
    exported.progress = copier.advance(0);
    Ok(())
}

struct Copier<'a> {
    snapshot: &'a Snapshot,
    on_progress: OnProgress<'a>,
    start: Progress,
    bytes_done: AtomicU64,
    chunks_in_memory: Semaphore,
}

impl Copier<'_> {
    /// Copies one file, or says what is wrong with it.
    async fn file(&self, inode: &Inode, path: &Path) -> Result<Option<Problem>, VolumeError> {
        let file = File::options().write(true).open(path).at(path)?;
        let copy = |(end, extent)| self.extent(inode, end, extent, &file, path);
        let mut copies =
            stream::iter(inode.extents.clone()).map(copy).buffer_unordered(CHUNKS_AT_ONCE);
        while let Some(outcome) = copies.next().await {
            if let Some(problem) = outcome? {
                return Ok(Some(problem));
            }
        }
        Ok(None)
    }

    async fn extent(
        &self,
        inode: &Inode,
        end: u64,
        Extent { length, chunk, skip }: Extent,
        file: &File,
        path: &Path,
    ) -> Result<Option<Problem>, VolumeError> {
        let broken =
            || Ok(Some(Problem::Inode(inode.ino, format!("has a broken extent at {end}"))));
        let Some((&place, start)) = inode.chunks.get(&chunk).zip(end.checked_sub(length.into()))
        else {
            return broken();
        };
        let _permit = self.chunks_in_memory.acquire().await;
        let content = match self.snapshot.chunk(chunk, place).await {
            Ok(content) => content,
            Err(error) => return Problem::of(error).map(Some),
        };
        let Some(bytes) = content.get(skip as usize..skip as usize + length as usize) else {
            return broken();
        };
        file.write_all_at(bytes, start).at(path)?;
        self.advance(length.into());
        Ok(None)
    }

    fn advance(&self, bytes: u64) -> Progress {
        let bytes_done = self.bytes_done.fetch_add(bytes, Ordering::Relaxed) + bytes;
        let progress = Progress { bytes_done, ..self.start };
        (self.on_progress)(progress);
        progress
    }
}
