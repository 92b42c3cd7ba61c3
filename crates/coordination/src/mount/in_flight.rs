//! Calls that have made their change, and wait for its second copy.
//!
//! If the mount is suspended meanwhile, the change either survives or is *void*, and its call then runs again. So nothing
//! on this mount may act on it yet: transactions that need its keys wait, and whatever the call changes outside the
//! view is put off until it may return ([`Mount::transact_then`](super::Mount::transact_then)).

use std::future::{poll_fn, ready};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;

use tokio::time::timeout;

use super::call_context::Flights;
use super::flights::Flight;
use super::shared::Shared;
use super::state::State;
use crate::Unavailable;
use crate::keeper::Keeper;
use crate::message::ToSteward;
use crate::timing::MOMENT;

/// Ends a call in flight, even if its future is dropped.
struct Landing<'a, T, U, F: FnMut(T) -> U> {
    shared: &'a Shared,
    flight: Flight,
    value: Option<T>,
    finish: F,
}

/// Runs `work` until `interrupt` ends, but does not drop it while it has a change in flight, which would then take effect
/// without its caller knowing.
pub async fn unless_interrupted<T>(
    work: impl Future<Output = T>,
    interrupt: impl Future,
) -> Option<T> {
    Flights::count(0, race(pin!(work), interrupt, |flights| flights == 0)).await
}

/// Runs `work`, but stops waiting for it if `interrupt` ends while it has a change in flight. That change is left to
/// get its second copy or be voided. If it were dropped it could not be voided, and its loss could lapse the mount.
pub async fn unless_left_in_flight<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
    interrupt: impl Future,
) -> Option<T> {
    leave(work, interrupt, |flights| flights > 0).await
}

/// The same, but it stops waiting whatever `work` is doing. Use it in place of a timeout on work that makes changes.
pub async fn unless_given_up<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
    interrupt: impl Future,
) -> Option<T> {
    leave(work, interrupt, |_| true).await
}

async fn leave<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
    interrupt: impl Future,
    heeds: fn(u32) -> bool,
) -> Option<T> {
    let mut work = Box::pin(work);
    let raced = async { (race(work.as_mut(), interrupt, heeds).await, Flights::current()) };
    let (outcome, flights) = Flights::count(0, raced).await;
    if outcome.is_none() && flights > 0 {
        let rest = async move { race(work.as_mut(), ready(()), |flights| flights == 0).await };
        tokio::spawn(Flights::count(flights, rest));
    }
    outcome
}

/// Polls `interrupt` only while `heeds` accepts the number of changes that `work` has in flight.
async fn race<T>(
    mut work: Pin<&mut impl Future<Output = T>>,
    interrupt: impl Future,
    heeds: fn(u32) -> bool,
) -> Option<T> {
    let mut interrupt = pin!(interrupt);
    poll_fn(|context| match work.as_mut().poll(context) {
        Poll::Ready(value) => Poll::Ready(Some(value)),
        Poll::Pending if !heeds(Flights::current()) => Poll::Pending,
        Poll::Pending => interrupt.as_mut().poll(context).map(|_| None),
    })
    .await
}

impl Shared {
    /// Waits until the change of `flight` has a second copy, and then has `value` finished. `None` if it is void.
    pub(super) async fn land<T, U>(
        self: &Arc<Self>,
        flight: Flight,
        value: T,
        finish: impl FnMut(T) -> U,
    ) -> Result<Option<U>, Unavailable> {
        Flights::update(|count| count + 1);
        let mut landing = Landing { shared: self, flight, value: Some(value), finish };
        let mut check = |state: &mut State| state.is_decided(flight).then(|| landing.end(state));
        if !self.state.read().is_keeper_late()
            && let Ok(outcome) = timeout(MOMENT, self.until_kept(&mut check)).await
        {
            return outcome;
        }
        let outcome = self.with_state(|state| {
            check(state).or_else(|| {
                self.turn_to_store(state);
                None
            })
        });
        if let Some(outcome) = outcome {
            return outcome;
        }
        let _waiting = self.waiting();
        let error = match self.wait(&mut check).await {
            Ok(outcome) => return outcome,
            Err(error) => error,
        };
        let mut is_taken_back = false;
        let mut outcome = self.with_state(|state| {
            let outcome = check(state);
            is_taken_back = outcome.is_none() && self.take_back(state, flight).is_some();
            outcome
        });
        if is_taken_back {
            landing.value = None;
        } else if outcome.is_none() && flight.is_awaited {
            tracing::warn!(
                "a call waits beyond its deadline, since its change may yet take effect"
            );
            let decided = |state: &mut State| {
                let is_hopeless = self.setup.store.is_superseded() || state.is_turned_away();
                check(state).or((is_hopeless || !state.may_go_on()).then_some(Err(error)))
            };
            outcome = self.unless_abandoned(self.until(decided)).await;
        }
        outcome.unwrap_or(Err(error))
    }

    /// Undoes the change of `flight` and ends that, if it still can.
    fn take_back(self: &Arc<Self>, state: &mut State, flight: Flight) -> Option<()> {
        let writer = state.writer.as_mut().filter(|writer| !writer.is_suspended)?;
        let record = writer.in_flight.take_reversal(flight.ticket)?.into_record(&state.view)?;
        let batch = writer.outbox.open_id();
        tracing::trace!(writer = batch.writer.0, sequence = batch.sequence, "took a change back");
        record.changes.keys().for_each(|key| _ = state.watches.remove(key));
        state.view.write(batch, record.changes.clone().into_iter());
        writer.in_flight.end(flight.ticket);
        writer.outbox.append(state.now, record);
        writer.note_return(batch.sequence, flight.is_told);
        self.close_batch(state);
        state.start_copying();
        self.dispatch(state);
        self.progress.notify_waiters();
        Some(())
    }

    /// Like [`Self::until`], but also looks at each of the keeper's answers.
    async fn until_kept<T>(&self, mut check: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            tokio::select! {
                biased;
                () = self.kept.notified() => {}
                value = self.until(&mut check) => return value,
            }
        }
    }

    fn turn_to_store(self: &Arc<Self>, state: &mut State) {
        if let Keeper::At { writer: keeper, .. } = state.keeper()
            && keeper != state.roster.steward
        {
            state.send(&ToSteward::Suspect(keeper));
        }
        self.close_batch(state);
        state.writer.iter_mut().for_each(|writer| writer.in_flight.note_late());
        state.writer.iter_mut().for_each(|writer| _ = writer.outbox.send_by(state.now));
        self.dispatch(state);
    }
}

impl State {
    /// Whether the change of `flight` has a second copy, needs none, or is gone.
    fn is_decided(&self, Flight { batch, ticket, .. }: Flight) -> bool {
        let Some(writer) = self.writer.as_ref().filter(|it| it.id == batch.writer) else {
            return true;
        };
        !writer.is_suspended
            && (writer.outbox.ticket_of(batch) != Some(ticket)
                || self.session.as_ref().is_some_and(|session| session.copies.kept >= ticket)
                || matches!(self.keeper(), Keeper::Needless))
    }
}

impl<T, U, F: FnMut(T) -> U> Landing<'_, T, U, F> {
    fn end(&mut self, state: &mut State) -> Result<Option<U>, Unavailable> {
        let Flight { batch, ticket, began, is_told, .. } = self.flight;
        let value = self.value.take().expect("a call ends once");
        let writer = state.writer.as_mut().filter(|writer| writer.id == batch.writer);
        let writer = writer.ok_or(Unavailable::Lapsed)?;
        if !writer.in_flight.end(ticket) {
            tracing::debug!("a suspension has voided a change, whose call will run again");
            return Ok(None);
        }
        writer.note_return(batch.sequence, is_told);
        if std::mem::take(&mut writer.in_flight.is_awaited) {
            self.shared.progress.notify_waiters();
        }
        state.record_writer();
        state.bursts.excuse_keeper(began, state.now);
        Ok(Some((self.finish)(value)))
    }
}

impl<T, U, F: FnMut(T) -> U> Drop for Landing<'_, T, U, F> {
    /// With no caller left to run it again, a change that is not void must stand.
    fn drop(&mut self) {
        Flights::update(|count| count - 1);
        if self.value.is_some() {
            let _ = self.shared.with_state(|state| self.end(state));
        }
    }
}
