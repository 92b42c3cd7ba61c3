//! All that is recorded of one of the kernel's inodes.

use std::time::Duration;

use tarn_format::{Ino, Kind};
use tarn_linux::dentry::Dentry;
use tarn_linux::threads::Thread;

use crate::copy::KernelCopy;
use crate::family::Family;
use crate::file::{Open, Pages};
use crate::links::Links;
use crate::nodes::directories::Position;

#[derive(Default)]
pub(crate) struct Node {
    pub(crate) ino: Ino,
    /// It is known from the first reply that shows the inode.
    pub(crate) kind: Option<Kind>,
    /// Replies that named this inode, less those that the kernel has forgotten.
    pub(crate) lookups: u64,
    pub(crate) copy: KernelCopy,
    pub(crate) links: Links,
    pub(crate) pages: Pages,
    pub(crate) open: Option<Box<Open>>,
    /// The thread that last wrote this file and closed it durably.
    pub(crate) closed_by: Option<Thread>,
    /// Where the kernel has the node. It is kept only for a directory, and for a file whose name the
    /// settings ask for.
    pub(crate) dentry: Option<Box<Dentry>>,
    pub(crate) position: Position,
    /// How often a call has found the directory in its true parent.
    pub(crate) confirmations: u32,
    /// It was made because the directory's main node is elsewhere, and no program has used it.
    pub(crate) is_stand_in: bool,
    /// The kernel takes the directory for removed, though it is not.
    pub(crate) is_dead: bool,
    /// The last lookup of its dentry found no directory, so a call on that name leaves this one alone.
    pub(crate) is_missed: bool,
    /// overlayfs has been seen to use the directory.
    pub(crate) is_layer: bool,
    /// Where the kernel last found a file. It is kept only by a daemon that cannot open one by its node id.
    /// For a directory, it is the last dentry that it has lost.
    pub(crate) last_name: Option<Box<Dentry>>,
    /// When one directory last took the name of another in this directory.
    pub(crate) replaced_in_at: Option<Duration>,
    /// Only a directory has one, while the kernel may have cached names in it.
    pub(crate) family: Option<Box<Family>>,
}

impl Node {
    pub(crate) fn is_directory(&self) -> bool {
        self.kind == Some(Kind::Directory)
    }
}
