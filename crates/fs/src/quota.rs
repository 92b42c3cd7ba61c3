//! Counting what a volume uses, and refusing to let it grow beyond its quota.
//!
//! What is committed is counted by the transaction that commits it, in its seat's tally. What an
//! open file has only staged is its *charge*, and files that have lost their last name are counted apart (`nameless`).
//! A write is refused before it is staged, so that its close need not be, and nothing is
//! ever committed for the quota's sake. The other mounts learn of charges through a *reservation*. None
//! of this takes a lease, so mounts that fill a volume together can overshoot a little.
//!
//! **Room is either free or promised, and the call says which.** `O_TRUNC` begins a rewrite, and the file keeps
//! its room for that (`charges`). `ftruncate` and holes free theirs at once, and promise nothing (`regrowth`).

mod charges;
mod following;
mod nameless;
mod regrowth;
mod reservations;

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tarn_coordination::{Incomplete, Transaction};
use tarn_format::{Accounts, Attributes, Charge, Ino, Key, Quota, QuotaKey, Reservation, Usage};
use tokio::sync::Notify;

pub(crate) use self::charges::{Account, Allowance, Removal};
use self::charges::{bytes_after, is_in_place, is_over_data};
pub(crate) use self::nameless::Nameless;
use self::nameless::{NamelessFiles, OutlastReleases};
use self::regrowth::Regrowths;
use self::reservations::{charge_of, step};
use crate::context::Context;
use crate::errno::require;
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

/// A volume's use in full.
#[derive(Clone, Copy)]
struct Count {
    quota: Quota,
    /// What it held when its limit was set.
    initial_bytes: u64,
    tallied: Usage,
    /// Every mount's, and the nameless files.
    charge: Charge,
}

/// What a commit does to its file's charge.
pub(crate) struct Settlement {
    old: Attributes,
    new: Attributes,
    reservation: Option<Reservation>,
}

/// The volume's quota, and what this mount's open files add to its use.
pub struct Quotas {
    context: Arc<Context>,
    this: Weak<Self>,
    /// The sum of the open files' [`Account`]s.
    charges: Arc<Mutex<Charge>>,
    nameless: Mutex<NamelessFiles>,
    /// Told when one is added to those.
    has_nameless: Notify,
    outlast_releases: OnceLock<OutlastReleases>,
    /// What this mount last told the others.
    reserved: Mutex<Option<Reservation>>,
    is_trim_due: AtomicBool,
    regrowths: Regrowths,
}

impl Count {
    /// What the volume would hold if everything were committed, with the room that is promised.
    fn expected(self) -> u64 {
        self.tallied.bytes.saturating_add(self.charge.expected).max(0) as u64
    }

    /// What it would hold if other mounts turned every overwrite into growth.
    fn utmost(self) -> u64 {
        self.tallied.bytes.saturating_add(self.charge.utmost).max(0) as u64
    }

    /// Whether `bytes` are more than the volume comes to unless its mounts race for room again and again.
    fn is_far_over(self, bytes: u64) -> bool {
        self.quota.bytes.is_some_and(|limit| bytes.div_ceil(2) > limit.max(self.initial_bytes))
    }

    fn space(self) -> Space {
        let Self { quota, tallied, .. } = self;
        // Overwrites count for nothing, yet other mounts can turn them into growth. That needs a bound.
        let bytes =
            self.expected().max(self.utmost().saturating_sub(quota.bytes.unwrap_or(u64::MAX)));
        Space { quota, bytes, inodes: tallied.inodes.max(0) as u64 }
    }
}

impl Quotas {
    pub(crate) fn new(context: Arc<Context>) -> Arc<Self> {
        let (charges, nameless, reserved, is_trim_due, regrowths) = Default::default();
        Arc::new_cyclic(|this| Self {
            context,
            this: this.clone(),
            charges,
            nameless,
            has_nameless: Notify::new(),
            outlast_releases: OnceLock::new(),
            reserved,
            is_trim_due,
            regrowths,
        })
    }

    /// The quota and its use as far as this mount has heard, or `None` if there is no quota.
    pub async fn space(&self) -> Result<Option<Space>> {
        self.outlast_removals().await;
        let count = self.context.mount.glimpse(|transaction| self.count_in(transaction)).await?;
        Ok(count.map(Count::space))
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
            let count = self.count_in(transaction)?;
            let quota = revise(count.map(|it| it.quota));
            if count.and_then(|it| it.quota.bytes) != quota.and_then(|it| it.bytes) {
                transaction.put(QuotaKey::Initial.key(), &count.map_or(0, Count::expected));
            }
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

    fn count_in(&self, transaction: &mut Transaction<'_>) -> Result<Option<Count>, Incomplete> {
        if usage::quota(transaction)?.is_none() {
            return Ok(None);
        }
        let mut accounts = Accounts::default();
        for (key, value) in transaction.scan(&QuotaKey::all(), usize::MAX)? {
            accounts.read(&key, &value).map_err(|_| transaction.damaged(&key))?;
        }
        let (Some(quota), Some(tallied)) = (accounts.quota, accounts.usage()) else {
            return Ok(None);
        };
        let nameless = Charge::of(self.context.mount.nameless_bytes());
        let reserved = accounts.reservations.iter().filter_map(|it| charge_of(transaction, it));
        let charge = reserved.fold(self.charge() + nameless, |sum, charge| sum + charge);
        Ok(Some(Count { quota, initial_bytes: accounts.initial_bytes, tallied, charge }))
    }

    /// This mount's, in all.
    fn charge(&self) -> Charge {
        *self.charges.lock()
    }

    /// Fails if the volume has all the inodes that it may.
    pub(crate) fn admit_inode(&self, transaction: &mut Transaction<'_>) -> Result<()> {
        let space = self.count_in(transaction)?.map(Count::space);
        require(space.is_none_or(|it| it.quota.allows_inodes(it.inodes + 1)), libc::EDQUOT)
    }

    /// Charges `file` for a write that is about to be staged, or fails if that would make the volume
    /// larger than it may be. The caller has the file's turn.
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
            let Some(count) = self.count_in(transaction)? else { return Ok(()) };
            let staged = &mut *file.staged.lock();
            let account = &mut *file.account.lock();
            let bytes = bytes_after(staged, committed, (position, length));
            let charge = account.charge_for(committed, bytes, staged.data_bytes() + length);
            let after = Count { charge: count.charge - account.charge() + charge, ..count };
            let entitlement = account.entitlement(committed, staged.allowance);
            // Two mounts can each use the room of a file's old bytes. If they write to different places,
            // both are kept and the file doubles. A commit must not fail for that, so it ends here.
            let former = entitlement.max(account.regrowth.map_or(0, |it| it.bytes));
            if after.is_far_over(after.utmost())
                && !is_in_place(staged, committed, former, (position, length))
            {
                // Beside a rewrite in place these can double a file, but not from far over.
                require(!after.is_far_over(after.expected()), libc::EDQUOT)?;
                let has_room = bytes <= account.promise(committed)
                    || is_over_data(transaction, (file.ino, committed), (position, length))?;
                require(has_room, libc::EDQUOT)?;
            }
            // In a file with holes, `bytes` takes any write for growth. That alone must not refuse it,
            // unless the room of what it replaces has been freed.
            let grows = bytes > entitlement
                && (count.quota.bytes.is_none_or(|limit| after.space().bytes <= limit)
                    || staged.cut.is_some()
                    || !staged.removal.is_empty()
                    || !is_over_data(transaction, (file.ino, committed), (position, length))?);
            if let Some(limit) = count.quota.bytes.filter(|_| grows) {
                let regrowth = account.regrowth.filter(|it| bytes <= it.bytes);
                let used = if regrowth.is_some() { after.expected() } else { after.space().bytes };
                require(self.regrowths.admit(regrowth, used, limit, step(limit)), libc::EDQUOT)?;
            }
            if grows {
                staged.allowance.grow(committed, bytes);
            }
            account.set_charge(&self.charges, charge);
            (account.bytes, account.last_write) = (bytes, length);
            Ok(())
        });
        admitted.await
    }

    /// Frees the room of what a staged edit through `handle` has removed from `range`, or keeps it for the
    /// file if that edit begins a rewrite. `charge` is from before the edit, since [`Self::charge_again`] may
    /// have seen it already. The caller has the file's turn.
    pub(crate) async fn note_removal(
        &self,
        (file, handle): (&OpenFile, Handle),
        (range, charge): (Range<u64>, Charge),
        begins_rewrite: bool,
    ) {
        // If this fails, the room is free at the commit.
        let noted = self.with_committed(file.ino, |transaction, committed| {
            let Some(count) = self.count_in(transaction)? else { return Ok(()) };
            let mut staged = file.staged.lock();
            staged.removal.add(transaction, (file.ino, committed), range.clone())?;
            let bytes = bytes_after(&mut staged, committed, (Position::End, 0));
            let mut account = file.account.lock();
            let before = account.entitlement_under(charge, committed, staged.allowance);
            // Another mount can take free room just as the file grows back. Without an end to that, each
            // such race would take the volume further over its limit than the last.
            let is_far_over = count.is_far_over(count.expected());
            // A rewriter may set the file's size on its way. Any other removal is meant to free room.
            if !begins_rewrite && (bytes < account.bytes || !account.is_rewriter(handle)) {
                account.end_promise();
                account.last_write = 0;
            }
            if begins_rewrite || is_far_over {
                account.begin_rewrite(handle, committed, before);
            }
            if bytes.max(account.promise(committed)) < before {
                let regrowth = self.regrowths.begin(account.regrowth, before, count.expected());
                account.regrowth = Some(regrowth);
            }
            account.bytes = bytes;
            staged.allowance.shrink(committed, bytes);
            drop((account, staged));
            self.charge_as_staged(file, committed, 0);
            Ok(())
        });
        let _ = noted.await;
        self.trim_reservation_soon();
    }

    /// Notes that `handle` is done with `file`, so that it will not come back for the room.
    pub(crate) async fn end_rewrite(&self, file: &OpenFile, handle: Handle) {
        if file.account.lock().end_rewrite(handle) {
            Box::pin(self.charge_again(file)).await;
        }
    }

    /// Notes that `file` has lost its last name, and so has no contents left for a rewrite to replace.
    async fn note_unlinked(&self, file: &OpenFile) {
        file.account.lock().end_promise();
        Box::pin(self.charge_again(file)).await;
    }

    /// Works out the charge of `file` anew, after a change that was not its own staged edit.
    pub(crate) async fn charge_again(&self, file: &OpenFile) {
        if !file.account.lock().is_in_use() {
            return;
        }
        // No commit can fall within a glimpse, so this needs no turn, which a writer may hold for long.
        let charged = self.with_committed(file.ino, |transaction, committed| {
            if transaction.has_lapsed_since(file.staged.lock().life) {
                file.account.lock().note_lapse();
                return Ok(());
            }
            // That writer's write may have been admitted, and not yet staged.
            let is_writing = file.turn.try_lock().is_err();
            let unstaged = if is_writing { file.account.lock().last_write } else { 0 };
            self.charge_as_staged(file, committed, unstaged);
            Ok(())
        });
        let _ = charged.await;
        self.trim_reservation_soon();
    }

    fn charge_as_staged(&self, file: &OpenFile, committed: &Attributes, unstaged: u64) {
        let staged = &mut *file.staged.lock();
        let account = &mut *file.account.lock();
        let bytes = bytes_after(staged, committed, (Position::End, unstaged));
        let charge = account.charge_for(committed, bytes, staged.data_bytes() + unstaged);
        account.set_charge(&self.charges, charge);
    }

    /// Notes that `file`'s staged writes have been thrown away.
    pub(crate) fn note_discard(&self, file: &OpenFile) {
        file.account.lock().note_discard();
        self.trim_reservation_soon();
    }

    /// Is part of the commit that turns `file` from `old` into `new`. If that frees room which is
    /// promised to the file, the other mounts must hear of both at once.
    pub(crate) fn prepare_commit(
        &self,
        transaction: &mut Transaction<'_>,
        file: &OpenFile,
        (old, new): (Attributes, Attributes),
    ) -> Result<Option<Settlement>> {
        let (quota, account) = (usage::quota(transaction)?, file.account.lock());
        if quota.is_none() && !account.is_in_use() {
            return Ok(None);
        }
        let change = account.charge_after_commit(&old, &new) - account.charge();
        let has_grown = quota.is_some_and(|quota| self.has_grown(quota, self.charge() + change));
        // What this commit tallies must not count as reserved too, even for a moment.
        let has_shrunk = quota.is_some()
            && self.is_reserved_beyond(self.charge() + change)
            && change.expected < 0;
        let reservation =
            (has_grown || has_shrunk).then(|| self.put_reservation(transaction, change));
        Ok(Some(Settlement { old, new, reservation }))
    }

    /// Notes that the commit has been made.
    pub(crate) fn note_commit(&self, file: &OpenFile, settlement: Settlement) {
        let Settlement { old, new, reservation } = settlement;
        let mut account = file.account.lock();
        let charge = account.charge_after_commit(&old, &new);
        account.note_commit(&old);
        account.set_charge(&self.charges, charge);
        drop(account);
        if reservation.is_some() {
            *self.reserved.lock() = reservation;
        }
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
            self.reserved.lock().take_if(|it| it.writer != transaction.writer());
            let committed = transaction.glimpse(&Key::first_of(ino))?;
            Ok(committed.map(|committed| charge(transaction, &committed).map(|()| quota)))
        });
        if let Some(quota) = charged.await?.transpose()? {
            self.reserve_if_grown(quota).await;
        }
        Ok(())
    }
}
