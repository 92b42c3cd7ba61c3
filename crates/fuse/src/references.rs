//! Telling the inodes that programs hold from those that the kernel has merely cached.
//!
//! The kernel keeps a node for both. So it is asked to evict the nodes in question, and what stays is in use.
//! Before Linux 6.18 it can only be told to drop a name, with which a file goes unless it is in use.

use std::any::Any;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tarn_format::{Entry, Ino};
use tarn_fs::References;
use tokio::time::{sleep, timeout};

use crate::dentry::Dentry;
use crate::kernel_cache::KernelCache;

/// How long to wait for the FORGET requests that follow an eviction. A steward may be waiting too.
pub(crate) const FORGETTING_PATIENCE: Duration = Duration::from_millis(400);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

pub(crate) struct KernelReferences(pub(crate) &'static KernelCache);

impl References for KernelReferences {
    fn among(&self, inodes: Vec<Ino>) -> BoxFuture<'static, Vec<Ino>> {
        let cache @ KernelCache { nodes, notifier, .. } = self.0;
        async move {
            let mut held = nodes.of(&HashSet::from_iter(inodes));
            let evict = async {
                for dentry in held.iter().flat_map(|node| nodes.names_of(*node)) {
                    drop_stale_name(cache, &dentry).await;
                }
                // A directory can go only after all that was in it, which may take another pass.
                let mut tried = usize::MAX;
                while !held.is_empty() {
                    if held.len() < std::mem::replace(&mut tried, held.len()) {
                        notifier.prune(&held).await;
                    }
                    sleep(POLL_INTERVAL).await;
                    held.retain(|node| nodes.has(*node));
                }
            };
            let _ = timeout(FORGETTING_PATIENCE, evict).await;
            held.into_iter().filter(|node| nodes.has(*node)).map(|node| nodes.ino(node)).collect()
        }
        .boxed()
    }

    fn note_unlinked(&self, ino: Ino, charge: Option<Arc<dyn Any + Send + Sync>>) {
        self.0.nodes.note_unlinked(ino, charge);
    }
}

/// Drops a name that an orphan had, unless the kernel may by now have something else there. Dropping
/// that would unmount whatever is mounted on it.
async fn drop_stale_name(cache: &KernelCache, dentry: &Dentry) {
    let KernelCache { filesystem, nodes, notifier, .. } = cache;
    let occupant = filesystem.changes.glimpse(nodes.ino(dentry.directory), &dentry.name).await;
    let is_unknown = |it: Option<Entry>| it.is_none_or(|entry| !nodes.has(entry.ino.into()));
    if occupant.is_ok_and(is_unknown) && nodes.directory_at(dentry).is_none() {
        notifier.drop_name(dentry).await;
    }
}
