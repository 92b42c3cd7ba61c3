//! Lets the kernel of a cached mount keep attributes, and ends their lives before they can be false (README.md).
//!
//! **It is the reply to a GETATTR that gives attributes a life**, but for `first_lookups.rs`. Its caller holds the inode, so a
//! notification either ends that life or has the reply discarded. And whatever a GETATTR waits for has been seen to by then.
//!
//! Each life is recorded first and checked afterwards. So a change either finds the record, or fails the check.

use std::time::Duration;

use futures::FutureExt;
use tarn_format::{Key, KeyRange, Kind};
use tarn_fs::Stat;
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use super::Mirror;
use crate::driver::Driver;
use crate::lives::Ender;
use crate::receipts::Unsent;
use crate::timing::ATTRIBUTE_LIFE;

/// For how long the kernel may keep what a reply shows. The reply must hold this until it has been sent.
#[derive(Default)]
pub struct Life(pub Duration, pub Option<Unsent>);

impl<D: Driver> Mirror<D> {
    /// The life of `stat` in the reply to a program's GETATTR of `node`. Call it last.
    ///
    /// It has none unless that `is_fit`. Whoever makes it unfit must then call [`Self::end_life`].
    pub fn give_life(
        &self,
        thread: Thread,
        node: NodeId,
        stat: &Stat,
        is_fit: impl FnOnce() -> bool,
    ) -> Life {
        let (Some(lives), observer) = (&self.nodes.lives, &*self.nodes.observer) else {
            return Life::default();
        };
        if !observer.can_see(thread) {
            return Life::default();
        }
        let (reply, unsent) = self.owed.expect(thread, observer);
        let news = self.nodes.copy(node, |copy| {
            copy.times.are_new.then(|| copy.times.brought_by.replace(reply.clone()))
        });
        if let Some(earlier) = news {
            let is_stored =
                earlier.inspect(|it| it.probe(observer)).is_some_and(|it| it.has_receipt());
            if !is_stored || !self.nodes.copy(node, |copy| copy.times.settle(&reply)) {
                return Life(Duration::ZERO, Some(unsent));
            }
        }
        let is_directory = stat.attributes.kind == Kind::Directory;
        let has_doubts = {
            let mut records = lives.records.lock();
            records.may_have_attributes = true;
            let record = records.by_node.entry((stat.ino, node)).or_default();
            record.attributes.get_or_insert_default().add(reply);
            if is_directory {
                record.names.get_or_insert_default();
            }
            record.has_doubts() || record.names.as_ref().is_some_and(|it| it.listing.is_doubtful())
        };
        let is_fit = !has_doubts && is_fit() && (!is_directory || self.are_names_confirmed(node));
        Life(if is_fit { self.life_of(stat) } else { Duration::ZERO }, Some(unsent))
    }

    pub(super) fn life_of(&self, stat: &Stat) -> Duration {
        // The kernel rounds a life up to whole ticks, and includes the last.
        let left = self.driver.lease_left_on(stat).unwrap_or_default();
        left.saturating_sub(3 * self.nodes.observer.tick()).min(ATTRIBUTE_LIFE)
    }

    /// Has the kernel ask before it next uses the attributes of `node`, or a name in it. It never waits.
    pub fn end_life(&self, node: NodeId) {
        self.end_with(|ender| {
            let ino = self.nodes.ino(node);
            ender.each(ino..=ino, |(_, id), record| ender.end(id, record));
        });
    }

    /// Does that for every node. Call it when the read lease has run out, since a life begins only when its reply is taken.
    pub fn end_all_lives(&self) {
        self.end_with(|ender| ender.end_all());
    }

    /// Call this as the value of `key` changes.
    pub fn void_key(&self, key: &Key) {
        self.end_with(|ender| ender.void_key(key));
    }

    /// Call this before the leases on `range` are given up.
    pub fn void_range(&self, range: &KeyRange) {
        self.end_with(|ender| ender.void_range(range));
    }

    /// Call this before they become shared.
    pub fn share_range(&self, range: &KeyRange) {
        self.end_with(|ender| ender.share_range(range));
    }

    /// The widest range around `range` whose leases the kernel would miss no more than that one's.
    pub fn gap_around(&self, range: &KeyRange) -> KeyRange {
        self.nodes.lives.as_ref().map_or(Key::everything(), |lives| lives.gap_around(range))
    }

    pub(super) fn end_with(&self, action: impl FnOnce(Ender<'_>)) {
        if let Some(lives) = &self.nodes.lives {
            let invalidate = &|node| self.driver.invalidate(node);
            action(Ender { lives, observer: &*self.nodes.observer, invalidate });
        }
    }

    /// Whether the names that have only a short life (`names.rs`) are true as long as no lease is given up.
    fn are_names_confirmed(&self, directory: NodeId) -> bool {
        self.nodes.confirmation(directory).is_none_or(|confirmed| {
            confirmed.is_some() && self.driver.tenure().now_or_never() == Some(Ok(confirmed))
        })
    }
}
