//! The advisory locks that this mount holds. A read fails if a lapse has taken one of them.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::{Mutex, MutexGuard};
use tarn_coordination::{Life, Stake, Transaction};
use tarn_estate::{Estate, Id, Section};
use tarn_format::{FileLock, Ino};

/// What one owner holds on one file.
pub(crate) struct Holding {
    pub(crate) life: Life,
    pub(crate) exclusive: Vec<FileLock>,
    /// The user whom its locks count against. An heir knows that only once the owner locks again.
    pub(crate) payer: Option<u32>,
    /// The file's count of losses when these locks were taken.
    /// An heir does not know.
    pub(crate) losses: Option<u64>,
    pub(crate) _stake: Stake,
}

/// The files on which each of this mount's owners holds some lock.
pub(crate) struct Held {
    holdings: Mutex<BTreeMap<(Ino, u64), Holding>>,
    estate: Estate,
}

impl Held {
    pub(crate) fn new(estate: Estate) -> Self {
        Self { holdings: Mutex::default(), estate }
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, BTreeMap<(Ino, u64), Holding>> {
        self.holdings.lock()
    }

    pub(crate) fn note(&self, key: (Ino, u64), holding: Option<Holding>) {
        let mut held = self.lock();
        self.record(key, holding.as_ref());
        match holding {
            Some(holding) => held.insert(key, holding),
            None => held.remove(&key),
        };
    }

    /// Call this before and after an attempt at a lock, since a kill may come between its transaction and its note.
    pub(crate) fn record_asking(&self, key @ (ino, owner): (Ino, u64), is_asking: bool) {
        if self.estate.is_kept() {
            let held = self.lock();
            match is_asking {
                _ if held.contains_key(&key) => {}
                true => self.estate.put(Section::Locker, Id(ino.0, owner), || None::<Life>),
                false => self.estate.remove(Section::Locker, Id(ino.0, owner)),
            }
        }
    }

    pub(crate) fn record(&self, (ino, owner): (Ino, u64), holding: Option<&Holding>) {
        match holding {
            Some(it) => self.estate.put(Section::Locker, Id(ino.0, owner), || Some(it.life)),
            None => self.estate.remove(Section::Locker, Id(ino.0, owner)),
        }
    }

    /// The owners whose locks on `ino` count against `payer`.
    pub(crate) fn owners_of(&self, ino: Ino, payer: Option<u32>) -> BTreeSet<u64> {
        let held = self.lock();
        let all = held.range((ino, 0)..=(ino, u64::MAX));
        all.filter(|(_, holding)| holding.payer == payer).map(|((_, owner), _)| *owner).collect()
    }

    pub(crate) fn any_lost(&self, transaction: &Transaction<'_>, ino: Ino) -> bool {
        let held = self.lock();
        held.range((ino, 0)..=(ino, u64::MAX))
            .any(|(_, holding)| transaction.has_lapsed_since(holding.life))
    }
}
