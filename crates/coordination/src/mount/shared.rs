//! What a mount's calls and tasks have in common, and how they reach it.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use futures::future::join;
use parking_lot::{Mutex, RwLock};
use tarn_chunks::Reader;
use tarn_format::Ino;
use tarn_host::Task;
use tarn_store::LeaseInForce;
use tokio::sync::{Notify, Semaphore, mpsc};

use super::in_use::Registry;
use super::liveness::Liveness;
use super::nameless::Nameless;
use super::state::State;
use crate::election::Event;
use crate::message::ToSteward;
use crate::timing::LEASE;
use crate::{Setup, steward};

/// A session whose mounts have made so many batches has got down to work.
const BATCHES_OF_A_GLANCE: u64 = 16;

/// Ends once the locks on an inode whose files have been closed so far have been given up.
pub type FinishReleases = Box<dyn Fn(Ino) -> BoxFuture<'static, ()> + Send + Sync>;

/// Takes each new will in place of the last. An empty one says that there is nobody to tell.
pub type Executor = Box<dyn Fn(&[u8]) + Send + Sync>;

/// A mount's view of the volume, and its right to change it. Dropping it is a crash.
pub struct Mount {
    pub(super) shared: Arc<Shared>,
    pub(super) _tasks: [Task; 5],
    pub(super) _lease: LeaseInForce,
}

pub(super) struct Shared {
    pub(super) setup: Setup,
    pub(super) reader: Reader,
    pub(super) state: RwLock<State>,
    /// Whoever needs both locks takes the state's first.
    pub(super) liveness: Arc<Mutex<Liveness>>,
    /// Signalled whenever something that an operation may be waiting for has changed.
    pub(super) progress: Notify,
    /// Signalled by the keeper's answers, which come too often to wake every close that is waiting for the store.
    pub(super) kept: Notify,
    /// Wakes the ticker when one of its deadlines has moved closer.
    pub(super) rearm: Notify,
    /// Wakes the task that sends heartbeats when its next one has become due sooner.
    pub(super) quicken: Notify,
    pub(super) signals: mpsc::UnboundedSender<Signal>,
    pub(super) in_use: Registry,
    pub(super) nameless: Nameless,
    pub(super) finish_releases: OnceLock<FinishReleases>,
    pub(super) executor: OnceLock<Executor>,
    pub(super) next_name: AtomicU64,
    pub(super) signs: steward::Signs,
    /// See [`Mount::yield_to_checkpoint`].
    pub(super) lone_upload: Arc<Semaphore>,
}

/// News for the task that runs the election, and the steward if that is here.
pub(super) enum Signal {
    Election(Event),
    /// News of the link with this number, which is ignored if that has been given up.
    Link(u64, Event),
    /// The mount has fallen asleep, and will wake as a newcomer.
    Dormant,
    /// A call for the steward that its caller believes is here.
    Steward(Box<steward::Event>),
}

impl Drop for Mount {
    fn drop(&mut self) {
        // These fields own tasks that refer back to the state, so they would keep it alive.
        let mut state = self.shared.state.write();
        state.estate.stop();
        self.shared.liveness.lock().disconnect();
        (state.writer, state.session, state.polling, state.view.next) = (None, None, None, None);
    }
}

impl Shared {
    /// Locks the state and reads the clock. If this process has been paused for longer than a lease
    /// while it had something to lose, the mount lapses before `action` runs. While it has
    /// something to lose, the ticker calls this every second, so a long gap can only be a pause.
    pub(super) fn with_state<T>(&self, action: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.write();
        let before = std::mem::replace(&mut state.now, self.setup.host.now());
        if state.now - before > LEASE && self.holds_write_lease(&state, before) {
            let reason =
                format!("it was stopped for {:?} while it was writing", state.now - before);
            self.lapse(&mut state, &reason);
        }
        action(&mut state)
    }

    /// Waits until `check` gives a value.
    pub(super) async fn until<T>(&self, mut check: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let progress = self.progress.notified();
            if let Some(value) = self.with_state(&mut check) {
                return value;
            }
            progress.await;
        }
    }

    pub(super) async fn fetch_ahead(self: Arc<Self>) {
        let catalog = || self.with_state(|state| state.view.index.clone()).catalog();
        let prepare = async {
            let hosts_steward = |state: &mut State| {
                let is_working = state.view.stamp >= BATCHES_OF_A_GLANCE;
                state.session.as_ref().filter(|_| is_working).map(|it| it.hosts_steward)
            };
            if self.until(hosts_steward).await && !self.setup.is_errand {
                self.reader.prepare_for_work().await;
            }
        };
        join(self.reader.fetch_small_files(catalog), prepare).await;
    }

    pub(super) fn report_reads(&self, state: &State) {
        if state.session.is_some()
            && let Some(reads) = self.reader.take_reads()
        {
            state.send(&ToSteward::Reads(reads));
        }
    }

    pub(super) fn tell_election(&self, event: Event) {
        self.signal(Signal::Election(event));
    }

    pub(super) fn tell_steward(&self, event: steward::Event) {
        self.signal(Signal::Steward(Box::new(event)));
    }

    pub(super) fn signal(&self, signal: Signal) {
        let _ = self.signals.send(signal);
    }
}
