//! The committed bytes of files that have no name, and so are in no tally.
//!
//! They count for as long as the file can be read here: while it is open, or could be opened again.
//! Several mounts may hold one file, so the [`Mount`](tarn_coordination::Mount) keeps the sum.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use tarn_format::{Attributes, Ino, Kind};
use tokio::time::sleep;

use super::Quotas;
use crate::open::OpenFile;

/// How often to ask whether a file that another mount has unlinked is still held. The kernel takes it
/// for a file with a name, and so keeps it cached, and says nothing when programs let go of it.
pub(super) const HOLDING_POLL: Duration = Duration::from_millis(200);

pub(super) type OutlastReleases = Box<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>;

/// Those that one mount holds.
#[derive(Default)]
pub(super) struct NamelessFiles {
    files: BTreeMap<Ino, (Weak<Nameless>, u64)>,
}

/// Its open file and its [`References`](crate::References) share it, and it counts until all let go.
pub(super) struct Nameless {
    ino: Ino,
    quotas: Weak<Quotas>,
    /// It has been seen to be held without a handle. Otherwise the kernel may be about to let go.
    is_known_held: AtomicBool,
}

impl NamelessFiles {
    pub(super) fn bytes_of(&self, ino: Ino) -> Option<u64> {
        self.files.get(&ino).map(|(_, bytes)| *bytes)
    }
}

impl Quotas {
    /// Charges a file that may just have lost its last name, for as long as it is held here.
    pub(crate) async fn charge_if_unlinked(&self, ino: Ino) {
        let charge = self.count_if_nameless(ino).await;
        if let Some(file) = self.context.open.file(ino).filter(|_| charge.is_some()) {
            *file.nameless.lock() = charge.clone().map(|it| it as _);
            self.note_unlinked(&file);
        }
        self.context.note_unlinked(ino, charge.map(|it| it as _));
    }

    /// Has the kernel let go of the removed files that it merely caches. It does not by itself if it knows
    /// one by a name that another mount has moved or removed. It never ends.
    pub(super) async fn evict_removed(&self) {
        loop {
            let mut lingering = Vec::from_iter(self.nameless.lock().files.keys().copied());
            if lingering.is_empty() {
                self.has_nameless.notified().await;
                continue;
            }
            sleep(HOLDING_POLL).await;
            lingering.retain(|ino| self.nameless.lock().bytes_of(*ino).is_some());
            lingering.retain(|ino| self.context.open.file(*ino).is_none());
            if let Some(references) = self.context.references.get()
                && !lingering.is_empty()
            {
                references.among(lingering).await;
            }
        }
    }

    pub(super) async fn count_if_nameless(&self, ino: Ino) -> Option<Arc<Nameless>> {
        let mut charge = None;
        let counted = self.with_committed(ino, |_, committed| {
            if let Attributes { kind: Kind::File, links: 0, allocated, .. } = *committed {
                charge = Some(self.count_nameless(ino, allocated));
            }
            Ok(())
        });
        counted.await.ok().and(charge)
    }

    /// Counts `bytes` for the nameless file `ino`, in place of what was counted for it before.
    fn count_nameless(&self, ino: Ino, bytes: u64) -> Arc<Nameless> {
        let mut all = self.nameless.lock();
        let file = all.files.get(&ino).and_then(|(it, _)| it.upgrade()).unwrap_or_else(|| {
            Arc::new(Nameless { ino, quotas: self.this.clone(), is_known_held: false.into() })
        });
        all.files.insert(ino, (Arc::downgrade(&file), bytes));
        self.context.mount.hold_nameless(ino, bytes);
        self.has_nameless.notify_one();
        file
    }

    /// The same, for at least as long as `file` is open.
    pub(super) fn count_while_open(&self, file: &OpenFile, bytes: u64) {
        let nameless = self.count_nameless(file.ino, bytes);
        *file.nameless.lock() = Some(nameless);
    }

    /// Says how to wait, briefly, for the releases of the files that have been closed. Call it at most once.
    pub fn outlast_releases_with(&self, outlast: OutlastReleases) {
        let _ = self.outlast_releases.set(outlast);
    }

    /// The kernel lets go of a file only after `close` and `unlink` have returned. This waits for that, so
    /// that the room is there for the caller's next call.
    pub(super) async fn outlast_removals(&self) {
        let mut open = BTreeSet::from_iter(self.nameless.lock().files.keys().copied());
        open.retain(|ino| self.context.open.file(*ino).is_some());
        if let Some(outlast) = self.outlast_releases.get().filter(|_| !open.is_empty()) {
            outlast().await;
        }
        let files = self.nameless.lock().files.clone();
        let unsure = Vec::from_iter(files.iter().filter_map(|(ino, (file, _))| {
            let is_known_held = file.upgrade().is_some_and(|it| it.is_known_held.load(Relaxed));
            (!is_known_held && self.context.open.file(*ino).is_none()).then_some(*ino)
        }));
        let Some(references) = self.context.references.get().filter(|_| !unsure.is_empty()) else {
            return;
        };
        let held = BTreeSet::from_iter(references.among(unsure.clone()).await);
        for ino in unsure {
            if held.contains(&ino) {
                files[&ino].0.upgrade().inspect(|it| it.is_known_held.store(true, Relaxed));
            } else if self.context.open.file(ino).is_none() {
                // The thread that has let go of it may not have dropped its charge yet.
                let mut all = self.nameless.lock();
                all.files.remove(&ino);
                self.context.mount.hold_nameless(ino, 0);
            }
        }
    }
}

impl Drop for Nameless {
    fn drop(&mut self) {
        let Some(quotas) = self.quotas.upgrade() else { return };
        let mut all = quotas.nameless.lock();
        if all.files.get(&self.ino).is_some_and(|(file, _)| file.strong_count() == 0) {
            all.files.remove(&self.ino);
            quotas.context.mount.hold_nameless(self.ino, 0);
        }
    }
}
