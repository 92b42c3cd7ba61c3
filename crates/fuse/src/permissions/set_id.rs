//! When a change to a file clears its set-user-id and set-group-id bits, as Linux's own filesystems do.

use rustix::thread::CapabilitySet;
use tarn_format::{Attributes, Ino, Kind};
use tarn_fs::{AttributeChanges, Author, Errno, Result, Trusted, boxed};

use super::{GROUP_EXECUTES, SET_GROUP, SET_USER};
use crate::caller::Caller;
use crate::kernel_cache::KernelCache;

/// If a change of `ino`'s bytes `must_drop` its set-id bits, clears those that the kernel knows of,
/// and returns those that the change's commit must clear. Only the commit is sure to see them all.
pub(crate) async fn drop_known_bits(
    cache: &KernelCache,
    caller: Caller,
    ino: Ino,
    must_drop: bool,
) -> Result<u16> {
    if !must_drop {
        return Ok(0);
    }
    if !cache.nodes.copy(ino, |copy| copy.is_set_id()) {
        return Ok(SET_USER | SET_GROUP);
    }
    let mut stat = cache.filesystem.inodes.stat(ino).await?;
    let cleared_mode = bits_lost(caller, &stat.attributes);
    let kept = stat.attributes.mode & !cleared_mode;
    if cleared_mode != 0 {
        let changes = AttributeChanges { cleared_mode, ..AttributeChanges::default() };
        let inodes = &cache.filesystem.inodes;
        stat =
            boxed(|| inodes.set_attributes(&Trusted, Author::Writer, ino, None, changes)).await?;
    }
    cache.nodes.tell(ino.into(), &stat);
    Ok((SET_USER | SET_GROUP) & !kept)
}

/// Fails if a SETATTR that changes nothing is a `chown(-1, -1)` that would clear set-id bits, by a
/// caller who may not change the mode.
///
/// It looks just like what the kernel sends ahead of a write or an `fallocate`. But this decides
/// only the error: for such a caller, nothing short of the write itself clears a bit.
pub(crate) async fn refuse_strangers_chown(
    cache: &KernelCache,
    caller: Caller,
    ino: Ino,
) -> Result<()> {
    let file = cache.filesystem.inodes.stat(ino).await?.attributes;
    if bits_lost(caller, &file) == 0 || caller.owns(&file) {
        return Ok(());
    }
    let is_chown = cache.files.find_on(ino, |it| it.access.writes).is_none()
        || caller.thread.waiting_call().await.is_some_and(|it| it.changes_owner());
    if is_chown { Err(Errno(libc::EPERM)) } else { Ok(()) }
}

/// The set-id bits that `file` loses when `caller` changes it. If its group may not execute it,
/// set-group-id grants nothing, and a change by a member of that group leaves the bit set.
pub(crate) fn bits_lost(caller: Caller, file: &Attributes) -> u16 {
    if file.kind == Kind::Directory || file.mode & (SET_USER | SET_GROUP) == 0 {
        return 0;
    }
    let keeps_group = file.mode & GROUP_EXECUTES == 0
        && (caller.is_in_group(file.gid) || caller.has_over(CapabilitySet::FSETID, file));
    file.mode & if keeps_group { SET_USER } else { SET_USER | SET_GROUP }
}
