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

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata, Permissions};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Mode, OFlags, linkat, mkdirat, openat, unlinkat};
use rustix::process::geteuid;
use tarn_format::Ino;

use super::tree::{Link, Node, Tree};
use super::{Exported, Purpose, local};
use crate::descriptor::path_of;
use crate::guarded_path;
use crate::scratch::ScratchError;

/// What the last attempt has left here.
struct Filled {
    tree: Tree,
    /// The files of that tree whose bytes are not here.
    but_for: BTreeSet<Ino>,
}

/// Dropping it removes whatever has not been published.
pub(super) struct Staging {
    purpose: Purpose,
    target: File,
    /// How the target was found, and is left if nothing is published.
    found: Option<Metadata>,
    is_private: bool,
    name: String,
    directory: File,
    filled: Option<Filled>,
}

impl Staging {
    /// `nonce` keeps the directory clear of the volume's own names.
    pub(super) fn create(target: &Path, nonce: u64, purpose: Purpose) -> io::Result<Self> {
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
        Ok(Self { purpose, target, found: Some(found), is_private, name, directory, filled: None })
    }

    pub(super) fn path(&self) -> PathBuf {
        path_of(self.directory.as_fd())
    }

    /// Gets ready for the files of `tree`. Fails if its root keeps somebody out, and the target cannot be made to.
    pub(super) fn prepare(&self, tree: &Tree) -> Result<(), ScratchError> {
        let is_public = |root: Node| root.attributes.mode & 0o055 == 0o055;
        if !self.is_private && !tree.node(Ino::ROOT)?.is_none_or(is_public) {
            let why = "the volume is private, and this directory cannot be made so";
            return Err(io::Error::other(why).into());
        }
        if let Some(earlier) = &self.filled {
            for leaf in earlier.tree.leaves()? {
                let leaf = leaf?;
                if !has_the_bytes_of(tree, &leaf)? {
                    self.discard(leaf.inode.ino);
                }
            }
        }
        // On a target that runs out of room, files that had taken it all would have nowhere to go. A
        // directory that is refused is tried again, and reported, when it is published.
        for directory in tree.directories()? {
            let _ = local::make(self.directory.as_fd(), &directory?);
        }
        Ok(())
    }

    /// Whether an earlier attempt has left all the bytes of `file` here.
    pub(super) fn is_filled(&self, file: &Node) -> Result<bool, ScratchError> {
        match &self.filled {
            Some(it) if !it.but_for.contains(&file.inode.ino) => has_the_bytes_of(&it.tree, file),
            _ => Ok(false),
        }
    }

    /// Makes a file of the right size that is all one hole.
    pub(super) fn start_file(&self, node: &Node) -> io::Result<File> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let name = node.inode.ino.to_string();
        let file = File::from(openat(&self.directory, name, flags, Mode::RUSR | Mode::WUSR)?);
        file.set_len(node.attributes.size)?;
        Ok(file)
    }

    pub(super) fn note_filled(&mut self, tree: Tree, but_for: BTreeSet<Ino>) {
        self.filled = Some(Filled { tree, but_for });
    }

    /// Frees the space of a file that will not be published.
    pub(super) fn discard(&self, ino: Ino) {
        let _ = unlinkat(&self.directory, ino.to_string(), AtFlags::empty());
    }

    /// Gives everything its names and attributes, and waits for the disk, since the volume may be
    /// destroyed next. Files that are not filled have been reported already.
    pub(super) fn publish(mut self, exported: &mut Exported) -> Result<(), ScratchError> {
        let Some(Filled { tree, but_for: mut absent }) = self.filled.take() else { return Ok(()) };
        let Some(root) = tree.node(Ino::ROOT)? else { return Ok(()) };
        // Otherwise a power cut could keep a file's name and size, and lose its bytes.
        local::sync(&self.target)?;
        self.found = None;
        for directory in tree.directories()? {
            let directory = directory?;
            if !self.make(&tree, &directory, exported) {
                absent.insert(directory.inode.ino);
            }
        }
        for node in tree.leaves()?.chain(tree.directories()?.rev()) {
            let node = node?;
            let is_here = match node.inode.is_file() || node.inode.is_directory() {
                true => !absent.contains(&node.inode.ino),
                false => self.make(&tree, &node, exported),
            };
            if is_here {
                self.place(&tree, &node, exported);
            }
        }
        let (target, path, purpose) = (self.target.try_clone()?, tree.path(None), self.purpose);
        // NFS gives the tree's file a name for as long as it is open.
        drop((tree, self));
        finish(target.as_fd(), &root, purpose, || path, exported);
        Ok(local::sync(&target)?)
    }

    /// Whether `node` is here now. If not, that has been reported.
    fn make(&self, tree: &Tree, node: &Node, exported: &mut Exported) -> bool {
        let refusal = local::make(self.directory.as_fd(), node).err();
        let refusal = refusal.filter(|error| error.kind() != io::ErrorKind::AlreadyExists);
        refusal.inspect(|error| exported.refuse(tree, node, error)).is_none()
    }

    /// Moves `node` into its parents, which must still be here, and sets its attributes.
    fn place(&self, tree: &Tree, node: &Node, exported: &mut Exported) {
        let name = node.inode.ino.to_string();
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let inode = match openat(&self.directory, &name, flags, Mode::empty()) {
            Ok(inode) => inode,
            Err(error) => return exported.refuse(tree, node, &error.into()),
        };
        for (position, link) in node.links.iter().enumerate() {
            let (from, (to, path)) = (&self.directory, self.destination(link));
            let linked = match position + 1 == node.links.len() {
                true => local::rename(from, &name, to, &path),
                false => linkat(from, &name, to, path, AtFlags::empty()),
            };
            if let Err(error) = linked {
                exported.refused.push((tree.path(Some(link)), error.into()));
            }
        }
        // This comes last, because only a directory that we may write can be moved.
        finish(inode.as_fd(), node, self.purpose, || tree.path(node.links.first()), exported);
    }

    fn destination(&self, link: &Link) -> (&File, PathBuf) {
        match link.directory {
            Ino::ROOT => (&self.target, link.name.clone().into()),
            directory => (&self.directory, Path::new(&directory.to_string()).join(&link.name)),
        }
    }
}

impl Drop for Staging {
    /// A directory whose own name was refused stays here with its content, for the user to rescue.
    fn drop(&mut self) {
        self.filled = None;
        let entries = fs::read_dir(self.path()).into_iter().flatten();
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

/// Sets the attributes of `copy`, and reports under `path` what could not be set.
fn finish(
    copy: BorrowedFd<'_>,
    node: &Node,
    purpose: Purpose,
    path: impl FnOnce() -> PathBuf,
    exported: &mut Exported,
) {
    match local::finish(copy, node, purpose) {
        Ok(None) => {}
        Err(error) if purpose == Purpose::Restore => exported.refused.push((path(), error)),
        Ok(Some(error)) | Err(error) => exported.unfinished.push((path(), error)),
    }
}

fn open_directory(parent: BorrowedFd<'_>, name: &str) -> io::Result<File> {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(openat(parent, name, flags, Mode::empty())?.into())
}

/// A chunk's content never changes, so a file's size and extents decide its bytes.
fn has_the_bytes_of(tree: &Tree, file: &Node) -> Result<bool, ScratchError> {
    Ok(tree.node(file.inode.ino)?.is_some_and(|it| {
        it.attributes.size == file.attributes.size && it.inode.extents == file.inode.extents
    }))
}
