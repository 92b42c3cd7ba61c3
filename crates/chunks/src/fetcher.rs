//! The spans in memory and on their way there. Each is fetched once, however many want it.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tarn_store::{Health, StoreError, Urgency};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::disk::Disk;
use crate::memory::Memory;
use crate::read_ahead::Advice;
use crate::sources::Sources;
use crate::span::{SPAN_BYTES, STRIPE_SPANS, Span, Stretch};
use crate::tasks::Tasks;
use crate::{Counters, ReadError};

/// Fetching this many spans again is cheaper than a second request to get round them.
const BRIDGED_SPANS_MAX: u64 = 32;
/// Background requests queue and are not hedged. A program waits for one this long, plus a second
/// a megabyte, and then asks for itself.
const BACKGROUND_PATIENCE: Duration = Duration::from_millis(150);

type Outcome = Result<Bytes, ReadError>;

/// Whether a fetch may go through a peer. One made for a peer does not, so none goes in circles.
#[derive(Clone, Copy)]
pub(crate) enum Route {
    Shared,
    Direct,
}

pub(crate) struct Fetcher {
    tasks: Tasks,
    pub(crate) sources: Sources,
    pub(crate) disk: Option<Disk>,
    state: Mutex<State>,
    /// Guesses stop at this many spans in flight: more would push each other out of memory.
    flights_max: usize,
    memory_bytes: u64,
    pub(crate) counters: Arc<Mutex<Counters>>,
}

struct State {
    memory: Memory,
    flights: BTreeMap<Span, Flight>,
}

/// A span on its way. Waiters are handed it directly, so reads work with a cache of any size.
struct Flight {
    /// All that its request asks for.
    part: Stretch,
    urgency: Urgency,
    waiters: Vec<oneshot::Sender<Outcome>>,
}

/// One of the spans that a read needs.
enum Slot {
    Ready(Bytes),
    Awaited(oneshot::Receiver<Outcome>),
}

/// A read that has been set in motion.
pub(crate) struct Claim {
    stretch: Stretch,
    urgency: Urgency,
    slots: Vec<Slot>,
    /// The least urgent of the fetches by others that it depends on.
    joined: Option<Urgency>,
}

impl Claim {
    pub(crate) fn is_ready(&self) -> bool {
        self.slots.iter().all(|slot| matches!(slot, Slot::Ready(_)))
    }

    /// Whether it must wait for a request of its own, and for nobody else's.
    pub(crate) fn has_asked(&self) -> bool {
        !self.is_ready() && self.joined.is_none()
    }

    /// Its spans, from the requests that are under way, however long those take.
    pub(crate) async fn arrival(self) -> Result<Vec<Bytes>, ReadError> {
        let mut spans = Vec::with_capacity(self.slots.len());
        for slot in self.slots {
            spans.push(match slot {
                Slot::Ready(bytes) => bytes,
                Slot::Awaited(outcome) => outcome.await.unwrap_or_else(|_| Err(stopped()))?,
            });
        }
        Ok(spans)
    }
}

impl Fetcher {
    pub(crate) fn new(
        tasks: Tasks,
        sources: Sources,
        disk: Option<Disk>,
        memory_bytes: u64,
    ) -> Self {
        let state = State { memory: Memory::new(memory_bytes), flights: BTreeMap::new() };
        let flights_max = (memory_bytes / SPAN_BYTES * 3 / 4) as usize;
        let counters = sources.counters.clone();
        Self { tasks, sources, disk, state: Mutex::new(state), flights_max, memory_bytes, counters }
    }

    /// Starts fetching what `stretch` lacks, and with it as much of the advice as there is room for.
    pub(crate) fn claim(
        self: &Arc<Self>,
        stretch: Stretch,
        advice: &Advice,
        urgency: Urgency,
        route: Route,
    ) -> Claim {
        let mut state = self.state.lock();
        let cached: Vec<_> = stretch.spans().map(|span| state.memory.get(span)).collect();
        let flights = stretch.spans().filter_map(|span| state.flights.get(&span));
        let joined = flights.map(|flight| flight.urgency).max();
        let mut launches = Vec::new();
        if stretch.spans().chain(advice.trigger).any(|span| state.lacks(span)) {
            let has_room = state.flights.len() + advice.window.len() as usize <= self.flights_max
                && self.sources.store.health() < Health::Swamped;
            for part in state.plan(if has_room { advice.window } else { stretch }) {
                let is_needed = part.start < stretch.end && stretch.start < part.end;
                if !is_needed && !self.may_guess() {
                    continue;
                }
                let urgency = if is_needed { urgency } else { Urgency::Guess };
                state.board(part, urgency);
                launches.push((part, urgency));
            }
        }
        let slot = |(span, cached): (Span, Option<Bytes>)| {
            cached.map_or_else(|| Slot::Awaited(state.subscribe(span)), Slot::Ready)
        };
        let slots = stretch.spans().zip(cached).map(slot).collect();
        drop(state);
        launches.into_iter().for_each(|(part, urgency)| self.launch(part, urgency, route));
        Claim { stretch, urgency, slots, joined }
    }

    /// The spans of a claim. They may come from anywhere, so they are not to be trusted.
    pub(crate) async fn wait(&self, claim: Claim) -> Result<Vec<Bytes>, ReadError> {
        let Claim { stretch, urgency, joined, .. } = claim;
        let mut arrival = pin!(claim.arrival());
        let Some(joined) = joined else { return arrival.await };
        let outranks = urgency == Urgency::Foreground && joined != urgency;
        let patience = BACKGROUND_PATIENCE + Duration::from_micros(stretch.len() * SPAN_BYTES);
        tokio::select! {
            biased;
            outcome = &mut arrival => match outcome {
                Ok(spans) => Ok(spans),
                // That request is older than this read, and so is what its failure says.
                Err(_) => self.refetch(stretch, urgency).await,
            },
            () = async { sleep(patience).await }, if outranks => tokio::select! {
                biased;
                Ok(spans) = arrival => Ok(spans),
                outcome = self.refetch(stretch, urgency) => outcome,
            },
        }
    }

    /// Starts fetching `stretch` in the background, if there is room.
    pub(crate) fn prefetch(self: &Arc<Self>, stretch: Stretch) {
        let mut state = self.state.lock();
        if state.flights.len() + stretch.len() as usize > self.flights_max || !self.may_guess() {
            return;
        }
        let parts = state.plan(stretch);
        parts.iter().for_each(|part| state.board(*part, Urgency::Guess));
        drop(state);
        parts.into_iter().for_each(|part| self.launch(part, Urgency::Guess, Route::Shared));
    }

    /// Has the mount that is responsible for `stretch`, which lies within one stripe, fetch it into its
    /// cache. So mounts share out the bytes, and each later takes from the others just what it reads.
    pub(crate) async fn stock(self: &Arc<Self>, stretch: Stretch) -> Result<(), ReadError> {
        if !self.may_guess() {
            return Ok(());
        }
        if let Some(outcome) = self.sources.have_peer_fetch(stretch).await {
            return outcome;
        }
        self.wait(self.claim(stretch, &Advice::only(stretch), Urgency::Guess, Route::Direct))
            .await?;
        self.shelve(stretch).await;
        Ok(())
    }

    /// Leaves it to the disk to keep `stretch`, which nobody has read yet, and lets the disk catch up.
    pub(crate) async fn shelve(&self, stretch: Stretch) {
        if let Some(disk) = &self.disk {
            self.demote(stretch);
            disk.until_room().await;
        }
    }

    /// How many bytes that may never be read are worth a place in the cache.
    pub(crate) fn room_for_guesses(&self) -> u64 {
        (self.memory_bytes / 2).max(self.disk.as_ref().map_or(0, |disk| disk.bytes_max() / 4))
    }

    /// Whether the store can spare a request that no program is waiting for.
    pub(crate) fn may_guess(&self) -> bool {
        self.sources.store.has_room_for_guesses()
    }

    pub(crate) fn shed_memory(&self) {
        self.state.lock().memory.clear();
    }

    /// Whether any of `stretch` is neither in memory nor on its way there.
    pub(crate) fn lacks(&self, stretch: Stretch) -> bool {
        let state = self.state.lock();
        stretch.spans().any(|span| state.lacks(span))
    }

    /// Says that `stretch` is unlikely to be read again.
    pub(crate) fn demote(&self, stretch: Stretch) {
        let mut state = self.state.lock();
        stretch.spans().for_each(|span| state.memory.demote(span));
    }

    /// Reads `stretch` from the store itself, replacing whatever was cached.
    pub(crate) async fn refetch(
        &self,
        stretch: Stretch,
        urgency: Urgency,
    ) -> Result<Vec<Bytes>, ReadError> {
        let body = self.sources.read_store(stretch, urgency).await?;
        Ok(self.keep(stretch, &body))
    }

    /// Caches `body` as the content of `stretch`, and returns its spans.
    pub(crate) fn keep(&self, stretch: Stretch, body: &[u8]) -> Vec<Bytes> {
        let spans = stretch.split(body);
        if let Some(disk) = &self.disk {
            disk.write(stretch, &spans);
        }
        self.deliver(stretch.spans().zip(spans.iter().cloned()));
        spans
    }

    fn launch(self: &Arc<Self>, part: Stretch, urgency: Urgency, route: Route) {
        let fetcher = self.clone();
        self.tasks.spawn(async move {
            let Some(stretch) = fetcher.load_from_disk(part).await else { return };
            let outcome = match route {
                Route::Shared => fetcher.sources.read_shared(stretch, urgency).await,
                Route::Direct => fetcher.sources.read_store(stretch, urgency).await,
            };
            if let Ok(body) = outcome {
                fetcher.keep(stretch, &body);
            } else {
                fetcher.state.lock().fail(part, urgency, &outcome);
            }
        });
    }

    /// Delivers what the disk has of `stretch`, and returns what is left to fetch.
    async fn load_from_disk(&self, stretch: Stretch) -> Option<Stretch> {
        let Some(disk) = &self.disk else { return Some(stretch) };
        let found = disk.read(stretch).await;
        let is_absent =
            |index: &u64| found.binary_search_by_key(index, |(span, _)| span.index).is_err();
        let absent: Vec<_> = (stretch.start..stretch.end).filter(is_absent).collect();
        let bytes: usize = found.iter().map(|(_, bytes)| bytes.len()).sum();
        self.counters.lock().bytes_from_disk += bytes as u64;
        self.deliver(found.into_iter());
        Some(Stretch { start: *absent.first()?, end: absent.last()? + 1, ..stretch })
    }

    fn deliver(&self, spans: impl Iterator<Item = (Span, Bytes)>) {
        let mut state = self.state.lock();
        for (span, bytes) in spans {
            state.land(span, &Ok(bytes.clone()));
            state.memory.insert(span, bytes);
        }
    }
}

impl State {
    fn lacks(&self, span: Span) -> bool {
        !self.memory.has(span) && !self.flights.contains_key(&span)
    }

    /// The requests that would fill `window`.
    fn plan(&self, window: Stretch) -> Vec<Stretch> {
        let mut parts: Vec<Stretch> = Vec::new();
        for Span { object, index } in window.spans().filter(|span| self.lacks(*span)) {
            match parts.last_mut() {
                Some(last)
                    if index - last.end <= BRIDGED_SPANS_MAX
                        && index / STRIPE_SPANS == last.start / STRIPE_SPANS =>
                {
                    last.end = index + 1;
                }
                _ => parts.push(Stretch { object, start: index, end: index + 1 }),
            }
        }
        parts
    }

    fn board(&mut self, stretch: Stretch, urgency: Urgency) {
        for span in stretch.spans() {
            if self.lacks(span) {
                self.flights.insert(span, Flight { part: stretch, urgency, waiters: Vec::new() });
            }
        }
    }

    fn subscribe(&mut self, span: Span) -> oneshot::Receiver<Outcome> {
        let (sender, receiver) = oneshot::channel();
        let flight = self.flights.get_mut(&span).expect("a needed span is cached or in flight");
        flight.waiters.push(sender);
        receiver
    }

    /// A request may bridge spans that others are fetching, and its failure says nothing of theirs.
    fn fail(&mut self, part: Stretch, urgency: Urgency, outcome: &Outcome) {
        let is_its = |flight: &Flight| flight.part == part && flight.urgency == urgency;
        for span in part.spans() {
            if self.flights.get(&span).is_some_and(is_its) {
                self.land(span, outcome);
            }
        }
    }

    fn land(&mut self, span: Span, outcome: &Outcome) {
        for waiter in self.flights.remove(&span).into_iter().flat_map(|flight| flight.waiters) {
            let _ = waiter.send(outcome.clone());
        }
    }
}

fn stopped() -> ReadError {
    ReadError::Store(StoreError::Unavailable("the reader has stopped".to_owned()))
}

// What becomes of each field under an heir. All are named, so that a new one cannot be forgotten.
const _: fn(Fetcher) = |it| {
    let Fetcher {
        // They hold only copies of stored bytes, which never change.
        disk: _,
        state: _,
        // They are made afresh.
        tasks: _,
        sources: _,
        flights_max: _,
        memory_bytes: _,
        counters: _,
    } = it;
};
