//! Which mount is the steward: one state machine, which does no I/O and has no clock.
//!
//! ```text
//!              not served                    grounds, or named as successor
//!  Following ─────────────► Watching ──────────────────────────────────────► Claiming
//!      ▲ ◄───────────────── ▲  │  ▲ ◄─────────────────────────────────────────  │
//!      │      served        │  └──┘ reads the head, and       swap lost         │ swap won
//!      │                    │       dials whoever it names                      ▼
//!      │                    └──────────────────────────────────────────────── InOffice
//!      └────────────────────────── term over ──────────────────────────────────┘
//! ```
//!
//! A mount is *served* while its steward answers its heartbeats and keeps renewing the head.
//!
//! Taking over too early is always safe, though it may needlessly suspend a live writer. So the
//! rules here only avoid disruption. Safety comes from the compare-and-swap of the head, and from
//! waiting out the read leases that were given before it. When a term ends is the steward's
//! decision (`steward/quorum_check.rs`, `steward/handover.rs`).

mod events;
mod majority;
#[cfg(test)]
mod tests;
mod watch;

use std::collections::VecDeque;
use std::time::Duration;

use tarn_format::{Epoch, Head, LaneEnd, Levels, Member, Seat, Steward, WriterId};
use tarn_host::Moment;

pub(crate) use self::events::{Action, Answer, Claim, Event, Facts, Identity, Succession};
use self::majority::Majority;
use self::watch::Watch;
use crate::MountError;
use crate::head::Versioned;
use crate::message::Whereabouts;
use crate::timing::{
    COMPLAINT, DESERTION, EXCHANGE, GRACE, HEARTBEAT, HICCUP, HOST_GRACE, IDLE_RENEWAL, LEASE,
    LINGER, PATIENCE, READ_LEASE, READ_LEASE_MAX, RENEWAL, RESPITE, SLOW_REQUEST, TRIP,
    WELCOME_DEADLINE, drift_over, recovery_allowance,
};

/// One mount's part in choosing a steward.
///
/// Call [`Self::handle`] with each event, and with [`Event::Tick`] at [`Self::next_timeout`] or when
/// the mount may have stopped being served. Then carry out all that [`Self::poll_action`] returns.
pub(crate) struct Election {
    address: String,
    may_store: bool,
    phase: Phase,
    /// The link to a steward that this mount has, or is opening.
    link: Option<Link>,
    /// The last link that it opened to another mount, for as long as it has heard of no later steward.
    last_dialled: Option<Link>,
    is_reading: bool,
    asked_at: Moment,
    /// How long the last read of the head took, or was waited for.
    read_took: Duration,
    read_at: Moment,
    next_read_at: Moment,
    /// A mount that has been steward no longer hastens to replace one that seems to have crashed. Otherwise two
    /// newcomers that each take the other for dead would depose each other without end.
    has_held_office: bool,
    /// After a term that ended almost at once, or for which it was unfit, this mount lets the others take over
    /// first until this time.
    reluctant_until: Moment,
    /// A claim before this time relieves a steward that has said that it is unfit.
    relieves_until: Moment,
    /// How many links in a row have fallen silent after their welcome. If that keeps happening, this
    /// mount is probably stuck itself, and would depose each healthy steward in turn.
    silent_links: u32,
    /// The last term that this mount has heard of, and how many have begun since it was welcomed in one.
    terms: (Epoch, u32),
    /// As in the last [`Claim`] that won.
    failed_handovers: u32,
    /// After this time, the head that was last claimed may have stood for [`DESERTION`].
    deserted_after: Moment,
    /// If a steward that is too slow to welcome this mount ends its polling before this time, it polls once more.
    repolls_until: Moment,
    /// The last revision of the head at which this mount would have polled, had the volume allowed that.
    barred_at: Option<u64>,
    majority: Majority,
    actions: VecDeque<Action>,
}

enum Phase {
    /// A steward is serving this mount, or the mount needs none. In this phase it never reads the
    /// head.
    Following,
    Watching(Box<Watch>),
    /// This mount has sent a swap of the head that would make it the steward.
    Claiming(Box<Watch>),
    InOffice {
        epoch: Epoch,
        since: Moment,
    },
}

#[derive(Clone)]
struct Link {
    steward: Whereabouts,
    began: Moment,
}

impl Election {
    pub(crate) fn new(address: String, may_store: bool, now: Moment) -> Self {
        Self {
            address,
            may_store,
            phase: Phase::Following,
            link: None,
            last_dialled: None,
            is_reading: false,
            asked_at: now,
            read_took: Duration::ZERO,
            read_at: now,
            next_read_at: now,
            has_held_office: false,
            reluctant_until: Moment::default(),
            relieves_until: Moment::default(),
            silent_links: 0,
            terms: Default::default(),
            failed_handovers: 0,
            deserted_after: now,
            repolls_until: now,
            barred_at: None,
            majority: Majority::default(),
            actions: VecDeque::new(),
        }
    }

    /// Forgets all but where the steward was, since the mount will wake as a newcomer.
    pub(crate) fn fall_asleep(&mut self, now: Moment) {
        let last_dialled = self.last_dialled.take();
        *self = Self { last_dialled, ..Self::new(self.address.clone(), self.may_store, now) };
    }

    /// The mount's machine may have been given another address.
    pub(crate) fn set_address(&mut self, address: String) {
        self.address = address;
    }

    pub(crate) fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub(crate) fn next_timeout(&self) -> Option<Moment> {
        self.next_read().into_iter().chain(self.next_redial().map(|(at, _)| at)).min()
    }

    fn next_read(&self) -> Option<Moment> {
        (matches!(self.phase, Phase::Watching(_)) && !self.is_reading).then_some(self.next_read_at)
    }

    /// A mount that cannot read the head tries its last steward, which may be counting its absence against it.
    fn next_redial(&self) -> Option<(Moment, &Whereabouts)> {
        let is_blind = matches!(&self.phase, Phase::Watching(watch) if watch.is_store_failing());
        let last = self.last_dialled.as_ref().filter(|_| is_blind && self.link.is_none())?;
        Some((last.began + RESPITE, &last.steward))
    }

    pub(crate) fn handle(&mut self, facts: &Facts, event: Event) {
        let has_left = facts.is_leaving && facts.identity.is_none();
        let needs_steward = !facts.is_served && !has_left;
        if self.link.as_ref().is_some_and(|link| facts.answered_at > link.began + HEARTBEAT) {
            self.silent_links = 0;
        }
        let terms = self.terms.1 + u32::from(facts.epoch > self.terms.0);
        self.terms = (facts.epoch, if facts.heard_at.is_some() { 0 } else { terms });
        match &self.phase {
            Phase::Following if needs_steward => self.begin_watching(facts.now),
            Phase::Watching(_) if !needs_steward => self.phase = Phase::Following,
            _ => {}
        }
        self.last_dialled.take_if(|last| last.steward.epoch < facts.epoch);
        match event {
            Event::Tick if self.next_read().is_some_and(|at| at <= facts.now) => {
                (self.is_reading, self.asked_at) = (true, facts.now);
                // A read that times out shows an outage. But the store may merely be slow.
                let patience = if self.read_took < SLOW_REQUEST { GRACE } else { COMPLAINT };
                self.actions.push_back(Action::ReadHead { patience });
            }
            Event::Tick => {
                if let Some((_, steward)) = self.next_redial().filter(|(at, _)| *at <= facts.now) {
                    self.dial(facts.now, steward.clone());
                }
            }
            Event::Answered { answer, pause } => self.handle_answer(facts, answer, pause),
            Event::Called(steward) => {
                if steward.epoch >= facts.epoch && !has_left && !self.is_linked_to(facts, &steward)
                {
                    if let Some(epoch) = self.leave_office(facts.now) {
                        tracing::info!(%epoch, "no longer the steward: its successor has called");
                    }
                    self.dial(facts.now, steward);
                }
            }
            Event::Named(current) => {
                let heard = facts.revision.filter(|it| it.0 == current.head.revision);
                let seen = heard.map_or(facts.now, |(_, heard_at)| heard_at);
                self.claim(facts, current, seen, Succession::Vacancy)
            }
            Event::Connected => self.watch().into_iter().for_each(|it| it.note_connection(facts)),
            Event::Knocked => {
                let may_wait = self.may_store && facts.outwaits_stalls;
                self.watch().into_iter().for_each(|it| it.note_knock(may_wait))
            }
            Event::Counted(epoch, count) => self.majority.note_count(facts.now, epoch, count),
            Event::StewardDied => self.next_read_at = facts.now,
            Event::LinkEnded { was_refused, has_died } => {
                self.handle_link_end(facts, was_refused, has_died)
            }
            Event::StewardIsUnfit => match self.phase {
                Phase::InOffice { .. } => self.reluctant_until = facts.now + LEASE,
                _ => self.relieves_until = facts.now + LEASE / 2,
            },
            Event::TermEnded(ended) => {
                if matches!(self.phase, Phase::InOffice { epoch, .. } if epoch == ended) {
                    self.leave_office(facts.now);
                }
            }
            Event::Failed(error) => self.fail(facts.now, error),
            Event::Restart => {
                if let Some(epoch) = self.leave_office(facts.now) {
                    tracing::info!(%epoch, "no longer the steward: its own mount must join again");
                }
                (self.link, self.is_reading, self.next_read_at) = (None, false, facts.now);
                self.end_claim();
                self.actions.extend([Action::Cancel, Action::Disconnect]);
            }
        }
    }

    fn handle_answer(&mut self, facts: &Facts, answer: Answer, pause: Duration) {
        let now = facts.now;
        if self.is_reading && !matches!(self.phase, Phase::Claiming(_)) {
            self.read_took = now - self.asked_at;
        }
        self.end_claim();
        (self.is_reading, self.read_at, self.next_read_at) = (false, now, now + pause);
        match (answer, &mut self.phase) {
            (Answer::Won { mut claim, current, sent }, _) if current.head.epoch >= facts.epoch => {
                // The claimant may have been paused before its swap.
                if now > self.deserted_after && current.head.may_have_unknown_readers() {
                    claim.first_new_writer.get_or_insert(current.head.next_writer);
                }
                let epoch = current.head.epoch;
                (self.phase, self.has_held_office) = (Phase::InOffice { epoch, since: now }, true);
                self.failed_handovers = claim.failed_handovers;
                let steward = Whereabouts { epoch, address: self.address.clone() };
                self.link = Some(Link { steward, began: now });
                self.actions.push_back(Action::TakeOffice { claim, current, sent });
            }
            (Answer::Refused(why), _) => self.fail(now, MountError::HeadUnwritable(why)),
            (Answer::Unreadable(error), Phase::Watching(watch)) => {
                self.last_dialled.take_if(|_| error.is_lasting());
                watch.note_failure(&error)
            }
            (Answer::Head { current, age, identity }, Phase::Watching(watch))
                if !facts.is_served =>
            {
                let ending = ending(&current.head, identity.filter(|_| identity == facts.identity));
                watch.note_head(facts, *current, age);
                match ending {
                    Some(action) => self.actions.push_back(action),
                    None => self.consider(facts),
                }
            }
            _ => {}
        }
    }

    /// Acts on the head that has just been read.
    fn consider(&mut self, facts: &Facts) {
        let Phase::Watching(watch) = &self.phase else { return };
        let Some(current) = watch.current().cloned() else { return };
        let (now, head) = (facts.now, &current.head);
        if facts.is_served {
            return;
        }
        let is_reluctant = now < self.reluctant_until
            || self.silent_links >= 2
            || facts.is_log_swamped
            || facts.is_stuck
            || watch.is_cut_off(facts);
        let reluctance = if is_reluctant { READ_LEASE } else { Duration::ZERO };
        // The steward's swaps may be as slow as this mount's reads.
        let slowness = if self.read_took < SLOW_REQUEST { Duration::ZERO } else { self.read_took };
        let allowance = watch.allowance(facts, self.terms.1);
        let grounds = watch.grounds(facts, &self.address, reluctance + 2 * slowness, allowance);
        let outcast = facts
            .identity
            .filter(|it| it.is_suspended && self.may_store && watch.is_shut_out(facts, allowance));
        if let Some(others) = outcast.and_then(|it| self.majority.whom_to_ask(now, head, it.writer))
        {
            self.actions.push_back(Action::Count(head.epoch, others));
        }
        let outnumbered = head
            .steward
            .as_ref()
            .filter(|_| outcast.is_some() && self.majority.outnumbers(now, head));
        let grounds = grounds.or(outnumbered.map(|it| Succession::Silence(it.writer)));
        let steward = (head.steward.as_ref())
            .map(|steward| Whereabouts { epoch: head.epoch, address: steward.address.clone() });
        let is_unattended = steward.is_none()
            || (grounds.is_some() && watch.nobody_took_over(facts))
            || watch.steward_gives_no_read_lease(facts)
            || watch.welcome_is_overdue(facts)
            || now < self.repolls_until;
        let wants_to_poll = !self.may_store && is_unattended;
        let may_poll = head.no_polling.is_none() || facts.is_head_fixed;
        if wants_to_poll
            && !may_poll
            && self.barred_at.replace(head.revision) != Some(head.revision)
        {
            self.actions.push_back(Action::ForgoPolling);
        }
        match (grounds, steward) {
            _ if wants_to_poll && may_poll => {
                (self.link, self.next_read_at) = (None, now);
                self.repolls_until =
                    if watch.welcome_is_overdue(facts) { now + HICCUP } else { now };
                let wait = DESERTION.saturating_sub(watch.stood(now));
                let is_silent =
                    current.head.steward.is_some() && !watch.steward_gives_no_read_lease(facts);
                let pages_from = if is_silent { now + wait } else { now };
                self.actions.push_back(Action::BeginPolling(Box::new(current.head), pages_from));
            }
            (Some(succession), _) if self.may_store && !facts.is_cut_off_from_log => {
                self.claim(facts, Box::new(current), watch.first_seen(), succession)
            }
            (None, Some(steward))
                if facts.is_mounting && !facts.has_woken && watch.steward_is_unreachable(now) =>
            {
                self.fail(now, MountError::StewardUnreachable(steward.address))
            }
            // The steward is on another machine, and this mount would only reach itself.
            (_, Some(steward)) if facts.is_mounting && steward.address == self.address => {}
            (_, Some(steward)) if self.should_dial(facts, &steward) => {
                self.silent_links += u32::from(facts.heard_at.is_some());
                self.dial(now, steward)
            }
            _ => {}
        }
    }

    fn handle_link_end(&mut self, facts: &Facts, was_refused: bool, has_died: bool) {
        let Some(ended) = self.link.take() else { return };
        // A steward cannot do without its own mount's link.
        self.leave_office(facts.now);
        self.actions.push_back(Action::Disconnect);
        self.watch().into_iter().for_each(|it| it.note_failed_call(ended.steward.epoch));
        if !was_refused {
            return self.next_read_at = self.read_at + TRIP;
        }
        self.next_read_at = self.next_read_at.min(self.read_at + EXCHANGE);
        self.watch().into_iter().for_each(|it| it.note_refusal(ended.steward.epoch));
        // Only a newcomer that programs are waiting for acts on what its machine shows. For a running mount haste would
        // gain little, since without the sentinel's word writes must wait out the old read leases anyway.
        if let Phase::Watching(watch) = &self.phase
            && has_died
            && facts.is_mounting
            && !facts.is_errand
            && self.may_store
            && !self.has_held_office
            && let Some(current) = watch.may_have_crashed(ended.steward.epoch)
            && current.head.has_steward_in(facts.namespace)
        {
            self.claim(facts, Box::new(current.clone()), watch.first_seen(), Succession::Crash);
        }
    }

    /// Sets out to replace the head that is `current`, which was first seen at `seen`.
    fn claim(&mut self, facts: &Facts, mut current: Box<Versioned>, seen: Moment, why: Succession) {
        let watch = match std::mem::replace(&mut self.phase, Phase::Following) {
            Phase::Watching(watch) | Phase::Claiming(watch) => watch,
            _ => Box::new(Watch::new(facts.now)),
        };
        let head = &mut current.head;
        // A steward that answers has replaced the head within an idle renewal. Its swap takes time too.
        self.deserted_after = facts.answered_at + (DESERTION - IDLE_RENEWAL - RESPITE);
        let may_be_deserted = head.steward.is_none() || facts.identity.is_none();
        let first_new_writer =
            (may_be_deserted && head.may_have_unknown_readers()).then_some(head.next_writer);
        let writer = facts.identity.map(|it| it.writer).or_else(|| {
            let taken = head.members.iter().map(|member| member.seat);
            head.members.push(enrol(
                head.next_writer,
                self.address.clone(),
                facts.namespace,
                taken,
            )?);
            head.next_writer.0 += 1;
            head.members.last().map(|member| member.writer)
        });
        let told = facts.read_lease_max.filter(|(epoch, _)| *epoch == head.epoch);
        let read_lease = told.map_or(READ_LEASE_MAX, |(_, longest)| longest);
        // The new head says the same, in case this mount is replaced before those read leases end.
        let read_lease = read_lease.max(head.long_read_lease());
        let predecessor = head.steward.as_ref().map(|steward| steward.writer);
        let replaces_itself = predecessor.is_some() && predecessor == writer;
        let undoes_handover = facts.is_leaving && replaces_itself;
        head.epoch.0 += 1;
        head.steward = Some(Steward {
            address: self.address.clone(),
            writer: writer.unwrap_or_default(),
            is_brisk: true,
        });
        let claim = Claim {
            succession: why,
            // If the swap wins, no renewal has followed the one that was seen.
            inherited_read_lease: seen + read_lease + drift_over(read_lease),
            silent_since: watch.began().min(facts.answered_at + HEARTBEAT).max(facts.awake_since),
            failed_handovers: if undoes_handover { self.failed_handovers + 1 } else { 0 },
            is_first_successor: told.is_some(),
            allowance: recovery_allowance(head.members.len(), self.terms.1 + 1),
            relieved: predecessor.filter(|_| facts.now < self.relieves_until),
            writer,
            first_new_writer,
        };
        self.phase = Phase::Claiming(watch);
        self.actions.push_back(Action::Claim { claim, current });
    }

    fn end_claim(&mut self) {
        self.phase = match std::mem::replace(&mut self.phase, Phase::Following) {
            Phase::Claiming(watch) => Phase::Watching(watch),
            other => other,
        };
    }

    /// Returns the epoch of the term that this has ended, if there was one.
    fn leave_office(&mut self, now: Moment) -> Option<Epoch> {
        let Phase::InOffice { epoch, since } = self.phase else { return None };
        if now - since < 2 * LINGER {
            self.reluctant_until = now + LEASE;
        }
        self.begin_watching(now);
        self.actions.push_back(Action::LeaveOffice);
        Some(epoch)
    }

    fn begin_watching(&mut self, now: Moment) {
        self.phase = Phase::Watching(Box::new(Watch::new(now)));
    }

    fn watch(&mut self) -> Option<&mut Watch> {
        match &mut self.phase {
            Phase::Watching(watch) | Phase::Claiming(watch) => Some(watch),
            _ => None,
        }
    }

    /// A steward that leaves names its successor, but another mount may win that epoch instead.
    fn is_linked_to(&self, facts: &Facts, steward: &Whereabouts) -> bool {
        let is_settled = matches!(self.phase, Phase::InOffice { .. }) || facts.heard_at.is_some();
        self.link.as_ref().is_some_and(|Link { steward: linked, .. }| {
            linked.epoch > steward.epoch
                || (linked.epoch == steward.epoch
                    && (is_settled || linked.address == steward.address))
        })
    }

    fn should_dial(&self, facts: &Facts, steward: &Whereabouts) -> bool {
        let is_stuck = |link: &Link| match facts.heard_at {
            // A new link would excuse a stuck mount from all that it has been asked, so that each of many
            // would hold the others up in its turn.
            Some(heard_at) if facts.is_stuck => facts.now - heard_at > HOST_GRACE + facts.allowance,
            Some(heard_at) => facts.now - heard_at > PATIENCE + facts.allowance,
            None => facts.now - link.began > WELCOME_DEADLINE,
        };
        steward.epoch >= facts.epoch
            && (!self.is_linked_to(facts, steward) || self.link.as_ref().is_some_and(is_stuck))
    }

    fn dial(&mut self, now: Moment, steward: Whereabouts) {
        self.link = Some(Link { steward: steward.clone(), began: now });
        self.last_dialled = self.link.clone();
        self.next_read_at = now + EXCHANGE;
        self.actions.push_back(Action::Dial(steward));
    }

    fn fail(&mut self, now: Moment, error: MountError) {
        self.next_read_at = now + RENEWAL;
        self.actions.push_back(Action::Fail(error));
    }
}

/// What to do if `head` shows that the lane of the writer with `identity` has ended.
fn ending(head: &Head, identity: Option<Identity>) -> Option<Action> {
    let Identity { writer, is_suspended, .. } = identity?;
    match head.member(writer).map(|member| member.end) {
        Some(None) => None,
        Some(Some(LaneEnd { sealed: true, .. })) => {
            (!is_suspended).then_some(Action::Suspend(writer))
        }
        _ => Some(Action::Expire(writer)),
    }
}

/// A new writer's entry, if a seat is free.
pub(crate) fn enrol(
    writer: WriterId,
    address: String,
    namespace: u64,
    taken: impl Iterator<Item = Seat>,
) -> Option<Member> {
    let taken = std::collections::BTreeSet::from_iter(taken);
    let seat = (0..Seat::COUNT).map(Seat).find(|seat| !taken.contains(seat))?;
    Some(Member {
        writer,
        seat,
        address,
        checkpointed_slot: 0,
        checkpointed_sequence: 0,
        end: None,
        levels: Levels::SPOKEN,
        is_read_only: false,
        namespace: Some(namespace),
    })
}
