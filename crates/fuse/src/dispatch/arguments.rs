//! From the arguments of the kernel's requests to the adapter's.

use fuse_abi::linux::*;
use tarn_format::{Kind, LockFamily, Time};
use tarn_fs::{
    AttributeChanges, Errno, LockRequest, NewNode, RenameMode, Result, SetTime, XattrMode,
};

use crate::caller::Caller;
use crate::files::Open;
use crate::kernel_attributes::{NANOSECONDS_PER_SECOND, type_bits};

/// `mode` includes the kind of inode. The kernel has already applied the umask, and any id map.
pub(super) fn new_node((uid, gid): (u32, u32), mode: u32) -> Result<NewNode> {
    use Kind::*;
    let kinds = [File, Directory, Symlink, Fifo, Socket, CharacterDevice, BlockDevice];
    let kind = kinds.into_iter().find(|kind| type_bits(*kind) == mode & libc::S_IFMT);
    Ok(NewNode {
        kind: kind.ok_or(Errno(libc::EINVAL))?,
        mode: mode as u16 & 0o7777,
        uid,
        gid,
        device: 0,
        target: Vec::new(),
    })
}

pub(super) fn open(caller: Caller, flags: u32, fuse_flags: u32) -> Open {
    Open { caller, flags: flags as i32, drop_privileges: fuse_flags & FUSE_OPEN_KILL_SUIDGID != 0 }
}

pub(super) fn attribute_changes(set: &fuse_setattr_in) -> AttributeChanges {
    let has = |flag| set.valid & flag != 0;
    let time = |is_now, seconds: u64, nanoseconds: u32| match is_now {
        true => SetTime::Now,
        false => SetTime::To(
            Time::from(seconds as i64) * NANOSECONDS_PER_SECOND + Time::from(nanoseconds),
        ),
    };
    AttributeChanges {
        mode: has(FATTR_MODE).then_some(set.mode as u16 & 0o7777),
        uid: has(FATTR_UID).then_some(set.uid),
        gid: has(FATTR_GID).then_some(set.gid),
        size: has(FATTR_SIZE).then_some(set.size),
        accessed: has(FATTR_ATIME).then(|| time(has(FATTR_ATIME_NOW), set.atime, set.atimensec)),
        modified: has(FATTR_MTIME).then(|| time(has(FATTR_MTIME_NOW), set.mtime, set.mtimensec)),
        cleared_mode: 0,
    }
}

pub(super) fn rename_mode(flags: u32) -> Result<RenameMode> {
    match flags {
        0 => Ok(RenameMode::Replace),
        libc::RENAME_NOREPLACE => Ok(RenameMode::NoReplace),
        libc::RENAME_EXCHANGE => Ok(RenameMode::Exchange),
        _ => Err(Errno(libc::EINVAL)),
    }
}

pub(super) fn xattr_mode(flags: u32) -> Result<XattrMode> {
    match flags as i32 {
        0 => Ok(XattrMode::Set),
        libc::XATTR_CREATE => Ok(XattrMode::Create),
        libc::XATTR_REPLACE => Ok(XattrMode::Replace),
        _ => Err(Errno(libc::EINVAL)),
    }
}

pub(super) fn lock(&fuse_lk_in { owner, lk, lk_flags, .. }: &fuse_lk_in) -> LockRequest {
    LockRequest {
        owner,
        pid: lk.pid,
        family: if lk_flags & FUSE_LK_FLOCK != 0 { LockFamily::Whole } else { LockFamily::Range },
        exclusive: lk.type_ == libc::F_WRLCK as u32,
        excludes_other_mounts: false,
        first: lk.start,
        last: lk.end,
    }
}
