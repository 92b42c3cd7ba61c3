//! Leaving the locks to an heir.
//!
//! They belong to the writer id, and so last by themselves. The estate only says where to look for them.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use tarn_coordination::{Life, Transaction};
use tarn_estate::{Id, Section};
use tarn_format::{Ino, LockFamily};

use super::table::Locks;
use super::{FileLocks, Held, Holding, LockRequest};
use crate::{Errno, Result};

/// Each with the life in which it has its lock, unless it was still asking for one.
pub(crate) type Lockers = BTreeMap<Id, Option<Life>>;

impl Held {
    /// Call this before and after an attempt at a lock, since a kill may come between its transaction and its note.
    pub(super) fn record_asking(&self, key @ (ino, owner): (Ino, u64), is_asking: bool) {
        if self.estate.is_kept() {
            let held = self.lock();
            match is_asking {
                _ if held.contains_key(&key) => {}
                true => self.estate.put(Section::Locker, Id(ino.0, owner), || None::<Life>),
                false => self.estate.remove(Section::Locker, Id(ino.0, owner)),
            }
        }
    }

    pub(super) fn record(&self, (ino, owner): (Ino, u64), holding: Option<&Holding>) {
        match holding {
            Some(it) => self.estate.put(Section::Locker, Id(ino.0, owner), || Some(it.life)),
            None => self.estate.remove(Section::Locker, Id(ino.0, owner)),
        }
    }
}

impl FileLocks {
    pub(crate) fn bequeath(&self) {
        self.held.lock().iter().for_each(|(key, holding)| self.held.record(*key, Some(holding)));
    }

    pub(crate) async fn inherit(&self, lockers: Lockers) -> Result<()> {
        let inherit = |(Id(ino, owner), life)| self.inherit_one(Ino(ino), owner, life);
        try_join_all(lockers.into_iter().map(inherit)).await.map(drop)
    }

    async fn inherit_one(&self, ino: Ino, owner: u64, held_in: Option<Life>) -> Result<()> {
        let (pid, exclusive, excludes_other_mounts, first, last) = Default::default();
        let family = LockFamily::Range;
        let request =
            LockRequest { owner, pid, family, exclusive, excludes_other_mounts, first, last };
        let find = |transaction: &mut Transaction<'_>| {
            if let Some(life) = held_in.filter(|life| transaction.has_lapsed_since(*life)) {
                return Ok(Some((life, Vec::new())));
            }
            let locks = Locks::load(transaction, ino, request)?;
            let held = (transaction.life(), locks.exclusive_locks_of_owner());
            Ok::<_, Errno>(locks.owner_holds_any().then_some(held))
        };
        let holding = self.context.inspect(find).await?.map(|(life, exclusive)| Holding {
            life,
            exclusive,
            _stake: self.context.mount.inherit_stake(life, Some(ino)),
        });
        self.held.note((ino, owner), holding);
        Ok(())
    }
}
