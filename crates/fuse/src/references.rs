//! Telling the inodes that programs hold from those that the kernel has merely cached.
//!
//! The kernel keeps a node for both. So it is asked to evict the nodes in question, and what stays is in use.

use std::any::Any;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tarn_format::Ino;
use tarn_fs::References;
use tokio::time::{sleep, timeout};

use crate::kernel_cache::KernelCache;

/// How long to wait for the FORGET requests that follow an eviction. A steward may be waiting too.
const FORGETTING_PATIENCE: Duration = Duration::from_millis(400);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

pub(crate) struct KernelReferences(pub(crate) &'static KernelCache);

impl References for KernelReferences {
    fn among(&self, inodes: Vec<Ino>) -> BoxFuture<'static, Vec<Ino>> {
        let KernelCache { nodes, notifier, .. } = self.0;
        async move {
            let mut held = nodes.of(&HashSet::from_iter(inodes));
            if !notifier.can_prune() {
                // A name that another mount has removed could stay cached for ever, with all its bytes.
                held.retain(|node| !nodes.may_be_cached_file(*node));
            }
            let evict = async {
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
