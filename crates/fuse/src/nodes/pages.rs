//! What the kernel's pages of each file may hold.

use std::ops::Range;

use rangemap::RangeSet;
use tarn_format::Ino;
use tarn_fs::Stat;

use super::{Node, Nodes, Open, ReplyMark, Twins};
use crate::dentry::NodeId;

impl Nodes {
    /// The offset from which a page may hold the zeros with which the kernel pads the end of a file.
    pub(crate) fn pages_end(&self, ino: Ino) -> Option<u64> {
        self.with(ino, |node| node.has_had_pages.then_some(node.pages_end))
    }

    /// Notes that the kernel's pages may hold writes that have been thrown away.
    pub(crate) fn note_loss(&self, ino: Ino) {
        self.with(ino, |node| node.pages_version = None);
    }

    /// `None` unless the file could be mapped for writing.
    pub(crate) fn twins<T>(&self, ino: Ino, action: impl FnOnce(&mut Twins) -> T) -> Option<T> {
        self.with(ino, |node| {
            node.open.as_mut().filter(|open| open.can_store()).map(|open| action(&mut open.twins))
        })
    }

    /// Notes that the kernel is given `bytes` for the pages from `start`, and that its size is at
    /// least `size`. Returns whether they *overreach*: a call on this mount that extends the file
    /// could make the kernel replace some of them with zeros.
    pub(crate) fn note_pages_read(&self, ino: Ino, start: u64, bytes: &[u8], size: u64) -> bool {
        let beyond = bytes.get(size.saturating_sub(start) as usize..).unwrap_or_default();
        beyond.iter().any(|byte| *byte != 0)
            && self.with(ino, |node| {
                let has_writer = node.open.as_deref().is_some_and(Open::writes);
                node.overreaches.0 += u64::from(has_writer);
                has_writer
            })
    }

    /// The number of the last overreach, unless its pages have been dropped.
    pub(crate) fn last_overreach(&self, id: NodeId) -> Option<u64> {
        self.with(id, |Node { overreaches: (last, dropped), .. }| (last > dropped).then_some(*last))
    }

    pub(crate) fn note_overreach_dropped(&self, id: NodeId, number: u64) {
        self.with(id, |node| node.overreaches.1 = node.overreaches.1.max(number));
    }

    /// Notes a request that fills pages, before its bytes are read or written.
    pub(crate) fn note_pages_made(&self, ino: Ino) {
        let has_had_pages = self.with(ino, |node| {
            if let Some(open) = &mut node.open {
                open.is_mapped |= open.reads();
            }
            std::mem::replace(&mut node.has_had_pages, true)
        });
        if !has_had_pages {
            self.paged.lock().insert(ino);
        }
    }

    /// Whether any file that is open for reading, other than to be run, may have pages. It looks only at those that have had some.
    pub(crate) fn are_pages_being_read(&self) -> bool {
        let mut paged = self.paged.lock();
        let is_read = |node: &mut Node| node.open.as_deref().is_some_and(Open::is_read);
        paged.retain(|ino| self.with(*ino, is_read));
        !paged.is_empty()
    }

    /// Whether there are pages that a mapping could be showing.
    pub(crate) fn may_be_mapped(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.open.as_ref().is_some_and(|open| open.is_mapped))
    }

    /// Whether a mapping could hold stores that the kernel has not written back.
    pub(crate) fn may_be_dirty(&self, ino: Ino) -> bool {
        self.with(ino, |node| node.open.as_deref().is_some_and(Open::may_be_dirty))
    }

    /// Whether a mapping or a `splice` could meet pages that are older than `stat`.
    pub(crate) fn has_old_pages(&self, stat: &Stat) -> bool {
        let version = Some(stat.attributes.version);
        self.with(stat.ino, |node| {
            if !node.has_had_pages {
                (node.pages_version, node.pages_end) = (version, stat.attributes.size);
            }
            node.pages_version != version && node.open.as_deref().is_some_and(Open::reads)
        })
    }

    /// Notes that the kernel has *finished* dropping a file's pages, after `stat` was read.
    pub(crate) fn note_pages_dropped(&self, stat: &Stat) {
        self.with(stat.ino, |node| {
            (node.pages_version, node.pages_end) =
                (Some(stat.attributes.version), stat.attributes.size);
        });
    }

    /// Notes a READ that began after `mark`, and met the end of the file.
    pub(crate) fn note_short_page(&self, ino: Ino, end: u64, mark: ReplyMark) {
        self.with(ino, |node| {
            node.pages_end = node.pages_end.min(end);
            node.note_reply_since(mark, |node| node.copy.note_short_page(end));
        });
    }

    /// Notes that the READ which holds the pages of `held` begins to wait for the kernel's size to fall.
    pub(crate) fn note_awaiting_size(&self, ino: Ino, held: Range<u64>) {
        self.with(ino, |node| node.open.as_mut().map(|open| open.awaiting_size.push(held)));
    }

    pub(crate) fn note_size_awaited(&self, ino: Ino, held: Range<u64>) {
        self.with(ino, |node| {
            let all = &mut node.open.as_mut()?.awaiting_size;
            Some(all.swap_remove(all.iter().position(|it| *it == held)?))
        });
    }

    /// The parts of the file up to `size` that may be padded with zeros, other than those that such READs hold.
    /// `None` if there is no such READ.
    pub(crate) fn padded_but_awaiting(&self, ino: Ino, size: u64) -> Option<Vec<Range<u64>>> {
        self.with(ino, |node| {
            let held = RangeSet::from_iter(node.open.as_ref()?.awaiting_size.iter().cloned());
            (!held.is_empty()).then(|| held.gaps(&(node.pages_end..size)).collect())
        })
    }

    /// Whether the size in `stat` reaches into the zeros with which the kernel has padded a page.
    pub(crate) fn outgrows_pages(&self, stat: &Stat) -> bool {
        self.with(stat.ino, |node| stat.attributes.size > node.pages_end)
    }
}
