//! Passing other mounts' commits on to the kernel, for the calls that it answers without asking.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::future::{join, join_all};
use tarn_format::Ino;
use tarn_fs::{Alert, Alerts};
use tokio::time::{sleep, timeout};

use super::listing::Listings;
use super::open_files::OpenFiles;
use crate::dentry::NodeId;
use crate::kernel_cache::{KernelCache, REVOCATION_TIME};

/// How long catching up may take before cruder means are used, well within the wait of another mount's close.
const CATCHING_UP_PATIENCE: Duration = Duration::from_millis(300);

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

/// Keeps a read lease while files that are being read have pages, and revokes those whenever it is about to run
/// out, since alerts may then no longer arrive. A running program's own file is left alone: that is not
/// changed in place, and its program can use no other bytes.
pub(super) async fn watch_read_lease(cache: &'static KernelCache, files: &'static OpenFiles) {
    let filesystem = &cache.filesystem;
    loop {
        let being_read = files.being_read();
        if being_read.iter().any(|ino| cache.nodes.may_have_pages(*ino)) {
            filesystem.keep_read_lease();
        }
        let mut renewal = pin!(filesystem.next_renewal());
        let left = filesystem.read_lease_left();
        if left > REVOCATION_TIME {
            cache.sentinel.follow_read_lease(filesystem);
            // The sentinel hears of each renewal well before it would act.
            sleep((left - REVOCATION_TIME).min(REVOCATION_TIME)).await;
            continue;
        }
        let revocation = cache.revoke(being_read);
        tokio::spawn(async {
            revocation.begun().await;
            cache.sentinel.stand_down();
        });
        if timeout(left, &mut renewal).await.is_err() {
            // What has been opened or looked at in the meantime is no better.
            files.being_read().into_iter().for_each(|ino| cache.nodes.note_stale(ino));
            renewal.await;
        }
        for ino in files.inodes().into_iter().filter(|ino| cache.nodes.is_stale(*ino)) {
            tokio::spawn(cache.catch_up(ino.into(), None));
        }
    }
}

async fn heed(cache: &'static KernelCache, open: &OpenFiles, listings: &Listings, alert: Alert) {
    let files: BTreeSet<_> = match &alert.files {
        Some(files) => files.iter().copied().collect(),
        None => open.inodes(),
    };
    // A lapse takes nothing from a running program's file without changing its version.
    let lost = if alert.files.is_some() { &files } else { &open.being_read() };
    lost.iter().filter(|_| alert.is_loss).for_each(|ino| cache.nodes.note_loss(*ino));
    let (being_read, others): (Vec<_>, Vec<_>) =
        files.into_iter().partition(|ino| cache.nodes.is_open_to_read(*ino));
    let in_doubt = others.into_iter().filter(|ino| cache.nodes.may_be_written_in_doubt(*ino));
    let given_away = alert.given_away.iter().flat_map(|ino| {
        let file = cache.nodes.may_be_open(*ino).then_some(NodeId::from(*ino));
        listings.open_nodes_of(*ino).into_iter().chain(file)
    });
    let unheard_of = match alert.files {
        Some(_) => BTreeSet::new(),
        None => open.inodes().into_iter().map(NodeId::from).chain(listings.open_nodes()).collect(),
    };
    tokio::join!(
        join_all(unheard_of.into_iter().map(|node| cache.impose_missed_owner(node))),
        join_all(being_read.into_iter().map(|ino| tell_kernel(cache, ino, alert.files.is_some()))),
        join_all(in_doubt.map(|ino| tell_size(cache, ino))),
        join_all(given_away.map(|node| cache.impose_owner(node))),
    );
    drop(alert);
}

/// If this fails, the file is stale, and is caught up with when the read lease is back.
async fn tell_kernel(cache: &'static KernelCache, ino: Ino, has_changed: bool) {
    let mut catching_up = pin!(cache.catch_up(ino.into(), None));
    if timeout(CATCHING_UP_PATIENCE, &mut catching_up).await.is_err() {
        match has_changed {
            true => _ = cache.revoke([ino]),
            false => cache.nodes.note_stale(ino),
        }
        let _ = join(cache.raise_size(ino, 0..0), catching_up).await;
    }
}

/// Once the kernel has the new size, a write at the old one is known to be no append. If this takes too long,
/// such a write stays in doubt, which is safe.
async fn tell_size(cache: &'static KernelCache, ino: Ino) {
    let _ = timeout(CATCHING_UP_PATIENCE, tokio::spawn(cache.catch_up(ino.into(), None))).await;
}
