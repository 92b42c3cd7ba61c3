//! Sending a write several times at once, and taking whichever copy lands first.
//!
//! A program that closes one file after another waits for the store's *mean* latency, and the best
//! of a few tries can be well below that. Whether it is depends on the store, and every copy is
//! paid for. So each race is timed, and a copy is sent only while the timings say that it helps.

use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tarn_host::Moment;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::{Backend, Condition, Created, Store, StoreError, Urgency};

/// Above this, the copies would compete for bandwidth.
const RACED_BYTES_MAX: usize = 512 << 10;
/// A race is earned this often, which is enough for one program that does nothing else.
const RATION_INTERVAL: Duration = Duration::from_millis(22);
/// How many can be saved up, for a parallel build.
const RATIONS_MAX: u32 = 400;
/// What a race must save for each spare copy. At S3's prices, that values an hour of waiting at $5.
const GAIN_MIN_MS: f64 = 3.75;
/// Until races have been timed, the store is taken to be one that rewards them.
const LEAD_FIRST_MS: f64 = 24.0;
/// No loser counts for more than this, and a collision counts for this much against.
const LEAD_MAX_MS: f64 = 100.0;
/// A loser that takes this many times as long as the winner has probably collided with it.
const STALLED: u32 = 10;
/// That first guess counts for this many losers, so a mount soon goes by its own timings.
const LOSERS_FIRST: u32 = 3;
/// The running mean is of about this many. With fewer, luck alone would change the number of copies.
const LOSERS_MAX: u32 = 128;
/// While no copy is worth sending, one write in this many is raced to see if that has changed.
const TRIAL_INTERVAL: u32 = 16;

/// What this process's races have shown, and spent.
#[derive(Debug)]
pub(crate) struct Races {
    /// How long before a loser's answer the winner's comes, on average. It is zero if the store
    /// treats the copies alike, and below zero if they get in each other's way.
    lead_ms: f64,
    /// How many timings that stands for.
    losers: u32,
    unraced: u32,
    /// When the races so far will have been earned.
    repaid_at: Moment,
}

impl Store {
    /// The same store, never sending a spare copy unless the first is late.
    #[must_use]
    pub fn frugal(self) -> Self {
        Self { races: false, ..self }
    }

    /// [`Self::create`], for a write that is worth up to `copies_max` requests to hasten.
    pub async fn create_racing(
        &self,
        key: &str,
        body: Bytes,
        copies_max: u32,
    ) -> Result<Created, StoreError> {
        let created = self.bucket_of(key)?.race_to_create(key, body.clone(), copies_max).await?;
        self.confirm_creation(key, &body, created).await
    }

    async fn race_to_create(
        &self,
        key: &str,
        body: Bytes,
        copies_max: u32,
    ) -> Result<Created, StoreError> {
        let may_race = self.races && body.len() <= RACED_BYTES_MAX && !self.is_strained();
        let (copies, hedge_delay) = {
            let mut readings = self.meter.readings.lock();
            let copies =
                readings.races.enter(self.host.now(), if may_race { copies_max } else { 1 });
            readings.usage.hedges += u64::from(copies - 1);
            (copies, readings.writes.hedge_delay(body.len() as u64).unwrap_or_default())
        };
        if copies == 1 {
            return self.create_here(key, body, Urgency::Foreground).await;
        }
        let (landed, first) = oneshot::channel();
        let race = self.clone().send_copies(key.to_owned(), body.clone(), copies, landed);
        self.host.spawn(timeout(self.patience, race).map(drop).boxed());
        let mut first = first.fuse();
        if let Ok(Ok(())) = timeout(hedge_delay * 2, &mut first).await {
            return Ok(Created::Won);
        }
        tokio::select! {
            biased;
            Ok(()) = first => Ok(Created::Won),
            // A refusal speaks only for its own copy: one of the first may have landed.
            settled = self.create_here(key, body, Urgency::Foreground) => {
                settled.map_err(|error| StoreError::Unavailable(error.to_string()))
            }
        }
    }

    /// The losers run to their end too: abandoning a request costs its connection.
    async fn send_copies(self, key: String, body: Bytes, copies: u32, landed: oneshot::Sender<()>) {
        let sent_at = self.host.now();
        let send = |_| self.meter.put(&key, body.clone(), Condition::Absent);
        let mut answers: FuturesUnordered<_> = (0..copies).map(send).collect();
        let (mut landed, mut winner, mut losers) = (Some(landed), None, Vec::new());
        while let Some(answer) = answers.next().await {
            match landed.take_if(|_| answer.is_ok()) {
                Some(landed) => {
                    let _ = landed.send(());
                    winner = Some(self.host.now() - sent_at);
                }
                None => losers.push(self.host.now() - sent_at),
            }
        }
        let mut readings = self.meter.readings.lock();
        for loser in losers {
            // Stores deal with copies that collide by failing them all, or by stalling the losers.
            let winner = winner.filter(|&winner| loser <= winner * STALLED);
            readings.races.note(winner, loser);
            if winner.is_some() {
                // Going by the winners alone, every ordinary write would look late, and be hedged.
                readings.writes.record(loser, body.len() as u64);
            }
        }
    }
}

impl Races {
    /// How many copies of a write to send.
    fn enter(&mut self, now: Moment, copies_max: u32) -> u32 {
        let repaid_at = self.repaid_at.max(now) + RATION_INTERVAL;
        if copies_max < 2 || repaid_at - now > RATION_INTERVAL * RATIONS_MAX {
            return 1;
        }
        // The winner of n copies leads n - 1 of them, so it beats their mean by (n - 1)/n of its
        // lead. Each spare copy has then saved 1/n of the lead.
        let affordable = (self.lead_ms / GAIN_MIN_MS) as u32;
        let worthwhile = (affordable >= 2).then(|| affordable.min(copies_max));
        self.unraced += 1;
        let Some(copies) = worthwhile.or((self.unraced == TRIAL_INTERVAL).then_some(2)) else {
            return 1;
        };
        (self.repaid_at, self.unraced) = (repaid_at, 0);
        copies
    }

    /// Takes in how long a loser took, and the winner unless the two collided.
    fn note(&mut self, winner: Option<Duration>, loser: Duration) {
        let lead = |winner: Duration| 1e3 * (loser.as_secs_f64() - winner.as_secs_f64());
        let lead_ms = winner.map_or(-LEAD_MAX_MS, lead).clamp(-LEAD_MAX_MS, LEAD_MAX_MS);
        self.losers = LOSERS_MAX.min(self.losers + 1);
        self.lead_ms += (lead_ms - self.lead_ms) / f64::from(self.losers);
    }
}

impl Default for Races {
    fn default() -> Self {
        Self {
            lead_ms: LEAD_FIRST_MS,
            losers: LOSERS_FIRST,
            unraced: 0,
            repaid_at: Moment::default(),
        }
    }
}
