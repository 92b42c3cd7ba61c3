//! What each request does, which locks the kernel holds for it, and which handles and nodes pass with it.
//!
//! The features that wrap requests go by these columns. So a new kind of request needs a row here, and a handler.

use fuse_abi::linux::FATTR_FH;
use tarn_fs::Handle;
use tarn_linux::dentry::NodeId;

use super::meter::Operation;
use super::request::Op;
use crate::ioctls::{BEGIN_BATCH, BEGIN_RUN, END_BATCH};

pub(super) struct Row {
    /// What it is counted and timed as, unless it is answered at once or may wait for ever.
    pub(super) operation: Operation,
    pub(super) effect: Effect,
    pub(super) locks: KernelLocks,
    pub(super) gives: Gives,
    /// The open file that it comes through. An open directory does not count.
    pub(super) handle: Option<Handle>,
}

#[rustfmt::skip]
pub(super) fn row_of(op: &Op<'_>) -> Row {
    use {Effect::*, KernelLocks::*, Operation as O};
    let through = |fh| Some(Handle(fh));
    let (operation, effect, locks, gives, handle) = match *op {
        Op::Lookup { .. } =>       (O::Lookup,  FindsName,       OnPath,    Gives::Node,        None),
        Op::Forget { .. } =>       (O::Release, Forgets,         Own,       Gives::Nothing,     None),
        Op::BatchForget(_) =>      (O::Release, Forgets,         Own,       Gives::Nothing,     None),
        Op::GetAttr(handle) =>     (O::Stat,    ShowsAttributes, OnPath,    Gives::Nothing,     handle),
        Op::SetAttr(it) =>         (O::SetAttr, SetsAttributes,  Own,       Gives::Nothing,     through(it.fh).filter(|_| it.valid & FATTR_FH != 0)),
        Op::ReadLink =>            (O::Read,    Other,           Own,       Gives::Nothing,     None),
        Op::StatFs =>              (O::Stat,    ShowsTallies,    Own,       Gives::Nothing,     None),

        Op::Make { .. } =>         (O::Create,  Makes,           Own,       Gives::Node,        None),
        Op::Link { linked, .. } => (O::Create,  Links,           Also(linked), Gives::Node,     None),
        Op::Unlink { .. } =>       (O::Remove,  Removes,         Own,       Gives::Nothing,     None),
        Op::RmDir { .. } =>        (O::Remove,  Removes,         Own,       Gives::Nothing,     None),
        Op::Rename { new_directory, .. } =>
                                   (O::Rename,  Moves,           Rename(new_directory), Gives::Nothing, None),

        Op::Open(it) if it.flags as i32 & (libc::O_ACCMODE | libc::O_TRUNC) != libc::O_RDONLY =>
                                   (O::Open,    OpensToChange,   Own,       Gives::File,        None),
        Op::Open(_) =>             (O::Open,    OpensToRead,     Own,       Gives::File,        None),
        Op::Create(..) =>          (O::Create,  Makes,           Own,       Gives::NodeAndFile, None),
        Op::Read(it) =>            (O::Read,    Reads,           Own,       Gives::Nothing,     through(it.fh)),
        Op::FillPages(it) =>       (O::Read,    Reads,           Own,       Gives::Nothing,     through(it.fh)),
        Op::Write(it, _) =>        (O::Write,   Writes,          Own,       Gives::Nothing,     through(it.fh)),
        Op::WriteBack(it, _) =>    (O::Write,   WritesBack,      Own,       Gives::Nothing,     through(it.fh)),
        Op::Allocate(it) =>        (O::Write,   Writes,          Own,       Gives::Nothing,     through(it.fh)),
        Op::Copy(it) =>            (O::Write,   Copies,          Target(NodeId(it.nodeid_out), Handle(it.fh_out)), Gives::Nothing, through(it.fh_in)),
        Op::Seek(it) =>            (O::Read,    Seeks,           Own,       Gives::Nothing,     through(it.fh)),
        Op::Poll(it) =>            (O::Stat,    Other,           Own,       Gives::Nothing,     through(it.fh)),
        Op::Flush(it) =>           (O::Close,   Closes,          Own,       Gives::Nothing,     through(it.fh)),
        Op::Fsync(handle) =>       (O::Fsync,   Syncs,           Own,       Gives::Nothing,     Some(handle)),
        Op::SyncFs =>              (O::Fsync,   Other,           Own,       Gives::Nothing,     None),
        Op::Release(handle) =>     (O::Release, Releases,        Own,       Gives::Nothing,     Some(handle)),

        Op::OpenDir =>             (O::Open,    Lists,           Own,       Gives::Directory,   None),
        Op::ReadDir(_) =>          (O::List,    Lists,           Listing,   Gives::Nothing,     None),
        Op::FsyncDir(_) =>         (O::Fsync,   Other,           Listing,   Gives::Nothing,     None),
        Op::Ioctl { command: BEGIN_BATCH | BEGIN_RUN, .. } =>
                                   (O::Stat,    BeginsBatch,     Own,       Gives::Nothing,     None),
        Op::Ioctl { command: END_BATCH, .. } =>
                                   (O::Stat,    EndsBatch,       Own,       Gives::Nothing,     None),
        Op::Ioctl { .. } =>        (O::Stat,    ShowsTallies,    Own,       Gives::Nothing,     None),
        Op::ReleaseDir(_) =>       (O::Release, Releases,        Own,       Gives::Nothing,     None),

        Op::GetXattr { .. } =>     (O::Xattr,   Other,           Own,       Gives::Nothing,     None),
        Op::ListXattr { .. } =>    (O::Xattr,   Other,           Own,       Gives::Nothing,     None),
        Op::SetXattr { .. } =>     (O::Xattr,   SetsXattr,       Own,       Gives::Nothing,     None),
        Op::RemoveXattr { .. } =>  (O::Xattr,   RemovesXattr,    Own,       Gives::Nothing,     None),

        Op::GetLock(it) =>         (O::Lock,    Other,           Own,       Gives::Nothing,     through(it.fh)),
        Op::Lock { lock, .. } =>   (O::Lock,    Locks,           Own,       Gives::Nothing,     through(lock.fh)),
        Op::Unlock(it) =>          (O::Lock,    Unlocks,         Own,       Gives::Nothing,     through(it.fh)),
        Op::Interrupt { .. } =>    (O::Lock,    Interrupts,      Own,       Gives::Nothing,     None),

        Op::Destroy | Op::Unsupported | Op::Undecodable(_) =>
                                   (O::Stat,    Other,           Own,       Gives::Nothing,     None),
    };
    Row { operation, effect, locks, gives, handle }
}

/// What a request does if it succeeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Effect {
    FindsName,
    ShowsAttributes,
    /// It may show the volume's usage, or directories' times.
    ShowsTallies,
    /// It opens or lists a directory.
    Lists,
    OpensToRead,
    Reads,
    Seeks,

    /// It makes an inode.
    Makes,
    Links,
    Removes,
    Moves,
    SetsAttributes,
    SetsXattr,
    RemovesXattr,
    OpensToChange,
    Writes,
    Copies,

    Closes,
    Syncs,
    Locks,
    Unlocks,
    /// A run is a batch too.
    BeginsBatch,
    EndsBatch,
    Interrupts,

    WritesBack,
    Releases,
    Forgets,

    /// It changes nothing that a program can see, uses no bytes of a file and raises no event.
    Other,
}

/// The locks that the kernel may hold for a request. Those of the inodes that it moves or removes are not listed, since
/// the request only names them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum KernelLocks {
    /// At most that of the node that it is addressed to.
    Own,
    /// Those of any directories, since any call with a path may send it.
    OnPath,
    /// That of its directory, for which its call has waited without sending anything.
    Listing,
    /// Its directory's and this file's.
    Also(NodeId),
    /// Its directory's and this one's, and perhaps the mount's.
    Rename(NodeId),
    /// That of this file, which it writes through this handle.
    Target(NodeId, Handle),
}

/// What the kernel has after a success, and will forget or release.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Gives {
    Nothing,
    Node,
    File,
    NodeAndFile,
    Directory,
}

impl Effect {
    /// Whether the request belongs to the call that its thread is making. The kernel sends the others on its own behalf,
    /// and may put any thread's id in them.
    pub(super) fn is_part_of_call(self) -> bool {
        !matches!(self, Self::WritesBack | Self::Releases | Self::Forgets)
    }

    /// Whether it makes, moves or removes a name, and so holds a directory's lock exclusively.
    pub(super) fn changes_names(self) -> bool {
        matches!(self, Self::Makes | Self::Links | Self::Removes | Self::Moves)
    }

    /// Whether it changes something other than through an open file, or opens one in order to.
    pub(super) fn begins_change(self) -> bool {
        use Effect::*;
        self.changes_names()
            || matches!(self, SetsAttributes | SetsXattr | RemovesXattr | OpensToChange)
    }

    /// Whether it changes a file's bytes through a descriptor.
    pub(super) fn writes_file(self) -> bool {
        matches!(self, Self::Writes | Self::Copies)
    }

    /// Whether it reads the bytes of the file that it is addressed to.
    pub(super) fn reads_file(self) -> bool {
        matches!(self, Self::Reads | Self::Seeks | Self::Copies)
    }

    /// Whether it changes anything for its caller, or opens a file in order to.
    pub(super) fn is_change(self) -> bool {
        self.begins_change() || self.writes_file()
    }

    /// Whether its success has changed something that a failure would leave changed.
    pub(super) fn is_lasting(self) -> bool {
        self.is_change() && self != Self::OpensToChange
    }

    /// Whether carrying it out twice could differ from doing so once.
    pub(super) fn is_unrepeatable(self) -> bool {
        self.is_change() || matches!(self, Self::BeginsBatch | Self::EndsBatch)
    }
}
