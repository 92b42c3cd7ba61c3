//! The record of the names that the kernel may have cached in one directory.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tarn_format::Ino;
use tarn_fs::Tenure;
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::Thread;

use crate::driver::Observer;
use crate::expiry::{TimedDelivery, horizon};

/// This bounds the work of checking a directory. Its other names are simply not cached.
const NAMES_MAX: usize = 128;

#[derive(Default)]
pub(crate) struct Family {
    names: Vec<Arc<CachedName>>,
    /// The tenure in which all these names were last found to be true or to have expired.
    pub(crate) confirmed: Option<Tenure>,
    /// The threads whose calls have been made to start again since then.
    restarted: Vec<Thread>,
}

/// One reply that let the kernel cache a name.
pub(crate) struct CachedName {
    pub(crate) dentry: Dentry,
    pub(crate) node: NodeId,
    pub(crate) ino: Ino,
    lookup: Arc<TimedDelivery>,
    /// For the reply to a rename or removal on this mount, which takes the name out of the kernel's cache.
    removal: OnceLock<Arc<TimedDelivery>>,
    is_gone: AtomicBool,
    is_condemned: AtomicBool,
}

impl Family {
    pub(crate) fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    /// Forgets the names that are known to have expired, and returns the others.
    pub(crate) fn live(&mut self, observer: &dyn Observer) -> &[Arc<CachedName>] {
        let horizon = horizon(observer);
        self.names.retain(|name| name.is_live_at(horizon));
        &self.names
    }

    /// Returns false if there is no room.
    pub(crate) fn try_add(&mut self, name: Arc<CachedName>, observer: &dyn Observer) -> bool {
        let has_room = self.live(observer).len() < NAMES_MAX;
        self.names.extend(has_room.then_some(name));
        has_room
    }

    pub(crate) fn add(&mut self, name: Arc<CachedName>) {
        self.names.push(name);
    }

    pub(crate) fn note_confirmed(&mut self, tenure: Option<Tenure>) {
        self.confirmed = tenure;
        self.restarted.clear();
    }

    /// Returns false if `thread` has started again already. The kernel would not restart its call twice.
    pub(crate) fn note_restart(&mut self, thread: Thread) -> bool {
        let is_first = !self.restarted.contains(&thread);
        self.restarted.extend(is_first.then_some(thread));
        is_first
    }
}

impl CachedName {
    pub(crate) fn new(dentry: Dentry, node: NodeId, ino: Ino, lookup: Arc<TimedDelivery>) -> Self {
        Self {
            dentry,
            node,
            ino,
            lookup,
            removal: OnceLock::new(),
            is_gone: AtomicBool::new(false),
            is_condemned: AtomicBool::new(false),
        }
    }

    pub(crate) fn moved_to(&self, dentry: &Dentry) -> Self {
        Self::new(dentry.clone(), self.node, self.ino, self.lookup.clone())
    }

    /// A name that is removed twice keeps the first receipt. The directory's lock orders the two calls.
    pub(crate) fn note_removal(&self, receipt: Arc<TimedDelivery>) {
        self.note_lock_taken();
        let _ = self.removal.set(receipt);
    }

    /// Notes that another call has the directory's lock to itself.
    pub(crate) fn note_lock_taken(&self) {
        self.lookup.note_lock_taken();
    }

    /// Makes the gate treat this name as false, even if the directory comes back to it.
    pub(crate) fn condemn(&self) {
        self.is_condemned.store(true, SeqCst);
    }

    pub(crate) fn is_condemned(&self) -> bool {
        self.is_condemned.load(SeqCst)
    }

    /// Whether the caller of the LOOKUP is known to have taken it, so that the name is sure to expire.
    pub(crate) fn has_receipt(&self) -> bool {
        self.lookup.has_receipt()
    }

    /// Notes that the kernel was never given this name after all, or has dropped it.
    pub(crate) fn note_gone(&self) {
        self.is_gone.store(true, SeqCst);
    }

    /// Whether the kernel may still use this name. It asks `/proc` about receipts that are missing.
    pub(crate) fn probe_is_live(&self, observer: &dyn Observer) -> bool {
        if self.is_overdue(observer) {
            self.lookup.probe(observer);
        }
        self.removal.get().inspect(|removal| removal.probe(observer));
        self.is_live_at(horizon(observer))
    }

    /// Whether the name would have expired by now, if only its caller were known to have taken it at once.
    pub(crate) fn is_overdue(&self, observer: &dyn Observer) -> bool {
        self.lookup.is_overdue(observer)
    }

    fn is_live_at(&self, horizon: Duration) -> bool {
        let is_removed = self.removal.get().is_some_and(|removal| removal.has_receipt());
        !self.is_gone.load(SeqCst) && !is_removed && !self.lookup.was_taken_before(horizon)
    }
}
