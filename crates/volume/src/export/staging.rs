//! The private directory inside the target in which an export is put together.
//!
//! Every inode is first made here, named by its number. The tree is then assembled from the leaves
//! up, by moving each inode into its parent, and the root's children move into the target last. So
//! no system call sees a path of more than two names, however deep the tree is, and an export that
//! fails or is killed leaves no partial file under a name of the volume's.
//!
//! The target itself is ours alone until it gets the root's owner and mode, on which the privacy of
//! everything below may rest.
//!
//! Finished files stay here from one attempt to the next. A large volume takes longer to copy than a
//! busy one is not compacted, so if each attempt started from nothing, none would ever end.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata, Permissions};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Mode, OFlags, linkat, mkdirat, openat, unlinkat};
use rustix::process::geteuid;
use tarn_format::{Extent, Ino, Kind};

use super::tree::{Link, Node, Tree};
use super::{Exported, local};
use crate::descriptor::path_of;
use crate::guarded_path;

/// A file's size and extents. A chunk's content never changes, so these decide its bytes.
type Content = (u64, Vec<(u64, Extent)>);

/// Dropping it removes whatever has not been published.
pub(super) struct Staging {
    target: File,
    /// How the target was found, and is left if nothing is published.
    found: Option<Metadata>,
    is_private: bool,
    name: String,
    directory: File,
    /// The files whose bytes are all here.
    filled: BTreeMap<Ino, Content>,
    directories: BTreeSet<Ino>,
}

impl Staging {
    /// `nonce` keeps the directory clear of the volume's own names.
    pub(super) fn create(target: &Path, nonce: u64) -> io::Result<Self> {
        // It will belong to whoever owns the volume's root, who must not choose which it is.
        let target = guarded_path::directory(target, Some(Mode::from_raw_mode(0o777)))?;
        let target = open_directory(target.as_fd(), ".")?;
        let name = format!(".tarn-unfinished-{nonce:016x}");
        // The path may lead elsewhere than it did, and this directory is about to change hands.
        if fs::read_dir(path_of(target.as_fd()))?.next().is_some() {
            return Err(io::ErrorKind::DirectoryNotEmpty.into());
        }
        let found = target.metadata()?;
        // Whoever owns it could open it up again.
        let is_ours = found.uid() == geteuid().as_raw()
            || fchown(&target, Some(geteuid().as_raw()), None).is_ok();
        let is_closed =
            target.set_permissions(Permissions::from_mode(found.mode() & 0o2000 | 0o700)).is_ok();
        mkdirat(&target, &name, Mode::RWXU)?;
        let directory = open_directory(target.as_fd(), &name)?;
        // A share that maps its users shows even our own files as somebody else's.
        let is_private = is_closed && (is_ours || directory.metadata()?.uid() == found.uid());
        Ok(Self {
            target,
            found: Some(found),
            is_private,
            name,
            directory,
            filled: BTreeMap::new(),
            directories: BTreeSet::new(),
        })
    }

    /// Fails if the root of `tree` keeps somebody out, and the target cannot be made to.
    pub(super) fn check_privacy(&self, tree: &Tree<'_>) -> io::Result<()> {
        let is_public = |root: &Node<'_>| root.attributes.mode & 0o055 == 0o055;
        if self.is_private || tree.nodes.first().is_none_or(is_public) {
            return Ok(());
        }
        Err(io::Error::other("the volume is private, and this directory cannot be made so"))
    }

    /// Forgets the files of an earlier attempt that `tree` no longer has, or has with other bytes.
    pub(super) fn keep_current(&mut self, tree: &Tree<'_>) {
        let mut earlier = std::mem::take(&mut self.filled);
        for node in &tree.nodes {
            if earlier.get(&node.inode.ino).is_some_and(|kept| *kept == content(node)) {
                self.filled.extend(earlier.remove_entry(&node.inode.ino));
            }
        }
        earlier.into_keys().for_each(|ino| self.discard(ino));
    }

    /// Comes before any file is made. On a target that runs out of room, files that had taken it all would
    /// have nowhere to go. A directory that is refused is tried again, and reported, when it is published.
    pub(super) fn make_directories(&mut self, tree: &Tree<'_>) {
        for node in tree.nodes.iter().skip(1).filter(|it| it.attributes.kind == Kind::Directory) {
            if local::make(self.directory.as_fd(), node).is_ok() {
                self.directories.insert(node.inode.ino);
            }
        }
    }

    pub(super) fn is_filled(&self, node: &Node<'_>) -> bool {
        self.filled.contains_key(&node.inode.ino)
    }

    /// Makes a file of the right size that is all one hole.
    pub(super) fn start_file(&self, node: &Node<'_>) -> io::Result<File> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let name = node.inode.ino.to_string();
        let file = File::from(openat(&self.directory, name, flags, Mode::RUSR | Mode::WUSR)?);
        file.set_len(node.attributes.size)?;
        Ok(file)
    }

    pub(super) fn note_filled(&mut self, node: &Node<'_>) {
        self.filled.insert(node.inode.ino, content(node));
    }

    /// Frees the space of a file that will not be published.
    pub(super) fn discard(&self, ino: Ino) {
        let _ = unlinkat(&self.directory, ino.to_string(), AtFlags::empty());
    }

    /// Gives everything its names and attributes, and waits for the disk, since the volume may be
    /// destroyed next. Files that are not filled have been reported already.
    pub(super) fn publish(mut self, tree: &Tree<'_>, exported: &mut Exported) -> io::Result<()> {
        let Some((root, others)) = tree.nodes.split_first() else { return Ok(()) };
        // Otherwise a power cut could keep a file's name and size, and lose its bytes.
        local::sync(&self.target)?;
        self.found = None;
        let mut made = Vec::new();
        for node in others {
            let outcome = match node.attributes.kind {
                Kind::File => Ok(self.is_filled(node)),
                Kind::Directory if self.directories.contains(&node.inode.ino) => Ok(true),
                _ => local::make(self.directory.as_fd(), node).map(|()| true),
            };
            match outcome {
                Ok(is_made) => made.extend(is_made.then_some(node)),
                Err(error) => exported.refuse(tree, node, &error),
            }
        }
        let (directories, leaves): (Vec<_>, Vec<_>) =
            made.into_iter().partition(|node| node.attributes.kind == Kind::Directory);
        for node in leaves.into_iter().chain(directories.into_iter().rev()) {
            self.place(tree, node, exported);
        }
        let target = self.target.try_clone()?;
        drop(self);
        if let Err(error) = local::finish(target.as_fd(), root) {
            exported.unfinished.push((tree.path(None), error));
        }
        local::sync(&target)
    }

    /// Moves `node` into its parents, which must still be here, and sets its attributes.
    fn place<'a>(&self, tree: &Tree<'a>, node: &Node<'a>, exported: &mut Exported) {
        let name = node.inode.ino.to_string();
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let inode = match openat(&self.directory, &name, flags, Mode::empty()) {
            Ok(inode) => inode,
            Err(error) => return exported.refuse(tree, node, &error.into()),
        };
        for (position, link) in node.links.iter().enumerate() {
            let (from, (to, path)) = (&self.directory, self.destination(*link));
            let linked = match position + 1 == node.links.len() {
                true => local::rename(from, &name, to, &path),
                false => linkat(from, &name, to, path, AtFlags::empty()),
            };
            if let Err(error) = linked {
                exported.refused.push((tree.path(Some(*link)), error.into()));
            }
        }
        // This comes last, because only a directory that we may write can be moved.
        if let Err(error) = local::finish(inode.as_fd(), node) {
            exported.unfinished.push((tree.path(node.first_link()), error));
        }
    }

    fn destination(&self, link: Link<'_>) -> (&File, PathBuf) {
        match link.directory {
            Ino::ROOT => (&self.target, link.name.into()),
            directory => (&self.directory, Path::new(&directory.to_string()).join(link.name)),
        }
    }
}

impl Drop for Staging {
    /// A directory whose own name was refused stays here with its content, for the user to rescue.
    fn drop(&mut self) {
        let entries = fs::read_dir(path_of(self.directory.as_fd())).into_iter().flatten();
        for entry in entries.flatten() {
            let _ = fs::remove_file(entry.path()).or_else(|_| fs::remove_dir(entry.path()));
        }
        let _ = unlinkat(&self.target, &self.name, AtFlags::REMOVEDIR);
        if let Some(found) = &self.found {
            let _ = self.target.set_permissions(found.permissions());
            let _ = fchown(&self.target, Some(found.uid()), None);
        }
    }
}

fn open_directory(parent: BorrowedFd<'_>, name: &str) -> io::Result<File> {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(openat(parent, name, flags, Mode::empty())?.into())
}

fn content(node: &Node<'_>) -> Content {
    (node.attributes.size, node.inode.extents.clone())
}
