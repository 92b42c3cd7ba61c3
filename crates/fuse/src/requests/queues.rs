//! Which requests have already waited, in the kernel, behind one whose time has run out.
//!
//! The kernel holds a file's lock throughout an `fsync` or a `write`, a directory's throughout a change of
//! its names, and one for the whole mount throughout a move between directories. A call that needs the same
//! lock sends nothing until then, and its request does not say when it began. If each had a deadline of its
//! own, the tenth would wait ten times as long. So a request that arrives just after such a failure, and
//! could have been held up by it, shares its deadline.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use fuse_abi::linux::fuse_opcode::*;
use parking_lot::Mutex;

use super::request::Heading;

/// Long enough for the kernel to wake the next in line, on a busy machine.
const SUCCESSION: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Queues {
    /// The requests that an outage has just failed, oldest first.
    failures: Mutex<VecDeque<(Instant, Heading)>>,
    /// Spares every other request the lock.
    has_failures: AtomicBool,
}

impl Queues {
    /// Call this before the reply is sent.
    pub(super) fn note_failure(&self, request: Heading) {
        let mut failures = self.failures.lock();
        failures.push_back((Instant::now(), request));
        self.has_failures.store(true, Ordering::Relaxed);
    }

    pub(super) fn follows_failure(&self, request: Heading) -> bool {
        if !self.has_failures.load(Ordering::Relaxed) {
            return false;
        }
        let mut failures = self.failures.lock();
        while failures.pop_front_if(|(at, _)| at.elapsed() > SUCCESSION).is_some() {}
        self.has_failures.store(!failures.is_empty(), Ordering::Relaxed);
        failures.iter().any(|(_, failed)| may_have_awaited(request, *failed))
    }
}

fn may_have_awaited(request: Heading, failed: Heading) -> bool {
    match request.thread == failed.thread {
        // This is the program's next call, unless the kernel is trying again within the same one.
        true => {
            (request.node, request.kind) == (failed.node, failed.kind)
                && (request.fills_pages || request.kind == Ok(FUSE_LOOKUP))
        }
        false => request.node == failed.node || (is_on_path(request) && is_on_path(failed)),
    }
}

/// Whether a call that holds directories' locks may send it. It does not say which those are.
fn is_on_path(request: Heading) -> bool {
    matches!(request.kind, Ok(FUSE_LOOKUP | FUSE_GETATTR | FUSE_RENAME | FUSE_RENAME2))
}
