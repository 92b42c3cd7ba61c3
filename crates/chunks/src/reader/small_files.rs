//! Fetching all of a volume's small files in the background, once that is worth their bytes.
//!
//! A program that reads files which no hint foretold waits a trip to the store for each. Small
//! files are few bytes, but most mounts read few of them. So this follows the rule for renting skis:
//! it fetches them all when programs have waited as long as fetching them all would take. A mount
//! that only glances never gets that far, and nor does one on a quick store.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use tarn_format::{ObjectId, Place};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::{Reader, Shared};
use crate::ReadError;
use crate::read_ahead::is_large;
use crate::span::{SPAN_BYTES, STRIPE_SPANS, Span, Stretch};

/// About how fast the store sends when it is asked for several stripes at once.
const BYTES_PER_SECOND: f64 = 400e6;
/// Less waiting than this is a glance.
const GLANCE: Duration = Duration::from_millis(200);
/// A read that took less than this was answered by the disk or a peer, which is as good as it gets.
const WAIT_MIN: Duration = Duration::from_millis(8);
/// A read that took longer than this met a straggler or a strained store, and counts for no more.
const WAIT_MAX: Duration = Duration::from_millis(150);
/// What a read is taken to wait, until some have been timed.
const WAIT_USUAL: Duration = Duration::from_millis(60);
/// Read-ahead spares all but about one in so many unhinted reads their wait.
const READS_PER_WAIT: usize = 8;
/// Listing the chunks costs a mount about as long as fetching this many times the index would.
const LISTING_COST_FACTOR: u64 = 30;
/// Chunks up to this size are weighed and fetched first, and the other small ones as a second lot.
const TINY_BYTES_MAX: u32 = 64 << 10;
/// A request takes in this many unwanted spans, rather than be split in two.
const GAP_SPANS_MAX: u64 = 16;

/// How many requests are out at first, and at most.
const REQUESTS_FIRST: usize = 6;
const REQUESTS_MAX: usize = 8;
/// A request that takes this many times as long as a read did is crowding the network.
const CROWDED_FACTOR: u32 = 4;
/// How often to see whether a store that had no room for a guess has some now.
const PAUSE: Duration = Duration::from_secs(1);

/// The reads of small chunks that have gone to the store.
pub(super) struct Waits(watch::Sender<Tally>);

#[derive(Clone, Copy, Default)]
struct Tally {
    count: u32,
    total: Duration,
}

impl Waits {
    pub(super) fn new() -> Self {
        Self(watch::Sender::default())
    }

    /// Notes that the read which asked for the chunk at `place` waited for `time`.
    pub(super) fn note(&self, place: Place, time: Duration) {
        if is_small_and_settled(place) && time >= WAIT_MIN {
            self.0.send_modify(|tally| {
                tally.count = tally.count.saturating_add(1);
                tally.total += time.min(WAIT_MAX);
            });
        }
    }

    /// Counts in advance the waits of so many `reads` that no hint will have foretold.
    pub(super) fn foresee(&self, reads: usize) {
        let count = (reads / READS_PER_WAIT) as u32;
        self.0.send_modify(|tally| {
            tally.count = tally.count.saturating_add(count);
            tally.total += WAIT_USUAL * count;
        });
    }

    fn usual(&self) -> Duration {
        let Tally { count, total } = *self.0.borrow();
        total.checked_div(count).unwrap_or(WAIT_USUAL)
    }

    /// Waits until they add up to `least`, and to the time that fetching `bytes` would take.
    async fn outweigh(&self, least: Duration, bytes: u64) -> Tally {
        let due = least.max(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND));
        let mut tallies = self.0.subscribe();
        tallies.wait_for(|tally| tally.total >= due).await.map(|tally| *tally).unwrap_or_default()
    }
}

impl Reader {
    /// Fetches the small files whenever that has become worth it, and never returns.
    ///
    /// `catalog` gives the stored size of the present index, and the place of every chunk in it.
    pub async fn fetch_small_files<S: Stream<Item = Place>>(&self, catalog: impl Fn() -> (u64, S)) {
        let Shared { waits, fetcher, .. } = &*self.shared;
        let mut least = GLANCE;
        loop {
            waits.outweigh(least, 0).await;
            let index_bytes = catalog().0;
            waits.outweigh(least, index_bytes.saturating_mul(LISTING_COST_FACTOR)).await;
            self.until_guesses_are_welcome().await;
            let mut bytes = 0;
            for lot in list(catalog().1, fetcher.room_for_guesses() / SPAN_BYTES).await {
                bytes += lot.iter().map(|stretch| stretch.len() * SPAN_BYTES).sum::<u64>();
                let Tally { count, total } = waits.outweigh(least, bytes).await;
                tracing::debug!(reads = count, waited = ?total, bytes, "fetching small files");
                self.fetch_lot(lot).await;
            }
            // Upkeep moves chunks and the cache drops them, so it may be worth doing again. If it is
            // not, the attempts should be ever rarer.
            waits.0.send_replace(Tally::default());
            least = least.saturating_mul(4);
        }
    }

    /// Has each stretch fetched by the mount that is responsible for it.
    pub(super) async fn fetch_lot(&self, lot: Vec<Stretch>) {
        let usual_wait = self.shared.waits.usual();
        let fetch = async |stretch| {
            let began = Instant::now();
            let outcome = self.shared.fetcher.stock(stretch).await;
            // An object that upkeep has replaced says nothing about the store.
            !matches!(outcome, Err(ReadError::Store(_)))
                && began.elapsed() < usual_wait * CROWDED_FACTOR
        };
        let (mut requests, mut window) = (FuturesUnordered::new(), REQUESTS_FIRST);
        for stretch in lot {
            while (requests.len() >= window || !self.shared.fetcher.may_guess())
                && let Some(was_prompt) = requests.next().await
            {
                window = if was_prompt { window + 1 } else { window / 2 }.clamp(1, REQUESTS_MAX);
            }
            self.until_guesses_are_welcome().await;
            requests.push(fetch(stretch));
        }
        requests.count().await;
    }

    async fn until_guesses_are_welcome(&self) {
        while !self.shared.fetcher.may_guess() {
            sleep(PAUSE).await;
        }
    }
}

/// What a segment holds will be moved within seconds, and a hint has its own way of being fetched.
fn is_small_and_settled(place: Place) -> bool {
    !is_large(place) && matches!(place.object, ObjectId::Pack { .. } | ObjectId::Repack { .. })
}

/// The requests for the tiny chunks among `places`, and then those for the other small ones, as far
/// as whole lots fit in `spans_max`.
async fn list(places: impl Stream<Item = Place>, spans_max: u64) -> Vec<Vec<Stretch>> {
    let (mut tiny, mut others) = (BTreeSet::<Span>::new(), BTreeSet::new());
    let mut places = pin!(places);
    while let Some(place) = places.next().await {
        let lot = if place.length <= TINY_BYTES_MAX { &mut tiny } else { &mut others };
        if is_small_and_settled(place) && lot.len() as u64 <= spans_max {
            lot.extend(Stretch::covering(place).spans());
        }
        if tiny.len() as u64 > spans_max {
            return Vec::new();
        }
    }
    let tiny = requests_for(tiny);
    tiny.iter().flat_map(|stretch| stretch.spans()).for_each(|span| _ = others.remove(&span));
    let mut spans = 0;
    let fits = |lot: &Vec<Stretch>| {
        spans += lot.iter().map(|stretch| stretch.len()).sum::<u64>();
        spans <= spans_max
    };
    [tiny, requests_for(others)]
        .into_iter()
        .take_while(fits)
        .filter(|lot| !lot.is_empty())
        .collect()
}

fn requests_for(spans: BTreeSet<Span>) -> Vec<Stretch> {
    let mut requests: Vec<Stretch> = Vec::new();
    for Span { object, index } in spans {
        match requests.last_mut() {
            Some(last)
                if last.object == object
                    && index - last.end <= GAP_SPANS_MAX
                    && index / STRIPE_SPANS == last.start / STRIPE_SPANS =>
            {
                last.end = index + 1;
            }
            _ => requests.push(Stretch { object, start: index, end: index + 1 }),
        }
    }
    requests
}
