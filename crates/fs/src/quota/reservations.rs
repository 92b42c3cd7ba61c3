//! Telling the other mounts what this one's open files add to the volume.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use tarn_coordination::Transaction;
use tarn_format::{Quota, QuotaKey, Reservation, WriterId};

use super::Quotas;
use crate::{Result, usage};

/// A mount reserves again once its charges have grown by this part of the quota,
const STEPS: u64 = 1000;
/// but never for less than this.
const STEP_BYTES_MIN: u64 = 1 << 20;
/// How long a reservation waits for other changes to share its PUT.
const DELAY: Duration = Duration::from_millis(100);

/// How much a mount may add to a volume of this `limit` before it tells the others.
fn step(limit: u64) -> u64 {
    STEP_BYTES_MIN.max(limit / STEPS)
}

/// What `reservation` adds to the volume's use, unless it is void or this mount's own.
///
/// A suspended mount may come back with its staged writes, so it keeps the room that it has taken.
pub(super) fn charge_of(
    transaction: &Transaction<'_>,
    &Reservation { writer, bytes }: &Reservation,
) -> Option<u64> {
    let is_valid = transaction.is_live(writer) || transaction.may_resume(writer);
    (is_valid && writer != transaction.writer()).then_some(bytes)
}

/// One of this mount's reservations. They are numbered, since their calls may return in another order.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Told {
    number: u64,
    writer: WriterId,
    bytes: u64,
}

impl Told {
    pub(super) fn void_unless_by(&mut self, writer: WriterId) {
        if self.writer != writer {
            self.bytes = 0;
        }
    }
}

impl Quotas {
    /// Gives back whatever part of this mount's reservation it no longer needs.
    pub(crate) async fn trim_reservation(&self) {
        if self.has_room_to_give() {
            Box::pin(self.reserve()).await;
        }
    }

    /// The same in a moment, for a caller that cannot wait.
    pub(super) fn trim_reservation_soon(&self) {
        let Some(this) = self.this.upgrade() else { return };
        if self.has_room_to_give() && !self.is_trim_due.swap(true, Relaxed) {
            let trim = async move {
                tokio::time::sleep(DELAY).await;
                this.is_trim_due.store(false, Relaxed);
                this.trim_reservation().await;
            };
            self.context.host.spawn(trim.boxed());
        }
    }

    fn has_room_to_give(&self) -> bool {
        self.charge() < self.reserved_charge()
    }

    pub(super) fn reserved_charge(&self) -> u64 {
        self.reserved.lock().bytes
    }

    pub(super) async fn reserve_if_grown(&self, quota: Quota) {
        if self.has_grown(quota, self.charge()) {
            Box::pin(self.reserve()).await;
        }
    }

    /// Whether `charge` is further above what the other mounts know than it may be.
    pub(super) fn has_grown(&self, quota: Quota, charge: u64) -> bool {
        let growth = charge.saturating_sub(self.reserved_charge());
        quota.bytes.is_some_and(|limit| growth >= step(limit))
    }

    /// Replaces the stored reservation if it does not fit the charges, or is not what this mount believes it to be.
    pub(super) async fn correct_reservation(&self) -> Result<()> {
        let stored = self.context.mount.glimpse(|transaction| {
            let (writer, key) = (transaction.writer(), QuotaKey::Reservation(transaction.seat()));
            self.reserved.lock().void_unless_by(writer);
            let own = transaction.glimpse::<Reservation>(&key.key())?;
            let bytes = own.filter(|it| it.writer == writer).map_or(0, |it| it.bytes);
            let may_write = !transaction.has_lapsed_since(transaction.life());
            Ok(usage::quota(transaction)?.filter(|_| may_write).map(|quota| (quota, bytes)))
        });
        let Some((quota, stored)) = stored.await? else { return Ok(()) };
        if stored != self.reserved_charge()
            || self.has_room_to_give()
            || self.has_grown(quota, self.charge())
        {
            self.try_to_reserve().await?;
        }
        Ok(())
    }

    /// A failure is no reason to fail the caller's operation.
    async fn reserve(&self) {
        if self.try_to_reserve().await.is_err() {
            self.recount_soon();
        }
    }

    async fn try_to_reserve(&self) -> Result<()> {
        let put = |transaction: &mut Transaction<'_>, _| {
            Ok(self.put_reservation(transaction, self.charge()))
        };
        self.context.change_then(put, |told| self.note_told(told)).await?;
        self.context.mount.hurry(DELAY);
        Ok(())
    }

    /// Stores `bytes` as the sum of this mount's charges.
    pub(super) fn put_reservation(&self, transaction: &mut Transaction<'_>, bytes: u64) -> Told {
        let reservation = Reservation { writer: transaction.writer(), bytes };
        transaction.put(QuotaKey::Reservation(transaction.seat()).key(), &reservation);
        Told {
            number: self.reservations_made.fetch_add(1, Relaxed) + 1,
            writer: reservation.writer,
            bytes,
        }
    }

    pub(super) fn note_told(&self, told: Told) {
        let mut reserved = self.reserved.lock();
        *reserved = told.max(*reserved);
    }
}
