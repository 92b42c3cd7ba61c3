//! Reading the head, and replacing it by compare-and-swap.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tarn_format::Head;
use tarn_host::Moment;
use tarn_store::{Condition, Object, RequestError, Store, Version};
use tokio::time::{sleep, timeout};

use crate::{MountError, Setup, Timing};

/// A request for the head that takes this long is sent again, since validity is running out.
const RESEND_AFTER: Duration = Duration::from_millis(350);
/// Some stores keep the losers of a race waiting for seconds. A read tells them sooner.
const LOOK_AFTER: Duration = Duration::from_millis(150);
const READ_DEADLINE: Duration = Duration::from_millis(1500);
const SWAP_ATTEMPT_DEADLINE: Duration = Duration::from_secs(4);
const HURRIED_READ_PAUSE: Duration = Duration::from_millis(60);
/// How many requests a throttled renewal keeps going at once.
const HURRIED_ATTEMPTS_MAX: usize = 3;

/// A head, and the version that a swap must name to replace it.
#[derive(Clone, Debug)]
pub(crate) struct Versioned {
    pub(crate) head: Head,
    pub(crate) version: Version,
}

#[derive(Debug)]
#[must_use]
pub(crate) enum Swap {
    /// Nobody else can have taken over before `sent`.
    Won {
        current: Box<Versioned>,
        sent: Moment,
    },
    /// Somebody else has swapped it, before us or since, and this is what was found instead.
    /// A newcomer's swap that the store throttles is lost too, with nothing found.
    Lost(Option<Object>),
    Refused(String),
}

/// Where a request stands when the store is throttling, and so can serve only some of those who ask.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Precedence {
    /// A lease depends on it, so it is sent again at once.
    First,
    /// A newcomer's. It backs off, so that work which has begun can finish.
    Last,
}

/// Reads the head and its age, or fails within a couple of seconds.
pub(crate) async fn read(
    setup: &Setup,
    precedence: Precedence,
) -> Result<(Versioned, Option<Duration>), MountError> {
    let get = async || setup.store.direct().get(Head::KEY, None).await;
    // A failure here restarts the wait for a silent steward, so stray errors must not be one.
    let insist = async || loop {
        match get().await {
            Err(RequestError::Throttled) if precedence == Precedence::First => {
                sleep(setup.jittered(HURRIED_READ_PAUSE)).await;
            }
            Err(RequestError::Throttled) if setup.store.pushback() < RESEND_AFTER => {
                sleep(setup.backed_off(Duration::ZERO)).await;
            }
            Err(RequestError::Unknown(_)) => return get().await,
            answered => return answered,
        }
    };
    let spare = async {
        sleep(RESEND_AFTER).await;
        if setup.store.is_throttling() {
            sleep(RESEND_AFTER).await;
        }
        insist().await
    };
    let hedged = async {
        tokio::select! {
            biased;
            first = insist() => first,
            second = spare => second,
        }
    };
    match timeout(READ_DEADLINE, hedged).await {
        Ok(Ok(object)) => decode(object),
        Ok(Err(RequestError::NotFound)) => Err(MountError::NoVolume),
        Ok(Err(RequestError::Refused(why))) => Err(MountError::StoreRefused(why)),
        Ok(Err(error)) => Err(MountError::StoreUnreachable(error.to_string())),
        Err(_) => Err(MountError::StoreUnreachable("it timed out".into())),
    }
}

/// The same for a command's first contact, which tries a silent store a few times, and waits its
/// turn at one that is throttling.
pub(crate) async fn read_patiently(
    setup: &Setup,
) -> Result<(Versioned, Option<Duration>), MountError> {
    let began = setup.host.now();
    let mut pause = Duration::from_millis(50);
    loop {
        let outcome = read(setup, Precedence::Last).await;
        let patience =
            if setup.store.is_throttling() { Timing::TURN } else { Timing::FIRST_CONTACT };
        match outcome {
            Err(MountError::StoreUnreachable(_)) if setup.host.now() - began < patience => {}
            outcome => return outcome,
        }
        sleep(setup.backed_off(pause)).await;
        pause = (pause * 2).min(RESEND_AFTER);
    }
}

pub(crate) fn decode(
    Object { bytes, version, age }: Object,
) -> Result<(Versioned, Option<Duration>), MountError> {
    Ok((Versioned { head: Head::decode(&bytes)?, version }, age))
}

/// Replaces the head at `version` with `next`, resending the same bytes until the outcome is known.
pub(crate) async fn swap(
    setup: &Setup,
    version: Version,
    mut next: Head,
    precedence: Precedence,
) -> Swap {
    let Setup { host, store, .. } = setup;
    next.revision += 1;
    next.nonce = host.random();
    let body = next.encode();
    // Any attempt may be the one that lands, so only the first one's time is safe to count from.
    let sent = host.now();
    let (expected, body) = (&version, &body);
    let after = |pause: Duration, step: Step| async move {
        if !pause.is_zero() {
            sleep(pause).await;
        }
        let taken = async {
            match step {
                Step::Write => attempt(store, expected, body).await,
                // Its next write will show a rival, and a throttling store has no reads to spare.
                Step::Look if precedence == Precedence::First && store.is_throttling() => {
                    Attempt::Unknown
                }
                Step::Look => observe(store, expected, body).await,
            }
        };
        timeout(SWAP_ATTEMPT_DEADLINE, taken).await.unwrap_or(Attempt::Unknown)
    };
    let mut attempts = FuturesUnordered::new();
    // Newcomers often start together, and then all but one lose, and must read who has won.
    let expects_rivals = precedence == Precedence::Last && !store.is_throttling();
    let mut look_after = if expects_rivals { Duration::ZERO } else { LOOK_AFTER };
    loop {
        attempts.extend([after(Duration::ZERO, Step::Write), after(look_after, Step::Look)]);
        look_after = LOOK_AFTER;
        let jitter = Duration::from_millis(host.random() % 100);
        let mut resend = std::pin::pin!(sleep(RESEND_AFTER + jitter));
        loop {
            let outcome = tokio::select! {
                biased;
                Some(outcome) = attempts.next() => outcome,
                () = &mut resend => break,
            };
            match outcome {
                Attempt::Landed(version) => {
                    return Swap::Won {
                        current: Box::new(Versioned { head: next, version }),
                        sent,
                    };
                }
                Attempt::Lost(found) => return Swap::Lost(found),
                Attempt::Refused(why) => return Swap::Refused(why),
                Attempt::Throttled
                    if precedence == Precedence::First && attempts.len() < HURRIED_ATTEMPTS_MAX =>
                {
                    // Slower as time passes, or a store that refuses everybody would be flooded.
                    attempts.push(after(setup.jittered((host.now() - sent) / 16), Step::Write));
                }
                // Only while no earlier attempt can have landed.
                Attempt::Throttled
                    if precedence == Precedence::Last && host.now() - sent < RESEND_AFTER =>
                {
                    return Swap::Lost(None);
                }
                Attempt::Throttled | Attempt::Unknown => {}
            }
        }
    }
}

enum Step {
    Write,
    Look,
}

enum Attempt {
    Landed(Version),
    Lost(Option<Object>),
    Refused(String),
    Throttled,
    Unknown,
}

async fn attempt(store: &Store, version: &Version, body: &Bytes) -> Attempt {
    let condition = Condition::Unchanged(version.clone());
    match store.direct().put(Head::KEY, body.clone(), condition).await {
        Ok(version) => return Attempt::Landed(version),
        Err(RequestError::Refused(why)) => return Attempt::Refused(why),
        Err(RequestError::Throttled) => return Attempt::Throttled,
        // Even a failed condition may have failed against an earlier copy of this very write.
        Err(_) => {}
    }
    observe(store, version, body).await
}

async fn observe(store: &Store, version: &Version, body: &Bytes) -> Attempt {
    match store.direct().get(Head::KEY, None).await {
        Ok(found) if found.bytes == body => Attempt::Landed(found.version),
        Ok(found) if found.version != *version => Attempt::Lost(Some(found)),
        Err(RequestError::NotFound) => Attempt::Lost(None),
        _ => Attempt::Unknown,
    }
}
