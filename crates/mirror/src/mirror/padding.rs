//! Dropping a last page whose padding of zeros a write on this mount has replaced.
//!
//! The kernel drops the pages of a direct write before it sends the WRITE, but they can be read again until that is staged. Staging
//! leaves the file's version as it is, so nothing else marks such a page as old. **It must go before a reply shows the new size**
//! (journal/bugs/own-append-shows-zeros.md).

use std::ops::Range;

use futures::future::join_all;
use tarn_format::Ino;

use super::{Mirror, first};
use crate::driver::{Action, Driver};
use crate::node::Node;
use crate::nodes::Nodes;
use crate::order::ReplyMark;
use crate::timing::RAISING_PATIENCE;

impl<D: Driver> Mirror<D> {
    /// Call this once an append that goes around the kernel's pages has been staged. The kernel raises its size as that returns.
    ///
    /// The write does not wait long, since whoever asks for the size waits again.
    pub async fn drop_padding_after_append(&self, ino: Ino) {
        if !self.overwritten_padding(ino, u64::MAX).is_empty() {
            Box::pin(self.within(RAISING_PATIENCE, self.drop_padding(ino, u64::MAX))).await;
        }
    }

    /// Returns once no page has padding below `size` that a WRITE may have replaced.
    pub(super) async fn drop_padding(&self, ino: Ino, size: u64) {
        let paddings = self.overwritten_padding(ino, size);
        if !paddings.is_empty() {
            let drops = paddings.into_iter().map(|start| self.drop_padded_page(ino, start));
            Box::pin(join_all(drops)).await;
        }
    }

    /// A request that has that page locked may be waiting for the caller, but shows that the padding has gone.
    async fn drop_padded_page(&self, ino: Ino, start: u64) {
        let (byte, began) = (start..start + 1, self.nodes.order.next());
        let has_gone = || {
            !self.nodes.with_open(ino, |it| it.padding.get(&start).is_some_and(|it| *it < began))
        };
        let drop_page = async {
            self.driver.carry_out(Action::DropPagesAtOnce(ino.into(), byte.clone())).await;
            self.nodes.note_dropped(ino, byte.clone(), began);
        };
        first(self.until(has_gone), drop_page).await;
    }

    fn overwritten_padding(&self, ino: Ino, size: u64) -> Vec<u64> {
        self.nodes.with(ino, |Node { copy, open, .. }| {
            let reached = open.iter().flat_map(|open| open.padding.range(open.overwriting.clone()));
            reached
                .filter(|(start, read)| **start < size && copy.may_be_written_since(**read))
                .map(|(start, _)| *start)
                .collect()
        })
    }
}

impl Nodes {
    /// Notes that the WRITE which is about to be staged may replace padding that begins in `bytes`.
    ///
    /// No other page may be dropped for its sake. A read's buffer could be that page, and the bytes would be lost.
    pub fn note_overwriting(&self, ino: Ino, bytes: Range<u64>) {
        self.with_open(ino, |open| open.overwriting = bytes);
    }

    /// Notes that a request is about to fill `pages`, whatever padding they had.
    pub fn note_refilling(&self, ino: Ino, pages: Range<u64>) {
        self.with_open(ino, |open| open.padding.retain(|start, _| !pages.contains(start)));
    }

    /// Notes the end of a drop of `pages` that `began` then.
    pub(super) fn note_dropped(&self, ino: Ino, pages: Range<u64>, began: ReplyMark) {
        self.with_open(ino, |open| {
            open.padding.retain(|start, read| !pages.contains(start) || *read >= began)
        });
    }
}
