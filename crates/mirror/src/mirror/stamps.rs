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

use tarn_fs::Stat;
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use super::Mirror;
use crate::copy::UnconditionalReply;
use crate::driver::Driver;
use crate::timing::{LOOK_INTERVAL, NEWS_PATIENCE};

impl<D: Driver> Mirror<D> {
    /// Call this before a program's LOOKUP or GETATTR is answered with `stat`.
    pub async fn settle_stamp_before(&self, node: NodeId, stat: &Stat, caller: Option<Thread>) {
        if self.nodes.unconditional(node, |it| it.is_news_to_stamped(&stat.attributes)) {
            // This is rare, and would make every request's future several times as large.
            Box::pin(self.settle_stamp(node, caller)).await;
        }
    }

    /// Call this last before any LOOKUP or GETATTR is answered with `stat`, once that has been noted as told.
    pub fn keep_stamp(&self, thread: Thread, node: NodeId, stat: &Stat) {
        if !self.nodes.unconditional(node, |it| it.may_have_stamp()) {
            return;
        }
        // A program's news has waited, so a stamp that is left is newer still. Our own calls cannot wait, since they
        // may be the very ones that look for it. But those pass no other file, as the replay for inotify does.
        let is_replayed = self.driver.own_call_of(thread).is_some_and(|sought| sought != node)
            && !self.nodes.is_directory(node);
        if is_replayed
            && self.nodes.unconditional(node, |it| it.is_news_to_stamped(&stat.attributes))
        {
            self.nodes.unconditional(node, |it| it.give_up_stamp());
        } else {
            self.driver.void_replies(node);
        }
    }

    /// Waits until no stamp is left to keep, and returns whether there was one.
    pub(super) async fn settle_stamp(&self, node: NodeId, caller: Option<Thread>) -> bool {
        let Some(reply) = self.nodes.unconditional(node, |it| it.stamped()) else { return false };
        if self.within(NEWS_PATIENCE, self.look_for_stamp(&reply, node, caller)).await != Some(true)
        {
            self.nodes.unconditional(node, |it| it.give_up_stamp());
        }
        true
    }

    /// Looks until the kernel is known to have taken `reply`. Returns false if its stamp cannot show that.
    pub(super) async fn look_for_stamp(
        &self,
        reply: &UnconditionalReply,
        node: NodeId,
        caller: Option<Thread>,
    ) -> bool {
        let stamp = || self.nodes.unconditional(node, |it| it.stamp_of(&reply.delivery.sending));
        while stamp().is_some() {
            let mut is_taken = self.is_taken(reply, node);
            if !is_taken && reply.delivery.is_sent() {
                let Some(seen) = self.driver.change_time(node, caller).await else { break };
                is_taken = stamp() == Some(seen);
            }
            match is_taken {
                true => self.accept(reply, node),
                false => self.driver.after(LOOK_INTERVAL).await,
            }
        }
        !self.awaits(reply, node)
    }
}
