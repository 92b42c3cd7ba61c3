//! Changes that no close will follow.
//!
//! The last unmapping of a file that has been closed sends only a RELEASE, as does the close of one of io_uring's
//! direct descriptors. The kernel does not wait for that. So such a change is committed before its own request is answered.

use std::sync::atomic::Ordering;

use tarn_fs::{Handle, unless_left_in_flight};
use tarn_linux::sentinel::REVOCATION_TIME;

use super::Logs;
use crate::kernel_cache::KernelCache;
use crate::open_files::OpenFile;
use crate::write_calls::Proof;

impl Logs {
    /// Call this once stores have been staged through `handle`, and before whoever unmaps them can go on. If they
    /// cannot be committed now, they are as soon as they can be.
    pub(crate) async fn commit_stores(&self, handle: Handle, file: &OpenFile) {
        let KernelCache { nodes, filesystem, .. } = &*self.cache;
        // Nobody syncs LMDB's lock file. If a kill lost its page, a dying holder's mutex could wake no waiter.
        let is_never_synced = file.is_lmdb_lock_file.load(Ordering::Relaxed);
        if (is_never_synced || nodes.may_be_stored_to_after_close(file.ino))
            && Box::pin(self.try_to_commit_stores(file)).await.is_none()
            && !filesystem.writes.is_file_emptied(file.ino)
        {
            self.commit_soon(handle, file);
        }
    }

    async fn try_to_commit_stores(&self, file: &OpenFile) -> Option<()> {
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
        let ino = file.ino;
        let mut turn = file.write_calls.next_turn().await?;
        if turn.may_be_in_call() {
            // That call may be waiting for these very pages, so it is waited for only as a last resort, and not for long.
            let shared = filesystem.clone();
            let around = async move { shared.commits.commit_around_call(ino).await };
            if unless_left_in_flight(around, lease_ends()).await?.ok()? {
                return Some(());
            }
            drop(turn);
            turn = tokio::select! {
                turn = file.write_calls.between_calls(Proof::InTheWay) => turn,
                () = lease_ends() => return None,
            };
        }
        let shared = filesystem.clone();
        let commit = async move { shared.commits.commit_unattended(ino).await };
        let committed = unless_left_in_flight(commit, lease_ends()).await;
        drop(turn);
        committed?.ok()
    }
}
