//! Changes that no close will follow.
//!
//! The last unmapping of a file that has been closed sends only a RELEASE, as does the close of one of io_uring's
//! direct descriptors. The kernel does not wait for that. So such a change is committed before its own request is answered.

use tarn_fs::{Handle, unless_left_in_flight};

use super::logs::Logs;
use super::open_files::OpenFile;
use crate::kernel_cache::{KernelCache, REVOCATION_TIME};
use crate::threads::{SystemCall, Thread};
use crate::write_calls::Proof;

/// Whether a FLUSH will follow a write through a handle.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Closing {
    Expected,
    /// io_uring has opened it, or a descriptor has been closed, so that only a ring may have it.
    InDoubt,
    Unexpected,
}

impl Closing {
    /// For a handle that `opener` is opening for writing, in `call` if that can be inspected. The open
    /// `may_be_inline` if a ring could have made it without a worker.
    pub(super) fn at_open(opener: Thread, call: Option<SystemCall>, may_be_inline: bool) -> Self {
        match call {
            Some(call) if call.is_queued_io() => Self::InDoubt,
            Some(_) => Self::Expected,
            None if may_be_inline => Self::InDoubt,
            None => Self::untraced(opener),
        }
    }

    /// A worker shows as one even if its descriptors do not, and then counts as having none.
    fn untraced(thread: Thread) -> Self {
        if thread.is_kernel_worker() == Some(true) { Self::Unexpected } else { Self::Expected }
    }

    /// Whether the open that `opener` is waiting for may give a direct descriptor. No OPEN says, but only a ring
    /// that has a table for those can.
    pub(super) async fn may_open_directly(self, opener: Thread) -> bool {
        match self {
            Self::Expected => false,
            Self::InDoubt => {
                opener.look_apart(move || Some(opener.has_only_plain_rings())).await != Some(true)
            }
            Self::Unexpected => true,
        }
    }
}

/// Whether `writer`, which is waiting for our reply, seems to change `file` without having a descriptor to close.
pub(super) async fn has_no_descriptor(file: &OpenFile, writer: Thread) -> bool {
    let mut closing = *file.closing.lock();
    if closing == Closing::InDoubt {
        let ino = file.ino;
        closing = match writer.waiting_call().await {
            Some(call)
                if call.is_queued_io()
                    && writer.look_apart(move || writer.can_write_to(ino.0)).await
                        == Some(false) =>
            {
                Closing::Unexpected
            }
            Some(_) => Closing::Expected,
            None => Closing::untraced(writer),
        };
        *file.closing.lock() = closing;
    }
    closing == Closing::Unexpected
}

/// Commits the stores of mappings whose descriptors may all have been closed.
pub(super) struct Unattended {
    cache: &'static KernelCache,
    logs: &'static Logs,
}

impl Unattended {
    pub(super) fn new(cache: &'static KernelCache, logs: &'static Logs) -> Self {
        Self { cache, logs }
    }

    /// Call this once stores have been staged through `handle`, and before whoever unmaps them can go on. If they
    /// cannot be committed now, they are as soon as they can be.
    pub(super) async fn commit_stores(&self, handle: Handle, file: &OpenFile) {
        let KernelCache { nodes, filesystem, .. } = self.cache;
        if nodes.may_be_stored_to_after_close(file.ino)
            && Box::pin(self.try_to_commit(file)).await.is_none()
            && !filesystem.writes.is_file_emptied(file.ino)
        {
            self.logs.commit_soon(handle, file);
        }
    }

    async fn try_to_commit(&self, file: &OpenFile) -> Option<()> {
        let filesystem = &self.cache.filesystem;
        // The first to get this commits for all the write-backs that were under way.
        let _write_backs = file.bypass.write_backs.write().await;
        // Pages are being taken away then, one at a time, and must not each wait out an outage.
        if filesystem.read_lease_left() <= REVOCATION_TIME
            || filesystem.is_in_outage()
            || self.cache.is_stopping()
        {
            return None;
        }
        let lease_ends = async || {
            while let Some(left) = filesystem.read_lease_left().checked_sub(REVOCATION_TIME) {
                tokio::time::sleep(left).await;
            }
        };
        let (ino, commits) = (file.ino, &filesystem.commits);
        let mut turn = file.write_calls.next_turn().await?;
        if turn.may_be_in_call() {
            // That call may be waiting for these very pages, so it is waited for only as a last resort, and not for long.
            if unless_left_in_flight(commits.commit_around_call(ino), lease_ends()).await?.ok()? {
                return Some(());
            }
            drop(turn);
            let lock = |writer| self.cache.own_calls.lock(ino.into(), writer);
            turn = tokio::select! {
                turn = file.write_calls.between_calls(Proof::InTheWay, lock) => turn,
                () = lease_ends() => return None,
            };
        }
        let committed = unless_left_in_flight(commits.commit_unattended(ino), lease_ends()).await;
        drop(turn);
        committed?.ok()
    }
}
