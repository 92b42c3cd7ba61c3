//! Withdrawing doubtful names from the kernel, and holding the calls that could use them until then.
//!
//! A name is only made to expire. To drop it would detach what is mounted there, and fail `getcwd` below it.

use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use tarn_format::Ino;
use tarn_fs::Result;
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::Thread;

use super::{Mirror, first};
use crate::driver::{Action, Driver};
use crate::lives::Name;
use crate::timing::LOOK_INTERVAL;

/// In how many directories names are withdrawn at once, besides those for which a call waits.
const WITHDRAWALS_MAX: usize = 16;

impl<D: Driver> Mirror<D> {
    /// Withdraws names as they become doubtful. It never ends on a cached mount.
    pub async fn withdraw_doubtful_names(&self) {
        let doubts = self.nodes.lives.as_ref().and_then(|it| it.unheeded_doubts.lock().take());
        if let Some(doubts) = doubts {
            doubts.for_each_concurrent(WITHDRAWALS_MAX, |it| self.withdraw_from(it)).await;
        }
    }

    /// Returns once `thread`, which has sent a GETATTR of `directory`, can meet no doubtful name there.
    pub(super) async fn outlast_doubts(&self, thread: Thread, directory: NodeId) -> Result<()> {
        if !self.has_doubts(directory) {
            return Ok(());
        }
        // It may then have the lock that the withdrawal needs.
        let has_no_need = async {
            match self.driver.has_walked_path(thread).await {
                true => Ok(()),
                false => Err(self.deadlock(directory).await),
            }
        };
        let withdrawn = async {
            self.withdraw(directory).await;
            Ok(())
        };
        Box::pin(first(withdrawn, has_no_need)).await
    }

    /// Returns once no name is doubtful anywhere.
    pub(super) async fn outlast_all_doubts(&self) {
        let Some(lives) = &self.nodes.lives else { return };
        self.until(|| !lives.has_doubts()).await;
    }

    /// Whether `directory` has doubtful names.
    pub fn has_doubts(&self, directory: NodeId) -> bool {
        self.nodes.lives.as_ref().is_some_and(|lives| {
            lives.names((self.nodes.ino(directory), directory), |names| names.has_doubts())
        })
    }

    async fn withdraw(&self, directory: NodeId) {
        let key = (self.nodes.ino(directory), directory);
        self.detach(move |this| async move { this.withdraw_from(key).await }).await;
        self.until(|| !self.has_doubts(directory)).await;
    }

    /// Returns at once if another task is at it.
    async fn withdraw_from(&self, key @ (_, directory): (Ino, NodeId)) {
        let Some(lives) = &self.nodes.lives else { return };
        let _pinned = self.nodes.pin(directory);
        let mut own: Option<Arc<[Name]>> = None;
        loop {
            let done = own.take();
            own = lives.names(key, |names| {
                names
                    .withdrawing
                    .take_if(|it| done.as_ref().is_some_and(|own| Arc::ptr_eq(it, own)));
                let is_due = names.withdrawing.is_none() && !names.doubtful.is_empty();
                is_due.then(|| {
                    names.withdrawing.insert(std::mem::take(&mut names.doubtful).into()).clone()
                })
            });
            done.inspect(|names| self.nodes.erase_names(directory, names));
            let Some(names) = &own else { return };
            let late = Vec::from_iter(names.iter().filter(|it| !it.is_taken()));
            self.expire(directory, names.iter()).await;
            join_all(late.into_iter().map(|name| self.outlast_replies(directory, name))).await;
        }
    }

    /// Deals with a name to which a late reply could give a new life.
    async fn outlast_replies(&self, directory: NodeId, name: &Name) {
        let (observer, dentry) =
            (&*self.nodes.observer, Dentry { directory, name: name.name.to_vec() });
        let Some(node) = name.node else { return };
        name.replies.iter().for_each(|reply| reply.note_lock_taken());
        loop {
            name.replies.iter().for_each(|reply| reply.probe(observer));
            if name.is_taken() {
                return self.expire(directory, [name].into_iter()).await;
            }
            // A caller that computes without ever sleeping gives no receipt.
            if name.replies.iter().any(|reply| reply.is_overdue(observer)) {
                match self.driver.resolve(self.nodes.ino(directory), &dentry.name).await {
                    // If it proves unfit, it is doubtful again.
                    Ok(found) if found == Some(self.nodes.ino(node)) => {
                        if !self.keep_name(&dentry, name.node, name.replies.clone(), |_| true) {
                            self.driver.after(LOOK_INTERVAL).await;
                        }
                        return;
                    }
                    Ok(_) => {
                        // Showing the node there again would bring the dropped name back.
                        self.nodes.displace(node, &dentry);
                        return self.driver.carry_out(Action::DropName(dentry)).await;
                    }
                    Err(_) => {}
                }
            }
            self.driver.after(LOOK_INTERVAL).await;
        }
    }

    async fn expire(&self, directory: NodeId, names: impl Iterator<Item = &Name>) {
        let names = names.map(|it| it.name.clone()).collect();
        self.driver.carry_out(Action::ExpireNames(directory, names)).await;
    }
}
