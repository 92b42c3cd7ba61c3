//! The segments' PUTs that have had no answer. One may land after its slot has been checkpointed and deleted, and so
//! store bytes again that a purge has removed.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tarn_format::{ObjectId, WriterId};
use tarn_host::{HostRef, Moment};
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::{Backend, Condition, Progress, RequestError, Version};

/// How long after it was sent a request may take effect. A store takes a signature for 15 minutes, and the rest is slack.
pub const REQUEST_LIFE: Duration = Duration::from_secs(20 * 60);
/// How long a hedge's loser may go on. Hedges are common, and each would otherwise leave a doubt.
const LOSERS_TIME: Duration = Duration::from_secs(2);

/// What may yet land in one lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Doubt {
    /// No later slot is in doubt.
    pub last_slot: u64,
    /// Whether an answer may still come for each of its PUTs.
    pub is_awaited: bool,
}

pub(crate) struct Unanswered {
    host: HostRef,
    lanes: Mutex<BTreeMap<WriterId, Lane>>,
}

#[derive(Default)]
struct Lane {
    /// The slot of each PUT, and whether another copy has settled that.
    awaited: Vec<(u64, bool)>,
    /// The highest slot whose answer will never come, and when one was last given up.
    given_up: Option<(u64, Moment)>,
}

/// One PUT, which is given up if this is dropped.
pub(crate) struct Awaited {
    unanswered: Arc<Unanswered>,
    writer: WriterId,
    slot: u64,
    is_answered: bool,
}

/// A PUT that has been sent. If it is dropped for having lost to another copy, its answer is still awaited for a while.
struct Sent<'a> {
    request: Option<BoxFuture<'static, Result<Version, RequestError>>>,
    unanswered: &'a Unanswered,
    writer: WriterId,
    slot: u64,
}

impl Unanswered {
    pub(crate) fn new(host: HostRef) -> Arc<Self> {
        Arc::new(Self { host, lanes: Mutex::default() })
    }

    pub(crate) fn expect(self: &Arc<Self>, writer: WriterId, slot: u64) -> Awaited {
        self.lanes.lock().entry(writer).or_default().awaited.push((slot, false));
        Awaited { unanswered: self.clone(), writer, slot, is_answered: false }
    }

    /// Sends one PUT, and keeps track of it if it is a segment's.
    pub(crate) async fn put(
        self: &Arc<Self>,
        backend: &Arc<dyn Backend>,
        (key, body, condition): (&str, Bytes, Condition),
        progress: Progress<'_>,
    ) -> Result<Version, RequestError> {
        let (writer, slot) = match ObjectId::parse(key) {
            Some(ObjectId::Segment { writer, slot }) if !body.is_empty() => (writer, slot),
            _ => return backend.put_watched(key, body, condition, progress).await,
        };
        let (awaited, has_progressed) = (self.expect(writer, slot), Arc::<AtomicBool>::default());
        let (backend, key, flag) = (backend.clone(), key.to_owned(), has_progressed.clone());
        let request = async move {
            let progress = || flag.store(true, Ordering::Relaxed);
            let outcome = backend.put_watched(&key, body, condition, &progress).await;
            awaited.end(&outcome);
            outcome
        };
        let mut sent = Sent { request: Some(request.boxed()), unanswered: self, writer, slot };
        let outcome = poll_fn(|context| {
            let polled = sent.request.as_mut().expect("it has not ended").poll_unpin(context);
            if has_progressed.swap(false, Ordering::Relaxed) {
                progress();
            }
            polled
        });
        let outcome = outcome.await;
        sent.request = None;
        outcome
    }

    pub(crate) fn doubts(&self) -> BTreeMap<WriterId, Doubt> {
        let (now, mut lanes) = (self.host.now(), self.lanes.lock());
        lanes.retain(|_, lane| {
            lane.given_up.take_if(|(_, at)| now - *at > REQUEST_LIFE);
            lane.given_up.is_some() || !lane.awaited.is_empty()
        });
        let doubt = |Lane { awaited, given_up }: &Lane| {
            let slots = awaited.iter().map(|(slot, _)| *slot).chain(given_up.map(|(slot, _)| slot));
            Doubt { last_slot: slots.max().unwrap_or_default(), is_awaited: given_up.is_none() }
        };
        lanes.iter().map(|(writer, lane)| (*writer, doubt(lane))).collect()
    }

    pub(crate) fn forget(&self, writer: WriterId) {
        self.lanes.lock().remove(&writer);
    }
}

impl Awaited {
    fn end(mut self, outcome: &Result<Version, RequestError>) {
        self.is_answered = !matches!(outcome, Err(RequestError::Unknown(_)));
        if matches!(outcome, Ok(_) | Err(RequestError::ConditionFailed))
            && let Some(lane) = self.unanswered.lanes.lock().get_mut(&self.writer)
        {
            let copies = lane.awaited.iter_mut().filter(|(slot, _)| *slot == self.slot);
            copies.for_each(|(_, is_settled)| *is_settled = true);
        }
    }
}

impl Drop for Sent<'_> {
    fn drop(&mut self) {
        let Some(request) = self.request.take() else { return };
        let is_settled = |lane: &Lane| lane.awaited.contains(&(self.slot, true));
        let has_lost = self.unanswered.lanes.lock().get(&self.writer).is_some_and(is_settled);
        if has_lost && Handle::try_current().is_ok() {
            self.unanswered.host.spawn(async { _ = timeout(LOSERS_TIME, request).await }.boxed());
        }
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        let (now, mut lanes) = (self.unanswered.host.now(), self.unanswered.lanes.lock());
        let Some(Lane { awaited, given_up }) = lanes.get_mut(&self.writer) else { return };
        if let Some(index) = awaited.iter().position(|(slot, _)| *slot == self.slot) {
            awaited.swap_remove(index);
        }
        if !self.is_answered {
            *given_up = Some((given_up.map_or(0, |(slot, _)| slot).max(self.slot), now));
        }
    }
}
