//! Copying a volume's files into a local directory, with no FUSE.
//!
//! This is also the way to rescue a damaged volume, so it carries on past a file that it cannot
//! read, leaves that file out, and says so.

mod bytes;
mod local;
mod stash;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use tarn_chunks::ReadError;
use tarn_format::{Ino, Kind};
use tarn_host::HostRef;
use tarn_store::Store;

use self::stash::Stash;
use crate::error::At;
use crate::inode::Inode;
use crate::snapshot::{Attempts, Snapshot};
use crate::{OnProgress, Problem, Progress, VolumeError};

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
    let (mut attempts, mut stash) = (Attempts::default(), Stash::new(target, host.random()));
    loop {
        let snapshot = Snapshot::take(&host, &store).await?;
        let mut exported = Exported { problems: snapshot.problems(), ..Exported::default() };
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
        let placed = lay_out(&inodes, &target, &mut stash, &mut exported)?;
        stash.clear().at(&stash.directory)?;
        bytes::fill(&snapshot, &placed, &mut exported, on_progress).await?;
        if !attempts.should_repeat(&store, &snapshot, &exported.problems).await? {
            return finish(&target, &placed, &exported.lost).map(|()| exported);
        }
        retract(&target, &placed, &exported.lost, &mut stash)?;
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

/// An inode that has been made in the target.
struct Placed<'a> {
    inode: &'a Inode,
    paths: Vec<PathBuf>,
    /// Whether it has its bytes already, from an earlier attempt.
    is_filled: bool,
}

/// Makes every name, parents first, with the files that are not in `stash` still empty.
fn lay_out<'a>(
    inodes: &'a BTreeMap<Ino, Inode>,
    target: &Path,
    stash: &mut Stash,
    exported: &mut Exported,
) -> Result<Vec<Placed<'a>>, VolumeError> {
    let (mut placed, mut positions) = (Vec::<Placed>::new(), BTreeMap::new());
    let mut pending = VecDeque::from([(Ino::ROOT, target.to_owned())]);
    while let Some((ino, path)) = pending.pop_front() {
        let found = inodes.get(&ino).and_then(|inode| Some((inode, inode.linked()?)));
        let is_directory = found.is_some_and(|(_, attributes)| attributes.kind == Kind::Directory);
        match (found, positions.get(&ino)) {
            (Some((inode, attributes)), None) => {
                let is_filled = stash.take(inode, &path).at(&path)?;
                if !is_filled
                    && ino != Ino::ROOT
                    && !local::make(&path, inode, attributes).at(&path)?
                {
                    continue;
                }
                let entries = inode.entries.iter().filter(|_| is_directory);
                pending.extend(
                    entries.map(|(name, entry)| (entry.ino, path.join(OsStr::from_bytes(name)))),
                );
                positions.insert(ino, placed.len());
                placed.push(Placed { inode, paths: vec![path], is_filled });
            }
            (Some(_), Some(&position)) if !is_directory => {
                let paths = &mut placed[position].paths;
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

/// Sets every inode's attributes, and waits for the disk: the volume may be destroyed next.
fn finish(target: &Path, placed: &[Placed<'_>], lost: &[PathBuf]) -> Result<(), VolumeError> {
    let root = File::open(target).at(target)?;
    // Children first: a finished directory may be closed to us.
    for Placed { inode, paths, .. } in present(placed, lost).rev() {
        local::finish(&paths[0], inode).at(&paths[0])?;
    }
    rustix::fs::syncfs(root).at(target)
}

/// Empties the target for another attempt, keeping the files that were copied.
fn retract(
    target: &Path,
    placed: &[Placed<'_>],
    lost: &[PathBuf],
    stash: &mut Stash,
) -> Result<(), VolumeError> {
    for Placed { inode, paths, .. } in present(placed, lost).filter(|it| it.inode.is_file()) {
        stash.put(inode, &paths[0]).at(&paths[0])?;
    }
    let made = placed.iter().flat_map(|placed| &placed.paths);
    let mut outermost = made.filter(|path| path.parent() == Some(target));
    outermost.try_for_each(|path| local::remove(path).at(path))
}

fn present<'a>(
    placed: &'a [Placed<'a>],
    lost: &[PathBuf],
) -> impl DoubleEndedIterator<Item = &'a Placed<'a>> {
    let lost = BTreeSet::from_iter(lost);
    placed.iter().filter(move |placed| !lost.contains(&placed.paths[0]))
}
