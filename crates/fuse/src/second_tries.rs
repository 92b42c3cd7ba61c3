//! The kernel starts a call again after ESTALE, but only once. This knows which threads have had their turn.
//!
//! A rename uses it to wait for another mount without the kernel's locks, which would hold up every rename on this
//! one, and every lookup in two directories. The wait goes on in the first GETATTR of its second try, which holds none.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_fs::{CallContext, Errno, Result, Timing};
use tarn_linux::dentry::NodeId;
use tarn_linux::notifier::Notifier;
use tarn_linux::threads::Thread;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::timing::{SECOND_TRY_MAX, WAIT_UNDER_LOCKS_MAX};

pub(crate) struct SecondTries {
    estate: Estate,
    /// The threads that have been given ESTALE since their last rename.
    threads: Mutex<HashMap<Thread, SecondTry>>,
    /// How many of those have a wait to go on with.
    waits: AtomicUsize,
}

struct SecondTry {
    since: Instant,
    /// With the directory whose GETATTR is sure to come.
    wait: Option<(NodeId, JoinHandle<Result<()>>)>,
}

impl SecondTry {
    fn is_fresh(&self) -> bool {
        self.since.elapsed() < SECOND_TRY_MAX
    }
}

/// The kernel starts only some calls again, and these are among them.
async fn is_renaming(thread: Thread) -> bool {
    thread.waiting_call().await.is_some_and(|call| call.is_known() && call.renames())
}

impl SecondTries {
    pub(crate) fn new(estate: Estate) -> Self {
        Self { estate, threads: Mutex::default(), waits: AtomicUsize::new(0) }
    }

    pub(crate) fn bequeath(&self) {
        self.threads.lock().keys().for_each(|thread| self.record(*thread));
    }

    /// Their waits have ended with the predecessor, and begin again under the locks.
    pub(crate) fn inherit(&self) -> Result<(), Unreadable> {
        for (Id(thread, _), ()) in self.estate.take(Section::SecondTry)? {
            self.note(Thread(thread as u32));
        }
        Ok(())
    }

    fn record(&self, thread: Thread) {
        self.estate.put(Section::SecondTry, u64::from(thread.0), || ());
    }

    /// Call this for each request that is answered with ESTALE.
    pub(crate) fn note(&self, thread: Thread) {
        let (since, mut threads) = (Instant::now(), self.threads.lock());
        if threads.len().is_power_of_two() {
            let is_over =
                |_: &_, it: &mut SecondTry| since - it.since > 2 * Timing::OPERATION_DEADLINE;
            threads.extract_if(is_over).for_each(|(thread, it)| self.forget(thread, it));
        }
        threads.entry(thread).or_insert(SecondTry { since, wait: None }).since = since;
        self.record(thread);
    }

    /// Whether `thread`, which waits for our reply, seems to be in the second try of a rename.
    pub(crate) async fn is_renaming_again(&self, thread: Thread) -> bool {
        let has_had_turn = self.threads.lock().get(&thread).is_some_and(SecondTry::is_fresh);
        has_had_turn && is_renaming(thread).await
    }

    /// Call this once for each RENAME. Returns whether it may be its call's second.
    pub(crate) fn take(&self, thread: Thread) -> bool {
        self.threads.lock().remove(&thread).map(|it| self.forget(thread, it)).is_some()
    }

    fn forget(&self, thread: Thread, second_try: SecondTry) {
        self.waits.fetch_sub(second_try.wait.is_some().into(), Relaxed);
        self.estate.remove(Section::SecondTry, u64::from(thread.0));
    }

    /// Call this for each GETATTR of a directory. If the wait fails, so does the call, as its rename would have.
    pub(crate) async fn go_on_waiting(&self, thread: Thread) -> Result<()> {
        let take = || {
            let mut threads = self.threads.lock();
            let second_try = threads.get_mut(&thread)?;
            Some((second_try.is_fresh(), second_try.wait.take()?.1))
        };
        let Some((is_fresh, wait)) = (self.waits.load(Relaxed) > 0).then(take).flatten() else {
            return Ok(());
        };
        self.waits.fetch_sub(1, Relaxed);
        // The second try may have ended without a GETATTR, and the wait is nothing to a later call.
        match is_fresh && Box::pin(is_renaming(thread)).await {
            true => wait.await.unwrap_or(Ok(())),
            false => Ok(()),
        }
    }

    /// Runs a `wait` of the first try of a rename from `directory`. If it takes long, the call starts again.
    pub(crate) async fn wait_without_locks(
        &self,
        notifier: &Notifier,
        thread: Thread,
        directory: NodeId,
        mut wait: BoxFuture<'static, Result<()>>,
    ) -> Result<()> {
        if let Ok(outcome) = timeout(WAIT_UNDER_LOCKS_MAX, &mut wait).await {
            return outcome;
        }
        if !is_renaming(thread).await {
            return wait.await;
        }
        let wait = Some((directory, tokio::spawn(CallContext::current().run(wait))));
        self.waits.fetch_add(1, Relaxed);
        let second_try = SecondTry { since: Instant::now(), wait };
        self.threads.lock().insert(thread, second_try);
        notifier.void_replies(directory);
        Err(Errno(libc::ESTALE))
    }
}
