//! Passing other mounts' commits on to the kernel, for the calls that it answers without asking.

use std::collections::{BTreeSet, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_fs::{Alert, Alerts};
use tarn_linux::dentry::NodeId;
use tarn_linux::sentinel::REVOCATION_TIME;
use tarn_mirror::timing::CATCHING_UP_PATIENCE;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::kernel_cache::KernelCache;
use crate::names::Listings;
use crate::open_files::OpenFiles;

/// How many of the open files are caught up with at once. A mount may have half a million.
const SWEEP_WIDTH: usize = 256;

/// Keeps what the kernel has of the open files and directories up to date.
pub(super) struct Watch {
    cache: Arc<KernelCache>,
    files: Arc<OpenFiles>,
    listings: Arc<Listings>,
    /// Asks for a sweep. Any number of requests during one make one more.
    is_sweep_due: Notify,
    /// Whether that must take in everything that is open, and not only the stale files.
    has_missed_alerts: AtomicBool,
    /// The nodes that a sweep's tasks are at, each with whether a later sweep has come by since its attempt began.
    under_way: Mutex<HashMap<NodeId, bool>>,
}

impl Watch {
    pub(super) fn new(cache: &Arc<KernelCache>, listings: &Arc<Listings>) -> Self {
        let (is_sweep_due, has_missed_alerts, under_way) = Default::default();
        Self {
            cache: cache.clone(),
            files: cache.files.clone(),
            listings: listings.clone(),
            is_sweep_due,
            has_missed_alerts,
            under_way,
        }
    }

    /// Never ends.
    pub(super) async fn keep(self: Arc<Self>, alerts: Alerts) {
        // The end of a read lease must not wait for a sweep to yield.
        tokio::spawn(self.clone().sweep());
        join(self.heed_alerts(alerts), self.watch_read_lease()).await;
    }

    async fn heed_alerts(self: &Arc<Self>, mut alerts: Alerts) {
        while let Some(alert) = alerts.recv().await {
            // Each alert gets a task, so that one file's wait does not hold up the others.
            tokio::spawn(self.clone().heed(alert));
        }
    }

    /// Keeps a read lease while files that are being read have pages, and revokes those whenever it is about to run
    /// out, since alerts may then no longer arrive. A running program's own file is left alone: that is not
    /// changed in place, and its program can use no other bytes.
    async fn watch_read_lease(&self) {
        let Self { cache, files, .. } = self;
        let filesystem = &cache.filesystem;
        loop {
            if cache.nodes.are_pages_being_read() {
                filesystem.keep_read_lease();
            }
            let mut renewal = pin!(filesystem.next_renewal());
            let left = filesystem.read_lease_left();
            if left > REVOCATION_TIME {
                cache.sentinel.follow_read_lease(|| filesystem.read_lease_left());
                // The sentinel hears of each renewal well before it would act.
                sleep((left - REVOCATION_TIME).min(REVOCATION_TIME)).await;
                continue;
            }
            let revocation = cache.revoke(files.being_read());
            let shared = cache.clone();
            tokio::spawn(async move {
                revocation.begun().await;
                shared.sentinel.stand_down();
            });
            if timeout(left, &mut renewal).await.is_err() {
                // What has been opened or looked at in the meantime is no better.
                files.being_read().into_iter().for_each(|ino| cache.nodes.note_stale(ino));
                renewal.await;
            }
            self.is_sweep_due.notify_one();
        }
    }

    async fn heed(self: Arc<Self>, alert: Alert) {
        let Self { cache, listings, .. } = &*self;
        let Some(files) = &alert.files else { return self.note_alerts_missed(alert.is_loss) };
        files.iter().filter(|_| alert.is_loss).for_each(|ino| cache.nodes.note_loss(*ino));
        let files = BTreeSet::from_iter(files.iter().copied());
        let given_away = alert.given_away.iter().flat_map(|ino| {
            let file = cache.nodes.may_be_open(*ino).then_some(NodeId::from(*ino));
            listings.open_nodes_of(*ino).into_iter().chain(file)
        });
        let open = files.into_iter().filter(|ino| cache.nodes.may_be_open(*ino));
        tokio::join!(
            join_all(open.map(|ino| self.pass_on(ino, move || _ = cache.revoke([ino])))),
            join_all(given_away.map(|node| cache.mirror.impose_owner(node))),
        );
        cache.outlast_abort().await;
        drop(alert);
    }

    /// A file whose handles have all lost writes for good keeps its size in the kernel, until it is next looked at.
    /// `sendfile` and its like end at that size without asking, so a smaller one would hide the loss from them.
    async fn pass_on(&self, ino: Ino, fall_behind: impl FnOnce()) {
        match self.cache.filesystem.handles.have_all_lost(ino) {
            true => _ = self.cache.revoke([ino]),
            false => self.cache.mirror.pass_on(ino, fall_behind).await,
        }
    }

    /// Notes that anything may have changed. No other mount waits for the kernel to be told.
    fn note_alerts_missed(&self, is_loss: bool) {
        for ino in self.files.being_read() {
            // A lapse takes nothing from a running program's file without changing its version.
            if is_loss {
                self.cache.nodes.note_loss(ino);
            }
            self.cache.nodes.note_stale(ino);
        }
        self.has_missed_alerts.store(true, Ordering::SeqCst);
        self.is_sweep_due.notify_one();
    }

    /// Catches up with the files that may have changed while this mount was out of touch, a few at a time.
    async fn sweep(self: Arc<Self>) {
        let nodes = &self.cache.nodes;
        loop {
            self.is_sweep_due.notified().await;
            let takes_all = self.has_missed_alerts.swap(false, Ordering::SeqCst);
            let files = self.files.inodes().into_iter();
            let (paged, others): (Vec<_>, Vec<_>) = files
                .filter(|ino| takes_all || nodes.is_stale(*ino))
                .partition(|ino| nodes.may_have_pages(*ino));
            let directories = if takes_all { self.listings.open_nodes() } else { BTreeSet::new() };
            let due = paged.into_iter().chain(others).map(NodeId::from).chain(directories);
            stream::iter(due).for_each_concurrent(SWEEP_WIDTH, |node| self.visit(node)).await;
        }
    }

    /// A file can be held up by its programs for as long as they like. Its task then goes on alone.
    async fn visit(self: &Arc<Self>, node: NodeId) {
        self.cache.outlast_silence().await;
        if *self.under_way.lock().entry(node).and_modify(|again| *again = true).or_default() {
            return;
        }
        let this = self.clone();
        let task = tokio::spawn(async move {
            loop {
                let (mirror, ino) = (&this.cache.mirror, this.cache.nodes.ino(node));
                let pass_on = this.pass_on(ino, || mirror.nodes.note_stale(ino));
                join(mirror.impose_missed_owner(node), pass_on).await;
                let mut under_way = this.under_way.lock();
                if under_way.remove(&node) != Some(true) {
                    return;
                }
                under_way.insert(node, false);
            }
        });
        let _ = timeout(CATCHING_UP_PATIENCE, task).await;
    }
}
