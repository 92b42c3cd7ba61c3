//! Keeping a snapshot's objects for as long as it is mounted.
//!
//! A mount pins its snapshot as a fork would, so deleting the snapshot frees its name at once and its
//! space when the last mount has gone. A fork's head shows whether its pin is still needed. A mount has
//! no head, so its pin names the snapshot itself, and counts only while the mount keeps rewriting it.

use std::time::Duration;

use bytes::Bytes;
use tarn_format::{Head, Pin, PinKey};
use tarn_store::{Store, StoreError, Urgency};
use tarn_upkeep::Tails;

use crate::fork::{base, new_id};
use crate::head::read_head;
use crate::{VolumeError, retire};

/// A third of the age at which a pin is taken for a dead mount's.
const RENEWAL: Duration = Duration::from_secs(20);
/// A refusal comes at once, unlike a failure to answer, so asking again needs a pause.
const AFTER_REFUSAL: Duration = Duration::from_secs(1);

/// One mount's pin on its snapshot.
pub struct Hold {
    store: Store,
    key: String,
    pin: Bytes,
}

impl Hold {
    /// Pins `snapshot`. It gives `None` if these keys may not write there.
    pub async fn take(snapshot: &Store) -> Result<Option<Self>, VolumeError> {
        // The mount's own store may never read the head again.
        let store = snapshot.relative(snapshot.url()?)?;
        let head = live_head(&store).await?;
        let pin = Pin { fork: store.url()?.to_owned(), base: base(&head, &Tails::of(&head)) };
        let key = PinKey { digest: pin.base.digest(), fork: new_id(&store) }.to_string();
        let hold = Self { store, key, pin: pin.encode() };
        match hold.pin().await {
            Err(VolumeError::Store(StoreError::Refused(_))) => Ok(None),
            outcome => outcome.map(|()| Some(hold)),
        }
    }

    /// Keeps the pin fresh, and ends only if the snapshot has been deleted in spite of it.
    pub async fn keep(&self) -> VolumeError {
        let mut pause = RENEWAL;
        loop {
            tokio::time::sleep(pause).await;
            pause = match self.renew().await {
                Ok(()) => RENEWAL,
                Err(VolumeError::Store(StoreError::Unavailable(_))) => Duration::ZERO,
                Err(VolumeError::Store(_)) => AFTER_REFUSAL,
                Err(error) => return error,
            };
        }
    }

    /// Removes the pin, and finishes deleting the snapshot if only this was holding that up.
    pub async fn release(&self) -> Result<(), VolumeError> {
        self.store.delete(std::slice::from_ref(&self.key)).await?;
        retire::reclaim_with_ancestors(&self.store).await.map(drop)
    }

    /// Whoever deletes the snapshot retires its head and then lists the pins, so one sees the other.
    async fn pin(&self) -> Result<(), VolumeError> {
        let _ = self.store.create(&self.key, self.pin.clone(), Urgency::Foreground).await?;
        match live_head(&self.store).await {
            Ok(_) => Ok(()),
            Err(error @ VolumeError::Store(_)) => Err(error),
            Err(error) => self.release().await.and(Err(error)),
        }
    }

    async fn renew(&self) -> Result<(), VolumeError> {
        let Some(stored) = self.store.read_if_present(&self.key).await? else {
            return self.pin().await;
        };
        Ok(self.store.replace(&self.key, &stored.version, self.pin.clone()).await.map(drop)?)
    }
}

async fn live_head(store: &Store) -> Result<Head, VolumeError> {
    Ok(Head::decode(&read_head(store).await?.ok_or(VolumeError::Missing)?.bytes)?)
}
