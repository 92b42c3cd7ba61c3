//! Answers each request on its caller's own processor.
//!
//! Most of a request's time goes on waking two idle processors, first the reader's and then the caller's.
//! Two threads that take turns on one processor wake none, and are about three times as quick. The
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

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::fence;
use std::thread;

use rustix::thread::{futex, gettid};

use super::escort::Escort;
use super::post::{Post, state};
use super::scheduling::{enter_idle_class_on, may_leave_idle_class, usable_processors};
use super::whereabouts::Whereabouts;
use super::{Ended, Readers, Server};
use crate::request::RawRequest;
use crate::threads::keep_files;

pub(super) struct Followers {
    /// Empty if this daemon may have no followers.
    pub(super) posts: Box<[Post]>,
    pub(super) escort: Escort,
    whereabouts: Whereabouts,
}

impl Followers {
    pub(super) fn new() -> Self {
        let may_follow = may_leave_idle_class();
        let processors = usable_processors().filter(|_| may_follow);
        let posts = processors.map(|processor| Post { processor, ..Post::default() }).collect();
        Self { posts, escort: Escort::default(), whereabouts: Whereabouts::new() }
    }

    pub(super) fn post_on(&self, processor: usize) -> Option<&Post> {
        let position = self.posts.binary_search_by_key(&processor, |post| post.processor);
        position.ok().map(|position| &self.posts[position])
    }

    /// Notes `request`, and gives the post on its caller's processor if that caller is worth following.
    pub(super) fn post_for(&self, request: &RawRequest<'_>) -> Option<&Post> {
        if self.posts.is_empty() || self.escort.is_resting() {
            return None;
        }
        let is_followed = |processor| {
            self.post_on(processor).is_some_and(|post| {
                matches!(post.state.load(SeqCst), state::SUMMONED | state::AWAKE)
            })
        };
        // `exec` closes files under a lock that reading a thread's `stat` takes on some kernels. The look
        // would then wait for the caller, and the caller for us.
        let may_look = !request.is_close();
        self.post_on(self.whereabouts.note_request(request.thread(), may_look, is_followed)?)
    }
}

impl<S: Server> Readers<S> {
    /// Has a follower ready for the next request from the processor of `post`.
    pub(super) fn summon(self: &Arc<Self>, post: &Post) {
        let change = |from, to| post.state.load(SeqCst) == from && post.change_state(from, to);
        if change(state::ASLEEP, state::SUMMONED) || change(state::VACANT, state::WANTED) {
            self.followers.escort.alert(self);
        }
    }

    /// The life of the thread of `post`.
    pub(super) fn follow(self: &Arc<Self>, post: &Post) {
        let (_entered, mut buffer) = (self.runtime.enter(), Vec::new());
        keep_files();
        post.thread.store(gettid().as_raw_pid(), SeqCst);
        post.is_restored.store(true, SeqCst);
        loop {
            match post.state.load(SeqCst) {
                state::ASLEEP => {
                    _ = futex::wait(&post.state, futex::Flags::PRIVATE, state::ASLEEP, None)
                }
                state::SUMMONED => {
                    if post.is_restored.swap(false, SeqCst) {
                        enter_idle_class_on(post.processor);
                    }
                    post.change_state(state::SUMMONED, state::AWAKE);
                }
                state::AWAKE | state::DISMISSED => {
                    // The readers find out for themselves that the connection has ended.
                    let _ = self.serve_at(post, &mut buffer);
                    self.lie_down(post);
                }
                _ => return,
            }
        }
    }

    /// Returns when there is nothing to do.
    fn serve_at(self: &Arc<Self>, post: &Post, buffer: &mut Vec<u8>) -> Result<(), Ended> {
        let mut has_yielded = false;
        loop {
            post.is_working.store(true, Relaxed);
            let is_idle = || post.is_working.store(false, Relaxed);
            if let Some(request) = post.inbox.pop() {
                post.taken.fetch_add(1, Relaxed);
                self.answer(&request, is_idle);
            } else if post.is_awake() && self.receive(buffer)? {
                post.taken.fetch_add(1, Relaxed);
                self.route(buffer, Some(post), is_idle);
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

    fn lie_down(self: &Arc<Self>, post: &Post) {
        let is_other_awake = |other: &Post| other.processor != post.processor && other.is_awake();
        if !self.followers.posts.iter().any(is_other_awake) {
            self.pool.lock().set_paused(false, self.device());
        }
        post.is_working.store(false, Relaxed);
        post.state.store(state::ASLEEP, SeqCst);
        fence(SeqCst);
        if !post.inbox.is_empty() {
            self.summon(post);
        }
    }
}
