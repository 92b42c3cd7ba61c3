//! Where spans come from when no cache has them: a peer if it is prompt, or else the store.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tarn_format::{ObjectId, Place};
use tarn_store::{Store, StoreError, Urgency};
use tokio::time::sleep;

use crate::peers::{Connection, NoAnswer, Peers};
use crate::span::Stretch;
use crate::{Counters, ReadError};

const SLOW_STORE_ALLOWANCE_MAX: Duration = Duration::from_secs(5);

pub(crate) struct Sources {
    pub(crate) store: Store,
    pub(crate) peers: Option<Peers>,
    pub(crate) counters: Arc<Mutex<Counters>>,
}

impl Sources {
    /// The bytes of `stretch`, by way of the mount responsible, which fetches all that is `around` it. Any error is the store's own.
    pub(crate) async fn read_shared(
        &self,
        stretch: Stretch,
        around: Stretch,
        urgency: Urgency,
    ) -> Result<Bytes, ReadError> {
        let Some(peer) = self.peers.as_ref().and_then(|peers| peers.responsible_for(stretch))
        else {
            return self.read_store(stretch, urgency).await;
        };
        let mut answer = pin!(async {
            let body =
                peer.ask(around, (around != stretch).then(|| stretch.bytes()), urgency).await?;
            let (object, bytes) = (stretch.object, body.len());
            tracing::trace!(%object, stretch.start, bytes, ?urgency, "fetched from a peer");
            self.counters.lock().bytes_from_peers += bytes as u64;
            Ok(body)
        });
        let overdue = async {
            peer.overdue(around, urgency).await;
            // The peer is probably waiting for the same slow store, and for many more bytes than
            // the requests that showed it to be slow.
            let allowance = (self.store.slowness() * 32).min(SLOW_STORE_ALLOWANCE_MAX);
            if !allowance.is_zero() {
                sleep(allowance).await;
            }
        };
        let may_yet_answer = tokio::select! {
            biased;
            body = &mut answer => match body {
                Ok(body) => return Ok(body),
                Err(NoAnswer::Declined) if urgency == Urgency::Guess => {
                    let why = "a peer has found that it has no room for a guess".to_owned();
                    return Err(ReadError::Store(StoreError::Unavailable(why)));
                }
                Err(_) => false,
            },
            () = overdue => true,
        };
        self.counters.lock().peer_fallbacks += 1;
        tokio::select! {
            biased;
            Ok(body) = answer, if may_yet_answer => Ok(body),
            outcome = self.read_store(stretch, urgency) => outcome,
        }
    }

    /// Whether another mount is responsible for `stretch`.
    pub(crate) fn has_peer_for(&self, stretch: Stretch) -> bool {
        self.peers.as_ref().is_some_and(|peers| peers.responsible_for(stretch).is_some())
    }

    /// Whether one is, that has time for small requests.
    pub(crate) fn has_prompt_peer_for(&self, stretch: Stretch) -> bool {
        let peer = self.peers.as_ref().and_then(|peers| peers.responsible_for(stretch));
        peer.is_some_and(|peer| peer.is_at_ease())
    }

    /// Whether there is no other mount to share the fetching with.
    pub(crate) fn is_alone(&self) -> bool {
        self.peers.as_ref().is_none_or(Peers::is_alone)
    }

    /// Asks the mount responsible for `stretch` to fetch it, and to send none of it. `None` if that is
    /// this mount.
    pub(crate) async fn have_peer_fetch(&self, stretch: Stretch) -> Option<Result<(), ReadError>> {
        let peer = self.peers.as_ref()?.responsible_for(stretch)?;
        let has_fetched = tokio::select! {
            biased;
            answer = peer.ask(stretch, Some(0..0), Urgency::Guess) => answer.is_ok(),
            () = peer.overdue(stretch, Urgency::Guess) => false,
        };
        let failure = || StoreError::Unavailable("a peer did not fetch its share".to_owned());
        Some(if has_fetched { Ok(()) } else { Err(ReadError::Store(failure())) })
    }

    /// The frame at `place` and nothing around it, if `peer` gives it promptly.
    pub(crate) async fn read_excerpt(&self, peer: &Connection, place: Place) -> Option<Bytes> {
        let (stretch, urgency) = (Stretch::covering(place), Urgency::Foreground);
        let frame = tokio::select! {
            biased;
            frame = peer.ask(stretch, Some(place.range()), urgency) => frame.ok(),
            () = peer.overdue(stretch, urgency) => None,
        };
        match &frame {
            Some(frame) => self.counters.lock().bytes_from_peers += frame.len() as u64,
            None => self.counters.lock().peer_fallbacks += 1,
        }
        frame
    }

    pub(crate) async fn read_store(
        &self,
        stretch: Stretch,
        urgency: Urgency,
    ) -> Result<Bytes, ReadError> {
        let object = stretch.object;
        let body = match self.store.read(&object.to_string(), Some(stretch.bytes()), urgency).await
        {
            Ok(found) => found.bytes,
            Err(StoreError::NotFound(_)) => return Err(ReadError::Missing(object)),
            Err(error) => return Err(ReadError::Store(error)),
        };
        // A purge leaves an empty object where it has deleted one, and a slow sealer can.
        if body.is_empty() && self.is_emptied(object, urgency).await? {
            return Err(ReadError::Missing(object));
        }
        tracing::trace!(%object, stretch.start, bytes = body.len(), ?urgency, "fetched from the store");
        self.counters.lock().bytes_from_store += body.len() as u64;
        Ok(body)
    }

    /// Whether `object`, of which a read has given no bytes, has gone rather than been cut short.
    async fn is_emptied(&self, object: ObjectId, urgency: Urgency) -> Result<bool, ReadError> {
        if matches!(object, ObjectId::Segment { .. }) {
            return Ok(true);
        }
        match self.store.read(&object.to_string(), Some(0..1), urgency).await {
            Err(StoreError::NotFound(_)) => Ok(true),
            found => Ok(found.map_err(ReadError::Store)?.bytes.is_empty()),
        }
    }
}
