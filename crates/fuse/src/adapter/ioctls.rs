//! The daemon's side of the requests in `ioctls.rs`.

use std::time::Duration;

use bytes::Bytes;
use tarn_format::Ino;
use tarn_fs::{BatchKind, BatchTag, Errno, Filesystem, Handle, Result};
use tarn_mirror::Nodes;
use tokio::time::sleep;

use super::lock_waits::LockWaits;
use super::open_files::OpenFiles;
use crate::bulk_stat::{self, BULK_STAT};
use crate::caller::Caller;
use crate::dentry::NodeId;
use crate::ioctls::{
    BARRIER, BEGIN_BATCH, BEGIN_RUN, COUNT_LOSSES, END_BATCH, MARK_REBUILDABLE, SETTLE_RUN,
    TAG_LIMIT, UNMARK_REBUILDABLE,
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
    pub(crate) waits: LockWaits,
}

impl Ioctls {
    pub(super) fn new(cache: &'static KernelCache, files: &'static OpenFiles) -> Self {
        let KernelCache { filesystem, nodes, own_calls, .. } = cache;
        Self { filesystem, mount: &own_calls.mount, nodes, files, waits: LockWaits::default() }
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
            BEGIN_BATCH | BEGIN_RUN => {
                // If we cannot see the caller's limits, we could recognise none of the batch's members,
                // and the batch would only mislead its user.
                let outer = batch_tag(caller.thread).ok_or(Errno(libc::ESRCH))?;
                let kind = if number == BEGIN_RUN { BatchKind::Run } else { BatchKind::Plain };
                let BatchTag(tag) = self.filesystem.batches.begin(handle, kind, outer)?;
                return Ok(Bytes::copy_from_slice(&tag.to_ne_bytes()));
            }
            END_BATCH => {
                self.commit_leftovers(handle).await?;
                self.filesystem.batches.confirm(handle).await?;
            }
            SETTLE_RUN => match self.commit_leftovers(handle).await {
                Err(Errno(libc::EIO)) if self.filesystem.is_in_outage() => {
                    return Err(Errno(libc::EAGAIN));
                }
                committed => committed.and(self.filesystem.batches.require_no_loss(handle))?,
            },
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

    /// Answers the request `id`, which is a BARRIER or an AWAIT_FAILURE. Only a signal to its caller cuts that short.
    pub(crate) async fn wait(&self, id: u64, run: Handle, number: u32) -> Result<Bytes> {
        let batches = &self.filesystem.batches;
        let wait = async {
            if number == BARRIER {
                batches.barrier(run).await
            } else {
                batches.await_failure(run).await
            }
        };
        self.waits.interruptibly(id, wait).await.map(|()| Bytes::new())
    }

    /// Commits what the members of the batch on `directory` have left in the handles that they have closed.
    async fn commit_leftovers(&'static self, directory: Handle) -> Result<()> {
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
        Ok(())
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
