//! How each result becomes a reply. The kernel may repeat none of them.

use std::time::Duration;

use bytes::Bytes;
use fuser::*;
use tarn_format::{FileLock, Totals};
use tarn_fs::{Handle, Stat};

use crate::adapter::{Decreed, Entry, Opened};
use crate::convert::file_attr;

/// How long the kernel may keep a name or attributes. It would count any longer life from when the
/// caller next runs, which may be after this mount has lost its leases.
const LIFE: Duration = Duration::ZERO;
const BLOCK_BYTES: u32 = 4096;
const NAME_BYTES_MAX: u32 = 255;
/// A store has no size, but programs ask whether there is room.
const FREE_BLOCKS: u64 = (1 << 50) / BLOCK_BYTES as u64;
const FREE_INODES: u64 = 1 << 32;

/// A reply that can carry a `T`.
pub(super) trait Reply<T>: Send + 'static {
    fn send(self, outcome: tarn_fs::Result<T>);
}

/// The reply to a caller that has `room` for a value, or with no room asks how much it needs.
pub(super) struct Xattr {
    pub(super) reply: ReplyXattr,
    pub(super) room: u32,
}

impl<T, R: Reply<T>> Reply<Decreed<T>> for R {
    fn send(self, outcome: tarn_fs::Result<Decreed<T>>) {
        match outcome {
            Ok(Decreed(answer, _unsent)) => self.send(Ok(answer)),
            Err(error) => Reply::<T>::send(self, Err(error)),
        }
    }
}

macro_rules! replies {
    ($(|$reply:ident: $kind:ty, $value:tt: $carried:ty| $send:expr;)*) => {$(
        impl Reply<$carried> for $kind {
            fn send(self, outcome: tarn_fs::Result<$carried>) {
                let $reply = self;
                match outcome {
                    Ok($value) => $send,
                    Err(error) => $reply.error(Errno::from_i32(error.0)),
                }
            }
        }
    )*};
}

replies! {
    |reply: ReplyEmpty, (): ()| reply.ok();
    |reply: ReplyDirectory, (): ()| reply.ok();
    |reply: ReplyData, bytes: Bytes| reply.data(&bytes);
    |reply: ReplyIoctl, bytes: Bytes| reply.ioctl(0, &bytes);
    |reply: ReplyWrite, length: u32| reply.written(length);
    |reply: ReplyCopyFileRange, length: u32| reply.copied(length.into());
    |reply: ReplyLseek, offset: u64| reply.offset(offset);
    |reply: ReplyAttr, stat: Stat| reply.attr(&LIFE, &file_attr(&stat));
    |reply: ReplyEntry, entry: Entry| {
        // `stat` shows the number that is in the reply to its GETATTR.
        let attr = FileAttr { ino: INodeNo(entry.node.0), ..file_attr(&entry.stat) };
        reply.entry(&LIFE, &attr, Generation(0));
    };
    |reply: ReplyOpen, directory: Handle| reply.opened(FileHandle(directory.0), FopenFlags::empty());
    |reply: ReplyOpen, file: Opened| reply.opened(FileHandle(file.handle.0), file.flags);
    |reply: ReplyCreate, file: Opened| {
        let (attr, handle) = (file_attr(&file.stat), FileHandle(file.handle.0));
        reply.created(&LIFE, &attr, Generation(0), handle, file.flags);
    };
    |reply: ReplyLock, conflict: Option<FileLock>| match conflict {
        Some(FileLock { first, last, exclusive, pid, .. }) => {
            reply.locked(first, last, if exclusive { LockType::Write } else { LockType::Read }, pid);
        }
        None => reply.locked(0, 0, LockType::Unlock, 0),
    };
    |reply: ReplyStatfs, totals: Totals| reply.statfs(
        totals.stored_bytes.div_ceil(BLOCK_BYTES.into()) + FREE_BLOCKS,
        FREE_BLOCKS,
        FREE_BLOCKS,
        totals.inodes + FREE_INODES,
        FREE_INODES,
        BLOCK_BYTES,
        NAME_BYTES_MAX,
        BLOCK_BYTES,
    );
    |xattr: Xattr, value: Bytes| match value.len() as u32 {
        length if xattr.room == 0 => xattr.reply.size(length),
        length if length <= xattr.room => xattr.reply.data(&value),
        _ => xattr.error(Errno::ERANGE),
    };
}

impl Xattr {
    fn error(self, error: Errno) {
        self.reply.error(error);
    }
}
