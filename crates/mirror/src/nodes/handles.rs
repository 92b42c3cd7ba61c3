//! The handles on each file, and what has been done through them.

use tarn_format::{Ino, Kind};
use tarn_fs::Handle;
use tarn_linux::threads::Thread;

use super::Nodes;
use crate::file::{Access, Open};
use crate::order::ReplyMark;
use crate::receipts::Receipt;

impl Nodes {
    /// Records a new handle, and returns what [`Self::release`] needs.
    pub fn open(&self, ino: Ino, access: Access) -> ReplyMark {
        let first = || Box::new(Open { since: self.order.next(), ..Open::default() });
        let (since, has_had_pages) = self.with(ino, |node| {
            let open = node.open.get_or_insert_with(first);
            open.handles.push(access);
            open.paged_writers += usize::from(access.writes_pages());
            (open.since, node.pages.has_had_any)
        });
        if has_had_pages {
            self.paged.lock().insert(ino);
        }
        since
    }

    /// Undoes the `open` that returned `since`. A release is acknowledged before its work is
    /// done, so the kernel may have forgotten the node and opened it afresh by now.
    pub fn release(&self, ino: Ino, access: Access, since: ReplyMark) {
        self.with(ino, |node| {
            let open = node.open.as_mut().filter(|open| open.since == since)?;
            open.handles.swap_remove(open.handles.iter().position(|handle| *handle == access)?);
            open.paged_writers -= usize::from(access.writes_pages());
            let closed = node.open.take_if(|open| open.handles.is_empty());
            closed.inspect(|_| node.copy.end_return(Receipt::Lock(ino.into())))
        });
    }

    /// The kernel opens a FIFO without telling us.
    pub fn may_be_open(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.open.is_some() || node.kind == Some(Kind::Fifo))
    }

    /// Whether any handle could be read or mapped.
    pub fn is_open_to_read(&self, ino: Ino) -> bool {
        self.with_open(ino, |open| open.reads())
    }

    /// Notes that a call which could not be inspected has written to `ino`, or opened it for that.
    pub fn note_unseen_writer(&self, ino: Ino, appends: bool) {
        self.with_open(ino, |open| {
            open.writes.has_unseen_writer = true;
            open.writes.may_be_in_doubt |= !appends;
        });
    }

    /// Notes the close of one of `handle`'s descriptors.
    pub fn note_close(&self, ino: Ino, handle: Handle, access: Access) {
        if access.can_store() {
            self.with_open(ino, |open| open.closed.insert(handle));
        }
    }

    /// Notes the RELEASE of `handle`, which comes after the end of its last mapping. Call this before it is answered.
    pub fn note_released(&self, ino: Ino, handle: Handle) {
        self.copy(ino, |copy| copy.lookups.handles = copy.lookups.handles.saturating_sub(1));
        self.with_open(ino, |open| open.closed.remove(&handle));
    }

    /// Whether stores may come from a mapping that no close will follow.
    pub fn may_be_stored_to_after_close(&self, ino: Ino) -> bool {
        self.with_open(ino, |open| !open.closed.is_empty())
    }

    /// Notes that `writer` has written the file and closed it durably.
    pub fn note_closed_by(&self, ino: Ino, writer: Thread) {
        self.with(ino, |node| node.closed_by = Some(writer));
    }

    /// Whether `thread` was the last to do so. It says so only once.
    pub fn take_closed_by(&self, ino: Ino, thread: Thread) -> bool {
        self.with(ino, |node| node.closed_by.take_if(|writer| *writer == thread).is_some())
    }

    /// Notes that a mapping's pages are being written back.
    pub fn note_stores(&self, ino: Ino) {
        self.with_open(ino, |open| open.writes.has_stores = true);
    }

    /// Whether that has happened since the file was last not open.
    pub fn has_been_stored_to(&self, ino: Ino) -> bool {
        self.with_open(ino, |open| open.writes.has_stores)
    }

    /// Notes that an append has come through the kernel's pages.
    pub fn note_paged_append(&self, ino: Ino) {
        self.with_open(ino, |open| open.writes.has_paged_appends = true);
    }

    /// Notes an append, which the kernel counts from the end that it knows.
    pub fn note_appended(&self, ino: Ino) {
        self.with_open(ino, |open| open.writes.has_appends = true);
    }
}
