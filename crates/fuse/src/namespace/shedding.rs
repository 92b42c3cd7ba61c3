//! Having the kernel forget inodes. It would keep them until the machine's memory ran short, and the daemon records each.

use std::sync::Arc;

use tarn_linux::dentry::NodeId;
use tokio::time::sleep;

use super::Namespace;
use crate::timing::{CROWDING_INTERVAL, FORGETTING_TIME};

/// Their records take about 60 MB. A file is looked up at each use anyway, so little is lost with one.
const UNUSED_INODES_MAX: usize = 100_000;

/// What the kernel still holds after shedding.
pub struct Held {
    /// How many inodes.
    pub inodes: usize,
    /// Whether they are all directories.
    pub are_directories: bool,
}

impl Namespace {
    /// Sheds, and says what is left.
    pub(crate) async fn find_held(self: Arc<Self>) -> Held {
        let (inodes, nodes) = (self.clone().shed_inodes().await, &self.nodes);
        let is_directory = |node| node == NodeId::ROOT || nodes.is_directory(node);
        Held { inodes, are_directories: nodes.all().into_iter().all(is_directory) }
    }

    /// Has the kernel forget the inodes that are not in use, and gives the number that are left.
    pub(crate) async fn shed_inodes(self: Arc<Self>) -> usize {
        let mut left = usize::MAX;
        // A directory can go only after all that is in it, which may take another pass.
        loop {
            self.notifier.prune(&self.nodes.all()).await;
            sleep(FORGETTING_TIME).await;
            let before = std::mem::replace(&mut left, self.nodes.shrink());
            if left >= before {
                return left;
            }
        }
    }

    /// Sheds them whenever a walk of a large tree has brought too many, and then calls `after`.
    pub(crate) async fn bound_inodes(self: Arc<Self>, after: fn()) {
        let mut in_use = 0;
        loop {
            sleep(CROWDING_INTERVAL).await;
            let count = self.nodes.count();
            in_use = count.min(in_use);
            // Shedding visits those in use too, so it waits until they have been matched.
            if count > in_use + UNUSED_INODES_MAX.max(in_use) {
                in_use = self.clone().shed_inodes().await;
                after();
                tracing::info!(count, left = in_use, "has had the kernel forget inodes");
            }
        }
    }
}
