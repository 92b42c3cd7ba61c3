//! The store's clock, as its replies show it.

use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use http::HeaderMap;
use http::header::DATE;
use parking_lot::Mutex;
use tarn_store::Clock;

/// By which `tarn store` says for how many seconds it takes a signature.
const SIGNATURE_SECONDS: &str = "x-tarn-signature-seconds";
const DATE_STEP: Duration = Duration::from_secs(1);

/// The last reply that had a date. Clones share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Dates(Arc<Mutex<Option<Reading>>>);

#[derive(Clone, Copy, Debug)]
struct Reading {
    /// It was stamped at some time between the two instants.
    date: Duration,
    sent: Instant,
    received: Instant,
    signature_life: Duration,
}

impl Dates {
    /// Takes in the reply to a request that was `sent`.
    pub(crate) fn note(&self, sent: Instant, headers: &HeaderMap) {
        let text = |name| headers.get(name)?.to_str().ok();
        let date = text(DATE.as_str()).and_then(|it| httpdate::parse_http_date(it).ok());
        let Some(date) = date.and_then(|it| it.duration_since(UNIX_EPOCH).ok()) else { return };
        let seconds = text(SIGNATURE_SECONDS).and_then(|it| it.parse::<u32>().ok());
        let signature_life =
            seconds.map_or(Clock::SIGNATURE_LIFE, |it| Duration::from_secs(it.into()));
        *self.0.lock() = Some(Reading { date, sent, received: Instant::now(), signature_life });
    }

    pub(crate) fn clock(&self) -> Option<Clock> {
        let Reading { date, sent, received, signature_life } = (*self.0.lock())?;
        let [earliest, latest] = [date + received.elapsed(), date + DATE_STEP + sent.elapsed()];
        Some(Clock { now: earliest.as_millis() as u64..latest.as_millis() as u64, signature_life })
    }
}
