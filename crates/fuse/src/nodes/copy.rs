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

use std::sync::{Arc, Weak};
use std::time::Instant;

use tarn_format::{Attributes, Kind, Time};
use tarn_fs::Stat;

use super::former::{Former, Protection};
use super::former_sizes::FormerSizes;
use crate::dentry::NodeId;
use crate::threads::Thread;

const SET_ID_BITS: u16 = 0o6000;

/// The attributes that the kernel acts on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Facts {
    protection: Protection,
    size: u64,
}

#[derive(Default)]
pub(crate) struct KernelCopy {
    /// What the copy will hold once it has the latest change.
    told: Option<Facts>,
    former_sizes: FormerSizes,
    /// What else the kernel may have gone by, in checking a call that holds the inode's lock.
    former: Former,
    /// The latest change time that any reply has shown.
    latest_change_time: Time,
    /// The latest stamp, which can be a few nanoseconds after that.
    latest_stamp: Time,
    changes: u64,
    /// The copy has this change or a later one, and only an unconditional reply could undo that.
    taken: u64,
    /// The copy's size is no less than this, whichever change it has.
    least_size: u64,
    /// Where the WRITE that is being staged ends.
    writing_to: Option<u64>,
    /// The unconditional replies that the kernel is not yet known to have taken.
    unconditional_replies: Vec<UnconditionalReply>,
    /// What a CREATE showed its caller, whose `open` has yet to ask again for the kernel's check of permissions.
    created: Option<Box<(Thread, Stat)>>,
    /// A moment at which the last listing had this directory's lock.
    listed_at: Option<Instant>,
    /// Held by the request that is bringing the copy up to date.
    turn: Option<Arc<tokio::sync::Mutex<()>>>,
}

/// A reply that the kernel takes however late.
#[derive(Clone)]
pub(crate) struct UnconditionalReply {
    pub(crate) thread: Thread,
    /// The inode whose lock `thread` holds until the kernel has taken this reply.
    pub(crate) lock: NodeId,
    /// A moment at which it had that lock.
    locked_at: Instant,
    /// The change that it shows, once it has been computed.
    change: Option<u64>,
    /// The size that it shows then.
    size: u64,
    /// Whether another unconditional reply was on its way too. The kernel may take either one last.
    has_rival: bool,
    /// The latest change time in any earlier reply, and the copy's size if that was known.
    before: (Time, Option<u64>),
    /// Its stamp and its true attributes, while the stamp can prove that it has been taken (see `kernel_cache/stamps.rs`).
    stamped: Option<Arc<(Time, Attributes)>>,
    makes_inode: bool,
    /// The threads whose calls have been made to start again, since they may have held `lock`.
    restarted: Vec<Thread>,
    unsent: Weak<()>,
}

/// Held from before a reply is computed until it has been sent, for those who need to know when that is.
#[derive(Default)]
pub(crate) struct Unsent(Arc<()>);

/// An answer whose attributes the kernel takes however late. Drop it only once it has been sent.
pub(crate) struct Unconditional<T>(pub(crate) T, pub(crate) Unsent);

/// Tells whether the reply that holds an [`Unsent`] has been sent.
pub(crate) struct Sending(Weak<()>);

impl Unsent {
    pub(crate) fn watch(&self) -> Sending {
        Sending(Arc::downgrade(&self.0))
    }
}

impl Sending {
    pub(crate) fn is_sent(&self) -> bool {
        self.0.strong_count() == 0
    }
}

impl KernelCopy {
    pub(crate) fn changes(&self) -> u64 {
        self.changes
    }

    pub(super) fn tell(&mut self, facts: Facts) -> u64 {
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

    pub(super) fn note_told_by(&mut self, Unsent(unsent): &Unsent) {
        let size = self.size_told();
        let told = self
            .unconditional_replies
            .iter_mut()
            .find(|it| it.unsent.as_ptr() == Arc::as_ptr(unsent));
        told.into_iter().for_each(|reply| (reply.change, reply.size) = (Some(self.changes), size));
    }

    /// Returns whether it is later than any before.
    pub(super) fn note_change_time(&mut self, time: Time) -> bool {
        let is_later = time > self.latest_change_time;
        self.latest_change_time = self.latest_change_time.max(time);
        is_later
    }

    /// Notes that the reply which holds `unsent` shows `attributes` for `node`, and so may have a stamp.
    ///
    /// One that changes a file's size has none, since the kernel goes on to cut off the pages beyond that.
    /// A directory's always can, since its SETATTR's reply shows the stamp in place of the change time.
    pub(super) fn stamp(&mut self, Unsent(unsent): &Unsent, node: NodeId, attributes: &Attributes) {
        let [reply] = &mut self.unconditional_replies[..] else { return };
        let (change_time, size) = reply.before;
        let stamp = attributes.changed.max(change_time.max(self.latest_stamp) + 1);
        let is_stamped = reply.unsent.as_ptr() == Arc::as_ptr(unsent)
            && reply.lock == node
            && !reply.has_rival
            && (attributes.kind == Kind::Directory
                || stamp == attributes.changed && size == Some(attributes.size));
        reply.stamped = is_stamped.then(|| Arc::new((stamp, attributes.clone())));
        if is_stamped {
            self.latest_stamp = stamp;
        }
    }

    /// The change time that the reply which holds `unsent` must show, if it has a stamp.
    pub(crate) fn stamp_for(&self, Unsent(unsent): &Unsent) -> Option<Time> {
        let mut replies = self.unconditional_replies.iter();
        Some(replies.find(|it| it.unsent.as_ptr() == Arc::as_ptr(unsent))?.stamped.as_ref()?.0)
    }

    /// Whether a reply has a stamp, or is being computed and may get one.
    pub(crate) fn may_have_stamp(&self) -> bool {
        let is_coming = |it: &UnconditionalReply| it.change.is_none() && !it.is_sent();
        self.unconditional_replies.iter().any(|it| it.stamped.is_some() || is_coming(it))
    }

    pub(crate) fn stamped_reply(&self) -> Option<UnconditionalReply> {
        self.unconditional_replies.iter().find(|it| it.stamped.is_some()).cloned()
    }

    pub(crate) fn stamp_of(&self, reply: &UnconditionalReply) -> Option<Time> {
        let reply = self.unconditional_replies.iter().find(|it| it.unsent.ptr_eq(&reply.unsent))?;
        Some(reply.stamped.as_ref()?.0)
    }

    /// Whether a stamped reply shows anything other than `attributes`.
    pub(crate) fn is_news_to_stamped(&self, attributes: &Attributes) -> bool {
        let mut shown = self.unconditional_replies.iter().filter_map(|it| it.stamped.as_deref());
        shown.any(|(_, shown)| shown != attributes)
    }

    pub(crate) fn give_up_stamp(&mut self) {
        self.unconditional_replies.iter_mut().for_each(|reply| reply.stamped = None);
    }

    /// Records that the kernel has evicted the inode. It may now build a new copy from any old
    /// reply that is still on its way, so the copy counts as out of date.
    pub(super) fn note_evicted(&mut self) {
        self.changes += u64::from(self.changes > 0);
    }

    /// Follows a change of size that the kernel makes by itself.
    pub(crate) fn resize(&mut self, size: impl Fn(u64) -> u64) {
        self.former_sizes.resize(&size);
        if let Some(told) = &mut self.told {
            told.size = size(told.size);
        }
        self.least_size = self.least_size.min(size(self.least_size));
    }

    /// Records that the kernel is about to raise its size to `end`, and to zero the pages in between.
    /// Nothing will show when it has, so the copy counts as out of date.
    pub(crate) fn note_extending(&mut self, end: u64) {
        self.least_size = self.least_size();
        self.changes += u64::from(end > self.least_size);
    }

    /// Records a WRITE that ends at `end`. The kernel zeros no page below that from now on.
    pub(super) fn note_size_reached(&mut self, end: u64) {
        self.least_size = self.least_size.max(end);
    }

    /// Records that a WRITE which ends at `end` is about to be staged.
    pub(super) fn begin_write(&mut self, end: u64) {
        self.note_size_reached(end);
        self.writing_to = Some(end);
    }

    pub(super) fn is_writing(&self) -> bool {
        self.writing_to.is_some()
    }

    /// Records that the file has `size` through this mount's staged writes alone. If that is where the
    /// WRITE under way ends, it is no change that the kernel must be brought to take. The kernel takes
    /// it by itself when the call ends, and may take nothing before then.
    pub(super) fn note_staged_size(&mut self, size: u64) {
        if self.writing_to == Some(size) {
            self.resize(|old| old.max(size));
        }
    }

    /// Records the end of the staging that [`Self::begin_write`] announced.
    pub(super) fn end_write(&mut self, has_failed: bool) {
        let Some(end) = self.writing_to.take() else { return };
        match has_failed {
            true => self.changes += u64::from(self.told.is_some_and(|told| told.size == end)),
            false => self.resize(|size| size.max(end)),
        }
    }

    pub(super) fn size_told(&self) -> u64 {
        self.told.map_or(0, |told| told.size)
    }

    /// The least size that the copy can have.
    pub(crate) fn least_size(&self) -> u64 {
        let taken = self.told.filter(|_| self.has(self.changes));
        self.least_size.max(taken.map_or(0, |told| told.size))
    }

    /// Records a READ that ended at `end`, inside a page. The kernel may or may not lower its size
    /// to that, so the copy counts as out of date.
    pub(crate) fn note_short_page(&mut self, end: u64) {
        self.least_size = self.least_size().min(end);
        if self.told.is_some_and(|told| told.size > end) {
            self.changes += 1;
            self.former_sizes.add(end, self.changes);
        }
    }

    /// Whether a call could have taken `offset` for the end of the file, if it began after the copy
    /// had `change`.
    pub(crate) fn may_have_ended_at(&self, offset: u64, change: u64) -> bool {
        self.told.is_none_or(|told| told.size == offset)
            || self.former_sizes.had_after(change, offset)
    }

    pub(crate) fn has_former_sizes(&self) -> bool {
        !self.former_sizes.is_empty()
    }

    /// A change that the copy has, and that no late reply can undo.
    pub(crate) fn settled(&self) -> u64 {
        let shown = self.unconditional_replies.iter().filter_map(|reply| reply.change);
        shown.fold(self.taken, u64::min)
    }

    /// Records a request whose caller has the file's lock, so that every later write finds the size
    /// that the copy has now, or a later one.
    pub(crate) fn note_writers_excluded(&mut self) {
        self.former_sizes.forget_until(self.settled());
    }

    /// The same, if that caller is about to take our latest reply unconditionally.
    pub(crate) fn note_size_imposed(&mut self) {
        if let [UnconditionalReply { change: Some(change), .. }] = self.unconditional_replies[..] {
            self.former_sizes.forget_until(change);
        }
    }

    /// Whether the copy is known to have this size.
    pub(crate) fn has_size(&self, size: u64) -> bool {
        self.has(self.changes) && self.told.is_some_and(|told| told.size == size)
    }

    /// Whether the kernel may yet take an unconditional reply that shows less than `size`.
    pub(crate) fn may_be_set_below(&self, size: u64) -> bool {
        self.unconditional_replies.iter().any(|reply| reply.change.is_some() && reply.size < size)
    }

    /// Whether an unconditional reply could undo a change of the copy's size to `size`.
    pub(crate) fn may_be_set_back_from(&self, size: u64) -> bool {
        self.may_be_set_below(size) && self.least_size() < size
            || self.unconditional_replies.iter().any(|reply| reply.size > size)
    }

    /// Whether a request is waiting for the copy to be brought up to date.
    pub(crate) fn is_awaited(&self) -> bool {
        self.turn.as_ref().is_some_and(|turn| turn.try_lock().is_err())
    }

    /// Whether `holds` is true of all that the kernel may have gone by, in checking the call that
    /// now holds the inode's lock.
    pub(crate) fn all_checked(&self, holds: impl Fn(Protection) -> bool) -> bool {
        self.told.is_some_and(|told| holds(told.protection)) && self.former.all(holds)
    }

    /// Records that the call which holds the inode's lock is about to be answered. The next one
    /// will be checked against what the copy has now, or something later.
    pub(crate) fn note_check_ended(&mut self) {
        let mut former = std::mem::take(&mut self.former);
        former.forget(|change| self.has(change));
        self.former = former;
    }

    /// Records that the reply to a SETATTR has been computed. The kernel takes it before it checks
    /// another call, and only a rival could undo that. The reply that made the inode is none, since
    /// nobody could name the inode before that was taken.
    pub(crate) fn note_set(&mut self) {
        if self.unconditional_replies.iter().filter(|it| !it.makes_inode).count() == 1 {
            self.former = Former::default();
        }
    }

    /// Records that the reply which holds `unsent` is the one that makes the inode.
    pub(crate) fn note_made_by(&mut self, Unsent(unsent): &Unsent) {
        for reply in &mut self.unconditional_replies {
            reply.makes_inode |= reply.unsent.as_ptr() == Arc::as_ptr(unsent);
        }
    }

    pub(crate) fn note_created(&mut self, thread: Thread, stat: &Stat) {
        self.created = Some(Box::new((thread, stat.clone())));
    }

    /// What `thread` was shown, if its GETATTR is the last step of the `open` that made the file.
    pub(crate) fn take_created(&mut self, thread: Thread) -> Option<Stat> {
        self.created.take_if(|created| created.0 == thread).map(|created| created.1)
    }

    pub(crate) fn owner(&self) -> Option<u32> {
        self.told.map(|told| told.protection.uid)
    }

    pub(crate) fn is_set_id(&self) -> bool {
        self.told.is_some_and(|told| told.protection.mode & SET_ID_BITS != 0)
    }

    pub(crate) fn begin_unconditional(&mut self, thread: Thread, lock: NodeId) -> Unsent {
        self.note_request(thread);
        self.note_lock_taken(lock);
        let (unsent, has_rival) = (Unsent::default(), !self.unconditional_replies.is_empty());
        self.unconditional_replies.iter_mut().for_each(|reply| reply.has_rival = true);
        self.give_up_stamp();
        let weak = Arc::downgrade(&unsent.0);
        let size = self.told.filter(|_| self.has(self.changes)).map(|told| told.size);
        self.unconditional_replies.push(UnconditionalReply {
            thread,
            lock,
            locked_at: Instant::now(),
            change: None,
            size: 0,
            has_rival,
            before: (self.latest_change_time, size),
            stamped: None,
            makes_inode: false,
            restarted: Vec::new(),
            unsent: weak,
        });
        unsent
    }

    /// Records a request from `thread`, which proves that the kernel has taken its last reply.
    pub(crate) fn note_request(&mut self, thread: Thread) {
        self.conclude(|reply| reply.thread == thread);
    }

    /// Records a program's request that names the inode. It could not before the reply that made the
    /// inode was taken, which nothing else may show if that reply's caller cannot be inspected.
    pub(crate) fn note_named(&mut self) {
        self.conclude(|reply| reply.makes_inode);
    }

    /// Records that `lock` has a new holder, which proves that the kernel has taken the replies to
    /// all its earlier holders.
    pub(crate) fn note_lock_taken(&mut self, lock: NodeId) {
        self.conclude(|reply| reply.lock == lock);
    }

    /// Records a READDIR, whose caller has the directory's lock.
    pub(crate) fn note_listed(&mut self) {
        self.listed_at = Some(Instant::now());
    }

    /// Whether this directory has been listed since the caller of `reply` had its lock.
    pub(crate) fn was_listed_after(&self, reply: &UnconditionalReply) -> bool {
        self.listed_at > Some(reply.locked_at)
    }

    pub(crate) fn note_unconditional_taken(&mut self, reply: &UnconditionalReply) {
        self.conclude(|it| it.unsent.ptr_eq(&reply.unsent));
    }

    /// Returns whether a reply under `lock` is awaited, for which `thread` has not yet started again.
    pub(crate) fn note_restart(&mut self, thread: Thread, lock: NodeId) -> bool {
        let mut replies = self.unconditional_replies.iter_mut();
        let reply = replies.find(|it| it.lock == lock && !it.restarted.contains(&thread));
        reply.map(|reply| reply.restarted.push(thread)).is_some()
    }

    /// Records a request with a handle that came in `reply`. The kernel takes the attributes first.
    pub(crate) fn note_handle_used(&mut self, Sending(reply): &Sending) {
        self.conclude(|it| it.unsent.ptr_eq(reply));
    }

    pub(crate) fn awaits(&self, reply: &UnconditionalReply) -> bool {
        self.unconditional_replies.iter().any(|it| it.unsent.ptr_eq(&reply.unsent))
    }

    /// Notes that the copy was seen to have a reply from after `change`, with no older
    /// unconditional reply left.
    pub(super) fn note_taken(&mut self, change: u64) {
        self.taken = self.taken.max(change);
    }

    pub(crate) fn unconditional_replies(&self) -> Vec<UnconditionalReply> {
        self.unconditional_replies.clone()
    }

    /// Whether the copy has `change` or a later one, and no late reply can undo that.
    pub(crate) fn has(&self, change: u64) -> bool {
        self.taken >= change && self.unconditional_before(change).is_none()
    }

    pub(crate) fn unconditional_before(&self, change: u64) -> Option<UnconditionalReply> {
        self.unconditional_replies
            .iter()
            .find(|it| it.change.is_some_and(|shown| shown < change))
            .cloned()
    }

    pub(crate) fn turn(&mut self) -> Arc<tokio::sync::Mutex<()>> {
        self.turn.get_or_insert_default().clone()
    }

    fn conclude(&mut self, is_taken: impl Fn(&UnconditionalReply) -> bool) {
        for reply in self.unconditional_replies.extract_if(.., |reply| is_taken(reply)) {
            // A reply that was never computed ended in an error, and showed no attributes.
            if let Some(change) = reply.change {
                self.taken = if reply.has_rival { self.taken.min(change) } else { change };
            }
        }
    }
}

impl UnconditionalReply {
    pub(crate) fn is_sent(&self) -> bool {
        self.unsent.strong_count() == 0
    }
}

impl From<&Attributes> for Facts {
    fn from(attributes: &Attributes) -> Self {
        Self { protection: attributes.into(), size: attributes.size }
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
        let unsent = copy.begin_unconditional(Thread(thread), lock);
        let change = copy.tell(facts(mode));
        copy.note_told_by(&unsent);
        change
    }

    #[test]
    fn a_change_by_an_unconditional_reply_is_there_once_its_caller_asks_again() {
        let mut copy = KernelCopy::default();
        reply(&mut copy, 7, NodeId::ROOT, 0o644);
        let change = reply(&mut copy, 7, FILE, 0o600);
        copy.note_request(Thread(8));
        assert!(!copy.has(change));
        copy.note_request(Thread(7));
        assert!(copy.has(change));
    }

    #[test]
    fn a_late_unconditional_reply_undoes_what_was_seen_meanwhile() {
        let mut copy = KernelCopy::default();
        reply(&mut copy, 7, FILE, 0o644);
        let change = copy.tell(facts(0o600));
        copy.note_taken(change);
        assert!(!copy.has(change));
        copy.note_lock_taken(FILE);
        assert!(!copy.has(change) && copy.unconditional_before(change).is_none());
    }

    #[test]
    fn an_old_mode_counts_until_a_call_has_ended_with_the_new_one_in_place() {
        let mut copy = KernelCopy::default();
        let is_certain = |copy: &KernelCopy| copy.all_checked(|it| it.mode == 0o600);
        copy.tell(facts(0o644));
        let change = copy.tell(facts(0o600));
        copy.note_check_ended();
        copy.note_taken(change);
        assert!(!is_certain(&copy));
        copy.note_check_ended();
        assert!(is_certain(&copy));
    }

    #[test]
    fn modes_that_are_too_many_to_remember_could_be_any() {
        let mut copy = KernelCopy::default();
        (0..100).for_each(|mode| _ = copy.tell(facts(mode)));
        assert!(!copy.all_checked(|it| it.mode > 0));
    }

    #[test]
    fn of_two_unconditional_replies_under_different_locks_either_may_come_last() {
        let mut copy = KernelCopy::default();
        reply(&mut copy, 7, NodeId::ROOT, 0o644);
        let change = reply(&mut copy, 8, FILE, 0o600);
        [7, 8].into_iter().for_each(|thread| copy.note_request(Thread(thread)));
        assert!(!copy.has(change));
    }
}
