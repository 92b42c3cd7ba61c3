//! Leaving the locks to an heir.
//!
//! They belong to the writer id, and so last by themselves. The estate only says where to look for them.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use tarn_coordination::{Life, Transaction};
use tarn_estate::Id;
use tarn_format::{Ino, LockFamily};

use super::table::Locks;
use super::{FileLocks, LockRequest};
use crate::held_locks::Holding;
use crate::{Error, Result};

/// Each with the life in which it has its lock, unless it was still asking for one.
pub(crate) type Lockers = BTreeMap<Id, Option<Life>>;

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
            Ok::<_, Error>(locks.owner_holds_any().then_some(held))
        };
        let holding = self.context.inspect(find).await?.map(|(life, exclusive)| Holding {
            life,
            exclusive,
            payer: None,
            losses: None,
            _stake: self.context.mount.inherit_stake(life, Some(ino)),
        });
        self.held.note((ino, owner), holding);
        Ok(())
    }
}
