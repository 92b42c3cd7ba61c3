//! Reading a volume that has no working steward, with credentials that cannot write.
//!
//! Such a *read-only mount* cannot become steward, seal a lane, or record that it exists. So it
//! polls the store: each operation waits for a *look* that began after the operation did. A look
//! reads the lanes that the head lists, and then checks that the head is unchanged. That shows all
//! that is durable and nothing else, whether the lanes' writers are dead or not. Polling ends as
//! soon as a look finds a different head.
//!
//! A stalled writer may have returned changes that are not durable, so every writer is asked first (`silent_writers.rs`).
//!
//! The kernel serves its pages without asking. So a look gives them the term of a read lease, which
//! whoever resumes the volume waits out (`steward/unknown_readers.rs`). A prompt successor does not, so a silent
//! steward's head gives no term until it has stood for long. Where the head has [`Head::no_polling`], nobody would wait, so no mount polls.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use futures::{FutureExt, StreamExt, stream};
use tarn_format::{Head, Key, Seat, WriterId};
use tarn_host::{Moment, Task};
use tarn_upkeep::Tails;
use tokio::time::{sleep, timeout};

use super::holdings::Holdings;
use super::listeners::Tap;
use super::shared::Shared;
use super::silent_writers;
use super::state::{Look, Polling, State};
use super::writer::Writer;
use crate::election::Event;
use crate::head::{self, Precedence};
use crate::lease::{Lease, Mode};
use crate::message::{Roster, Watermark};
use crate::timing::{COMPLAINT, EXCHANGE, LOOKOUT, MOMENT, READ_LEASE, RENEWAL, RESPITE};

impl State {
    /// The first look that will begin from now on.
    pub(super) fn next_look(&self) -> Look {
        Look(self.last_look.0 + 1)
    }

    /// The state of polling, if the view shows what `look` or a later one found.
    pub(super) fn polling_since(&self, look: Look) -> Option<&Polling> {
        self.polling.as_ref().filter(|polling| polling.confirmed_by >= look)
    }
}

/// Whether the view shows what `look` found. If that look has not been taken yet, this asks for
/// it.
pub(super) fn has_looked(shared: &Shared, state: &mut State, look: Look) -> bool {
    if let Some(polling) = state.polling.as_mut().filter(|polling| polling.awaited < look) {
        polling.awaited = look;
        shared.progress.notify_waiters();
    }
    state.polling_since(look).is_some()
}

/// Takes a look because a steward has summoned this mount. If that steward can reach the store,
/// its next swap of the head ends the polling. Returns false if the mount is not polling.
pub(super) fn answer_call(shared: &Shared) -> bool {
    shared.with_state(|state| {
        has_looked(shared, state, state.next_look());
        state.polling.is_some()
    })
}

/// Answers from the store alone, for as long as `head` stands.
pub(super) fn begin(shared: &Arc<Shared>, state: &mut State, head: &Head, pages_from: Moment) {
    match head.steward {
        None => tracing::info!("the volume is paused, so every operation will read its head"),
        Some(_) => tracing::warn!(
            "the steward is silent, so every operation will read the lanes until one is back"
        ),
    }
    shared.disconnect(state);
    shared.handle_roster(state, Roster::default());
    shared.nameless.forget_others();
    let looking = join(
        keep_polling(shared.clone(), head.clone(), state.link_number, pages_from),
        bridge_terms(shared.clone(), head.clone(), pages_from),
    );
    let mut holdings = Holdings::default();
    holdings.add(Lease { range: Key::everything(), mode: Mode::Shared });
    state.polling = Some(Polling {
        confirmed_by: Look::default(),
        awaited: state.next_look(),
        is_slow: false,
        holdings,
        nobody: Writer::new(WriterId::default(), Seat(0)),
        _looking: Task::spawn(&shared.setup.host, looking.map(drop)),
    });
}

async fn keep_polling(shared: Arc<Shared>, head: Head, link_number: u64, pages_from: Moment) {
    let (mut tails, mut shown, mut complaint) = (Tails::of(&head), None, String::new());
    tokio::select! {
        biased;
        () = silent_writers::outlast(&shared, &head) => {}
        // The first look then ends the polling.
        () = await_replacement(&shared, &head, EXCHANGE) => {}
    }
    loop {
        let look = next_wanted_look(&shared).await;
        let began = shared.setup.host.now();
        let stands = match take_look(&shared, &head, &mut tails).await {
            Ok(stands) => stands,
            Err(why) => {
                if why != complaint {
                    tracing::error!("cannot read the volume, and will keep trying: {why}");
                }
                complaint = why;
                // The calls that wait for this look end now if the volume has been superseded.
                shared.progress.notify_waiters();
                sleep(shared.setup.backed_off(EXCHANGE)).await;
                continue;
            }
        };
        shared.with_state(|state| {
            // Dropping a task does not stop one that is running.
            let is_current = state.link_number == link_number;
            let Some(polling) = state.polling.as_mut().filter(|_| is_current) else { return };
            if !stands {
                shared.disconnect(state);
                return shared.tell_election(Event::Tick);
            }
            (polling.confirmed_by, polling.is_slow) = (look, state.now - began >= EXCHANGE);
            let count = tails.batches().count();
            if shown.replace(count) != Some(count) {
                show(&shared, state, &head, &tails);
            }
            shared.liveness.lock().note_renewal(state.now);
            if !shared.setup.store.is_head_fixed() && began >= pages_from {
                shared.liveness.lock().note_look_term(began + READ_LEASE);
            }
            shared.progress.notify_waiters();
        });
    }
}

/// Keeps the pages' term unbroken on a slow store, by reads of the head that overlap. A term cannot be longer instead,
/// since no steward would know to wait for it.
async fn bridge_terms(shared: Arc<Shared>, head: Head, pages_from: Moment) {
    let Shared { setup, liveness, in_use, progress, .. } = &*shared;
    let is_needed = |state: &mut State| {
        state.polling.as_ref().is_some_and(|polling| polling.is_slow)
            && state.now >= pages_from
            && !setup.store.is_head_fixed()
            && in_use.has_open()
            && liveness.lock().is_in_use(state.now)
    };
    let beginnings = stream::repeat(()).then(|()| async {
        sleep(2 * MOMENT).await;
        shared.until(|state| is_needed(state).then_some(state.now)).await
    });
    let head = &head;
    let renew = |began| async move {
        let read = timeout(READ_LEASE, head::read(setup, Precedence::First, COMPLAINT)).await;
        if matches!(read, Ok(Ok((later, _))) if later.head == *head) {
            liveness.lock().note_look_term(began + READ_LEASE);
            progress.notify_waiters();
        }
    };
    beginnings.for_each_concurrent(None, renew).await;
}

/// Waits until an operation or a feed needs a look, so that an idle read-only mount makes no
/// requests. Open files need one now and then, since a new steward would reclaim them unless this
/// mount joined it. Their pages need one before the last one's term ends.
async fn next_wanted_look(shared: &Shared) -> Look {
    let is_awaited =
        |state: &State| state.polling.as_ref().is_some_and(|it| it.awaited > it.confirmed_by);
    let is_followed = |state: &State| state.taps.iter().any(Tap::is_open);
    let is_wanted = |state: &State| is_awaited(state) || is_followed(state);
    loop {
        let is_in_use = shared.liveness.lock().is_in_use(shared.setup.host.now());
        let interval = if is_in_use { RENEWAL } else { LOOKOUT };
        if timeout(interval, shared.until(|state| is_wanted(state).then_some(()))).await.is_ok() {
            let _ = timeout(EXCHANGE, shared.until(|state| is_awaited(state).then_some(()))).await;
            break;
        } else if shared.in_use.has_open() {
            break;
        }
    }
    shared.with_state(|state| {
        state.last_look = state.next_look();
        state.last_look
    })
}

/// Whether `head` still stands. If so, no slot was missed for having been checkpointed and
/// deleted.
async fn take_look(shared: &Shared, head: &Head, tails: &mut Tails) -> Result<bool, String> {
    // Reading goes on for as long as the lanes grow, which they do once a steward is back at work.
    tokio::select! {
        biased;
        read = tails.catch_up(&shared.setup.store) => read.map_err(|error| error.to_string())?,
        () = await_replacement(shared, head, 2 * RESPITE) => return Ok(false),
    }
    for (object, body) in std::mem::take(&mut tails.segments) {
        shared.reader.remember(object, body);
    }
    let read = head::read(&shared.setup, Precedence::First, COMPLAINT).await;
    let (later, _) = read.map_err(|error| error.to_string())?;
    match tails.flaws().next() {
        Some(flaw) if later.head == *head => Err(flaw.to_string()),
        _ => Ok(later.head == *head),
    }
}

async fn await_replacement(shared: &Shared, head: &Head, interval: Duration) {
    loop {
        sleep(interval).await;
        let read = head::read(&shared.setup, Precedence::First, COMPLAINT).await;
        if read.is_ok_and(|(later, _)| later.head != *head) {
            break;
        }
    }
}

fn show(shared: &Shared, state: &mut State, head: &Head, tails: &Tails) {
    state.taps.clear();
    let watermarks: Vec<_> = head.members.iter().map(Watermark::checkpointed).collect();
    state.view.reset(&head.manifest, &watermarks);
    tails.batches().for_each(|durable| state.view.apply_durable(durable));
    // No steward has said which files have changed.
    state.alert(None, Vec::new());
    for (writer, sequence) in &state.view.applied {
        tracing::trace!(writer = writer.0, sequence, "showing a writer's batches");
    }
    tracing::trace!(writer = head.next_writer.0, "showing all of the writers before");
    if let Some(hint) = head.manifest.trusted_hint().filter(|_| state.is_mounting()) {
        shared.reader.follow_hint(hint);
    }
    let index = state.view.index.clone();
    shared.setup.host.spawn(async move { index.warm().await }.boxed());
}
