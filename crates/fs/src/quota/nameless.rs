//! The committed bytes of files that have no name, and so are in no tally.
//!
//! They count for as long as the file can be read here: while it is open, or could be opened again.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use futures::FutureExt;
use parking_lot::Mutex;
use tarn_format::Ino;

use super::Quotas;
use crate::usage::Charge;

pub(super) type NamelessFiles = Mutex<BTreeMap<Ino, Weak<Nameless>>>;

/// Its open file and its [`References`](crate::References) share it, and it counts until both let go.
pub(crate) struct Nameless {
    ino: Ino,
    quotas: Weak<Quotas>,
    charge: Mutex<Option<Charge>>,
    /// It has been seen to be held without a handle. Otherwise the kernel may be about to let go.
    is_known_held: AtomicBool,
}

impl Quotas {
    /// Counts `bytes` for the nameless file `ino`, in place of what was counted for it before.
    pub(super) fn charge_nameless(&self, ino: Ino, bytes: u64) {
        let nameless = {
            let mut files = self.nameless.lock();
            files.get(&ino).and_then(Weak::upgrade).unwrap_or_else(|| {
                let (charge, is_known_held) = Default::default();
                let new =
                    Arc::new(Nameless { ino, quotas: self.this.clone(), charge, is_known_held });
                files.insert(ino, Arc::downgrade(&new));
                new
            })
        };
        *nameless.charge.lock() = Some(Charge::new(self.charges.total.clone(), bytes));
        if let Some(file) = self.context.open.file(ino) {
            *file.nameless.lock() = Some(nameless.clone());
        }
        self.context.note_unlinked(ino, Some(nameless));
    }

    pub(super) fn is_charged_nameless(&self, ino: Ino) -> bool {
        self.nameless.lock().contains_key(&ino)
    }

    /// The kernel lets go of a file only after `unlink` has returned. This waits for that, so that the
    /// room is there for the caller's next call.
    pub(super) async fn outlast_removals(&self) {
        let files = Vec::from_iter(self.nameless.lock().values().cloned());
        let unsure = Vec::from_iter(files.iter().filter_map(|file| {
            let file = file.upgrade().filter(|it| !it.is_known_held.load(Relaxed))?;
            self.context.open.file(file.ino).is_none().then_some(file.ino)
        }));
        let Some(references) = self.context.references.get().filter(|_| !unsure.is_empty()) else {
            return;
        };
        for ino in references.among(unsure).await {
            let file = self.nameless.lock().get(&ino).cloned();
            file.and_then(|it| it.upgrade()).inspect(|it| it.is_known_held.store(true, Relaxed));
        }
    }
}

impl Drop for Nameless {
    fn drop(&mut self) {
        self.charge.get_mut().take();
        let Some(quotas) = self.quotas.upgrade() else { return };
        let mut files = quotas.nameless.lock();
        if files.get(&self.ino).is_some_and(|it| it.strong_count() == 0) {
            files.remove(&self.ino);
        }
        drop(files);
        if quotas.has_reserved_too_much() {
            let host = quotas.context.host.clone();
            host.spawn(async move { quotas.trim_reservation().await }.boxed());
        }
    }
}
