//! Keeping the objects of a snapshot, or of a point of the history, for as long as it is being read.
//!
//! A mount pins its snapshot as a fork would, so deleting the snapshot frees its name at once and its
//! space when the last mount has gone. A fork's head shows whether its pin is still needed. A mount has
//! no head, so its pin names the snapshot itself, and counts only while the mount keeps rewriting it.
//! The pin of a point lies on its volume, and names that.

use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use tarn_format::{ForkId, Level, Pin, PinKey};
use tarn_host::Task;
use tarn_store::{Store, StoreError, Urgency};
use tarn_upkeep::{Tails, list_pins};

use crate::fork::{Moment, Source, base, new_id};
use crate::history::{reopen, volume_of};
use crate::stored_view::current_head;
use crate::{VolumeError, retire};

/// A third of the age at which a pin is taken for a dead mount's.
const RENEWAL: Duration = Duration::from_secs(20);
/// A refusal comes at once, unlike a failure to answer, so asking again needs a pause.
const AFTER_REFUSAL: Duration = Duration::from_secs(1);

const ATTEMPTS_MAX: usize = 20;

/// One reader's pin on its snapshot or point.
#[derive(Clone)]
pub struct Hold {
    store: Store,
    key: String,
    pin: Bytes,
}

impl Hold {
    /// Pins the snapshot or point `view`. It gives `None` if these keys may not write there.
    ///
    /// If a compaction gives the latest point other runs meanwhile, `view` comes to show those.
    pub async fn take(view: &mut Store) -> Result<Option<Self>, VolumeError> {
        for _ in 0..ATTEMPTS_MAX {
            match Self::try_to_take(view).await {
                Err(VolumeError::Store(StoreError::Refused(_))) => return Ok(None),
                Err(VolumeError::PointDropped) => *view = reopen(view).await?,
                outcome => return outcome.map(Some),
            }
        }
        Err(VolumeError::Busy)
    }

    async fn try_to_take(view: &Store) -> Result<Self, VolumeError> {
        // The store of a snapshot's mount may never read the head again.
        let store = if view.is_head_fixed() { view.clone() } else { volume_of(view)? };
        let head = current_head(&store).await?;
        if !head.has_pins() {
            Source::read(store.clone()).await?.mark().await?;
        }
        let pin = Pin { fork: store.url()?.to_owned(), base: base(&head, &Tails::of(&head)) };
        let key = PinKey { digest: pin.base.digest(), fork: new_id(&store) }.to_string();
        let hold = Self { store, key, pin: pin.encode() };
        hold.pin().await.map(|()| hold)
    }

    /// Pins `source` as it is with `tails`, in place of any pin that an earlier reader with this `id` has left.
    ///
    /// There is no pin if these keys may not write one, or if that would convert a head of formats 1 to 8.
    pub(crate) async fn take_moment(
        source: &mut Source,
        tails: Tails,
        id: ForkId,
    ) -> Result<(Moment, Option<Self>), VolumeError> {
        let store = source.store.clone();
        let would_convert = source.head.level == Level::POSITIONAL && !source.head.has_pins();
        let pin = async {
            let left = list_pins(&store).await?.into_iter().filter(|key| key.fork == id);
            store.delete(&Vec::from_iter(left.map(|key| key.to_string()))).await?;
            source.pin(&tails, id, store.url()?).await
        };
        let pinned = OptionFuture::from((!would_convert).then_some(pin)).await;
        let (head, pin) = match pinned {
            None | Some(Err(VolumeError::Store(StoreError::Refused(_)))) => {
                return Ok((Moment { head: source.head.clone(), tails }, None));
            }
            Some(pinned) => pinned?,
        };
        let key = PinKey { digest: pin.base.digest(), fork: id }.to_string();
        Ok((Moment { head, tails }, Some(Self { store, key, pin: pin.encode() })))
    }

    pub(crate) fn key(&self) -> &str {
        &self.key
    }

    /// Keeps the pin for as long as `work` takes, and then tries to remove it.
    pub async fn during<T>(
        &self,
        work: impl Future<Output = Result<T, VolumeError>>,
    ) -> Result<T, VolumeError> {
        // A task of its own, since work on local files may not yield for minutes.
        let hold = self.clone();
        let keeping = Task::spawn(self.store.host(), async move {
            let why = hold.keep().await;
            tracing::error!("what is being read is no longer kept: {why}");
        });
        let outcome = work.await;
        drop(keeping);
        if let Err(error) = self.release().await {
            tracing::warn!("object {} stays until `tarn gc`: {error}", self.key);
        }
        outcome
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
        retire::reclaim_with_ancestors(&volume_of(&self.store)?).await.map(drop)
    }

    /// Whoever deletes the snapshot retires its head and then lists the pins, so one sees the other. So it is with
    /// a steward that drops the point.
    async fn pin(&self) -> Result<(), VolumeError> {
        let _ = self.store.create(&self.key, self.pin.clone(), Urgency::Foreground).await?;
        match self.check().await {
            Ok(()) => Ok(()),
            Err(error @ VolumeError::Store(_)) => Err(error),
            Err(error) => self.release().await.and(Err(error)),
        }
    }

    async fn check(&self) -> Result<(), VolumeError> {
        let runs = current_head(&self.store).await?.manifest.runs;
        if self.store.is_head_fixed()
            && current_head(&reopen(&self.store).await?).await?.manifest.runs != runs
        {
            return Err(VolumeError::PointDropped);
        }
        Ok(())
    }

    async fn renew(&self) -> Result<(), VolumeError> {
        let Some(stored) = self.store.read_if_present(&self.key).await? else {
            return self.pin().await;
        };
        Ok(self.store.replace(&self.key, &stored.version, self.pin.clone()).await.map(drop)?)
    }
}
