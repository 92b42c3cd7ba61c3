//! Telling the inodes that programs hold from those that the kernel has merely cached.
//!
//! The kernel keeps a node for both. So it is asked to evict the nodes in question, and what stays is in use.
//! Before Linux 6.18 it can only be told to drop a name, with which a file goes unless it is in use.

use std::collections::HashSet;

use tarn_format::Ino;
use tarn_linux::dentry::Dentry;

use super::Mirror;
use crate::driver::{Action, Driver};
use crate::timing::{FORGETTING_INTERVAL, FORGETTING_PATIENCE};

impl<D: Driver> Mirror<D> {
    /// Those of `inodes` that a program holds.
    pub async fn in_use_among(&self, inodes: Vec<Ino>) -> Vec<Ino> {
        let Self { nodes, driver, .. } = self;
        let mut held = nodes.of(&HashSet::from_iter(inodes));
        let evict = async {
            for node in &held {
                for dentry in nodes.with(*node, |node| node.links.cached_as.clone()) {
                    self.drop_stale_name(dentry).await;
                }
            }
            // A directory can go only after all that was in it, which may take another pass.
            let mut tried = usize::MAX;
            while !held.is_empty() {
                if held.len() < std::mem::replace(&mut tried, held.len()) {
                    driver.carry_out(Action::Prune(held.clone())).await;
                }
                driver.after(FORGETTING_INTERVAL).await;
                held.retain(|node| nodes.has(*node));
            }
        };
        self.within(FORGETTING_PATIENCE, evict).await;
        held.into_iter().filter(|node| nodes.has(*node)).map(|node| nodes.ino(node)).collect()
    }

    /// Drops a name that an orphan had, unless the kernel may by now have something else there. Dropping
    /// that would unmount whatever is mounted on it.
    async fn drop_stale_name(&self, dentry: Dentry) {
        let Self { nodes, driver, .. } = self;
        let occupant = driver.glimpse(nodes.ino(dentry.directory), &dentry.name).await;
        let is_unknown = |it: Option<Ino>| it.is_none_or(|ino| !nodes.has(ino.into()));
        if occupant.is_ok_and(is_unknown) && nodes.directory_at(&dentry).is_none() {
            driver.carry_out(Action::DropName(dentry)).await;
        }
    }
}
