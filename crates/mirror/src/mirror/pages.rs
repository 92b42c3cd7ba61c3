//! Dropping the pages that are out of date, or that the kernel may have filled with zeros.

use rangemap::RangeSet;
use tarn_format::Ino;
use tarn_fs::Stat;
use tarn_linux::dentry::NodeId;

use super::Mirror;
use crate::driver::{Action, Driver};
use crate::file::Open;
use crate::node::Node;
use crate::order::ReplyMark;

impl<D: Driver> Mirror<D> {
    /// Returns once no mapping or `splice` could meet a page that is older than `stat`.
    pub async fn drop_old_pages(&self, Stat { ino, attributes }: &Stat) {
        let has_old_pages = self.nodes.with(*ino, |Node { pages, open, .. }| {
            if !pages.has_had_any {
                pages.renew(attributes);
            }
            pages.version != Some(attributes.version) && open.as_deref().is_some_and(Open::reads)
        });
        if has_old_pages {
            let began = self.nodes.order.next();
            self.driver.carry_out(Action::DropPages((*ino).into())).await;
            self.nodes.with(*ino, |node| node.pages.renew(attributes));
            self.nodes.note_dropped(*ino, 0..u64::MAX, began);
        }
    }

    /// Drops a file's old pages if `stat` shows that it has grown. Call it before a reply shows
    /// `stat`.
    ///
    /// The kernel raises a file's size before it drops any page, so a reader would see the zeros
    /// that fill the last one. A reply with a smaller size must not wait for pages to be dropped,
    /// since a READ that holds one may need that reply.
    pub async fn drop_outgrown_pages(&self, stat: &Stat) {
        self.drop_padding(stat.ino, stat.attributes.size).await;
        let outgrown = self.nodes.with(stat.ino, |Node { pages, open, .. }| {
            let padded = Some(pages.end..stat.attributes.size).filter(|it| !it.is_empty())?;
            Some((padded, RangeSet::from_iter(open.iter().flat_map(|it| it.awaiting_size.clone()))))
        });
        let Some((padded, held)) = outgrown else { return };
        if held.is_empty() {
            return self.drop_old_pages(stat).await;
        }
        // A size can be beyond the pages' end, and yet be the smaller one that a READ is waiting for.
        for part in Vec::from_iter(held.gaps(&padded)) {
            self.driver.carry_out(Action::DropPagesAtOnce(stat.ino.into(), part)).await;
        }
    }

    /// Notes a READ that began after `mark`, and met the end of the file at `end`.
    ///
    /// Returns false instead if a larger size has been told since, to which the file may have grown. The kernel
    /// would lower its size to `end` again, so the bytes must be read afresh.
    #[must_use]
    pub fn note_short_page(&self, ino: Ino, end: u64, mark: ReplyMark) -> bool {
        let is_outgrown = self.nodes.with(ino, |Node { pages, copy, open, .. }| {
            let is_outgrown = copy.may_have_told_since(mark, |size| size > end);
            if !is_outgrown {
                pages.end = pages.end.min(end);
                open.iter_mut().for_each(|open| _ = open.padding.insert(end, mark));
                copy.read_short(end, mark);
            }
            is_outgrown
        });
        if !is_outgrown {
            self.keep_size_for_setattr(ino, end);
        }
        !is_outgrown
    }

    /// Notes that the kernel is given `bytes` for the pages from `start`, and that its size is at least `size`.
    ///
    /// They *overreach* if a call on this mount that extends the file could make the kernel replace some of them
    /// with zeros. The kernel is then given the true size, and made to read them again.
    pub fn note_pages_read(&self, ino: Ino, start: u64, bytes: &[u8], size: u64) {
        let beyond = bytes.get(size.saturating_sub(start) as usize..).unwrap_or_default();
        let overreaches = beyond.iter().any(|byte| *byte != 0)
            && self.nodes.with(ino, |node| {
                let has_writer = node.open.as_ref().is_some_and(|open| open.has(|it| it.writes));
                node.pages.overreaches += u64::from(has_writer);
                has_writer
            });
        if overreaches {
            drop(self.start_catching_up(ino, None));
        }
    }

    pub(super) async fn drop_overreaching_pages(&self, node: NodeId) {
        let (last, dropped) =
            self.nodes.with(node, |it| (it.pages.overreaches, it.pages.overreaches_dropped));
        if last > dropped {
            self.driver.carry_out(Action::DropPages(node)).await;
            self.nodes.with(node, |Node { pages, .. }| {
                pages.overreaches_dropped = pages.overreaches_dropped.max(last)
            });
        }
    }
}
