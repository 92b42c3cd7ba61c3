//! Giving the kernel a larger size by notification, which needs no lock, and keeping replies from undoing that.

use std::ops::Range;
use std::sync::Arc;

use futures::future::join_all;
use tarn_format::Ino;
use tarn_fs::{Result, Stat};
use tarn_linux::threads::Thread;

use super::Mirror;
use crate::driver::{Action, Driver};
use crate::node::Node;
use crate::order::ReplyMark;
use crate::timing::RAISING_PATIENCE;

impl<D: Driver> Mirror<D> {
    /// Raises the kernel's size of a stale file to the true one. The caller has the pages in `held` locked, and
    /// fills them afterwards.
    pub async fn raise_size(&self, ino: Ino, held: Range<u64>) -> Result<()> {
        let Self { nodes, driver, .. } = self;
        let mark = nodes.mark();
        let stat = driver.stat(ino).await?;
        let (size, version) = (stat.attributes.size, Some(stat.attributes.version));
        // The copy's record counts a WRITE from its start, but the kernel does so only once it has returned.
        let least_size = nodes.with(ino, |Node { copy, open, .. }| {
            let growth = open.as_ref().and_then(|open| open.growth.as_ref());
            copy.least_size().min(growth.map_or(u64::MAX, |it| it.sizes.start))
        });
        if least_size >= size || nodes.with_open(ino, |open| open.staleness.raised_to == version) {
            return Ok(());
        }
        let padded =
            nodes.with(ino, |it| it.pages.has_had_any.then_some(it.pages.end)).unwrap_or(size);
        let parts = [padded..size.min(held.start), padded.max(held.end)..size];
        let parts = parts.into_iter().filter(|part| !part.is_empty());
        let drops =
            join_all(parts.map(|part| driver.carry_out(Action::DropPagesAtOnce(ino.into(), part))));
        // Whoever holds one of those may be waiting for the caller's.
        if self.within(RAISING_PATIENCE, drops).await.is_some() {
            self.exclude_appends(ino, size).await;
            self.look_for_receipts(ino.into());
            if let Some(_raising) = self.try_raising(&stat, mark, least_size..size).await {
                nodes.with_open(ino, |it| it.staleness.raised_to = it.staleness.since.and(version));
            }
        }
        Ok(())
    }

    /// Gives the kernel the size in `stat`, so that the reply to the SETATTR which is under way, and which
    /// shows `stat`, does not change it.
    ///
    /// The kernel takes any other size in that reply for a truncation. It then zeros part of the last
    /// page in place, where a mapping or a pipe may have it. Linux 7.3 does so for a larger size too.
    pub async fn raise_size_first(&self, stat: &Stat) {
        self.drop_outgrown_pages(stat).await;
        let sizes = self.nodes.copy(stat.ino, |copy| copy.least_size())..stat.attributes.size;
        if !sizes.is_empty() && self.nodes.is_open_to_read(stat.ino) {
            // If the kernel has the size already, raising it would leave an older reply to lower it.
            self.driver.void_replies(stat.ino.into());
            self.driver.carry_out(Action::RaiseSize(stat.ino.into(), sizes)).await;
        }
    }

    /// Call this before a reply that sets the size, which a late notification would otherwise undo.
    pub async fn outlast_raising(&self, ino: Ino) {
        self.until(|| !self.nodes.copy(ino, |copy| copy.is_being_raised())).await;
    }

    /// Has the kernel discard the `size` in a reply, if the reply to a SETATTR could then change it back.
    /// Call it once that size has been noted as told. A READ that comes back short tells one too.
    pub(super) fn keep_size_for_setattr(&self, ino: Ino, size: u64) {
        let is_disputed = || self.nodes.copy(ino, |copy| copy.may_be_set_back_from(size));
        if is_disputed() && self.nodes.is_open_to_read(ino) {
            self.look_for_receipts(ino.into());
            if is_disputed() {
                self.driver.void_replies(ino.into());
            }
        }
    }

    /// The sizes up to that of `stat` which the kernel may lack until a writer other than `caller` runs, if anybody
    /// could map the file.
    pub(super) fn untaken_growth(&self, stat: &Stat, caller: Thread) -> Option<Range<u64>> {
        self.nodes.with_open(stat.ino, |open| {
            open.growth.take_if(|growth| growth.writer == caller);
            let sizes = &open.growth.as_ref().filter(|_| open.reads())?.sizes;
            Some(sizes.start..sizes.end.min(stat.attributes.size)).filter(|sizes| !sizes.is_empty())
        })
    }

    /// Gives the kernel those `sizes`. `stat` was read after `mark`.
    pub(super) async fn hasten_growth(&self, stat: &Stat, mark: ReplyMark, sizes: Range<u64>) {
        if let Some(_raising) = self.try_raising(stat, mark, sizes.clone()).await {
            self.nodes
                .with_open(stat.ino, |open| open.growth.take_if(|it| it.sizes.end <= sizes.end));
        }
    }

    /// Raises the size towards that of `stat`, which was read after `mark`, unless a reply may be about to
    /// impose a smaller one. Such replies then wait until the result is dropped.
    async fn try_raising(
        &self,
        stat: &Stat,
        mut mark: ReplyMark,
        mut sizes: Range<u64>,
    ) -> Option<Arc<()>> {
        let Stat { ino, mut attributes } = stat.clone();
        let raising = loop {
            let raising = self.nodes.with(ino, |node| {
                let is_barred = node.bars_raising_to(sizes.end);
                let Node { copy, open, .. } = node;
                if open.is_none()
                    || is_barred
                    || copy.last.imposed > mark
                    || copy.unconditional.may_set_below(attributes.size)
                {
                    return None;
                }
                let may_have_shrunk = copy.may_have_told_since(mark, |size| size < sizes.end);
                Some((!may_have_shrunk).then(|| {
                    copy.tell_since(&attributes, mark, self.nodes.order.next());
                    copy.begin_raising(sizes.end)
                }))
            })?;
            if let Some(raising) = raising {
                break raising;
            }
            mark = self.nodes.mark();
            attributes = Box::pin(self.driver.stat(ino)).await.ok()?.attributes;
            sizes =
                Some(sizes.start..sizes.end.min(attributes.size)).filter(|it| !it.is_empty())?;
        };
        self.driver.carry_out(Action::RaiseSize(ino.into(), sizes.clone())).await;
        self.nodes.copy(ino, |copy| copy.end_raising(sizes.end));
        Some(raising)
    }
}
