//! The replies about one inode that the kernel takes however late, and is not yet known to have taken.

use std::sync::Arc;

use tarn_format::{Attributes, Kind, Time};
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use crate::order::ReplyMark;
use crate::receipts::{Delivery, Receipt, Sending, Unsent};

#[derive(Default)]
pub(crate) struct Unconditionals {
    replies: Vec<UnconditionalReply>,
    /// The latest stamp (see `mirror/stamps.rs`), which can be a few nanoseconds after any true change time.
    latest_stamp: Time,
}

#[derive(Clone)]
pub(crate) struct UnconditionalReply {
    pub(crate) delivery: Delivery,
    /// The inode whose lock its caller holds until the kernel has taken it.
    pub(crate) lock: NodeId,
    /// A moment at which the caller had that lock.
    pub(crate) locked_at: ReplyMark,
    /// The change that it shows, once it has been computed.
    pub(super) change: Option<u64>,
    /// The size that it shows then.
    pub(super) size: u64,
    /// Whether another was on its way too. The kernel may take either one last.
    pub(super) has_rival: bool,
    pub(super) makes_inode: bool,
    /// The latest change time in any earlier reply, and the copy's size if that was known.
    before: (Time, Option<u64>),
    /// Its stamp and its true attributes, while the stamp can prove that it has been taken.
    stamped: Option<Arc<(Time, Attributes)>>,
    /// The threads whose calls have been made to start again, since they may have held `lock`.
    restarted: Vec<Thread>,
}

impl Unconditionals {
    pub(crate) fn all(&self) -> &[UnconditionalReply] {
        &self.replies
    }

    pub(super) fn begin(
        &mut self,
        thread: Thread,
        (lock, locked_at): (NodeId, ReplyMark),
        before: (Time, Option<u64>),
    ) -> Unsent {
        let ((delivery, unsent), has_rival) = (Delivery::begin(thread), !self.replies.is_empty());
        self.replies.iter_mut().for_each(|reply| (reply.has_rival, reply.stamped) = (true, None));
        // Every file that has been made keeps this room, and seldom needs more.
        self.replies.reserve_exact(usize::from(!has_rival));
        self.replies.push(UnconditionalReply {
            delivery,
            lock,
            locked_at,
            change: None,
            size: 0,
            has_rival,
            makes_inode: false,
            before,
            stamped: None,
            restarted: Vec::new(),
        });
        unsent
    }

    pub(super) fn get(&mut self, reply: &Sending) -> Option<&mut UnconditionalReply> {
        self.replies.iter_mut().find(|it| it.delivery.sending == *reply)
    }

    /// Records that `reply` shows `attributes` for `node`, which are those of `change`, and stamps it if it can.
    ///
    /// One that changes a file's size has no stamp, since the kernel goes on to cut off the pages beyond that.
    /// A directory's always can, since its SETATTR's reply shows the stamp in place of the change time.
    pub(super) fn compute(
        &mut self,
        reply: &Sending,
        node: NodeId,
        change: u64,
        attributes: &Attributes,
    ) {
        let latest_stamp = self.latest_stamp;
        let Some(reply) = self.get(reply) else { return };
        let (change_time, size) = reply.before;
        let stamp = attributes.changed.max(change_time.max(latest_stamp) + 1);
        let is_stamped = reply.lock == node
            && !reply.has_rival
            && (attributes.kind == Kind::Directory
                || stamp == attributes.changed && size == Some(attributes.size));
        (reply.change, reply.size) = (Some(change), attributes.size);
        reply.stamped = is_stamped.then(|| Arc::new((stamp, attributes.clone())));
        if is_stamped {
            self.latest_stamp = stamp;
        }
    }

    /// Removes the replies that `receipt` shows to have been taken.
    pub(super) fn taken_by(
        &mut self,
        receipt: Receipt,
    ) -> impl Iterator<Item = UnconditionalReply> {
        self.replies.extract_if(.., move |reply| match receipt {
            Receipt::Request(thread) => reply.delivery.thread == thread,
            Receipt::Lock(lock) => reply.lock == lock,
            Receipt::Naming => reply.makes_inode,
            Receipt::Trace(sending) => reply.delivery.sending == *sending,
        })
    }

    pub(crate) fn awaits(&mut self, reply: &Sending) -> bool {
        self.get(reply).is_some()
    }

    /// One that could undo `change`.
    pub(crate) fn before(&self, change: u64) -> Option<&UnconditionalReply> {
        self.replies.iter().find(|it| it.change.is_some_and(|shown| shown < change))
    }

    /// Whether one shows less than `size`.
    pub(crate) fn may_set_below(&self, size: u64) -> bool {
        self.replies.iter().any(|reply| reply.change.is_some() && reply.size < size)
    }

    /// Returns whether a reply under `lock` is awaited, for which `thread` has not yet started again.
    pub(crate) fn restart(&mut self, thread: Thread, lock: NodeId) -> bool {
        let reply =
            self.replies.iter_mut().find(|it| it.lock == lock && !it.restarted.contains(&thread));
        reply.map(|reply| reply.restarted.push(thread)).is_some()
    }

    /// The change time that `reply` must show, if it has a stamp.
    pub(crate) fn stamp_of(&mut self, reply: &Sending) -> Option<Time> {
        Some(self.get(reply)?.stamped.as_ref()?.0)
    }

    /// Whether a reply has a stamp, or is being computed and may get one.
    pub(crate) fn may_have_stamp(&self) -> bool {
        self.replies
            .iter()
            .any(|it| it.stamped.is_some() || it.change.is_none() && !it.delivery.is_sent())
    }

    pub(crate) fn stamped(&self) -> Option<UnconditionalReply> {
        self.replies.iter().find(|it| it.stamped.is_some()).cloned()
    }

    /// Whether a stamped reply shows anything other than `attributes`.
    pub(crate) fn is_news_to_stamped(&self, attributes: &Attributes) -> bool {
        self.replies
            .iter()
            .filter_map(|it| it.stamped.as_deref())
            .any(|(_, shown)| shown != attributes)
    }

    pub(crate) fn give_up_stamp(&mut self) {
        self.replies.iter_mut().for_each(|reply| reply.stamped = None);
    }
}
