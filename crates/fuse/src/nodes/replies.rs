//! What replies have told the kernel of each inode, and in which order.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tarn_format::{Ino, Kind};
use tarn_fs::Stat;

use super::{Node, Nodes, Unsent};
use crate::dentry::NodeId;

/// A moment in the order of replies.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReplyMark(u64);

impl Nodes {
    pub(crate) fn mark(&self) -> ReplyMark {
        ReplyMark(self.clock.load(Ordering::SeqCst))
    }

    /// Notes a reply that carries attributes. Returns the number of the change that it shows.
    pub(crate) fn tell(&self, id: NodeId, stat: &Stat) -> u64 {
        self.with(id, |node| self.note(node, stat))
    }

    /// Like [`Self::tell`], for attributes that were read after `mark`.
    pub(crate) fn tell_since(&self, id: NodeId, stat: &Stat, mark: ReplyMark) -> u64 {
        self.with(id, |node| self.note_since(node, stat, mark))
    }

    /// Notes that a WRITE has been staged, or has failed.
    pub(crate) fn end_write(&self, ino: Ino, has_failed: bool) {
        self.with(ino, |node| {
            node.last_written = self.next_mark();
            node.copy.end_write(has_failed);
        });
    }

    /// Notes a store to a page that ends at `end`, which the kernel's size must have reached.
    pub(crate) fn note_stored_to(&self, ino: Ino, end: u64) {
        self.with(ino, |node| {
            node.last_proved = self.next_mark();
            node.copy.note_size_reached(end);
        });
    }

    /// Notes that the kernel's copy was seen to have a reply from after `change`.
    pub(crate) fn note_taken(&self, id: NodeId, change: u64) {
        self.with(id, |node| {
            node.last_proved = self.next_mark();
            node.copy.note_taken(change);
        });
    }

    /// Like [`Self::tell`], for a reply that has been registered as unconditional.
    pub(crate) fn tell_by(&self, id: NodeId, unsent: &Unsent, stat: &Stat) {
        self.with(id, |node| self.note_by(id, node, unsent, stat));
    }

    /// Like [`Self::tell_by`], for attributes that were read after `mark`. Returns true instead if a larger
    /// size has been told since, which the kernel may have by now.
    pub(crate) fn tell_by_unless_outgrown(
        &self,
        id: NodeId,
        unsent: &Unsent,
        stat: &Stat,
        mark: ReplyMark,
    ) -> bool {
        self.with(id, |node| {
            let is_outgrown = node.last_told > mark && node.copy.size_told() > stat.attributes.size;
            if !is_outgrown {
                self.note_by(id, node, unsent, stat);
            }
            is_outgrown
        })
    }

    /// Notes an open with `O_TRUNC`, after which the kernel sets its size to zero by itself.
    pub(crate) fn note_emptied(&self, ino: Ino) {
        self.with(ino, |node| {
            node.copy.resize(|_| 0);
            node.last_imposed = self.next_mark();
        });
    }

    /// Notes that a notification is about to give the kernel the size in `stat`, which was read after `mark`.
    /// Returns a token to hold until it has, or `None` if a reply may be about to impose a smaller size.
    pub(crate) fn begin_raising(&self, stat: &Stat, mark: ReplyMark) -> Option<Arc<()>> {
        self.with(stat.ino, |node| {
            if node.last_imposed > mark || node.copy.may_be_set_below(stat.attributes.size) {
                return None;
            }
            let raising = node.open.as_ref()?.raising.clone();
            self.note_since(node, stat, mark);
            Some(raising)
        })
    }

    pub(crate) fn is_being_raised(&self, ino: Ino) -> bool {
        self.with(ino, |node| {
            node.open.as_ref().is_some_and(|it| Arc::strong_count(&it.raising) > 1)
        })
    }

    pub(super) fn next_mark(&self) -> ReplyMark {
        ReplyMark(self.clock.fetch_add(1, Ordering::SeqCst) + 1)
    }

    pub(super) fn name(&self, node: &mut Node, stat: &Stat, mark: ReplyMark) -> bool {
        node.lookups += 1;
        node.position.replies = node.position.replies.wrapping_add(1);
        let (is_overtaken, changes) = (node.last_told > mark, node.copy.changes());
        self.note_since(node, stat, mark) > changes && is_overtaken
    }

    /// Like [`Self::note`], for attributes that were read after `mark`. A WRITE that has been staged
    /// since has not made the file any shorter, and the kernel raises its size for that one by itself.
    fn note_since(&self, node: &mut Node, stat: &Stat, mark: ReplyMark) -> u64 {
        let mut stat = stat.clone();
        if node.last_written > mark && node.version_told == Some(stat.attributes.version) {
            stat.attributes.size = stat.attributes.size.max(node.copy.size_told());
        }
        node.note_reply_since(mark, |node| self.note(node, &stat))
    }

    fn note_by(&self, id: NodeId, node: &mut Node, unsent: &Unsent, stat: &Stat) {
        self.note(node, stat);
        node.copy.note_told_by(unsent);
        node.copy.stamp(unsent, id, &stat.attributes);
        node.last_imposed = node.last_told;
    }

    fn note(&self, node: &mut Node, stat: &Stat) -> u64 {
        node.last_told = self.next_mark();
        node.is_directory = stat.attributes.kind == Kind::Directory;
        node.is_fifo = stat.attributes.kind == Kind::Fifo;
        if node.version_told.replace(stat.attributes.version) == Some(stat.attributes.version) {
            node.copy.note_staged_size(stat.attributes.size);
        }
        node.note_change(&stat.attributes);
        node.copy.tell((&stat.attributes).into())
    }
}

impl Node {
    /// Runs `note` for a reply that was computed after `mark`. If the kernel has had a WRITE or a newer
    /// size since, it takes no smaller one from that reply. Believing otherwise would lose stores,
    /// since zeros beyond its size count as none.
    pub(super) fn note_reply_since<T>(
        &mut self,
        mark: ReplyMark,
        note: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let is_overtaken = self.last_written.max(self.last_proved) > mark || self.copy.is_writing();
        let least_size = self.copy.least_size();
        let outcome = note(self);
        if is_overtaken {
            self.copy.note_size_reached(least_size);
        }
        outcome
    }
}
