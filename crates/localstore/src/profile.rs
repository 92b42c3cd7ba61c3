//! The kinds of store that this one can imitate: their latencies, prices and habits.
//!
//! `docs/local-store.md` says which of these figures are published and which are guesses.

use std::f64::consts::TAU;
use std::time::Duration;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use crate::summary::Verb;

/// A kind of store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Profile {
    /// Every request takes from 20 to 80 ms, evenly spread
    Uniform,
    /// S3 Standard: about 27 ms with a long tail, and 409s among rivals for one key
    S3,
    /// S3 Express One Zone: about 7 ms to write, 409s, unordered listings and random ETags
    Express,
}

/// A floor, plus a lognormal body, plus a rare stall.
struct Shape {
    floor_ms: f64,
    median_ms: f64,
    sigma: f64,
    /// The share of requests that stall.
    stall_rate: f64,
}

const S3_WRITE: Shape = Shape { floor_ms: 19.0, median_ms: 8.0, sigma: 0.8, stall_rate: 0.002 };
const S3_READ: Shape = Shape { floor_ms: 12.0, median_ms: 14.0, sigma: 0.8, stall_rate: 0.002 };
const EXPRESS_WRITE: Shape = Shape { floor_ms: 5.5, median_ms: 1.5, sigma: 0.5, stall_rate: 0.0 };
const EXPRESS_READ: Shape = Shape { floor_ms: 1.8, median_ms: 0.7, sigma: 0.95, stall_rate: 0.0 };
const STALL_MIN_MS: f64 = 100.0;
const STALL_MAX_MS: f64 = 1500.0;

/// List prices in us-east-1, in dollars. Deletes are free.
pub(crate) struct Prices {
    pub(crate) per_write_or_list: f64,
    pub(crate) per_read: f64,
    pub(crate) per_byte_in: f64,
    pub(crate) per_byte_out: f64,
}

const STANDARD_PRICES: Prices =
    Prices { per_write_or_list: 5e-6, per_read: 4e-7, per_byte_in: 0.0, per_byte_out: 0.0 };
const EXPRESS_PRICES: Prices = Prices {
    per_write_or_list: 1.13e-6,
    per_read: 3e-8,
    per_byte_in: 3.2e-12,
    per_byte_out: 6e-13,
};

impl Profile {
    /// Draws one request's latency.
    pub(crate) fn latency(self, verb: Verb, luck: &mut Rng) -> Duration {
        let milliseconds = match (self, verb.is_write()) {
            (Self::Uniform, _) => 20.0 + 60.0 * luck.f64(),
            (Self::S3, true) => S3_WRITE.draw_ms(luck),
            (Self::S3, false) => S3_READ.draw_ms(luck),
            (Self::Express, true) => EXPRESS_WRITE.draw_ms(luck),
            (Self::Express, false) => EXPRESS_READ.draw_ms(luck),
        };
        Duration::from_secs_f64(milliseconds / 1e3)
    }

    pub(crate) fn prices(self) -> Prices {
        if self == Self::Express { EXPRESS_PRICES } else { STANDARD_PRICES }
    }

    /// Whether a conditional write gets 409 while another to the same key is being finished.
    pub(crate) fn has_conflicts(self) -> bool {
        self != Self::Uniform
    }

    /// Whether it is what S3 calls a directory bucket, whose listings have no order and whose ETags
    /// say nothing about the content.
    pub(crate) fn is_directory_bucket(self) -> bool {
        self == Self::Express
    }
}

impl Shape {
    fn draw_ms(&self, luck: &mut Rng) -> f64 {
        // The Box-Muller transform.
        let normal = (-2.0 * (1.0 - luck.f64()).ln()).sqrt() * (TAU * luck.f64()).cos();
        let stall = STALL_MIN_MS * (STALL_MAX_MS / STALL_MIN_MS).powf(luck.f64());
        let stall = if luck.f64() < self.stall_rate { stall } else { 0.0 };
        self.floor_ms + self.median_ms * (self.sigma * normal).exp() + stall
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_percentiles_are_those_in_the_documentation() {
        for (profile, verb, expected) in [
            (Profile::Uniform, Verb::Put, [50.0, 74.0, 79.4]),
            (Profile::S3, Verb::Put, [27.0, 42.0, 74.0]),
            (Profile::S3, Verb::Get, [26.0, 51.0, 108.0]),
            (Profile::Express, Verb::Put, [7.0, 8.3, 10.3]),
            (Profile::Express, Verb::Get, [2.5, 4.2, 8.2]),
        ] {
            let mut luck = Rng::with_seed(1);
            let mut draws: Vec<_> =
                (0..100_000).map(|_| profile.latency(verb, &mut luck)).collect();
            draws.sort_unstable();
            for (rank, expected) in [50_000, 90_000, 99_000].into_iter().zip(expected) {
                let found = draws[rank].as_secs_f64() * 1e3;
                assert!((found / expected - 1.0).abs() < 0.04, "{profile:?} {verb:?}: {found}");
            }
        }
    }
}
