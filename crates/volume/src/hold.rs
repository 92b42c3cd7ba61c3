//! Keeping the objects of a snapshot, or of a point of the history, for as long as it is being read.
//!
//! A mount pins its snapshot as a fork would, so deleting the snapshot frees its name at once and its
//! space when the last mount has gone. A fork's head shows whether its pin is still needed. A mount has
//! no head, so its pin names the snapshot itself, and counts only while the mount keeps rewriting it.
//! The pin of a point lies on its volume, and names that. `upkeep/src/pins.rs` has the rule that all pins follow.

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tarn_format::{ForkId, Level, Millis, Pin, PinKey};
use tarn_host::Task;
use tarn_store::{Object, Store, StoreError, Urgency};
use tarn_upkeep::{Tails, list_pins};

use crate::abandonment::SUSPECT_AGE;
use crate::fork::{Moment, Source, base, has_same_ancestors, new_id};
use crate::head::read_head;
use crate::history::{reopen, volume_of};
use crate::pins::holder_of;
use crate::stored_view::current_head;
use crate::{VolumeError, retire};

/// A third of the age at which a pin is taken for a dead mount's.
const RENEWAL: Duration = Duration::from_secs(20);
/// A refusal comes at once, unlike a failure to answer, so asking again needs a pause.
const AFTER_REFUSAL: Duration = Duration::from_secs(1);

const ATTEMPTS_MAX: usize = 20;
/// In the id of a copy's pin, these bits are its target's. The others differ from run to run.
const TARGET_BITS: u64 = u64::MAX << 40;

/// One reader's pin on its snapshot or point.
#[derive(Clone)]
pub struct Hold {
    store: Store,
    /// The last name under which the pin was written and then checked.
    key: Arc<Mutex<PinKey>>,
    pin: Pin,
    /// How long the pin can wait for its first renewal.
    fresh_for: Duration,
    /// Whether the pin was rewritten before its check, so that to find it in its first form shows that it has been lost.
    is_provable: bool,
    /// When the pin was written, as it was last read, by the store's clock. Nobody takes a pin away before it is old, so
    /// late copies of its PUTs cannot bring one back without a gap. There is none once a gap has been seen.
    written_at: Arc<Mutex<Option<Millis>>>,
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
        let hold =
            Self { is_provable: store.is_head_fixed(), ..Self::new(new_id(&store), store, pin) };
        hold.pin(hold.key()).await.map(|()| hold)
    }

    fn new(fork: ForkId, store: Store, pin: Pin) -> Self {
        let key = Arc::new(Mutex::new(PinKey { digest: pin.base.digest(), fork }));
        Self { store, key, pin, fresh_for: RENEWAL, is_provable: false, written_at: Arc::default() }
    }

    /// What another process needs to [go on keeping](Self::inherit) this pin: its key, its bytes, and whether it is a point's.
    pub fn to_parts(&self) -> (PinKey, Vec<u8>, bool) {
        (self.key(), self.pin.encode().into(), self.store.is_head_fixed())
    }

    /// Takes over a pin on `view`. A new one could not be had if its snapshot has been deleted since.
    pub fn inherit(
        view: &Store,
        (key, pin, is_of_point): (PinKey, Vec<u8>, bool),
    ) -> Result<Self, VolumeError> {
        let pin = Pin::decode(key, &pin.into()).map_err(|_| VolumeError::PinLost)?;
        let store = if is_of_point { view.clone() } else { volume_of(view)? };
        Ok(Self { fresh_for: Duration::ZERO, ..Self::new(key.fork, store, pin) })
    }

    /// Pins `source` as it is with `tails`, in place of any pin that an earlier copy to `target` has left.
    ///
    /// There is no pin if these keys may not write one, or if that would convert a head of formats 1 to 8.
    pub(crate) async fn take_moment(
        source: &mut Source,
        mut tails: Tails,
        target: ForkId,
    ) -> Result<(Moment, Option<Self>), VolumeError> {
        let store = source.store.clone();
        let would_convert = source.head.level == Level::POSITIONAL && !source.head.has_pins();
        let id = new_id_like(target, &store);
        let pin = async {
            for key in list_pins(&store).await? {
                if (key.fork.0 ^ target.0) & TARGET_BITS == 0
                    && holder_of(&store, key).await?.as_deref() == Some(store.url()?)
                {
                    store.delete(&[key.to_string()]).await?;
                }
            }
            source.pin(&mut tails, id, store.url()?).await
        };
        let pinned = OptionFuture::from((!would_convert).then_some(pin)).await;
        let (head, pin) = match pinned {
            None | Some(Err(VolumeError::Store(StoreError::Refused(_)))) => {
                if !tails.suit(&source.head) {
                    tails = source.read_tails(None).await?;
                }
                return Ok((Moment { head: source.head.clone(), tails }, None));
            }
            Some(pinned) => pinned?,
        };
        Ok((Moment { head, tails }, Some(Self::new(id, store, pin))))
    }

    fn key(&self) -> PinKey {
        *self.key.lock()
    }

    /// Gives the pin of a point, if it has been in the store ever since it was checked.
    pub(crate) async fn prove(&self) -> Result<Pin, VolumeError> {
        let stored = self.read(self.key()).await?;
        let is_kept = stored.is_some_and(|it| it.bytes == self.pin.encode_rewritten())
            && self.written_at.lock().is_some();
        (self.is_provable && is_kept).then(|| self.pin.clone()).ok_or(VolumeError::PinLost)
    }

    /// Reads the pin, and notes when it was written.
    async fn read(&self, key: PinKey) -> Result<Option<Object>, StoreError> {
        let (before, earliest) = (*self.written_at.lock(), self.store.clock());
        let stored = self.store.read_if_present(&key.to_string()).await?;
        let age = stored.as_ref().and_then(|it| it.age).unwrap_or_default().as_millis() as Millis;
        let latest = self.store.clock().saturating_sub(age);
        let has_gap = before.is_none_or(|at| latest >= at + SUSPECT_AGE.as_millis() as Millis);
        let mut written_at = self.written_at.lock();
        *written_at =
            written_at.filter(|_| !has_gap).map(|at| at.max(earliest.saturating_sub(age)));
        Ok(stored)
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
            tracing::warn!("object {} stays until `tarn gc`: {error}", self.key());
        }
        outcome
    }

    /// Keeps the pin fresh, and ends only if the snapshot has been deleted in spite of it.
    pub async fn keep(&self) -> VolumeError {
        let mut pause = self.fresh_for;
        loop {
            tokio::time::sleep(pause).await;
            pause = match self.renew().await {
                Ok(()) => RENEWAL,
                Err(VolumeError::Store(StoreError::Unavailable(_))) => Duration::ZERO,
                Err(VolumeError::Store(_)) => {
                    let _ = self.learn_encryption().await;
                    AFTER_REFUSAL
                }
                Err(error) => return error,
            };
        }
    }

    /// A reader does not keep its volume from being given another key.
    async fn learn_encryption(&self) -> Result<(), VolumeError> {
        let present = volume_of(&self.store)?;
        read_head(&present).await?;
        self.store.anticipate_encryption(present.encryption());
        Ok(())
    }

    /// Removes the pin, and finishes deleting the snapshot if only this was holding that up.
    pub async fn release(&self) -> Result<(), VolumeError> {
        self.remove(self.key()).await
    }

    async fn remove(&self, key: PinKey) -> Result<(), VolumeError> {
        self.store.delete(&[key.to_string()]).await?;
        retire::reclaim_with_ancestors(&volume_of(&self.store)?).await.map(drop)
    }

    /// Whoever deletes the snapshot retires its head and then lists the pins, so one sees the other. So it is with
    /// a steward that drops the point.
    async fn pin(&self, key: PinKey) -> Result<(), VolumeError> {
        let began = self.store.clock();
        let _ = self.store.create(&key.to_string(), self.pin.encode(), Urgency::Foreground).await?;
        // A late copy of that request could bring a lost pin back, so a point's must be told from what that would write.
        if self.is_provable
            && let Some(stored) = self.store.read_if_present(&key.to_string()).await?
        {
            self.rewrite(key, &stored).await?;
        }
        match self.check().await {
            Ok(()) => (*self.key.lock(), *self.written_at.lock()) = (key, Some(began)),
            Err(error @ VolumeError::Store(_)) => return Err(error),
            Err(error) => return self.remove(key).await.and(Err(error)),
        }
        Ok(())
    }

    async fn check(&self) -> Result<(), VolumeError> {
        let shown = current_head(&self.store).await?;
        let now = match self.store.is_head_fixed() {
            true => current_head(&reopen(&self.store).await?).await?,
            false => shown.clone(),
        };
        let pinned = self.pin.base.pinned(&now.framing());
        let is_kept = pinned.is_ok_and(|it| it.runs == now.manifest.runs)
            && has_same_ancestors(self.store.url()?, &shown, &now);
        if is_kept { Ok(()) } else { Err(VolumeError::PointDropped) }
    }

    async fn renew(&self) -> Result<(), VolumeError> {
        let key = self.key();
        if let Some(stored) = self.read(key).await? {
            let was_lost = self.is_provable && stored.bytes == self.pin.encode();
            if was_lost {
                self.store.delete(&[key.to_string()]).await?;
            } else if self.rewrite(key, &stored).await? {
                return Ok(());
            }
        }
        self.pin(PinKey { fork: new_id_like(key.fork, &self.store), ..key }).await
    }

    /// Returns whether the pin is still there.
    async fn rewrite(&self, key: PinKey, stored: &Object) -> Result<bool, StoreError> {
        let body = self.pin.encode_rewritten();
        Ok(self.store.replace(&key.to_string(), &stored.version, body).await?.is_some())
    }
}

/// An id that has the [`TARGET_BITS`] of `other`.
fn new_id_like(other: ForkId, store: &Store) -> ForkId {
    ForkId(other.0 & TARGET_BITS | (store.host().random() & !TARGET_BITS).max(1))
}
