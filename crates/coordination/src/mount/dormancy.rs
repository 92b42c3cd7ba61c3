//! Falling asleep, so that an idle mount makes no request and the last one closes its volume.
//!
//! To fall asleep is to leave as an unmount does, and to wake is to join as a newcomer. So nothing outside a dormant
//! mount knows of it, and its death changes nothing. Whatever waits for a steward wakes it (`journal/dormancy.md`).

use std::sync::Arc;
use std::time::Duration;

use tarn_host::Moment;
use tokio::sync::oneshot;

use super::deputy::Kept;
use super::shared::{Mount, Shared, Signal};
use super::state::{Dormancy, State};
use crate::election::Event;
use crate::head::{self, Precedence};
use crate::message::{Roster, Watermark};
use crate::timing::{COMPLAINT, GRACE, LEAVE_DEADLINE};
use crate::{MountError, Unavailable, steward};

/// What must be true of a mount for it to fall asleep.
#[derive(Clone, Copy, Debug)]
pub struct Idleness {
    /// No operation has run for so long.
    pub unused_for: Duration,
    /// It has no more than so many [`InUse`](crate::InUse), which the caller knows to need no steward.
    pub spared: usize,
}

impl Mount {
    /// Whether it is time to [fall asleep](Self::fall_asleep). A steward's mount is the last to, so that no mount which
    /// is at work has to sit through a handover, and no call through a compaction.
    pub async fn is_sleepy(&self, idleness: Idleness) -> bool {
        let shared = &self.shared;
        let (may_sleep, hosts_steward) = shared.with_state(|state| {
            (shared.may_sleep(state, idleness), state.session.as_ref().map(|it| it.hosts_steward))
        });
        match hosts_steward.filter(|_| may_sleep) {
            None => may_sleep,
            // A member that is cut off from the store can still work through its steward, but could not wake.
            Some(false) => head::read(&shared.setup, Precedence::Last, COMPLAINT).await.is_ok(),
            Some(true) => {
                let (question, answer) = oneshot::channel();
                shared.tell_steward(steward::Event::IsAtRest(question));
                answer.await.unwrap_or(false)
            }
        }
    }

    /// Begins to fall asleep, unless this mount has been used meanwhile.
    pub fn fall_asleep(&self, idleness: Idleness) -> bool {
        let shared = &self.shared;
        shared.with_state(|state| {
            let may_sleep = shared.may_sleep(state, idleness);
            if may_sleep {
                state.record_standing();
                state.dormancy = Dormancy::Leaving { roused_at: None };
                shared.begin_leaving(state);
            }
            may_sleep
        })
    }

    /// Waits until this mount has fallen asleep, if it has begun to.
    pub async fn outlast_leaving(&self) {
        let is_leaving = |state: &State| matches!(state.dormancy, Dormancy::Leaving { .. });
        self.shared.until(|state| (!is_leaving(state)).then_some(())).await;
    }

    /// Wakes this mount if it is dormant, and waits until it has caught up. Transactions do that by themselves.
    pub async fn wake(&self) -> Result<(), Unavailable> {
        let check = |state: &mut State| (!state.is_dormant() && !state.is_waking()).then_some(());
        if self.shared.with_state(check).is_some() {
            return Ok(());
        }
        let _waiting = self.shared.waiting();
        self.shared.wait(check).await
    }

    /// Brings the view of a dormant mount up to the last checkpoint, for those who read it with no lease, and lets the mount
    /// sleep on. Returns whether there may be later changes, which only [waking](Self::wake) would bring. That
    /// includes those that have left the mount behind, for which waking fails.
    pub async fn glance(&self) -> bool {
        let (shared, setup) = (&self.shared, &self.shared.setup);
        let slumber =
            |it: &State| matches!(it.dormancy, Dormancy::Asleep).then_some(it.view.generation);
        let is_shut_out = || setup.store.is_superseded() || shared.state.read().is_turned_away();
        let before = slumber(&shared.state.read());
        let Some(before) = before else { return is_shut_out() };
        let head = match head::read(setup, Precedence::Last, GRACE).await {
            _ if is_shut_out() => return true,
            Ok((current, _)) => current.head,
            Err(error) => return matches!(error, MountError::NoVolume | MountError::Head(_)),
        };
        shared.with_state(|state| {
            // A glance that began later may have ended sooner.
            if slumber(state) == Some(before) && head.secret == state.secret {
                let watermarks = Vec::from_iter(head.members.iter().map(Watermark::checkpointed));
                state.view.reset(&head.manifest, &watermarks);
            }
            head.secret != state.secret || !head.is_all_checkpointed()
        })
    }
}

impl Shared {
    /// Has the steward asked for leave, as soon as nothing is left to store.
    pub(super) fn begin_leaving(self: &Arc<Self>, state: &mut State) {
        state.is_leaving = true;
        state.view.tell_replica(|replica| replica.void_all());
        self.liveness.lock().begin_leaving();
        self.dispatch(state);
        self.quicken.notify_one();
        self.rearm.notify_one();
    }

    /// Why this mount can never wake, once it has tried to.
    pub(super) fn why_left_behind(&self, state: &State) -> Option<MountError> {
        let has_slept = !matches!(state.dormancy, Dormancy::Awake);
        let superseded = self.setup.store.is_superseded().then_some(MountError::Overslept);
        state
            .mount_failure
            .clone()
            .filter(MountError::is_final)
            .or(superseded)
            .filter(|_| has_slept)
    }

    fn may_sleep(&self, state: &State, Idleness { unused_for, spared }: Idleness) -> bool {
        let has_nothing_to_do = match &state.writer {
            _ if state.polling.is_some() => true,
            Some(writer) => {
                state.is_served() && writer.outbox.is_empty() && writer.unannounced.is_empty()
            }
            // One that has lost its id must first see to it that its old lane is sealed.
            None => state.is_waking(),
        };
        has_nothing_to_do
            && !state.is_leaving
            && !state.is_unmounting
            && state.collections.is_empty()
            && self.liveness.lock().has_been_unused(state.now, unused_for)
            && !self.in_use.keeps_more_than(spared)
            && !self.in_use.has_stakes()
    }

    /// Takes the next step of falling asleep or waking. Returns when to come back, if ever.
    pub(super) fn advance_dormancy(&self, state: &mut State) -> Option<Moment> {
        let is_needed = state.is_dormant() && self.liveness.lock().has_waiters();
        if let Dormancy::Leaving { roused_at } = &mut state.dormancy {
            *roused_at = roused_at.or(is_needed.then_some(state.now));
            let deadline = roused_at.map(|at| at + LEAVE_DEADLINE);
            if state.polling.is_some() || deadline.is_some_and(|at| state.now >= at) {
                let writer = state.writer_id().unwrap_or_default();
                tracing::trace!(writer = writer.0, "giving up its id");
                self.lose_id(state, "it could not say goodbye as it fell asleep");
            } else if state.writer.is_some() {
                return deadline;
            }
            self.become_dormant(state);
        }
        if is_needed {
            tracing::info!("this mount is needed, and wakes");
            (state.dormancy, state.is_leaving) = (Dormancy::Woken, false);
            self.liveness.lock().start_afresh(state.now);
            self.tell_election(Event::Tick);
        }
        None
    }

    /// Forgets all that a newcomer would not know of the other mounts. A lapse stays.
    fn become_dormant(&self, state: &mut State) {
        tracing::info!("this mount is idle, and is dormant until its next call");
        self.disconnect(state);
        self.handle_roster(state, Roster::default());
        self.nameless.forget_others();
        self.liveness.lock().start_afresh(state.now);
        state.view.switch_index(&self.setup);
        state.taps.clear();
        state.fell_asleep_at = state.now;
        (state.dormancy, state.kept, state.shares_lane) =
            (Dormancy::Asleep, Kept::default(), false);
        (state.read_lease_max, state.read_leases_end) = (None, None);
        state.mount_failure.take_if(|failure| !failure.is_final());
        state.term = self.setup.store.last_term();
        state.record_standing();
        state.record_writer();
        self.signal(Signal::Dormant);
    }
}
