//! Everything that a mount does because time has passed.

use std::sync::Arc;
use std::time::Duration;

use tarn_host::Moment;

use super::Shared;
use super::session::Session;
use super::state::State;
use super::supervisor::Signal;
use crate::Timing;
use crate::message::{Heartbeat, ToSteward};

/// How often a mount that is in use checks on its steward and its slow batches.
const WATCHFUL: Duration = Duration::from_millis(100);
const HOUSEKEEPING: Duration = Duration::from_secs(1);

pub(super) async fn tick(shared: Arc<Shared>) {
    let mut housekeeping_at = Moment::default();
    loop {
        let nap = shared.with_state(|state| {
            if state.now >= housekeeping_at {
                housekeeping_at = state.now + HOUSEKEEPING;
                shared.shed_clutter(state);
                shared.report_reads(state);
            }
            state.ticker_wakes_at = shared.do_what_is_due(state);
            state.ticker_wakes_at - state.now
        });
        let _ = tokio::time::timeout(nap, shared.rearm.notified()).await;
    }
}

impl Shared {
    /// Returns when to come back.
    fn do_what_is_due(self: &Arc<Self>, state: &mut State) -> Moment {
        let is_storing = state.writer.as_ref().is_some_and(|writer| !writer.outbox.is_empty());
        let is_in_use = state.is_in_use();
        let interval = if is_in_use { Timing::HEARTBEAT } else { Timing::IDLE_HEARTBEAT };
        let is_due =
            |last: Heartbeat| last.in_use != is_in_use || state.now >= Moment(last.sent) + interval;
        // A mount that is waiting for something finds out at once whether its steward is still there.
        let is_uneasy = |session: &Session| {
            state.operations_waiting > 0
                && state.now - session.heard_at >= WATCHFUL
                && session.unanswered_since.is_none()
        };
        // A steward that nobody hears must learn of that before it renews the head again.
        let is_deaf = |it: &Session| it.heartbeat.hears_steward && !it.hears_steward(state.now);
        let has_news = |it: &Session| is_due(it.heartbeat) || is_uneasy(it) || is_deaf(it);
        if state.session.as_ref().is_some_and(has_news) {
            self.send_heartbeat(state);
        }
        self.answer_recalls(state);
        if !state.is_served() {
            self.signal(Signal::Starving);
        }
        let heartbeat_at =
            state.session.as_ref().map(|session| Moment(session.heartbeat.sent) + interval);
        let is_asking = state.session.as_ref().is_some_and(|it| it.unanswered_since.is_some());
        let check_at = state.now
            + match (is_in_use || is_storing, is_asking) {
                (true, _) => WATCHFUL,
                (false, true) => Timing::HICCUP,
                (false, false) => interval,
            };
        [self.dispatch_due(state), heartbeat_at].into_iter().flatten().fold(check_at, Moment::min)
    }

    pub(super) fn send_heartbeat(&self, state: &mut State) {
        let (sent, in_use) = (state.now.0, state.is_in_use());
        if let Some(session) = &mut state.session {
            session.heartbeat = Heartbeat {
                sent,
                in_use,
                hears_steward: session.hears_steward(state.now),
                grants_settled: session.grants_settled(),
            };
            session.unanswered_since.get_or_insert(state.now);
            session.sender.send(&ToSteward::Heartbeat(session.heartbeat));
        }
    }

    pub(super) fn report_reads(&self, state: &State) {
        if state.session.is_some()
            && let Some(reads) = self.reader.take_reads()
        {
            state.send(&ToSteward::Reads(reads));
        }
    }
}
