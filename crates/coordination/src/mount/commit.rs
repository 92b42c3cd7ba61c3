//! Getting batches into the store, and waiting until they are.
//!
//! A batch has two routes to the store: this mount's own lane, or an offer to the steward, which
//! then stores it in the shared lane. The mount's own lane is quicker, and the shared lane is
//! cheaper. Copies of a batch are recognised, so a batch that is slow by one route takes the other
//! as well.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use tarn_format::{Ino, Key, Part, WriterId};
use tarn_host::Moment;
use tarn_store::Health;

use super::call_context::Party;
use super::copies::Urge;
use super::outbox::{Loss, OFFER_BYTES_MAX, Pending};
use super::pacing::Role;
use super::session::Session;
use super::shared::{Mount, Shared};
use super::state::State;
use super::writer::Writer;
use crate::Unavailable;
use crate::message::ToSteward;
use crate::news::News;
use crate::timing::{FLUSH, HICCUP, THROTTLED_FLUSH};

const SLOW_OFFER_BYTES_MAX: usize = 4 << 20;
const SEGMENT_BYTES_MAX: usize = 4 << 20;

/// A point in a writer's history that can be waited for.
struct Barrier {
    writer: WriterId,
    /// How often the writer had been suspended by then. A suspension can void a batch and give
    /// its number to another, so the barrier must be found again.
    suspensions: u64,
    /// The batches up to this ticket must be durable.
    ticket: u64,
    /// The writer's own batches up to this one must have been announced.
    sequence: u64,
    /// If set, news of other files' bytes need not have been. A silent mount may have one of those open.
    file: Option<Ino>,
}

impl Mount {
    /// Waits until everything that this mount has done or seen is durable, and shown everywhere.
    pub async fn flush(&self) -> Result<(), Unavailable> {
        self.pass(|state| match state.lost.is_empty() {
            true => Ok(self.shared.barrier_after_everything(state)),
            false => Err(Unavailable::Lapsed),
        })
        .await
    }

    /// Waits until every change that this mount has made is durable, other than to locks. Free if
    /// they are. It waits for no other mount, so the caller may be keeping a file's writers out. A member of a run does not wait.
    pub async fn store_changes(&self) -> Result<(), Unavailable> {
        if self.check_lease().is_ok() && self.defer_if_member() {
            return Ok(());
        }
        self.pass(|state| {
            if !state.lost.is_empty() {
                return Err(Unavailable::Lapsed);
            }
            let has_any = |writer: &Writer| writer.outbox.has_own_besides_locks();
            if !state.writer.as_ref().is_some_and(has_any) {
                return Ok(None);
            }
            let everything = self.shared.barrier_after_everything(state);
            Ok(everything.map(|barrier| Barrier { sequence: 0, ..barrier }))
        })
        .await
    }

    /// Succeeds only if this mount may still write, which takes a steward's recent word: a lane
    /// can be sealed without its writer knowing.
    pub async fn confirm_lease(&self) -> Result<(), Unavailable> {
        self.check_lease()?;
        self.transact(|_| Ok::<_, Unavailable>(())).await?;
        self.check_lease()
    }

    /// Like [`Self::settle`], for the inode, its marks and its path.
    pub async fn settle_with_path(&self, ino: Ino) -> Result<(), Unavailable> {
        let own = self.settle_parts(ino, &[Part::Attributes, Part::Unsaved]);
        try_join(own, self.settle_paths()).await.map(drop)
    }

    /// Waits until the last change to `ino` is durable and shown everywhere. Free if it is.
    pub async fn settle(&self, ino: Ino) -> Result<(), Unavailable> {
        self.settle_parts(ino, &[Part::Attributes]).await
    }

    async fn settle_parts(&self, ino: Ino, parts: &[Part<'_>]) -> Result<(), Unavailable> {
        self.pass(|state| {
            if state.lost.get(&ino).is_some_and(|loss| *loss > Loss::Lock) {
                return Err(Unavailable::Lapsed);
            }
            let Some(writer) = &state.writer else { return Ok(None) };
            let last = || parts.iter().filter_map(|it| state.view.last_write(&Key::new(ino, *it)));
            if last().any(|last| writer.outbox.is_gathered(last)) {
                return Ok(self.shared.barrier_after_everything(state).map(|it| it.for_file(ino)));
            }
            let ticket = last().filter_map(|last| writer.outbox.ticket_of(last)).max().unwrap_or(0);
            // The last change may be another mount's, made on top of this one's.
            let sequence = writer.outbox.sequence_through(ticket);
            Ok(Barrier::unless_passed(state, ticket, sequence).map(|it| it.for_file(ino)))
        })
        .await
    }

    /// Like [`Self::settle`], for a caller that answers only for this mount's own changes to `ino`. A lapse
    /// fails it only if it has taken one. A revival hides that, so the caller must check its life afterwards.
    pub async fn settle_own(&self, ino: Ino) -> Result<(), Unavailable> {
        let has_lost_any =
            || self.shared.with_state(|state| state.lost.get(&ino) == Some(&Loss::Own));
        match self.settle(ino).await {
            Err(Unavailable::Lapsed) if !has_lost_any() => Ok(()),
            settled => settled,
        }
    }

    /// Waits until other mounts' kernels have been told of the bytes and the owner that this mount
    /// has given `ino`, but not until those are durable. Free if there is nobody to tell.
    pub async fn await_alerts(&self, ino: Ino) -> Result<(), Unavailable> {
        self.pass(|state| {
            if state.is_alone_with(ino) {
                return Ok(None);
            }
            let is_changing =
                |it: &Writer| it.changed_files.contains(&ino) || it.given_away.contains(&ino);
            if state.writer.as_ref().is_some_and(is_changing) {
                self.shared.close_batch(state);
                self.shared.dispatch(state);
            }
            let unannounced = state.writer.iter().flat_map(|writer| &writer.unannounced);
            let last = unannounced.rev().find(|(_, news)| news.alerts_of(ino));
            let barrier =
                last.and_then(|(sequence, _)| Barrier::unless_passed(state, 0, *sequence));
            Ok(barrier.map(|it| it.for_file(ino)))
        })
        .await
    }

    /// Announces this mount's commits to `ino` now, without storing them any sooner. Call it before
    /// [`Self::await_alerts`] if nobody waits for them to be durable.
    pub fn announce_early(&self, ino: Ino) {
        self.shared.with_state(|state| {
            let writer = state.writer.as_ref().filter(|it| it.changed_files.contains(&ino));
            let due_at = writer.and_then(|writer| writer.outbox.close_at);
            let Some(due_at) = due_at.filter(|_| !state.is_alone_with(ino)) else { return };
            state.announce_gathered(due_at);
            self.shared.dispatch(state);
        });
    }

    /// Whether this mount has announced a change of `ino`, and waits for the others to heed it.
    pub fn is_alerting(&self, ino: Ino) -> bool {
        self.shared.with_state(|state| {
            let mut unannounced = state.writer.iter().flat_map(|writer| &writer.unannounced);
            unannounced.any(|(_, news)| news.alerts_of(ino))
        })
    }

    /// Waits until every move of a directory and every name of a symbolic link that this mount has made or seen is durable. A file
    /// does not know which are on its path, and is not saved while it could come back under another.
    async fn settle_paths(&self) -> Result<(), Unavailable> {
        self.pass(|state| {
            if state.writer.as_ref().is_some_and(|writer| writer.outbox.is_changing_paths()) {
                self.shared.barrier_after_everything(state);
            }
            let last = state.writer.as_ref().and_then(|it| it.outbox.last_change_of_paths());
            Ok(last.and_then(|ticket| Barrier::unless_passed(state, ticket, 0)))
        })
        .await
    }

    /// Starts the commit of what has been done so far within `delay`, and does not wait.
    pub fn hurry(&self, delay: Duration) {
        self.shared.with_state(|state| {
            if let Some(writer) = &mut state.writer {
                writer.outbox.close_within(state.now, delay);
                writer.outbox.send_by(state.now + delay);
            }
            self.shared.dispatch(state);
        });
    }

    /// Waits at the barrier that `find` returns, and at the one that it returns after a suspension.
    async fn pass(
        &self,
        find: impl Fn(&mut State) -> Result<Option<Barrier>, Unavailable>,
    ) -> Result<(), Unavailable> {
        let shared = &self.shared;
        let (mut barrier, mut writer) = (None::<Barrier>, None);
        let mut check = |state: &mut State| {
            if *writer.get_or_insert(state.writer_id()) != state.writer_id() {
                return Some(Err(Unavailable::Lapsed));
            } else if state.is_finding_its_changes() {
                return None;
            } else if barrier.as_ref().is_none_or(|barrier| !barrier.is_current(state)) {
                match find(state) {
                    // All that a read-only mount has shown is durable already.
                    Ok(Some(found)) if shared.setup.may_store => {
                        let hasten = |writer: &mut Writer| writer.outbox.send_by(state.now);
                        if found.ticket > 0 && state.writer.as_mut().is_some_and(hasten) {
                            shared.dispatch(state);
                        }
                        barrier = Some(found);
                    }
                    outcome => return Some(outcome.map(drop)),
                }
            }
            barrier.as_ref()?.outcome(state)
        };
        if let Some(outcome) = shared.with_state(&mut check) {
            return outcome;
        }
        let (_waiting, began) = (shared.waiting(), shared.setup.host.now());
        let excuse = |state: &mut State| state.bursts.excuse_store(began, state.now);
        shared.wait(|state| check(state).inspect(|_| excuse(state))).await?
    }
}

impl Barrier {
    fn unless_passed(state: &State, ticket: u64, sequence: u64) -> Option<Self> {
        let Writer { id: writer, suspensions, .. } = *state.writer.as_ref()?;
        Some(Self { writer, suspensions, ticket, sequence, file: None })
            .filter(|it| it.outcome(state).is_none())
    }

    fn for_file(self, file: Ino) -> Self {
        Self { file: Some(file), ..self }
    }

    fn is_current(&self, state: &State) -> bool {
        state.writer.as_ref().is_some_and(|writer| writer.suspensions == self.suspensions)
    }

    fn outcome(&self, state: &State) -> Option<Result<(), Unavailable>> {
        let Some(writer) = state.writer.as_ref().filter(|writer| writer.id == self.writer) else {
            return Some(Err(Unavailable::Lapsed));
        };
        if writer.outbox.is_abandoned(self.ticket) {
            return Some(Err(Unavailable::Unreachable));
        }
        let is_durable =
            writer.outbox.closed().next().is_none_or(|oldest| oldest.ticket > self.ticket);
        let mut unannounced = (writer.unannounced.iter())
            .take_while(|(sequence, _)| *sequence <= self.sequence)
            .map(|(_, news)| news);
        let is_shown = unannounced.all(|news| {
            news.given_away.is_empty() && self.file.is_some_and(|file| !news.alerts_of(file))
        });
        (is_durable && is_shown).then_some(Ok(()))
    }
}

impl Shared {
    /// Waits until other mounts have stored the batches that this read-only mount carries. It
    /// cannot store them itself, so it gives no answer before then. Returns false if it has dropped
    /// any of them instead, which makes the answer void.
    pub(super) async fn await_carried(self: &Arc<Self>) -> Result<bool, Unavailable> {
        let barrier = self.with_state(|state| self.barrier_after_everything(state));
        let Some(barrier) = barrier else { return Ok(true) };
        let _waiting = self.waiting();
        Ok(self.wait(|state| barrier.outcome(state)).await?.is_ok())
    }

    fn barrier_after_everything(self: &Arc<Self>, state: &mut State) -> Option<Barrier> {
        let Writer { lane, outbox, .. } = state.writer.as_mut()?;
        lane.pacing.note_awaited(state.now);
        if Party::current().is_member() && !outbox.is_empty() && !lane.is_sending() {
            lane.pacing.note_synced_by_member();
        }
        self.close_batch(state);
        self.dispatch(state);
        let writer = state.writer.as_ref()?;
        let sequence = writer.outbox.open_id().sequence - 1;
        let ticket = writer.outbox.closed().next_back().map_or(0, |last| last.ticket);
        Barrier::unless_passed(state, ticket, sequence)
    }

    /// Has all the changes so far announced, and stored as soon as may be.
    pub(super) fn close_batch(&self, state: &mut State) {
        state.announce_gathered(state.now);
    }

    /// Hands the steward every closed batch that it does not have.
    pub(super) fn offer_all(&self, state: &mut State) {
        let Some(is_host) = state.session.as_ref().map(|it| it.hosts_steward) else { return };
        if !is_host {
            state.send_copies(Urge::Offer);
        }
        let closed = state.writer.iter_mut().flat_map(|writer| writer.outbox.closed_mut());
        let (mut has_any, mut uncopied) = (false, Vec::new());
        for pending in closed.filter(|pending| !pending.offered) {
            (pending.offered, has_any) = (true, true);
            uncopied.extend(is_host.then(|| pending.loose.clone()));
        }
        if has_any {
            state.send(&ToSteward::Offer(uncopied));
        }
    }

    /// Sends whatever should be on its way, and has the ticker come back for the rest.
    pub(super) fn dispatch(self: &Arc<Self>, state: &mut State) {
        if self.dispatch_due(state).is_some_and(|next| next < state.ticker_wakes_at) {
            self.rearm.notify_one();
        }
    }

    /// Returns when there will be more to send.
    pub(super) fn dispatch_due(self: &Arc<Self>, state: &mut State) -> Option<Moment> {
        let close_at = state.writer.as_ref().filter(|writer| !writer.is_suspended)?.outbox.close_at;
        if close_at.is_some_and(|at| at <= state.now || !state.is_in_touch()) {
            self.close_batch(state);
        }
        if state.should_offer() {
            self.offer_all(state);
        }
        let lane_opens_at = self.setup.may_store.then(|| self.fill_lane(state)).flatten();
        self.leave_if_ready(state);
        state.send_previews();
        let group_ends_at = state.end_group_if_due();
        let outbox = &state.writer.as_ref()?.outbox;
        let due = outbox.closed().map(|pending| pending.due_at).filter(|at| *at > state.now);
        lane_opens_at.into_iter().chain(outbox.close_at).chain(group_ends_at).chain(due).min()
    }

    fn fill_lane(self: &Arc<Self>, state: &mut State) -> Option<Moment> {
        let steward_stores_offers = state.is_in_touch()
            && state.session.as_ref().is_some_and(|session| !session.hosts_steward);
        let may_race = state.budget.as_ref().is_none_or(|it| it.debt.allows_races(state.now));
        // A store that throttles would only be asked by every mount for what one can ask for all.
        let is_throttled = self.setup.store.health() == Health::Throttling;
        let patience = if is_throttled { THROTTLED_FLUSH } else { FLUSH };
        let (now, writer) = (state.now, state.writer.as_mut()?);
        let role = match state.session.is_some() && state.shares_lane {
            false => Role::Private,
            true if steward_stores_offers => Role::Overflow,
            true => Role::Shared,
        };
        let is_ours_to_store = |pending: &Pending| {
            !pending.in_lane
                && pending.due_at <= now
                && (!pending.offered || !steward_stores_offers || now - pending.since > patience)
        };
        while writer.outbox.closed().any(is_ours_to_store) {
            let opens_at = writer.lane.opens_at(
                role,
                writer.outbox.closed().filter(|it| !it.in_lane && it.ends_commit).count(),
                self.setup.store.commit_tempo(),
            )?;
            if opens_at > now {
                return Some(opens_at);
            }
            let (mut batches, mut commits, mut bytes) = (Vec::new(), 0, 0);
            for pending in writer.outbox.closed_mut().filter(|pending| !pending.in_lane) {
                bytes += pending.bytes;
                if bytes > SEGMENT_BYTES_MAX && !batches.is_empty() {
                    break;
                }
                pending.in_lane = true;
                commits += usize::from(pending.ends_commit);
                batches.push(pending.loose.clone());
            }
            let worth = writer.lane.pacing.send(now, role, writer.lane.is_sending(), commits);
            let copies = if may_race { worth } else { 1 };
            self.append_segment((now, &state.estate), writer, batches, commits, copies);
        }
        None
    }

    fn leave_if_ready(self: &Arc<Self>, state: &mut State) {
        // The steward's own mount comes here again after a handover, and otherwise its steward checkpoints by itself.
        if state.is_leaving_for_good()
            && self.writes_to_fast_log()
            && state.session.as_ref().is_some_and(|session| !session.hosts_steward)
            && state.stored_beyond_index().is_some()
        {
            return state.ask_for_checkpoint();
        }
        if let (true, Some(writer), Some(session)) =
            (state.is_leaving, &state.writer, &mut state.session)
            // A mount that has left must acknowledge nothing, not even a batch that it carries, so
            // it first waits for its outbox to empty. The steward's own mount may always be
            // carrying something. It asks once its own batches are stored, and is let go only when
            // it has none left at all.
            && (writer.outbox.is_empty() || (session.hosts_steward && !writer.outbox.has_own()))
            && self.has_last_answers(session)
            && !std::mem::replace(&mut session.has_asked_to_leave, true)
        {
            tracing::debug!(is_sending = writer.lane.is_sending(), "asking to leave");
            self.report_reads(state);
            state.send(&ToSteward::Leave(self.setup.store.unanswered_at()));
        }
    }

    /// Whether a leaving mount can say if any of its PUTs may yet land. The losers of its last races may still be on their way.
    fn has_last_answers(self: &Arc<Self>, session: &mut Session) -> bool {
        if session.has_awaited_answers.is_none() && self.setup.store.awaits_answers() {
            session.has_awaited_answers = Some(false);
            let shared = self.clone();
            self.setup.host.spawn(Box::pin(async move {
                shared.setup.store.await_answers(HICCUP).await;
                shared.with_state(|state| {
                    let awaited =
                        state.session.as_mut().and_then(|it| it.has_awaited_answers.as_mut());
                    awaited.into_iter().for_each(|is_over| *is_over = true);
                    shared.dispatch(state);
                });
            }));
        }
        session.has_awaited_answers != Some(false)
    }
}

impl State {
    /// Whether, after a suspension, it cannot yet be said which of this writer's batches have survived.
    fn is_finding_its_changes(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| {
            writer.is_suspended && (!writer.outbox.is_empty() || !writer.unannounced.is_empty())
        })
    }

    pub(super) fn close_open_batch(&mut self) {
        let Some(writer) = &mut self.writer else { return };
        let Some(batch) = writer.outbox.close(self.now, self.view.stamp + 1) else { return };
        self.view.note_applied(&batch);
        self.record_outbox();
    }

    /// Announces the gathered changes, and has them leave for the store at `due_at`.
    fn announce_gathered(&mut self, due_at: Moment) {
        self.close_open_batch();
        let Some(writer) = &mut self.writer else { return };
        let Some(sequence) = writer.outbox.end_gathering(self.now, due_at) else { return };
        let news = News {
            files: std::mem::take(&mut writer.changed_files),
            given_away: std::mem::take(&mut writer.given_away),
            is_for_all: std::mem::take(&mut writer.has_news_for_all),
        };
        if !news.is_empty() {
            writer.unannounced.push_back((sequence, news.clone()));
            self.send(&ToSteward::Announce { sequence, news });
        }
    }

    /// Whether there is no other mount whose kernel could have `ino` open.
    fn is_alone_with(&self, ino: Ino) -> bool {
        self.roster.members.len() == 1
            && !self.roster.has_strays
            && self.first_new_writer.is_none_or(|first| !ino.is_older_than(first))
    }

    fn should_offer(&self) -> bool {
        let (Some(writer), Some(session)) = (&self.writer, &self.session) else { return false };
        let mut secret = writer.outbox.closed().filter(|pending| !pending.offered);
        let bytes: usize = secret.clone().map(|pending| pending.bytes).sum();
        let is_slow = secret.clone().any(|pending| self.now - pending.since > FLUSH);
        let can_ride = self.shares_lane
            && bytes <= OFFER_BYTES_MAX
            && secret.any(|pending| !pending.in_lane && pending.due_at <= self.now);
        !session.hosts_steward && (can_ride || (is_slow && bytes <= SLOW_OFFER_BYTES_MAX))
    }
}
