//! Filling the files of an export, many at a time.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use tarn_chunks::ReadError;
use tarn_format::Extent;
use tokio::sync::Semaphore;

use super::staging::Staging;
use super::tree::{Node, Tree};
use super::{Exported, local};
use crate::inode::Inode;
use crate::stored_view::StoredView;
use crate::{OnProgress, Problem, Progress, VolumeError};

const FILES_AT_ONCE: usize = 64;
const CHUNKS_AT_ONCE: usize = 64;

/// Writes the files' bytes in inode order, which is the order of the packs.
pub(super) async fn fill(
    view: &StoredView,
    tree: &Tree<'_>,
    staging: &mut Staging,
    exported: &mut Exported,
    on_progress: OnProgress<'_>,
) -> Result<(), VolumeError> {
    staging.keep_current(tree);
    let files = tree.nodes.iter().filter(|node| node.inode.is_file());
    let (filled, mut files): (Vec<_>, Vec<_>) = files.partition(|file| staging.is_filled(file));
    files.sort_by_key(|file| file.inode.ino);
    let bytes = |files: &[&Node<'_>]| -> u64 {
        let extents = files.iter().flat_map(|file| &file.inode.extents);
        extents.map(|(_, extent)| u64::from(extent.length)).sum()
    };
    let bytes_total = bytes(&filled) + bytes(&files);
    let copier = Copier {
        view,
        staging,
        on_progress,
        start: Progress { inodes: tree.nodes.len() as u64, bytes_done: 0, bytes_total },
        bytes_done: AtomicU64::new(bytes(&filled)),
        chunks_in_memory: Semaphore::new(CHUNKS_AT_ONCE),
    };
    let copies = stream::iter(0..files.len()).map(|position| copier.file(files[position]));
    let outcomes: Vec<_> = copies.buffered(FILES_AT_ONCE).try_collect().await?;
    exported.progress = copier.advance(0);
    for (file, outcome) in files.into_iter().zip(outcomes) {
        match outcome {
            Outcome::Filled => staging.note_filled(file),
            Outcome::Lost(problem) => {
                exported.problems.push(problem);
                exported.lost.extend(tree.paths(file));
            }
            Outcome::Refused(error) => exported.refuse(tree, file, &error),
        }
    }
    Ok(())
}

/// How the copy of a file ended, unless the store failed, which ends the export.
enum Outcome {
    Filled,
    Lost(Problem),
    Refused(io::Error),
}

#[derive(Debug, thiserror::Error)]
enum CopyError {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error("has a broken extent at {0}")]
    BrokenExtent(u64),
    #[error(transparent)]
    Write(#[from] io::Error),
}

struct Copier<'a> {
    view: &'a StoredView,
    staging: &'a Staging,
    on_progress: OnProgress<'a>,
    start: Progress,
    bytes_done: AtomicU64,
    chunks_in_memory: Semaphore,
}

impl Copier<'_> {
    async fn file(&self, node: &Node<'_>) -> Result<Outcome, VolumeError> {
        let Err(error) = self.extents(node).await else { return Ok(Outcome::Filled) };
        self.staging.discard(node.inode.ino);
        Ok(match error {
            CopyError::Read(error) => Outcome::Lost(Problem::of(error)?),
            CopyError::Write(error) => Outcome::Refused(error),
            CopyError::BrokenExtent(_) => {
                Outcome::Lost(Problem::Inode(node.inode.ino, error.to_string()))
            }
        })
    }

    async fn extents(&self, node: &Node<'_>) -> Result<(), CopyError> {
        let file = self.staging.start_file(node)?;
        let copy = |(end, extent)| self.extent(node.inode, end, extent, &file);
        let copies = stream::iter(node.inode.extents.clone()).map(copy);
        copies.buffer_unordered(CHUNKS_AT_ONCE).try_collect::<()>().await?;
        Ok(local::close(file)?)
    }

    async fn extent(
        &self,
        inode: &Inode,
        end: u64,
        Extent { length, chunk, skip }: Extent,
        file: &File,
    ) -> Result<(), CopyError> {
        let located = inode.chunks.get(&chunk).zip(end.checked_sub(length.into()));
        let (&place, start) = located.ok_or(CopyError::BrokenExtent(end))?;
        let _permit = self.chunks_in_memory.acquire().await;
        let content = self.view.chunk(chunk, place).await?;
        let bytes = content.get(skip as usize..skip as usize + length as usize);
        file.write_all_at(bytes.ok_or(CopyError::BrokenExtent(end))?, start)?;
        self.advance(length.into());
        Ok(())
    }

    fn advance(&self, bytes: u64) -> Progress {
        let bytes_done = self.bytes_done.fetch_add(bytes, Ordering::Relaxed) + bytes;
        let progress = Progress { bytes_done, ..self.start };
        (self.on_progress)(progress);
        progress
    }
}
