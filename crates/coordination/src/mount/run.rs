//! Running an operation until it has all that it needs.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tarn_chunks::ReadError;
use tarn_format::{Ino, KeyRange};
use tarn_host::Moment;
use tarn_index::{Index, Loaded, Miss};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::bursts::Subject;
use super::call_context::CallerId;
use super::doubt::is_told;
use super::flights::Flight;
use super::holdings::Tenure;
use super::polling;
use super::reversal::Reversal;
use super::session::Request;
use super::shared::{Mount, Shared};
use super::state::{Look, State};
use super::tokens::Right;
use super::transaction::{Effects, Transaction};
use super::view::Generation;
use super::writer::{Stint, Writer};
use crate::Unavailable;
use crate::keeper::Keeper;
use crate::lease::{Claim, Lease, Mode, Turn, overlap};
use crate::message::ToSteward;
use crate::news::News;
use crate::timing::{COMPLAINT, MOMENT, PIN, RECENT};

/// Writers wait while this much is not yet durable, which bounds memory.
const UNDURABLE_BYTES_MAX: usize = 24 << 20;
const PINS_MAX: usize = 3;

type Readiness<'a> = dyn Fn(&State) -> bool + Sync + 'a;

/// What an attempt needs before the next one.
pub(super) enum Lack {
    ReadLease,
    Room,
    Checkpoint,
    /// The attempt needs the read leases of sealed mounts to have run out.
    Quiet,
    /// The attempt needs a call in flight to end, as so many have before.
    Call(u64),
    Blocks(Box<(Index, Miss)>, Generation),
    Grant {
        request: u64,
        granted: oneshot::Receiver<()>,
        continues: bool,
    },
}

/// An attempt that had all that it needed.
enum Ran<T, U, E> {
    Finished(Result<U, E>),
    InFlight(T, Flight),
    /// A read-only mount's, which may have seen a batch that is not durable.
    Carrying(Result<T, E>),
}

/// Keeps a mount in use for as long as an operation waits.
pub(super) struct Waiting<'a>(&'a Shared);

/// Keeps a grant from being recalled before the operation that asked for it has run.
pub(super) struct Pin<'a> {
    shared: &'a Arc<Shared>,
    request: u64,
}

/// What an operation has been granted.
#[derive(Default)]
struct Gains<'a> {
    pins: Vec<Pin<'a>>,
    /// The files whose write tokens every other mount has given up for it. They may have taken them again.
    recalled: Vec<Ino>,
    /// Keeps the blocks that it has fetched in memory.
    blocks: Vec<Loaded>,
}

impl Gains<'_> {
    /// Notes the last grant. The attempt cannot be left to, since it may stop early, or go by keys that are out of date.
    fn note_grant(&mut self, state: &State) {
        let last = self.pins.last().zip(state.session.as_ref());
        let request = last.and_then(|(pin, session)| session.requests.get(&pin.request));
        for claim in request.iter().filter(|it| it.granted.is_none()).flat_map(|it| &it.claims) {
            let ino = claim.needed.start.ino();
            if claim.mode == Mode::Exclusive && claim.needed == Right::Change.key(ino).alone() {
                self.recalled.push(ino);
            }
        }
    }
}

impl Mount {
    /// Runs `operation` atomically with respect to every mount. It may be run several times, with
    /// the state locked; only the last run counts. If it changes anything, it returns once that has a second copy.
    /// If it runs out of time or is dropped while it waits for one, the change takes effect all the same,
    /// unless it is [undone](Transaction::undo_on_failure) or [awaited](Transaction::await_outcome).
    pub async fn transact<T, E: From<Unavailable>>(
        &self,
        operation: impl FnMut(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<T, E> {
        self.shared.run(State::has_read_lease, operation, |value| value).await
    }

    /// Like [`Self::transact`], for an operation that also changes something outside the transaction. It does so in
    /// `finish`, which is called once, with the state locked, when the run that counts can no longer be voided. No
    /// other transaction sees that run's keys before then.
    pub async fn transact_then<T, U, E: From<Unavailable>>(
        &self,
        operation: impl FnMut(&mut Transaction<'_>) -> Result<T, E>,
        finish: impl FnMut(T) -> U,
    ) -> Result<U, E> {
        self.shared.run(State::has_read_lease, operation, finish).await
    }

    /// Whether the read lease has run out, so that nothing may stay cached.
    pub fn is_between_read_leases(&self) -> bool {
        self.shared.setup.may_store && self.read_lease_left().is_zero()
    }

    /// How often the view has started again, as it does at a join. Keys that take no lease may then have gone back.
    pub fn view_resets(&self) -> u64 {
        self.shared.state.read().view.resets
    }

    /// This mount's present stint, if it has a writer's id.
    pub fn stint(&self) -> Option<Stint> {
        self.shared.state.read().writer.as_ref().map(Writer::stint)
    }

    /// Whether the present link has a lease on `range`. It waits for nothing, so the lease may have been forfeited.
    /// The view then starts again before the next transaction.
    pub fn has_lease_on(&self, range: &KeyRange) -> bool {
        let state = self.shared.state.read();
        state.session.as_ref().is_some_and(|it| it.holdings.covers(range, Mode::Shared))
    }

    /// Whether its changes have lately had to ask for their leases. Those of a mount that works by itself do not.
    pub fn has_rivals(&self) -> bool {
        let asked_at = self.shared.state.read().asked_to_write_at;
        asked_at.is_some_and(|at| self.shared.setup.host.now() - at < RECENT)
    }

    /// Decides whether a read that failed is worth trying again from the start. It is if the
    /// object was missing and the index has changed since: upkeep may have moved its contents.
    pub async fn recover_from(
        &self,
        error: &ReadError,
        read_in: Generation,
    ) -> Result<(), Unavailable> {
        self.shared.recover_from(error, read_in).await
    }
}

impl Shared {
    /// Runs a transaction, at a moment when the state `is_ready` for it.
    pub(super) async fn run<T, U, E: From<Unavailable>>(
        self: &Arc<Self>,
        is_ready: impl Fn(&State) -> bool + Sync,
        mut operation: impl FnMut(&mut Transaction<'_>) -> Result<T, E>,
        mut finish: impl FnMut(T) -> U,
    ) -> Result<U, E> {
        let shared = self;
        let (mut waiting, mut gains) = (None, Gains::default());
        let (mut first_look, mut turns) = (None, 0);
        loop {
            let (look, outcome) = shared.with_state(|state| {
                let look = *first_look.get_or_insert(state.next_look());
                gains.note_grant(state);
                let outcome = shared.attempt(state, is_ready(state), look, &gains, &mut operation);
                if outcome.is_err() {
                    // The more turns an operation has lost, the longer its pins last, so it wins
                    // any deadlock between pins.
                    state.shorten(&gains.pins, PIN * (1 << turns.min(3)));
                }
                let outcome = outcome.map(|(result, flight)| match (result, flight) {
                    (Ok(value), Some(flight)) => Ran::InFlight(value, flight),
                    (result, _) if shared.setup.may_store => Ran::Finished(result.map(&mut finish)),
                    (result, _) => Ran::Carrying(result),
                });
                (look, outcome)
            });
            let lack = match outcome {
                Ok(Ran::Finished(result)) => return result,
                Ok(Ran::InFlight(value, flight)) => {
                    let landing = Box::pin(self.land(flight, value, &mut finish));
                    gains.pins.clear();
                    match landing.await? {
                        Some(finished) => return Ok(finished),
                        None => continue,
                    }
                }
                Ok(Ran::Carrying(result)) => {
                    gains.pins.clear();
                    match self.await_carried().await? {
                        true => return result.map(finish),
                        false => continue,
                    }
                }
                Err(lack) => lack,
            };
            waiting.get_or_insert_with(|| shared.waiting());
            if !matches!(
                lack,
                Lack::Blocks(..) | Lack::Call(_) | Lack::Grant { continues: true, .. }
            ) {
                turns += u32::from(!gains.pins.is_empty());
                gains.pins.clear();
            }
            self.make_up_for(lack, look, &is_ready, &mut gains).await?;
        }
    }

    /// This is not generic, since a copy of each wait for each operation took much of the build's time.
    async fn make_up_for<'a>(
        self: &'a Arc<Self>,
        lack: Lack,
        look: Look,
        is_ready: &Readiness<'_>,
        gains: &mut Gains<'a>,
    ) -> Result<(), Unavailable> {
        match lack {
            Lack::ReadLease => self.wait_for_steward(look, is_ready).await?,
            Lack::Quiet => self.wait_for_steward(look, &|state| !state.roster.has_strays).await?,
            Lack::Call(ended) => {
                let has_ended = |state: &State| {
                    let in_flight = state.writer.as_ref().map(|writer| &writer.in_flight);
                    in_flight.is_none_or(|it| it.ended != ended || it.is_empty())
                };
                self.wait_for_steward(look, &has_ended).await?
            }
            Lack::Room => self.wait_for_steward(look, &State::has_room).await?,
            Lack::Checkpoint => self.wait_for_steward(look, &|state| !state.view.is_full()).await?,
            Lack::Blocks(missed, generation) => {
                match self.await_fetch(pin!(missed.0.load(missed.1))).await? {
                    Ok(loaded) => gains.blocks.push(loaded),
                    Err(error @ ReadError::Store(_)) => {
                        self.note_failed_read(&error);
                        tracing::error!("{error}");
                        return Err(Unavailable::Unreachable);
                    }
                    Err(error) => self.recover_from(&error, generation).await?,
                }
            }
            Lack::Grant { request, mut granted, .. } => {
                gains.pins.push(Pin { shared: self, request });
                let grant = async {
                    while timeout(COMPLAINT, &mut granted).await.is_err() {
                        tracing::warn!(
                            "an operation is still waiting for another mount to give up a lease"
                        );
                    }
                };
                // A dead mount's leases never move if its lane is damaged.
                self.await_patiently(pin!(grant)).await?;
            }
        }
        Ok(())
    }

    async fn recover_from(
        &self,
        error: &ReadError,
        read_in: Generation,
    ) -> Result<(), Unavailable> {
        if matches!(error, ReadError::Missing(_)) {
            let _waiting = self.waiting();
            // A steward announces a new index before it deletes anything, so its answer to our next
            // heartbeat comes after that news. That answer must bring a read lease: a successor
            // deletes nothing until its predecessor's read leases have ended, but an answer without
            // one may come from a steward that has been deposed.
            let (asked_at, look) = self.with_state(|state| {
                self.liveness.lock().beat(state.now);
                (state.now, state.next_look())
            });
            let is_current = |state: &State| {
                state.has_read_lease() && self.liveness.lock().answered_for() >= Some(asked_at)
            };
            self.wait_for_steward(look, &is_current).await?;
            let generation = self.with_state(|state| {
                state.view.switch_index(&self.setup);
                state.view.generation
            });
            if generation != read_in {
                return Ok(());
            }
        }
        self.note_failed_read(error);
        tracing::error!("{error}");
        Err(Unavailable::Unreadable)
    }

    fn attempt<T, E: From<Unavailable>>(
        self: &Arc<Self>,
        state: &mut State,
        is_ready: bool,
        look: Look,
        gains: &Gains<'_>,
        operation: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<(Result<T, E>, Option<Flight>), Lack> {
        let fail = |error: Unavailable| Ok((Err(error.into()), None));
        state.used_at = state.now;
        self.note_use(state.now);
        if state.is_dormant() {
            return Err(Lack::ReadLease);
        } else if state.is_leaving {
            return fail(Unavailable::Unreachable);
        }
        let (writer, holdings) = match (&state.writer, &state.session, state.polling_since(look)) {
            (Some(writer), Some(session), _) if is_ready => (writer, &session.holdings),
            (_, _, Some(polling)) => (&polling.nobody, &polling.holdings),
            _ => return Err(Lack::ReadLease),
        };
        let has_room = state.has_room() && !state.view.is_full();
        let is_barred = state.lapse.is_some() || state.has_failed_caller();
        let may_write = self.setup.may_store && !is_barred && has_room;
        let mut transaction = Transaction {
            view: &state.view,
            holdings,
            writer,
            roster: &state.roster,
            in_use: &self.in_use,
            recalled: &gains.recalled,
            has_leases: self.setup.may_store,
            may_write,
            has_lapsed: state.lapse.is_some(),
            life: state.life,
            effects: Effects::default(),
        };
        let result = operation(&mut transaction);
        let mut effects = transaction.effects;
        if let Some(miss) = effects.miss.take() {
            Err(Lack::Blocks(Box::new((state.view.index.clone(), miss)), state.view.generation))
        } else if effects.writes && !self.setup.may_store {
            fail(Unavailable::Forbidden)
        } else if effects.writes && is_barred {
            fail(Unavailable::Lapsed)
        } else if effects.writes && !may_write {
            Err(if state.view.is_full() { Lack::Checkpoint } else { Lack::Room })
        } else if effects.awaits_strays {
            Err(Lack::Quiet)
        } else if effects.lacks_lease {
            Err(state.ask_for(effects.leases, &gains.pins))
        } else if effects.awaits_call {
            let ended = writer.in_flight.ended;
            state.writer.iter_mut().for_each(|writer| writer.in_flight.is_awaited = true);
            Err(Lack::Call(ended))
        } else if effects.is_damaged {
            fail(Unavailable::Unreadable)
        } else {
            let flight = self.conclude(state, effects, result.is_ok());
            Ok((result, flight))
        }
    }

    /// Makes the attempt count. Returns its change, if the call must wait for a second copy of that.
    fn conclude(
        self: &Arc<Self>,
        state: &mut State,
        mut effects: Effects,
        succeeded: bool,
    ) -> Option<Flight> {
        // Keys do not fall out of use while their users are waiting for a silent steward.
        let used_at = self.liveness.lock().unanswered_since().unwrap_or(state.now);
        let holdings = &mut state.session.as_mut()?.holdings;
        for lease in &effects.leases {
            let key = &lease.range.start;
            if effects.prepares {
                holdings.expect(used_at, key.clone());
            } else if effects.writes {
                holdings.cease_to_expect(key);
            }
            holdings.note_use(used_at, key.clone(), lease.mode);
        }
        let watches = std::mem::take(&mut effects.watches);
        let has_changes = succeeded && !effects.record.changes.is_empty();
        let flight = has_changes.then(|| self.make_change(state, effects)).flatten();
        for (key, watch) in watches {
            let watches = state.watches.entry(key).or_default();
            watches.retain(|watch| !watch.is_closed());
            watches.push(watch);
        }
        flight
    }

    fn make_change(self: &Arc<Self>, state: &mut State, effects: Effects) -> Option<Flight> {
        let is_lone = matches!(state.keeper(), Keeper::Needless);
        if !is_lone {
            // What is left from when it was lone has returned, and this change has not.
            state.close_open_batch();
        }
        let (writer, session) = state.writer.as_mut().zip(state.session.as_mut())?;
        let (batch, record) = (writer.outbox.open_id(), effects.record);
        let new_inode = writer.fresh_ino(0).filter(|_| effects.inodes_created > 0);
        let reversal = (effects.is_reversible && !is_lone)
            .then(|| Reversal::of(&record, new_inode, &state.view))
            .flatten();
        let is_told = is_told(&record);
        state.changed_at = Some(state.now);
        record.changes.keys().for_each(|key| _ = state.watches.remove(key));
        state.view.write(batch, record.changes.clone().into_iter());
        record
            .chunks
            .iter()
            .for_each(|(chunk, frame)| state.view.add_frame(chunk.id, frame.clone()));
        if effects.ends_tenure {
            session.holdings.tenure = Tenure::default();
        }
        let made = (0..effects.inodes_created).filter_map(|new| writer.fresh_ino(new));
        let subject =
            (!effects.needs_copy).then(|| Subject::of(made.clone().next(), &effects.leases));
        for ino in made {
            tracing::trace!(ino = ino.0, "making an inode");
            session.holdings.note_made(ino);
        }
        tracing::trace!(writer = writer.id.0, sequence = batch.sequence, "made a change");
        effects.changed_file.inspect(|ino| session.holdings.make_private(*ino));
        writer.inodes_created += effects.inodes_created;
        writer.changed_files.extend(effects.changed_file);
        writer.given_away.extend(&effects.given_away);
        writer.has_news_for_all |= effects.has_news_for_all;
        writer.outbox.append(state.now, record);
        if state.estate.is_kept() {
            let (files, given_away) = (Vec::from_iter(effects.changed_file), effects.given_away);
            let news = News { files, given_away, is_for_all: effects.has_news_for_all };
            let estate = state.estate.clone();
            let _whole = estate.together();
            writer.record_news(&estate, batch.sequence, news);
            state.close_open_batch();
        }
        let flight = if is_lone {
            None
        } else {
            let flight = state.copy_change(batch, subject, effects.leases, reversal);
            flight.map(|flight| Flight { is_awaited: effects.is_awaited, is_told, ..flight })
        };
        let writer = state.writer.as_mut()?;
        if flight.is_none() {
            writer.note_return(batch.sequence, is_told);
        }
        let due = [writer.outbox.close_at, state.group_ends_at()];
        if due.into_iter().flatten().any(|at| at < state.ticker_wakes_at) {
            self.dispatch(state);
        }
        if flight.is_none() {
            state.record_writer();
        }
        flight
    }

    /// Waits for something that only a steward can bring about, for as long as there is hope.
    /// For a read-only mount, taking `look` at the store is as good.
    async fn wait_for_steward(
        &self,
        look: Look,
        is_ready: &Readiness<'_>,
    ) -> Result<(), Unavailable> {
        let is_over = |state: &mut State| {
            !state.is_dormant() && (is_ready(state) || polling::has_looked(self, state, look))
        };
        self.wait(|state| is_over(state).then_some(())).await
    }

    /// Waits until `check` gives a value, for longer than any stall that a lease outlasts.
    pub(super) async fn wait<T>(
        &self,
        mut check: impl FnMut(&mut State) -> Option<T>,
    ) -> Result<T, Unavailable> {
        let mut outcome = |state: &mut State| {
            check(state).map(Ok).or_else(|| {
                let is_hopeless = self.setup.store.is_superseded() || state.is_turned_away();
                is_hopeless.then_some(Err(Unavailable::Unreachable))
            })
        };
        let value = async {
            loop {
                if let Ok(value) = timeout(COMPLAINT, self.until(&mut outcome)).await {
                    return value;
                }
                tracing::warn!(
                    "an operation is still waiting for the steward, or the steward for the store"
                );
            }
        };
        self.await_patiently(pin!(value)).await?
    }

    pub(super) fn unpin(self: &Arc<Self>, request: u64) {
        self.with_state(|state| {
            if let Some(session) = &mut state.session {
                session.requests.remove(&request);
                self.answer_recalls(state);
            }
        });
    }

    pub(super) fn waiting(&self) -> Waiting<'_> {
        self.note_use(self.setup.host.now());
        let mut liveness = self.liveness.lock();
        liveness.begin_waiting();
        if liveness.may_be_dormant() {
            self.rearm.notify_one();
        }
        Waiting(self)
    }

    pub(super) fn note_use(&self, now: Moment) {
        if self.liveness.lock().note_use(now) {
            self.rearm.notify_one();
            self.quicken.notify_one();
        }
    }
}

impl State {
    /// Whether more changes may be made, as far as getting them stored goes.
    pub(super) fn has_room(&self) -> bool {
        self.writer.as_ref().is_none_or(|writer| writer.outbox.bytes() < UNDURABLE_BYTES_MAX)
            && self.is_in_touch()
            // A call reads again once its change has a second copy, and would then fail although it had taken effect.
            && self.session.as_ref().is_some_and(|session| session.valid_until - self.now > MOMENT)
    }

    /// Lets `pins` last for no more than `term` from now.
    fn shorten(&mut self, pins: &[Pin<'_>], term: Duration) {
        let Some(session) = &mut self.session else { return };
        for pin in pins {
            if let Some(request) = session.requests.get_mut(&pin.request) {
                request.pinned_until = request.pinned_until.min(self.now + term);
            }
        }
    }

    /// Asks for all of an operation's leases, those already held too: they may go meanwhile.
    ///
    /// But a grant often reveals the next key that is needed, as a name reveals its inode. If the
    /// name changes often, it would refer to another inode by the operation's next turn. So in that
    /// case the operation keeps its `pins` and asks only for the rest. Pins expire, which ends any
    /// deadlock that this causes.
    pub(super) fn ask_for(&mut self, mut leases: Vec<Lease>, pins: &[Pin<'_>]) -> Lack {
        let (Some(writer), Some(session)) = (&self.writer, &mut self.session) else {
            return Lack::ReadLease;
        };
        let lacks = |lease: &Lease| !session.holdings.covers(&lease.range, lease.mode);
        // A reservation counts as its pin, or it would queue behind the mounts that wait for that.
        let is_needed = |claim: &Claim| leases.iter().any(|it| overlap(&claim.needed, &it.range));
        let reserved = Vec::from_iter(session.requests.values().filter(|request| {
            request.is_reservation
                && self.now < request.pinned_until
                && request.claims.iter().any(is_needed)
                && leases.iter().any(lacks)
        }));
        let pinned = || {
            pins.iter()
                .filter_map(|pin| session.requests.get(&pin.request))
                .chain(reserved.iter().copied())
                .flat_map(|request| &request.claims)
        };
        // Two operations that each kept a shared lease pinned while asking to write the same key
        // would certainly deadlock.
        let upgrades = |lease: &Lease| {
            lacks(lease) && pinned().any(|claim| overlap(&claim.needed, &lease.range))
        };
        let continues =
            pinned().next().is_some() && pins.len() < PINS_MAX && !leases.iter().any(upgrades);
        if leases.iter().any(|lease| lease.mode == Mode::Exclusive && lacks(lease)) {
            self.asked_to_write_at = Some(self.now);
        }
        tracing::trace!(
            caller = ?CallerId::current(),
            lacking = ?Vec::from_iter(leases.iter().filter(|it| lacks(it))),
            "asking for leases"
        );
        if continues {
            leases.retain(lacks);
        }
        let fresh = writer.fresh_keys();
        let mut claim = |Lease { range: needed, mode }| {
            let wanted = match mode {
                _ if session.holdings.covers(&needed, mode) => needed.clone(),
                Mode::Exclusive if fresh.contains(&needed.start) => {
                    tracing::debug!("asking for this mount's fresh inode numbers");
                    // They are only wanted. By its turn the request could need the token of a file that has been
                    // made meanwhile, together with the attributes that its holder needs in order to commit.
                    fresh.clone()
                }
                _ => session.holdings.wish(self.now, &needed, mode),
            };
            Claim { needed, wanted, mode }
        };
        let claims: Vec<_> = leases.into_iter().map(&mut claim).collect();
        let turn = match (continues, pins.is_empty()) {
            (true, _) => Turn::Continuing,
            (false, false) => Turn::Again,
            (false, true) => Turn::First,
        };
        self.requests_made += 1;
        let (request, (granted, grant)) = (self.requests_made, oneshot::channel());
        session.sender.send_now(&ToSteward::Acquire { request, claims: claims.clone(), turn });
        session.requests.insert(
            request,
            Request {
                claims,
                granted: Some(granted),
                pinned_until: Moment::default(),
                is_reservation: false,
            },
        );
        Lack::Grant { request, granted: grant, continues }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.liveness.lock().end_waiting(self.0.setup.host.now());
    }
}

impl Drop for Pin<'_> {
    fn drop(&mut self) {
        self.shared.unpin(self.request);
    }
}
