//! A request, decoded once. No other file reads an opcode.

use fuse_abi::linux::fuse_opcode::*;
use fuse_abi::linux::*;
use tarn_fs::{Cause, Errno, Error, Handle, Io, Result};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::request::RawRequest;
use zerocopy::FromBytes;

pub(super) struct Request<'a> {
    pub(super) raw: RawRequest<'a>,
    pub(super) op: Op<'a>,
}

/// What a request asks for. A name is one in the directory that the request is addressed to.
#[derive(Clone, Copy)]
#[rustfmt::skip]
pub(super) enum Op<'a> {
    Lookup { name: &'a [u8] },
    Forget { lookups: u64 },
    /// The bytes of each `fuse_forget_one`.
    BatchForget(&'a [[u8; size_of::<fuse_forget_one>()]]),
    GetAttr(Option<Handle>),
    SetAttr(fuse_setattr_in),
    ReadLink,
    StatFs,

    /// A MKNOD, a MKDIR or a SYMLINK. `mode` includes the kind of inode.
    Make { name: &'a [u8], mode: u32, device: u32, target: &'a [u8] },
    Link { name: &'a [u8], linked: NodeId },
    Unlink { name: &'a [u8] },
    RmDir { name: &'a [u8] },
    Rename { name: &'a [u8], new_directory: NodeId, new_name: &'a [u8], flags: u32 },

    Open(fuse_open_in),
    Create(fuse_create_in, &'a [u8]),
    /// Its bytes go straight to its caller's buffer.
    Read(fuse_read_in),
    /// A READ into the kernel's pages.
    FillPages(fuse_read_in),
    Write(fuse_write_in, &'a [u8]),
    /// A WRITE that brings dirty pages of a mapping.
    WriteBack(fuse_write_in, &'a [u8]),
    Allocate(fuse_fallocate_in),
    Copy(fuse_copy_file_range_in),
    Seek(fuse_lseek_in),
    Poll(fuse_poll_in),
    Flush(fuse_flush_in),
    Fsync(Handle),
    SyncFs,
    Release(Handle),

    OpenDir,
    ReadDir(fuse_read_in),
    FsyncDir(Handle),
    Ioctl { directory: Handle, command: u32, argument: u64 },
    ReleaseDir(Handle),

    GetXattr { name: &'a [u8], room: u32 },
    ListXattr { room: u32 },
    SetXattr { name: &'a [u8], value: &'a [u8], flags: u32 },
    RemoveXattr { name: &'a [u8] },

    GetLock(fuse_lk_in),
    Lock { lock: fuse_lk_in, waits: bool },
    Unlock(fuse_lk_in),
    Interrupt { id: u64 },

    Destroy,
    /// One that Tarn does without.
    Unsupported,
    /// It is malformed, or came with a newer kernel.
    Undecodable(Error),
}

impl<'a> Request<'a> {
    pub(super) fn decode(raw: RawRequest<'a>) -> Self {
        let op = raw.opcode().ok_or(Errno(libc::ENOSYS));
        let op = op.and_then(|opcode| Op::decode(opcode, Arguments(raw.arguments())));
        Self { raw, op: op.unwrap_or_else(Op::Undecodable) }
    }

    /// `name` in the directory that the request is addressed to.
    pub(super) fn dentry(&self, name: &[u8]) -> Dentry {
        Dentry { directory: self.raw.node(), name: name.to_vec() }
    }
}

impl<'a> Op<'a> {
    fn decode(opcode: fuse_opcode, mut next: Arguments<'a>) -> Result<Self> {
        Ok(match opcode {
            FUSE_LOOKUP => Self::Lookup { name: next.name()? },
            FUSE_FORGET => Self::Forget { lookups: next.take()? },
            FUSE_BATCH_FORGET => {
                let fuse_batch_forget_in { count, .. } = next.take()?;
                let bytes = next.bytes(count as usize * size_of::<fuse_forget_one>())?;
                Self::BatchForget(bytes.as_chunks().0)
            }
            FUSE_GETATTR => {
                let fuse_getattr_in { getattr_flags, fh, .. } = next.take()?;
                Self::GetAttr((getattr_flags & FUSE_GETATTR_FH != 0).then_some(Handle(fh)))
            }
            FUSE_SETATTR => Self::SetAttr(next.take()?),
            FUSE_READLINK => Self::ReadLink,
            FUSE_STATFS => Self::StatFs,

            FUSE_MKNOD => {
                let fuse_mknod_in { mode, rdev: device, .. } = next.take()?;
                Self::Make { name: next.name()?, mode, device, target: &[] }
            }
            FUSE_MKDIR => {
                let mode = next.take::<fuse_mkdir_in>()?.mode & 0o7777 | libc::S_IFDIR;
                Self::Make { name: next.name()?, mode, device: 0, target: &[] }
            }
            FUSE_SYMLINK => {
                let (name, target) = (next.name()?, next.name()?);
                Self::Make { name, mode: libc::S_IFLNK | 0o777, device: 0, target }
            }
            FUSE_LINK => Self::Link { linked: NodeId(next.take()?), name: next.name()? },
            FUSE_UNLINK => Self::Unlink { name: next.name()? },
            FUSE_RMDIR => Self::RmDir { name: next.name()? },
            FUSE_RENAME | FUSE_RENAME2 => {
                let new_directory = NodeId(next.take()?);
                let [flags, _padding] = if opcode == FUSE_RENAME2 { next.take()? } else { [0; 2] };
                Self::Rename { name: next.name()?, new_directory, new_name: next.name()?, flags }
            }

            FUSE_OPEN => Self::Open(next.take()?),
            FUSE_CREATE => Self::Create(next.take()?, next.name()?),
            // Only a direct read names its caller.
            FUSE_READ => match next.take::<fuse_read_in>()? {
                read if read.read_flags & FUSE_READ_LOCKOWNER != 0 => Self::Read(read),
                read => Self::FillPages(read),
            },
            FUSE_WRITE => {
                let write: fuse_write_in = next.take()?;
                match (write.write_flags & FUSE_WRITE_CACHE, next.bytes(write.size as usize)?) {
                    (0, bytes) => Self::Write(write, bytes),
                    (_, bytes) => Self::WriteBack(write, bytes),
                }
            }
            FUSE_FALLOCATE => Self::Allocate(next.take()?),
            FUSE_COPY_FILE_RANGE => Self::Copy(next.take()?),
            FUSE_LSEEK => Self::Seek(next.take()?),
            FUSE_POLL => Self::Poll(next.take()?),
            FUSE_FLUSH => Self::Flush(next.take()?),
            FUSE_FSYNC => Self::Fsync(Handle(next.take()?)),
            FUSE_SYNCFS => Self::SyncFs,
            FUSE_RELEASE => Self::Release(Handle(next.take()?)),

            FUSE_OPENDIR => Self::OpenDir,
            FUSE_READDIR => Self::ReadDir(next.take()?),
            FUSE_FSYNCDIR => Self::FsyncDir(Handle(next.take()?)),
            FUSE_IOCTL => {
                let fuse_ioctl_in { fh, cmd: command, .. } = next.take()?;
                Self::Ioctl {
                    directory: Handle(fh),
                    command,
                    argument: next.take().unwrap_or_default(),
                }
            }
            FUSE_RELEASEDIR => Self::ReleaseDir(Handle(next.take()?)),

            FUSE_GETXATTR => {
                Self::GetXattr { room: next.take::<fuse_getxattr_in>()?.size, name: next.name()? }
            }
            FUSE_LISTXATTR => Self::ListXattr { room: next.take::<fuse_getxattr_in>()?.size },
            FUSE_SETXATTR => {
                // This is the short form of the structure, since we do not ask for the long one.
                let ([size, flags], name): ([u32; 2], _) = (next.take()?, next.name()?);
                Self::SetXattr { name, value: next.bytes(size as usize)?, flags }
            }
            FUSE_REMOVEXATTR => Self::RemoveXattr { name: next.name()? },

            FUSE_GETLK => Self::GetLock(next.take()?),
            FUSE_SETLK | FUSE_SETLKW => match next.take::<fuse_lk_in>()? {
                lock if lock.lk.type_ == libc::F_UNLCK as u32 => Self::Unlock(lock),
                lock => Self::Lock { lock, waits: opcode == FUSE_SETLKW },
            },
            FUSE_INTERRUPT => Self::Interrupt { id: next.take()? },

            FUSE_DESTROY => Self::Destroy,
            _ => Self::Unsupported,
        })
    }
}

/// Those that have not been taken yet.
struct Arguments<'a>(&'a [u8]);

const MALFORMED: Error = Io(Cause::Machine);

impl<'a> Arguments<'a> {
    fn take<T: FromBytes>(&mut self) -> Result<T> {
        let (value, rest) = T::read_from_prefix(self.0).map_err(|_| MALFORMED)?;
        self.0 = rest;
        Ok(value)
    }

    fn bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or(MALFORMED)
    }

    /// Without the zero that ends it.
    fn name(&mut self) -> Result<&'a [u8]> {
        let length = self.0.iter().position(|byte| *byte == 0).ok_or(MALFORMED)?;
        Ok(&self.bytes(length + 1)?[..length])
    }
}
