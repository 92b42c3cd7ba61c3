//! One request as the kernel sends it: a header, then a structure and names that depend on its kind.

use std::io;

use fuse_abi::linux::{
    FUSE_WRITE_CACHE, fuse_copy_file_range_in, fuse_in_header, fuse_opcode, fuse_write_in,
};
use rustix::io::Errno;
use zerocopy::{FromBytes, IntoBytes};

use crate::dentry::{Dentry, NodeId};
use crate::threads::Thread;

/// The most that the kernel puts in one WRITE.
pub const WRITE_BYTES_MAX: usize = 1 << 20;
/// The kernel refuses to fill a buffer that has less room than this.
pub const REQUEST_BYTES_MAX: usize = WRITE_BYTES_MAX + 4096;
/// This bit of an id marks a request that is sent again. The lowest marks an INTERRUPT.
pub(crate) const RESENT: u64 = 1 << 63;

/// A request, whose arguments the `take` methods consume in order.
pub struct Request<'a> {
    header: fuse_in_header,
    arguments: &'a [u8],
}

impl<'a> Request<'a> {
    /// Gives `None` if `bytes` are too few for a header.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (header, arguments) = fuse_in_header::read_from_prefix(bytes).ok()?;
        Some(Self { header, arguments })
    }

    /// The thread that made it.
    pub fn thread(&self) -> Thread {
        Thread(self.header.pid)
    }

    /// The filesystem ids with which it was made.
    pub fn user_and_group(&self) -> (u32, u32) {
        (self.header.uid, self.header.gid)
    }

    /// Whether it is for a `close`, which may be one that `exec` makes.
    pub fn is_close(&self) -> bool {
        matches!(self.kind(), Ok(fuse_opcode::FUSE_FLUSH))
    }

    /// Whether it says that the last descriptor or mapping of an open file has gone.
    pub fn is_release(&self) -> bool {
        matches!(self.kind(), Ok(fuse_opcode::FUSE_RELEASE))
    }

    /// Whether it belongs to the call that its thread is making. The kernel sends the others on its
    /// own behalf, such as the write-back of a page that it is about to drop, and may put any
    /// thread's id in them.
    pub fn is_part_of_call(&self) -> bool {
        use fuse_opcode::*;
        match self.kind() {
            Ok(FUSE_WRITE) => fuse_write_in::read_from_prefix(self.arguments)
                .is_ok_and(|(write, _)| write.write_flags & FUSE_WRITE_CACHE == 0),
            Ok(FUSE_RELEASE | FUSE_RELEASEDIR | FUSE_FORGET | FUSE_BATCH_FORGET) => false,
            _ => true,
        }
    }

    /// Whether it changes something other than through an open file, or opens one in order to.
    pub fn begins_change(&self) -> bool {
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
    pub fn written_file(&self) -> Option<NodeId> {
        use fuse_opcode::*;
        match self.kind() {
            Ok(FUSE_WRITE | FUSE_FALLOCATE) if self.is_part_of_call() => Some(self.node()),
            _ => {
                Some(NodeId(self.peek::<fuse_copy_file_range_in>(FUSE_COPY_FILE_RANGE)?.nodeid_out))
            }
        }
    }

    /// Whether it changes anything for its caller, or opens a file in order to.
    pub fn is_change(&self) -> bool {
        self.begins_change() || self.written_file().is_some()
    }

    /// What [`Self::parse`] would make this of again.
    pub fn to_bytes(&self) -> Vec<u8> {
        [self.header.as_bytes(), self.arguments].concat()
    }

    /// The number that its reply must carry.
    pub fn id(&self) -> u64 {
        self.header.unique
    }

    /// The number that it had when an earlier daemon read it, if one did.
    pub fn first_id(&self) -> u64 {
        self.id() & !RESENT
    }

    /// Whether an earlier daemon has read it, and not answered.
    pub fn is_resent(&self) -> bool {
        self.id() & RESENT != 0
    }

    /// Whether it brings dirty pages of a mapping.
    pub fn is_write_back(&self) -> bool {
        self.kind() == Ok(fuse_opcode::FUSE_WRITE) && !self.is_part_of_call()
    }

    /// The arguments that have not been taken yet.
    pub fn arguments(&self) -> &'a [u8] {
        self.arguments
    }

    /// The first argument, if the request is of this `kind`.
    pub fn peek<T: FromBytes>(&self, kind: fuse_opcode) -> Option<T> {
        (self.kind() == Ok(kind)).then(|| Some(T::read_from_prefix(self.arguments).ok()?.0))?
    }

    /// A kind that came with a newer kernel is not implemented.
    pub fn kind(&self) -> Result<fuse_opcode, Errno> {
        self.header.opcode.try_into().map_err(|_| Errno::NOSYS)
    }

    /// The inode that it is about, or the directory of the name that it is about.
    pub fn node(&self) -> NodeId {
        NodeId(self.header.nodeid)
    }

    /// The next structure.
    pub fn take<T: FromBytes>(&mut self) -> io::Result<T> {
        let (value, rest) = T::read_from_prefix(self.arguments).map_err(|_| Errno::IO)?;
        self.arguments = rest;
        Ok(value)
    }

    /// The next `length` bytes.
    pub fn take_bytes(&mut self, length: u32) -> io::Result<&'a [u8]> {
        self.arguments.split_off(..length as usize).ok_or_else(|| Errno::IO.into())
    }

    /// The next name, without the zero that ends it.
    pub fn take_name(&mut self) -> io::Result<Vec<u8>> {
        let length = self.arguments.iter().position(|byte| *byte == 0).ok_or(Errno::IO)?;
        Ok(self.take_bytes(length as u32 + 1)?[..length].to_vec())
    }

    /// A name in the directory that the request is about.
    pub fn take_dentry(&mut self) -> io::Result<Dentry> {
        Ok(Dentry { directory: self.node(), name: self.take_name()? })
    }
}
