//! Passing other mounts' commits on to the kernel, for the calls that it answers without asking.

use std::collections::BTreeSet;

use futures::future::join_all;
use tarn_fs::{Alert, Alerts};

use super::listing::Listings;
use super::open_files::OpenFiles;
use crate::dentry::NodeId;
use crate::kernel_cache::KernelCache;

pub(super) async fn heed_alerts(
    cache: &'static KernelCache,
    files: &'static OpenFiles,
    listings: &'static Listings,
    mut alerts: Alerts,
) {
    while let Some(alert) = alerts.recv().await {
        // Each alert gets a task, so that one file's wait does not hold up the others.
        tokio::spawn(heed(cache, files, listings, alert));
    }
}

async fn heed(cache: &'static KernelCache, open: &OpenFiles, listings: &Listings, alert: Alert) {
    let files: BTreeSet<_> = match &alert.files {
        Some(files) => files.iter().copied().collect(),
        None => open.inodes(),
    };
    let being_read = files.into_iter().filter(|ino| cache.nodes.is_open_to_read(*ino));
    let given_away = alert.given_away.iter().flat_map(|ino| {
        let file = cache.nodes.is_open(*ino).then_some(NodeId::from(*ino));
        listings.open_nodes_of(*ino).into_iter().chain(file)
    });
    // If the steward cannot be reached, there is another alert when it can.
    tokio::join!(
        join_all(being_read.map(|ino| cache.catch_up(ino.into(), None))),
        join_all(given_away.map(|node| cache.impose_owner(node))),
    );
    drop(alert);
}
