//! Seeking a receipt for an unconditional reply, when no request has brought one.

use std::future::pending;

use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use super::{Mirror, first};
use crate::copy::UnconditionalReply;
use crate::driver::{Action, Driver, HeldLock, Locking};
use crate::receipts::Receipt;
use crate::timing::LOOK_INTERVAL;

impl<D: Driver> Mirror<D> {
    /// Waits for proof that the kernel has taken `reply`, and records it. The proof is that its
    /// caller has run, that the lock which that caller held has changed hands, or its stamp.
    pub(super) async fn outlast(
        &self,
        reply: &UnconditionalReply,
        node: NodeId,
        caller: Option<Thread>,
    ) {
        let has_run = async {
            self.until(|| !self.awaits(reply, node) || self.is_taken(reply, node)).await;
            self.accept(reply, node);
        };
        let has_let_go = async {
            if reply.lock == node {
                // If this call gets the inode's lock, its request reaches us, and is a receipt.
                self.impose(node, caller).await;
                self.driver.after(LOOK_INTERVAL).await;
            } else {
                let locking = Locking { node: reply.lock, ..self.locking(node, caller) };
                self.driver.carry_out(Action::PassDirectoryLock(locking)).await;
                self.accept(reply, node);
            }
        };
        let shows_stamp = async {
            self.driver.after(LOOK_INTERVAL).await;
            if !self.look_for_stamp(reply, node, caller).await {
                pending().await
            }
        };
        first(has_run, first(has_let_go, shows_stamp)).await;
    }

    /// Records which unconditional replies the kernel is seen to have taken, since their callers have run.
    pub(super) fn look_for_receipts(&self, node: NodeId) {
        self.accept_if(node, |reply| self.is_taken(reply, node));
    }

    /// Keeps looking for proof that the lock's earlier holders have taken their replies, if `caller` has that
    /// lock now. No call of ours can get it then, and those threads may be queueing for it in a deep sleep.
    ///
    /// The caller's call alone is no proof, since it may be on a filesystem that is stacked on ours. But a thread
    /// that has had the reply to a SETATTR or a LINK takes the attributes in it before it next sleeps.
    pub(super) async fn follow_earlier_holders(&self, node: NodeId, caller: Thread) {
        self.driver.after(LOOK_INTERVAL).await;
        if self.driver.lock_held_by(caller).await != Some(HeldLock::Inode) {
            return;
        }
        loop {
            self.accept_if(node, |UnconditionalReply { lock, delivery, .. }| {
                *lock == node
                    && delivery.is_sent()
                    && self.nodes.observer.is_blocked(delivery.thread)
            });
            self.driver.after(LOOK_INTERVAL).await;
        }
    }

    /// Whether the caller of `reply` is seen to have run. Nothing can hold it up before it has taken the
    /// reply to a directory's SETATTR, so then any sleep will do, such as one for that directory's lock.
    ///
    /// A listing that has had the lock since shows that too. So no thread waits for one that has stalled.
    pub(super) fn is_taken(&self, reply: &UnconditionalReply, node: NodeId) -> bool {
        let never_blocks = reply.lock == node && self.nodes.is_directory(node);
        reply.delivery.is_sent()
            && self.nodes.copy(reply.lock, |copy| copy.last.listed > reply.locked_at)
            || reply.delivery.is_seen_taken(&*self.nodes.observer, never_blocks)
    }

    pub(super) async fn impose(&self, node: NodeId, caller: Option<Thread>) {
        self.driver.carry_out(Action::Impose(self.locking(node, caller))).await;
    }

    pub(super) fn awaits(&self, reply: &UnconditionalReply, node: NodeId) -> bool {
        self.nodes.unconditional(node, |it| it.awaits(&reply.delivery.sending))
    }

    pub(super) fn accept(&self, reply: &UnconditionalReply, node: NodeId) {
        self.nodes.accept(node, Receipt::Trace(&reply.delivery.sending));
    }

    fn accept_if(&self, node: NodeId, is_taken: impl Fn(&UnconditionalReply) -> bool) {
        // A look at a thread is slow, so it must not hold the lock on the nodes.
        let replies = self.nodes.unconditional(node, |it| it.all().to_vec());
        replies.iter().filter(|it| is_taken(it)).for_each(|reply| self.accept(reply, node));
    }
}
