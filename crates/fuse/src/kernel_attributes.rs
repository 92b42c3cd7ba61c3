//! An inode's attributes, in the form in which programs are shown them.

use fuse_abi::linux::fuse_attr;
use tarn_format::{Kind, Time};
use tarn_fs::Stat;

/// The size of write that programs are advised to make. Each one is a round trip.
const BLOCK_BYTES_PREFERRED: u32 = 128 << 10;
pub(crate) const NANOSECONDS_PER_SECOND: Time = 1_000_000_000;

/// The bits of a mode that say what kind of inode it is.
pub(crate) fn type_bits(kind: Kind) -> u32 {
    match kind {
        Kind::File => libc::S_IFREG,
        Kind::Directory => libc::S_IFDIR,
        Kind::Symlink => libc::S_IFLNK,
        Kind::Fifo => libc::S_IFIFO,
        Kind::Socket => libc::S_IFSOCK,
        Kind::CharacterDevice => libc::S_IFCHR,
        Kind::BlockDevice => libc::S_IFBLK,
    }
}

pub(crate) fn attr(Stat { ino, attributes }: &Stat) -> fuse_attr {
    let [(atime, atimensec), (mtime, mtimensec), (ctime, ctimensec)] =
        [attributes.accessed, attributes.modified, attributes.changed].map(seconds_and_nanoseconds);
    fuse_attr {
        ino: ino.0,
        size: attributes.size,
        blocks: attributes.allocated.div_ceil(512),
        atime,
        mtime,
        ctime,
        atimensec,
        mtimensec,
        ctimensec,
        mode: type_bits(attributes.kind) | u32::from(attributes.mode),
        nlink: attributes.links,
        uid: attributes.uid,
        gid: attributes.gid,
        rdev: attributes.device,
        blksize: BLOCK_BYTES_PREFERRED,
        flags: 0,
    }
}

/// The kernel reads the seconds as a signed number.
fn seconds_and_nanoseconds(time: Time) -> (u64, u32) {
    let seconds = time.div_euclid(NANOSECONDS_PER_SECOND).clamp(i64::MIN.into(), i64::MAX.into());
    (seconds as u64, time.rem_euclid(NANOSECONDS_PER_SECOND) as u32)
}
