//! The daemon's side of the requests in `ioctls.rs`.

use std::time::Duration;

use bytes::Bytes;
use tarn_format::Ino;
use tarn_fs::{BatchTag, Errno, Filesystem, Handle, Result};
use tarn_mirror::Nodes;
use tokio::time::sleep;

use super::open_files::OpenFiles;
use crate::bulk_stat::{self, BULK_STAT};
use crate::caller::Caller;
use crate::dentry::NodeId;
use crate::ioctls::{
    BEGIN_BATCH, COUNT_LOSSES, END_BATCH, MARK_REBUILDABLE, TAG_LIMIT, UNMARK_REBUILDABLE,
};
use crate::kernel_cache::KernelCache;
use crate::mount_table::MountEntry;
use crate::threads::Thread;
use crate::write_calls::Proof;

const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Answers IOCTL.
pub(crate) struct Ioctls {
    filesystem: &'static Filesystem,
    mount: &'static MountEntry,
    nodes: &'static Nodes,
    files: &'static OpenFiles,
}

impl Ioctls {
    pub(super) fn new(cache: &'static KernelCache, files: &'static OpenFiles) -> Self {
        let KernelCache { filesystem, nodes, own_calls, .. } = cache;
        Self { filesystem, mount: &own_calls.mount, nodes, files }
    }

    /// Returns what the kernel is to copy back to the caller.
    pub(crate) async fn ioctl(
        &'static self,
        caller: Caller,
        (node, handle): (NodeId, Handle),
        number: u32,
        argument: Bytes,
    ) -> Result<Bytes> {
        match number {
            // If we cannot see the caller's limits, we could recognise none of the batch's members,
            // and the batch would only mislead its user.
            BEGIN_BATCH if batch_tag(caller.thread).is_none() => return Err(Errno(libc::ESRCH)),
            BEGIN_BATCH => {
                let BatchTag(tag) = self.filesystem.batches.begin(handle)?;
                return Ok(Bytes::copy_from_slice(&tag.to_ne_bytes()));
            }
            END_BATCH => self.end_batch(handle).await?,
            COUNT_LOSSES => {
                let count = self.filesystem.batches.count_losses();
                return Ok(Bytes::copy_from_slice(&count.to_ne_bytes()));
            }
            BULK_STAT => {
                let directory = self.nodes.ino(node);
                return bulk_stat::answer(
                    self.filesystem,
                    self.mount,
                    caller,
                    directory,
                    &argument,
                )
                .await;
            }
            MARK_REBUILDABLE | UNMARK_REBUILDABLE => {
                let name = argument.split(|byte| *byte == 0).next().unwrap_or_default();
                let is_rebuildable = number == MARK_REBUILDABLE;
                self.set_rebuildable(caller, self.nodes.ino(node), name, is_rebuildable).await?;
            }
            _ => return Err(Errno(libc::ENOTTY)),
        }
        Ok(Bytes::new())
    }

    async fn end_batch(&'static self, directory: Handle) -> Result<()> {
        for handle in self.filesystem.batches.end(directory)? {
            while self.filesystem.commits.has_staged(handle) {
                // The kernel releases a file in the background, so that may be under way just now.
                let Ok(file) = self.files.get(handle) else {
                    sleep(RELEASE_POLL_INTERVAL).await;
                    continue;
                };
                match self
                    .files
                    .committing(&file, Proof::Nothing, self.filesystem.commits.commit(handle))
                    .await
                {
                    // A release that got there first has told the batch how its commit went.
                    Ok(()) | Err(Errno(libc::EBADF)) => break,
                    Err(error) => return Err(error),
                }
            }
        }
        self.filesystem.batches.confirm(directory).await
    }

    async fn set_rebuildable(
        &self,
        Caller { user, .. }: Caller,
        parent: Ino,
        name: &[u8],
        is_rebuildable: bool,
    ) -> Result<()> {
        match is_rebuildable {
            true => self.filesystem.rebuildable.mark(parent, name, user).await,
            false => self.filesystem.rebuildable.unmark(parent, name, user).await,
        }
    }
}

/// The value of the resource limit that would carry `thread`'s batch tag. For most threads it
/// matches no batch. `None` if the thread cannot be seen.
///
/// The thread is waiting for our reply, so its id cannot have passed to another.
pub(super) fn batch_tag(thread: Thread) -> Option<BatchTag> {
    // To `prlimit`, 0 means the daemon itself.
    if thread.is_unseen() {
        return None;
    }
    let mut limit = libc::rlimit64 { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: it sets nothing, and writes to `limit` alone.
    match unsafe { libc::prlimit64(thread.0 as _, TAG_LIMIT as _, std::ptr::null(), &mut limit) } {
        0 => Some(BatchTag(limit.rlim_cur)),
        // Asking about another user's process takes a capability, but anybody may read this file.
        _ => {
            let limits = thread.read("limits")?;
            let soft = limits.split_once("Max file locks")?.1.split_whitespace().next()?;
            Some(BatchTag(soft.parse().unwrap_or(libc::RLIM64_INFINITY)))
        }
    }
}
