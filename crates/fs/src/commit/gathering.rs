//! Serving all of a mount's waiting writers in one turn at a file that many mounts write (`journal/hot-files.md`).
//!
//! A commit gives the token up, and a turn costs several round trips. The kernel sends one write to a file at a time, so the
//! first writer's close would send all the others to the back of the queue.

use std::time::Duration;

use tokio::time::sleep;

use super::Commits;
use crate::Handle;

/// The kernel sends the next write well within this.
const LULL: Duration = Duration::from_millis(2);
const STEP: Duration = Duration::from_micros(500);
const GATHERING_MAX: Duration = Duration::from_millis(20);

impl Commits {
    /// Puts a close's commit off while another mount waits for the token, and other handles here are making their first writes.
    /// The caller must not be keeping writes out.
    pub async fn await_fellow_writers(&self, handle: Handle) {
        let Ok(open) = self.context.open.handle(handle) else { return };
        let (host, file) = (&self.context.host, &open.file);
        let is_expected = || {
            let (is_recalled, written_at) = {
                let staged = file.staged.lock();
                (staged.token.as_ref().is_some_and(|it| it.is_recalled()), staged.written_at())
            };
            is_recalled
                && written_at.is_some_and(|at| host.wall_clock_ns().abs_diff(at) < LULL.as_nanos())
                && (self.context.open.handles_of(file.ino).iter())
                    .any(|it| it.is_writable() && !it.may_have_written())
        };
        let began = host.now();
        while is_expected() && host.now() - began < GATHERING_MAX {
            Box::pin(sleep(STEP)).await;
        }
    }
}
