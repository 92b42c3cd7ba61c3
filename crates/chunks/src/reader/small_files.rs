//! Fetching the small files of a subtree in the background, once that is worth their bytes.
//!
//! A program that reads files which no hint foretold waits a trip to the store for each. Small
//! files are few bytes, but most mounts read few of them. So this follows the rule for renting skis:
//! it fetches a subtree's when programs have waited as long for those as fetching them all would take. A mount
//! that only glances never gets that far, and nor does one on a quick store.
//!
//! That rule puts no price on bytes. So they must also stay in proportion to what has been read, unless the reads are scattered.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use tarn_format::Place;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::{Reader, Shared};
use crate::ReadError;
use crate::catalog::{Catalog, Listed, Lot, is_small_and_settled};
use crate::span::{SPAN_BYTES, Stretch};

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
/// Guesses may bring this much, and so many times what has been read. Each miss has brought a block of that.
const ALLOWANCE_BYTES: u64 = 24 << 20;
const ALLOWANCE_FACTOR: u64 = 2;
const MISS_BYTES: u64 = 1 << 20;
/// The catalog is dropped once no read has missed for this long.
const CATALOG_LIFE: Duration = Duration::from_secs(10);
const MISSES_MAX: usize = 1024;

/// How many requests are out at first, and at most.
const REQUESTS_FIRST: usize = 6;
const REQUESTS_MAX: usize = 8;
/// A request that takes this many times as long as a read did is crowding the network.
const CROWDED_FACTOR: u32 = 4;
/// How often to see whether a store that had no room for a guess has some now.
const PAUSE: Duration = Duration::from_secs(1);

/// The reads of small chunks that have gone to the store.
pub(super) struct Waits(watch::Sender<Tally>);

#[derive(Default)]
struct Tally {
    count: u32,
    total: Duration,
    /// The reads of such chunks, whether or not they waited.
    reads: usize,
    /// Whether some of the waits have only been foreseen, and so could be anywhere.
    is_foreseen: bool,
    /// The waits that have yet to be looked up in a catalog.
    misses: Vec<(Place, Duration)>,
}

impl Waits {
    pub(super) fn new() -> Self {
        Self(watch::Sender::default())
    }

    /// Notes a read of the chunk at `place`, and for how long it waited if it asked for that itself.
    pub(super) fn note(&self, place: Place, waited: Option<Duration>) {
        if !is_small_and_settled(place) {
            return;
        }
        self.0.send_if_modified(|tally| {
            tally.reads += 1;
            let Some(time) = waited.filter(|time| *time >= WAIT_MIN) else { return false };
            tally.count = tally.count.saturating_add(1);
            tally.total += time.min(WAIT_MAX);
            if tally.misses.len() < MISSES_MAX {
                tally.misses.push((place, time.min(WAIT_MAX)));
            }
            true
        });
    }

    /// Counts in advance the waits of so many `reads` that no hint will have foretold.
    pub(super) fn foresee(&self, reads: usize) {
        let count = (reads / READS_PER_WAIT) as u32;
        self.0.send_modify(|tally| {
            tally.count = tally.count.saturating_add(count);
            tally.total += WAIT_USUAL * count;
            tally.is_foreseen |= WAIT_USUAL * count >= GLANCE;
        });
    }

    fn usual(&self) -> Duration {
        let Tally { count, total, .. } = *self.0.borrow();
        total.checked_div(count).unwrap_or(WAIT_USUAL)
    }

    /// Waits until they add up to `least`, and to the time that fetching `bytes` would take.
    async fn outweigh(&self, least: Duration, bytes: u64) {
        let due = least.max(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND));
        let _ = self.0.subscribe().wait_for(|tally| tally.total >= due).await;
    }

    fn take_misses(&self) -> Vec<(Place, Duration)> {
        let mut misses = Vec::new();
        self.0.send_if_modified(|tally| (misses = std::mem::take(&mut tally.misses), false).1);
        misses
    }
}

/// Decides what to fetch, for as long as reads keep missing.
struct Buyer {
    catalog: Catalog,
    /// Each with the rank of its directory.
    misses: Vec<(u32, Duration)>,
    bought_bytes: u64,
    /// Once this is so, the allowance no longer applies.
    is_scattered: bool,
}

impl Buyer {
    fn note(&mut self, misses: Vec<(Place, Duration)>) {
        let ranked = misses
            .into_iter()
            .map(|(place, time)| (self.catalog.rank_at(place).unwrap_or(0), time));
        self.misses.extend(ranked);
        self.misses.drain(..self.misses.len().saturating_sub(MISSES_MAX));
    }

    /// The requests for the largest subtree around the last miss that is worth them. All that is bought must fit in `room`.
    fn buy(&mut self, tally: &Tally, used_bytes: u64, room: u64) -> Option<Vec<Stretch>> {
        let spent = self.bought_bytes + self.misses.len() as u64 * MISS_BYTES;
        // Half, so that the first guess leaves something for the next.
        let allowance = (ALLOWANCE_BYTES + ALLOWANCE_FACTOR * used_bytes).saturating_sub(spent) / 2;
        let is_free = self.is_scattered || tally.is_foreseen;
        let misses_often = tally.reads < READS_PER_WAIT * tally.count as usize;
        let last = self.misses.last().map_or(0, |(rank, _)| *rank);
        let subtrees = Vec::from_iter(self.catalog.tree.subtrees_around(last));
        let offer = |lot, subtree: &Range<u32>| {
            let within = self.misses.iter().filter(|(rank, _)| subtree.contains(rank));
            let waited = if subtree.start == 0 { tally.total } else { within.map(|it| it.1).sum() };
            let mut bytes_max = room.saturating_sub(self.bought_bytes);
            bytes_max = bytes_max.min((waited.as_secs_f64() * BYTES_PER_SECOND) as u64);
            if !(is_free || misses_often && self.are_spread_over(subtree)) {
                bytes_max = bytes_max.min(allowance);
            }
            let requests = self.catalog.requests(subtree, lot, bytes_max)?;
            let bytes = requests.iter().map(|stretch| stretch.len() * SPAN_BYTES).sum();
            (1..=bytes_max).contains(&bytes).then_some((requests, bytes))
        };
        let mut offers = [Lot::Tiny, Lot::Others]
            .into_iter()
            .filter_map(|lot| subtrees.iter().rev().find_map(|subtree| offer(lot, subtree)));
        let (requests, bytes) = offers.next()?;
        tracing::debug!(misses = tally.count, waited = ?tally.total, bytes, "fetching small files");
        self.catalog.take(&requests);
        self.bought_bytes += bytes;
        self.is_scattered |= bytes > allowance;
        Some(requests)
    }

    /// Whether several misses are in `subtree`, and none of its directory's children has over half of those.
    fn are_spread_over(&self, subtree: &Range<u32>) -> bool {
        let (mut count, mut by_child) = (0, BTreeMap::<u32, usize>::new());
        for (rank, _) in self.misses.iter().filter(|(rank, _)| subtree.contains(rank)) {
            let below = self.catalog.tree.subtrees_around(*rank).take_while(|it| it != subtree);
            below
                .last()
                .into_iter()
                .for_each(|child| *by_child.entry(child.start).or_default() += 1);
            count += 1;
        }
        count >= 3 && by_child.values().all(|misses| 2 * misses <= count)
    }
}

impl Reader {
    /// Fetches small files whenever that has become worth it, and never returns.
    ///
    /// `listing` gives the stored size of the present index, and every directory and chunk in it.
    pub async fn fetch_small_files<S: Stream<Item = Listed>>(
        &self,
        listing: impl Fn() -> (u64, S),
    ) {
        let Shared { waits, fetcher, .. } = &*self.shared;
        let mut least = GLANCE;
        loop {
            waits.outweigh(least, 0).await;
            let index_bytes = listing().0;
            waits.outweigh(least, index_bytes.saturating_mul(LISTING_COST_FACTOR)).await;
            self.until_guesses_are_welcome().await;
            let catalog = Catalog::of(listing().1).await;
            let mut buyer =
                Buyer { catalog, misses: Vec::new(), bought_bytes: 0, is_scattered: false };
            let mut news = waits.0.subscribe();
            loop {
                news.mark_unchanged();
                buyer.note(waits.take_misses());
                let (used_bytes, room) = (self.counters().bytes_used, fetcher.room_for_guesses());
                let tally = Tally { misses: Vec::new(), ..*waits.0.borrow() };
                match buyer.buy(&tally, used_bytes, room) {
                    Some(requests) => {
                        if !buyer.is_scattered {
                            self.shared.read_ahead.lock().note_subtree(&requests);
                        }
                        self.fetch_lot(requests).await;
                    }
                    None if timeout(CATALOG_LIFE, news.changed()).await.is_err() => break,
                    None => {}
                }
            }
            // Upkeep moves chunks and the cache drops them, so it may be worth doing again. If it is
            // not, the attempts should be ever rarer.
            waits.0.send_replace(Tally::default());
            least = least.saturating_mul(2);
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
