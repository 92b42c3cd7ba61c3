//! Which requests have already waited, in the kernel, behind one whose time has run out.
//!
//! The kernel holds a file's lock throughout an `fsync` or a `write`, a directory's throughout a change of
//! its names, and one for the whole mount throughout a move between directories. A call that needs the same
//! lock sends nothing until then, and its request does not say when it began. If each had a deadline of its
//! own, the tenth would wait ten times as long. So a request that arrives just after such a failure, and
//! could have been held up by it, shares its deadline. But no call is older than its thread, or than that
//! thread's last failure. Otherwise a script's commands would each fail the next, for the rest of the outage.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use fuse_abi::linux::fuse_opcode::*;
use parking_lot::Mutex;
use tarn_fs::{Began, Timing};

use super::request::Heading;
use crate::threads::Thread;

/// Long enough for the kernel to wake the next in line, on a busy machine.
const SUCCESSION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Queues {
    failures: Mutex<Failures>,
    /// Whether any failure is fresh. It spares every other request the lock.
    has_failures: AtomicBool,
}

/// The requests that an outage has failed.
#[derive(Default)]
struct Failures {
    /// Those that have only just failed, oldest first.
    fresh: VecDeque<(Instant, Heading)>,
    last_of: HashMap<Thread, Instant>,
}

impl Queues {
    /// Call this before the reply is sent.
    pub(super) fn note_failure(&self, request: Heading) {
        let (mut failures, now) = (self.failures.lock(), Instant::now());
        failures.fresh.push_back((now, request));
        failures.last_of.retain(|_, at| now - *at < Timing::OPERATION_DEADLINE);
        failures.last_of.insert(request.thread, now);
        self.has_failures.store(true, Ordering::Relaxed);
    }

    /// When the call that has sent `request` began, given its `arrival`.
    pub(super) fn start_of(&self, request: Heading, arrival: Began) -> Began {
        if !self.has_failures.load(Ordering::Relaxed) {
            return arrival;
        }
        let mut failures = self.failures.lock();
        while failures.fresh.pop_front_if(|(at, _)| at.elapsed() > SUCCESSION).is_some() {}
        self.has_failures.store(!failures.fresh.is_empty(), Ordering::Relaxed);
        if failures.fresh.iter().any(|(_, failed)| repeats(request, *failed)) {
            return Began::LONG_AGO;
        }
        if !failures.fresh.iter().any(|(_, failed)| may_have_awaited(request, *failed)) {
            return arrival;
        }
        let since_failure = failures.last_of.get(&request.thread).map(Instant::elapsed);
        drop(failures);
        // A close may be part of an `exec`, during which a look at its thread would wait for us.
        let age = || (request.kind != Ok(FUSE_FLUSH)).then(|| request.thread.age())?;
        since_failure.or_else(age).map_or(Began::LONG_AGO, |age| arrival.queued_for(age))
    }
}

/// Whether it is the kernel's second try within one call, and not its program's next call.
fn repeats(request: Heading, failed: Heading) -> bool {
    let subject = |it: Heading| (it.thread, it.node, it.kind, it.looked_up);
    subject(request) == subject(failed) && (request.fills_pages || request.looked_up.is_some())
}

fn may_have_awaited(request: Heading, failed: Heading) -> bool {
    request.thread != failed.thread
        && (request.node == failed.node || (follows_directory_lock(request) && is_on_path(failed)))
}

/// Whether it may be the first that a call sends after waiting for a directory's lock.
fn follows_directory_lock(request: Heading) -> bool {
    is_on_path(request)
        || matches!(request.kind, Ok(FUSE_READDIR | FUSE_READDIRPLUS | FUSE_FSYNCDIR))
}

/// Whether a call that holds directories' locks may send it. It does not say which those are.
fn is_on_path(request: Heading) -> bool {
    matches!(request.kind, Ok(FUSE_LOOKUP | FUSE_GETATTR | FUSE_RENAME | FUSE_RENAME2))
}
