//! The last steps before a reply with attributes is sent.

use tarn_fs::{Result, Stat};
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use super::Mirror;
use crate::copy::KernelCopy;
use crate::driver::Driver;
use crate::links::Overtaking;
use crate::order::ReplyMark;
use crate::receipts::Unsent;

impl<D: Driver> Mirror<D> {
    /// Readies `stat` for the reply to `thread`'s LOOKUP, once `node` has been introduced. The reply must hold the result.
    pub fn finish_lookup(
        &self,
        thread: Thread,
        node: NodeId,
        stat: &mut Stat,
        is_contradicted: bool,
    ) -> Unsent {
        if is_contradicted {
            // A reply that overtook this one showed other attributes. Its caller is already
            // running, and must not meet the older ones, so the kernel is told to discard them.
            self.driver.void_replies(node);
        }
        self.keep_size_for_setattr(stat.ino, stat.attributes.size);
        self.keep_size_for_appends(stat.ino, stat.attributes.size);
        self.keep_stamp(thread, node, stat);
        match self.nodes.overtaking(thread, stat) {
            // No `stat` shows this count.
            Some(Overtaking::AddLink) => stat.attributes.links += 1,
            Some(Overtaking::Discard) => self.driver.void_replies(node),
            None => {}
        }
        self.nodes.begin_lookup(node, thread, &stat.attributes)
    }

    /// Call this last before a program's GETATTR is answered with `stat`.
    pub fn finish_getattr(&self, thread: Thread, node: NodeId, stat: &Stat) {
        if self.nodes.overtaking(thread, stat).is_some() {
            self.driver.void_replies(node);
        }
    }

    /// Answers a GETATTR from one of the daemon's own threads. Catching up relies on those, so it cannot wait for that.
    pub async fn answer_own_getattr(&self, thread: Thread, node: NodeId) -> Result<Stat> {
        self.nodes.allow_for_eviction(node, Some(thread));
        // Requests that began after this one rely on its reply too, so that must be no older than theirs.
        let mut stat = loop {
            let mark = self.nodes.mark();
            let stat = self.driver.stat(self.nodes.ino(node)).await?;
            if !self.nodes.tell_since(node, &stat, mark).is_contradicted {
                break stat;
            }
        };
        self.drop_outgrown_pages(&stat).await;
        self.keep_size_for_setattr(stat.ino, stat.attributes.size);
        self.keep_size_for_appends(stat.ino, stat.attributes.size);
        self.keep_stamp(thread, node, &stat);
        stat.attributes.links +=
            u32::from(self.nodes.overtaking(thread, &stat) == Some(Overtaking::AddLink));
        Ok(stat)
    }

    /// Returns the attributes for the SETATTR's reply that holds `unsent`: `stat`, which was read after `mark`,
    /// unless the file has been seen to grow since. The kernel would take the old size for a truncation.
    pub async fn finish_setattr(
        &self,
        node: NodeId,
        unsent: &Unsent,
        mut stat: Stat,
        mut mark: ReplyMark,
    ) -> Stat {
        loop {
            let is_outgrown = |copy: &KernelCopy| {
                copy.last.told > mark && copy.size_told() > stat.attributes.size
            };
            if !self.nodes.tell_by_unless(node, unsent, &stat, is_outgrown) {
                break;
            }
            mark = self.nodes.mark();
            let Ok(later) = Box::pin(self.driver.stat(stat.ino)).await else {
                // The change has been made, so the call must succeed.
                self.nodes.tell_by(node, unsent, &stat);
                break;
            };
            stat = later;
        }
        if let Some(stamp) = self.nodes.unconditional(node, |it| it.stamp_of(&unsent.watch())) {
            stat.attributes.changed = stamp;
        }
        self.outlast_raising(stat.ino).await;
        self.nodes.copy(node, KernelCopy::set);
        stat
    }
}
