//! When a change to a file clears its set-user-id and set-group-id bits, as Linux's own filesystems do.

use rustix::thread::CapabilitySet;
use tarn_format::{Attributes, Ino, Kind};
use tarn_fs::{AttributeChanges, Errno, Filesystem, Result, Trusted};

use super::open_files::OpenFiles;
use crate::caller::Caller;
use crate::kernel_cache::KernelCache;
use crate::nodes::Nodes;

const SET_USER: u16 = libc::S_ISUID as u16;
const SET_GROUP: u16 = libc::S_ISGID as u16;
const GROUP_EXECUTES: u16 = libc::S_IXGRP as u16;

/// The calls after which the kernel asks for set-id bits to be cleared, and for nothing else.
const CHOWN_CALLS: &[libc::c_long] = &[
    libc::SYS_fchown,
    libc::SYS_fchownat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_chown,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_lchown,
];

/// Clears set-id bits on behalf of writes, truncations and changes of owner.
pub(super) struct SetId {
    filesystem: &'static Filesystem,
    nodes: &'static Nodes,
    files: &'static OpenFiles,
}

impl SetId {
    pub(super) fn new(cache: &'static KernelCache, files: &'static OpenFiles) -> Self {
        let KernelCache { filesystem, nodes, .. } = cache;
        Self { filesystem, nodes, files }
    }

    /// Clears the set-id bits of a file that `caller` is writing to, if it has any.
    pub(super) async fn drop_privileges(&self, caller: Caller, ino: Ino) -> Result<()> {
        if self.nodes.copy(ino, |copy| copy.is_set_id()) {
            let cleared_mode =
                bits_lost(caller, &self.filesystem.inodes.stat(ino).await?.attributes);
            let changes = AttributeChanges { cleared_mode, ..AttributeChanges::default() };
            self.nodes.tell(
                ino.into(),
                &self.filesystem.inodes.set_attributes(&Trusted, ino, None, changes).await?,
            );
        }
        Ok(())
    }

    /// The set-id bits that `changes` clears. A `chown` that would clear any fails with EPERM
    /// unless its caller may change the mode.
    pub(super) async fn bits_cleared_by(
        &self,
        caller: Caller,
        ino: Ino,
        changes: &AttributeChanges,
    ) -> Result<u16> {
        let file = self.filesystem.inodes.stat(ino).await?.attributes;
        let lost = bits_lost(caller, &file);
        if lost == 0 || changes.size.is_some() || caller.owns(&file) {
            return Ok(lost);
        }
        // `chown(-1, -1)` looks just like what the kernel sends ahead of a write or an `fallocate`.
        let is_chown = changes.uid.or(changes.gid).is_some()
            || match caller.thread.waiting_call().await {
                Some(call) => CHOWN_CALLS.contains(&call.number),
                None => self.files.find(|it| it.ino == ino && it.access.writes).is_none(),
            };
        if is_chown { Err(Errno(libc::EPERM)) } else { Ok(lost) }
    }
}

/// The set-id bits that `file` loses when `caller` changes it. If its group may not execute it,
/// set-group-id grants nothing, and a change by a member of that group leaves the bit set.
fn bits_lost(caller: Caller, file: &Attributes) -> u16 {
    if file.kind == Kind::Directory || file.mode & (SET_USER | SET_GROUP) == 0 {
        return 0;
    }
    let keeps_group = file.mode & GROUP_EXECUTES == 0
        && (caller.is_in_group(file.gid) || caller.has_over(CapabilitySet::FSETID, file));
    file.mode & if keeps_group { SET_USER } else { SET_USER | SET_GROUP }
}
