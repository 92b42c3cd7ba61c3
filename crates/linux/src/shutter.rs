//! Keeping threads out of the device, so that the daemon can end without failing a call.
//!
//! The kernel faults no page in for a thread whose process is ending. If that thread is reading a request, or writing
//! a reply, the copy then fails. The kernel ends the request with EIO, and so has nothing to send an heir.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread::sleep;
use std::time::Duration;

const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// The kernel can block a reply until another request has been answered, which only opening again allows.
const LOOKS_MAX: usize = 50;

#[derive(Default)]
pub(crate) struct Shutter {
    is_shut: AtomicBool,
    passing: AtomicUsize,
}

impl Shutter {
    /// Runs `transfer`, once the shutter is open.
    pub(crate) fn pass<T>(&self, transfer: impl FnOnce() -> T) -> T {
        self.passing.fetch_add(1, SeqCst);
        while self.is_shut.load(SeqCst) {
            self.passing.fetch_sub(1, SeqCst);
            sleep(LOOK_INTERVAL);
            self.passing.fetch_add(1, SeqCst);
        }
        let outcome = transfer();
        self.passing.fetch_sub(1, SeqCst);
        outcome
    }

    /// Returns whether the transfers that were under way have ended. It blocks, since the runtime's threads may be
    /// among those that wait to pass.
    pub(crate) fn shut(&self) -> bool {
        self.is_shut.store(true, SeqCst);
        for _ in 0..LOOKS_MAX {
            if self.passing.load(SeqCst) == 0 {
                return true;
            }
            sleep(LOOK_INTERVAL);
        }
        false
    }

    pub(crate) fn open(&self) {
        self.is_shut.store(false, SeqCst);
    }
}
