//! Between the filesystem's types and the kernel's.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{FileAttr, FileType, INodeNo};
use tarn_format::{Kind, Time};
use tarn_fs::Stat;

/// The size of write that programs are advised to make. Each one is a round trip.
const BLOCK_BYTES_PREFERRED: u32 = 128 << 10;
const NANOSECONDS_PER_SECOND: u128 = 1_000_000_000;

pub(crate) fn file_attr(Stat { ino, attributes }: &Stat) -> FileAttr {
    FileAttr {
        ino: INodeNo(ino.0),
        size: attributes.size,
        blocks: attributes.allocated.div_ceil(512),
        atime: system_time(attributes.accessed),
        mtime: system_time(attributes.modified),
        ctime: system_time(attributes.changed),
        crtime: UNIX_EPOCH,
        kind: file_type(attributes.kind),
        perm: attributes.mode,
        nlink: attributes.links,
        uid: attributes.uid,
        gid: attributes.gid,
        rdev: attributes.device,
        blksize: BLOCK_BYTES_PREFERRED,
        flags: 0,
    }
}

pub(crate) fn file_type(kind: Kind) -> FileType {
    match kind {
        Kind::File => FileType::RegularFile,
        Kind::Directory => FileType::Directory,
        Kind::Symlink => FileType::Symlink,
        Kind::Fifo => FileType::NamedPipe,
        Kind::Socket => FileType::Socket,
        Kind::CharacterDevice => FileType::CharDevice,
        Kind::BlockDevice => FileType::BlockDevice,
    }
}

pub(crate) fn kind(file_type: FileType) -> Kind {
    match file_type {
        FileType::RegularFile => Kind::File,
        FileType::Directory => Kind::Directory,
        FileType::Symlink => Kind::Symlink,
        FileType::NamedPipe => Kind::Fifo,
        FileType::Socket => Kind::Socket,
        FileType::CharDevice => Kind::CharacterDevice,
        FileType::BlockDevice => Kind::BlockDevice,
    }
}

fn system_time(time: Time) -> SystemTime {
    let nanoseconds = time.unsigned_abs();
    let distance = Duration::new(
        (nanoseconds / NANOSECONDS_PER_SECOND).min(i64::MAX as u128) as u64,
        (nanoseconds % NANOSECONDS_PER_SECOND) as u32,
    );
    if time < 0 { UNIX_EPOCH - distance } else { UNIX_EPOCH + distance }
}

pub(crate) fn time(time: SystemTime) -> Time {
    match time.duration_since(UNIX_EPOCH) {
        Ok(after) => after.as_nanos() as Time,
        Err(before) => -(before.duration().as_nanos() as Time),
    }
}
