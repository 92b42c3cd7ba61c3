//! What is known of the kernel's own copy of an inode's mode, owner and size.
//!
//! `stat` shows our reply, but permissions, `lseek` and mappings go by that copy. Replies reach it
//! when their callers next run, so in any order, and by two rules:
//!
//! - The reply to a LOOKUP or a GETATTR is discarded if anything has touched the inode since it was
//!   asked for. So an old reply can keep a new one out, but once a new one is in, older ones are void.
//! - Any other is an *unconditional reply*, which is taken however late. Its caller holds a lock until then.
//!
//! We number the changes to those attributes in the order in which our replies show them, and record the
//! latest that the kernel is known to have taken.

mod facts;
mod former;
mod former_sizes;
mod lookups;
mod returning;
mod unconditional;

use std::sync::{Arc, Weak};

use futures_intrusive::sync::Mutex;
use minicbor::{Decode, Encode};
use tarn_format::{Attributes, Time};
use tarn_fs::Stat;
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use self::facts::Facts;
use self::former::Former;
pub use self::former::Protection;
use self::former_sizes::FormerSizes;
use self::lookups::Lookups;
use self::returning::Returning;
pub(crate) use self::unconditional::{UnconditionalReply, Unconditionals};
use crate::order::ReplyMark;
use crate::receipts::{Delivery, Receipt, Unsent};

const SET_ID_BITS: u16 = 0o6000;

/// The record of one inode's attributes in the kernel.
#[derive(Default)]
pub struct KernelCopy {
    /// What the copy will hold once it has the latest change.
    told: Option<Facts>,
    /// The version of the bytes in the last reply.
    version_told: Option<u64>,
    /// The latest change time that any reply has shown.
    latest_change_time: Time,
    /// The count of links that came with that, less any that the kernel takes off by itself.
    pub(crate) links_told: u32,
    pub(crate) changes: u64,
    /// The copy has this change or a later one, and only an unconditional reply could undo that.
    taken: u64,
    pub(crate) last: Marks,
    pub(crate) unconditional: Unconditionals,
    pub(crate) lookups: Lookups,
    /// What else the kernel may have gone by, in checking a call that holds the inode's lock.
    former: Former,
    former_sizes: FormerSizes,
    /// The copy's size is no less than this, whichever change it has.
    least_size: u64,
    /// Where the WRITE that is being staged ends.
    writing_to: Option<u64>,
    returning: Option<Box<Returning>>,
    /// The last change that such a call's end has counted as.
    pub(crate) last_overshoot: u64,
    /// Shared by the notifications that are raising the size, with the largest size that any of them brings.
    raising: (Weak<()>, u64),
    /// What a CREATE showed its caller, whose `open` has yet to ask again for the kernel's check of permissions.
    created: Option<Box<(Thread, Stat)>>,
    /// Held by the request that is bringing the copy up to date.
    turn: Option<Arc<Mutex<()>>>,
}

/// What an heir knows of a copy.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct CopyRecord {
    #[n(0)] told: Facts,
    #[n(1)] is_taken: bool,
    #[n(2)] least_size: u64,
}

impl From<CopyRecord> for KernelCopy {
    fn from(CopyRecord { told, is_taken, least_size }: CopyRecord) -> Self {
        Self { told: Some(told), changes: (!is_taken).into(), least_size, ..Self::default() }
    }
}

/// Where a reply stands among the others.
#[derive(Default)]
pub(crate) struct Told {
    pub(crate) change: u64,
    /// One that has overtaken it showed other attributes, which may be the newer ones.
    pub(crate) is_contradicted: bool,
    /// A notification that is under way may leave the kernel with a larger size.
    pub(crate) is_overshot: bool,
}

/// When each of these last happened.
#[derive(Default)]
pub(crate) struct Marks {
    pub(crate) told: ReplyMark,
    /// A reply differed from one that had overtaken it, so that the last to be told may not be the newest.
    contradicted: ReplyMark,
    /// A WRITE was staged.
    written: ReplyMark,
    /// The kernel proved its size, by taking a reply or by a store to a page.
    proved: ReplyMark,
    /// An unconditional reply was computed, or an open emptied the file.
    pub(crate) imposed: ReplyMark,
    /// A listing had the directory's lock.
    pub(crate) listed: ReplyMark,
}

/// What replies tell.
impl KernelCopy {
    /// Records a reply that shows `attributes`, and returns the number of their change.
    pub(crate) fn tell(&mut self, attributes: &Attributes, now: ReplyMark) -> u64 {
        let &Attributes { version, size, .. } = attributes;
        self.last.told = now;
        // The size that the WRITE under way gives the file is no change that the kernel must be brought to
        // take. It takes that by itself when the call ends, and may take nothing before then.
        if self.version_told.replace(version) == Some(version) && self.writing_to == Some(size) {
            self.resize(|old| old.max(size));
        }
        self.tell_links(attributes);
        self.tell_facts(attributes.into())
    }

    /// Like [`Self::tell`], for attributes that were read after `mark`. A WRITE that has been staged
    /// since has not made the file any shorter, and the kernel raises its size for that one by itself.
    pub(crate) fn tell_since(
        &mut self,
        attributes: &Attributes,
        mark: ReplyMark,
        now: ReplyMark,
    ) -> Told {
        let (was_overtaken, changes) = (self.last.told > mark, self.changes);
        let mut attributes = attributes.clone();
        if self.last.written > mark && self.version_told == Some(attributes.version) {
            attributes.size = attributes.size.max(self.size_told());
        }
        let change = self.reply_since(mark, |copy| copy.tell(&attributes, now));
        if was_overtaken && change > changes {
            self.last.contradicted = now;
        }
        Told {
            change,
            is_overshot: self.is_being_raised_beyond(attributes.size),
            is_contradicted: self.last.contradicted > mark,
        }
    }

    /// Like [`Self::tell`], for the unconditional reply about `node` that holds `unsent`.
    pub(crate) fn tell_by(
        &mut self,
        unsent: &Unsent,
        node: NodeId,
        attributes: &Attributes,
        now: ReplyMark,
    ) {
        let change = self.tell(attributes, now);
        self.unconditional.compute(&unsent.watch(), node, change, attributes);
        self.last.imposed = now;
    }

    /// Records that the kernel is to have the change time and the count of links in `attributes`.
    pub(crate) fn tell_links(&mut self, attributes: &Attributes) {
        if attributes.changed > self.latest_change_time {
            (self.latest_change_time, self.links_told) = (attributes.changed, attributes.links);
        }
    }

    fn tell_facts(&mut self, facts: Facts) -> u64 {
        self.returning.iter_mut().for_each(|write| write.overshoots |= facts.size < write.end);
        self.least_size = self.told.map_or(facts.size, |_| self.least_size().min(facts.size));
        if let Some(old) = self.told.replace(facts).filter(|told| *told != facts) {
            self.changes += 1;
            if old.protection != facts.protection {
                self.former.add(old.protection, self.changes);
            }
            if old.size != facts.size {
                self.former_sizes.add(old.size, self.changes);
            }
        }
        self.changes
    }

    /// Runs `record` for a reply that was computed after `mark`. If the kernel has had a WRITE or a newer
    /// size since, it takes no smaller one from that reply. Believing otherwise would lose stores,
    /// since zeros beyond its size count as none.
    fn reply_since<T>(&mut self, mark: ReplyMark, record: impl FnOnce(&mut Self) -> T) -> T {
        let is_overtaken =
            self.last.written.max(self.last.proved) > mark || self.writing_to.is_some();
        let least_size = self.least_size();
        let outcome = record(self);
        if is_overtaken {
            self.least_size = self.least_size.max(least_size);
        }
        outcome
    }

    pub(crate) fn begin_unconditional(
        &mut self,
        thread: Thread,
        lock: NodeId,
        now: ReplyMark,
    ) -> Unsent {
        self.accept(Receipt::Request(thread));
        self.accept(Receipt::Lock(lock));
        let before = (self.latest_change_time, self.size_taken());
        self.unconditional.begin(thread, (lock, now), before)
    }

    /// Records that the reply which holds `unsent` is the one that makes the inode.
    pub fn note_made_by(&mut self, unsent: &Unsent) {
        self.unconditional.get(&unsent.watch()).into_iter().for_each(|it| it.makes_inode = true);
    }

    /// Records what the CREATE that has made the file shows `thread`.
    pub fn note_created(&mut self, thread: Thread, stat: &Stat) {
        self.created = Some(Box::new((thread, stat.clone())));
    }

    /// What `thread` was shown, if its GETATTR is the last step of the `open` that made the file.
    pub fn take_created(&mut self, thread: Thread) -> Option<Stat> {
        self.created.take_if(|created| created.0 == thread).map(|created| created.1)
    }
}

/// Which change the kernel has.
impl KernelCopy {
    /// Records that the kernel has taken the unconditional replies that `receipt` is for.
    pub fn accept(&mut self, receipt: Receipt) {
        self.end_return(receipt);
        for reply in self.unconditional.taken_by(receipt) {
            // A reply that was never computed ended in an error, and showed no attributes.
            if let Some(change) = reply.change {
                self.taken = if reply.has_rival { self.taken.min(change) } else { change };
            }
        }
    }

    /// Records that the copy was seen to have a reply from after `change`, with no older unconditional reply left.
    pub(crate) fn refreshed(&mut self, change: u64, now: ReplyMark) {
        (self.taken, self.last.proved) = (self.taken.max(change), now);
    }

    /// Counts the copy as out of date if an old LOOKUP may have made it afresh. Then forgets each that `is_taken`.
    pub(crate) fn review_lookups(&mut self, is_taken: impl Fn(&Delivery) -> bool) {
        self.changes += u64::from(self.lookups.outdated(self.told).next().is_some());
        self.lookups.forget(is_taken);
    }

    pub(crate) fn outdated_lookups(&self) -> Vec<Delivery> {
        self.lookups.outdated(self.told).cloned().collect()
    }

    /// Whether the copy has `change` or a later one, and no late reply can undo that.
    pub(crate) fn has(&self, change: u64) -> bool {
        self.taken >= change && self.unconditional.before(change).is_none()
    }

    pub(crate) fn to_record(&self) -> Option<CopyRecord> {
        let (is_taken, least_size) =
            (self.has(self.changes) && !self.may_overshoot(), self.least_size());
        Some(CopyRecord { told: self.told?, is_taken, least_size })
    }

    /// A change that the copy has, and that no late reply can undo.
    pub fn settled(&self) -> u64 {
        self.unconditional.all().iter().filter_map(|reply| reply.change).fold(self.taken, u64::min)
    }

    pub(crate) fn turn(&mut self) -> Arc<Mutex<()>> {
        let is_fair = true;
        self.turn.get_or_insert_with(|| Arc::new(Mutex::new((), is_fair))).clone()
    }

    /// Whether a request is waiting for the copy to be brought up to date.
    pub fn is_awaited(&self) -> bool {
        self.turn.as_ref().is_some_and(|turn| turn.try_lock().is_none())
    }
}

/// The size, which the kernel also changes by itself.
impl KernelCopy {
    /// Follows such a change.
    pub(crate) fn resize(&mut self, size: impl Fn(u64) -> u64) {
        self.former_sizes.resize(&size);
        if let Some(told) = &mut self.told {
            told.size = size(told.size);
        }
        self.least_size = self.least_size.min(size(self.least_size));
    }

    /// Records that the kernel is about to raise its size to `end`, and to zero the pages in between.
    /// Nothing will show when it has, so the copy counts as out of date.
    pub fn note_extending(&mut self, end: u64) {
        self.least_size = self.least_size();
        self.changes += u64::from(end > self.least_size);
    }

    /// Records that a WRITE which ends at `end` is about to be staged. The kernel zeros no page below that from now on.
    pub(crate) fn begin_write(&mut self, end: u64) {
        (self.least_size, self.writing_to) = (self.least_size.max(end), Some(end));
    }

    /// Whether a WRITE may have been staged since `mark`.
    pub(crate) fn may_be_written_since(&self, mark: ReplyMark) -> bool {
        self.last.written > mark || self.writing_to.is_some()
    }

    pub(crate) fn end_write(&mut self, has_failed: bool, now: ReplyMark) {
        self.last.written = now;
        let Some(end) = self.writing_to.take() else { return };
        match has_failed {
            true => self.changes += u64::from(self.told.is_some_and(|told| told.size == end)),
            false => self.resize(|size| size.max(end)),
        }
    }

    /// See [`crate::Mirror::finish_write`].
    pub(crate) fn begin_return(
        &mut self,
        (writer, node): (Thread, NodeId),
        end: u64,
        true_end: u64,
    ) -> Option<u64> {
        self.end_return(Receipt::Lock(node));
        let size = Some(true_end.min(self.told?.size)).filter(|size| *size < end);
        let (overshoots, is_followed) = (size.is_some(), false);
        self.returning = Some(Box::new(Returning { writer, node, end, overshoots, is_followed }));
        size
    }

    /// Nothing shows whether the kernel took a smaller size before or after the call's end, so the copy counts as out of date.
    pub(crate) fn end_return(&mut self, receipt: Receipt) {
        if let Some(write) = self.returning.take_if(|write| write.is_ended_by(receipt))
            && write.overshoots
        {
            self.changes += 1;
            self.last_overshoot = self.changes;
            self.former_sizes.add(write.end, self.changes);
        }
    }

    pub(crate) fn may_overshoot(&self) -> bool {
        self.returning.as_ref().is_some_and(|write| write.overshoots)
    }

    pub(crate) fn is_followed(&self) -> bool {
        self.returning.as_ref().is_some_and(|write| write.is_followed)
    }

    /// Returns whether there is a call for the caller to follow.
    pub(crate) fn begin_following(&mut self) -> bool {
        self.returning.as_mut().is_some_and(|it| !std::mem::replace(&mut it.is_followed, true))
    }

    /// Records a store to a page that ends at `end`, which the kernel's size must have reached.
    pub(crate) fn stored_to(&mut self, end: u64, now: ReplyMark) {
        (self.least_size, self.last.proved) = (self.least_size.max(end), now);
    }

    /// Records a READ that began after `mark` and ended at `end`, inside a page. The kernel may or may not lower
    /// its size to that, so the copy counts as out of date.
    pub(crate) fn read_short(&mut self, end: u64, mark: ReplyMark) {
        self.reply_since(mark, |copy| {
            copy.least_size = copy.least_size().min(end);
            if copy.size_told() > end {
                copy.changes += 1;
                copy.former_sizes.add(end, copy.changes);
            }
        });
    }

    /// Records that a notification is about to raise the size to `end`. Hold the result until it has.
    pub(crate) fn begin_raising(&mut self, end: u64) -> Arc<()> {
        let others = self.raising.0.upgrade();
        let end = if others.is_some() { end.max(self.raising.1) } else { end };
        let raising = others.unwrap_or_default();
        self.raising = (Arc::downgrade(&raising), end);
        raising
    }

    /// If a smaller size has been told meanwhile, the kernel may have taken that first.
    pub(crate) fn end_raising(&mut self, end: u64) {
        self.changes += u64::from(end > self.size_told());
    }

    pub(crate) fn is_being_raised(&self) -> bool {
        self.raising.0.strong_count() > 0
    }

    pub(crate) fn is_being_raised_beyond(&self, size: u64) -> bool {
        self.is_being_raised() && self.raising.1 > size
    }

    /// Whether a reply since `mark` may have shown a size that `is_sought`.
    pub(crate) fn may_have_told_since(
        &self,
        mark: ReplyMark,
        is_sought: impl Fn(u64) -> bool,
    ) -> bool {
        self.last.contradicted > mark || self.last.told > mark && is_sought(self.size_told())
    }

    /// The size that the copy will have once it has the latest change.
    pub fn size_told(&self) -> u64 {
        self.told.map_or(0, |told| told.size)
    }

    /// The copy's size, if that is known.
    pub(crate) fn size_taken(&self) -> Option<u64> {
        self.told.filter(|_| self.has(self.changes)).map(|told| told.size)
    }

    /// The least size that the copy can have.
    pub fn least_size(&self) -> u64 {
        self.least_size.max(self.size_taken().unwrap_or(0))
    }

    /// Whether an unconditional reply could undo a change of the copy's size to `size`.
    pub(crate) fn may_be_set_back_from(&self, size: u64) -> bool {
        self.unconditional.may_set_below(size) && self.least_size() < size
            || self.unconditional.all().iter().any(|reply| reply.size > size)
    }

    /// Whether a call could have taken `offset` for the end of the file, if it began after the copy
    /// had `change`.
    pub fn may_have_ended_at(&self, offset: u64, change: u64) -> bool {
        self.told.is_none_or(|told| told.size == offset)
            || self.former_sizes.had_after(change, offset)
    }

    pub(crate) fn has_former_sizes(&self) -> bool {
        !self.former_sizes.is_empty()
    }

    /// Records a request whose caller has the file's lock, so that every later write finds the size
    /// that the copy has now, or a later one.
    pub fn note_writers_excluded(&mut self) {
        self.former_sizes.forget_until(self.settled());
    }

    /// Records that the reply to a SETATTR has been computed. The kernel takes it before it places another write
    /// or checks another call, and only a rival could undo that. For a check, the reply that made the inode is none,
    /// since nobody could name the inode before that was taken.
    pub(crate) fn set(&mut self) {
        if let [UnconditionalReply { change: Some(change), .. }] = self.unconditional.all() {
            self.former_sizes.forget_until(*change);
        }
        if self.unconditional.all().iter().filter(|it| !it.makes_inode).count() == 1 {
            self.former = Former::default();
        }
    }
}

/// The mode and the owner.
impl KernelCopy {
    /// Whether `holds` is true of all that the kernel may have gone by, in checking the call that
    /// now holds the inode's lock.
    pub fn all_checked(&self, holds: impl Fn(Protection) -> bool) -> bool {
        self.told.is_some_and(|told| holds(told.protection)) && self.former.all(holds)
    }

    /// Records that the call which holds the inode's lock is about to be answered. The next one
    /// will be checked against what the copy has now, or something later.
    pub fn note_check_ended(&mut self) {
        let settled = self.settled();
        self.former.forget(|change| change <= settled);
    }

    pub(crate) fn owner(&self) -> Option<u32> {
        self.told.map(|told| told.protection.uid)
    }

    /// Whether the kernel has been told of a set-id bit.
    pub fn is_set_id(&self) -> bool {
        self.told.is_some_and(|told| told.protection.mode & SET_ID_BITS != 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: NodeId = NodeId(2);

    fn facts(mode: u16) -> Facts {
        Facts { protection: Protection { mode, uid: 0, gid: 0 }, size: 0 }
    }

    fn reply(copy: &mut KernelCopy, thread: u32, lock: NodeId, mode: u16) -> u64 {
        let unsent = copy.begin_unconditional(Thread(thread), lock, ReplyMark::default());
        let change = copy.tell_facts(facts(mode));
        copy.unconditional.get(&unsent.watch()).unwrap().change = Some(change);
        change
    }

    #[test]
    fn a_change_by_an_unconditional_reply_is_there_once_its_caller_asks_again() {
        let mut copy = KernelCopy::default();
        reply(&mut copy, 7, NodeId::ROOT, 0o644);
        let change = reply(&mut copy, 7, FILE, 0o600);
        copy.accept(Receipt::Request(Thread(8)));
        assert!(!copy.has(change));
        copy.accept(Receipt::Request(Thread(7)));
        assert!(copy.has(change));
    }

    #[test]
    fn a_late_unconditional_reply_undoes_what_was_seen_meanwhile() {
        let mut copy = KernelCopy::default();
        reply(&mut copy, 7, FILE, 0o644);
        let change = copy.tell_facts(facts(0o600));
        copy.refreshed(change, ReplyMark::default());
        assert!(!copy.has(change));
        copy.accept(Receipt::Lock(FILE));
        assert!(!copy.has(change) && copy.unconditional.before(change).is_none());
    }

    #[test]
    fn an_old_mode_counts_until_a_call_has_ended_with_the_new_one_in_place() {
        let mut copy = KernelCopy::default();
        let is_certain = |copy: &KernelCopy| copy.all_checked(|it| it.mode == 0o600);
        copy.tell_facts(facts(0o644));
        let change = copy.tell_facts(facts(0o600));
        copy.note_check_ended();
        copy.refreshed(change, ReplyMark::default());
        assert!(!is_certain(&copy));
        copy.note_check_ended();
        assert!(is_certain(&copy));
    }

    #[test]
    fn modes_that_are_too_many_to_remember_could_be_any() {
        let mut copy = KernelCopy::default();
        (0..100).for_each(|mode| _ = copy.tell_facts(facts(mode)));
        assert!(!copy.all_checked(|it| it.mode > 0));
    }

    #[test]
    fn of_two_unconditional_replies_under_different_locks_either_may_come_last() {
        let mut copy = KernelCopy::default();
        reply(&mut copy, 7, NodeId::ROOT, 0o644);
        let change = reply(&mut copy, 8, FILE, 0o600);
        [7, 8].into_iter().for_each(|thread| copy.accept(Receipt::Request(Thread(thread))));
        assert!(!copy.has(change));
    }
}
