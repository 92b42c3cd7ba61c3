//! One request as the kernel sends it: a header, then a structure and names that depend on its kind.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use fuse_abi::linux::{
    FUSE_READ_LOCKOWNER, FUSE_WRITE_CACHE, fuse_copy_file_range_in, fuse_getxattr_in,
    fuse_in_header, fuse_opcode, fuse_read_in, fuse_write_in,
};
use tarn_format::Ino;
use tarn_fs::{CAPABILITIES, Errno, Result};
use zerocopy::{FromBytes, IntoBytes};

use crate::caller::Caller;
use crate::dentry::{Dentry, NodeId};
use crate::threads::Thread;

/// The most that the kernel puts in one WRITE.
pub(crate) const WRITE_BYTES_MAX: usize = 1 << 20;
/// The kernel refuses to fill a buffer that has less room than this.
pub(crate) const REQUEST_BYTES_MAX: usize = WRITE_BYTES_MAX + 4096;

/// A request, whose arguments the `take` methods consume in order.
pub(crate) struct Request<'a> {
    header: fuse_in_header,
    arguments: &'a [u8],
}

/// What is kept of a request until it is answered.
#[derive(Clone, Copy)]
pub(super) struct Heading {
    /// The number that its reply must carry.
    pub(super) id: u64,
    pub(super) kind: Result<fuse_opcode>,
    pub(super) node: NodeId,
    pub(super) thread: Thread,
    /// The offset, if it is a READ.
    pub(super) read_from: Option<u64>,
    /// The file, if it is a LINK, or the new directory, if it is a RENAME.
    pub(super) second_node: Option<NodeId>,
    /// The directories that it moves, replaces or removes. These are known only once its names have been decoded.
    pub(super) directories: [Option<NodeId>; 2],
    /// The target, if it is a COPY_FILE_RANGE, whose `node` is the source.
    pub(super) copied_to: Option<NodeId>,
    pub(super) is_part_of_call: bool,
    /// It reads into the kernel's pages, and not into its caller's buffer.
    pub(super) fills_pages: bool,
    /// It asks for a file's capabilities, as the kernel does before it changes the file.
    pub(super) seeks_capabilities: bool,
    /// A hash of the name, if it is a LOOKUP.
    pub(super) looked_up: Option<u64>,
}

impl Heading {
    /// Whether it makes, moves or removes a name, and so holds a directory's lock exclusively.
    pub(super) fn changes_names(self) -> bool {
        use fuse_opcode::*;
        matches!(self.kind, Ok(FUSE_CREATE | FUSE_MKNOD | FUSE_MKDIR | FUSE_SYMLINK | FUSE_LINK))
            || matches!(self.kind, Ok(FUSE_UNLINK | FUSE_RMDIR | FUSE_RENAME | FUSE_RENAME2))
    }
}

impl<'a> Request<'a> {
    pub(crate) fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (header, arguments) = fuse_in_header::read_from_prefix(bytes).ok()?;
        Some(Self { header, arguments })
    }

    pub(crate) fn caller(&self) -> Caller {
        let fuse_in_header { pid, uid, gid, .. } = self.header;
        Caller { thread: Thread(pid), user: uid, group: gid }
    }

    /// Whether it is for a `close`, which may be one that `exec` makes.
    pub(crate) fn is_close(&self) -> bool {
        matches!(self.kind(), Ok(fuse_opcode::FUSE_FLUSH))
    }

    pub(super) fn is_release(&self) -> bool {
        matches!(self.kind(), Ok(fuse_opcode::FUSE_RELEASE))
    }

    /// Whether it belongs to the call that its thread is making. The kernel sends the others on its
    /// own behalf, such as the write-back of a page that it is about to drop, and may put any
    /// thread's id in them.
    pub(super) fn is_part_of_call(&self) -> bool {
        use fuse_opcode::*;
        match self.kind() {
            Ok(FUSE_WRITE) => fuse_write_in::read_from_prefix(self.arguments)
                .is_ok_and(|(write, _)| write.write_flags & FUSE_WRITE_CACHE == 0),
            Ok(FUSE_RELEASE | FUSE_RELEASEDIR | FUSE_FORGET | FUSE_BATCH_FORGET) => false,
            _ => true,
        }
    }

    /// Whether it changes something other than through an open file, or opens one in order to.
    pub(super) fn begins_change(&self) -> bool {
        use fuse_opcode::*;
        match self.kind() {
            Ok(FUSE_OPEN) => i32::read_from_prefix(self.arguments).is_ok_and(|(flags, _)| {
                flags & (libc::O_ACCMODE | libc::O_TRUNC) != libc::O_RDONLY
            }),
            Ok(FUSE_CREATE | FUSE_MKNOD | FUSE_MKDIR | FUSE_SYMLINK | FUSE_LINK) => true,
            Ok(FUSE_UNLINK | FUSE_RMDIR | FUSE_RENAME | FUSE_RENAME2) => true,
            Ok(FUSE_SETATTR | FUSE_SETXATTR | FUSE_REMOVEXATTR) => true,
            _ => false,
        }
    }

    /// The file whose bytes it changes through a descriptor, unless it is a write-back.
    pub(super) fn written_file(&self) -> Option<Ino> {
        use fuse_opcode::*;
        match self.kind() {
            Ok(FUSE_WRITE | FUSE_FALLOCATE) if self.is_part_of_call() => Some(Ino(self.node().0)),
            _ => Some(Ino(self.peek::<fuse_copy_file_range_in>(FUSE_COPY_FILE_RANGE)?.nodeid_out)),
        }
    }

    /// Whether it changes anything for its caller, or opens a file in order to.
    pub(super) fn is_change(&self) -> bool {
        self.begins_change() || self.written_file().is_some()
    }

    /// What [`Self::parse`] would make this of again.
    pub(super) fn to_bytes(&self) -> Vec<u8> {
        [self.header.as_bytes(), self.arguments].concat()
    }

    /// The number that its reply must carry.
    pub(super) fn id(&self) -> u64 {
        self.header.unique
    }

    /// Call this before taking any argument.
    pub(super) fn heading(&self) -> Heading {
        let (id, kind, node, thread) = (self.id(), self.kind(), self.node(), self.caller().thread);
        let read = self.peek::<fuse_read_in>(fuse_opcode::FUSE_READ);
        let read_from = read.as_ref().map(|read| read.offset);
        let fills_pages = read.is_some_and(|read| read.read_flags & FUSE_READ_LOCKOWNER == 0);
        let second_node =
            [fuse_opcode::FUSE_LINK, fuse_opcode::FUSE_RENAME, fuse_opcode::FUSE_RENAME2]
                .into_iter()
                .find_map(|kind| self.peek(kind).map(NodeId));
        let copy = self.peek::<fuse_copy_file_range_in>(fuse_opcode::FUSE_COPY_FILE_RANGE);
        let copied_to = copy.map(|copy| NodeId(copy.nodeid_out));
        let looked_up = (kind == Ok(fuse_opcode::FUSE_LOOKUP))
            .then(|| BuildHasherDefault::<DefaultHasher>::new().hash_one(self.arguments));
        let seeks_capabilities = kind == Ok(fuse_opcode::FUSE_GETXATTR)
            && fuse_getxattr_in::read_from_prefix(self.arguments)
                .is_ok_and(|(_, name)| name.strip_suffix(b"\0") == Some(CAPABILITIES));
        let is_part_of_call = self.is_part_of_call();
        Heading {
            id,
            kind,
            node,
            thread,
            read_from,
            second_node,
            directories: [None; 2],
            copied_to,
            is_part_of_call,
            fills_pages,
            seeks_capabilities,
            looked_up,
        }
    }

    /// The first argument, if the request is of this `kind`.
    pub(super) fn peek<T: FromBytes>(&self, kind: fuse_opcode) -> Option<T> {
        (self.kind() == Ok(kind)).then(|| Some(T::read_from_prefix(self.arguments).ok()?.0))?
    }

    /// A kind that came with a newer kernel is not implemented.
    pub(super) fn kind(&self) -> Result<fuse_opcode> {
        self.header.opcode.try_into().map_err(|_| Errno(libc::ENOSYS))
    }

    /// The inode that it is about, or the directory of the name that it is about.
    pub(super) fn node(&self) -> NodeId {
        NodeId(self.header.nodeid)
    }

    pub(super) fn take<T: FromBytes>(&mut self) -> Result<T> {
        let (value, rest) = T::read_from_prefix(self.arguments).map_err(|_| Errno(libc::EIO))?;
        self.arguments = rest;
        Ok(value)
    }

    pub(super) fn take_bytes(&mut self, length: u32) -> Result<&'a [u8]> {
        self.arguments.split_off(..length as usize).ok_or(Errno(libc::EIO))
    }

    pub(super) fn take_name(&mut self) -> Result<Vec<u8>> {
        let length = self.arguments.iter().position(|byte| *byte == 0).ok_or(Errno(libc::EIO))?;
        Ok(self.take_bytes(length as u32 + 1)?[..length].to_vec())
    }

    /// A name in the directory that the request is about.
    pub(super) fn take_dentry(&mut self) -> Result<Dentry> {
        Ok(Dentry { directory: self.node(), name: self.take_name()? })
    }
}
