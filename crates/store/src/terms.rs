//! Telling a volume from an earlier copy of its prefix that has been put back in place.
//!
//! Such a copy has the same ids and secret, and gives the same inode numbers out again. So each head lists the
//! [terms](Term) that have led to it, and a [`Store`](crate::Store) refuses a head that does not follow from the last it saw.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tarn_format::{Head, Term, TermBlock, VolumeId};

use crate::bucket::Bucket;
use crate::{
    Backend, Condition, Created, Listing, Object, Page, Progress, RequestError, StoreError,
    Urgency, Version,
};

/// What a store knows of its volume's terms.
#[derive(Default)]
pub(crate) struct Terms {
    /// The secret and the last term of the latest head that was read, written or heard of. Another secret is another volume's.
    seen: Mutex<Option<([u8; 32], Term)>>,
    /// That of the head that was last read or written.
    volume: Mutex<Option<VolumeId>>,
    is_restored: AtomicBool,
    /// The block that this process is storing, and whether that is done.
    storing: Mutex<Option<(TermBlock, bool)>>,
}

impl Terms {
    /// Wraps the volume's own backend, so that its heads are checked.
    pub(crate) fn watch(self: &Arc<Self>, backend: Arc<dyn Backend>) -> Arc<dyn Backend> {
        Arc::new(Checking { backend, terms: self.clone() })
    }

    pub(crate) fn last(&self) -> Option<Term> {
        self.seen.lock().map(|(_, term)| term)
    }

    pub(crate) fn volume(&self) -> Option<VolumeId> {
        *self.volume.lock()
    }

    /// Whether the head that was last read did not follow from an earlier one.
    pub(crate) fn is_restored(&self) -> bool {
        self.is_restored.load(Ordering::Relaxed)
    }

    /// Enters the term of a steward's `next` head in it, and takes out those that have been stored in a block.
    pub(crate) fn record(self: &Arc<Self>, bucket: &Bucket, next: &mut Head) {
        let (epoch, nonce, revision) = (next.epoch, next.nonce, next.revision);
        let mut terms = next.terms.take().unwrap_or_default();
        // First, since a claim may lose, and the term before it then goes on.
        self.shorten(bucket, next, &mut terms);
        match terms.last_mut().filter(|last| last.epoch == epoch) {
            Some(last) => last.revision = revision,
            None => terms.push(Term { epoch, nonce, revision }),
        }
        next.terms = Some(terms);
    }

    /// Begins to store the first block of `terms` if that is complete, or takes it out if that has been done.
    fn shorten(self: &Arc<Self>, bucket: &Bucket, head: &Head, terms: &mut Vec<Term>) {
        let Some(block) = terms.first().map(Term::block) else { return };
        let Some(count) = terms.iter().position(|term| term.block() != block) else { return };
        let mut storing = self.storing.lock();
        match *storing {
            Some((stored, true)) if stored == block => drop(terms.drain(..count)),
            Some((_, false)) => {}
            _ => {
                *storing = Some((block, false));
                let (this, body) = (self.clone(), block.encode(&head.framing(), &terms[..count]));
                let put = store_block(bucket.clone(), block, body);
                let note = move |put: Result<bool, _>| {
                    *this.storing.lock() = put.unwrap_or(false).then_some((block, true));
                };
                bucket.host.spawn(put.map(note).boxed());
            }
        }
    }

    pub(crate) fn hear_of(&self, secret: [u8; 32], term: Term) {
        if let Some((_, last)) = (self.seen.lock().as_mut())
            .filter(|(known, last)| *known == secret && last.revision < term.revision)
        {
            *last = term;
        }
    }

    fn note(&self, head: &Head) {
        *self.volume.lock() = Some(head.volume);
        let Some(term) = head.last_term() else { return };
        let mut seen = self.seen.lock();
        if seen.is_none_or(|(secret, last)| secret != head.secret || last.revision < term.revision)
        {
            *seen = Some((head.secret, term));
        }
    }
}

/// Returns whether the block now holds `body`. Other bytes there are from before the prefix was restored.
async fn store_block(bucket: Bucket, block: TermBlock, body: Bytes) -> Result<bool, StoreError> {
    let key = block.key();
    if bucket.create(&key, body.clone(), Urgency::Background).await? == Created::Won {
        return Ok(true);
    }
    let found = bucket.read(&key, None, Urgency::Background).await?;
    Ok(bucket.replace(&key, &found.version, body.clone()).await? == Some(body))
}

/// Whether `head` follows from one whose last term was `earlier`. `read` gives an object, if it is there.
pub(crate) async fn follows<E, F: Future<Output = Result<Option<Object>, E>>>(
    head: &Head,
    earlier: Term,
    read: impl FnOnce(String) -> F,
) -> Result<bool, E> {
    let mut terms = head.terms.clone().unwrap_or_default();
    if terms.first().is_some_and(|first| first.epoch > earlier.epoch) {
        let stored = read(earlier.block().key()).await?;
        let decode = |it: Object| earlier.block().decode(&head.framing(), &it.bytes);
        terms = stored.and_then(decode).unwrap_or_default();
    }
    Ok(terms.iter().any(|term| term.includes(earlier)))
}

struct Checking {
    backend: Arc<dyn Backend>,
    terms: Arc<Terms>,
}

#[async_trait]
impl Backend for Checking {
    async fn get_watched(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        progress: Progress<'_>,
    ) -> Result<Object, RequestError> {
        if key != Head::KEY {
            return self.backend.get_watched(key, range, progress).await;
        }
        // A reply may be older than one that overtakes it, but not than one that came before its request.
        let seen = *self.terms.seen.lock();
        let object = self.backend.get_watched(key, range, progress).await?;
        let Ok(head) = Head::decode(&object.bytes) else { return Ok(object) };
        let read = |key: String| async move {
            match self.backend.get_watched(&key, None, progress).await {
                Err(RequestError::NotFound) => Ok(None),
                found => found.map(Some),
            }
        };
        let is_restored = match seen.filter(|(secret, _)| *secret == head.secret) {
            Some((_, earlier)) => !follows(&head, earlier, read).await?,
            None => false,
        };
        self.terms.is_restored.store(is_restored, Ordering::Relaxed);
        if is_restored {
            let why =
                "an earlier copy of the volume has been put back since this process read its head";
            return Err(RequestError::Refused(why.to_owned()));
        }
        self.terms.note(&head);
        Ok(object)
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
        condition: Condition,
        progress: Progress<'_>,
    ) -> Result<Version, RequestError> {
        let version = self.backend.put_watched(key, body.clone(), condition, progress).await?;
        if key == Head::KEY
            && let Ok(head) = Head::decode(&body)
        {
            self.terms.note(&head);
        }
        Ok(version)
    }

    async fn list_page(&self, listing: Listing<'_>) -> Result<Page, RequestError> {
        self.backend.list_page(listing).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), RequestError> {
        self.backend.delete(keys).await
    }
}
