//! Bringing one path of a point or a snapshot back into a mount.
//!
//! It is exported into a private directory beside its place, and renamed once it is whole. So it goes through the
//! mount like any program's work, under the caller's rights and the quota, and gets new inodes.

pub(crate) mod dates;
pub(crate) mod placing;
pub(crate) mod scratch;
pub(crate) mod witness;

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::pin::pin;

use futures::future::{Either, select};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rustix::fs::{Mode, OFlags, fsync, openat};
use rustix::process::{getegid, geteuid};
use tarn_format::{Attributes, Ino, Kind};
use tarn_store::Store;

use self::placing::{Destination, remove};
use self::scratch::Scratch;
use crate::error::At;
use crate::export::export_inodes;
use crate::inode::Inode;
use crate::lookup::{LOOKUPS_AT_ONCE, Lookup};
use crate::stored_view::StoredView;
use crate::{Exported, OnProgress, VolumeError, guarded_path};

const SCRATCH_PREFIX: &str = ".tarn-restore-";

/// What to do if the path exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Existing {
    /// Fail, and change nothing.
    Refuse,
    /// Exchange it for the earlier one in one step, and then remove it.
    Replace,
}

/// What a restore did.
#[derive(Debug)]
pub struct Restored {
    /// How the copying went.
    pub exported: Exported,
    /// The replaced trees, under their spare names, that could not be removed.
    pub leftovers: Vec<(PathBuf, io::Error)>,
}

/// Copies `path`, which starts from the root, from `source` into the mount of `volume` at `root`. The directories above
/// it that have gone come back too. An empty path stands for each name in the root.
///
/// Nothing is put in place unless all of it could be copied, but for attributes that the caller may not set.
/// If `stop` ends before that, the copy is removed. It is first polled before anything is made.
pub async fn restore(
    volume: &Store,
    source: &Store,
    path: &Path,
    root: &Path,
    existing: Existing,
    stop: impl Future<Output = ()>,
    on_progress: OnProgress<'_>,
) -> Result<Restored, VolumeError> {
    let view = StoredView::take_whole(source).await?;
    let lookup = Lookup::of(&view);
    let mut chain = chain_to(&lookup, path).await?;

    // No link is followed, since whoever owns the tree could lead root out of it.
    let (mut parent, mut parent_path) = (File::open(root).at(root)?, root.to_owned());
    for name in path.parent().unwrap_or(path) {
        match open_directory(&parent, name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => break,
            opened => parent = opened.at(&parent_path.join(name))?,
        }
        parent_path.push(name);
        chain.remove(0);
    }
    let names: Vec<_> =
        chain[0].entries.iter().map(|(name, _)| OsStr::from_bytes(name).to_owned()).collect();
    let is_taken = |name: &&_| guarded_path::path_of(&parent).join(name).symlink_metadata().is_ok();
    if let Some(name) = names.iter().find(is_taken).filter(|_| existing == Existing::Refuse) {
        return Err(VolumeError::PathExists(parent_path.join(name)));
    }
    // A directory above the path that somebody makes meanwhile is not ours to replace.
    let existing = if chain.len() > 2 { Existing::Refuse } else { existing };
    let mut inodes = with_descendants(&lookup, chain).await?;
    let span = dates::renew(&mut inodes, source.host().wall_clock_ns());

    let mut stop = pin!(stop);
    unless_ended(stop.as_mut())?;
    for scratch in scratch::all_in(&parent, SCRATCH_PREFIX) {
        match scratch.take_over(&parent).and_then(|it| it.clear(&parent)) {
            Ok(true) => {}
            // It may hold what that restore has replaced, and so stays.
            Ok(false) => _ = scratch.remove_lock(&parent),
            Err(error) => tracing::info!("leaving {}: {error}", scratch.name),
        }
    }
    let scratch = Scratch::named_at_random(SCRATCH_PREFIX, source.host());
    let destination = Destination { directory: parent, path: parent_path };
    let Destination { directory: parent, path: parent_path } = &destination;
    let mut unwanted = Vec::from(scratch.names());
    let outcome = async {
        let (copies, _lock) = scratch.make(parent).at(parent_path)?;
        let copy = async {
            witness::check_is_mounted(volume, (parent, parent_path), &scratch).await?;
            let (inodes, target) = (inodes.into_values(), guarded_path::path_of(&copies));
            export_inodes(source.host(), &view, inodes, &target, parent_path, on_progress).await
        };
        let mut exported = match select(stop.as_mut(), pin!(copy)).await {
            Either::Left(_) => return Err(VolumeError::Interrupted),
            Either::Right((exported, _)) => exported?,
        };
        // The end of the copying does not yield.
        unless_ended(stop)?;
        if exported.problems.is_empty() && exported.refused.is_empty() {
            scratch.keep(parent).at(&parent_path.join(scratch.name_while_copying()))?;
            unwanted.extend(destination.receive((&copies, &scratch.name), &names, existing)?);
            let mut advance = dates::advance(&span, source.host().wall_clock_ns());
            for name in &names {
                let undated = destination.visit_files(name, &mut advance).err();
                exported.unfinished.extend(undated.map(|error| (parent_path.join(name), error)));
            }
        }
        Ok::<_, VolumeError>(exported)
    };
    let outcome = outcome.await;
    let left = |name: &String| Some((parent_path.join(name), remove(parent, name.as_ref()).err()?));
    let leftovers = unwanted.iter().filter_map(left).collect();
    let exported = outcome?;
    fsync(parent).at(parent_path).map(|()| Restored { exported, leftovers })
}

pub(crate) fn unless_ended(stop: impl Future<Output = ()>) -> Result<(), VolumeError> {
    stop.now_or_never().map_or(Ok(()), |()| Err(VolumeError::Interrupted))
}

pub(crate) fn open_directory(parent: &File, name: &OsStr) -> io::Result<File> {
    Ok(openat(parent, name, OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?
        .into())
}

/// The inodes from the root to `path`. Each but the last has only the entry that leads on.
async fn chain_to(lookup: &Lookup, path: &Path) -> Result<Vec<Inode>, VolumeError> {
    let (mut chain, mut inode) = (Vec::new(), lookup.inode(Ino::ROOT).await?);
    for wanted in path {
        inode.entries.retain(|(name, _)| name == wanted.as_bytes());
        let (_, entry) =
            inode.entries.first().ok_or_else(|| VolumeError::NoPath(path.to_owned()))?;
        let child = lookup.inode(entry.ino).await?;
        chain.push(std::mem::replace(&mut inode, child));
    }
    chain.push(inode);
    Ok(chain)
}

/// Turns a directory into the root of a copy, which only the caller may enter.
pub(crate) fn make_private_root(top: &mut Inode) {
    let (uid, gid) = (geteuid().as_raw(), getegid().as_raw());
    top.ino = Ino::ROOT;
    top.xattrs.clear();
    top.attributes = top.attributes.take().map(|it| Attributes {
        kind: Kind::Directory,
        mode: 0o700,
        uid,
        gid,
        ..it
    });
}

/// `chain` and all that is below it, as a tree whose root is private and has the entries of the first.
async fn with_descendants(
    lookup: &Lookup,
    mut chain: Vec<Inode>,
) -> Result<BTreeMap<Ino, Inode>, VolumeError> {
    make_private_root(&mut chain[0]);
    let (mut inodes, mut found) = (BTreeMap::new(), chain);
    while !found.is_empty() {
        let mut children: Vec<_> =
            found.iter().flat_map(|inode| &inode.entries).map(|(_, entry)| entry.ino).collect();
        inodes.extend(found.into_iter().map(|inode| (inode.ino, inode)));
        children.retain(|ino| !inodes.contains_key(ino));
        children.sort();
        children.dedup();
        found = stream::iter(children)
            .map(|ino| lookup.inode(ino))
            .buffered(LOOKUPS_AT_ONCE)
            .try_collect()
            .await?;
    }
    Ok(inodes)
}
