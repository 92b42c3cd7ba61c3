//! Reading the head, and replacing it by compare-and-swap.

use std::time::Duration;

use futures::future::select_all;
use tarn_format::Head;
use tarn_host::Moment;
use tarn_store::{Condition, Copies, Object, RequestError, Version};
use tokio::time::{sleep, timeout};

use crate::timing::{
    COMPLAINT, EXCHANGE, FIRST_CONTACT, FIRST_SILENCE, GRACE, HICCUP, LEASE, MOMENT, TRIP, TURN,
};
use crate::{MountError, Setup};

/// A request for the head that takes this long is sent again, since the read lease is running out.
const RESEND_AFTER: Duration = EXCHANGE.saturating_add(TRIP);
/// A write is taken for lost once it has been out this many times as long as a later read took.
const OVERTAKEN_FACTOR: u32 = 3;

/// A head, and the version that a swap must name to replace it.
#[derive(Clone, Debug)]
pub(crate) struct Versioned {
    pub(crate) head: Head,
    pub(crate) version: Version,
}

#[derive(Debug)]
#[must_use]
pub(crate) enum Swap {
    /// The swap won. It was first sent at `sent`, so no other mount can have taken over before
    /// then.
    Won {
        current: Box<Versioned>,
        sent: Moment,
    },
    /// Another mount has swapped the head, before us or since, and this is what was found instead.
    /// A newcomer's swap that the store throttles also counts as lost, with nothing found.
    Lost(Option<Object>),
    Refused(String),
}

/// Where a request stands when the store is throttling, and so can serve only some of those who ask.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Precedence {
    /// A lease depends on the request, so it is sent again at once.
    First,
    /// The request is a newcomer's, or other mounts make the same. It backs off, so that those on which leases
    /// depend get through.
    Last,
}

/// Reads the head and its age, or fails when its `patience` is up.
pub(crate) async fn read(
    setup: &Setup,
    precedence: Precedence,
    patience: Duration,
) -> Result<(Versioned, Option<Duration>), MountError> {
    let get = async || setup.store.direct().get(Head::KEY, None).await;
    // A failed read restarts the wait for a silent steward, so one stray error must not count as a
    // failure.
    let insist = async || loop {
        match get().await {
            Err(RequestError::Throttled) if precedence == Precedence::First => {
                sleep(setup.jittered(TRIP)).await;
            }
            Err(RequestError::Throttled) if setup.store.pushback() < RESEND_AFTER => {
                sleep(setup.backed_off(Duration::ZERO)).await;
            }
            Err(RequestError::Unknown(_)) => {
                sleep(setup.backed_off(Duration::ZERO).min(RESEND_AFTER)).await;
                return get().await;
            }
            answered => return answered,
        }
    };
    let spare = async || {
        sleep(RESEND_AFTER).await;
        if setup.store.is_strained() {
            sleep(RESEND_AFTER).await;
        }
        insist().await
    };
    let hedged = async |pause: Duration| {
        if !pause.is_zero() {
            sleep(pause).await;
        }
        tokio::select! {
            biased;
            first = insist() => first,
            second = spare() => second,
        }
    };
    // A command must see the head stand still before it can start, even on a very slow store.
    let patience =
        if setup.is_errand && precedence == Precedence::Last { COMPLAINT } else { patience };
    // Requests may have vanished in an outage, whose end more patience must not hide.
    let pauses = (0..).map(|round| GRACE * round).take_while(|pause| *pause < patience);
    let first = select_all(pauses.map(|pause| Box::pin(hedged(pause))));
    interpret(timeout(patience, first).await.map_or_else(|_| Err(timed_out()), |(read, ..)| read))
}

/// Reads the head for a command that has just started. It keeps trying for as long as the store
/// answers at all, even with throttling, but gives up within seconds on a store that cannot be
/// reached.
pub(crate) async fn read_patiently(
    setup: &Setup,
) -> Result<(Versioned, Option<Duration>), MountError> {
    let Setup { host, store, .. } = setup;
    let (began, mut reads) = (host.now(), Copies::default());
    loop {
        reads.send(host.now(), store.direct().get(Head::KEY, None));
        let mut wait = setup.backed_off(2 * RESEND_AFTER).min(FIRST_SILENCE / 4);
        let (mut error, mut patience) = (timed_out(), FIRST_SILENCE);
        let is_there = || store.silence() < TURN;
        while let Ok(answer) = timeout(wait, reads.first_finished()).await {
            error = match answer {
                Err(error @ (RequestError::Throttled | RequestError::Unknown(_))) => error,
                answer => return interpret(answer),
            };
            let pause = setup.backed_off(Duration::ZERO);
            wait = if is_there() { pause } else { pause.min(RESEND_AFTER) };
            patience = FIRST_CONTACT;
        }
        if host.now() - began >= if is_there() { TURN } else { patience } {
            return interpret(Err(error));
        }
    }
}

fn timed_out() -> RequestError {
    RequestError::Unknown("it timed out".into())
}

fn interpret(
    answer: Result<Object, RequestError>,
) -> Result<(Versioned, Option<Duration>), MountError> {
    match answer {
        Ok(object) => decode(object),
        Err(RequestError::NotFound) => Err(MountError::NoVolume),
        Err(RequestError::Refused(why)) => Err(MountError::StoreRefused(why)),
        Err(error) => Err(MountError::StoreUnreachable(error.to_string())),
    }
}

pub(crate) fn decode(
    Object { bytes, version, age }: Object,
) -> Result<(Versioned, Option<Duration>), MountError> {
    Ok((Versioned { head: Head::decode(&bytes)?, version }, age))
}

/// Replaces the head at `version` with `next`, resending the same bytes until the outcome is known.
///
/// Copies of the write are not abandoned lightly: an abandoned copy may be the one that lands, and
/// on a slow store the reads that must then reveal that would outlast the lease. So once the most
/// copies are in flight, reads of the head find out whether they have been lost, and only then is
/// another sent.
pub(crate) async fn swap(
    setup: &Setup,
    version: Version,
    mut next: Head,
    precedence: Precedence,
) -> Swap {
    let Setup { host, store, .. } = setup;
    // Nothing is known of an earlier release's PUTs.
    if next.level.is_outdated() {
        next.unanswered_at = Some(*store.clocks().end());
    }
    if next.steward.is_none() {
        store.await_answers(HICCUP).await;
    }
    next.level = next.raised_level();
    next.revision += 1;
    next.nonce = host.random();
    // A fork could find no gap between a steward's swaps in which to set this itself.
    next.kinship.get_or_insert_default().has_pins = true;
    // A volume that names no encryption comes to name the first that it is mounted with.
    next.encryption = next.encryption.or(store.chosen_encryption());
    tarn_upkeep::begin_history(&mut next, store);
    store.enter_findings(&mut next);
    store.enter_term(&mut next);
    let body = next.encode();
    if let Err(error) = Head::decode(&body) {
        return Swap::Refused(format!("the new head was not sent, since {error}"));
    }
    // An attempt that succeeds has found the old head in place, so no rival had swapped it before that
    // attempt left. If only a read shows the new head, any attempt may have been the one that landed.
    let sent = host.now();
    let (expected, body) = (&version, &body);
    let write = async |pause: Duration| {
        if !pause.is_zero() {
            sleep(pause).await;
        }
        let (left_at, condition) = (host.now(), Condition::Unchanged(expected.clone()));
        (store.direct().put(Head::KEY, body.clone(), condition).await, left_at)
    };
    let (mut writes, mut looks) = (Copies::default(), Copies::default());
    // Some stores keep the losers of a race waiting for seconds, and a read tells them sooner.
    // Newcomers often start together, and then all but one lose, and must read who has won.
    let mut look_after = if precedence == Precedence::Last { Duration::ZERO } else { 3 * TRIP };
    let look = async |asked: Moment| (asked, store.direct().get(Head::KEY, None).await);
    let (mut write_at, mut look_at) = (sent, None);
    let (mut written_at, mut is_overtaken) = (sent, false);
    let mut has_conflicted = false;
    loop {
        let now = host.now();
        if now >= write_at {
            if std::mem::take(&mut is_overtaken) || !writes.is_full() {
                writes.send(now, write(Duration::ZERO));
                written_at = now;
            } else {
                look_at = Some(now);
            }
            let jitter = MOMENT * (host.random() % 100) as u32 / 100;
            write_at = now + ((now - sent) / 4).clamp(RESEND_AFTER, 2 * EXCHANGE) + jitter;
            // The write will show a rival, and a strained store has no reads to spare.
            look_at = look_at.or((!store.is_strained()).then_some(now + look_after));
            look_after = 3 * TRIP;
        }
        if look_at.take_if(|at| now >= *at).is_some() {
            looks.send(now, look(now));
        }
        let (landed, sent) = tokio::select! {
            biased;
            (written, left_at) = writes.first_finished() => match written {
                Ok(version) => (version, left_at),
                Err(RequestError::Refused(why)) => return Swap::Refused(why),
                Err(RequestError::Throttled) => {
                    let age = host.now() - sent;
                    match precedence {
                        // Retries slow down as time passes, or a store that throttles everybody
                        // would be flooded. A slow refusal has been a pause already.
                        Precedence::First => {
                            let pause = setup.jittered(age / 16).saturating_sub(host.now() - left_at);
                            writes.send(sent + age, write(pause));
                        }
                        // A newcomer gives up, but only while no earlier copy can have landed.
                        Precedence::Last if age < RESEND_AFTER => return Swap::Lost(None),
                        Precedence::Last => {}
                    }
                    continue;
                }
                // Even a failed condition may have failed against an earlier copy of this very write.
                Err(error) => {
                    has_conflicted |= matches!(error, RequestError::Conflict);
                    let wait = if looks.is_empty() { Duration::ZERO } else { TRIP };
                    look_at = Some(host.now() + wait);
                    continue;
                }
            },
            (asked, found) = looks.first_finished() => match found {
                Ok(found) if found.bytes == body => (found.version, sent),
                Ok(found) if found.version != version => return Swap::Lost(Some(found)),
                Err(RequestError::NotFound) => return Swap::Lost(None),
                _ => {
                    let head_start = RESEND_AFTER.max((host.now() - asked) * OVERTAKEN_FACTOR);
                    if writes.is_full() && asked >= written_at + head_start {
                        (write_at, is_overtaken) = (now, true);
                    }
                    // Our write collided with a rival's, and the head is unchanged, so the rival
                    // has not won either. Try again at once.
                    if std::mem::take(&mut has_conflicted) {
                        write_at = now;
                    }
                    look_at = look_at.map(|_| now);
                    continue;
                }
            },
            () = sleep(look_at.unwrap_or(write_at).min(write_at) - now) => continue,
        };
        store.lease().extend(sent + LEASE);
        return Swap::Won { current: Box::new(Versioned { head: next, version: landed }), sent };
    }
}
