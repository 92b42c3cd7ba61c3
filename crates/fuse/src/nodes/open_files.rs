//! The handles on each file, and who has written through them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use tarn_format::Ino;
use tarn_fs::{Author, Handle};

use super::growth::Growth;
use super::staleness::Staleness;
use super::{Nodes, Twins};
use crate::bypass::Bypass;
use crate::dentry::NodeId;
use crate::threads::Thread;
use crate::write_calls::WriteCalls;

/// What the handles on a file share.
#[derive(Default)]
pub(super) struct Open {
    handles: Vec<Access>,
    /// Whether pages were made while one of the handles could be mapped. Older pages do not count,
    /// since the kernel drops them when a direct handle is mapped.
    pub(super) is_mapped: bool,
    /// The handles that could be mapped for writing, and of which a descriptor has been closed. A mapping outlives that.
    closed: BTreeSet<Handle>,
    has_appended: bool,
    has_been_stored_to: bool,
    /// Whether it has been written, or opened for writing, by a call that could not be inspected.
    has_unseen_writer: bool,
    /// Whether such a call was without `O_APPEND`, so that only the kernel's size tells where its writes belong.
    may_write_in_doubt: bool,
    last_writer: Option<Thread>,
    /// The leader of that thread's process, if the write was part of a rewrite.
    last_rewriter: Option<Thread>,
    /// Kept while one of the handles could be mapped for writing.
    pub(super) twins: Twins,
    write_calls: Arc<WriteCalls>,
    bypass: Arc<Bypass>,
    pub(super) staleness: Staleness,
    /// The pages that READs hold while they wait for the kernel to take a smaller size. Each then reads again.
    pub(super) awaiting_size: Vec<Range<u64>>,
    pub(super) growth: Option<Growth>,
    /// Shared by the notifications that are raising the size.
    pub(super) raising: Arc<()>,
}

/// What a handle can do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Access {
    pub(crate) reads: bool,
    pub(crate) writes: bool,
    /// Its reads and writes go around the kernel's pages.
    pub(crate) is_direct: bool,
}

impl Access {
    /// Whether the handle is a running program's own, which `execve` has opened.
    pub(crate) fn executes(self) -> bool {
        self.reads && !self.is_direct
    }
}

impl Nodes {
    pub(crate) fn open(&self, ino: Ino, access: Access) -> (Arc<WriteCalls>, Arc<Bypass>) {
        let shared = self.with(ino, |node| {
            let open = node.open.get_or_insert_default();
            open.handles.push(access);
            (open.write_calls.clone(), open.bypass.clone())
        });
        if self.may_have_pages(ino) {
            self.paged.lock().insert(ino);
        }
        shared
    }

    /// Undoes the `open` that returned `write_calls`. A release is acknowledged before its work is
    /// done, so the kernel may have forgotten the node and opened it afresh by now.
    pub(crate) fn release(&self, ino: Ino, access: Access, write_calls: &Arc<WriteCalls>) {
        self.with(ino, |node| {
            node.open.take_if(|open| {
                if !Arc::ptr_eq(&open.write_calls, write_calls) {
                    return false;
                }
                let position = open.handles.iter().position(|handle| *handle == access);
                position.map(|position| open.handles.swap_remove(position));
                if !open.can_store() {
                    open.twins = Twins::default();
                }
                open.handles.is_empty()
            })
        });
        self.released.notify_one();
    }

    /// Waits until a handle has been released since this last returned. Only one task may call it.
    pub(crate) async fn await_release(&self) {
        self.released.notified().await;
    }

    pub(crate) fn write_calls(&self, ino: Ino) -> Option<Arc<WriteCalls>> {
        self.with(ino, |node| Some(node.open.as_ref()?.write_calls.clone()))
    }

    /// Notes the thread that has written to `ino`, which is `None` for a mapping's pages.
    pub(crate) fn note_writer(&self, ino: Ino, thread: Option<Thread>, is_rewrite: bool) {
        // Stores are taken to be those of whoever has begun the rewrite.
        if thread.is_none() && is_rewrite {
            return;
        }
        let known = self.with(ino, |node| {
            node.open.as_ref().filter(|open| open.last_writer == thread)?.last_rewriter
        });
        // It is looked up now, since the thread may end long before its process closes the file.
        let process = known.or_else(|| Some(thread.filter(|_| is_rewrite)?.process()?.leader));
        self.with(ino, |node| {
            if let Some(open) = &mut node.open {
                (open.last_writer, open.last_rewriter) = (thread, process);
            }
        });
    }

    /// Whether `thread` may belong to the process that last wrote to `ino`.
    pub(crate) fn author(&self, ino: Ino, thread: Thread) -> Author {
        let writer = self.with(ino, |node| {
            node.open.as_ref().and_then(|open| Some((open.last_writer?, open.last_rewriter)))
        });
        let is_apart = |(writer, leader): (Thread, Option<Thread>)| {
            Some(leader.or_else(|| Some(writer.process()?.leader))? != thread.process()?.leader)
        };
        match writer.filter(|(writer, _)| *writer != thread).and_then(is_apart) {
            Some(true) => Author::Bystander,
            _ => Author::Writer,
        }
    }

    pub(crate) fn note_unseen_writer(&self, ino: Ino, appends: bool) {
        self.with(ino, |node| {
            if let Some(open) = &mut node.open {
                open.has_unseen_writer = true;
                open.may_write_in_doubt |= !appends;
            }
        });
    }

    pub(crate) fn may_be_written_in_doubt(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.open.as_ref().is_some_and(|open| open.may_write_in_doubt))
    }

    /// Whether a plain write that cannot be inspected could be taken for an append at an earlier size.
    pub(crate) fn has_doubtful_sizes(&self, id: NodeId) -> bool {
        self.with(id, |node| {
            node.copy.has_former_sizes()
                && node.open.as_ref().is_some_and(|it| it.has_unseen_writer)
        })
    }

    pub(crate) fn note_close(&self, ino: Ino, handle: Handle, access: Access) {
        if access.reads && access.writes {
            self.with(ino, |node| node.open.as_mut().map(|open| open.closed.insert(handle)));
        }
    }

    /// Notes the release of `handle`, which comes after the end of its last mapping.
    pub(crate) fn note_unmapped(&self, ino: Ino, handle: Handle) {
        self.with(ino, |node| node.open.as_mut().map(|open| open.closed.remove(&handle)));
    }

    /// Whether stores may come from a mapping that no close will follow.
    pub(crate) fn may_be_stored_to_after_close(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.open.as_ref().is_some_and(|open| !open.closed.is_empty()))
    }

    pub(crate) fn note_closed_by(&self, ino: Ino, writer: Thread) {
        self.with(ino, |node| node.last_writer = Some(writer));
    }

    /// Whether `thread` was the last to write and close the file. It says so only once.
    pub(crate) fn take_closed_by(&self, ino: Ino, thread: Thread) -> bool {
        self.with(ino, |node| node.last_writer.take_if(|writer| *writer == thread).is_some())
    }

    /// The kernel opens a FIFO without telling us.
    pub(crate) fn may_be_open(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.open.is_some() || node.is_fifo)
    }

    pub(crate) fn is_open_to_read(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.open.as_deref().is_some_and(Open::reads))
    }

    pub(crate) fn note_stores(&self, ino: Ino) {
        self.with(ino, |node| node.open.as_mut().map(|open| open.has_been_stored_to = true));
    }

    /// Whether a mapping's pages have been written back since the file was last not open.
    pub(crate) fn has_been_stored_to(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.open.as_ref().is_some_and(|open| open.has_been_stored_to))
    }

    pub(crate) fn note_appended(&self, ino: Ino) {
        self.with(ino, |node| node.open.as_mut().map(|open| open.has_appended = true));
    }

    /// Whether the file has been appended to since it was last not open.
    pub(crate) fn has_appended(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.open.as_ref().is_some_and(|open| open.has_appended))
    }
}

impl Open {
    pub(super) fn reads(&self) -> bool {
        self.handles.iter().any(|handle| handle.reads)
    }

    /// Whether it is open for reading, other than to be run.
    pub(super) fn is_read(&self) -> bool {
        self.handles.iter().any(|handle| handle.reads && !handle.executes())
    }

    pub(super) fn may_be_dirty(&self) -> bool {
        self.is_mapped && self.can_store()
    }

    pub(super) fn writes(&self) -> bool {
        self.handles.iter().any(|handle| handle.writes)
    }

    /// Whether a handle could be mapped for writing.
    pub(super) fn can_store(&self) -> bool {
        self.handles.iter().any(|handle| handle.reads && handle.writes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_release_leaves_the_handles_of_a_node_that_was_forgotten_and_opened_again() {
        let (nodes, ino) = (Nodes::new(false), Ino::default());
        let access = Access { reads: true, writes: false, is_direct: false };
        let look_up_and_open = || {
            nodes.entry(ino.into(), ino).lookups += 1;
            nodes.open(ino, access).0
        };
        let first = look_up_and_open();
        nodes.forget(ino.into(), 1);
        let second = look_up_and_open();

        nodes.release(ino, access, &first);
        assert!(nodes.is_open_to_read(ino));
        nodes.release(ino, access, &second);
        assert!(!nodes.is_open_to_read(ino));
    }
}
