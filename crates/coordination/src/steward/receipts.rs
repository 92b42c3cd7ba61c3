//! Answering a mount's second copies from the task that reads its link.
//!
//! A call waits for that answer with its kernel's locks held, so it must not wait in the steward's one queue too
//! (`journal/fan-out.md`). A copy is put in that queue first, and is then ahead of whatever its maker's end, or its next
//! link, can bring. Only a seal for silence could overtake it, and so that waits for the copies that have been answered.

use std::sync::Arc;

use parking_lot::Mutex;

/// Shared by the steward and the task of one link.
#[derive(Clone, Default)]
pub(super) struct Receipts(Arc<Mutex<Counts>>);

#[derive(Default)]
struct Counts {
    are_stopped: bool,
    /// Whether only the deputy can answer (`forwarding.rs`).
    are_forwarded: bool,
    /// These count the link's messages of copies.
    queued: u64,
    answered: u64,
    taken_in: u64,
}

impl Receipts {
    /// Counts a message of copies that is about to be queued for the steward. Returns whether the link may then answer it.
    pub(super) fn note_queued(&self) -> bool {
        let counts = &mut *self.0.lock();
        counts.queued += 1;
        let may_answer = !counts.are_stopped && !counts.are_forwarded;
        if may_answer {
            counts.answered = counts.queued;
        }
        may_answer
    }

    pub(super) fn note_taken_in(&self) {
        self.0.lock().taken_in += 1;
    }

    /// Leaves further answers to the steward. Returns whether it has taken in all that the link has answered.
    pub(super) fn stop(&self) -> bool {
        let mut counts = self.0.lock();
        counts.are_stopped = true;
        counts.taken_in >= counts.answered
    }

    pub(super) fn are_forwarded(&self) -> bool {
        self.0.lock().are_forwarded
    }

    pub(super) fn set_forwarded(&self, are_forwarded: bool) {
        self.0.lock().are_forwarded = are_forwarded;
    }

    pub(super) fn resume(&self) {
        self.0.lock().are_stopped = false;
    }
}
