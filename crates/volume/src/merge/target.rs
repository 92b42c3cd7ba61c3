//! Looking at a directory tree through its mount, many calls at a time.
//!
//! No symbolic link is followed, since whoever owns the tree could lead root out of it, and no other mount is entered.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::readlinkat;
use rustix::io::Errno;
use tarn_format::{CHUNK_BYTES_MAX, Digest, Kind, Time};
use tarn_host::blocking::Thread;

use super::landings::{Landings, NAMES_PER_CALL, walk};
use crate::VolumeError;
use crate::content::{Digester, Shape, is_copied};
use crate::error::At;
use crate::guarded_path::path_of;
use crate::source::{changed, data_ranges, kind_of, modified, read_xattrs};

/// A path of so many names is always walked from the top, and so never leads into a directory that has just been moved.
const FRESH_NAMES_MAX: usize = 45;

/// Cheap to clone.
#[derive(Clone)]
pub(super) struct Tree(Arc<Shared>);

struct Shared {
    root: File,
    path: PathBuf,
    landings: Mutex<Landings>,
}

/// What a path led to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Found {
    pub(super) ino: u64,
    pub(super) shape: Shape,
    pub(super) modified: Time,
    pub(super) changed: Time,
}

impl Tree {
    pub(super) fn open(directory: &Path) -> Result<Self, VolumeError> {
        Ok(Self::new(File::open(directory).at(directory)?, directory))
    }

    /// The tree at `directory`, whose errors are told as if it were this one.
    pub(super) fn beside(&self, directory: &File) -> Result<Self, VolumeError> {
        Ok(Self::new(directory.try_clone().at(self.path())?, self.path()))
    }

    fn new(root: File, path: &Path) -> Self {
        Self(Arc::new(Shared { root, path: path.into(), landings: Mutex::default() }))
    }

    pub(super) fn root(&self) -> &File {
        &self.0.root
    }

    pub(super) fn path(&self) -> &Path {
        &self.0.path
    }

    /// Does `work` on a thread of its own, since any call may wait for the store.
    pub(super) async fn try_on<T: Send + 'static>(
        &self,
        path: &Path,
        work: impl FnOnce(&Self, &Path) -> T + Send + 'static,
    ) -> T {
        let (tree, path) = (self.clone(), path.to_owned());
        Thread::wait_for_one().await.run(move || work(&tree, &path)).await
    }

    /// The same, with the path in any error.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        path: &Path,
        work: impl FnOnce(&Self, &Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T, VolumeError> {
        self.try_on(path, work).await.at(&self.path().join(path))
    }

    /// From now on, paths lead to where they do now, whatever has been moved.
    pub(super) fn forget_landings(&self) {
        *self.0.landings.lock() = Landings::default();
    }

    /// Takes hold of whatever is at `path`, without opening its content.
    pub(super) fn find(&self, path: &Path) -> io::Result<Option<File>> {
        if path.as_os_str().is_empty() {
            return self.root().try_clone().map(Some);
        }
        if path.iter().nth(NAMES_PER_CALL).is_none() {
            return walk(self.root(), path);
        }
        let nearest = match path.iter().nth(FRESH_NAMES_MAX) {
            Some(_) => self.0.landings.lock().nearest(self.root(), path)?,
            None => Landings::default().nearest(self.root(), path)?,
        };
        nearest.map_or(Ok(None), |(landing, rest)| walk(&landing, rest))
    }

    /// The same for what must be there.
    pub(super) fn get(&self, path: &Path) -> io::Result<File> {
        self.find(path)?.ok_or(Errno::NOENT.into())
    }

    /// The directory that holds `path`, and its name there.
    pub(super) fn parent_of<'a>(&self, path: &'a Path) -> io::Result<(File, &'a OsStr)> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::INVAL)?;
        Ok((self.get(parent)?, name))
    }

    pub(super) fn look(&self, path: &Path) -> io::Result<Option<Found>> {
        self.find(path)?.as_ref().map(Found::of).transpose()
    }

    /// The names in a directory, if it is still there.
    pub(super) fn list(&self, path: &Path) -> io::Result<Vec<OsString>> {
        let Some(directory) = self.find(path)? else { return Ok(Vec::new()) };
        fs::read_dir(path_of(&directory))?.map(|entry| Ok(entry?.file_name())).collect()
    }

    /// The digest of a file's bytes, unless it has been replaced or cut since it was `found`.
    pub(super) fn bytes_of(&self, path: &Path, found: &Found) -> io::Result<Option<Digest>> {
        let Some(file) = self.find(path)? else { return Ok(None) };
        let (path, metadata) = (path_of(&file), file.metadata()?);
        if metadata.ino() != found.ino {
            return Ok(None);
        }
        let (opened, mut digester) = (File::open(&path)?, Digester::default());
        for range in data_ranges(&path, &metadata)? {
            let mut buffer =
                vec![0; (range.end - range.start).min(CHUNK_BYTES_MAX as u64) as usize];
            for start in range.clone().step_by(CHUNK_BYTES_MAX) {
                let bytes = &mut buffer[..(range.end - start).min(CHUNK_BYTES_MAX as u64) as usize];
                match opened.read_exact_at(bytes, start) {
                    Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
                    outcome => outcome.map(|()| digester.add(start, bytes))?,
                }
            }
        }
        Ok(Some(digester.finish()))
    }
}

impl Found {
    pub(super) fn of(inode: &File) -> io::Result<Self> {
        let metadata = inode.metadata()?;
        let kind = kind_of(&metadata)?;
        let size = match kind {
            Kind::File => metadata.len(),
            Kind::CharacterDevice | Kind::BlockDevice => (metadata.rdev() as u32).into(),
            _ => 0,
        };
        let target = match kind {
            Kind::Symlink => readlinkat(inode, "", Vec::new())?.into_bytes().into(),
            _ => Default::default(),
        };
        let xattrs = read_xattrs(&path_of(inode))?.into_iter().filter(|(name, _)| is_copied(name));
        let xattrs = xattrs.map(|(name, value)| (name, value.into())).collect();
        let (mode, uid, gid) = ((metadata.mode() & 0o7777) as u16, metadata.uid(), metadata.gid());
        let shape = Shape { kind, mode, uid, gid, size, target, xattrs };
        Ok(Self {
            ino: metadata.ino(),
            shape,
            modified: modified(&metadata),
            changed: changed(&metadata),
        })
    }

    pub(super) fn is_directory(&self) -> bool {
        self.shape.kind == Kind::Directory
    }

    /// Whether nothing but a directory's names has changed since it was `earlier`.
    pub(super) fn is_still(&self, earlier: &Self) -> bool {
        self == earlier
            || self.is_directory() && (self.ino, &self.shape) == (earlier.ino, &earlier.shape)
    }
}
