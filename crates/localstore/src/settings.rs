//! Latency, limits and faults: flags at the start, and JSON afterwards.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use crate::Profile;
use crate::summary::Verb;

/// How the store behaves. All of it can be changed while it runs.
#[derive(Clone, Copy, Debug, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// The kind of store to imitate
    #[arg(long, value_name = "NAME", default_value = "uniform")]
    pub profile: Profile,
    /// How long each request takes, in place of the profile's latencies
    #[arg(long, value_name = "MIN-MAX")]
    pub latency_ms: Option<Milliseconds>,
    /// How alike the latencies of simultaneous requests are, from 0 to 1
    #[arg(long, value_name = "R", default_value_t = 0.0)]
    pub correlation: f64,
    /// Megabytes a second that each request moves; 0 is no limit
    #[arg(long, value_name = "N", default_value_t = 100)]
    pub bandwidth_mb: u32,
    /// Writes a second for each prefix, then 503 SlowDown; 0 is no limit
    #[arg(long, value_name = "N", default_value_t = 3500)]
    pub writes_per_second: u32,
    /// Reads a second for each prefix, then 503 SlowDown; 0 is no limit
    #[arg(long, value_name = "N", default_value_t = 5500)]
    pub reads_per_second: u32,
    /// How far from the store's clock a request's signature may be dated when it takes effect
    #[arg(long, value_name = "N", default_value_t = 900)]
    pub signature_seconds: u32,
    // Imitates a bucket that S3 has not yet split by prefix, so there is no gain to measure. It is
    // off because one volume would throttle the others. Turn it on to try many volumes in a new
    // bucket. See `journal/earlier-figures.md`.
    /// Put all prefixes under one limit
    #[arg(long)]
    pub shared_limit: bool,
    // The settings from here on inject faults, so they have no gain to measure, and are off so that
    // the store is healthy. Turn one on to see how mounts bear that fault, and never under data
    // that matters. `journal/hedging.md` uses the first, and `docs/local-store.md` describes them
    // all.
    /// Share of requests that take 2 to 100 times as long
    #[arg(long, value_name = "P", default_value_t = 0.0, help_heading = "Faults")]
    pub tail_rate: f64,
    /// Share of requests answered 500
    #[arg(long, value_name = "P", default_value_t = 0.0, help_heading = "Faults")]
    pub error_rate: f64,
    /// Share of requests answered 503 SlowDown, whatever the load
    #[arg(long, value_name = "P", default_value_t = 0.0, help_heading = "Faults")]
    pub throttle_rate: f64,
    /// Share of conditional writes answered 409
    #[arg(long, value_name = "P", default_value_t = 0.0, help_heading = "Faults")]
    pub conflict_rate: f64,
    /// Share of writes that land but get no reply
    #[arg(long, value_name = "P", default_value_t = 0.0, help_heading = "Faults")]
    pub lost_reply_rate: f64,
    /// Share of writes that get no reply, and land later
    #[arg(long, value_name = "P", default_value_t = 0.0, help_heading = "Faults")]
    pub late_write_rate: f64,
    /// How much later
    #[arg(long, value_name = "MIN-MAX", default_value = "100-5000", help_heading = "Faults")]
    pub late_write_ms: Milliseconds,
    /// Close the connection on every request
    #[arg(long, help_heading = "Faults")]
    pub down: bool,
    /// Hold every request unanswered
    #[arg(long, help_heading = "Faults")]
    pub silent: bool,
    /// Answer every write and delete with 403, as if the keys might only read
    #[arg(long, help_heading = "Faults")]
    pub refuse_writes: bool,
    /// Disregard If-Match and If-None-Match, as some gateways do
    #[arg(long, help_heading = "Faults")]
    pub ignore_conditions: bool,
}

impl Settings {
    /// Draws one request's latency.
    pub(crate) fn latency(&self, verb: Verb, luck: &mut Rng) -> Duration {
        let usual = match self.latency_ms {
            Some(range) => range.sample(luck),
            None => self.profile.latency(verb, luck),
        };
        if luck.f64() >= self.tail_rate {
            return usual;
        }
        // Pareto with shape 1: half of these take over 4 times as long, and a tenth over 20 times.
        usual.mul_f64((2.0 / luck.f64()).min(100.0))
    }

    pub(crate) fn transfer_time(&self, bytes: u64) -> Duration {
        Duration::from_nanos((bytes * 1000).checked_div(self.bandwidth_mb.into()).unwrap_or(0))
    }
}

/// True for the share `rate` of all calls.
pub(crate) fn happens(rate: f64) -> bool {
    fastrand::f64() < rate
}

/// A range of times, written `20-80`, or `50` for a fixed one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Milliseconds {
    min: u32,
    max: u32,
}

impl Milliseconds {
    pub(crate) fn sample(self, luck: &mut Rng) -> Duration {
        let [min, max] = [self.min, self.max].map(|ms| u64::from(ms) * 1000);
        Duration::from_micros(luck.u64(min..=max))
    }
}

impl FromStr for Milliseconds {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (min, max) = text.split_once('-').unwrap_or((text, text));
        match (min.parse(), max.parse()) {
            (Ok(min), Ok(max)) if min <= max => Ok(Self { min, max }),
            _ => Err(format!("{text} is neither a number nor a range like 20-80")),
        }
    }
}

impl fmt::Display for Milliseconds {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.min, self.max)
    }
}

impl TryFrom<String> for Milliseconds {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Milliseconds> for String {
    fn from(range: Milliseconds) -> Self {
        range.to_string()
    }
}
