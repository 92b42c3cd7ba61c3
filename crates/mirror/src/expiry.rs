//! When a name that came with a reply has expired. The kernel counts its life from when it takes that reply.
//!
//! The receipt is nearly always the caller's next GETATTR, which follows the LOOKUP of a directory within
//! microseconds. Otherwise we look whether the thread has gone to sleep or ended.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tarn_linux::threads::Thread;

use crate::driver::Observer;
use crate::receipts::{Delivery, Unsent};
use crate::timing::NAME_LIFE;

/// The reply for which each thread owes a receipt. Threads that share a slot displace each other, which leaves the
/// older receipt to be found by a look.
pub(crate) struct Owed([Mutex<Option<Arc<TimedDelivery>>>; 256]);

/// A reply of which it matters when it was taken.
pub(crate) struct TimedDelivery {
    delivery: Delivery,
    begun_at: Duration,
    never_blocks: AtomicBool,
    taken_by: OnceLock<Duration>,
}

impl Default for Owed {
    fn default() -> Self {
        Self([const { Mutex::new(None) }; _])
    }
}

impl Owed {
    /// Starts to wait for `thread` to take the reply that is being prepared for it.
    pub(crate) fn expect(
        &self,
        thread: Thread,
        observer: &dyn Observer,
    ) -> (Arc<TimedDelivery>, Unsent) {
        self.note_request(thread, observer);
        let ((delivery, unsent), (never_blocks, taken_by)) =
            (Delivery::begin(thread), Default::default());
        let owed =
            Arc::new(TimedDelivery { delivery, begun_at: observer.now(), never_blocks, taken_by });
        *self.slot(thread).lock() = Some(owed.clone());
        (owed, unsent)
    }

    /// A thread that waits for a new request has taken the reply to its last.
    pub(crate) fn note_request(&self, thread: Thread, observer: &dyn Observer) {
        let owed = self.slot(thread).lock().take_if(|owed| owed.delivery.thread == thread);
        owed.inspect(|owed| _ = owed.taken_by.get_or_init(|| observer.now()));
    }

    fn slot(&self, thread: Thread) -> &Mutex<Option<Arc<TimedDelivery>>> {
        // The threads of one program have neighbouring ids, and should not share a cache line.
        &self.0[thread.0.wrapping_mul(9) as usize % self.0.len()]
    }
}

impl TimedDelivery {
    pub(crate) fn has_receipt(&self) -> bool {
        self.taken_by.get().is_some()
    }

    /// Looks at the caller, unless there is a receipt already.
    pub(crate) fn probe(&self, observer: &dyn Observer) {
        if !self.has_receipt()
            && self.delivery.is_seen_taken(observer, self.never_blocks.load(SeqCst))
        {
            self.taken_by.get_or_init(|| observer.now());
        }
    }

    /// Notes that another call has had the directory's lock to itself since the LOOKUP. A thread that looks
    /// a new name up holds that lock. So this one can only be checking a known name, which never blocks.
    pub(crate) fn note_lock_taken(&self) {
        self.never_blocks.store(true, SeqCst);
    }

    pub(crate) fn is_overdue(&self, observer: &dyn Observer) -> bool {
        !self.has_receipt() && self.begun_at < horizon(observer)
    }

    pub(crate) fn was_taken_before(&self, time: Duration) -> bool {
        self.taken_by.get().is_some_and(|taken_by| *taken_by < time)
    }
}

/// The names that the kernel took before this time have expired. It counts in ticks, rounds a life up to a whole
/// number of them, and includes the last.
pub(crate) fn horizon(observer: &dyn Observer) -> Duration {
    observer.last_tick().saturating_sub(NAME_LIFE + 2 * observer.tick())
}
