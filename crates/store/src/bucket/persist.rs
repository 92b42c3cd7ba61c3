//! Sends copies of a request until one gets a verdict.
//!
//! A retry, a hedge and a missed deadline are all the same event here: it is time for another
//! copy. None is sent while a reply is arriving or an upload is leaving, however slowly, since it
//! could only compete.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::timeout;

use super::{Bucket, Urgency};
use crate::meter::SIZE_MAX;
use crate::{Copies, RequestError, StoreError};

/// A copy that takes this long, plus a second a megabyte, is presumed lost.
const DEADLINE: Duration = Duration::from_secs(2);
/// When every request is slow, a slow one is no straggler, and a copy would only join the queue.
const SLOWNESS_MARGIN: u32 = 4;
const BACKOFF_FIRST: Duration = Duration::from_millis(20);
/// Low, so that work resumes promptly after an outage.
const BACKOFF_MAX: Duration = Duration::from_millis(500);
/// After this long, the log says what a program is waiting for.
const STALLED_AFTER: Duration = Duration::from_secs(5);
/// A throttling store serves at random, so the unlucky would wait until their mount lapsed. After
/// this long a foreground operation asks more often than those that are newer.
const STARVATION: Duration = Duration::from_secs(4);
const BACKOFF_STARVED: Duration = Duration::from_millis(80);

/// What the pace of an operation depends on.
pub(super) struct Operation<'a> {
    pub(super) key: &'a str,
    /// The bytes that it moves, as far as is known.
    pub(super) size: u64,
    pub(super) urgency: Urgency,
    pub(super) hedge_delay: Option<Duration>,
    /// Set whenever part of a reply arrives, or of an upload leaves.
    pub(super) has_progressed: Option<&'a AtomicBool>,
}

impl<'a> Operation<'a> {
    /// A small foreground operation that is not worth hedging.
    pub(super) fn unhedged(key: &'a str) -> Self {
        Self { key, size: 0, urgency: Urgency::Foreground, hedge_delay: None, has_progressed: None }
    }
}

impl Bucket {
    /// Calls `send` until a copy succeeds, fails for good, or patience runs out. Any copy may take
    /// effect, at any later time, so the request must be safe to repeat.
    pub(super) async fn persist<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        operation: Operation<'_>,
        send: impl Fn() -> F,
    ) -> Result<T, StoreError> {
        let Operation { key, size, urgency, hedge_delay, has_progressed } = operation;
        let take_progress = || has_progressed.is_some_and(|it| it.swap(false, Ordering::Relaxed));
        let _turn = match urgency {
            Urgency::Foreground => None,
            Urgency::Background | Urgency::Guess => {
                Some(self.turnstiles.background_turn(&self.meter).await)
            }
        };
        let transfer = Duration::from_micros(size.min(SIZE_MAX));
        let mut deadline = DEADLINE + transfer;
        let mut hedge_delay = hedge_delay
            .filter(|_| urgency == Urgency::Foreground)
            .map(|delay| delay + self.slowness() * SLOWNESS_MARGIN);
        let mut patience = self.patience + transfer;
        let mut backoff = BACKOFF_FIRST;
        let mut reason = "no reply".to_owned();
        let mut copies = Copies::default();
        // Whether the next copy replaces one that failed, rather than joining one that is slow.
        let mut is_retry = false;

        while !patience.is_zero() {
            if urgency == Urgency::Guess && copies.is_empty() && !self.has_room_for_guesses() {
                return Err(StoreError::Unavailable("it has no room for a guess".to_owned()));
            }
            let is_stalled = self.patience.saturating_sub(patience) >= STALLED_AFTER;
            if is_stalled && urgency == Urgency::Foreground && self.meter.allow_complaint() {
                tracing::warn!(key, reason, "a request is still waiting for the store");
            }
            if !std::mem::take(&mut is_retry) && !copies.is_empty() {
                // A large one may only be short of bandwidth, and now has less.
                deadline = (deadline * 2 - DEADLINE).min(self.patience + transfer);
            }
            copies.send(self.host.now(), send());
            let mut hedge = hedge_delay;
            let mut wait = hedge.unwrap_or(deadline).min(deadline).min(patience);

            loop {
                let began = self.host.now();
                let outcome = timeout(wait, copies.first_finished()).await;
                // Time for which this process was paused says nothing about the store.
                let waited = if outcome.is_ok() { wait.min(self.host.now() - began) } else { wait };
                patience = patience.saturating_sub(waited);
                let is_arriving = take_progress();
                match outcome {
                    Ok(Ok(value)) => return Ok(value),
                    Ok(Err(RequestError::NotFound)) => {
                        return Err(StoreError::NotFound(key.to_owned()));
                    }
                    Ok(Err(RequestError::Refused(why))) if copies.is_empty() => {
                        return Err(StoreError::Refused(why));
                    }
                    Ok(Err(error)) => {
                        tracing::debug!(key, %error, "a store request will be sent again");
                        reason = error.to_string();
                        (hedge, is_retry) = (None, true);
                        let has_starved = self.patience + transfer - patience > STARVATION;
                        if has_starved && matches!(error, RequestError::Throttled) {
                            backoff = BACKOFF_STARVED;
                        }
                        wait = self.next_pause(&mut backoff, urgency).min(patience);
                    }
                    Err(_) if is_arriving => patience = self.patience + transfer,
                    Err(_) => match hedge.take().filter(|&delay| delay < deadline) {
                        None => break,
                        Some(delay) if self.meter.allow_hedge(size) => {
                            hedge_delay = Some(delay * 2);
                            break;
                        }
                        Some(delay) => wait = (deadline - delay).min(patience),
                    },
                }
            }
        }
        tracing::warn!(key, reason, "gave up waiting for the store");
        Err(StoreError::Unavailable(reason))
    }

    fn next_pause(&self, backoff: &mut Duration, urgency: Urgency) -> Duration {
        if urgency != Urgency::Foreground && self.is_strained() {
            *backoff = BACKOFF_MAX;
        }
        let pause = self.jitter(*backoff);
        *backoff = BACKOFF_MAX.min(*backoff * 2);
        pause
    }

    /// Between half of `limit` and all of it, so that mounts that failed together drift apart.
    fn jitter(&self, limit: Duration) -> Duration {
        limit * (512 + (self.host.random() % 512) as u32) / 1024
    }
}
