//! What is kept of a request until it is answered.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use fuse_abi::linux::{FATTR_FH, FATTR_SIZE, FUSE_WRITE_LOCKOWNER};
use tarn_format::Ino;
use tarn_fs::{CAPABILITIES, Handle};
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use super::meter::Operation;
use super::request::{Op, Request};
use super::table::{Effect, Gives, KernelLocks, Row, row_of};

#[derive(Clone, Copy)]
pub(super) struct Heading {
    /// The number that its reply must carry.
    pub(super) id: u64,
    pub(super) node: NodeId,
    pub(super) thread: Thread,

    // Its [`Row`].
    pub(super) operation: Operation,
    pub(super) effect: Effect,
    pub(super) locks: KernelLocks,
    pub(super) gives: Gives,
    pub(super) handle: Option<Handle>,

    /// The files and the directories that it moves, replaces or removes. Its handler finds them.
    pub(super) files: [Option<Ino>; 2],
    pub(super) directories: [Option<NodeId>; 2],
    pub(super) detail: Detail,
}

/// The one argument that still matters, for the few requests that have such.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Detail {
    None,
    /// A hash of the name.
    LooksUp(u64),
    /// It reads into the kernel's pages from this offset on, and not into its caller's buffer.
    FillsPages(u64),
    /// It writes so many bytes from its caller's buffer, past the kernel's pages.
    WritesDirectly(u32),
    /// It asks for a file's capabilities, as the kernel does before it changes the file.
    SeeksCapabilities,
    /// It is the SETATTR of a `truncate`, or of an `open` with `O_TRUNC`.
    TruncatesWithoutHandle,
}

impl Heading {
    pub(super) fn of(Request { raw, op }: &Request<'_>) -> Self {
        let Row { operation, effect, locks, gives, handle } = row_of(op);
        let detail = match op {
            Op::Lookup { name } => {
                Detail::LooksUp(BuildHasherDefault::<DefaultHasher>::new().hash_one(name))
            }
            Op::FillPages(read) => Detail::FillsPages(read.offset),
            Op::Write(write, _) if write.write_flags & FUSE_WRITE_LOCKOWNER != 0 => {
                Detail::WritesDirectly(write.size)
            }
            Op::GetXattr { name: CAPABILITIES, .. } => Detail::SeeksCapabilities,
            Op::SetAttr(set) if set.valid & (FATTR_SIZE | FATTR_FH) == FATTR_SIZE => {
                Detail::TruncatesWithoutHandle
            }
            _ => Detail::None,
        };
        let (id, node, thread) = (raw.id(), raw.node(), raw.thread());
        let (files, directories) = Default::default();
        Self {
            id,
            node,
            thread,
            operation,
            effect,
            locks,
            gives,
            handle,
            files,
            directories,
            detail,
        }
    }

    /// The node that it changes, if it changes any. That is not the one that a copy is addressed to.
    pub(super) fn subject(&self) -> NodeId {
        if let KernelLocks::Target(target, _) = self.locks { target } else { self.node }
    }

    /// The file whose bytes it changes through a descriptor.
    pub(super) fn written_file(&self) -> Option<NodeId> {
        self.effect.writes_file().then(|| self.subject())
    }

    /// The inodes whose names it moves, replaces or removes.
    pub(super) fn named_inodes(self) -> impl Iterator<Item = NodeId> {
        self.files.map(|it| it.map(NodeId::from)).into_iter().chain(self.directories).flatten()
    }

    /// The inodes whose locks its call holds, besides the one that it is addressed to.
    pub(super) fn other_locks(self) -> impl Iterator<Item = NodeId> {
        use KernelLocks::*;
        let second = match self.locks {
            Also(node) | Rename(node) | Target(node, _) => Some(node),
            Own | OnPath | Listing => None,
        };
        self.named_inodes().chain(second)
    }

    /// Whether its call, if that has a path, walks none after this.
    pub(super) fn ends_call_with_path(&self) -> bool {
        self.effect.begins_change() || matches!(self.gives, Gives::File | Gives::Directory)
    }

    pub(super) fn fills_pages(&self) -> bool {
        matches!(self.detail, Detail::FillsPages(_))
    }

    /// The handle, if it is a read whose bytes go straight to its caller's buffer.
    pub(super) fn read_through(&self) -> Option<Handle> {
        self.handle.filter(|_| self.effect == Effect::Reads && !self.fills_pages())
    }
}
