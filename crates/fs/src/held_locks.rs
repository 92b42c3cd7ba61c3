//! The advisory locks that this mount holds. A read fails if a lapse has taken one of them.

use std::collections::BTreeMap;

use parking_lot::{Mutex, MutexGuard};
use tarn_coordination::{Life, Stake, Transaction};
use tarn_format::{FileLock, Ino};

/// What one owner holds on one file.
pub(crate) struct Holding {
    pub(crate) life: Life,
    pub(crate) exclusive: Vec<FileLock>,
    pub(crate) _stake: Stake,
}

/// The files on which each of this mount's owners holds some lock.
#[derive(Default)]
pub(crate) struct Held(Mutex<BTreeMap<(Ino, u64), Holding>>);

impl Held {
    pub(crate) fn lock(&self) -> MutexGuard<'_, BTreeMap<(Ino, u64), Holding>> {
        self.0.lock()
    }

    pub(crate) fn note(&self, key: (Ino, u64), holding: Option<Holding>) {
        match holding {
            Some(holding) => self.lock().insert(key, holding),
            None => self.lock().remove(&key),
        };
    }

    pub(crate) fn any_lost(&self, transaction: &Transaction<'_>, ino: Ino) -> bool {
        let held = self.lock();
        held.range((ino, 0)..=(ino, u64::MAX))
            .any(|(_, holding)| transaction.has_lapsed_since(holding.life))
    }
}
