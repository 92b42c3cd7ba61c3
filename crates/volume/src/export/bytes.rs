//! Filling the files of an export, many at a time.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use tarn_chunks::ReadError;
use tarn_format::{Extent, Ino};
use tokio::sync::Semaphore;

use super::staging::Staging;
use super::tree::{Node, Tree};
use super::{Exported, Halt, local, problem};
use crate::inode::Inode;
use crate::stored_view::StoredView;
use crate::{OnProgress, Problem, Progress};

const FILES_AT_ONCE: usize = 64;
const CHUNKS_AT_ONCE: usize = 64;

/// Writes the files' bytes in inode order, which is the order of the packs. Returns the files that it has left out.
pub(super) async fn fill(
    view: &StoredView,
    tree: &Tree,
    staging: &Staging,
    exported: &mut Exported,
    on_progress: OnProgress<'_>,
) -> Result<BTreeSet<Ino>, Halt> {
    let copier = Copier {
        view,
        staging,
        on_progress,
        start: tree.size,
        bytes_done: AtomicU64::new(0),
        chunks_in_memory: Semaphore::new(CHUNKS_AT_ONCE),
    };
    let copies = stream::iter(tree.leaves()?).map(async |leaf| {
        let leaf = leaf?;
        copier.file(&leaf).await.map(|outcome| (leaf, outcome))
    });
    let (mut copies, mut unfilled) = (copies.buffered(FILES_AT_ONCE), BTreeSet::new());
    while let Some((file, outcome)) = copies.try_next().await? {
        match outcome {
            Outcome::Filled => continue,
            Outcome::Lost(problem) => {
                exported.problems.push(problem);
                exported.lost.extend(tree.paths(&file));
            }
            Outcome::Refused(error) => exported.refuse(tree, &file, &error),
        }
        unfilled.insert(file.inode.ino);
    }
    exported.progress = copier.advance(0);
    Ok(unfilled)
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
    async fn file(&self, node: &Node) -> Result<Outcome, Halt> {
        if !node.inode.is_file() || self.staging.is_filled(node)? {
            self.advance(node.inode.stored_bytes());
            return Ok(Outcome::Filled);
        }
        let Err(error) = self.extents(node).await else { return Ok(Outcome::Filled) };
        self.staging.discard(node.inode.ino);
        Ok(match error {
            CopyError::Read(error) => Outcome::Lost(problem(error)?),
            CopyError::Write(error) => Outcome::Refused(error),
            CopyError::BrokenExtent(_) => {
                Outcome::Lost(Problem::Inode(node.inode.ino, error.to_string()))
            }
        })
    }

    async fn extents(&self, node: &Node) -> Result<(), CopyError> {
        let file = self.staging.start_file(node)?;
        let copy = |(end, extent)| self.extent(&node.inode, end, extent, &file);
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
