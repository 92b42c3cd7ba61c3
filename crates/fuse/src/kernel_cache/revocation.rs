//! Taking a file's pages away when the kernel cannot be brought up to date in time.
//!
//! Catching up needs a lease, and can need a lock that a program holds. Other mounts wait for that only
//! so long. The notifications here need neither, and leave the kernel to ask for every page again.

use std::collections::BTreeSet;
use std::future::pending;
use std::thread;

use futures::FutureExt;
use futures::future::{join, join_all};
use rustix::param::page_size;
use tarn_format::Ino;
use tarn_fs::{Errno, Result};
use tarn_linux::aborted;
use tarn_linux::mount_table::MountEntry;
use tarn_linux::sentinel::REVOCATION_TIME;
use tarn_linux::threads::Thread;
use tarn_mirror::Driver;
use tarn_mirror::timing::LOOK_INTERVAL;
use tokio::sync::oneshot::{self, Receiver};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::KernelCache;
use crate::timing::WITHDRAWAL_PATIENCE;

const END: u64 = i64::MAX as u64;

/// The dropping of some files' pages, which goes on whether or not anybody waits for it.
pub(crate) struct Revocation(Option<JoinHandle<Vec<Receiver<()>>>>);

impl Revocation {
    /// Waits until every file's turn has come. The receivers end once the pages have gone.
    pub(crate) async fn begun(self) -> Vec<Receiver<()>> {
        let Some(task) = self.0 else { return Vec::new() };
        task.await.unwrap_or_default()
    }
}

impl KernelCache {
    /// Begins to drop all the pages of `files`.
    pub(crate) fn revoke(&self, files: impl IntoIterator<Item = Ino>) -> Revocation {
        let nodes = self.nodes.revoke(files);
        if nodes.is_empty() {
            return Revocation(None);
        }
        let task = self.mirror.driver.drop_all_pages(nodes);
        self.revocations.notify_waiters();
        Revocation(Some(task))
    }

    /// Takes the pages of `files` away for good, since no close will wait for a mount that has left.
    pub(crate) async fn withdraw(&self, files: impl IntoIterator<Item = Ino>) {
        if self.sentinel.guards_pages() {
            let _ = self.withdrawal.set(());
            let dropped = async { join_all(self.revoke(files).begun().await).await };
            let _ = timeout(WITHDRAWAL_PATIENCE, dropped).await;
        }
    }

    /// Does what it can of that if the connection has ended while files had pages.
    pub(crate) async fn withdraw_if_aborted(&self, mount: MountEntry) {
        let paged = self.files.being_read().into_iter().filter(|it| self.nodes.may_have_pages(*it));
        let paged = BTreeSet::from_iter(paged.map(|ino| ino.0));
        if self.sentinel.guards_pages() && !self.notifier.is_connected() && !paged.is_empty() {
            let (end, ended) = oneshot::channel();
            // The daemon's end would wait for one of the runtime's threads.
            let _ = thread::Builder::new().spawn(move || {
                aborted::drop_pages(&mount, paged);
                end.send(())
            });
            let _ = timeout(WITHDRAWAL_PATIENCE, join(ended, self.kept_files.drop_pages())).await;
        }
    }

    /// If the connection has ended, no notification has had any effect. This then waits for [`Self::withdraw_if_aborted`].
    pub(crate) async fn outlast_abort(&self) {
        if !self.notifier.is_connected() {
            self.withdrawal.wait().await;
        }
    }

    pub(crate) fn is_withdrawn(&self) -> bool {
        self.withdrawal.initialized()
    }

    /// Does the `work` of a request that holds pages up to `end`. The kernel drops pages in order and
    /// waits for those, so if the file is revoked meanwhile, the ones behind them are dropped apart.
    pub(crate) async fn holding_pages<T>(
        &self,
        ino: Ino,
        end: u64,
        work: impl Future<Output = T>,
    ) -> T {
        let drop_the_rest = async {
            self.await_revocation(ino).await;
            let rest = end.next_multiple_of(page_size() as u64).min(END - 1)..END;
            Box::pin(self.notifier.drop_pages_at_once(ino.into(), rest)).await;
            pending().await
        };
        tokio::select! { biased; outcome = work => outcome, never = drop_the_rest => never }
    }

    /// Returns once the file's pages are being taken away, or have been and are not yet trusted again.
    pub(crate) async fn await_revocation(&self, ino: Ino) {
        loop {
            let revocation = self.revocations.notified();
            if self.nodes.has_lost_pages(ino) {
                return;
            }
            revocation.await;
        }
    }

    /// Waits until the kernel may be given pages of a file. Those of a read lease's last moments would
    /// outlive it.
    ///
    /// A fault that fails kills its program, so pages that were revoked are waited for without limit,
    /// unless `caller` is in a call that can fail.
    pub(crate) async fn await_right_to_pages(&self, ino: Ino, caller: Thread) -> Result<()> {
        while self.mirror.driver.is_read_lease_ending() {
            sleep(LOOK_INTERVAL).await;
        }
        if !self.nodes.has_lost_pages(ino) {
            return Ok(());
        }
        Box::pin(async {
            tokio::select! {
                biased;
                outcome = self.outlast_silence_for(caller) => outcome,
                true = async { caller.waiting_call().await.is_some_and(|call| call.sends_pages()) } => Ok(()),
            }
        })
        .await
    }

    pub(crate) fn withholds_pages(&self) -> bool {
        self.filesystem.withholds_pages(REVOCATION_TIME)
    }

    /// Whether [`Self::outlast_silence`] would have to wait.
    pub(crate) fn is_silent(&self) -> bool {
        self.outlast_silence().now_or_never().is_none()
    }

    /// Waits, for however long it takes, until this mount can read or the daemon is stopping.
    pub(crate) async fn outlast_silence(&self) {
        tokio::select! { biased; () = self.filesystem.outlast_silence() => {}, _ = self.stopping.wait() => {} }
    }

    /// The same, but fails if `caller` is being killed, which the kernel puts off until we reply. Its
    /// INTERRUPT comes for any signal, and an error after one that is handled could bring `SIGBUS`.
    pub(crate) async fn outlast_silence_for(&self, caller: Thread) -> Result<()> {
        tokio::select! { biased; () = self.outlast_silence() => Ok(()), () = caller.killed() => Err(Errno(libc::EINTR)) }
    }

    /// Ends those waits, since writing a file's pages back needs the ones that they hold.
    pub(crate) fn note_stopping(&self) {
        self.filesystem.note_stopping();
        let _ = self.stopping.set(());
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.stopping.initialized()
    }
}
