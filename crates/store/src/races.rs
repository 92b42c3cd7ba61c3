//! How many copies of a write are worth sending, going by the races so far (see `bucket/race.rs`).

use std::time::Duration;

use tarn_host::Moment;

/// A race is earned this often, which is enough for one program that does nothing else.
const RATION_INTERVAL: Duration = Duration::from_millis(22);
/// How many can be saved up, for a parallel build.
const RATIONS_MAX: u32 = 400;
/// What a race must save for each spare copy. At S3's prices, that values an hour of waiting at about $5.
const GAIN_MIN_MS: f64 = 3.4;
/// A copy is priced as one request for each so many bytes, since it takes the network and the processor as long.
const BYTES_PER_REQUEST: usize = 64 << 10;
/// Until races have been timed, the store is taken to be one that rewards them.
const LEAD_FIRST_MS: f64 = 24.0;
/// No loser counts for more than this, and a collision counts for this much against.
const LEAD_MAX_MS: f64 = 100.0;
/// That first guess counts for this many losers, so a mount soon goes by its own timings.
const LOSERS_FIRST: u32 = 3;
/// The running mean is of about this many. With fewer, luck alone would change the number of copies.
const LOSERS_MAX: u32 = 128;
/// While no copy is worth sending, one write in this many is raced to see if that has changed.
const TRIAL_INTERVAL: u32 = 16;
/// The mean is then of this many, which span as many writes as the usual number of losers would.
const TRIALS_MAX: u32 = LOSERS_MAX / TRIAL_INTERVAL;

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

impl Races {
    /// How many copies of a write of so many `bytes` to send.
    pub(crate) fn enter(&mut self, now: Moment, copies_max: u32, bytes: usize) -> u32 {
        let repaid_at = self.repaid_at.max(now) + RATION_INTERVAL;
        if copies_max < 2 || repaid_at - now > RATION_INTERVAL * RATIONS_MAX {
            return 1;
        }
        let price = (bytes as f64 / BYTES_PER_REQUEST as f64).max(1.0);
        // A trial is for finding out about the store, and would not make a large write any cheaper.
        if self.affordable(price).is_none() && self.affordable(1.0).is_some() {
            return 1;
        }
        let worthwhile = self.affordable(price).map(|copies| copies.min(copies_max));
        self.unraced += 1;
        let Some(copies) = worthwhile.or((self.unraced == TRIAL_INTERVAL).then_some(2)) else {
            return 1;
        };
        (self.repaid_at, self.unraced) = (repaid_at, 0);
        copies
    }

    /// The widest race that pays for its copies, if any does. Each costs as much as `price` requests.
    fn affordable(&self, price: f64) -> Option<u32> {
        // The winner of n copies leads n - 1 of them, so it beats their mean by (n - 1)/n of its
        // lead. Each spare copy has then saved 1/n of the lead.
        Some((self.lead_ms / GAIN_MIN_MS / price) as u32).filter(|&copies| copies >= 2)
    }

    /// Takes in how long a loser took, and the winner unless the two collided.
    pub(crate) fn note(&mut self, winner: Option<Duration>, loser: Duration) {
        let lead = |winner: Duration| 1e3 * (loser.as_secs_f64() - winner.as_secs_f64());
        let lead_ms = winner.map_or(-LEAD_MAX_MS, lead).clamp(-LEAD_MAX_MS, LEAD_MAX_MS);
        let memory = if self.affordable(1.0).is_some() { LOSERS_MAX } else { TRIALS_MAX };
        self.losers = memory.min(self.losers + 1);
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
