//! Counting what a volume uses, and refusing to let it grow beyond its quota.
//!
//! What is committed is counted by the transaction that commits it, in its seat's tally. What an
//! open file has only staged is its *charge*, and files that have lost their last name are counted apart (`nameless`).
//! A write is refused before it is staged, so that its close need not be, and nothing is
//! ever committed for the quota's sake. The other mounts learn of charges through a *reservation*. None
//! of this takes a lease, so mounts that fill a volume together can overshoot a little.
//!
//! **Only a commit frees room** (`account.rs`). On a volume that is over its limit, a file keeps its room even then,
//! until the handle that shrank it is closed. It could otherwise not be filled again (`journal/quotas.md`).

mod charges;
mod following;
mod nameless;
mod recount;
mod requests;
mod reservations;
mod succession;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tarn_coordination::{Incomplete, Transaction};
use tarn_format::{Accounts, Attributes, Ino, Key, Quota, QuotaKey};
use tokio::sync::Notify;

use self::charges::{growth_after, is_over_data};
use self::nameless::{NamelessFiles, OutlastReleases};
use self::reservations::{Told, charge_of};
use crate::context::Context;
use crate::error::require;
use crate::open::OpenFile;
use crate::staged::Position;
use crate::{Errno, Handle, Result, inode, usage};

/// A volume's quota, and how much of it is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    /// Its limits.
    pub quota: Quota,
    /// The bytes in files, including those that are not yet committed.
    pub bytes: u64,
    /// The inodes that have a name.
    pub inodes: u64,
}

/// What a commit does to its file's charge.
pub(crate) struct Settlement {
    new: Attributes,
    charge: u64,
    reservation: Option<Told>,
    _tallied: Tallied,
}

/// The part of a charge that a commit in flight has tallied, and that must not count twice until that returns.
struct Tallied {
    bytes: u64,
    total: Arc<AtomicU64>,
}

impl Drop for Tallied {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Relaxed);
    }
}

/// The volume's quota, and what this mount's open files add to its use.
pub struct Quotas {
    context: Arc<Context>,
    this: Weak<Self>,
    /// The sum of the open files' [accounts](crate::account).
    charges: Arc<AtomicU64>,
    /// The sum of the [`Tallied`].
    tallied: Arc<AtomicU64>,
    nameless: Mutex<NamelessFiles>,
    /// Told when one is added to those.
    has_nameless: Notify,
    outlast_releases: OnceLock<OutlastReleases>,
    /// What this mount last told the others.
    reserved: Mutex<Told>,
    reservations_made: AtomicU64,
    is_trim_due: AtomicBool,
    /// Whether the volume had a quota when its use was last added up.
    had_quota: AtomicBool,
    is_recount_due: Notify,
}

impl Quotas {
    pub(crate) fn new(context: Arc<Context>) -> Arc<Self> {
        let (charges, tallied, nameless, reserved, reservations_made, is_trim_due) =
            Default::default();
        Arc::new_cyclic(|this| Self {
            context,
            this: this.clone(),
            charges,
            tallied,
            nameless,
            has_nameless: Notify::new(),
            outlast_releases: OnceLock::new(),
            reserved,
            reservations_made,
            is_trim_due,
            had_quota: AtomicBool::new(false),
            is_recount_due: Notify::new(),
        })
    }

    /// The quota and its use as far as this mount has heard, or `None` if there is no quota.
    pub async fn space(&self) -> Result<Option<Space>> {
        // A monitor that asks this of every mount must not keep their volumes open.
        if Box::pin(self.context.mount.glance()).await {
            Box::pin(self.context.mount.wake()).await?;
        }
        self.outlast_removals().await;
        Ok(self.context.mount.glimpse(|transaction| self.count_in(transaction)).await?)
    }

    /// Sets the quota, or removes it, and waits until that is durable. A volume that had none is
    /// counted by the next compaction. Until then [`Self::space`] cannot be trusted, so set no limit before.
    pub async fn set(&self, quota: Option<Quota>) -> Result<()> {
        self.update(|_| quota).await.map(drop)
    }

    /// The same for whatever `revise` makes of the present quota, with no rival's change in between.
    /// It gives what it has set.
    pub async fn update(
        &self,
        revise: impl Fn(Option<Quota>) -> Option<Quota>,
    ) -> Result<Option<Quota>> {
        let set = self.context.change(|transaction, _| {
            // The root's lease orders rival changes, and any mount that walks a path then has this one.
            inode::touch_root(transaction)?;
            let quota = revise(self.count_in(transaction)?.map(|it| it.quota));
            match quota {
                Some(quota) => transaction.put(QuotaKey::Limits.key(), &quota),
                None => transaction.delete(QuotaKey::Limits.key()),
            }
            Ok(quota)
        });
        let quota = set.await?;
        self.context.mount.flush().await?;
        Ok(quota)
    }

    fn count_in(&self, transaction: &mut Transaction<'_>) -> Result<Option<Space>, Incomplete> {
        let has_quota = usage::quota(transaction)?.is_some();
        // The feed shows a new quota too, but it pauses under load.
        if self.had_quota.load(Relaxed) != has_quota {
            self.had_quota.store(has_quota, Relaxed);
            self.recount_soon();
        }
        if !has_quota {
            return Ok(None);
        }
        let mut accounts = Accounts::default();
        for (key, value) in transaction.scan(&QuotaKey::all(), usize::MAX)? {
            accounts.read(&key, &value).map_err(|_| transaction.damaged(&key))?;
        }
        let (Some(quota), Some(tallied)) = (accounts.quota, accounts.usage()) else {
            return Ok(None);
        };
        let reserved = accounts.reservations.iter().filter_map(|it| charge_of(transaction, it));
        let own = [self.charge(), self.context.mount.nameless_bytes()];
        let bytes = reserved.chain(own).fold(tallied.bytes.max(0) as u64, u64::saturating_add);
        Ok(Some(Space { quota, bytes, inodes: tallied.inodes.max(0) as u64 }))
    }

    /// This mount's, in all.
    fn charge(&self) -> u64 {
        self.charges.load(Relaxed).saturating_sub(self.tallied.load(Relaxed))
    }

    /// Fails if the volume has all the inodes that it may.
    pub(crate) fn admit_inode(&self, transaction: &mut Transaction<'_>) -> Result<()> {
        let space = self.count_in(transaction)?;
        require(space.is_none_or(|it| it.quota.allows_inodes(it.inodes + 1)), libc::EDQUOT)
    }

    /// Charges `file` for a write that is about to be staged, or fails if that would make the volume
    /// larger than it may be. The caller has the file's turn and its token, and has seen the commits of
    /// the token's earlier holders. Two mounts could otherwise each use the room of its old bytes.
    pub(crate) async fn admit_write(
        &self,
        file: &OpenFile,
        position: Position,
        length: u64,
    ) -> Result<()> {
        match self.try_to_admit(file, position, length).await {
            Err(Errno(libc::EDQUOT)) => {
                Box::pin(self.outlast_removals()).await;
                Box::pin(self.try_to_admit(file, position, length)).await
            }
            outcome => outcome,
        }
    }

    async fn try_to_admit(&self, file: &OpenFile, position: Position, length: u64) -> Result<()> {
        let admitted = self.with_committed(file.ino, |transaction, committed| {
            if committed.links == 0
                && self.nameless.lock().bytes_of(file.ino) != Some(committed.allocated)
            {
                // Another mount has removed it, or written to it since.
                self.count_while_open(file, committed.allocated);
            }
            let Some(space) = self.count_in(transaction)? else { return Ok(()) };
            let staged = file.staged.lock();
            let mut account = file.account.lock();
            let growth = growth_after(&staged, committed, (position, length));
            let lack = growth.saturating_sub(account.charge());
            if lack == 0 {
                Ok(())
            } else if space.quota.allows_bytes(space.bytes.saturating_add(lack)) {
                account.set_charge(&self.charges, growth);
                Ok(())
            } else {
                let file = (file.ino, committed, staged.cut);
                require(is_over_data(transaction, file, (position, length))?, libc::EDQUOT)
            }
        });
        admitted.await
    }

    /// Notes that `handle` has removed bytes from `file`, and may mean to replace them.
    pub(crate) fn begin_rewrite(&self, file: &OpenFile, handle: Handle) {
        file.account.lock().add_rewriter(&self.context.open.estate, handle);
    }

    /// Notes that `handle` is done with `file`, so that it will not come back for the room.
    pub(crate) fn end_rewrite(&self, file: &OpenFile, handle: Handle) {
        file.account.lock().rewriters.remove(&handle);
        self.release_if_idle(file);
    }

    /// Notes that `file` has lost its last name, and so has no contents left for a rewrite to replace.
    fn note_unlinked(&self, file: &OpenFile) {
        file.account.lock().rewriters.clear();
        self.release_if_idle(file);
    }

    /// Takes back the room of a file that no commit will come for.
    fn release_if_idle(&self, file: &OpenFile) {
        // Whoever has the turn may have had a write admitted, and not yet staged.
        if file.account.lock().charge() > 0
            && let Ok(_turn) = file.turn.try_lock()
            && file.staged.lock().is_empty()
            && file.account.lock().rewriters.is_empty()
        {
            self.note_discard(file);
        }
    }

    /// Notes that `file`'s staged writes have been thrown away.
    pub(crate) fn note_discard(&self, file: &OpenFile) {
        {
            let mut account = file.account.lock();
            account.release();
            account.record(&self.context.open.estate, 0);
        }
        self.trim_reservation_soon();
    }

    /// Is part of the commit that turns `file` from `old` into `new`. The other mounts must hear of its
    /// new tally and its new charge at once.
    pub(crate) fn prepare_commit(
        &self,
        transaction: &mut Transaction<'_>,
        file: &OpenFile,
        (old, new): (Attributes, Attributes),
    ) -> Result<Option<Settlement>> {
        let opener = *file.rewriter.lock();
        let mut account = file.account.lock();
        account.note_commit(new.size == 0, opener);
        let before = account.charge();
        let tally = |left: u64| {
            let bytes = before.saturating_sub(left);
            self.tallied.fetch_add(bytes, Relaxed);
            Tallied { bytes, total: self.tallied.clone() }
        };
        let Some(quota) = usage::quota(transaction)? else {
            return Ok((account.charge() > 0).then(|| Settlement {
                new,
                charge: 0,
                reservation: None,
                _tallied: tally(0),
            }));
        };
        let unused = (old.allocated + account.charge()).saturating_sub(new.allocated);
        let is_rewritten = unused > 0 && new.links > 0 && !account.rewriters.is_empty();
        let is_over = |space: Space| !quota.allows_bytes(space.bytes);
        let keeps_room = is_rewritten && self.count_in(transaction)?.is_some_and(is_over);
        let charge = if keeps_room { unused } else { 0 };
        // Now, since a daemon can be killed between the commit and its return.
        account.record(&self.context.open.estate, charge);
        let total = self.charge().saturating_sub(account.charge()) + charge;
        // What this commit tallies must not count as reserved too, even for a moment.
        let has_shrunk = charge < account.charge() && total < self.reserved_charge();
        let reservation = (has_shrunk || self.has_grown(quota, total))
            .then(|| self.put_reservation(transaction, total));
        Ok(Some(Settlement { new, charge, reservation, _tallied: tally(charge) }))
    }

    /// Notes that the commit has been made.
    pub(crate) fn note_commit(&self, file: &OpenFile, settlement: Settlement) {
        let Settlement { new, charge, reservation, _tallied } = settlement;
        file.account.lock().set_charge(&self.charges, charge);
        reservation.inspect(|told| self.note_told(*told));
        if new.links == 0 {
            self.count_while_open(file, new.allocated);
        }
    }

    /// If there is a quota, has `charge` look at what is committed of `ino`, and then tells the other
    /// mounts if they need to know. No commit falls in between.
    async fn with_committed(
        &self,
        ino: Ino,
        mut charge: impl FnMut(&mut Transaction<'_>, &Attributes) -> Result<()>,
    ) -> Result<()> {
        let charged = self.context.mount.glimpse(|transaction| {
            let Some(quota) = usage::quota(transaction)? else { return Ok(None) };
            // What was reserved under an id that this mount has lost is void.
            self.reserved.lock().void_unless_by(transaction.writer());
            let committed = transaction.glimpse(&Key::first_of(ino))?;
            Ok(committed.map(|committed| charge(transaction, &committed).map(|()| quota)))
        });
        if let Some(quota) = charged.await?.transpose()? {
            self.reserve_if_grown(quota).await;
        }
        Ok(())
    }
}
