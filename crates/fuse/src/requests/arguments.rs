//! From the arguments of the kernel's requests to the adapter's.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use fuser::{
    INodeNo, LockOwner, LockType, Mode, Owner, RenameFlags, Request, SetAttr, TimeOrNow, XattrFlags,
};
use tarn_format::{Ino, Kind, LockFamily};
use tarn_fs::{AttributeChanges, LockRequest, NewNode, RenameMode, SetTime, XattrMode};

use crate::adapter::Locking;
use crate::convert;
use crate::place::Place;
use crate::threads::Thread;

pub(super) fn thread(request: &Request) -> Thread {
    Thread(request.pid())
}

pub(super) fn bytes(name: &OsStr) -> Vec<u8> {
    name.as_bytes().to_vec()
}

pub(super) fn place(directory: INodeNo, name: &OsStr) -> Place {
    Place { directory: Ino(directory.0), name: bytes(name) }
}

/// The kernel has already applied the umask.
pub(super) fn new_node(kind: Kind, mode: Mode, Owner { uid, gid, .. }: Owner) -> NewNode {
    NewNode { kind, mode: mode.bits(), uid, gid, device: 0, target: Vec::new() }
}

pub(super) fn attribute_changes(changes: SetAttr, drop_privileges: bool) -> AttributeChanges {
    // Before `fallocate` or `copy_file_range`, the kernel asks for that by changing nothing.
    let is_empty = changes.mode.is_none()
        && [changes.uid, changes.gid] == [None; 2]
        && changes.size.is_none()
        && changes.atime.is_none()
        && changes.mtime.is_none();
    AttributeChanges {
        mode: changes.mode.map(|mode| mode.bits()),
        uid: changes.uid,
        gid: changes.gid,
        size: changes.size,
        accessed: changes.atime.map(set_time),
        modified: changes.mtime.map(set_time),
        drop_privileges: drop_privileges || is_empty,
    }
}

pub(super) fn rename_mode(flags: RenameFlags) -> Option<RenameMode> {
    match flags.bits() {
        0 => Some(RenameMode::Replace),
        libc::RENAME_NOREPLACE => Some(RenameMode::NoReplace),
        libc::RENAME_EXCHANGE => Some(RenameMode::Exchange),
        _ => None,
    }
}

pub(super) fn xattr_mode(flags: XattrFlags) -> Option<XattrMode> {
    match flags.bits() {
        0 => Some(XattrMode::Set),
        libc::XATTR_CREATE => Some(XattrMode::Create),
        libc::XATTR_REPLACE => Some(XattrMode::Replace),
        _ => None,
    }
}

/// A lock on `bytes`, as `fcntl` takes them, or with none on the whole file, as `flock` does.
pub(super) fn lock(
    owner: LockOwner,
    pid: u32,
    lock_type: LockType,
    bytes: Option<(u64, u64)>,
) -> LockRequest {
    let family = if bytes.is_some() { LockFamily::Range } else { LockFamily::Whole };
    let (first, last) = bytes.unwrap_or((0, i64::MAX as u64));
    let exclusive = lock_type == LockType::Write;
    LockRequest { owner: owner.0, pid, family, exclusive, first, last }
}

pub(super) fn locking(request: &Request, lock_type: LockType, wait: bool) -> Locking {
    match lock_type {
        LockType::Unlock => Locking::Unlock,
        _ if wait => Locking::Wait(request.request_id().0),
        _ => Locking::Try,
    }
}

fn set_time(time: TimeOrNow) -> SetTime {
    match time {
        TimeOrNow::SpecificTime(time) => SetTime::To(convert::time(time)),
        TimeOrNow::Now => SetTime::Now,
    }
}
