//! Hand-made histories. Most tests tell one story twice: with a right answer and with a wrong one.

mod deferred;
mod flags;
mod logs;
mod runs;
mod unsaved;
mod variety;

use super::Promise::{self, *};
use crate::history::content::{Origin, Stretch};
use crate::history::{
    Action, Appending, Commit, EntryKind, Event, Fault, FaultKind, History, Inspection, Lock, Mode,
    OperationId, Outcome, SECOND, SURVEYOR, SessionId, Subject,
};

const SIZE: u64 = 64;
const OVERWRITE: Action =
    Action::Overwrite { slot: 0, size: SIZE, commit: Commit::Close, closing_dups: false };
const APPEND: Action =
    Action::Append { size: SIZE, commit: Commit::Fsync, style: Appending::Plain };
const REPLACE: Action = Action::Replace { size: SIZE, commit: Commit::Bare };
const CREATE: Action = Action::Create { kind: EntryKind::File, commit: Commit::Close };

/// Each operation takes a second, and starts a second after the last unless `rewind` is used.
#[derive(Default)]
struct Story {
    events: Vec<Event>,
    seconds: i64,
}

impl Story {
    /// Node 0 is mounted in this mode.
    fn new(mode: Mode) -> Self {
        let mut story = Self::default();
        for node in [0, 1, 2, SURVEYOR] {
            story.done(node, "", Action::Mount(if node == 0 { mode } else { Mode::default() }));
        }
        story
    }

    fn add(&mut self, node: u32, path: &str, action: Action, outcome: Outcome) -> OperationId {
        let id = OperationId::new(SessionId { node, number: 0 }, self.events.len() as u64 + 1);
        self.events.push(Event::Began { id, at: self.seconds * SECOND, path: path.into(), action });
        self.events.push(Event::Ended { id, at: (self.seconds + 1) * SECOND, outcome });
        self.seconds += 2;
        id
    }

    fn done(&mut self, node: u32, path: &str, action: Action) -> OperationId {
        self.add(node, path, action, Outcome::Done)
    }

    fn failed(&mut self, node: u32, path: &str, action: Action) -> OperationId {
        self.add(node, path, action, Outcome::Failed("EIO".into()))
    }

    fn read(&mut self, node: u32, path: &str, pieces: &[Stretch]) {
        self.add(node, path, Action::READ, Outcome::Contents(pieces.into()));
    }

    fn list(&mut self, node: u32, path: &str, names: &[&str]) {
        let names = names.iter().map(|name| (*name).into()).collect();
        self.add(node, path, Action::List, Outcome::Names(names));
    }

    fn stat(&mut self, node: u32, path: &str, size: u64, modified_ns: u64) {
        self.add(node, path, Action::STAT, Outcome::Attributes { size, modified_ns, links: 1 });
    }

    /// The story goes on from the fault's end.
    fn fault(&mut self, kind: FaultKind, node: u32, seconds: i64) {
        let began = self.seconds * SECOND;
        let (label, ended) = (String::new(), began + seconds * SECOND);
        let fault = Fault { kind, label, nodes: vec![node], began, in_force: began, ended };
        self.events.push(Event::Fault(fault));
        self.seconds += seconds + 1;
    }

    fn rewind(&mut self, seconds: i64) {
        self.seconds -= seconds;
    }

    fn broken(self, skew_seconds: i64) -> Vec<Promise> {
        self.verdict(skew_seconds).broken()
    }

    fn verdict(mut self, skew_seconds: i64) -> super::Verdict {
        self.seconds += 100;
        for node in [0, 1, 2, SURVEYOR] {
            // An unmount that succeeded would answer for everything.
            self.add(node, "", Action::Unmount, Outcome::Unfinished);
        }
        super::judge(&History::from_events(self.events, skew_seconds * SECOND).unwrap())
    }
}

/// Tells the story with `wrong` false, when it must pass, and true, when it must break `promises`.
#[track_caller]
fn assert_breaks(promises: &[Promise], tell: impl Fn(&mut Story, bool)) {
    assert_breaks_in(|_| Mode::default(), promises, tell);
}

#[track_caller]
fn assert_breaks_in(
    mode: impl Fn(bool) -> Mode,
    promises: &[Promise],
    tell: impl Fn(&mut Story, bool),
) {
    for (wrong, expected) in [(false, &[][..]), (true, promises)] {
        let mut story = Story::new(mode(wrong));
        tell(&mut story, wrong);
        assert_eq!(story.broken(0), expected, "wrong: {wrong}");
    }
}

fn part(id: OperationId, from: u64, until: u64) -> Stretch {
    Stretch { origin: Origin::Write(id, from), length: until - from }
}

fn whole(id: OperationId) -> Stretch {
    part(id, 0, SIZE)
}

#[test]
fn a_faults_price_counts_operators_and_the_calls_of_the_mounts_that_it_spared() {
    let mut story = Story::new(Mode::default());
    for (node, seconds) in [(0, 9), (1, 3)] {
        story.fault(FaultKind::Pause, 0, 10);
        story.rewind(10);
        story.done(node, "f", OVERWRITE);
        if let Some(Event::Ended { at, .. }) = story.events.last_mut() {
            *at += (seconds - 1) * SECOND;
        }
        story.seconds += 20;
    }
    story.fault(FaultKind::Nuisance, 0, 0);
    if let Some(Event::Fault(fault)) = story.events.last_mut() {
        fault.label = Fault::REJOIN.into();
    }
    let verdict = story.verdict(0);
    assert_eq!(verdict.operators_actions_per_fault, 0.5);
    assert_eq!(verdict.longest_healthy_call_seconds, 3.0);
}

#[test]
fn a_closed_write_outlives_its_mount() {
    assert_breaks(&[Durable, Visible], |story, wrong| {
        let (old, new) = (story.done(0, "f", OVERWRITE), story.done(0, "f", OVERWRITE));
        story.fault(FaultKind::Kill, 0, 0);
        story.read(1, "f", &[whole(if wrong { old } else { new })]);
    });
}

#[test]
fn the_survey_must_find_a_confirmed_file() {
    assert_breaks(&[Durable, Visible], |story, wrong| {
        story.done(0, "a/b/f", OVERWRITE);
        story.list(SURVEYOR, "", if wrong { &[] } else { &["a"] });
    });
}

#[test]
fn a_bare_rename_may_be_lost_only_to_a_fault() {
    assert_breaks(&[Visible], |story, wrong| {
        let (old, _) = (story.done(0, "f", REPLACE), story.done(0, "f", REPLACE));
        story.fault(if wrong { FaultKind::Nuisance } else { FaultKind::Kill }, 0, 0);
        story.read(1, "f", &[whole(old)]);
    });
}

#[test]
fn a_stalled_mounts_rename_is_owed_once_any_later_close_has_returned() {
    assert_breaks(&[Visible], |story, wrong| {
        let old = story.done(0, "f", REPLACE);
        story.done(0, "g", OVERWRITE);
        story.done(0, "f", REPLACE);
        story.fault(FaultKind::Stall, 0, 5);
        // The close that began first returns last.
        story.done(0, "slow", OVERWRITE);
        let Some(Event::Ended { at, .. }) = story.events.last_mut() else { unreachable!() };
        *at += 20 * SECOND;
        if wrong {
            story.done(0, "quick", OVERWRITE);
        }
        story.read(1, "f", &[whole(old)]);
    });
}

#[test]
fn only_a_concurrent_read_may_miss_a_write() {
    assert_breaks(&[Visible], |story, wrong| {
        let (old, _) = (story.done(0, "f", OVERWRITE), story.done(0, "f", OVERWRITE));
        story.rewind(if wrong { 0 } else { 2 });
        story.read(1, "f", &[whole(old)]);
    });
}

#[test]
fn a_stale_read_within_the_clock_skew_is_not_provable() {
    let mut story = Story::new(Mode::default());
    let (old, _) = (story.done(0, "f", OVERWRITE), story.done(0, "f", OVERWRITE));
    story.read(1, "f", &[whole(old)]);
    assert_eq!(story.broken(2), []);
}

#[test]
fn a_failed_write_may_land_late_but_not_twice() {
    assert_breaks(&[Visible], |story, wrong| {
        story.fault(FaultKind::Cut, 0, 1);
        let late = story.failed(0, "f", OVERWRITE);
        if wrong {
            story.read(1, "f", &[whole(late)]);
        }
        story.done(1, "f", OVERWRITE);
        story.read(2, "f", &[whole(late)]);
    });
}

#[test]
fn a_replaced_file_is_never_absent_or_partial() {
    assert_breaks(&[Visible], |story, wrong| {
        let id = story.done(0, "f", REPLACE);
        let outcome = if wrong { Outcome::Absent } else { Outcome::Contents(vec![whole(id)]) };
        story.add(1, "f", Action::READ, outcome);
    });
    assert_breaks(&[Intact], |story, wrong| {
        let id = story.done(0, "f", REPLACE);
        story.read(1, "f", &[part(id, 0, if wrong { 32 } else { SIZE })]);
    });
}

#[test]
fn a_renamed_file_is_never_in_both_places_or_in_neither() {
    for (first, second, names) in [("b", "a", &["t"][..]), ("a", "b", &[])] {
        assert_breaks(&[Visible], |story, wrong| {
            story.done(0, "a/t", CREATE);
            // The rename never returns, so only its atomicity is in question.
            let rename = Action::Move { to: "b/t".into(), commit: Commit::Bare };
            story.add(0, "a/t", rename, Outcome::Unfinished);
            story.list(1, if wrong { first } else { second }, names);
            story.list(1, if wrong { second } else { first }, names);
        });
    }
}

#[test]
fn an_mtime_is_as_fresh_as_data() {
    assert_breaks(&[Visible], |story, wrong| {
        let stamp = Action::Stamp { commit: Commit::Fsync };
        let (old, new) = (story.done(0, "f", stamp.clone()), story.done(1, "f", stamp));
        story.stat(2, "f", 0, if wrong { old.0 } else { new.0 });
    });
}

#[test]
fn bytes_come_from_the_same_file() {
    assert_breaks(&[Intact], |story, wrong| {
        let (ours, theirs) = (story.done(0, "f", OVERWRITE), story.done(0, "g", OVERWRITE));
        story.read(1, "f", &[whole(if wrong { theirs } else { ours })]);
    });
}

#[test]
fn zeros_and_garbage_do_not_pass_for_data() {
    for origin in [Origin::Zeros, Origin::Garbage] {
        assert_breaks(&[Visible, Intact], |story, wrong| {
            let id = story.done(0, "f", OVERWRITE);
            story.read(1, "f", &[if wrong { Stretch { origin, length: SIZE } } else { whole(id) }]);
        });
    }
}

#[test]
fn an_unsynced_write_vanishes_whole_or_not_at_all() {
    assert_breaks(&[Intact], |story, wrong| {
        let old = story.done(0, "f", OVERWRITE);
        story.fault(FaultKind::Kill, 0, 0);
        let torn = story.failed(0, "f", OVERWRITE);
        let mixture = [part(torn, 0, 32), part(old, 32, SIZE)];
        story.read(1, "f", &mixture);
        let landed = [whole(torn)];
        story.read(1, "f", if wrong { &mixture } else { &landed });
    });
}

#[test]
fn a_zombie_cannot_fsync_even_a_clean_file() {
    assert_breaks(&[Fenced], |story, wrong| {
        story.done(0, "probe", Action::Probe);
        story.fault(FaultKind::Pause, 0, if wrong { 40 } else { 5 });
        story.done(0, "probe", Action::Probe);
    });
}

#[test]
fn an_fsync_that_returns_as_a_pause_begins_is_no_zombies() {
    assert_breaks(&[Fenced], |story, wrong| {
        story.done(0, "probe", Action::Probe);
        story.fault(FaultKind::Pause, 0, 40);
        story.rewind(if wrong { 39 } else { 40 });
        story.done(0, "probe", Action::Probe);
    });
}

#[test]
fn a_mount_that_was_not_writing_outlives_any_pause() {
    assert_breaks(&[Undisturbed], |story, wrong| {
        story.done(if wrong { 1 } else { 0 }, "f", OVERWRITE);
        story.fault(FaultKind::Pause, 0, 40);
        story.seconds += 10;
        story.failed(0, "probe", Action::Probe);
    });
}

#[test]
fn a_stall_without_conflicts_excuses_no_error() {
    assert_breaks(&[Undisturbed], |story, wrong| {
        story.fault(if wrong { FaultKind::Stall } else { FaultKind::Pause }, 0, 20);
        story.failed(0, "f", OVERWRITE);
    });
}

#[test]
fn a_pause_that_a_mount_has_come_through_excuses_no_later_stall() {
    assert_breaks(&[Undisturbed], |story, wrong| {
        story.fault(FaultKind::Pause, 0, 20);
        if !wrong {
            story.failed(0, "f", OVERWRITE);
        }
        story.seconds += 20;
        story.fault(FaultKind::Stall, 0, 20);
        story.failed(0, "f", OVERWRITE);
    });
}

#[test]
fn a_short_pause_of_one_mount_undoes_nothing_that_has_returned() {
    assert_breaks(&[Visible], |story, wrong| {
        let old = story.done(0, "f", REPLACE);
        story.seconds += 10;
        story.done(0, "f", REPLACE);
        story.fault(FaultKind::Pause, 0, 20);
        if !wrong {
            story.rewind(21);
            story.fault(FaultKind::Pause, 1, 20);
        }
        story.seconds += 10;
        story.read(2, "f", &[whole(old)]);
    });
}

#[test]
fn a_short_pause_of_one_mount_does_not_lapse_it() {
    assert_breaks(&[Undisturbed], |story, wrong| {
        story.fault(if wrong { FaultKind::Pause } else { FaultKind::Cut }, 0, 20);
        story.failed(0, "probe", Action::Probe);
    });
}

#[test]
fn nothing_is_confirmed_while_the_store_is_down() {
    assert_breaks(&[NoDivergence], |story, wrong| {
        story.fault(FaultKind::Outage, 0, 10);
        story.rewind(if wrong { 6 } else { 0 });
        story.done(1, "f", OVERWRITE);
    });
}

#[test]
fn a_mount_that_is_cut_off_fails_rather_than_lies() {
    assert_breaks(&[Visible, NoDivergence], |story, wrong| {
        let old = story.done(0, "f", OVERWRITE);
        story.fault(FaultKind::Cut, 1, 20);
        story.rewind(15);
        story.done(0, "f", OVERWRITE);
        let outcome =
            if wrong { Outcome::Contents(vec![whole(old)]) } else { Outcome::Failed("EIO".into()) };
        story.add(1, "f", Action::READ, outcome);
    });
}

#[test]
fn an_exclusive_create_has_one_winner() {
    assert_breaks(&[Exclusive], |story, wrong| {
        story.done(0, "d/f", Action::Claim { size: SIZE });
        story.rewind(2);
        story.add(
            1,
            "d/f",
            Action::Claim { size: SIZE },
            if wrong { Outcome::Done } else { Outcome::Exists },
        );
    });
}

#[test]
fn a_lock_holder_sees_what_the_last_one_wrote() {
    assert_breaks(&[Exclusive], |story, wrong| {
        let update = Action::Update {
            slot: 0,
            size: SIZE,
            lock: Lock::Flock,
            mapped: false,
            commit: Commit::Fsync,
        };
        let first = story.add(0, "f", update.clone(), Outcome::Contents(vec![]));
        story.rewind(2);
        story.add(
            1,
            "f",
            update,
            Outcome::Contents(if wrong { vec![] } else { vec![whole(first)] }),
        );
    });
}

#[test]
fn a_log_holds_each_record_once_whole_and_in_order() {
    type Flaw = fn(OperationId, OperationId) -> Vec<Stretch>;
    let flaws: [(&[Promise], Flaw); 4] = [
        (&[Visible, Appends], |_, second| vec![whole(second)]),
        (&[Intact, Appends], |first, second| vec![whole(second), whole(first)]),
        (&[Intact, Appends], |first, second| vec![whole(first), whole(second), whole(second)]),
        (&[Intact, Appends], |first, second| vec![whole(first), part(second, 0, 32)]),
    ];
    for (promises, flaw) in flaws {
        assert_breaks(promises, |story, wrong| {
            let (first, second) = (story.done(0, "log", APPEND), story.done(1, "log", APPEND));
            let right = vec![whole(first), whole(second)];
            story.read(2, "log", &if wrong { flaw(first, second) } else { right });
        });
    }
}

#[test]
fn a_size_counts_every_confirmed_append() {
    assert_breaks(&[Visible], |story, wrong| {
        story.done(0, "log", APPEND);
        story.stat(1, "log", if wrong { 0 } else { SIZE }, 0);
    });
}

#[test]
fn a_listing_shows_each_name_once() {
    for (promises, names) in [(&[Visible, Directories][..], &[][..]), (&[Directories], &["f", "f"])]
    {
        assert_breaks(promises, |story, wrong| {
            story.done(0, "d/f", CREATE);
            story.list(1, "d", if wrong { names } else { &["f"] });
        });
    }
}

#[test]
fn a_removed_name_stays_removed() {
    assert_breaks(&[Visible], |story, wrong| {
        story.done(0, "d/f", CREATE);
        story.done(0, "d/f", Action::Remove { kind: EntryKind::File, commit: Commit::Bare });
        story.add(1, "d/f", CREATE, if wrong { Outcome::Exists } else { Outcome::Done });
    });
}

#[test]
fn a_closed_create_moves_its_directorys_mtime() {
    assert_breaks(&[Visible, Directories], |story, wrong| {
        story.stat(1, "d", 0, 7);
        story.done(0, "d/f", CREATE);
        story.stat(1, "d", 0, if wrong { 7 } else { 3 });
    });
}

#[test]
fn a_death_excuses_errors_only_on_its_own_mount() {
    assert_breaks(&[Undisturbed], |story, wrong| {
        story.fault(FaultKind::Kill, 0, 0);
        story.failed(u32::from(wrong), "f", OVERWRITE);
    });
}

#[test]
fn a_mount_must_outlive_a_brief_pause() {
    assert_breaks(&[Undisturbed], |story, wrong| {
        story.fault(FaultKind::Pause, 0, if wrong { 1 } else { 5 });
        story.failed(0, "f", OVERWRITE);
    });
}

#[test]
fn a_mount_must_outlive_an_outage_of_any_length() {
    for kind in [FaultKind::Outage, FaultKind::HeadOutage] {
        assert_breaks(&[Undisturbed], |story, wrong| {
            story.fault(kind, 0, 3600);
            if wrong {
                story.seconds += 10
            } else {
                story.rewind(10)
            }
            story.failed(1, "probe", Action::Probe);
        });
    }
}

#[test]
fn a_call_waits_out_a_short_loss_of_the_store() {
    for kind in [FaultKind::Outage, FaultKind::HeadOutage, FaultKind::StoreCut] {
        assert_breaks(&[Undisturbed], |story, wrong| {
            story.fault(kind, 1, if wrong { 10 } else { 40 });
            story.rewind(5);
            story.failed(1, "f", OVERWRITE);
        });
    }
}

#[test]
fn a_failed_inspection_breaks_its_promise() {
    for (subject, promise) in [(Subject::Fsck, Sound), (Subject::Damage, DamageReported)] {
        assert_breaks(&[promise], |story, wrong| {
            let inspection = Inspection { subject, passed: !wrong, detail: String::new() };
            story.events.push(Event::Inspection(inspection));
        });
    }
}

#[test]
fn a_fork_has_no_later_write_without_an_earlier_one_of_another_mount() {
    assert_breaks(&[Durable, Visible, Forks], |story, wrong| {
        let old = story.done(0, "data", OVERWRITE);
        let began = story.seconds;
        story.fault(FaultKind::Fork, 0, 10);
        story.rewind(10);
        let (new, done) = (story.done(0, "data", OVERWRITE), story.done(1, "done", OVERWRITE));
        for (path, write) in [("data", if wrong { old } else { new }), ("done", done)] {
            story.seconds = began;
            story.read(SURVEYOR, path, &[whole(write)]);
            if let Some(Event::Ended { at, .. }) = story.events.last_mut() {
                *at = (began + 10) * SECOND;
            }
        }
    });
}
