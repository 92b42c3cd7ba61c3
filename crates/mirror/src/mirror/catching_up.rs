//! Bringing the kernel's copy of an inode up to date, before it is used.
//!
//! The kernel asks for an inode's attributes each time that it needs them, but may then discard the
//! reply and go by an older one (see `copy.rs`). So if they have changed, that reply waits
//! until a call of our own has *seen* the kernel take them. A wait that runs out of time fails the
//! request, and never assumes that the kernel has caught up.

use std::pin::pin;

use futures::FutureExt;
use futures::future::{FusedFuture, OptionFuture};
use tarn_fs::{Errno, Result, Stat, boxed};
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use super::{Mirror, first};
use crate::copy::Told;
use crate::driver::{Action, Driver, Refresh};
use crate::file::Staleness;
use crate::node::Node;
use crate::timing::{LOOK_INTERVAL, PASSING_PATIENCE};

impl<D: Driver> Mirror<D> {
    /// Returns an inode's attributes. After this returns, the kernel uses no older attributes and
    /// shows no older page.
    ///
    /// Unless a request keeps the kernel from forgetting `node`, it must be pinned: a new record numbers its changes afresh.
    ///
    /// What is rare in it is boxed, or every request's future would be several times as large.
    pub async fn catch_up(&self, node: NodeId, caller: Option<Thread>) -> Result<Stat> {
        let Self { nodes, driver, .. } = self;
        // Wait until the unconditional replies under way have been sent. One of them could
        // otherwise hold older attributes than our answer, and yet be numbered after it.
        let (replies, ino) = (nodes.unconditional(node, |it| it.all().to_vec()), nodes.ino(node));
        let are_sent = || replies.iter().all(|reply| reply.delivery.is_sent());
        // That can take longer than another mount's close waits for us, so old pages go first.
        if !are_sent() && nodes.may_be_mapped(ino) {
            let stat = driver.stat(ino).await?;
            boxed(|| self.drop_old_pages(&stat)).await;
        }
        self.until(are_sent).await;
        nodes.allow_for_eviction(node, caller);
        let (holding, mark) = (driver.holding(node), nodes.mark());
        // Pages have been revoked because of what may happen next, and no answer from this lease can undo that.
        let is_lease_ending = driver.is_read_lease_ending();
        let stat = driver.stat(ino).await?;
        drop(holding);
        let Told { mut change, is_overshot, .. } = nodes.tell_since(node, &stat, mark);
        self.drop_old_pages(&stat).await;
        self.drop_padding(ino, stat.attributes.size).await;
        if is_overshot {
            self.until(|| {
                !nodes.copy(node, |copy| copy.is_being_raised_beyond(stat.attributes.size))
            })
            .await;
            change = nodes.copy(node, |copy| copy.changes);
        }
        if nodes.copy(node, |copy| copy.may_overshoot()) {
            boxed(|| self.outlast_overshoot(node, caller)).await;
        }
        change = change.max(nodes.copy(node, |copy| copy.last_overshoot));
        if nodes.copy(node, |copy| !copy.has(change)) {
            let deadlock = || self.watch_for_deadlock(node, caller).map(Err);
            boxed(|| first(self.bring(node, change, caller), deadlock())).await?;
        }
        if let Some(sizes) = caller.and_then(|caller| self.untaken_growth(&stat, caller)) {
            boxed(|| self.hasten_growth(&stat, mark, sizes)).await;
        }
        self.settle_stamp_before(node, &stat, caller).await;
        // Now that the kernel has the size, it leaves alone the pages that it reads again.
        self.drop_overreaching_pages(node).await;
        if nodes.with(node, has_doubtful_sizes) {
            boxed(|| self.outlast_appends(node, caller)).await;
        }
        if !is_lease_ending && !driver.is_between_read_leases() {
            nodes.with_open(ino, |open| {
                if open.staleness.since <= Some(mark) {
                    open.staleness = Staleness::default();
                }
            });
        }
        Ok(stat)
    }

    /// Returns once the kernel's copy has `change`, and no late reply can undo that.
    async fn bring(&self, node: NodeId, change: u64, caller: Option<Thread>) -> Result<()> {
        let Self { nodes, driver, .. } = self;
        let turn = nodes.copy(node, |copy| Some(copy.turn()));
        let _turn = OptionFuture::from(turn.as_ref().map(|it| it.lock())).await;
        let mut imposing = pin!(self.impose(node, caller).fuse());
        loop {
            self.look_for_receipts(node);
            if nodes.copy(node, |copy| copy.has(change)) {
                return Ok(());
            }
            let latest = nodes.copy(node, |copy| copy.changes);
            if let Some(reply) = nodes.unconditional(node, |it| it.before(latest).cloned()) {
                // This may have the node's turn, which the task needs, and would not be polled meanwhile.
                imposing.set(self.impose(node, caller).fuse());
                // The task goes on if this request gives up, since that may be what frees the lock that it waits for.
                self.detach(|this| async move { this.outlast(&reply, node, caller).await }).await;
                continue;
            }
            // A refresh would be voided for the sake of a stamp.
            if self.settle_stamp(node, caller).await {
                continue;
            }
            match driver.refresh(node, caller).await {
                Refresh::Taken => {
                    nodes.copy(node, |copy| copy.refreshed(latest, nodes.order.next()))
                }
                // While the file is being written, the kernel discards everything but an unconditional reply.
                Refresh::Discarded => {
                    // Beside a paged writer, nothing else can bring a larger size.
                    if imposing.is_terminated() && self.has_paged_writer(nodes.ino(node)) {
                        driver.after(LOOK_INTERVAL).await;
                        imposing.set(self.impose(node, caller).fuse());
                    }
                    self.within(LOOK_INTERVAL, &mut imposing).await;
                }
                Refresh::Moved => {}
                Refresh::Unreachable => {
                    let Stat { ino, .. } = driver.stat(nodes.ino(node)).await?;
                    tracing::warn!("a call fails, since there is no way to refresh inode {ino}");
                    return Err(Errno(libc::ESTALE));
                }
            }
        }
    }

    /// Outlasts any append that began before the kernel took the file's new size, so that a write at
    /// the old size is known to be a plain one. The caller may have the lock that this needs, or be
    /// waited for by one who has, so it waits only briefly.
    async fn outlast_appends(&self, file: NodeId, caller: Option<Thread>) {
        let pass = self.start(Action::PassFileLock(self.locking(file, caller)));
        self.within(PASSING_PATIENCE, pass).await;
    }
}

/// Whether a plain write that cannot be inspected could be taken for an append at an earlier size.
fn has_doubtful_sizes(Node { copy, open, .. }: &mut Node) -> bool {
    copy.has_former_sizes() && open.as_ref().is_some_and(|it| it.writes.has_unseen_writer)
}
