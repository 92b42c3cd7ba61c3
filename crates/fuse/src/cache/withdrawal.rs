//! Taking answers back from the kernel, before their lease moves or the mount's validity ends.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join};
use rustix::time::{ClockId, clock_getres};
use tarn_format::{Key, KeyRange, Part};
use tarn_fs::KernelCache;
use tarn_host::Moment;
use tokio::time::{sleep, timeout};

use super::deadline::now;
use super::registry::{Given, Withdrawal};
use super::{ATTRIBUTES_LIFE, Cache, NAME_LIFE};

const RECEIPTS_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_millis(1);

impl KernelCache for Cache {
    fn set_validity(&self, until: Moment) {
        self.registry.lock().validity = until;
    }

    fn forget(&self, needed: &KeyRange, wanted: KeyRange) -> (KeyRange, BoxFuture<'static, ()>) {
        let (range, withdrawal) = self.registry.lock().release(needed, wanted, now());
        (range, self.clone().withdraw(withdrawal).boxed())
    }

    fn forget_most(&self) -> (Vec<Key>, BoxFuture<'static, ()>) {
        let (kept, withdrawal) = self.registry.lock().release_most(now());
        (kept, self.clone().withdraw(withdrawal).boxed())
    }
}

impl Cache {
    /// Looks at the callers whose answers are still awaited, for ever.
    pub(crate) async fn follow_receipts(&self) {
        loop {
            if self.registry.lock().receipts.is_empty() {
                self.has_answered.notified().await;
            }
            sleep(RECEIPTS_INTERVAL).await;
            let mut vigils = self.registry.lock().receipts.vigils();
            let looks: Vec<_> = vigils.iter_mut().map(|(_, vigil)| vigil.has_run()).collect();
            let (now, mut registry) = (now(), self.registry.lock());
            for ((caller, vigil), is_taken) in vigils.into_iter().zip(looks) {
                registry.receipts.note_look(caller, vigil, is_taken, now);
            }
            if registry.validity < now + NAME_LIFE {
                // Nobody will ask for these to be withdrawn, and they would outlive the validity.
                tokio::spawn(self.clone().withdraw(registry.release_overdue(now)));
            }
        }
    }

    async fn withdraw(self, Withdrawal { attributes, names }: Withdrawal) {
        join(self.withdraw_attributes(attributes), self.withdraw_names(names)).await;
    }

    async fn withdraw_attributes(&self, attributes: Vec<(Key, Given)>) {
        let mut exposed = Vec::new();
        for (key, given) in &attributes {
            // The reply that introduces the inode may still be on its way.
            while self.registry.lock().has_attributes(key.ino())
                && self.notifier.drop_attributes(key.ino()).is_err()
                && self.time_left(key, *given).is_some()
            {
                sleep(RETRY_INTERVAL).await;
            }
            exposed.extend(self.nodes.is_reached_without_lookup(key.ino()).then(|| key.ino()));
            tokio::task::coop::consume_budget().await;
        }
        if !exposed.is_empty() {
            // The notification leaves the old expiry time, and even an uncacheable reply revives
            // the old attributes for an instant while that lasts. The kernel counts it in ticks.
            let tick: Duration =
                clock_getres(ClockId::MonotonicCoarse).try_into().unwrap_or_default();
            sleep(ATTRIBUTES_LIFE + 2 * tick).await;
            exposed.into_iter().for_each(|ino| self.nodes.unsettle(ino));
        }
        let mut registry = self.registry.lock();
        attributes.into_iter().for_each(|(key, given)| registry.note_withdrawn(&key, given));
    }

    async fn withdraw_names(&self, names: Vec<(Key, Given)>) {
        for (key, given) in names {
            if let Some(Part::Entry(name)) = key.part() {
                let mut dropped = pin!(self.notifier.drop_name(key.ino(), name));
                while let Some(left) = self.time_left(&key, given)
                    && timeout(left, &mut dropped).await.is_err()
                {}
            }
            self.registry.lock().note_withdrawn(&key, given);
        }
    }

    /// How much longer an answer may last, at least.
    fn time_left(&self, key: &Key, given: Given) -> Option<Duration> {
        let now = now();
        let expiry = self.registry.lock().expiry(key, given, now);
        (now < expiry).then(|| expiry - now)
    }
}
