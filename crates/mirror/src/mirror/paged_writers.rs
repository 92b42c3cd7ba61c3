//! Keeping the kernel's size from rising over a record that it has put in the wrong place.
//!
//! A handle that writes through the kernel's pages can be switched to `O_APPEND` with no request. The kernel then copies each
//! record to where it believes the file to end, before it asks us. Nobody can read it there while it lies beyond the size.
//! So **while such a handle is open, the size rises only under the file's lock**, which an append holds from its choice of
//! offset until we have dropped those pages (journal/bugs/switched-append-shows-the-wrong-record.md).

use std::sync::Arc;

use tarn_format::Ino;

use super::Mirror;
use crate::driver::{Action, Driver};
use crate::node::Node;
use crate::timing::RAISING_PATIENCE;

impl<D: Driver> Mirror<D> {
    /// Runs `work` for a request whose caller has the file's lock, and is not writing through its pages.
    pub async fn under_lock<T>(&self, ino: Ino, work: impl Future<Output = T>) -> T {
        // Such a handle may be opened meanwhile, and `work` would then wait for its own caller's lock.
        let held =
            self.nodes.with_open(ino, |open| Some(open.lock_held.get_or_insert_default().clone()));
        let outcome = work.await;
        drop(held);
        if self.has_paged_writer(ino) {
            self.stop_rising(ino).await;
        }
        outcome
    }

    /// Sees to it that no size which is on its way reaches the kernel later. Call it before such a handle is given out.
    pub async fn stop_rising(&self, ino: Ino) {
        self.outlast_raising(ino).await;
        self.driver.void_replies(ino.into());
    }

    /// Whether a handle on the file writes through the kernel's pages.
    pub fn has_paged_writer(&self, ino: Ino) -> bool {
        self.nodes.with_open(ino, |open| open.has_paged_writer())
    }

    /// Has the kernel discard the `size` in a reply, if that needs the lock. Catching up then imposes it.
    pub(super) fn keep_size_for_appends(&self, ino: Ino, size: u64) {
        if self.nodes.with(ino, |node| node.needs_lock_for(size)) {
            self.driver.void_replies(ino.into());
        }
    }

    /// Tries to raise the size to `size` under the lock, so that no notification has to. A first append may be on its way.
    pub(super) async fn exclude_appends(&self, ino: Ino, size: u64) {
        let may_raise = || !self.nodes.with(ino, |node| node.needs_lock_for(size));
        if !may_raise() {
            drop(self.start(Action::Impose(self.locking(ino.into(), None))));
            self.within(RAISING_PATIENCE, self.until(may_raise)).await;
        }
    }
}

impl Node {
    fn needs_lock_for(&self, size: u64) -> bool {
        self.open.as_ref().is_some_and(|open| {
            open.has_paged_writer()
                && open.lock_held.as_ref().is_none_or(|it| Arc::strong_count(it) == 1)
                && size > self.copy.least_size()
        })
    }

    /// A notification is the last resort when the lock cannot be had, so only a writer that has been seen to append bars it.
    pub(super) fn bars_raising_to(&self, size: u64) -> bool {
        self.open.as_ref().is_some_and(|open| open.writes.has_paged_appends)
            && self.needs_lock_for(size)
    }
}
