//! One election against a head in memory, with time jumping from one deadline to the next.

use tarn_format::{Manifest, VolumeId};
use tarn_store::Version;

use super::*;
use crate::timing::DRIFT;

const ME: WriterId = WriterId(2);

struct Rig {
    election: Election,
    facts: Facts,
    head: Head,
    is_store_down: bool,
    /// When the steward renews next, if it is alive.
    renews_at: Option<Moment>,
}

impl Rig {
    /// A busy mount whose steward has just stopped answering it.
    fn unserved() -> Self {
        let mut head = Head::new(VolumeId::default(), [0; 32], Manifest::default());
        for (writer, address) in [(WriterId(1), "steward"), (ME, "me")] {
            let taken = head.members.iter().map(|member| member.seat);
            head.members.push(enrol(writer, address.into(), 0, taken).unwrap());
        }
        head.steward =
            Some(Steward { address: "steward".into(), writer: WriterId(1), is_brisk: true });
        let now = Moment(LEASE);
        let identity = Some(Identity { writer: ME, is_suspended: false, suspensions: 0 });
        let facts = Facts { now, identity, in_use_since: Some(now), ..Facts::default() };
        let election = Election::new("me".into(), true, now);
        Self { election, facts, head, is_store_down: false, renews_at: None }
    }

    /// Runs until the election does more than read and dial, or `time` is up.
    fn run(&mut self, time: Duration) -> Option<Action> {
        let until = self.facts.now + time;
        while self.facts.now < until {
            self.election.handle(&self.facts, Event::Tick);
            while let Some(action) = self.election.poll_action() {
                match action {
                    Action::ReadHead { .. } => self.read(),
                    Action::Dial(_) => {}
                    action => return Some(action),
                }
            }
            self.facts.now = self.election.next_timeout()?;
        }
        None
    }

    fn read(&mut self) {
        self.facts.now = self.facts.now + TRIP;
        if self.renews_at.is_some_and(|at| at <= self.facts.now) {
            (self.head.revision, self.renews_at) =
                (self.head.revision + 1, Some(self.facts.now + RENEWAL));
        }
        let version = Version(self.head.revision.to_string());
        let current = Box::new(Versioned { head: self.head.clone(), version });
        let answer = match self.is_store_down {
            true => Answer::Unreadable(MountError::StoreUnreachable(String::new())),
            false => Answer::Head { current, age: None, identity: self.facts.identity },
        };
        self.election.handle(&self.facts, Event::Answered { answer, pause: EXCHANGE / 2 });
    }

    /// How long it takes to make a claim.
    fn time_to_claim(&mut self) -> (Duration, Claim, Box<Versioned>) {
        let began = self.facts.now;
        let Some(Action::Claim { claim, current }) = self.run(LEASE) else { panic!("no claim") };
        (self.facts.now - began, claim, current)
    }
}

#[test]
fn a_still_head_is_claimed_before_its_read_lease_has_run_out() {
    let (waited, claim, current) = Rig::unserved().time_to_claim();
    assert!((PATIENCE..READ_LEASE).contains(&waited), "{waited:?}");
    assert_eq!(claim.succession, Succession::Silence(WriterId(1)));
    assert!(claim.inherited_read_lease > Moment(LEASE) + READ_LEASE);
    assert_eq!((current.head.epoch, current.head.steward.unwrap().writer), (Epoch(1), ME));
}

#[test]
fn a_steward_that_renews_is_never_replaced() {
    let mut rig = Rig::unserved();
    rig.renews_at = Some(rig.facts.now);
    assert!(rig.run(2 * LEASE).is_none());
}

#[test]
fn silence_counts_only_while_the_store_answers() {
    let mut rig = Rig::unserved();
    assert!(rig.run(PATIENCE / 2).is_none());
    rig.is_store_down = true;
    assert!(rig.run(100 * LEASE).is_none());
    rig.is_store_down = false;
    assert!(rig.time_to_claim().0 >= PATIENCE - EXCHANGE);
}

#[test]
fn a_mount_that_could_not_hold_the_office_lets_the_others_go_first() {
    let mut rig = Rig::unserved();
    let (_, claim, current) = rig.time_to_claim();
    let answer = Answer::Won { claim, current, sent: rig.facts.now };
    rig.election.handle(&rig.facts, Event::Answered { answer, pause: Duration::ZERO });
    assert!(matches!(rig.election.poll_action(), Some(Action::TakeOffice { .. })));
    assert_eq!(rig.election.next_timeout(), None);

    rig.election.handle(&rig.facts, Event::TermEnded(Epoch(1)));
    assert!(matches!(rig.election.poll_action(), Some(Action::LeaveOffice)));
    rig.head.epoch = Epoch(2);
    assert!(rig.time_to_claim().0 >= PATIENCE + READ_LEASE);
}

#[test]
fn the_head_tells_a_mount_whether_it_may_resume() {
    let mut rig = Rig::unserved();
    rig.head.members[1].end = Some(LaneEnd { last_slot: 0, sealed: true });
    assert!(matches!(rig.run(LEASE), Some(Action::Suspend(ME))));
    rig.head.members.pop();
    assert!(matches!(rig.run(LEASE), Some(Action::Expire(ME))));
}

#[test]
fn a_successor_waits_out_the_longest_read_lease_unless_its_predecessor_has_said_otherwise() {
    for (told_in, read_lease) in
        [(None, READ_LEASE_MAX), (Some(0), READ_LEASE_MAX), (Some(1), READ_LEASE)]
    {
        let mut rig = Rig::unserved();
        rig.head.epoch = Epoch(1);
        rig.facts.read_lease_max = told_in.map(|epoch| (Epoch(epoch), READ_LEASE));
        let first_read = rig.facts.now + TRIP;
        assert_eq!(rig.time_to_claim().1.inherited_read_lease, first_read + read_lease + DRIFT);
    }
    assert_eq!(READ_LEASE_MAX, Duration::from_secs(2));
}

#[test]
fn a_mount_that_finds_the_fast_log_slow_lets_the_others_go_first() {
    let mut rig = Rig::unserved();
    rig.facts.is_log_swamped = true;
    assert!(rig.time_to_claim().0 >= PATIENCE + READ_LEASE);
}

#[test]
fn a_command_lets_the_steward_renew_a_head_that_an_outage_has_made_old() {
    let Rig { mut election, head, facts: Facts { now, .. }, .. } = Rig::unserved();
    let current = Box::new(Versioned { head, version: Version(String::new()) });
    for (watched, claims) in [(Duration::ZERO, false), (PATIENCE, false), (READ_LEASE, true)] {
        let facts =
            Facts { now: now + watched, is_mounting: true, is_errand: true, ..Facts::default() };
        let answer =
            Answer::Head { current: current.clone(), age: Some(2 * LEASE), identity: None };
        election.handle(&facts, Event::Answered { answer, pause: Duration::ZERO });
        election.handle(&facts, Event::LinkEnded { was_refused: true, has_died: true });
        let mut actions = std::iter::from_fn(|| election.poll_action());
        assert_eq!(actions.any(|action| matches!(action, Action::Claim { .. })), claims);
    }
}

#[test]
fn a_successor_that_is_paused_before_its_swap_waits_for_the_mounts_that_may_be_polling() {
    for (pause, waits) in [(TRIP, false), (DESERTION, true)] {
        let mut rig = Rig::unserved();
        rig.facts.answered_at = rig.facts.now;
        let (_, claim, current) = rig.time_to_claim();
        let answer = Answer::Won { claim, current, sent: rig.facts.now };
        rig.facts.now = rig.facts.now + pause;
        rig.election.handle(&rig.facts, Event::Answered { answer, pause: Duration::ZERO });
        let Some(Action::TakeOffice { claim, .. }) = rig.election.poll_action() else { panic!() };
        assert_eq!(claim.first_new_writer.is_some(), waits);
    }
}

#[test]
fn a_read_only_mount_whose_polling_is_cut_short_polls_once_more() {
    let mut rig = Rig::unserved();
    (rig.election.may_store, rig.renews_at) = (false, Some(rig.facts.now));
    rig.election.handle(&rig.facts, Event::Connected);
    assert!(matches!(rig.run(LEASE), Some(Action::BeginPolling(..))));
    for polls in [true, false] {
        rig.election.handle(&Facts { is_served: true, ..rig.facts.clone() }, Event::Tick);
        assert_eq!(matches!(rig.run(RESPITE), Some(Action::BeginPolling(..))), polls);
    }
}
