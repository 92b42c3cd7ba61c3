//! What is kept of a request until it is answered.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use fuse_abi::linux::{
    FATTR_FH, FATTR_SIZE, FUSE_READ_LOCKOWNER, fuse_copy_file_range_in, fuse_getxattr_in,
    fuse_opcode, fuse_read_in, fuse_setattr_in,
};
use rustix::io::Result;
use tarn_fs::{CAPABILITIES, Handle};
use tarn_linux::dentry::NodeId;
use tarn_linux::request::Request;
use tarn_linux::threads::Thread;
use zerocopy::FromBytes;

#[derive(Clone, Copy)]
pub(super) struct Heading {
    pub(super) addressee: Addressee,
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
    /// The handle, if it is a WRITE, a FLUSH or a RELEASE.
    pub(super) handle: Option<Handle>,
    pub(super) is_part_of_call: bool,
    pub(super) is_change: bool,
    /// It reads into the kernel's pages, and not into its caller's buffer.
    pub(super) fills_pages: bool,
    /// It asks for a file's capabilities, as the kernel does before it changes the file.
    pub(super) seeks_capabilities: bool,
    /// It is the SETATTR of a `truncate`, or of an `open` with `O_TRUNC`.
    pub(super) truncates_without_handle: bool,
    /// A hash of the name, if it is a LOOKUP.
    pub(super) looked_up: Option<u64>,
}

/// What decides how a request's outcome is sent.
#[derive(Clone, Copy)]
pub(super) struct Addressee {
    /// The number that its reply must carry.
    pub(super) id: u64,
    /// The handle, if it is a [`direct_read`].
    pub(super) read_through: Option<Handle>,
}

impl Addressee {
    pub(super) fn of(request: &Request<'_>) -> Self {
        Self { id: request.id(), read_through: direct_read(request).map(|read| Handle(read.fh)) }
    }
}

/// The arguments of a READ whose bytes go straight to its caller's buffer.
pub(super) fn direct_read(request: &Request<'_>) -> Option<fuse_read_in> {
    let read = request.peek::<fuse_read_in>(fuse_opcode::FUSE_READ);
    read.filter(|read| read.read_flags & FUSE_READ_LOCKOWNER != 0)
}

impl Heading {
    /// Call this before taking any argument.
    pub(super) fn of(request: &Request<'_>) -> Self {
        let (kind, node, thread) = (request.kind(), request.node(), request.thread());
        let read = request.peek::<fuse_read_in>(fuse_opcode::FUSE_READ);
        let read_from = read.as_ref().map(|read| read.offset);
        let fills_pages = read.is_some() && direct_read(request).is_none();
        let second_node =
            [fuse_opcode::FUSE_LINK, fuse_opcode::FUSE_RENAME, fuse_opcode::FUSE_RENAME2]
                .into_iter()
                .find_map(|kind| request.peek(kind).map(NodeId));
        let copy = request.peek::<fuse_copy_file_range_in>(fuse_opcode::FUSE_COPY_FILE_RANGE);
        let copied_to = copy.map(|copy| NodeId(copy.nodeid_out));
        let looked_up = (kind == Ok(fuse_opcode::FUSE_LOOKUP))
            .then(|| BuildHasherDefault::<DefaultHasher>::new().hash_one(request.arguments()));
        let seeks_capabilities = kind == Ok(fuse_opcode::FUSE_GETXATTR)
            && fuse_getxattr_in::read_from_prefix(request.arguments())
                .is_ok_and(|(_, name)| name.strip_suffix(b"\0") == Some(CAPABILITIES));
        let is_part_of_call = request.is_part_of_call();
        Self {
            addressee: Addressee::of(request),
            kind,
            node,
            thread,
            read_from,
            second_node,
            directories: [None; 2],
            copied_to,
            handle: [fuse_opcode::FUSE_WRITE, fuse_opcode::FUSE_FLUSH, fuse_opcode::FUSE_RELEASE]
                .into_iter()
                .find_map(|kind| request.peek(kind).map(Handle)),
            is_part_of_call,
            is_change: request.is_change(),
            fills_pages,
            seeks_capabilities,
            truncates_without_handle: request
                .peek::<fuse_setattr_in>(fuse_opcode::FUSE_SETATTR)
                .is_some_and(|set| set.valid & (FATTR_SIZE | FATTR_FH) == FATTR_SIZE),
            looked_up,
        }
    }

    /// Whether its success has changed something that a failure would leave changed.
    pub(super) fn has_lasting_effect(self) -> bool {
        self.is_change && self.kind != Ok(fuse_opcode::FUSE_OPEN)
    }

    /// Whether it makes, moves or removes a name, and so holds a directory's lock exclusively.
    pub(super) fn changes_names(self) -> bool {
        use fuse_opcode::*;
        matches!(self.kind, Ok(FUSE_CREATE | FUSE_MKNOD | FUSE_MKDIR | FUSE_SYMLINK | FUSE_LINK))
            || matches!(self.kind, Ok(FUSE_UNLINK | FUSE_RMDIR | FUSE_RENAME | FUSE_RENAME2))
    }
}
