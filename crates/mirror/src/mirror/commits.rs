//! Passing commits on to the kernel, for the calls that it answers without asking.

use std::pin::pin;

use futures::future::join;
use tarn_format::Ino;
use tarn_fs::Stat;
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;

use super::{Mirror, first};
use crate::copy::Protection;
use crate::driver::{Action, Driver};
use crate::timing::{CATCHING_UP_PATIENCE, IMPOSING_PATIENCE};

impl<D: Driver> Mirror<D> {
    /// Tells the kernel of another mount's commit to an open file. If that is slow, it calls `fall_behind`, which
    /// must note the file as stale. Should this then fail, the file is caught up with when the read lease is back.
    pub async fn pass_on(&self, ino: Ino, fall_behind: impl FnOnce()) {
        let Some(_pinned) = self.nodes.pin(ino.into()) else { return };
        if self.nodes.is_open_to_read(ino) {
            let mut catching_up = pin!(self.catch_up(ino.into(), None));
            if self.within(CATCHING_UP_PATIENCE, &mut catching_up).await.is_none() {
                fall_behind();
                let _ = join(self.raise_size(ino, 0..0), catching_up).await;
            }
        } else if self.nodes.with_open(ino, |open| open.writes.may_be_in_doubt) {
            // Once the kernel has the new size, a write at the old one is known to be no append. If this takes too
            // long, such a write stays in doubt, which is safe.
            self.within(CATCHING_UP_PATIENCE, self.start_catching_up(ino, None)).await;
        }
    }

    /// Catches up with a file, whether or not anybody waits for that.
    pub fn start_catching_up(
        &self,
        ino: Ino,
        caller: Option<Thread>,
    ) -> impl Future<Output = ()> + Send {
        self.detach(move |this| async move {
            if let Some(_pinned) = this.nodes.pin(ino.into()) {
                let _ = this.catch_up(ino.into(), caller).await;
            }
        })
    }

    /// Whether the kernel's size may be wrong now that this mount's appends have been committed. It has
    /// counted each from the end that it knew, which another mount may have moved.
    pub async fn has_miscounted_appends(&self, ino: Ino) -> bool {
        self.nodes.with_open(ino, |open| open.reads() && open.writes.has_appends)
            && self.driver.stat(ino).await.is_ok_and(|stat| {
                self.nodes.copy(ino, |copy| copy.size_taken() != Some(stat.attributes.size))
            })
    }

    /// Returns once the kernel must be told of a commit to a file.
    pub async fn await_news(&self, ino: Ino) {
        self.until(|| self.nodes.is_stale(ino) || self.nodes.copy(ino, |copy| copy.is_awaited()))
            .await;
    }

    /// Sees to it that the kernel's checks of later calls on `node`, which is open, go by the new owner that another
    /// mount has given it. A SETATTR of our own outlasts every earlier check.
    ///
    /// That mount's `chown` waits for this, and whoever has the inode's lock may be waiting for that one.
    /// So this waits only briefly, and the call of our own goes on. Giving up is safe: the daemon's own check
    /// refuses what the kernel may have allowed by the old owner.
    pub async fn impose_owner(&self, node: NodeId) {
        let impose = self.detach(move |this| async move {
            let action = Action::ImposeAsPrecaution(this.locking(node, None));
            this.within(IMPOSING_PATIENCE, this.driver.carry_out(action)).await;
        });
        // A call that waits for other mounts may have the lock, and its round may be behind this one.
        first(impose, self.until(|| self.driver.is_alerting(self.nodes.ino(node)))).await;
    }

    /// Does the same if a node that is open has been given a new owner while this mount was out of touch.
    pub async fn impose_missed_owner(&self, node: NodeId) {
        let Ok(Stat { attributes, .. }) = self.driver.stat(self.nodes.ino(node)).await else {
            return;
        };
        let is_present = |it: Protection| (it.uid, it.gid) == (attributes.uid, attributes.gid);
        if self.nodes.copy(node, |copy| !copy.all_checked(is_present)) {
            self.impose_owner(node).await;
        }
    }
}
