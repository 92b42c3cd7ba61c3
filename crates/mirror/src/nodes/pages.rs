//! What the kernel's pages of each file may hold.

use std::ops::Range;

use tarn_format::Ino;
use tarn_linux::dentry::NodeId;

use super::Nodes;
use crate::file::Access;

impl Nodes {
    /// Notes a request that fills pages, before its bytes are read or written.
    pub fn note_pages_made(&self, ino: Ino) {
        let has_had_pages = self.with(ino, |node| {
            if let Some(open) = &mut node.open {
                open.is_mapped |= open.reads();
            }
            std::mem::replace(&mut node.pages.has_had_any, true)
        });
        if !has_had_pages {
            self.paged.lock().insert(ino);
        }
    }

    /// Notes that the READ which holds the pages of `held` begins to wait for the kernel's size to fall.
    pub fn note_awaiting_size(&self, ino: Ino, held: Range<u64>) {
        self.with_open(ino, |open| open.awaiting_size.push(held));
    }

    /// Notes the end of that wait.
    pub fn note_size_awaited(&self, ino: Ino, held: Range<u64>) {
        self.with_open(ino, |open| {
            let all = &mut open.awaiting_size;
            Some(all.swap_remove(all.iter().position(|it| *it == held)?))
        });
    }

    /// Notes that the kernel's pages may hold writes that have been thrown away.
    pub fn note_loss(&self, ino: Ino) {
        self.with(ino, |node| node.pages.version = None);
    }

    /// Whether the kernel has been given any since it learnt of the file.
    pub fn may_have_pages(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.pages.has_had_any)
    }

    /// Whether any file that is open for reading, other than to be run, may have pages. It looks only at those that have had some.
    pub fn are_pages_being_read(&self) -> bool {
        let mut paged = self.paged.lock();
        paged.retain(|ino| self.with_open(*ino, |open| open.has(|it| it.reads && !it.executes())));
        !paged.is_empty()
    }

    /// Whether there are pages that a mapping could be showing.
    pub fn may_be_mapped(&self, ino: Ino) -> bool {
        self.with_open(ino, |open| open.is_mapped)
    }

    /// Whether a mapping could hold stores that the kernel has not written back.
    pub fn may_be_dirty(&self, ino: Ino) -> bool {
        self.with_open(ino, |open| open.is_mapped && open.has(Access::can_store))
    }

    /// Notes that an open file may have changed without the kernel being told.
    pub fn note_stale(&self, ino: Ino) {
        self.with_open(ino, |open| open.staleness.since = Some(self.order.next()));
    }

    /// Whether the kernel has yet to catch up since then.
    pub fn is_stale(&self, ino: Ino) -> bool {
        self.with_open(ino, |open| open.staleness.since.is_some())
    }

    /// Notes that `files` are stale, and returns those whose pages must be taken away.
    pub fn revoke(&self, files: impl IntoIterator<Item = Ino>) -> Vec<NodeId> {
        let has_pages = |ino: &Ino| {
            self.note_stale(*ino);
            self.with(*ino, |node| {
                node.open.iter_mut().for_each(|it| it.staleness.has_lost_pages |= it.is_mapped);
                node.pages.has_had_any
            })
        };
        files.into_iter().filter(has_pages).map(NodeId::from).collect()
    }

    /// Whether a program may be asking for a page only because it was taken away.
    pub fn has_lost_pages(&self, ino: Ino) -> bool {
        self.with_open(ino, |open| open.staleness.has_lost_pages)
    }
}
