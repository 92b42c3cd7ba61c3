//! One steward against a store in memory, with time jumping from one deadline to the next.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use tarn_format::{Epoch, Head, Ino, Key, Level, Levels, Manifest, VolumeId};
use tarn_host::Link;
use tarn_store::Version;

use super::job::{Job, Summoned};
use super::*;
use crate::election::enrol;
use crate::head::Swap;
use crate::lease::{self, Mode, Turn};
use crate::message::{Heartbeat, Join, Keep, Receiver, ToMount, ToSteward, split};
use crate::news::News;
use crate::timing::{DRIFT, GRACE, HICCUP, LEASE, READ_LEASE, TRIP};

const PREDECESSOR: WriterId = WriterId(1);
const HOST: WriterId = WriterId(2);
const PROMPT: WriterId = WriterId(3);
const LATE: WriterId = WriterId(4);
const BEGAN: Moment = Moment(LEASE);

struct Rig {
    steward: Steward,
    now: Moment,
    /// The number of each joined mount's link, and that mount's end of it.
    links: BTreeMap<WriterId, (u64, Receiver)>,
    /// The mounts that send no heartbeats.
    silent: Vec<WriterId>,
    is_store_down: bool,
    /// The answers that the store has yet to give.
    answers: Vec<Event>,
    sealed_at: BTreeMap<WriterId, Moment>,
    /// What the next mount to join speaks.
    levels: Levels,
    lag: Duration,
}

impl Rig {
    /// A steward that has just replaced one which had long been silent. Two mounts have joined it.
    fn taking_over() -> Self {
        Self::taking_over_from(|_, _| {})
    }

    fn taking_over_from(adjust: impl FnOnce(&mut Head, &mut Claim)) -> Self {
        let mut head = Head::new(VolumeId::default(), [0; 32], Manifest::default());
        for writer in [PREDECESSOR, HOST, PROMPT, LATE] {
            let taken = head.members.iter().map(|member| member.seat);
            head.members.push(enrol(writer, writer.to_string(), 0, taken).unwrap());
        }
        (head.epoch, head.revision) = (Epoch(2), 1);
        head.steward =
            Some(tarn_format::Steward { address: HOST.to_string(), writer: HOST, is_brisk: true });
        let mut claim = Claim {
            first_new_writer: None,
            succession: Succession::Silence(PREDECESSOR),
            inherited_read_lease: BEGAN,
            silent_since: Moment::default(),
            failed_handovers: 0,
            allowance: Duration::ZERO,
            is_first_successor: true,
            relieved: None,
            writer: Some(HOST),
        };
        adjust(&mut head, &mut claim);
        let current = Versioned { head, version: Version(String::new()) };
        let term = Term {
            current,
            sent: BEGAN,
            claim,
            shares_lane: false,
            deputy: Deputy::default(),
            memoirs: Memoirs::default(),
        };
        let (links, silent, answers, sealed_at) = Default::default();
        let steward = Steward::new(facts(BEGAN), term, 0);
        let mut rig = Self {
            steward,
            now: BEGAN,
            links,
            silent,
            is_store_down: false,
            answers,
            sealed_at,
            levels: Levels::SPOKEN,
            lag: Duration::ZERO,
        };
        rig.join(HOST);
        rig.join(PROMPT);
        rig
    }

    fn heartbeat(&self) -> Heartbeat {
        Heartbeat {
            sent: self.now.0,
            in_use: true,
            hears_steward: true,
            grants_settled: 0,
            is_starved: false,
            allowance_ms: None,
        }
    }

    fn join(&mut self, writer: WriterId) {
        self.join_with_leases(writer, Vec::new());
    }

    fn join_with_leases(&mut self, writer: WriterId, leases: Vec<lease::Lease>) {
        let (segments, offers, progress, lapse, resumption) = Default::default();
        let join = Join {
            writer: Some(writer),
            address: writer.to_string(),
            epoch: Epoch(2),
            number: self.steward.links_opened + 1,
            may_store: true,
            heartbeat: self.heartbeat(),
            segments,
            leases,
            offers,
            kept: Vec::new(),
            progress,
            lapse,
            resumption,
            read_leases_left: None,
            levels: self.levels,
            open: None,
            namespace: 0,
            doubted: None,
            first_writer: None,
            probed: None,
            memoirs: None,
        };
        let (ours, theirs) = Link::pair();
        let (sender, receiver) = split(theirs);
        self.handle(vec![Event::Applied(Applicant {
            join: Box::new(join),
            sender,
            receiver,
            is_host: writer == HOST,
        })]);
        self.links.insert(writer, (self.steward.links_opened, split(ours).1));
    }

    fn said(&self, writer: WriterId, message: ToSteward) -> Event {
        Event::Heard { writer, link: self.links[&writer].0, message: Some(message) }
    }

    fn ask_for_everything(&mut self, writer: WriterId) {
        let (needed, wanted) = (Key::everything(), Key::everything());
        let claims = vec![lease::Claim { needed, wanted, mode: Mode::Exclusive }];
        self.handle(vec![
            self.said(writer, ToSteward::Acquire { request: 1, claims, turn: Turn::First }),
        ]);
    }

    /// Whether `writer` has been granted anything since this was last asked.
    fn is_granted(&mut self, writer: WriterId) -> bool {
        let (_, receiver) = self.links.get_mut(&writer).unwrap();
        let messages = std::iter::from_fn(|| receiver.next().now_or_never().flatten());
        messages.filter(|message| matches!(message, ToMount::Grant { .. })).count() > 0
    }

    /// All have joined, and one announces a commit. Only that one and `LATE` have yet to answer.
    fn with_alert() -> Self {
        let mut rig = Self::taking_over();
        rig.join(PREDECESSOR);
        rig.join(LATE);
        rig.run(2 * READ_LEASE);
        let news = News { files: vec![Ino::ROOT], ..News::default() };
        rig.handle(vec![rig.said(PROMPT, ToSteward::Announce { sequence: 1, news })]);
        rig.run(TRIP);
        [HOST, PREDECESSOR].into_iter().for_each(|writer| rig.answer_alerts(writer));
        rig
    }

    fn messages(&mut self, writer: WriterId) -> Vec<ToMount> {
        let (_, receiver) = self.links.get_mut(&writer).unwrap();
        std::iter::from_fn(|| receiver.next().now_or_never().flatten()).collect()
    }

    fn answer_alerts(&mut self, writer: WriterId) {
        for message in self.messages(writer) {
            if let ToMount::Alert { round, .. } = message {
                self.handle(vec![self.said(writer, ToSteward::Heeded { round })]);
            }
        }
    }

    fn is_announced(&mut self) -> bool {
        self.messages(PROMPT).iter().any(|message| matches!(message, ToMount::Announced { .. }))
    }

    fn handle(&mut self, events: Vec<Event>) {
        self.steward.handle(Facts { lag: self.lag, ..facts(self.now) }, events).unwrap();
        while let Some(action) = self.steward.poll_action() {
            match action {
                Action::Start { job: Job::Swap { version, mut next }, .. } => {
                    next.revision += 1;
                    let current = Box::new(Versioned { head: *next, version });
                    self.answers.push(Event::Swapped(Swap::Won { current, sent: self.now }));
                }
                Action::Start { job: Job::SurveyLane { writer, .. }, .. } => {
                    self.answers.push(Event::LaneSurveyed { writer, slots: None });
                }
                Action::Start { job: Job::ReadLane { writer, .. }, .. } => {
                    self.sealed_at.insert(writer, self.now);
                    self.answers.push(Event::LaneRead { writer, slots: Ok(Vec::new()) });
                }
                _ => {}
            }
        }
    }

    fn run(&mut self, time: Duration) {
        let until = self.now + time;
        while self.now < until {
            self.now = self.steward.next_timeout().min(until);
            let speaking = self.links.keys().filter(|writer| !self.silent.contains(writer));
            let heartbeats =
                speaking.map(|it| self.said(*it, ToSteward::Heartbeat(self.heartbeat())));
            self.handle(heartbeats.collect());
            while !self.is_store_down && !self.answers.is_empty() {
                let answers = std::mem::take(&mut self.answers);
                self.handle(answers);
            }
        }
    }

    /// All have joined, and then one that holds every key falls silent.
    fn with_silent_holder() -> Self {
        let mut rig = Self::taking_over();
        rig.join(PREDECESSOR);
        rig.join(LATE);
        rig.ask_for_everything(LATE);
        rig.run(READ_LEASE);
        assert!(rig.is_granted(LATE));
        rig.silent.push(LATE);
        rig
    }
}

fn facts(now: Moment) -> Facts {
    Facts {
        now,
        clock: 1 + now.0.as_millis() as u64,
        is_cut_off_from_log: false,
        is_log_swamped: false,
        is_keeping: true,
        commit_tempo: 1,
        lag: Duration::ZERO,
    }
}

#[test]
fn a_mount_that_fell_silent_with_the_steward_does_not_cost_a_second_grace() {
    let mut rig = Rig::taking_over();
    rig.run(2 * GRACE);
    assert!((HICCUP..GRACE / 2).contains(&(rig.sealed_at[&LATE] - BEGAN)));
    assert!(rig.sealed_at[&PREDECESSOR] < rig.sealed_at[&LATE]);
}

#[test]
fn a_mount_that_has_answered_its_summons_has_the_full_grace_to_join() {
    let mut rig = Rig::taking_over();
    rig.handle(vec![Event::Summoned { writer: LATE, outcome: Summoned::Coming }]);
    rig.run(2 * GRACE);
    assert!(rig.sealed_at[&LATE] - BEGAN > GRACE);
}

#[test]
fn a_silent_holders_keys_move_once_it_is_sealed_and_its_read_lease_has_run_out() {
    let mut rig = Rig::with_silent_holder();
    let valid_until = rig.steward.peers[LATE].valid_until;
    rig.ask_for_everything(PROMPT);
    let asked_at = rig.now;
    while !rig.is_granted(PROMPT) {
        assert!(rig.now - asked_at < READ_LEASE + DRIFT + 4 * TRIP);
        rig.run(TRIP / 5);
    }
    assert!(rig.sealed_at[&LATE] - asked_at > GRACE && rig.now >= valid_until);
}

#[test]
fn nobody_is_sealed_while_its_answer_may_be_in_the_stewards_own_queue() {
    let mut rig = Rig::with_silent_holder();
    rig.lag = 2 * GRACE;
    rig.ask_for_everything(PROMPT);
    rig.run(2 * GRACE);
    assert_eq!(rig.sealed_at.len(), 0);
    rig.run(GRACE + HICCUP);
    assert!(rig.sealed_at.keys().eq([&LATE]));
}

#[test]
fn a_busy_steward_stays_while_its_own_mount_is_behind_but_still_takes_its_messages_in() {
    for is_stuck in [false, true] {
        let mut rig = Rig::taking_over();
        rig.join(PREDECESSOR);
        rig.join(LATE);
        rig.ask_for_everything(HOST);
        rig.run(READ_LEASE);
        rig.ask_for_everything(PROMPT);
        rig.silent.extend(is_stuck.then_some(HOST));
        for _ in 0..8 {
            rig.steward.traffic = super::traffic::Traffic::new(rig.now, true);
            rig.handle(Vec::from_iter(is_stuck.then(|| rig.said(HOST, ToSteward::Stuck))));
            rig.run(HICCUP);
        }
        assert_eq!(rig.steward.holds_others_up(), is_stuck);
    }
}

#[test]
fn the_head_passes_on_a_strays_read_lease_to_a_steward_that_seals_nobody() {
    let mut rig = Rig::taking_over_from(|head, claim| {
        (head.stray_read_lease, claim.inherited_read_lease) = (true, BEGAN + READ_LEASE);
    });
    rig.join(PREDECESSOR);
    rig.join(LATE);
    rig.ask_for_everything(PROMPT);
    rig.run(READ_LEASE - TRIP);
    assert!(!rig.is_granted(PROMPT) && rig.steward.renewal.head().stray_read_lease);
    rig.run(READ_LEASE);
    assert!(rig.is_granted(PROMPT) && !rig.steward.renewal.head().stray_read_lease);
    assert_eq!(rig.sealed_at.len(), 0);
}

#[test]
fn nobody_is_sealed_for_the_time_that_the_store_was_down() {
    // The fault comes at every point between two renewals.
    for trips in 0..16 {
        let mut rig = Rig::with_silent_holder();
        rig.run(trips * TRIP);
        rig.is_store_down = true;
        rig.ask_for_everything(PROMPT);
        rig.run(3 * LEASE);
        rig.is_store_down = false;
        rig.run(GRACE);
        assert_eq!(rig.sealed_at.len(), 0);
        rig.run(HICCUP);
        assert!(rig.sealed_at.keys().eq([&LATE]));
    }
}

#[test]
fn a_brief_cut_of_the_steward_does_not_count_towards_another_mounts_grace() {
    for trips in 0..16 {
        let mut rig = Rig::with_silent_holder();
        rig.run(trips * TRIP);
        rig.ask_for_everything(PROMPT);
        let asked_at = rig.now;
        rig.silent.extend([PREDECESSOR, PROMPT]);
        rig.run(2 * HICCUP - TRIP);
        rig.silent = vec![LATE];
        rig.run(2 * GRACE);
        assert!(rig.sealed_at[&LATE] - asked_at > GRACE + 3 * TRIP, "after {trips} trips");
    }
}

#[test]
fn the_wait_for_a_kernel_does_not_run_out_while_the_store_is_down() {
    let mut rig = Rig::with_alert();
    rig.is_store_down = true;
    rig.run(LEASE);
    rig.is_store_down = false;
    rig.run(GRACE);
    assert!(!rig.is_announced());
    rig.run(READ_LEASE);
    assert!(rig.is_announced());
}

#[test]
fn a_mount_that_joins_again_must_still_tell_its_kernel() {
    let mut rig = Rig::with_alert();
    rig.join(LATE);
    rig.run(TRIP);
    assert!(!rig.is_announced());
    rig.answer_alerts(LATE);
    assert!(rig.is_announced());
}

#[test]
fn a_mount_whose_welcome_is_put_off_is_asked_for_its_leases_afterwards() {
    let mut rig = Rig::with_silent_holder();
    rig.silent.clear();
    // No mount is welcomed before the head records it.
    rig.steward.peers[LATE].recorded_in = rig.steward.renewal.head().revision + 2;
    rig.join(LATE);
    let kept = lease::Lease { range: Key::everything(), mode: Mode::Exclusive };
    rig.steward.table.reset(rig.steward.peers[LATE].record.seat, &[kept]);
    rig.ask_for_everything(PROMPT);
    assert_eq!(rig.steward.peers[LATE].standing, Standing::Joined);
    rig.run(GRACE);
    assert!(rig.messages(LATE).iter().any(|message| matches!(message, ToMount::Recall { .. })));
}

#[test]
fn a_yielding_mount_outlasts_one_broken_link_but_cannot_keep_a_token_by_joining_again() {
    let mut rig = Rig::with_silent_holder();
    rig.silent.clear();
    rig.ask_for_everything(PROMPT);
    for joins in 0..3 {
        let mut recalls = Vec::new();
        for _ in 0..20 {
            recalls.extend(rig.messages(LATE).into_iter().filter_map(|message| match message {
                ToMount::Recall { recall, .. } => Some(recall),
                _ => None,
            }));
            let yielding = recalls.iter().map(|&recall| ToSteward::Yielding { recall });
            rig.handle(yielding.map(|message| rig.said(LATE, message)).collect());
            rig.run(2 * TRIP);
        }
        assert_eq!(rig.sealed_at.contains_key(&LATE), joins == 2, "after {joins} joins");
        if joins < 2 {
            let kept = lease::Lease { range: Key::everything(), mode: Mode::Exclusive };
            rig.join_with_leases(LATE, vec![kept]);
        }
    }
}

#[test]
fn the_level_rises_only_on_command_and_once_every_member_speaks_it() {
    let (today, next) = (Levels::SPOKEN.lowest, Level(Levels::SPOKEN.highest.0 + 1));
    let raise = |rig: &mut Rig, level| {
        rig.handle(vec![rig.said(PROMPT, ToSteward::RaiseLevel(level))]);
        rig.run(READ_LEASE);
        rig.steward.renewal.head().level
    };
    let mut rig = Rig::with_silent_holder();
    rig.levels.highest = next;
    [PREDECESSOR, HOST, PROMPT].into_iter().for_each(|writer| rig.join(writer));
    assert_eq!(raise(&mut rig, next), today);
    rig.ask_for_everything(PROMPT);
    rig.run(3 * READ_LEASE);
    assert_eq!(rig.steward.peers[LATE].standing, Standing::Suspended);
    assert_eq!(raise(&mut rig, next), today);

    rig.steward.peers[LATE].record.levels = rig.levels;
    rig.run(READ_LEASE);
    assert_eq!(rig.steward.renewal.head().level, today);
    assert_eq!(rig.steward.renewal.head().member(HOST).unwrap().levels, rig.levels);
    assert_eq!(raise(&mut rig, next), next);
    assert_eq!(raise(&mut rig, today), next);

    rig.levels = Levels::SPOKEN;
    rig.join(PREDECESSOR);
    assert!(matches!(rig.messages(PREDECESSOR)[..], [ToMount::UnspokenLevel(it)] if it == next));
}

#[test]
fn a_silent_mount_is_not_sealed_ahead_of_a_copy_that_its_link_has_answered() {
    let mut rig = Rig::taking_over();
    rig.join(PREDECESSOR);
    rig.join(LATE);
    rig.run(READ_LEASE);
    let receipts = rig.steward.peers[LATE].link.as_ref().unwrap().receipts.clone();
    assert!(receipts.note_queued());
    rig.silent.push(LATE);
    rig.handle(vec![rig.said(PROMPT, ToSteward::Suspect(LATE))]);
    rig.run(2 * GRACE);
    assert!(!rig.sealed_at.contains_key(&LATE));
    assert!(!receipts.note_queued(), "further answers could put the seal off for ever");

    let copy = ToSteward::Keep(Keep { batches: Vec::new(), receipt: None });
    rig.handle(vec![rig.said(LATE, copy), rig.said(PROMPT, ToSteward::Suspect(LATE))]);
    rig.run(2 * GRACE);
    assert!(rig.sealed_at.contains_key(&LATE), "nobody relies on the copy that was not answered");
}
