//! Lets the LOOKUP that makes a file's inode give its attributes a life, which spares a cold mount a GETATTR for each file.
//!
//! A notification is lost if the kernel has yet to make that inode. The lease goes all the same, and the reply counts as
//! *late*. **Every other reply then waits until it has been taken and invalidated**, so that no program can learn of
//! a change and then be shown what is older. That takes only the time until its caller runs.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tarn_fs::Stat;
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use super::Mirror;
use crate::driver::Driver;
use crate::lives::Late;

impl<D: Driver> Mirror<D> {
    /// The life of `stat` in the reply to a program's LOOKUP, whose name has been given one. Call it last.
    ///
    /// Such a reply must then be sent without waiting for anything, [`Self::outlast_late_replies`] included.
    pub fn give_first_life(
        &self,
        thread: Thread,
        node: NodeId,
        stat: &Stat,
        is_fit: impl FnOnce() -> bool,
    ) -> Duration {
        let is_first = self.nodes.with(node, |it| it.lookups == 1 && !it.copy.times.are_new);
        let (Some(lives), Some(reply), true) =
            (&self.nodes.lives, self.owed.last_of(thread), is_first)
        else {
            return Duration::ZERO;
        };
        {
            let mut records = lives.records.lock();
            if lives.has_late.load(SeqCst) {
                return Duration::ZERO;
            }
            records.may_have_attributes = true;
            let record = records.by_node.entry((stat.ino, node)).or_default();
            record.attributes.get_or_insert_default().add_first(reply.clone());
        }
        let life = if is_fit() { self.life_of(stat) } else { Duration::ZERO };
        if life.is_zero() {
            // It is going to wait like any other, and so must not be waited for.
            let mut records = lives.records.lock();
            let record = records.by_node.get_mut(&(stat.ino, node));
            record.and_then(|it| it.attributes.as_mut()).map(|it| it.first.take());
            lives.forget_late(&reply);
        }
        life
    }

    /// Whether any reply is late.
    pub fn has_late_replies(&self) -> bool {
        self.nodes.lives.as_ref().is_some_and(|lives| lives.has_late.load(SeqCst))
    }

    /// Returns once none of those that are late now can leave the kernel with a life.
    pub async fn outlast_late_replies(&self) {
        let Some(lives) = &self.nodes.lives else { return };
        let late = lives.late.lock().clone();
        for Late { node, reply } in late {
            let is_over = || {
                reply.probe_closely(&*self.nodes.observer);
                // In this order. With no record, the inode has been made and evicted again.
                let is_taken = reply.has_receipt() || !self.nodes.has(node);
                let is_late = lives.late.lock().iter().any(|it| Arc::ptr_eq(&it.reply, &reply));
                !is_late || self.driver.invalidate(node) || is_taken
            };
            self.until(is_over).await;
            lives.forget_late(&reply);
        }
    }
}
