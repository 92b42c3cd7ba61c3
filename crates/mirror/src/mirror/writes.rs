//! Taking back a size that the kernel gives itself at the end of a `write` (see `copy/returning.rs`).

use tarn_format::Ino;
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use super::Mirror;
use crate::driver::{Action, Driver};
use crate::timing::{LOOK_INTERVAL, PASSING_PATIENCE};

/// The lock may be out of reach, and the next request that holds it then corrects the size.
const PASSES_MAX: u32 = 12;

impl<D: Driver> Mirror<D> {
    /// Call this last before `writer`'s WRITE, which ends at `end`, is answered. If that lies beyond `true_end`, or beyond
    /// the size that the kernel has been told, this returns the lesser of those.
    pub fn finish_write(&self, ino: Ino, writer: Thread, end: u64, true_end: u64) -> Option<u64> {
        let node = NodeId::from(ino);
        let size = self.nodes.copy(node, |copy| copy.begin_return((writer, node), end, true_end));
        if size.is_some() {
            self.follow_write(node, Some(writer));
        }
        size
    }

    /// Waits briefly for a `write` that is about to leave the kernel with too large a size. It may be waiting for the caller.
    pub(super) async fn outlast_overshoot(&self, node: NodeId, caller: Option<Thread>) {
        self.follow_write(node, caller);
        let has_returned = || !self.nodes.copy(node, |copy| copy.may_overshoot());
        self.within(PASSING_PATIENCE, self.until(has_returned)).await;
    }

    /// Catches up once that call has returned, unless a task is doing so already.
    fn follow_write(&self, node: NodeId, caller: Option<Thread>) {
        if !self.nodes.copy(node, |copy| copy.begin_following()) {
            return;
        }
        drop(self.detach(move |this| async move {
            for pass in 0..PASSES_MAX {
                this.driver.carry_out(Action::PassFileLock(this.locking(node, caller))).await;
                if !this.nodes.copy(node, |copy| copy.is_followed()) {
                    return this.start_catching_up(this.nodes.ino(node), None).await;
                }
                this.driver.after(LOOK_INTERVAL * (1 << pass)).await;
            }
        }));
    }
}
