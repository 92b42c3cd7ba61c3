//! The files that a case starts with, and a description of those that it leaves.

use std::fmt::{self, Write};
use std::fs;
use std::os::unix::fs::{MetadataExt, lchown, symlink};
use std::path::Path;

use rustix::fs::{CWD, FileType, Mode, XattrFlags, chmod, llistxattr, lsetxattr, mknodat};

use super::callers::{GROUP, OWNER};

/// The time that calls set, when they name one.
pub(super) const CHOSEN_TIME: i64 = 1_000_000;
/// A valid value of `security.capability`. Other attributes are given it too.
pub(super) const VALUE: [u8; 20] = [0, 0, 0, 2, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    Empty,
    /// A script, which its interpreter does not read.
    Program,
    Directory,
    Fifo,
    Socket,
    /// A symbolic link to this target.
    Link(&'static str),
}

/// One file of a scene.
#[derive(Clone, Copy)]
pub(super) struct Node {
    path: &'static str,
    kind: Kind,
    mode: u32,
    owner: (u32, u32),
    attributes: &'static [&'static str],
}

pub(super) fn node(path: &'static str, kind: Kind, mode: u32) -> Node {
    Node { path, kind, mode, owner: (OWNER, GROUP), attributes: &[] }
}

impl Node {
    pub(super) fn owned_by(self, user: u32, group: u32) -> Self {
        Self { owner: (user, group), ..self }
    }

    pub(super) fn with_attributes(self, attributes: &'static [&'static str]) -> Self {
        Self { attributes, ..self }
    }

    pub(super) fn create(&self, directory: &Path) {
        let path = directory.join(self.path);
        let special = |kind| Ok(mknodat(CWD, &path, kind, Mode::empty(), 0)?);
        let created = match self.kind {
            Kind::Empty => special(FileType::RegularFile),
            Kind::Program => fs::write(&path, "#!/bin/true\n"),
            Kind::Directory => fs::create_dir(&path),
            Kind::Fifo => special(FileType::Fifo),
            Kind::Socket => special(FileType::Socket),
            Kind::Link(target) => symlink(target, &path),
        };
        created.unwrap();
        lchown(&path, Some(self.owner.0), Some(self.owner.1)).unwrap();
        if !matches!(self.kind, Kind::Link(_)) {
            chmod(&path, Mode::from_raw_mode(self.mode)).unwrap();
        }
        for name in self.attributes {
            lsetxattr(&path, *name, &VALUE, XattrFlags::empty()).unwrap();
        }
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { path, kind, mode, owner: (user, group), .. } = self;
        write!(out, "{path} {kind:?} {mode:o} {user}:{group}")
    }
}

/// What is below `directory`, as far as two filesystems should agree on it.
pub(super) fn describe(directory: &Path) -> String {
    let mut text = String::new();
    for name in crate::names(directory) {
        let path = directory.join(&name);
        let it = fs::symlink_metadata(&path).unwrap();
        write!(text, "{name} {:o} {}:{}", it.mode(), it.uid(), it.gid()).unwrap();
        if it.mtime() == CHOSEN_TIME {
            text += " backdated";
        }
        let mut list = [0; 256];
        let length = llistxattr(&path, &mut list).unwrap();
        write!(text, "{}", attribute_names(&list[..length])).unwrap();
        if it.is_dir() {
            write!(text, " {{{}}}; ", describe(&path)).unwrap();
        } else {
            write!(text, " {} bytes {} links; ", it.len(), it.nlink()).unwrap();
        }
    }
    text
}

/// The names from `listxattr`, sorted, without the label that SELinux gives to local files.
pub(super) fn attribute_names(list: &[u8]) -> String {
    let mut names: Vec<_> = str::from_utf8(list).unwrap().split_terminator('\0').collect();
    names.retain(|name| *name != "security.selinux");
    names.sort_unstable();
    names.iter().map(|name| format!(" {name}")).collect()
}
