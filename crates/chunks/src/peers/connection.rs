//! The asking side of a bulk link, and the decision to stop waiting for a peer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tarn_host::{Channel, HostRef, Link, Moment, Network, Task};
use tarn_store::Urgency;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use super::wire::{QUEUEING_INTERVAL, REQUESTS_MAX, Reply, Request};
use crate::span::{SPAN_BYTES, Stretch};

/// A live peer says something within this long of a request: less than the store would take.
const SILENCE_MAX: Duration = Duration::from_millis(40);
/// A peer that is talking gets this long, plus 20 ms a megabyte, to fetch and relay.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(200);
/// With nobody blocked, both are this many times longer.
const BACKGROUND_LENIENCE: u32 = 4;
/// A peer that keeps saying that the store is slow is believed for this long.
const QUEUEING_MAX: Duration = Duration::from_secs(20);
/// A peer that has been silent for this long is dialled afresh.
const REDIAL_AFTER: Duration = Duration::from_secs(3);

pub(crate) struct Connection {
    host: HostRef,
    requests: mpsc::UnboundedSender<Bytes>,
    state: Arc<Mutex<State>>,
    _task: Task,
}

/// Why a peer gave no bytes.
pub(crate) enum NoAnswer {
    Failed,
    /// It has found that the store has no room for a guess.
    Declined,
}

#[derive(Default)]
struct State {
    requests_sent: u64,
    unanswered: BTreeMap<u64, oneshot::Sender<Result<Bytes, NoAnswer>>>,
    messages_heard: u64,
    /// Until when the peer is taken to be queueing at the store.
    queueing_until: Moment,
    /// Set when the peer was found silent. It is not asked again until it speaks.
    silent_since: Option<Moment>,
}

impl Connection {
    /// Starts dialling. Requests queue meanwhile.
    pub(super) fn open(host: &HostRef, network: Arc<dyn Network>, address: String) -> Self {
        let (requests, queued) = mpsc::unbounded_channel();
        let state = Arc::<Mutex<State>>::default();
        let (clock, shared) = (host.clone(), state.clone());
        let task = Task::spawn(host, async move {
            if let Ok(link) = network.dial(&address, Channel::Bulk).await {
                relay(link, queued, &shared, &clock).await;
            }
            let mut state = shared.lock();
            state.silent_since = Some(clock.now());
            state.unanswered.clear();
        });
        Self { host: host.clone(), requests, state, _task: task }
    }

    pub(super) fn is_worth_replacing(&self) -> bool {
        self.state.lock().silent_since.is_some_and(|since| self.host.now() - since >= REDIAL_AFTER)
    }

    /// Whether small requests would still leave room for large ones.
    pub(crate) fn is_at_ease(&self) -> bool {
        let state = self.state.lock();
        state.silent_since.is_none() && state.unanswered.len() < REQUESTS_MAX / 2
    }

    /// What the peer says `stretch` holds. It may never answer: see [`Self::overdue`].
    pub(crate) async fn ask(
        &self,
        stretch: Stretch,
        excerpt: Option<Range<u64>>,
        urgency: Urgency,
    ) -> Result<Bytes, NoAnswer> {
        let (sender, answer) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if state.silent_since.is_some() || state.unanswered.len() == REQUESTS_MAX {
                return Err(NoAnswer::Failed);
            }
            state.requests_sent += 1;
            let (number, is_urgent) = (state.requests_sent, urgency == Urgency::Foreground);
            let request = Request { number, stretch, is_urgent, excerpt }.encode();
            self.requests.send(request).map_err(|_| NoAnswer::Failed)?;
            state.unanswered.insert(number, sender);
        }
        answer.await.unwrap_or(Err(NoAnswer::Failed))
    }

    /// Returns when a request that is sent now has been waited for long enough.
    pub(crate) async fn overdue(&self, stretch: Stretch, urgency: Urgency) {
        let lenience = if urgency == Urgency::Foreground { 1 } else { BACKGROUND_LENIENCE };
        let heard_before = self.state.lock().messages_heard;
        sleep(SILENCE_MAX * lenience).await;
        {
            let mut state = self.state.lock();
            if state.messages_heard == heard_before {
                state.silent_since.get_or_insert(self.host.now());
                return;
            }
        }
        let transfer = Duration::from_nanos(stretch.len() * SPAN_BYTES * 20);
        sleep((ANSWER_TIME_MAX - SILENCE_MAX + transfer) * lenience).await;
        let given_up_at = self.host.now() + QUEUEING_MAX;
        while self.host.now() < self.state.lock().queueing_until.min(given_up_at) {
            sleep(QUEUEING_INTERVAL).await;
        }
    }
}

/// Carries requests out and answers back, until the link breaks or the peer talks nonsense.
async fn relay(
    mut link: Link,
    mut requests: mpsc::UnboundedReceiver<Bytes>,
    state: &Mutex<State>,
    host: &HostRef,
) -> Option<()> {
    loop {
        tokio::select! {
            biased;
            request = requests.recv() => link.outgoing.send(request?).ok()?,
            message = link.incoming.recv() => {
                let message = message?;
                let (reply, body) = match Reply::decode(&message) {
                    None if tarn_format::tagged::is_unknown_variant::<Reply>(&message) => continue,
                    reply => reply?,
                };
                let mut state = state.lock();
                state.messages_heard += 1;
                state.silent_since = None;
                match reply {
                    Reply::Fetching => {}
                    Reply::Queueing => state.queueing_until = host.now() + 3 * QUEUEING_INTERVAL,
                    Reply::Found(number) => drop(state.unanswered.remove(&number)?.send(Ok(body))),
                    Reply::Failed(number) => drop(state.unanswered.remove(&number)?),
                    Reply::Declined(number) => {
                        drop(state.unanswered.remove(&number)?.send(Err(NoAnswer::Declined)));
                    }
                }
            }
        }
    }
}
