//! The files that an abandoned attempt had finished, kept for the next one.
//!
//! A large volume takes longer to copy than a busy one stays unswept. If each attempt started from
//! nothing, none would ever end.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use tarn_format::{Extent, Ino};

use super::local;
use crate::inode::Inode;

/// A file's size and extents. A chunk's content never changes, so these decide its bytes.
type Content = (Option<u64>, Vec<(u64, Extent)>);

pub(super) struct Stash {
    pub(super) directory: PathBuf,
    contents: BTreeMap<Ino, Content>,
}

impl Stash {
    /// `nonce` keeps its directory clear of the volume's own names.
    pub(super) fn new(target: &Path, nonce: u64) -> Self {
        Self { directory: target.join(format!(".tarn-{nonce:016x}")), contents: BTreeMap::new() }
    }

    /// Takes away the finished copy of `inode` at `path`.
    pub(super) fn put(&mut self, inode: &Inode, path: &Path) -> io::Result<()> {
        fs::create_dir_all(&self.directory)?;
        self.contents.insert(inode.ino, content(inode));
        fs::rename(path, self.directory.join(inode.ino.to_string()))
    }

    /// Puts a copy of `inode` at `path`, if one is kept and is still right. Says whether it did.
    pub(super) fn take(&mut self, inode: &Inode, path: &Path) -> io::Result<bool> {
        if self.contents.remove(&inode.ino).is_none_or(|kept| kept != content(inode)) {
            return Ok(false);
        }
        fs::rename(self.directory.join(inode.ino.to_string()), path).map(|()| true)
    }

    pub(super) fn clear(&mut self) -> io::Result<()> {
        self.contents.clear();
        local::remove(&self.directory)
    }
}

fn content(inode: &Inode) -> Content {
    (inode.linked().map(|attributes| attributes.size), inode.extents.clone())
}
