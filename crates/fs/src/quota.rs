//! Counting what a volume uses, and refusing to let it grow beyond its quota.
//!
//! What is committed is counted by the transaction that commits it, in its seat's tally. What a
//! file in use holds beyond that, because it is only staged or has lost its last name, is that file's *charge*.
//! A write is refused before it is staged, so a close never fails for want of room. The other mounts
//! learn of large charges through a *reservation*. None of this takes a lease, so mounts that fill a
//! volume together can overshoot a little.

mod nameless;
mod overwrites;
mod rewrites;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tarn_coordination::{Incomplete, Transaction};
use tarn_format::{Accounts, Attributes, Ino, Key, Kind, Quota, QuotaKey, Reservation};

pub(crate) use self::nameless::Nameless;
use self::nameless::NamelessFiles;
pub(crate) use self::rewrites::Rewrite;
use self::rewrites::Rewrites;
use crate::context::Context;
use crate::errno::require;
use crate::open::OpenFile;
use crate::staged::Position;
use crate::usage::{self, Charge};
use crate::{Errno, Result, inode};

/// A mount reserves again once its charges have grown by this part of the quota,
const RESERVATION_STEPS: u64 = 1000;
/// but never for less than this.
const RESERVATION_STEP_BYTES_MIN: u64 = 1 << 20;
/// How long a reservation waits for other changes to share its PUT.
const RESERVATION_DELAY: Duration = Duration::from_millis(100);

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

/// The charges of one mount's open files.
#[derive(Default)]
struct Charges {
    total: Arc<AtomicU64>,
    /// The total as this mount last reserved it.
    reserved: AtomicU64,
}

/// The volume's quota, and what this mount's open files add to its use.
pub struct Quotas {
    context: Arc<Context>,
    this: Weak<Self>,
    charges: Charges,
    nameless: NamelessFiles,
    rewrites: Rewrites,
}

impl Quotas {
    pub(crate) fn new(context: Arc<Context>) -> Arc<Self> {
        let (charges, nameless, rewrites) = Default::default();
        Arc::new_cyclic(|this| Self { context, this: this.clone(), charges, nameless, rewrites })
    }

    /// The quota and its use as far as this mount has heard, or `None` if there is no quota.
    pub async fn space(&self) -> Result<Option<Space>> {
        self.outlast_removals().await;
        Ok(self.context.mount.glimpse(|transaction| self.space_in(transaction)).await?)
    }

    /// Sets the quota, or removes it, and waits until that is durable. A volume that had none is
    /// counted by the next compaction. Until then [`Self::space`] cannot be trusted, so set no limit before.
    pub async fn set(&self, quota: Option<Quota>) -> Result<()> {
        let set = self.context.change(|transaction, _| {
            match quota {
                Some(quota) => transaction.put(QuotaKey::Limits.key(), &quota),
                None => transaction.delete(QuotaKey::Limits.key()),
            }
            // The root's lease orders rival changes, and any mount that walks a path then has this one.
            inode::touch_root(transaction)
        });
        set.await?;
        Ok(self.context.mount.flush().await?)
    }

    fn space_in(&self, transaction: &mut Transaction<'_>) -> Result<Option<Space>, Incomplete> {
        if usage::quota(transaction)?.is_none() {
            return Ok(None);
        }
        let mut accounts = Accounts::default();
        for (key, value) in transaction.scan(&QuotaKey::all(), usize::MAX)? {
            accounts.read(&key, &value).map_err(|_| transaction.damaged(&key))?;
        }
        let (Some(quota), Some(usage)) = (accounts.quota, accounts.usage()) else {
            return Ok(None);
        };
        let counts = |reservation: &&Reservation| {
            reservation.writer != transaction.writer() && transaction.is_live(reservation.writer)
        };
        let reserved = accounts.reservations.iter().filter(counts).map(|it| it.bytes);
        let bytes = (reserved.chain([self.charges.total.load(Relaxed)]))
            .fold(usage.bytes.max(0) as u64, u64::saturating_add);
        Ok(Some(Space { quota, bytes, inodes: usage.inodes.max(0) as u64 }))
    }

    /// Fails if the volume has all the inodes that it may.
    pub(crate) fn admit_inode(&self, transaction: &mut Transaction<'_>) -> Result<()> {
        let space = self.space_in(transaction)?;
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
        let Some((mut space, committed)) = self.space_and_attributes(file.ino).await? else {
            return Ok(());
        };
        if committed.links == 0 {
            // Another mount may have removed it.
            if !self.is_charged_nameless(file.ino) {
                space.bytes = space.bytes.saturating_add(committed.allocated);
            }
            self.charge_nameless(file.ino, committed.allocated);
        }
        let bytes = charge_after(file, &committed, position, length);
        let growth = bytes.saturating_sub(file.charge.lock().as_ref().map_or(0, |it| it.bytes));
        if let Some(limit) = space.quota.bytes.filter(|_| growth > 0) {
            let allocated = bytes.saturating_add(committed.allocated);
            let rewrite = file.rewrite.lock().filter(|it| allocated <= it.bytes);
            let used = space.bytes.saturating_add(growth);
            require(self.rewrites.admit(rewrite, used, limit, step(limit)), libc::EDQUOT)?;
        }
        self.charges.set(file, bytes);
        self.reserve_if_grown(space.quota).await;
        Ok(())
    }

    /// Notes that a truncation of `file` is about to be staged, which may begin a rewrite.
    pub(crate) async fn note_truncation(&self, file: &OpenFile) -> Result<()> {
        if let Some((space, committed)) = self.space_and_attributes(file.ino).await? {
            let mut rewrite = file.rewrite.lock();
            if rewrite.is_none_or(|it| it.bytes <= committed.allocated) {
                *rewrite = Some(self.rewrites.begin(committed.allocated, space.bytes));
            }
        }
        Ok(())
    }

    /// Charges a file that may just have lost its last name, for as long as it is held here.
    pub(crate) async fn charge_if_unlinked(&self, ino: Ino) {
        match self.space_and_attributes(ino).await {
            Ok(Some((space, Attributes { kind: Kind::File, links: 0, allocated, .. }))) => {
                self.charge_nameless(ino, allocated);
                self.reserve_if_grown(space.quota).await;
            }
            _ => self.context.note_unlinked(ino, None),
        }
    }

    /// Notes that `file`'s staged writes have been committed, and have left it with `attributes`.
    pub(crate) fn note_commit(&self, file: &OpenFile, attributes: &Attributes) {
        let charge = file.charge.lock().take();
        if attributes.links == 0 && (charge.is_some() || self.is_charged_nameless(file.ino)) {
            self.charge_nameless(file.ino, attributes.allocated);
        }
    }

    /// Gives back whatever part of this mount's reservation it no longer needs.
    pub(crate) async fn trim_reservation(&self) {
        if self.has_reserved_too_much() {
            Box::pin(self.reserve()).await;
        }
    }

    fn has_reserved_too_much(&self) -> bool {
        self.charges.total.load(Relaxed) < self.charges.reserved.load(Relaxed)
    }

    async fn reserve_if_grown(&self, quota: Quota) {
        let Some(limit) = quota.bytes else { return };
        if self.charges.total.load(Relaxed) >= self.charges.reserved.load(Relaxed) + step(limit) {
            Box::pin(self.reserve()).await;
        }
    }

    /// A failure is no reason to fail the caller's operation, and the next one tries again.
    async fn reserve(&self) {
        let reserved = self.context.change(|transaction, _| {
            let (writer, bytes) = (transaction.writer(), self.charges.total.load(Relaxed));
            let key = QuotaKey::Reservation(transaction.seat()).key();
            transaction.put(key, &Reservation { writer, bytes });
            transaction.confirm()?;
            self.charges.reserved.store(bytes, Relaxed);
            Ok(())
        });
        if reserved.await.is_ok() {
            self.context.mount.hurry(RESERVATION_DELAY);
        }
    }

    async fn space_and_attributes(&self, ino: Ino) -> Result<Option<(Space, Attributes)>> {
        let found = self.context.mount.glimpse(|transaction| match self.space_in(transaction)? {
            Some(space) => Ok(transaction.glimpse(&Key::first_of(ino))?.map(|it| (space, it))),
            None => Ok(None),
        });
        Ok(found.await?)
    }
}

/// How much a mount may add to a volume of this `limit` before it tells the others.
fn step(limit: u64) -> u64 {
    RESERVATION_STEP_BYTES_MIN.max(limit / RESERVATION_STEPS)
}

/// How much `file` would hold beyond what is committed, with one more write staged. That is exact for a file
/// without holes. In any other, a write that only replaces bytes may count until it is committed.
fn charge_after(file: &OpenFile, committed: &Attributes, position: Position, length: u64) -> u64 {
    let staged = file.staged.lock();
    let size = match position {
        Position::At(offset) | Position::InDoubt(offset) => {
            staged.size(committed.size).max(offset + length)
        }
        Position::End => staged.size(committed.size).saturating_add(length),
    };
    let allocated = size.min(committed.allocated.saturating_add(staged.data_bytes() + length));
    allocated.saturating_sub(committed.allocated)
}

impl Charges {
    fn set(&self, file: &OpenFile, bytes: u64) {
        let charge = Charge::new(self.total.clone(), bytes);
        *file.charge.lock() = Some(charge);
    }
}
