//! The answering side of bulk links. What a peer can make it hold is bounded, even a peer that
//! asks and never reads.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tarn_host::{Channel, Link, Network};
use tarn_store::Urgency;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::sleep;

use crate::fetcher::{Fetcher, Route};
use crate::peers::wire::{QUEUEING_INTERVAL, REQUESTS_MAX, Reply, Request};
use crate::read_ahead::Advice;
use crate::span::STRIPE_SPANS;
use crate::tasks::Tasks;

const LINKS_MAX: usize = 256;
/// Spans being fetched for, or queued to, one peer; and all of them.
const LINK_SPANS_MAX: usize = 512;
const SPANS_MAX: usize = 1536;
/// After this long it may be this mount that is cut off, so its peers should try for themselves.
const STORE_SILENCE_MAX: Duration = Duration::from_millis(1500);

/// Answers every peer that dials.
pub(crate) async fn serve(tasks: Tasks, network: Arc<dyn Network>, fetcher: Arc<Fetcher>) {
    let links = Arc::new(Semaphore::new(LINKS_MAX));
    let all_spans = Arc::new(Semaphore::new(SPANS_MAX));
    loop {
        let Link { outgoing, incoming, .. } = network.accept(Channel::Bulk).await;
        let Ok(seat) = links.clone().try_acquire_owned() else { continue };
        let client = Client {
            fetcher: fetcher.clone(),
            outgoing,
            // Each request has up to two replies, and the network may be slow to let go of them.
            messages: Arc::new(Semaphore::new(4 * REQUESTS_MAX)),
            own_spans: Arc::new(Semaphore::new(LINK_SPANS_MAX)),
            all_spans: all_spans.clone(),
        };
        tasks.spawn(async move {
            client.run(incoming).await;
            drop(seat);
        });
    }
}

struct Client {
    fetcher: Arc<Fetcher>,
    outgoing: mpsc::UnboundedSender<Bytes>,
    messages: Arc<Semaphore>,
    own_spans: Arc<Semaphore>,
    all_spans: Arc<Semaphore>,
}

/// A message that gives its room back once the network has let go of it.
struct Metered {
    message: Vec<u8>,
    _room: Vec<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Metered {
    fn as_ref(&self) -> &[u8] {
        &self.message
    }
}

impl Client {
    /// Returns, which closes the link, once the peer has gone or has broken the rules.
    async fn run(&self, mut incoming: mpsc::UnboundedReceiver<Bytes>) -> Option<()> {
        let mut answers = FuturesUnordered::new();
        let mut reminder = pin!(sleep(QUEUEING_INTERVAL));
        loop {
            tokio::select! {
                biased;
                Some(sent) = answers.next() => sent?,
                message = incoming.recv() => {
                    let request = Request::decode(&message?).filter(|_| answers.len() < REQUESTS_MAX)?;
                    if answers.is_empty() {
                        reminder.set(sleep(QUEUEING_INTERVAL));
                    }
                    answers.push(self.answer(request));
                }
                () = &mut reminder, if !answers.is_empty() => {
                    reminder.set(sleep(QUEUEING_INTERVAL));
                    if self.is_waiting_for_store() {
                        self.send(&Reply::Queueing, &[], Vec::new())?;
                    }
                }
            }
        }
    }

    /// Whether it is a store that is answering that holds requests up, and not peers that are slow
    /// to read. Then reminders could also take the room that answers need.
    fn is_waiting_for_store(&self) -> bool {
        let store = &self.fetcher.sources.store;
        let has_room = self.all_spans.available_permits() >= STRIPE_SPANS as usize;
        store.silence() < STORE_SILENCE_MAX
            && !store.is_cut_off_from_log()
            && (has_room || store.is_strained())
            && self.messages.available_permits() > 3 * REQUESTS_MAX
    }

    async fn answer(&self, request: Request) -> Option<()> {
        let Request { number, stretch, is_urgent, excerpt } = request;
        let spans = stretch.len() as u32;
        let must_queue = [&self.own_spans, &self.all_spans]
            .iter()
            .any(|r| r.available_permits() < spans as usize);
        if must_queue {
            self.send(&Reply::Fetching, &[], Vec::new())?;
        }
        let room = vec![
            self.own_spans.clone().acquire_many_owned(spans).await.ok()?,
            self.all_spans.clone().acquire_many_owned(spans).await.ok()?,
        ];
        // Upkeep that is declined goes to the store for itself.
        let urgency = if is_urgent { Urgency::Foreground } else { Urgency::Guess };
        let claim = self.fetcher.claim(stretch, &Advice::only(stretch), urgency, Route::Direct);
        if !must_queue && !claim.is_ready() {
            self.send(&Reply::Fetching, &[], Vec::new())?;
        }
        let mut spans = match self.fetcher.wait(claim).await {
            Ok(spans) => spans,
            Err(_) if !is_urgent && !self.fetcher.may_guess() => {
                return self.send(&Reply::Declined(number), &[], Vec::new());
            }
            Err(_) => return self.send(&Reply::Failed(number), &[], Vec::new()),
        };
        if let Some(wanted) = excerpt {
            if wanted.is_empty() {
                self.fetcher.shelve(stretch).await;
            }
            spans = stretch.excerpt(&spans, wanted).collect();
        }
        let bytes: usize = spans.iter().map(Bytes::len).sum();
        self.fetcher.counters.lock().bytes_served += bytes as u64;
        self.send(&Reply::Found(number), &spans, room)
    }

    fn send(
        &self,
        reply: &Reply,
        spans: &[Bytes],
        mut room: Vec<OwnedSemaphorePermit>,
    ) -> Option<()> {
        room.push(self.messages.clone().try_acquire_owned().ok()?);
        let message = Metered { message: reply.encode(spans), _room: room };
        self.outgoing.send(Bytes::from_owner(message)).ok()
    }
}
