//! When a change to a file clears its set-user-id and set-group-id bits, as Linux's own filesystems do.

use rustix::thread::CapabilitySet;
use tarn_format::{Attributes, Ino, Kind};
use tarn_fs::{AttributeChanges, Author, Errno, Filesystem, Result, Trusted};
use tarn_mirror::Nodes;

use super::open_files::OpenFiles;
use crate::caller::{Caller, Rights};
use crate::kernel_cache::KernelCache;
use crate::permissions::{GROUP_EXECUTES, SET_GROUP, SET_USER};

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

    /// If a change of `ino`'s bytes `must_drop` its set-id bits, clears those that the kernel knows of,
    /// and returns those that the change's commit must clear. Only the commit is sure to see them all.
    pub(super) async fn drop_known_bits(
        &self,
        caller: Caller,
        ino: Ino,
        must_drop: bool,
    ) -> Result<u16> {
        if !must_drop {
            return Ok(0);
        }
        if !self.nodes.copy(ino, |copy| copy.is_set_id()) {
            return Ok(SET_USER | SET_GROUP);
        }
        let mut stat = self.filesystem.inodes.stat(ino).await?;
        let cleared_mode = bits_lost(caller, &stat.attributes);
        let kept = stat.attributes.mode & !cleared_mode;
        if cleared_mode != 0 {
            let changes = AttributeChanges { cleared_mode, ..AttributeChanges::default() };
            stat = self
                .filesystem
                .inodes
                .set_attributes(&Trusted, Author::Writer, ino, None, changes)
                .await?;
        }
        self.nodes.tell(ino.into(), &stat);
        Ok((SET_USER | SET_GROUP) & !kept)
    }

    /// Fails if a SETATTR that changes nothing is a `chown(-1, -1)` that would clear set-id bits, by a
    /// caller who may not change the mode.
    ///
    /// It looks just like what the kernel sends ahead of a write or an `fallocate`. But this decides
    /// only the error: for such a caller, nothing short of the write itself clears a bit.
    pub(super) async fn refuse_strangers_chown(&self, caller: Caller, ino: Ino) -> Result<()> {
        let file = self.filesystem.inodes.stat(ino).await?.attributes;
        if bits_lost(caller, &file) == 0 || caller.owns(&file) {
            return Ok(());
        }
        let is_chown = self.files.find(|it| it.ino == ino && it.access.writes).is_none()
            || caller
                .thread
                .waiting_call()
                .await
                .is_some_and(|it| CHOWN_CALLS.contains(&it.number));
        if is_chown { Err(Errno(libc::EPERM)) } else { Ok(()) }
    }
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
