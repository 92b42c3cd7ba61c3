//! Answers each request on its caller's own processor.
//!
//! Most of a request's time goes on waking two idle processors, first the reader's and then the caller's.
//! Two threads that take turns on one processor wake none, and are three to five times as quick. The
//! scheduler leaves a woken caller beside a running thread only if that thread is in the idle class
//! (`SCHED_IDLE`). So each processor with a busy caller gets a *follower*, which is pinned there in that
//! class. Its reply hands the processor straight to the caller. When the caller next waits, the follower
//! carries on, and finds the request in the kernel's queue. Nobody sleeps, and nobody spins.
//!
//! The kernel has one queue for all processors. A thread that draws another processor's request from it
//! puts that in the right follower's inbox, which needs no wake-up either.
//!
//! Any other thread can starve an idle one, even while it holds the mount's lock. So the `escort` watches
//! the followers for as long as one is awake.

use std::borrow::Cow;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64, fence};
use std::thread;

use crossbeam_queue::SegQueue;
use rustix::thread::{futex, gettid};

use super::escort::Escort;
use super::scheduling::{enter_idle_class_on, may_leave_idle_class, usable_processors};
use super::whereabouts::Whereabouts;
use super::{Ended, Readers};
use crate::requests::Request;

/// Copying a longer request would cost more than answering it from afar.
const FORWARDED_BYTES_MAX: usize = 8 << 10;

/// The states of a post. The futex that its follower sleeps on needs them to be numbers.
pub(super) mod state {
    /// It has no thread, or one that is to end.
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

pub(super) struct Followers {
    /// Empty if this daemon may have no followers.
    pub(super) posts: Box<[Post]>,
    pub(super) escort: Escort,
    whereabouts: Whereabouts,
}

/// One processor's follower, as the other threads see it. None of this is ever locked.
#[derive(Default)]
pub(super) struct Post {
    processor: usize,
    pub(super) state: AtomicU32,
    inbox: SegQueue<Vec<u8>>,
    /// How many requests it has taken.
    pub(super) taken: AtomicU64,
    /// It may be holding a request or a lock.
    is_working: AtomicBool,
    /// Its thread's id, from before that enters the idle class. Zero while it has no thread.
    pub(super) thread: AtomicI32,
    /// The escort has taken it out of the idle class since it last entered that.
    pub(super) is_restored: AtomicBool,
}

impl Followers {
    pub(super) fn new() -> Self {
        let may_follow = may_leave_idle_class();
        let processors = usable_processors().filter(|_| may_follow);
        let posts = processors.map(|processor| Post { processor, ..Post::default() }).collect();
        Self { posts, escort: Escort::default(), whereabouts: Whereabouts::new() }
    }

    /// Notes `request`, and gives the post on its caller's processor if that caller is worth following.
    pub(super) fn post_for(&self, request: &Request<'_>) -> Option<&Post> {
        if self.posts.is_empty() || self.escort.is_resting() {
            return None;
        }
        let post_on = |processor| {
            let position = self.posts.binary_search_by_key(&processor, |post| post.processor);
            position.ok().map(|position| &self.posts[position])
        };
        let is_followed = |processor| {
            post_on(processor).is_some_and(|post| {
                matches!(post.state.load(SeqCst), state::SUMMONED | state::AWAKE)
            })
        };
        // `exec` closes files under a lock that reading a thread's `stat` takes on some kernels. The look
        // would then wait for the caller, and the caller for us.
        let may_look = !request.is_close();
        post_on(self.whereabouts.note_request(request.caller().thread, may_look, is_followed)?)
    }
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

    /// Has a follower ready for the next request from this processor.
    pub(super) fn summon(&self, readers: &'static Readers) {
        let change = |from, to| self.state.load(SeqCst) == from && self.change_state(from, to);
        if change(state::ASLEEP, state::SUMMONED) || change(state::VACANT, state::WANTED) {
            readers.followers.escort.alert(readers);
        }
    }

    pub(super) fn change_state(&self, from: u32, to: u32) -> bool {
        let is_changed = self.state.compare_exchange(from, to, SeqCst, SeqCst).is_ok();
        if is_changed && from == state::ASLEEP {
            let _ = futex::wake(&self.state, futex::Flags::PRIVATE, 1);
        }
        is_changed
    }

    /// The life of this post's thread.
    pub(super) fn follow(&self, readers: &'static Readers) {
        let (_entered, mut buffer) = (readers.dispatcher.enter(), Vec::new());
        self.thread.store(gettid().as_raw_pid(), SeqCst);
        self.is_restored.store(true, SeqCst);
        loop {
            match self.state.load(SeqCst) {
                state::ASLEEP => {
                    _ = futex::wait(&self.state, futex::Flags::PRIVATE, state::ASLEEP, None)
                }
                state::SUMMONED => {
                    if self.is_restored.swap(false, SeqCst) {
                        enter_idle_class_on(self.processor);
                    }
                    self.change_state(state::SUMMONED, state::AWAKE);
                }
                state::AWAKE | state::DISMISSED => {
                    // The readers find out for themselves that the connection has ended.
                    let _ = self.serve(readers, &mut buffer);
                    self.lie_down(readers);
                }
                _ => return,
            }
        }
    }

    /// Returns when there is nothing to do.
    fn serve(&self, readers: &'static Readers, buffer: &mut Vec<u8>) -> Result<(), Ended> {
        let mut has_yielded = false;
        loop {
            self.is_working.store(true, Relaxed);
            let is_idle = || self.is_working.store(false, Relaxed);
            if let Some(request) = self.inbox.pop() {
                self.taken.fetch_add(1, Relaxed);
                readers.answer(&request, is_idle);
            } else if self.is_awake() && readers.receive(buffer)? {
                self.taken.fetch_add(1, Relaxed);
                readers.route(buffer, Some(self), is_idle);
            } else if std::mem::replace(&mut has_yielded, true) {
                return Ok(());
            } else {
                // A caller in another scheduling group is queued here without taking the processor from us.
                is_idle();
                thread::yield_now();
                continue;
            }
            has_yielded = false;
        }
    }

    fn lie_down(&self, readers: &'static Readers) {
        let is_other_awake = |post: &Post| post.processor != self.processor && post.is_awake();
        if !readers.followers.posts.iter().any(is_other_awake) {
            readers.pool.lock().set_paused(false, readers.dispatcher);
        }
        self.is_working.store(false, Relaxed);
        self.state.store(state::ASLEEP, SeqCst);
        fence(SeqCst);
        if !self.inbox.is_empty() {
            self.summon(readers);
        }
    }
}
