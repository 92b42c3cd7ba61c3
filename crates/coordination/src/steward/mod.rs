//! The steward: the one mount that hands out leases, relays commits and owns the head.
//!
//! It runs nobody's operations and holds nothing that a successor cannot rebuild. A [`Steward`] has no
//! clock, store or tasks of its own. Events and the time go in. Out come messages, queued on its links,
//! the [`job`]s that it wants done, and its next deadline. The [`driver`] supplies the rest.
//!
//! Its state is in parts, each of which owns its fields and knows nothing of the steward:
//!
//! | Concern | The parts |
//! | --- | --- |
//! | The term | [`renewal`] of the head, with [`long_read_leases`] on a slow store or a [`quiet`] volume, the [`quorum_check`], its [`fitness`], the [`recovery`] that begins it and the [`handover`] that ends it |
//! | Members | [`peers`], each a [`peer`] with its [`outgoing`] messages, the [`holders`] of nameless files, the [`strays`] of earlier terms, and the [`unknown_readers`] of a volume that was paused |
//! | Leases | the [`table`], its [`contention`], and what suspended writers have [`vacated`] |
//! | The log | the [`ledger`] with its [`omissions`], the [`keeping`] of second copies with their [`receipts`] and [`forwarding`], [`offers`], [`rounds`] of news, and the [`traffic`] that decides whether a lane is shared |
//! | The index | [`chores`] |
//!
//! The steward's own methods are the steps that involve several parts. [`relay`] is its everyday work, [`selection`] decides who hears of it, and
//! [`authority`] and [`retirement`] keep and end its term, and [`rescue`] saves what it can of one that cannot begin.
//! [`membership`] moves each writer through
//! [`admission`], [`eviction`], [`expelling`], [`suspension`] and [`resumption`], and leaves the next steward a [`testimony`] and [`memoirs`].
//! The members decide how far the volume's [`level`] can rise.

mod admission;
mod authority;
mod chores;
mod contention;
mod driver;
mod eviction;
mod expelling;
mod fitness;
mod forwarding;
mod handover;
mod holders;
mod job;
mod keeping;
mod ledger;
mod level;
mod long_read_leases;
mod membership;
mod memoirs;
mod offers;
mod omissions;
mod outgoing;
mod peer;
mod peers;
mod previews;
mod quiet;
mod quorum_check;
mod receipts;
mod recovery;
mod relay;
mod renewal;
mod rescue;
mod resumption;
mod retirement;
mod rounds;
mod seats;
mod selection;
mod status;
mod strays;
mod suspension;
mod table;
mod testimony;
#[cfg(test)]
mod tests;
mod traffic;
mod unknown_readers;
mod vacated;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tarn_format::{Expulsion, Level, Millis, WriterId};
use tarn_host::Moment;

use self::chores::{Chores, Context};
pub(crate) use self::driver::{Signs, StewardHandle};
use self::fitness::Fitness;
use self::handover::Handover;
use self::holders::Holders;
use self::job::{Action, Actions};
pub(crate) use self::job::{Applicant, Event};
use self::ledger::{Gap, Ledger};
pub(crate) use self::memoirs::Memoirs;
use self::offers::{Dependencies, Offers};
use self::peer::{Demand, Peer, Standing};
use self::peers::Peers;
use self::quiet::Quiet;
use self::quorum_check::QuorumCheck;
use self::recovery::Recovery;
use self::renewal::Renewal;
use self::retirement::Retirement;
use self::rounds::Rounds;
use self::status::Evictions;
use self::strays::Strays;
use self::table::LeaseTable;
use self::traffic::Traffic;
use self::unknown_readers::{PollingSetting, UnknownReaders};
use crate::debt::Debt;
use crate::election::{Claim, Succession};
use crate::head::Versioned;
use crate::keeper::Deputy;
use crate::message::ToSteward;
use crate::status::StatusReply;
use crate::timing;

/// How a mount came to be steward.
pub(crate) struct Term {
    /// The head that names this mount as steward.
    pub(crate) current: Versioned,
    /// When this mount sent the swap that wrote that head.
    pub(crate) sent: Moment,
    pub(crate) claim: Claim,
    /// Whether the last steward was running a shared lane.
    pub(crate) shares_lane: bool,
    pub(crate) deputy: Deputy,
    pub(crate) memoirs: Memoirs,
}

/// What the steward must know of its machine.
#[derive(Clone, Copy)]
struct Facts {
    now: Moment,
    /// The store's time, by which points are dated.
    clock: Millis,
    is_cut_off_from_log: bool,
    is_log_swamped: bool,
    /// False once its daemon is about to be replaced. It then answers for no more copies.
    is_keeping: bool,
    /// How many times as often commits may be sent as to an ordinary bucket.
    commit_tempo: u32,
    /// For how long the events that are still in its queue may have been waiting.
    lag: Duration,
}

/// Why a term ended.
#[derive(Debug, thiserror::Error)]
enum End {
    #[error("another mount has taken over")]
    Deposed,
    #[error("its mount is leaving")]
    Retired,
    #[error("the store refused: {0}")]
    Refused(String),
    #[error(transparent)]
    Gap(#[from] Gap),
}

/// Call [`Self::handle`] when there are events, and at [`Self::next_timeout`]. Then carry out all that
/// [`Self::poll_action`] returns.
struct Steward {
    now: Moment,
    clock: Millis,
    is_cut_off_from_log: bool,
    is_log_swamped: bool,
    is_keeping: bool,
    commit_tempo: u32,
    actions: Actions,
    wakes_at: Moment,
    /// When it last did all that was due, and not only passed leases and news.
    reviewed_at: Moment,
    /// When the last pause ended that was long enough for a mount to give up on this steward.
    stalled_until: Moment,

    renewal: Renewal,
    quiet: Quiet,
    quorum_check: QuorumCheck,
    fitness: Fitness,
    succession: Succession,
    /// Present until every lane of the last epoch is accounted for.
    recovery: Option<Recovery>,
    inherited_read_lease: Moment,
    /// The revision of the head that this term's first replaced.
    replaced_revision: u64,
    strays: Strays,
    /// Whether the roster that was last sent said that there may be strays.
    has_strays: bool,
    /// Mounts come and go in crowds, and each roster costs the square of their number. So one tells of all.
    has_new_roster: bool,
    unknown_readers: UnknownReaders,
    polling: PollingSetting,
    retirement: Option<Retirement>,
    handover: Handover,

    peers: Peers,
    /// Newcomers that wait for a seat.
    lobby: VecDeque<Applicant>,
    /// When a newcomer was last told that there is none.
    turned_away_at: Option<Moment>,
    next_writer: WriterId,
    /// The volume's level, as the next head will have it.
    level: Level,
    /// What the other mounts have said for [`tarn_format::Head::probed`] and [`tarn_format::Head::unanswered_at`].
    probed: BTreeSet<u64>,
    unanswered_at: Option<Millis>,
    /// As the next head will have them.
    expulsions: Vec<Expulsion>,
    links_opened: u64,
    evictions: Evictions,
    holders: Holders,

    table: LeaseTable,
    memoirs: Memoirs,
    ledger: Ledger,
    offers: Offers,
    deputy: Deputy,
    /// The numbers of the links that its own mount's copies go to, with the deputy's first.
    copy_links: Vec<u64>,
    appointments: u64,
    /// Which offers the deputy has been sent with other mounts' copies.
    forwarded_offers: Dependencies,
    rounds: Rounds,
    traffic: Traffic,
    /// Present once a mount has said that the volume's requests are capped.
    debt: Option<Debt>,
    chores: Chores,
}

impl Steward {
    fn new(facts: Facts, term: Term, luck: u64) -> Self {
        let Facts {
            now, clock, is_cut_off_from_log, is_log_swamped, is_keeping, commit_tempo, ..
        } = facts;
        let Term { current, sent, claim, shares_lane, deputy, memoirs } = term;
        let mut steward = Self {
            now,
            clock,
            is_cut_off_from_log,
            is_log_swamped,
            is_keeping,
            commit_tempo,
            actions: Actions::default(),
            wakes_at: now,
            reviewed_at: now,
            stalled_until: Moment::default(),
            quiet: Quiet::new(now),
            quorum_check: QuorumCheck::default(),
            fitness: Fitness::new(now, claim),
            succession: claim.succession,
            recovery: Some(Recovery::new(now, claim, current.head.next_writer)),
            inherited_read_lease: claim.inherited_read_lease,
            replaced_revision: current.head.revision.saturating_sub(1),
            strays: Strays::new(claim.inherited_read_lease, current.head.stray_read_lease),
            has_strays: false,
            has_new_roster: false,
            unknown_readers: UnknownReaders::new(now, claim),
            polling: PollingSetting::new(current.head.no_polling),
            retirement: None,
            handover: Handover::new(claim, luck),
            peers: Peers::new(claim.writer),
            lobby: VecDeque::new(),
            turned_away_at: None,
            next_writer: current.head.next_writer,
            level: current.head.level,
            probed: BTreeSet::new(),
            unanswered_at: None,
            expulsions: current.head.expulsions.clone().unwrap_or_default(),
            links_opened: 0,
            evictions: Evictions::default(),
            holders: Holders::default(),
            table: LeaseTable::default(),
            ledger: Ledger::default(),
            offers: Offers::default(),
            deputy,
            memoirs,
            copy_links: Vec::new(),
            appointments: 0,
            forwarded_offers: Dependencies::default(),
            rounds: Rounds::default(),
            traffic: Traffic::new(now, shares_lane),
            debt: None,
            chores: Chores::new(now, &current.head, claim),
            renewal: Renewal::new(current, sent, now),
        };
        steward.begin_recovery();
        steward
    }

    /// Takes in `events`, and does whatever has become due. An error ends the term.
    fn handle(&mut self, facts: Facts, events: impl IntoIterator<Item = Event>) -> Result<(), End> {
        Facts {
            now: self.now,
            clock: self.clock,
            is_cut_off_from_log: self.is_cut_off_from_log,
            is_log_swamped: self.is_log_swamped,
            is_keeping: self.is_keeping,
            commit_tempo: self.commit_tempo,
            lag: self.renewal.lag,
        } = facts;
        if self.now - self.wakes_at > timing::HICCUP {
            // This process was paused, so the silence of that time must not count against the other
            // mounts.
            self.renewal.woke(self.now);
        }
        if (self.now - self.wakes_at).max(facts.lag) > timing::TRIP || self.table.has_backlog() {
            self.fitness.note_distraction(self.now);
        }
        // The pause may have begun with the longest nap of `next_check`.
        if self.now - self.wakes_at + timing::HICCUP / 2 > timing::PATIENCE {
            self.stalled_until = self.now;
        }
        let (mut are_all_copies, mut are_all_routine) = (None, true);
        for event in events {
            are_all_routine &= event.is_routine();
            *are_all_copies.get_or_insert(true) &= event.is_about_copies();
            self.handle_event(event)?;
        }
        // One comes for every change on every mount, and none makes anything due.
        if are_all_copies == Some(true) && self.now < self.wakes_at {
            return Ok(());
        }
        // A review looks at every mount, which a busy steward cannot afford for each message.
        let review_at = self.reviewed_at + self.review_interval();
        if are_all_routine && self.is_busy() && self.is_settled() && self.now < review_at {
            self.pass_leases();
            self.advance_rounds();
            self.wakes_at = self.next_round_at().unwrap_or(review_at).min(review_at);
        } else {
            self.reviewed_at = self.now;
            self.advance()?;
            let is_new = self.appoint_deputy();
            self.advance_forwarding(is_new);
            self.advance_selection();
            self.advance_previews();
            self.peers.flush_deferred(self.now);
            self.wakes_at = self.next_check();
        }
        if self.has_leases_to_pass() {
            self.wakes_at = self.now;
        }
        Ok(())
    }

    fn is_busy(&self) -> bool {
        self.traffic.shares_lane()
    }

    /// Whether the term is neither beginning nor ending.
    fn is_settled(&self) -> bool {
        self.recovery.is_none() && self.retirement.is_none() && !self.handover.has_successor()
    }

    fn review_interval(&self) -> Duration {
        (timing::REVIEW_PER_MOUNT * self.peers.len() as u32).min(timing::ROUND)
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop()
    }

    fn next_timeout(&self) -> Moment {
        self.wakes_at
    }

    fn handle_event(&mut self, event: Event) -> Result<(), End> {
        match event {
            Event::Applied(applicant) => self.handle_applicant(applicant)?,
            Event::IsAtRest(asker) => _ = asker.send(self.is_at_rest()),
            Event::Copies(asker) => _ = asker.send(self.copies()),
            Event::Status(caller) => caller.send(&self.status()),
            Event::Unstored(caller) => caller.send(&self.has_unstored()),
            Event::Checkpoint(segments, caller) => {
                self.chores.requests.add(self.now, segments, caller)
            }
            Event::Heard { writer, link, message } => {
                if self.peers.get(writer).is_some_and(|peer| peer.is_on_link(link)) {
                    match message {
                        Some(message) => self.hear(writer, message)?,
                        None => self.handle_disconnection(writer),
                    }
                }
            }
            Event::Died(writer) => self.handle_death(writer),
            Event::Summoned { writer, outcome } => self.handle_summoned(writer, outcome),
            Event::LaneSurveyed { writer, slots } => self.handle_lane_surveyed(writer, slots),
            Event::LaneRead { writer, slots } => self.handle_lane_read(writer, slots)?,
            Event::Swapped(swap) => self.handle_swapped(swap)?,
            Event::Looked(epoch) => self.handle_look(epoch)?,
            Event::Chore(finished) => {
                self.with_chores(|chores, context| chores.finish(finished, context))
            }
            Event::Deleted(spared) => {
                self.with_chores(|chores, context| chores.finish_deletion(spared, context))
            }
            Event::HintSaved(hint) => self.handle_hint_saved(hint),
        }
        Ok(())
    }

    /// Takes from `message` what it shows of its sender and its link, before acting on it.
    fn hear(&mut self, writer: WriterId, message: ToSteward) -> Result<(), End> {
        self.peers.note_heard(self.now, writer);
        self.quiet.hear(self.now, &message);
        let peer = &mut self.peers[writer];
        match message {
            // Its sender may not be hearing this steward, so this is no support in a quorum check.
            ToSteward::AwaitingWelcome => _ = peer.demands.remove(&Demand::SignOfLife),
            ToSteward::Stuck => (peer.is_stuck, peer.heard_at) = (true, self.now),
            ToSteward::Heartbeat(heartbeat) => {
                peer.is_stuck = false;
                self.fitness.note_heartbeat(self.now, peer, heartbeat);
            }
            ToSteward::Willing { took } => self.fitness.note_willing(self.now, writer, took),
            _ => {}
        }
        match message {
            ToSteward::AwaitingWelcome | ToSteward::Stuck => Ok(()),
            message => self.handle_message(writer, message),
        }
    }

    fn advance(&mut self) -> Result<(), End> {
        self.renewal.allow(self.peers.allowance());
        self.broadcast_new_roster();
        if self.handover.has_successor() {
            self.advance_leases();
            self.advance_rounds();
            let epoch = self.renewal.head().epoch;
            let is_over = self.handover.finish(self.now, &mut self.peers, epoch);
            return if is_over { Err(End::Retired) } else { Ok(()) };
        }
        self.advance_quorum_check();
        if self.retirement.is_none() {
            self.fitness.advance(self.now, &mut self.peers, &self.renewal, self.is_log_swamped);
        }
        if !self.is_closing_volume() {
            self.advance_membership()?;
            self.broadcast_new_roster();
            if self.recovery.is_none() {
                self.advance_leases();
                self.advance_rounds();
                self.traffic.advance(self.now, &mut self.peers);
                self.with_chores(Chores::advance);
            } else {
                self.advance_rescue()?;
            }
        }
        // Nothing is deleted while a deposed predecessor may still be reading lanes for mounts that
        // believe it to be the steward.
        if self.recovery.is_none() && !self.strays.may_answer(self.now) {
            self.chores.garbage.advance(self.now, self.renewal.head(), &mut self.actions);
        }
        self.advance_retirement()?;
        // A steward that cannot reach the fast log gives way. A nominee accepts only if it can
        // reach the log itself, so if the log is down for everybody, the steward stays.
        let must_give_way =
            self.fitness.is_unfit() || self.holds_others_up() || self.is_cut_off_from_log;
        if must_give_way && !self.handover.has_successor() {
            self.give_way();
        } else if self.retirement.is_none() {
            handover::forget_candidacies(&mut self.peers);
        }
        // This comes last, since on a slow route a renewal is due as soon as the last has ended, and would
        // leave no moment in which to name a successor.
        if !self.handover.has_successor() {
            self.advance_renewal();
        }
        Ok(())
    }

    /// Until when the steward may sleep if no event comes. The estimate is coarse, since calling
    /// `advance` too often is cheap.
    fn next_check(&self) -> Moment {
        let unsettled = |peer: &Peer| peer.standing != Standing::Present && !peer.holds_nothing();
        if let Some(at) = self.next_round_at().filter(|_| self.serves_requests()) {
            at.max(self.now)
        } else if self.retirement.is_some()
            || self.strays.may_answer(self.now)
            || self.peers.iter().any(unsettled)
        {
            self.now + timing::ROUND
        } else if self.wants_authority() {
            self.now + timing::TRIP
        } else {
            self.now + timing::HICCUP / 2
        }
    }

    fn status(&self) -> StatusReply {
        StatusReply {
            epoch: self.renewal.head().epoch,
            mounts: status::describe_mounts(self.now, &self.peers, &self.table),
            sealed: self.evictions.describe(self.now),
        }
    }

    /// Lends the chores the other parts that they use.
    fn with_chores<T>(&mut self, act: impl FnOnce(&mut Chores, &mut Context) -> T) -> T {
        let mut context = Context {
            now: self.now,
            clock: self.clock,
            retiring_since: self.retirement.as_ref().map(|retirement| retirement.began),
            peers: &mut self.peers,
            ledger: &mut self.ledger,
            offers: &mut self.offers,
            renewal: &mut self.renewal,
            actions: &mut self.actions,
        };
        act(&mut self.chores, &mut context)
    }
}
