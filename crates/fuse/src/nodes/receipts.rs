//! Proof that a thread has taken a reply.
//!
//! Nearly always that is the thread's next GETATTR, which follows the LOOKUP of a directory within
//! microseconds. Otherwise `/proc` is asked whether the thread has gone to sleep or ended.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, Timespec, clock_getres, clock_gettime};

use super::copy::{Sending, Unsent};
use crate::threads::Thread;

/// How long the kernel may remember a name. A busy program looks each one up again this often, which costs
/// it next to nothing, so a longer life would only lengthen the wait for a name that has become false.
pub(crate) const NAME_LIFE: Duration = Duration::from_millis(20);
/// The kernel counts in ticks. It rounds a life up to a whole number of them, and includes the last.
static LIFE_MAX: LazyLock<Duration> =
    LazyLock::new(|| NAME_LIFE + 2 * duration(clock_getres(ClockId::MonotonicCoarse)));

/// The receipt that each thread owes. Threads that share a slot displace each other, which leaves the
/// older receipt to be found in `/proc`.
pub(crate) struct Receipts([Mutex<Option<Arc<Receipt>>>; 256]);

pub(crate) struct Receipt {
    thread: Thread,
    reply: Sending,
    expected_at: Duration,
    /// Whether the thread could have to wait for memory or for an inode before it takes the reply.
    may_block_first: AtomicBool,
    /// The thread had taken the reply by this time.
    given_at: OnceLock<Duration>,
}

impl Receipts {
    pub(crate) fn new() -> Self {
        Self([const { Mutex::new(None) }; _])
    }

    /// Starts to wait for `thread` to take the reply that is being prepared for it.
    pub(crate) fn expect(&self, thread: Thread) -> (Arc<Receipt>, Unsent) {
        self.note_request(thread);
        let unsent = Unsent::default();
        let (reply, given_at) = (unsent.watch(), OnceLock::new());
        let receipt = Arc::new(Receipt {
            thread,
            reply,
            expected_at: time(),
            may_block_first: AtomicBool::new(true),
            given_at,
        });
        *self.slot(thread).lock() = Some(receipt.clone());
        (receipt, unsent)
    }

    /// A thread that waits for a new request has taken the reply to its last.
    pub(crate) fn note_request(&self, thread: Thread) {
        let owed = self.slot(thread).lock().take_if(|receipt| receipt.thread == thread);
        owed.inspect(|receipt| receipt.give());
    }

    fn slot(&self, thread: Thread) -> &Mutex<Option<Arc<Receipt>>> {
        // The threads of one program have neighbouring ids, and should not share a cache line.
        &self.0[thread.0.wrapping_mul(9) as usize % self.0.len()]
    }
}

impl Receipt {
    pub(crate) fn is_given(&self) -> bool {
        self.given_at.get().is_some()
    }

    /// Asks `/proc`, unless the receipt has been given.
    pub(crate) fn probe(&self) {
        // A thread that still waits for its reply is asleep too.
        if self.is_given() || !self.reply.is_sent() {
            return;
        }
        if (!self.may_block_first.load(SeqCst) && self.thread.is_blocked()) || self.thread.has_run()
        {
            self.give();
        }
    }

    /// Notes that another call has had the directory's lock to itself since the LOOKUP. A thread that looks
    /// a new name up holds that lock. So this one can only be checking a known name, which never blocks.
    pub(crate) fn note_lock_taken(&self) {
        self.may_block_first.store(false, SeqCst);
    }

    pub(crate) fn is_overdue(&self) -> bool {
        !self.is_given() && kernel_time() > self.expected_at + *LIFE_MAX
    }

    /// Whether a name that came with the reply has expired by `now`, which is a [`kernel_time`].
    pub(crate) fn has_expired_by(&self, now: Duration) -> bool {
        self.given_at.get().is_some_and(|given_at| now > *given_at + *LIFE_MAX)
    }

    fn give(&self) {
        self.given_at.get_or_init(time);
    }
}

/// The time of the kernel's last tick. Cached names age by that clock, which can fall behind the true one.
pub(super) fn kernel_time() -> Duration {
    duration(clock_gettime(ClockId::MonotonicCoarse))
}

fn time() -> Duration {
    duration(clock_gettime(ClockId::Monotonic))
}

fn duration(time: Timespec) -> Duration {
    time.try_into().expect("these clocks are never negative")
}
