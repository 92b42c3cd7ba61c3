//! When a wait is given up.
//!
//! No wait lasts longer than [`OPERATION_DEADLINE`], unless it [makes headway](super::headway). But one call can wait several times, and for other
//! calls that are waiting. So a call that is as old as that deadline waits no more once an outage is plain:
//! some wait has run out, or its own has lasted longer than any stall. Age alone would not do, since a call
//! may spend any time on an upload or on a lock.

use std::pin::Pin;
use std::time::Duration;

use tarn_chunks::ReadError;
use tarn_store::StoreError;
use tokio::time::{sleep, timeout};

use super::call_context::{Began, CallerId};
use super::in_use::Abandonment;
use super::shared::{Mount, Shared};
use super::state::State;
use crate::Unavailable;
use crate::timing::{COMPLAINT, LEASE, MOMENT, OPERATION_DEADLINE, RESPITE};

impl Mount {
    /// Whether an operation that has just failed may have done so for want of the steward or the store,
    /// and so is worth trying again after [`Self::outlast_outage`].
    pub fn is_in_outage(&self) -> bool {
        self.shared.with_state(|state| {
            let has_just_given_up = self.shared.liveness.lock().has_just_given_up(state.now);
            state.is_out_of_reach() || (has_just_given_up && state.may_go_on())
        })
    }

    /// Says that a wait for the store has run out, in a part of the mount that keeps its own deadline.
    pub fn note_giving_up(&self) {
        self.shared.note_giving_up();
    }

    /// Has every wait count from now at the latest. A daemon that is stopping waits for one request after another, and
    /// they must not each have a deadline of their own.
    pub fn note_stopping(&self) {
        self.shared.liveness.lock().stopping_since.get_or_insert(self.shared.setup.host.now());
    }

    /// Whether [`Self::outlast_outage`] would have to wait.
    pub fn is_out_of_reach(&self) -> bool {
        self.shared.with_state(|state| state.is_out_of_reach())
    }

    /// Waits, for however long it takes, until this mount can write, has lapsed or is leaving.
    pub async fn outlast_outage(&self) {
        let _waiting = self.shared.waiting();
        self.shared.until(|state| (!state.is_out_of_reach()).then_some(())).await;
    }

    /// The same for a program's call that has taken effect, and so must not fail. Returns false if it is abandoned first.
    pub async fn outlast_outage_for_caller(&self) -> bool {
        self.shared.unless_abandoned(self.outlast_outage()).await.is_some()
    }

    /// Says when a call stops waiting beyond its deadline. Without this, none does so. Call it at most once.
    pub fn abandon_calls_at(&self, abandonment: Abandonment) {
        let _ = self.shared.in_use.abandonment.set(abandonment);
    }

    /// Waits for a read from the store. A slow one may take any time, but not during an outage.
    pub async fn await_fetch<F: Future>(
        &self,
        fetch: Pin<&mut F>,
    ) -> Result<F::Output, Unavailable> {
        self.shared.await_fetch(fetch).await
    }
}

impl Shared {
    /// Waits for `work`, for longer than any stall that a lease outlasts.
    pub(super) async fn await_patiently<F: Future>(
        &self,
        work: Pin<&mut F>,
    ) -> Result<F::Output, Unavailable> {
        self.await_while_hopeful(work, |_| false).await
    }

    /// Waits for `work` for as long as the running call's program does. The call then has a fresh deadline.
    pub(super) async fn unless_abandoned<F: Future>(&self, work: F) -> Option<F::Output> {
        let abandoned = self.in_use.abandonment.get()?(CallerId::current()?.0);
        let outcome = tokio::select! {
            biased;
            outcome = work => outcome,
            _ = abandoned => return None,
        };
        Began::At(self.setup.host.now()).make_current();
        Some(outcome)
    }

    /// Returns if the running call's program is seen to be killed.
    pub(super) async fn caller_killed(&self) {
        match self.in_use.abandonment.get().zip(CallerId::current()) {
            Some((abandonment, CallerId(thread))) if abandonment(thread).await => {}
            _ => std::future::pending().await,
        }
    }

    /// Returns at the running call's deadline, if an outage has used some of its time. A stalled mount's write lease stands
    /// still during one, so waiting that out afterwards would take too long.
    pub(super) async fn deadline_after_outage(&self) {
        let Some(Began::At(began)) = Began::current() else { return std::future::pending().await };
        // Counting steps means that a pause of this mount does not count.
        let mut age = self.setup.host.now() - began;
        loop {
            let step = step_at(age);
            sleep(step).await;
            age += step;
            // An idle mount regains its read lease as the call begins.
            if age >= OPERATION_DEADLINE && self.liveness.lock().regained_at() > began + COMPLAINT {
                return;
            }
        }
    }

    pub(super) async fn await_fetch<F: Future>(
        &self,
        fetch: Pin<&mut F>,
    ) -> Result<F::Output, Unavailable> {
        self.await_while_hopeful(fetch, |state| state.has_read_lease() || state.polling.is_some())
            .await
    }

    /// Notes it if `error` says that a read has waited for as long as an operation may.
    pub(super) fn note_failed_read(&self, error: &ReadError) {
        if matches!(error, ReadError::Store(StoreError::Unavailable(_))) {
            self.note_giving_up();
        }
    }

    fn note_giving_up(&self) {
        self.liveness.lock().note_giving_up(self.setup.host.now());
    }

    /// The deadline starts again whenever the state `gives_hope`.
    async fn await_while_hopeful<F: Future>(
        &self,
        mut work: Pin<&mut F>,
        gives_hope: fn(&State) -> bool,
    ) -> Result<F::Output, Unavailable> {
        let (mut waited, mut waiting) = (Duration::ZERO, None);
        loop {
            // Even a call that is overdue gets what a working mount needs to serve it.
            let is_hopeless =
                self.is_overdue(waited) && !self.with_state(|state| state.has_read_lease());
            let step = if is_hopeless { MOMENT } else { self.next_step(waited) };
            if let Ok(outcome) = timeout(step, &mut work).await {
                return Ok(outcome);
            }
            waiting.get_or_insert_with(|| self.waiting());
            // Counting steps and not time means that a mount which has just woken from a pause does not
            // fail at once.
            let has_hope = self.with_state(|state| gives_hope(state));
            waited = if has_hope { Duration::ZERO } else { waited + step };
            let is_out_of_time = waited >= OPERATION_DEADLINE || self.is_overdue(waited);
            if is_out_of_time && !self.with_state(|state| state.is_making_headway()) {
                self.note_giving_up();
                return Err(Unavailable::Unreachable);
            }
        }
    }

    /// How long to wait before the next look, so that none comes after the deadline of the wait or of its call.
    fn next_step(&self, waited: Duration) -> Duration {
        step_at(waited).min(self.age().map_or(RESPITE, step_at))
    }

    /// Whether the running call is out of time, given how long its present wait has lasted.
    fn is_overdue(&self, waited: Duration) -> bool {
        self.age().is_some_and(|age| age >= OPERATION_DEADLINE)
            && (waited > LEASE || self.liveness.lock().is_outage_proven(self.setup.host.now()))
    }

    /// How much of its deadline the running call has used.
    fn age(&self) -> Option<Duration> {
        let stopping_since = self.liveness.lock().stopping_since;
        let began = Began::current().map(Began::moment).into_iter().chain(stopping_since).min()?;
        Some(self.setup.host.now() - began)
    }
}

/// The next step of a wait that is `age` old. The last before the deadline ends on it.
fn step_at(age: Duration) -> Duration {
    let left = OPERATION_DEADLINE.checked_sub(age).filter(|left| !left.is_zero());
    left.map_or(RESPITE, |left| left.min(RESPITE))
}

impl State {
    fn is_making_headway(&self) -> bool {
        (self.headway.as_ref().zip(self.writer.as_ref()))
            .is_some_and(|(it, writer)| it.is_being_made(self.now, writer, self.has_read_lease()))
    }

    fn is_out_of_reach(&self) -> bool {
        self.may_go_on() && !(self.has_read_lease() && self.has_room())
    }

    pub(super) fn may_go_on(&self) -> bool {
        self.lapse.is_none() && !self.is_leaving_for_good()
    }
}
