//! How each result becomes a reply. Only those that go through [`crate::cache`] may be cached.

use std::time::Duration;

use bytes::Bytes;
use fuser::*;
use tarn_format::{FileLock, Totals};
use tarn_fs::{Handle, Stat};

use crate::adapter::{Adapter, Opened};
use crate::cache::{Answer, Caller};
use crate::convert::file_attr;
use crate::place::Place;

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

/// A reply that the kernel may be allowed to repeat.
pub(super) struct Cacheable<R> {
    pub(super) reply: R,
    pub(super) caller: Caller,
    pub(super) adapter: &'static Adapter,
}

impl Reply<Answer> for Cacheable<ReplyAttr> {
    fn send(self, outcome: tarn_fs::Result<Answer>) {
        match outcome {
            Ok(answer) => self.adapter.cache.give_attributes(self.caller, self.reply, answer),
            Err(error) => self.reply.send(Err(error)),
        }
    }
}

impl Reply<(Place, Answer)> for Cacheable<ReplyEntry> {
    fn send(self, outcome: tarn_fs::Result<(Place, Answer)>) {
        let Self { reply, caller, adapter } = self;
        match outcome {
            Ok((place, answer)) => adapter.cache.give_entry(caller, reply, &place, answer, |ino| {
                adapter.sightings.note_cached(place.clone(), ino);
            }),
            Err(error) => reply.send(Err(error)),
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
    |reply: ReplyWrite, length: u32| reply.written(length);
    |reply: ReplyLseek, offset: u64| reply.offset(offset);
    |reply: ReplyAttr, stat: Stat| reply.attr(&Duration::ZERO, &file_attr(&stat));
    |reply: ReplyEntry, stat: Stat| reply.entry(&Duration::ZERO, &file_attr(&stat), Generation(0));
    |reply: ReplyOpen, directory: Handle| reply.opened(FileHandle(directory.0), FopenFlags::empty());
    |reply: ReplyOpen, file: Opened| reply.opened(FileHandle(file.handle.0), file.flags);
    |reply: ReplyCreate, file: Opened| {
        let (attr, handle) = (file_attr(&file.stat), FileHandle(file.handle.0));
        reply.created(&Duration::ZERO, &attr, Generation(0), handle, file.flags);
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
