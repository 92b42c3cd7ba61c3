//! A directory tree as plain values.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::lgetxattr;

/// The only extended attribute that these tests set.
pub(crate) const XATTR: &str = "user.note";

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Node {
    /// With its type.
    mode: u32,
    uid: u32,
    /// A file's bytes, or a link's target.
    content: String,
    note: Option<u8>,
}

pub(crate) type Tree = BTreeMap<PathBuf, Node>;

impl Node {
    pub(crate) fn is_directory(&self) -> bool {
        self.mode & libc::S_IFMT == libc::S_IFDIR
    }

    pub(crate) fn is_file(&self) -> bool {
        self.mode & libc::S_IFMT == libc::S_IFREG
    }
}

/// All that is below `root`.
pub(crate) fn read(root: &Path) -> Tree {
    let (mut tree, mut pending) = (Tree::new(), vec![PathBuf::new()]);
    while let Some(directory) = pending.pop() {
        for entry in fs::read_dir(root.join(&directory)).unwrap().map(Result::unwrap) {
            let (path, found) = (directory.join(entry.file_name()), entry.metadata().unwrap());
            let content = match found.file_type() {
                kind if kind.is_file() => fs::read(entry.path()).unwrap(),
                kind if kind.is_symlink() => {
                    fs::read_link(entry.path()).unwrap().into_os_string().into_vec()
                }
                _ => Vec::new(),
            };
            let mut note = [0];
            let note = lgetxattr(entry.path(), XATTR, &mut note).ok().map(|_| note[0]);
            pending.extend(found.is_dir().then(|| path.clone()));
            let content = content.escape_ascii().to_string();
            tree.insert(path, Node { mode: found.mode(), uid: found.uid(), content, note });
        }
    }
    tree
}
