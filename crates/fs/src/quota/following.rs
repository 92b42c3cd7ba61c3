//! Keeping this mount's charges true as other mounts change the files that it holds.
//!
//! A file that another mount unlinks is in no tally, though it can still be read here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tarn_format::{Attributes, Batch, Ino, Part, QuotaKey, Value};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::Quotas;
use super::nameless::{HOLDING_POLL, Nameless};
use crate::usage;

/// How long to wait after a gap in the feed, which may be followed by another.
const GAP_REST: Duration = Duration::from_millis(50);
/// How long to wait after failing to read the cap on requests.
const FAILURE_REST: Duration = Duration::from_secs(10);

/// The files that other mounts may have unlinked, until it is known whether they are held here.
#[derive(Default)]
struct Unlinked {
    files: Mutex<BTreeSet<Ino>>,
    has_more: Notify,
}

impl Quotas {
    /// Keeps the charges of this mount's files true as other mounts change them. It never ends.
    pub async fn follow_changes(&self) {
        let (unlinked, has_new_cap) = (Unlinked::default(), Notify::new());
        tokio::join!(
            self.follow_feed(&unlinked, &has_new_cap),
            self.follow_cap(&has_new_cap),
            self.charge_while_held(&unlinked),
            self.evict_removed(),
            self.recount_when_due(),
            self.context.mount.tell_of_nameless()
        );
    }

    async fn follow_feed(&self, unlinked: &Unlinked, has_new_cap: &Notify) {
        let (cap, limits) = (QuotaKey::Requests.key(), QuotaKey::Limits.key());
        loop {
            let mut feed = self.context.mount.feed();
            has_new_cap.notify_one();
            self.recount_soon();
            while let Some(batch) = feed.next().await {
                if batch.changes.iter().any(|(key, _)| *key == cap) {
                    has_new_cap.notify_one();
                }
                if batch.changes.iter().any(|(key, _)| *key == limits) {
                    self.recount_soon();
                }
                if !feed.is_own(&batch) {
                    self.follow_batch(&batch, unlinked).await;
                }
            }
            sleep(GAP_REST).await;
        }
    }

    async fn follow_cap(&self, has_new_cap: &Notify) {
        loop {
            match self.request_cap().await {
                Ok(cap) => {
                    self.context.mount.keep_to(cap);
                    has_new_cap.notified().await;
                }
                Err(_) => sleep(FAILURE_REST).await,
            }
        }
    }

    async fn follow_batch(&self, batch: &Batch, unlinked: &Unlinked) {
        let Ok(Some(_)) = self.context.mount.glimpse(usage::quota).await else { return };
        for (key, value) in batch.changes.iter().filter(|it| it.0.part() == Some(Part::Attributes))
        {
            let attributes = value.as_deref().map(Attributes::decode);
            let is_unlinked = matches!(attributes, Some(Ok(Attributes { links: 0, .. })));
            if is_unlinked {
                self.context.open.file(key.ino()).inspect(|file| self.note_unlinked(file));
                unlinked.note(key.ino());
            }
        }
    }

    async fn charge_while_held(&self, unlinked: &Unlinked) {
        let mut held = BTreeMap::<Ino, Arc<Nameless>>::new();
        loop {
            match held.is_empty() {
                true => unlinked.has_more.notified().await,
                false => _ = timeout(HOLDING_POLL, unlinked.has_more.notified()).await,
            }
            let new = std::mem::take(&mut *unlinked.files.lock());
            let (mut kept, closed): (BTreeSet<Ino>, BTreeSet<Ino>) =
                held.keys().chain(&new).partition(|ino| self.context.open.file(**ino).is_some());
            if let Some(references) = self.context.references.get().filter(|_| !closed.is_empty()) {
                kept.extend(references.among(Vec::from_iter(closed)).await);
            }
            held.retain(|ino, _| kept.contains(ino));
            for &ino in new.intersection(&kept) {
                held.extend(self.count_if_nameless(ino).await.map(|charge| (ino, charge)));
            }
        }
    }
}

impl Unlinked {
    fn note(&self, ino: Ino) {
        self.files.lock().insert(ino);
        self.has_more.notify_one();
    }
}
