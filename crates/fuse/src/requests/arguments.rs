//! From the arguments of the kernel's requests to the adapter's.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use fuser::{
    INodeNo, LockOwner, LockType, Mode, Owner, RenameFlags, Request, SetAttr, TimeOrNow, XattrFlags,
};
use tarn_format::{Kind, LockFamily};
use tarn_fs::{AttributeChanges, LockRequest, NewNode, RenameMode, SetTime, XattrMode};

use crate::adapter::Locking;
use crate::caller::Caller;
use crate::convert;
use crate::place::{NodeId, Place};
use crate::threads::Thread;

pub(super) fn thread(request: &Request) -> Thread {
    Thread(request.pid())
}

pub(super) fn caller(request: &Request) -> Caller {
    let [user, group] = [request.uid(), request.gid()].map(|id| id.unwrap_or(u32::MAX));
    Caller { thread: thread(request), user, group }
}

pub(super) fn bytes(name: &OsStr) -> Vec<u8> {
    name.as_bytes().to_vec()
}

pub(super) fn place(directory: INodeNo, name: &OsStr) -> Place {
    Place { directory: NodeId(directory.0), name: bytes(name) }
}

/// The kernel has already applied the umask.
pub(super) fn new_node(kind: Kind, mode: Mode, Owner { uid, gid, .. }: Owner) -> NewNode {
    NewNode { kind, mode: mode.bits(), uid, gid, device: 0, target: Vec::new() }
}

pub(super) fn attribute_changes(changes: SetAttr) -> AttributeChanges {
    AttributeChanges {
        mode: changes.mode.map(|mode| mode.bits()),
        uid: changes.uid,
        gid: changes.gid,
        size: changes.size,
        accessed: changes.atime.map(set_time),
        modified: changes.mtime.map(set_time),
        cleared_mode: 0,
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
    LockRequest {
        owner: owner.0,
        pid,
        family,
        exclusive,
        excludes_other_mounts: false,
        first,
        last,
    }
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
