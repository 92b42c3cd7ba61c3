//! Each processor has a *post*, which holds what its follower shares with the threads that pass it requests,
//! and with the escort that watches it.

use std::borrow::Cow;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64, fence};

use crossbeam_queue::SegQueue;
use rustix::thread::futex;

/// Copying a longer request would cost more than answering it from afar.
const FORWARDED_BYTES_MAX: usize = 8 << 10;

/// The states of a post. The futex that its follower sleeps on needs them to be numbers.
pub(super) mod state {
    /// The post has no thread, or one that is to end.
    pub(in crate::readers) const VACANT: u32 = 0;
    /// The escort is to start a thread for it.
    pub(in crate::readers) const WANTED: u32 = 1;
    pub(in crate::readers) const ASLEEP: u32 = 2;
    /// Its follower has been woken. It is given nothing until it runs, which shows that there is room for it.
    pub(in crate::readers) const SUMMONED: u32 = 3;
    /// Its follower is running, or is ready to as soon as the processor has nothing else to do.
    pub(in crate::readers) const AWAKE: u32 = 4;
    /// Its follower is back in the normal class, and is to finish what it has and go to sleep.
    pub(in crate::readers) const DISMISSED: u32 = 5;
}

/// The state of one processor's follower. None of it is ever locked, since a follower can be starved.
#[derive(Default)]
pub(super) struct Post {
    pub(super) processor: usize,
    pub(super) state: AtomicU32,
    pub(super) inbox: SegQueue<Vec<u8>>,
    /// How many requests the follower has taken.
    pub(super) taken: AtomicU64,
    /// The follower may be holding a request or a lock.
    pub(super) is_working: AtomicBool,
    /// The id of the follower's thread, set before that enters the idle class. Zero while there is none.
    pub(super) thread: AtomicI32,
    /// The escort has taken the follower out of the idle class since it last entered it.
    pub(super) is_restored: AtomicBool,
}

impl Post {
    pub(super) fn is_awake(&self) -> bool {
        self.state.load(SeqCst) == state::AWAKE
    }

    /// Whether something is waiting for its follower to run.
    pub(super) fn is_needed(&self) -> bool {
        self.is_working.load(Relaxed) || !self.inbox.is_empty()
    }

    /// Leaves `request` to this post's follower. Otherwise it returns a request to be answered at once,
    /// which is another one if that follower took this one before it went to sleep.
    pub(super) fn forward<'a>(&self, request: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        if request.len() > FORWARDED_BYTES_MAX || !self.is_awake() {
            return Some(request.into());
        }
        self.inbox.push(request.to_vec());
        // A follower looks at its inbox after it has said that it sleeps, so one of us sees the other.
        fence(SeqCst);
        if self.is_awake() { None } else { self.inbox.pop().map(Into::into) }
    }

    pub(super) fn change_state(&self, from: u32, to: u32) -> bool {
        let is_changed = self.state.compare_exchange(from, to, SeqCst, SeqCst).is_ok();
        if is_changed && from == state::ASLEEP {
            let _ = futex::wake(&self.state, futex::Flags::PRIVATE, 1);
        }
        is_changed
    }
}
