//! Seeing for ourselves that the kernel has taken the reply to a SETATTR or a LINK.
//!
//! The other proofs are that the reply's caller has gone to sleep, which it may never do or we may not see, and that
//! the inode's lock has changed hands, which it cannot if the request that waits for the proof has it.
//!
//! But such a reply brings a new change time, its *stamp*, and `statx` shows the kernel's copy without any lock.
//! The stamp is proof as long as no other reply could have put it there, and is there to be seen as long as no
//! other has replaced it. So **a reply that only repeats a stamped one is voided, and one with news waits for the proof.**
//!
//! If another reply has shown a directory's new change time first, the stamp is a nanosecond later. No `stat` shows that,
//! since each has a reply of its own.

use std::time::Duration;

use tarn_fs::Stat;
use tokio::time::{sleep, timeout};

use super::{KernelCache, LOOK_INTERVAL};
use crate::dentry::NodeId;
use crate::nodes::UnconditionalReply;
use crate::threads::Thread;

/// How long news waits. The stamp is then given up, which leaves the other proofs.
const NEWS_PATIENCE: Duration = Duration::from_millis(250);

impl KernelCache {
    /// Call this before a program's LOOKUP or GETATTR is answered with `stat`.
    pub(crate) async fn settle_stamp_before(
        &'static self,
        node: NodeId,
        stat: &Stat,
        caller: Option<Thread>,
    ) {
        if self.nodes.copy(node, |copy| copy.is_news_to_stamped(&stat.attributes)) {
            // This is rare, and would make every request's future several times as large.
            Box::pin(self.settle_stamp(node, caller)).await;
        }
    }

    /// Call this last before any LOOKUP or GETATTR is answered with `stat`, once that has been noted as told.
    pub(crate) fn keep_stamp(&self, thread: Thread, node: NodeId, stat: &Stat) {
        if !self.nodes.copy(node, |copy| copy.may_have_stamp()) {
            return;
        }
        // A program's news has waited, so a stamp that is left is newer still. Our own calls cannot wait, since they
        // may be the very ones that look for it. But those pass no other file, as the replay for inotify does.
        let is_replayed = self.own_calls.node_of(thread).is_some_and(|sought| sought != node)
            && !self.nodes.is_directory(node);
        if is_replayed && self.nodes.copy(node, |copy| copy.is_news_to_stamped(&stat.attributes)) {
            self.nodes.copy(node, |copy| copy.give_up_stamp());
        } else {
            self.notifier.void_replies(node);
        }
    }

    /// Returns once no stamp is left to keep.
    pub(super) async fn settle_stamp(&'static self, node: NodeId, caller: Option<Thread>) {
        let Some(reply) = self.nodes.copy(node, |copy| copy.stamped_reply()) else { return };
        if timeout(NEWS_PATIENCE, self.look_for_stamp(&reply, node, caller)).await != Ok(true) {
            self.nodes.copy(node, |copy| copy.give_up_stamp());
        }
    }

    /// Looks until the kernel is known to have taken `reply`. Returns false if its stamp cannot show that.
    pub(super) async fn look_for_stamp(
        &'static self,
        reply: &UnconditionalReply,
        node: NodeId,
        caller: Option<Thread>,
    ) -> bool {
        let stamp = || self.nodes.copy(node, |copy| copy.stamp_of(reply));
        let is_awaited = || self.nodes.copy(node, |copy| copy.awaits(reply));
        while stamp().is_some() {
            let mut is_taken = self.is_taken(reply, node);
            if !is_taken && reply.is_sent() {
                let look = |target| self.own_calls.cached_change_time(target, caller);
                let Some(seen) = self.reach(node, self.target(node), caller, look).await else {
                    break;
                };
                is_taken = stamp() == Some(seen);
            }
            match is_taken {
                true => self.nodes.copy(node, |copy| copy.note_unconditional_taken(reply)),
                false => sleep(LOOK_INTERVAL).await,
            }
        }
        !is_awaited()
    }
}
