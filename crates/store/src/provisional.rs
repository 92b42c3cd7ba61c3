//! The head of a new fork, which its first mount uses before it is stored. `volume/src/fork/mounted.rs` has the argument.
//!
//! That mount's store answers for the head from memory, and takes its first swap there. Every other write waits until
//! the head has been stored. Other processes wait for that too, if they come upon the fork's claim meanwhile.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tarn_format::{Cipher, Head, Phase};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::{Backend, Condition, Listing, Object, Page, Progress, RequestError, Version};

/// The versions of the head as the fork began, and as its mount has swapped it.
const FIRST: &str = "provisional";
const SWAPPED: &str = "provisional-swapped";
/// A claim is normally replaced in three trips. This is less than a command waits for its first answer.
const CLAIM_PATIENCE: Duration = Duration::from_secs(3);
const CLAIM_AGE_MAX: Duration = Duration::from_secs(10);
const LOOK_INTERVAL: Duration = Duration::from_millis(30);

/// What a store knows of its volume's provisional head, which most never have.
#[derive(Default)]
pub(crate) struct Provisional {
    state: watch::Sender<Option<(Object, Stage)>>,
    /// A claim that this store has written is not one to wait for.
    has_written_head: AtomicBool,
}

#[derive(Clone, PartialEq, Eq)]
enum Stage {
    Open,
    /// It may be on its way to the store, and so can change no more.
    Closed,
    Stored,
    Failed(String),
}

/// The forker's end of a provisional head. If it is dropped before that has been stored, every write is refused.
pub struct ProvisionalHead(Arc<Provisional>);

impl ProvisionalHead {
    /// The bytes to store.
    pub fn close(&self) -> Bytes {
        self.advance(Stage::Closed);
        self.0.state.borrow().as_ref().map(|(head, _)| head.bytes.clone()).unwrap_or_default()
    }

    /// Says that they are stored, and lets writes through.
    pub fn confirm(self) {
        self.advance(Stage::Stored);
    }

    /// Refuses every write, for this reason.
    pub fn fail(self, why: String) {
        self.advance(Stage::Failed(why));
    }

    fn advance(&self, next: Stage) {
        self.0.state.send_modify(|state| {
            if let Some((_, stage @ (Stage::Open | Stage::Closed))) = state {
                *stage = next;
            }
        });
    }
}

impl Drop for ProvisionalHead {
    fn drop(&mut self) {
        self.advance(Stage::Failed("the fork was not finished".to_owned()));
    }
}

impl Provisional {
    pub(crate) fn wrap(self: &Arc<Self>, backend: Arc<dyn Backend>) -> Arc<dyn Backend> {
        Arc::new(Withholding { backend, provisional: self.clone() })
    }

    pub(crate) fn begin(self: &Arc<Self>, head: &Head) -> ProvisionalHead {
        let head = Object { bytes: head.encode(), version: Version(FIRST.into()), age: None };
        self.state.send_replace(Some((head, Stage::Open)));
        ProvisionalHead(self.clone())
    }

    pub(crate) fn has_failed(&self) -> bool {
        matches!(*self.state.borrow(), Some((_, Stage::Failed(_))))
    }

    /// Takes the first swap, if that comes in time.
    fn swap(&self, expected: &Version, body: &Bytes) -> Option<Version> {
        let version = Version(SWAPPED.into());
        let has_swapped = self.state.send_if_modified(|state| match state {
            Some((head, Stage::Open)) if expected.0 == FIRST && head.version == *expected => {
                (head.bytes, head.version) = (body.clone(), version.clone());
                true
            }
            _ => false,
        });
        has_swapped.then_some(version)
    }

    /// Waits until it has been stored, if there is one, and gives it.
    async fn stored(&self) -> Result<Option<Object>, RequestError> {
        let mut states = self.state.subscribe();
        let is_settled = |it: &Option<_>| !matches!(it, Some((_, Stage::Open | Stage::Closed)));
        match &*states.wait_for(is_settled).await.expect("the sender is here") {
            Some((_, Stage::Failed(why))) => Err(RequestError::Refused(why.clone())),
            state => Ok(state.as_ref().map(|(head, _)| head.clone())),
        }
    }
}

/// Whether `head` is the claim of a fork that has just been mounted.
fn is_about_to_be_replaced(head: &Object) -> bool {
    head.age.is_none_or(|age| age < CLAIM_AGE_MAX)
        && Head::decode_in_any_phase(&head.bytes)
            .is_ok_and(|head| head.phase() == Phase::Forking && head.steward.is_some())
}

struct Withholding {
    backend: Arc<dyn Backend>,
    provisional: Arc<Provisional>,
}

impl Withholding {
    async fn read_head(
        &self,
        range: Option<Range<u64>>,
        progress: Progress<'_>,
    ) -> Result<Object, RequestError> {
        let began = Instant::now();
        loop {
            let head = self.backend.get_watched(Head::KEY, range.clone(), progress).await?;
            if self.provisional.has_written_head.load(Ordering::Relaxed)
                || began.elapsed() > CLAIM_PATIENCE
                || !is_about_to_be_replaced(&head)
            {
                return Ok(head);
            }
            sleep(LOOK_INTERVAL).await;
        }
    }
}

#[async_trait]
impl Backend for Withholding {
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress<'_>,
    ) -> Result<Object, RequestError> {
        if key != Head::KEY {
            return self.backend.get_watched(key, range, progress).await;
        }
        if let Some((head, Stage::Open)) = &*self.provisional.state.borrow() {
            return Ok(head.clone());
        }
        // One that is on its way may have landed, and another mount may have replaced it since.
        let Some(head) = self.provisional.stored().await? else {
            return self.read_head(range, progress).await;
        };
        let found = self.backend.get_watched(key, range, progress).await?;
        let version = if found.bytes == head.bytes { head.version } else { found.version };
        Ok(Object { version, ..found })
    }

    async fn put(
        &self,
        key: &str,
        body: Bytes,
        condition: Condition,
    ) -> Result<Version, RequestError> {
        self.put_watched(key, body, condition, &|| {}).await
    }

    async fn put_watched(
        &self,
        key: &str,
        body: Bytes,
        mut condition: Condition,
        progress: Progress<'_>,
    ) -> Result<Version, RequestError> {
        if key == Head::KEY {
            self.provisional.has_written_head.store(true, Ordering::Relaxed);
            if let Condition::Unchanged(expected) = &condition
                && let Some(version) = self.provisional.swap(expected, &body)
            {
                return Ok(version);
            }
        }
        if let Some(head) = self.provisional.stored().await?
            && let Condition::Unchanged(expected) = &mut condition
            && [FIRST, SWAPPED].contains(&&*expected.0)
        {
            let found = self.backend.get_watched(key, None, progress).await?;
            if (&found.bytes, &*expected) != (&head.bytes, &head.version) {
                return Err(RequestError::ConditionFailed);
            }
            *expected = found.version;
        }
        self.backend.put_watched(key, body, condition, progress).await
    }

    fn encrypt_with(&self, cipher: &Cipher) -> Result<(), RequestError> {
        self.backend.encrypt_with(cipher)
    }

    async fn list_page(&self, listing: Listing<'_>) -> Result<Page, RequestError> {
        self.backend.list_page(listing).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.provisional.stored().await?;
        self.backend.delete(keys).await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tarn_format::{Manifest, VolumeId};

    use super::*;
    use crate::MemoryBackend;

    #[tokio::test]
    async fn a_head_that_may_have_landed_is_no_longer_shown_from_memory() {
        let (objects, provisional) =
            (Arc::<MemoryBackend>::default(), Arc::<Provisional>::default());
        let first = Head::new(VolumeId(1), [0; 32], Manifest::default());
        let (backend, forker) = (provisional.wrap(objects.clone()), provisional.begin(&first));
        assert_eq!(backend.get(Head::KEY, None).await.unwrap().bytes, forker.close());
        let rivals = Head { revision: 1, ..first }.encode();
        objects.overwrite(Head::KEY, rivals.clone());
        let mut read = backend.get(Head::KEY, None);
        assert!((&mut read).now_or_never().is_none());
        forker.confirm();
        assert_eq!(read.await.unwrap().bytes, rivals);
    }
}
