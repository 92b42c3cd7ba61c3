//! What replies and writes do to the kernel's copy of each inode's attributes.

use tarn_format::Ino;
use tarn_fs::Stat;
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use super::Nodes;
use crate::copy::{KernelCopy, Told, Unconditionals};
use crate::file::Growth;
use crate::order::ReplyMark;
use crate::receipts::{Receipt, Unsent};

impl Nodes {
    /// Take this before reading the attributes or the bytes for a reply.
    pub fn mark(&self) -> ReplyMark {
        self.order.now()
    }

    /// Runs `action` on the record of a node's attributes, if the kernel holds that node.
    pub fn copy<T: Default>(
        &self,
        id: impl Into<NodeId>,
        action: impl FnOnce(&mut KernelCopy) -> T,
    ) -> T {
        self.with(id, |node| action(&mut node.copy))
    }

    pub(crate) fn unconditional<T: Default>(
        &self,
        id: NodeId,
        action: impl FnOnce(&mut Unconditionals) -> T,
    ) -> T {
        self.with(id, |node| action(&mut node.copy.unconditional))
    }

    /// Records that the kernel has taken the replies about a node that `receipt` is for.
    pub fn accept(&self, id: impl Into<NodeId>, receipt: Receipt) {
        self.copy(id, |copy| copy.accept(receipt));
    }

    /// Notes that the kernel is to have `stat`.
    pub fn tell(&self, id: NodeId, stat: &Stat) {
        self.copy(id, |copy| copy.tell(&stat.attributes, self.order.next()));
    }

    /// Like [`Self::tell`], for attributes that were read after `mark`.
    pub(crate) fn tell_since(&self, id: NodeId, stat: &Stat, mark: ReplyMark) -> Told {
        self.with(id, |node| {
            node.kind = Some(stat.attributes.kind);
            node.copy.tell_since(&stat.attributes, mark, self.order.next())
        })
    }

    /// Registers an unconditional reply about a node, whose caller holds `lock`. Its attributes must be read after this.
    pub fn begin_unconditional(&self, id: NodeId, thread: Thread, lock: NodeId) -> Unsent {
        self.allow_for_eviction(id, Some(thread));
        self.copy(id, |copy| copy.begin_unconditional(thread, lock, self.order.next()))
    }

    /// Like [`Self::tell`], for such a reply.
    pub fn tell_by(&self, id: NodeId, unsent: &Unsent, stat: &Stat) {
        self.tell_by_unless(id, unsent, stat, |_| false);
    }

    /// The same, unless `stat` `is_outdated`. Returns whether it is.
    pub(crate) fn tell_by_unless(
        &self,
        id: NodeId,
        unsent: &Unsent,
        stat: &Stat,
        is_outdated: impl FnOnce(&KernelCopy) -> bool,
    ) -> bool {
        self.with(id, |node| {
            let is_outdated = is_outdated(&node.copy);
            if !is_outdated {
                node.kind = Some(stat.attributes.kind);
                node.copy.tell_by(unsent, id, &stat.attributes, self.order.next());
            }
            is_outdated
        })
    }

    /// Notes a READDIR, whose caller has the directory's lock.
    pub fn note_listed(&self, directory: NodeId) {
        self.copy(directory, |copy| copy.last.listed = self.order.next());
    }

    /// Notes an open with `O_TRUNC`, after which the kernel sets its size to zero by itself.
    pub fn note_emptied(&self, ino: Ino) {
        self.copy(ino, |copy| {
            copy.resize(|_| 0);
            copy.last.imposed = self.order.next();
        });
    }

    /// Notes that `writer`'s WRITE, which ends at `end`, is about to be staged.
    pub fn begin_write(&self, ino: Ino, writer: Thread, end: u64) {
        self.with(ino, |node| {
            let least = node.copy.least_size();
            if let Some(open) = node.open.as_mut().filter(|_| end > least) {
                let start = open.growth.as_ref().map_or(least, |it| it.sizes.start.min(least));
                open.growth = Some(Growth { writer, sizes: start..end });
            }
            node.copy.begin_write(end);
        });
    }

    /// Notes that it has been staged, or has failed.
    pub fn end_write(&self, ino: Ino, has_failed: bool) {
        self.copy(ino, |copy| copy.end_write(has_failed, self.order.next()));
    }

    /// Notes a write by `thread` that ended at `end`. It holds the file's lock, and the kernel raises
    /// its size to cover what was written.
    pub fn note_written_to(&self, thread: Thread, ino: Ino, end: u64) {
        self.copy(ino, |copy| {
            for receipt in [Receipt::Naming, Receipt::Request(thread), Receipt::Lock(ino.into())] {
                copy.accept(receipt);
            }
            copy.note_writers_excluded();
            copy.resize(|size| size.max(end));
        });
    }

    /// Notes a request from `thread` that is no WRITE, so that its last `write` has returned, and it has taken its last reply.
    pub fn note_write_returned(&self, ino: Ino, thread: Thread) {
        self.copy(ino, |copy| copy.accept(Receipt::Request(thread)));
        self.with_open(ino, |open| open.growth.take_if(|growth| growth.writer == thread));
    }

    /// Notes a store to a page that ends at `end`, which the kernel's size must have reached.
    pub fn note_stored_to(&self, ino: Ino, end: u64) {
        self.copy(ino, |copy| copy.stored_to(end, self.order.next()));
    }
}
