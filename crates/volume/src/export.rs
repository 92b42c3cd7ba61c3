//! Copying a volume's files into a local directory, with no FUSE.
//!
//! This is also the way to rescue a damaged volume, so it carries on past a file that it cannot
//! read, leaves that file out, and says so.

mod local;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{FutureExt, StreamExt, stream};
use tarn_chunks::ReadError;
use tarn_format::{Extent, Ino, Kind};
use tarn_host::HostRef;
use tarn_store::Store;
use tokio::sync::Semaphore;

use crate::error::At;
use crate::inode::Inode;
use crate::snapshot::{Attempts, Snapshot};
use crate::{OnProgress, Problem, Progress, VolumeError};

const FILES_AT_ONCE: usize = 64;
const CHUNKS_AT_ONCE: usize = 64;

/// What an export did. It is complete if both lists are empty.
#[derive(Debug, Default)]
pub struct Exported {
    /// How much it copied.
    pub progress: Progress,
    /// What is wrong with the volume.
    pub problems: Vec<Problem>,
    /// The paths that were left out because of that.
    pub lost: Vec<PathBuf>,
}

/// Copies the volume as it is at one moment into `target`, which must be empty or absent.
///
/// Owners, device files and extended attributes are left out where the caller may not set them.
pub async fn export(
    host: HostRef,
    store: Store,
    target: &Path,
    on_progress: OnProgress<'_>,
) -> Result<Exported, VolumeError> {
    if fs::read_dir(target).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err(VolumeError::NotEmpty(target.to_owned()));
    }
    let mut attempts = Attempts::default();
    loop {
        let snapshot = Snapshot::take(&host, &store).await?;
        let mut exported =
            Exported { problems: snapshot.tails.problems.clone(), ..Exported::default() };
        let inodes = match linked_inodes(&snapshot, &mut exported.problems).await {
            Ok(inodes) => inodes,
            Err(error) => {
                let problem = [Problem::of(error.clone())?];
                if attempts.should_repeat(&store, &snapshot, &problem).await? {
                    continue;
                }
                return Err(error.into());
            }
        };
        fs::create_dir_all(target).at(target)?;
        let target = fs::canonicalize(target).at(target)?;
        let placed = lay_out(&inodes, &target, &mut exported)?;
        fill(&snapshot, &placed, &mut exported, on_progress).await?;
        if !attempts.should_repeat(&store, &snapshot, &exported.problems).await? {
            finish(&target, &placed, &exported.lost)?;
            return Ok(exported);
        }
        let made = placed.iter().flat_map(|(_, paths)| paths);
        for path in made.filter(|path| path.parent() == Some(&target)) {
            local::remove(path).at(path)?;
        }
    }
}

async fn linked_inodes(
    snapshot: &Snapshot,
    problems: &mut Vec<Problem>,
) -> Result<BTreeMap<Ino, Inode>, ReadError> {
    let (mut inodes, mut linked) = (snapshot.inodes().await?, BTreeMap::new());
    while let Some(inode) = inodes.next().await? {
        problems.extend(inode.undecodable.iter().cloned().map(Problem::Undecodable));
        if inode.linked().is_some() {
            linked.insert(inode.ino, inode);
        }
    }
    Ok(linked)
}

/// An inode and its paths.
type Placed<'a> = (&'a Inode, Vec<PathBuf>);

/// Makes every name, parents first, with the files still empty.
fn lay_out<'a>(
    inodes: &'a BTreeMap<Ino, Inode>,
    target: &Path,
    exported: &mut Exported,
) -> Result<Vec<Placed<'a>>, VolumeError> {
    let (mut placed, mut positions) = (Vec::<Placed>::new(), BTreeMap::new());
    let mut pending = VecDeque::from([(Ino::ROOT, target.to_owned())]);
    while let Some((ino, path)) = pending.pop_front() {
        let found = inodes.get(&ino).and_then(|inode| Some((inode, inode.linked()?)));
        let is_directory = found.is_some_and(|(_, attributes)| attributes.kind == Kind::Directory);
        match (found, positions.get(&ino)) {
            (Some((inode, attributes)), None) => {
                if ino != Ino::ROOT && !local::make(&path, inode, attributes).at(&path)? {
                    continue;
                }
                let entries = inode.entries.iter().filter(|_| is_directory);
                pending.extend(
                    entries.map(|(name, entry)| (entry.ino, path.join(OsStr::from_bytes(name)))),
                );
                positions.insert(ino, placed.len());
                placed.push((inode, vec![path]));
            }
            (Some(_), Some(&position)) if !is_directory => {
                let (_, paths): &mut Placed = &mut placed[position];
                fs::hard_link(&paths[0], &path).at(&path)?;
                paths.push(path);
            }
            _ => {
                exported.problems.push(Problem::Inode(ino, "has a name that it should not".into()));
                exported.lost.push(path);
            }
        }
    }
    Ok(placed)
}

/// Writes the files' bytes in inode order, which is the order of the packs.
async fn fill(
    snapshot: &Snapshot,
    placed: &[Placed<'_>],
    exported: &mut Exported,
    on_progress: OnProgress<'_>,
) -> Result<(), VolumeError> {
    let mut files: Vec<_> = placed.iter().filter(|(inode, _)| inode.is_file()).collect();
    files.sort_by_key(|(inode, _)| inode.ino);
    let extents = files.iter().flat_map(|(inode, _)| &inode.extents);
    let bytes_total = extents.map(|(_, extent)| u64::from(extent.length)).sum();
    let copier = Copier {
        snapshot,
        on_progress,
        start: Progress { inodes: placed.len() as u64, bytes_done: 0, bytes_total },
        bytes_done: AtomicU64::new(0),
        chunks_in_memory: Semaphore::new(CHUNKS_AT_ONCE),
    };
    let copy = |position: usize| {
        let (inode, paths) = files[position];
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

/// Sets every inode's attributes, and waits for the disk: the volume may be destroyed next.
fn finish(target: &Path, placed: &[Placed<'_>], lost: &[PathBuf]) -> Result<(), VolumeError> {
    let (root, lost) = (File::open(target).at(target)?, BTreeSet::from_iter(lost));
    // Children first: a finished directory may be closed to us.
    for (inode, paths) in placed.iter().rev().filter(|(_, paths)| !lost.contains(&paths[0])) {
        local::finish(&paths[0], inode).at(&paths[0])?;
    }
    rustix::fs::syncfs(root).at(target)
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
