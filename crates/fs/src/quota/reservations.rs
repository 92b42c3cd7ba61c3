//! Telling the other mounts what this one's open files add to the volume.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use tarn_coordination::Transaction;
use tarn_format::{Charge, Quota, QuotaKey, Reservation};

use super::Quotas;

/// A mount reserves again once its charges have grown by this part of the quota,
const STEPS: u64 = 1000;
/// but never for less than this.
const STEP_BYTES_MIN: u64 = 1 << 20;
/// How long a reservation waits for other changes to share its PUT.
const DELAY: Duration = Duration::from_millis(100);

/// How much a mount may add to a volume of this `limit` before it tells the others.
pub(super) fn step(limit: u64) -> u64 {
    STEP_BYTES_MIN.max(limit / STEPS)
}

/// What `reservation` adds to the volume's use, unless it is void or this mount's own.
///
/// A suspended mount may come back with its staged writes and its promises, or leave its staged
/// truncations undone. So it keeps the room that it has taken, and gives none.
pub(super) fn charge_of(
    transaction: &Transaction<'_>,
    &Reservation { writer, charge }: &Reservation,
) -> Option<Charge> {
    if writer == transaction.writer() {
        None
    } else if transaction.is_live(writer) {
        Some(charge)
    } else {
        let expected = charge.expected.max(0);
        transaction.may_resume(writer).then_some(Charge { expected, ..charge })
    }
}

impl Quotas {
    /// Gives back whatever part of this mount's reservation it no longer needs.
    pub(crate) async fn trim_reservation(&self) {
        if self.has_room_to_give() {
            Box::pin(self.reserve()).await;
        }
    }

    /// The same in a moment, by when most truncations have been followed by their writes.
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
        let (now, then) = (self.charge(), self.reserved_charge());
        now.expected < then.expected
            || now.utmost < then.utmost
            // Room that is no longer free must not stay on offer, however little it is.
            || then.expected < now.expected.min(0)
    }

    fn reserved_charge(&self) -> Charge {
        self.reserved.lock().map_or_else(Charge::default, |it| it.charge)
    }

    /// Whether the other mounts expect more of this one than `charge`.
    pub(super) fn is_reserved_beyond(&self, charge: Charge) -> bool {
        self.reserved.lock().is_some_and(|it| charge.expected < it.charge.expected)
    }

    pub(super) async fn reserve_if_grown(&self, quota: Quota) {
        if self.has_grown(quota, self.charge()) {
            Box::pin(self.reserve()).await;
        }
    }

    /// Whether `charge` is further above what the other mounts know than it may be.
    pub(super) fn has_grown(&self, quota: Quota, charge: Charge) -> bool {
        let growth = charge - self.reserved_charge();
        let step = quota.bytes.map(step);
        step.is_some_and(|step| growth.expected.max(growth.utmost) >= step as i64)
    }

    /// A failure is no reason to fail the caller's operation, and the next one tries again.
    async fn reserve(&self) {
        let reserved = self.context.change(|transaction, _| {
            let reservation = self.put_reservation(transaction, Charge::default());
            transaction.confirm()?;
            *self.reserved.lock() = Some(reservation);
            Ok(())
        });
        if reserved.await.is_ok() {
            self.context.mount.hurry(DELAY);
        }
    }

    /// Stores this mount's charges, as they will be after `change`.
    pub(super) fn put_reservation(
        &self,
        transaction: &mut Transaction<'_>,
        change: Charge,
    ) -> Reservation {
        let reservation =
            Reservation { writer: transaction.writer(), charge: self.charge() + change };
        transaction.put(QuotaKey::Reservation(transaction.seat()).key(), &reservation);
        reservation
    }
}
