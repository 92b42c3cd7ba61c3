//! The calls that have waited for long to resolve their paths, and have yet to ask for their change.
//!
//! A `rename` sends lookups first, which may wait out an outage. Its own request does not say so, and would get a whole
//! deadline for its wait for a stalled mount.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tarn_fs::Began;
use tarn_linux::threads::{SystemCall, Thread};

use super::heading::Heading;
use super::table::{Effect, KernelLocks};
use crate::timing::{SLOW_PATH, SUCCESSION};

#[derive(Default)]
pub(super) struct SlowPaths {
    calls: Mutex<Vec<SlowCall>>,
    /// It spares every other request the lock.
    has_calls: AtomicBool,
}

pub(super) struct SlowCall {
    thread: Thread,
    call: SystemCall,
    began: Began,
    answered_at: Instant,
}

impl SlowPaths {
    /// Call this before the reply is sent to a `request` that has succeeded at this `age`.
    pub(super) async fn note_answer(&self, request: Heading, began: Began, age: Duration) {
        if age >= SLOW_PATH
            && matches!(began, Began::At(_))
            && request.locks == KernelLocks::OnPath
            && let Some(call) = request.thread.waiting_call().await.filter(SystemCall::is_known)
        {
            let (thread, answered_at) = (request.thread, Instant::now());
            self.calls.lock().push(SlowCall { thread, call, began, answered_at });
            self.has_calls.store(true, Ordering::Relaxed);
        }
    }

    /// The call that `request` may belong to, if it is of a kind that can wait for another mount's writes.
    pub(super) fn take(&self, request: Heading) -> Option<SlowCall> {
        if !self.has_calls.load(Ordering::Relaxed) {
            return None;
        }
        let mut calls = self.calls.lock();
        calls.retain(|it| it.answered_at.elapsed() <= SUCCESSION);
        self.has_calls.store(!calls.is_empty(), Ordering::Relaxed);
        let may_wait = matches!(
            request.effect,
            Effect::Moves | Effect::Links | Effect::SetsAttributes | Effect::SetsXattr
        );
        let position = calls.iter().position(|it| may_wait && it.thread == request.thread)?;
        Some(calls.remove(position))
    }
}

impl SlowCall {
    /// Has the running request count from this call's start, if its thread is seen to be still in that call.
    pub(super) async fn go_on(self) {
        if self.thread.waiting_call().await == Some(self.call) {
            self.began.make_current();
        }
    }
}
