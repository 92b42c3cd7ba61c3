//! All that is recorded of one of the kernel's inodes.

use tarn_format::{Ino, Kind};
use tarn_linux::threads::Thread;

use crate::copy::KernelCopy;
use crate::family::Family;
use crate::file::{Open, Pages};
use crate::links::Links;
use crate::place::Place;

#[derive(Default)]
pub(crate) struct Node {
    pub(crate) ino: Ino,
    /// It is known from the first reply that shows the inode.
    pub(crate) kind: Option<Kind>,
    /// Replies that named this inode, less those that the kernel has forgotten.
    pub(crate) lookups: u64,
    /// Whether that count began under an earlier daemon, whose kill may have left it too high.
    pub(crate) is_inherited: bool,
    pub(crate) copy: KernelCopy,
    pub(crate) links: Links,
    pub(crate) pages: Pages,
    pub(crate) open: Option<Box<Open>>,
    /// The thread that last wrote this file and closed it durably.
    pub(crate) closed_by: Option<Thread>,
    pub(crate) place: Place,
    /// Only a directory has one, while the kernel may have cached names in it.
    pub(crate) family: Option<Box<Family>>,
}

impl Node {
    pub(crate) fn is_directory(&self) -> bool {
        self.kind == Some(Kind::Directory)
    }
}
