//! The spans in memory and on their way there. Each is fetched once, however many want it.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tarn_format::{ObjectId, Place};
use tarn_store::{Health, StoreError, Urgency};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::disk::{Destination, Disk};
use crate::memory::Memory;
use crate::read_ahead::{Advice, BLOCK_SPANS, is_large};
use crate::sources::Sources;
use crate::span::{SPAN_BYTES, STRIPE_SPANS, Span, Stretch, is_last};
use crate::tasks::Tasks;
use crate::turns::Turn;
use crate::window::{WINDOW_BYTES_MAX, WINDOW_BYTES_MIN, Window};
use crate::{Counters, ReadError};

/// Fetching this many spans again is cheaper than a second request to get round them.
const BRIDGED_SPANS_MAX: u64 = 32;
/// A window that has grown is fetched in at least this many requests, which may have up to a stripe each.
const REQUESTS_PER_WINDOW: u64 = 32;
/// Background requests queue and are not hedged. A program waits for one this long, plus a second
/// a megabyte, and then asks for itself.
const BACKGROUND_PATIENCE: Duration = Duration::from_millis(150);
/// How long a program, and a guess, wait for another fork on this machine to fetch the same spans.
const TURN_PATIENCE: Duration = Duration::from_millis(300);
const GUESSES_TURN_PATIENCE: Duration = Duration::from_secs(3);

type Outcome = Result<Bytes, ReadError>;

/// Whether a fetch may go through a peer. One made for a peer does not, so none goes in circles.
#[derive(Clone, Copy)]
pub(crate) enum Route {
    Shared,
    /// The peer is also to fetch the rest of each block, and to keep that for the next read.
    Excerpt,
    Direct,
}

/// Where some spans have come from, which decides who else may be given them.
pub(crate) enum Origin {
    /// Straight from the store, perhaps in a turn that other forks are waiting out.
    Store { turn: Option<Turn>, is_guess: bool },
    /// From a peer, or from this mount's own writes.
    Mount,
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
    window: Window,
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
        let state = State {
            memory: Memory::new(memory_bytes),
            window: Window::default(),
            flights: BTreeMap::new(),
        };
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
        mut route: Route,
    ) -> Claim {
        let mut state = self.state.lock();
        let cached: Vec<_> = stretch.spans().map(|span| state.memory.get(span)).collect();
        let flights = stretch.spans().filter_map(|span| state.flights.get(&span));
        let joined = flights.map(|flight| flight.urgency).max();
        let mut launches = Vec::new();
        if stretch.spans().chain(advice.trigger).any(|span| state.lacks(span)) {
            let mut window = advice.window;
            if !self.has_room(&mut state, window) || self.sources.store.health() >= Health::Swamped
            {
                window = stretch;
            } else if matches!(route, Route::Shared)
                && advice.core != window
                && self.sources.has_prompt_peer_for(stretch)
            {
                (window, route) = (advice.core, Route::Excerpt);
            }
            for part in state.plan(window, STRIPE_SPANS) {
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
        launches.into_iter().for_each(|(part, urgency)| self.launch(part, urgency, route, None));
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
        for part in self.board_guess(stretch, STRIPE_SPANS) {
            self.launch(part, Urgency::Guess, Route::Shared, None);
        }
    }

    /// The same for the `frames` that a stream is about to read.
    pub(crate) fn stream(self: &Arc<Self>, mut frames: Vec<Place>) {
        frames.retain(|place| self.streamed(*place).is_none());
        let window = self.window_bytes();
        let has_grown = window > WINDOW_BYTES_MIN;
        // Each frame has a few bytes more than its chunk, so a pack of whole chunks ends just inside another stripe.
        let (route, stripe_spans) = match has_grown {
            true => (Route::Direct, u64::MAX),
            false => (Route::Shared, STRIPE_SPANS),
        };
        let spans = 1 << (window / REQUESTS_PER_WINDOW / SPAN_BYTES).ilog2();
        for (stretch, held) in Stretch::gather(&frames, 0, spans + 1) {
            let held = held
                .iter()
                .map(|position| frames[*position])
                .filter(|place| has_grown && is_large(*place));
            for part in self.board_guess(stretch, stripe_spans) {
                self.launch(part, Urgency::Guess, route, Some(held.clone().collect()));
            }
        }
    }

    /// How far all streams together should fetch ahead. That is no further than the disk could take in.
    pub(crate) fn window_bytes(&self) -> u64 {
        // A peer would queue a wider window until it was overdue, and the store would then send it twice.
        if !self.sources.is_alone() {
            return WINDOW_BYTES_MIN;
        }
        let room = self.disk.as_ref().map_or(WINDOW_BYTES_MAX, Disk::room_for_streams);
        self.state.lock().window.bytes().min(room.max(WINDOW_BYTES_MIN))
    }

    /// The frame at `place`, if it has arrived whole for a stream. It is not to be trusted.
    pub(crate) fn streamed(&self, place: Place) -> Option<Bytes> {
        self.state.lock().window.frame(place)
    }

    /// Says that the frame at `place` has been decoded.
    pub(crate) fn release(&self, place: Place) {
        self.state.lock().window.release(place);
    }

    /// The requests to launch for `stretch`, if there is room for a guess.
    fn board_guess(&self, stretch: Stretch, stripe_spans: u64) -> Vec<Stretch> {
        let mut state = self.state.lock();
        if !self.has_room(&mut state, stretch) || !self.may_guess() {
            return Vec::new();
        }
        let parts = state.plan(stretch, stripe_spans);
        parts.iter().for_each(|part| state.board(*part, Urgency::Guess));
        let on_their_way = state.flights.len() as u64 * SPAN_BYTES;
        state.window.make_room(on_their_way);
        parts
    }

    fn has_room(&self, state: &mut State, guess: Stretch) -> bool {
        let growth = (state.window.bytes() - WINDOW_BYTES_MIN) / SPAN_BYTES;
        state.flights.len() + guess.len() as usize <= self.flights_max + growth as usize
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
        if let Some(disk) = &self.disk
            && disk.keeps_in_common(stretch.object)
            && disk.await_others(stretch, Instant::now() + GUESSES_TURN_PATIENCE).await
            && disk.count_common(stretch).await == stretch.len()
        {
            return Ok(());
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
        let mut state = self.state.lock();
        state.memory.clear();
        state.window = Window::default();
    }

    /// Whether any of `stretch` is neither in memory nor on its way there.
    pub(crate) fn lacks(&self, stretch: Stretch) -> bool {
        let state = self.state.lock();
        stretch.spans().any(|span| state.lacks(span))
    }

    /// Says that `stretch` is unlikely to be read again.
    pub(crate) fn demote(&self, stretch: Stretch) {
        let demote = if self.is_common(stretch.object) { Memory::remove } else { Memory::demote };
        let mut state = self.state.lock();
        stretch.spans().for_each(|span| demote(&mut state.memory, span));
    }

    /// As [`Disk::keeps_in_common`].
    pub(crate) fn is_common(&self, object: ObjectId) -> bool {
        self.disk.as_ref().is_some_and(|disk| disk.keeps_in_common(object))
    }

    /// The spans of such an object, if they are not in this mount's memory, and the disk can give them at once.
    pub(crate) fn read_common(&self, stretch: Stretch) -> Option<Vec<Bytes>> {
        let disk = self.disk.as_ref().filter(|it| it.keeps_in_common(stretch.object))?;
        let scopes = self.lacks(stretch).then(|| disk.scopes.readable(stretch.object))?;
        let spans = disk.read_now(&scopes, stretch)?;
        self.counters.lock().bytes_from_disk += spans.iter().map(|it| it.len() as u64).sum::<u64>();
        Some(spans)
    }

    /// Reads `stretch` from the store itself, replacing whatever was cached.
    pub(crate) async fn refetch(
        &self,
        stretch: Stretch,
        urgency: Urgency,
    ) -> Result<Vec<Bytes>, ReadError> {
        let body = self.sources.read_store(stretch, urgency).await?;
        Ok(self.keep(stretch, &body, Origin::Store { turn: None, is_guess: false }))
    }

    /// Caches `body` as the content of `stretch`, and returns its spans.
    pub(crate) fn keep(&self, stretch: Stretch, body: &[u8], origin: Origin) -> Vec<Bytes> {
        let spans = stretch.split(body);
        if let Some(disk) = &self.disk {
            disk.write(origin.destination(disk, stretch.object), stretch, &spans);
        }
        self.deliver(stretch.spans().zip(spans.iter().cloned()));
        spans
    }

    /// The same for a stream's. Those of `frames` that it has whole are not copied, and wait in the window.
    fn keep_streamed(
        &self,
        stretch: Stretch,
        body: &Bytes,
        mut frames: Vec<Place>,
        origin: Origin,
    ) {
        let (start, spans) = (stretch.bytes().start, stretch.slice(body));
        if let Some(disk) = &self.disk {
            disk.write_streamed(origin.destination(disk, stretch.object), stretch, &spans);
        }
        frames.retain(|it| start <= it.offset && it.range().end <= start + body.len() as u64);
        let mut framed_bytes = vec![0; spans.len()];
        for place in &frames {
            let covering = Stretch::covering(*place);
            let first = (covering.start - stretch.start) as usize;
            let parts = covering.excerpt(&spans[first..], place.range());
            parts.zip(&mut framed_bytes[first..]).for_each(|(part, sum)| *sum += part.len());
        }
        let is_wanted = |(span, framed): (&Bytes, usize)| framed < span.len() || span.is_empty();
        let copy = |pair: (&Bytes, usize)| is_wanted(pair).then(|| Bytes::copy_from_slice(pair.0));
        let copies = Vec::from_iter(spans.iter().zip(framed_bytes).map(copy));
        let is_alone = self.sources.is_alone();
        let mut state = self.state.lock();
        state.window.note_arrival(if is_alone { body.len() as u64 } else { 0 });
        for place in frames {
            let at = (place.offset - start) as usize;
            state.window.keep(place, body.slice(at..at + place.length as usize));
        }
        for ((span, bytes), copy) in stretch.spans().zip(spans).zip(copies) {
            state.land(span, &Ok(bytes));
            copy.into_iter().for_each(|copy| state.memory.insert(span, copy));
        }
    }

    /// A stream gives the `frames` that are to wait in the window.
    fn launch(
        self: &Arc<Self>,
        part: Stretch,
        urgency: Urgency,
        route: Route,
        frames: Option<Vec<Place>>,
    ) {
        let fetcher = self.clone();
        self.tasks.spawn(async move {
            let sources = &fetcher.sources;
            let Some(mut stretch) = fetcher.load_from_disk(part).await else { return };
            let (outcome, origin) = if !matches!(route, Route::Direct)
                && sources.has_peer_for(stretch)
            {
                let block = if matches!(route, Route::Excerpt) { BLOCK_SPANS } else { 1 };
                (sources.read_shared(stretch, stretch.aligned(block), urgency).await, Origin::Mount)
            } else {
                let Some(turn) = fetcher.await_turn(&mut stretch, urgency).await else {
                    return;
                };
                let is_guess = urgency == Urgency::Guess && frames.is_none();
                (sources.read_store(stretch, urgency).await, Origin::Store { turn, is_guess })
            };
            match (outcome, frames) {
                (Ok(body), Some(frames)) => fetcher.keep_streamed(stretch, &body, frames, origin),
                (Ok(body), None) => _ = fetcher.keep(stretch, &body, origin),
                (failure, _) => fetcher.state.lock().fail(part, urgency, &failure),
            }
        });
    }

    /// Lets other forks finish fetching any of `stretch`, and cuts that down to what the disk then lacks. Unless that is
    /// nothing, it gives the turn to fetch it, if there is one to be had.
    async fn await_turn(&self, stretch: &mut Stretch, urgency: Urgency) -> Option<Option<Turn>> {
        let Some(disk) = &self.disk else { return Some(None) };
        let is_awaited = urgency == Urgency::Foreground;
        let deadline =
            Instant::now() + if is_awaited { TURN_PATIENCE } else { GUESSES_TURN_PATIENCE };
        while let Some(turn) = disk.turn(*stretch) {
            let taken = turn.take();
            let may_go_on = taken.is_some() || disk.await_others(*stretch, deadline).await;
            // Even a turn that was free may have ended only since the last look.
            *stretch = self.load_from_disk(*stretch).await?;
            if taken.is_some() || !may_go_on {
                return Some(taken);
            }
        }
        Some(None)
    }

    /// Delivers what the disk has of `stretch`, and returns what is left to fetch.
    async fn load_from_disk(&self, stretch: Stretch) -> Option<Stretch> {
        let Some(disk) = &self.disk else { return Some(stretch) };
        if !disk.keeps_in_common(stretch.object) && disk.count_common(stretch).await > 0 {
            disk.scopes.earn(stretch.object).await;
        }
        let found = disk.read(stretch).await;
        let is_absent =
            |index: &u64| found.binary_search_by_key(index, |(span, _)| span.index).is_err();
        let absent: Vec<_> = (stretch.start..stretch.end).filter(is_absent).collect();
        let bytes: usize = found.iter().map(|(_, bytes)| bytes.len()).sum();
        self.counters.lock().bytes_from_disk += bytes as u64;
        let (passing, kept): (Vec<_>, Vec<_>) = match disk.keeps_in_common(stretch.object) {
            // Memory also knows where objects end.
            true => found.into_iter().partition(|(_, bytes)| !is_last(bytes)),
            false => (Vec::new(), found),
        };
        self.deliver(kept.into_iter());
        let mut state = self.state.lock();
        passing.into_iter().for_each(|(span, bytes)| state.land(span, &Ok(bytes)));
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

impl Origin {
    fn destination(self, disk: &Disk, object: ObjectId) -> Destination {
        let Self::Store { turn, is_guess } = self else { return disk.own() };
        let scope = disk.scopes.of_ancestor(object).unwrap_or(disk.scopes.own);
        Destination(if is_guess { scope.guessing() } else { scope }, turn)
    }
}

impl State {
    fn lacks(&self, span: Span) -> bool {
        !self.memory.has(span) && !self.flights.contains_key(&span)
    }

    /// The requests that would fill `window`. None crosses a multiple of `stripe_spans`.
    fn plan(&self, window: Stretch, stripe_spans: u64) -> Vec<Stretch> {
        let mut parts: Vec<Stretch> = Vec::new();
        for Span { object, index } in window.spans().filter(|span| self.lacks(*span)) {
            match parts.last_mut() {
                Some(last)
                    if index - last.end <= BRIDGED_SPANS_MAX
                        && index / stripe_spans == last.start / stripe_spans =>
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
