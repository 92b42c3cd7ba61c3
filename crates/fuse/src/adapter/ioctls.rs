//! The daemon's side of the requests in `ioctls.rs`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tarn_fs::{BatchKind, BatchTag, Errno, Filesystem, Handle, Io, Outer, Result};
use tarn_inotify::Replay;
use tokio::time::sleep;

use crate::caller::Caller;
use crate::ioctls::{
    ABORT_RUN, BARRIER, BEGIN_BATCH, BEGIN_RUN, CANCEL_RUN, CATCH_UP, COUNT_LOSSES, DEFER_SYNCS,
    END_BATCH, HAS_FAILED_CALL, IS_IN_RUN, KEEP_RUN, NEST_RUN, SETTLE_RUN,
};
use crate::kernel_cache::KernelCache;
use crate::locks::LockWaits;
use crate::membership;
use crate::open_files::OpenFiles;
use crate::timing::LOOK_INTERVAL;
use crate::write_calls::Proof;

/// Answers IOCTL.
pub(crate) struct Ioctls {
    cache: Arc<KernelCache>,
    filesystem: Arc<Filesystem>,
    files: Arc<OpenFiles>,
    replay: Arc<Replay>,
    pub(crate) waits: LockWaits,
}

impl Ioctls {
    pub(super) fn new(cache: &Arc<KernelCache>, replay: &Arc<Replay>) -> Self {
        Self {
            cache: cache.clone(),
            filesystem: cache.filesystem.clone(),
            files: cache.files.clone(),
            replay: replay.clone(),
            waits: LockWaits::default(),
        }
    }

    /// Returns what the kernel is to copy back to the caller.
    pub(crate) async fn ioctl(
        &self,
        caller: Caller,
        handle: Handle,
        number: u32,
        argument: u64,
    ) -> Result<Bytes> {
        match number {
            BEGIN_BATCH | BEGIN_RUN => {
                if number == BEGIN_RUN {
                    self.filesystem.batches.await_rejoin().await;
                }
                // If we cannot see the caller, we could recognise none of the batch's members,
                // and the batch would only mislead its user.
                let maker = membership::maker(caller.thread);
                let (maker, batches) = (maker.ok_or(Errno(libc::ESRCH))?, &self.filesystem.batches);
                let kind = if number == BEGIN_RUN { BatchKind::Run } else { BatchKind::Plain };
                let member_of = self.cache.membership.batch_of(caller);
                let outer =
                    member_of.or_else(|| self.cache.membership.answerable_for(caller.thread));
                let outer = outer.map(|tag| Outer { tag, is_member: member_of.is_some() });
                let BatchTag(tag) = batches.begin(handle, kind, maker, outer)?;
                self.cache.membership.reconsider(caller);
                if kind == BatchKind::Run {
                    self.replay.eavesdroppers.note_run().await;
                }
                return Ok(number_of(tag));
            }
            KEEP_RUN => {
                let keeper = membership::maker(caller.thread).ok_or(Errno(libc::ESRCH))?;
                self.filesystem.batches.keep(handle, keeper.root)?;
            }
            CANCEL_RUN => self.filesystem.batches.cancel(handle)?,
            IS_IN_RUN => {
                let run = self.filesystem.batches.run_of(|| self.cache.membership.batch_of(caller));
                return Ok(number_of(run.is_some()));
            }
            HAS_FAILED_CALL => {
                return Ok(number_of(self.filesystem.batches.has_failed_call(handle)));
            }
            ABORT_RUN => self.filesystem.batches.abort(handle)?,
            NEST_RUN => self.filesystem.batches.nest(handle, BatchTag(argument))?,
            crate::ioctls::SHARE_RUN => self.filesystem.batches.share(handle, argument as u32)?,
            DEFER_SYNCS => self.filesystem.batches.defer_syncs(handle)?,
            END_BATCH => {
                self.commit_leftovers(handle).await?;
                self.filesystem.batches.confirm(handle).await?;
            }
            SETTLE_RUN => match self.commit_leftovers(handle).await {
                Err(Io(_)) if self.filesystem.is_in_outage() => {
                    return Err(Errno(libc::EAGAIN));
                }
                committed => committed.and(self.filesystem.batches.require_no_loss(handle))?,
            },
            COUNT_LOSSES => return Ok(number_of(self.filesystem.batches.count_losses())),
            _ => return Err(Errno(libc::ENOTTY)),
        }
        Ok(Bytes::new())
    }

    /// Answers the request `id`, which is a BARRIER, an AWAIT_FAILURE or a CATCH_UP. A signal to its caller cuts that short.
    pub(crate) async fn wait(&self, id: u64, run: Handle, number: u32) -> Result<Bytes> {
        let wait = async {
            match number {
                BARRIER => {
                    self.commit_kept(run).await;
                    self.filesystem.batches.barrier(run).await
                }
                CATCH_UP => self.filesystem.begin_waiting().run(self.replay.catch_up()).await,
                _ => self.filesystem.batches.await_failure(run).await,
            }
        };
        self.waits.interruptibly(id, wait).await.map(|()| Bytes::new())
    }

    /// Commits the writes that an outage has kept from a close in `run`, and that no release will while a program has their descriptor.
    async fn commit_kept(&self, run: Handle) {
        if !self.filesystem.handles.has_kept() {
            return;
        }
        for handle in self.filesystem.batches.unreleased(run) {
            while let Ok(file) = self.files.get(handle)
                && file.has_failed_unheard.load(Relaxed)
            {
                self.filesystem.outlast_outage().await;
                let filesystem = self.filesystem.clone();
                // A task of its own, since a signal can end this wait at any point.
                let commit = tokio::spawn(async move {
                    let commit = file.committing(Proof::Nothing, filesystem.commits.commit(handle));
                    match filesystem.begin_waiting().run(commit).await {
                        Err(Io(_)) if filesystem.is_in_outage() => return false,
                        Ok(()) => file.has_failed_unheard.store(false, Relaxed),
                        Err(Errno(libc::EBADF)) => {}
                        Err(_) => filesystem.batches.note_untold_loss(handle),
                    }
                    true
                });
                if commit.await.unwrap_or(true) {
                    break;
                }
            }
        }
    }

    /// Commits what the members of the batch on `directory` have left in the handles that they have closed.
    async fn commit_leftovers(&self, directory: Handle) -> Result<()> {
        for handle in self.filesystem.batches.end(directory)? {
            while self.filesystem.commits.has_staged(handle) {
                // The kernel releases a file in the background, so that may be under way just now.
                let Ok(file) = self.files.get(handle) else {
                    sleep(LOOK_INTERVAL).await;
                    continue;
                };
                match file.committing(Proof::Nothing, self.filesystem.commits.commit(handle)).await
                {
                    // A release that got there first has told the batch how its commit went.
                    Ok(()) | Err(Errno(libc::EBADF)) => break,
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }
}

fn number_of(answer: impl Into<u64>) -> Bytes {
    Bytes::copy_from_slice(&answer.into().to_ne_bytes())
}
