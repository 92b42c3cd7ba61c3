//! Reaching the inodes of a local tree through descriptors, so that neither the length of a path nor
//! a rename by somebody else can lead an import astray.
//!
//! A cursor holds one directory open however deep it is, and moves one name at a time. It follows no
//! symbolic link, and checks that each step arrives at the inode that the walk found there.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::iter;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use rustix::fs::{Mode, OFlags, openat};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tarn_format::Ino;

use crate::VolumeError;
use crate::error::shown_path;

/// Where the walk found each directory.
pub(crate) struct Origins {
    root: PathBuf,
    found: BTreeMap<Ino, Origin>,
}

/// Where the walk found one inode.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Origin {
    parent: Ino,
    name: OsString,
    depth: usize,
    identity: LocalIdentity,
}

/// An inode's device and number on this machine.
pub(super) type LocalIdentity = (u64, u64);

pub(super) fn identity(metadata: &Metadata) -> LocalIdentity {
    (metadata.dev(), metadata.ino())
}

impl Origins {
    pub(super) fn new(root: PathBuf) -> Self {
        Self { root, found: BTreeMap::new() }
    }

    /// The origin of the next inode. The first is the root, which is its own parent.
    pub(super) fn note(
        &mut self,
        ino: Ino,
        parent: Ino,
        name: &OsStr,
        metadata: &Metadata,
    ) -> Origin {
        let depth = self.found.get(&parent).map_or(0, |parent| parent.depth + 1);
        let origin = Origin { parent, name: name.into(), depth, identity: identity(metadata) };
        self.found.extend(metadata.is_dir().then(|| (ino, origin.clone())));
        origin
    }

    /// The path of `inode`, for a message.
    pub(crate) fn path(&self, inode: &Origin) -> PathBuf {
        let ancestors = iter::successors(Some(inode), |it| Some(self.of(it.parent)));
        shown_path(&self.root, ancestors.take_while(|it| it.depth > 0).map(|it| &*it.name))
    }

    pub(super) fn of(&self, directory: Ino) -> &Origin {
        &self.found[&directory]
    }
}

/// An open directory of the tree. Visiting every inode in order takes two steps for each directory.
#[derive(Clone)]
pub(crate) struct Cursor {
    ino: Ino,
    directory: Arc<File>,
}

impl Cursor {
    pub(super) fn at_root(root: File) -> Self {
        Self { ino: Ino::ROOT, directory: Arc::new(root) }
    }

    /// Moves to the directory that holds `inode`.
    pub(crate) fn approach(
        &mut self,
        origins: &Origins,
        inode: &Origin,
    ) -> Result<(), VolumeError> {
        self.go_to(origins, inode.parent)
    }

    /// Opens the file `inode` to read it.
    pub(crate) fn open(&mut self, origins: &Origins, inode: &Origin) -> Result<File, VolumeError> {
        self.approach(origins, inode)?;
        // If a FIFO or a terminal has taken its place, opening that must have no effect.
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY;
        self.open_checked(origins, &inode.name, flags, inode)
    }

    /// Takes hold of whatever has that name in `directory`, without opening its content.
    pub(super) fn pin(
        &mut self,
        origins: &Origins,
        directory: Ino,
        name: &OsStr,
    ) -> Result<File, VolumeError> {
        self.go_to(origins, directory)?;
        let pinned = self.open_here(name, OFlags::PATH);
        pinned.map_err(|error| failure(origins.path(origins.of(directory)).join(name), error))
    }

    /// Takes hold of `inode` where the walk found it.
    pub(super) fn pin_again(
        &mut self,
        origins: &Origins,
        inode: &Origin,
    ) -> Result<File, VolumeError> {
        self.approach(origins, inode)?;
        let name = if inode.depth == 0 { OsStr::new(".") } else { &inode.name };
        self.open_checked(origins, name, OFlags::PATH, inode)
    }

    fn go_to(&mut self, origins: &Origins, mut destination: Ino) -> Result<(), VolumeError> {
        let mut descent = Vec::new();
        while self.ino != destination {
            if origins.of(self.ino).depth > origins.of(destination).depth {
                self.step(origins, OsStr::new(".."), origins.of(self.ino).parent)?;
            } else {
                descent.push(destination);
                destination = origins.of(destination).parent;
            }
        }
        descent.into_iter().rev().try_for_each(|ino| self.step(origins, &origins.of(ino).name, ino))
    }

    fn step(&mut self, origins: &Origins, name: &OsStr, ino: Ino) -> Result<(), VolumeError> {
        let directory =
            self.open_checked(origins, name, OFlags::PATH | OFlags::DIRECTORY, origins.of(ino))?;
        *self = Self { ino, directory: Arc::new(directory) };
        Ok(())
    }

    fn open_checked(
        &self,
        origins: &Origins,
        name: &OsStr,
        flags: OFlags,
        expected: &Origin,
    ) -> Result<File, VolumeError> {
        let path = || origins.path(expected);
        let opened = self.open_here(name, flags).map_err(|error| failure(path(), error))?;
        match opened.metadata() {
            Ok(metadata) if identity(&metadata) == expected.identity => Ok(opened),
            Ok(_) => Err(VolumeError::SourceChanged(path())),
            Err(error) => Err(VolumeError::Local(path(), error)),
        }
    }

    fn open_here(&self, name: &OsStr, flags: OFlags) -> Result<File, Errno> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        Ok(openat(&self.directory, name, flags, Mode::empty())?.into())
    }
}

fn failure(path: PathBuf, error: Errno) -> VolumeError {
    match error {
        Errno::NOENT | Errno::NOTDIR | Errno::LOOP => VolumeError::SourceChanged(path),
        error => VolumeError::Local(path, error.into()),
    }
}
