//! The rules for the rarer calls.

use super::*;
use crate::history::{Gate, Manner, Notice, Shrink};

fn rewrite(size: u64, hole: u64) -> Action {
    Action::Rewrite { size, hole, shrink: Shrink::Truncate, commit: Commit::Close }
}

#[test]
fn a_rewritten_file_is_never_empty_and_keeps_no_old_tail() {
    type Flaw = fn(OperationId, OperationId) -> Vec<Stretch>;
    let flaws: [(&[Promise], Flaw); 3] = [
        (&[Visible], |_, _| vec![]),
        (&[Intact], |old, new| vec![part(new, 0, 32), part(old, 32, SIZE)]),
        (&[Intact], |_, new| vec![whole(new)]),
    ];
    for (promises, flaw) in flaws {
        assert_breaks(promises, |story, wrong| {
            let (old, new) =
                (story.done(0, "f", rewrite(SIZE, 0)), story.done(1, "f", rewrite(32, 32)));
            let right = vec![part(new, 0, 32), Stretch { origin: Origin::Zeros, length: 32 }];
            story.read(2, "f", &if wrong { flaw(old, new) } else { right });
        });
    }
}

#[test]
fn only_rewrites_that_overlap_may_interleave_and_only_by_whole_calls() {
    let is_wrong = |overlap: bool, found: fn([OperationId; 3]) -> Vec<Stretch>| {
        let mut story = Story::new(Mode::default());
        let old = story.done(0, "f", rewrite(16_384, 0));
        let long = story.done(0, "f", rewrite(8_192, 0));
        story.rewind(if overlap { 2 } else { 0 });
        let short = story.done(1, "f", rewrite(32, 0));
        story.read(2, "f", &found([old, long, short]));
        !story.broken(0).is_empty()
    };
    fn zeros(length: u64) -> Stretch {
        Stretch { origin: Origin::Zeros, length }
    }
    // Both write, the second cuts the file, and the first lengthens it.
    let lengthened = |[_, _, short]: [OperationId; 3]| vec![part(short, 0, 32), zeros(8_160)];
    assert!(!is_wrong(true, lengthened));
    assert!(is_wrong(false, lengthened));
    assert!(!is_wrong(true, |[_, long, _]| vec![part(long, 0, 32)]));
    assert!(is_wrong(true, |[_, long, _]| vec![part(long, 0, 48)]), "no call ends there");
    assert!(is_wrong(true, |[_, _, short]| vec![part(short, 0, 4_144)]), "it has cut that off");
    assert!(is_wrong(true, |[old, _, short]| vec![part(short, 0, 32), part(old, 32, 8_192)]));
    assert!(is_wrong(true, |[_, _, short]| vec![part(short, 0, 32), zeros(16_352)]));
    assert!(is_wrong(true, |_| vec![]), "neither has emptied it");
}

#[test]
fn only_the_end_of_its_own_process_fcntl_lock_shows_a_rewrite_before_it_is_shrunk() {
    const WRITTEN: u64 = 32 + 4_112;
    let is_wrong = |(node, lock, lock_overlaps), read_overlaps, length| {
        let mut story = Story::new(Mode::default());
        let update =
            Action::Update { slot: 0, size: SIZE, lock, mapped: false, commit: Commit::Fsync };
        story.add(node, "locked", update, Outcome::Contents(vec![]));
        story.rewind(if lock_overlaps { 2 } else { 0 });
        let new = story.done(0, "f", rewrite(32, 0));
        story.rewind(if read_overlaps { 2 } else { 0 });
        story.read(2, "f", &[part(new, 0, length)]);
        story.broken(0).contains(&Intact)
    };
    let own = (0, Lock::Fcntl, true);
    assert!(!is_wrong(own, true, WRITTEN));
    assert!(is_wrong(own, false, WRITTEN), "the rewrite has been closed");
    assert!(is_wrong(own, true, WRITTEN + 16), "it never wrote so much");
    for other in [(1, Lock::Fcntl, true), (0, Lock::Flock, true), (0, Lock::Fcntl, false)] {
        assert!(is_wrong(other, true, WRITTEN), "{other:?}");
    }
}

#[test]
fn the_end_of_an_fcntl_lock_never_shows_a_file_that_another_thread_has_emptied() {
    assert_breaks(&[Visible], |story, wrong| {
        let (lock, commit) = (Lock::Fcntl, Commit::Fsync);
        let old = story.done(0, "f", rewrite(SIZE, 0));
        let update = Action::Update { slot: 0, size: SIZE, lock, mapped: false, commit };
        story.add(0, "locked", update, Outcome::Contents(vec![]));
        story.rewind(2);
        story.done(0, "f", Action::Rewrite { size: 32, hole: 0, shrink: Shrink::OnOpen, commit });
        story.rewind(2);
        story.read(2, "f", &if wrong { vec![] } else { vec![whole(old)] });
    });
}

#[test]
fn only_its_own_mounts_upgrade_shows_a_rewrite_unfinished_and_only_after_a_second() {
    const WRITTEN: u64 = 32 + 4_112;
    type Found = fn(OperationId, OperationId) -> Vec<Stretch>;
    // Times are in tenths of a second from the rewrite's start.
    let is_wrong = |shrink, took, (label, node, began, ended), (from, until), found: Found| {
        let mut story = Story::new(Mode::default());
        let old = story.done(0, "f", rewrite(8_192, 0));
        let start = story.seconds * SECOND;
        let at = |tenths: i64| start + tenths * SECOND / 10;
        let retime = |story: &mut Story, times: [i64; 2]| {
            for (event, tenths) in story.events.iter_mut().rev().zip(times.into_iter().rev()) {
                if let Event::Began { at: time, .. } | Event::Ended { at: time, .. } = event {
                    *time = at(tenths);
                }
            }
        };
        let action = Action::Rewrite { size: 32, hole: 0, shrink, commit: Commit::Close };
        let new = story.done(1, "f", action);
        retime(&mut story, [0, took]);
        story.read(2, "f", &found(old, new));
        retime(&mut story, [from, until]);
        let (kind, began, ended) = (FaultKind::Nuisance, at(began), at(ended));
        let (label, nodes) = (String::from(label), vec![node]);
        let fault = Fault { kind, label, nodes, began, in_force: began, ended };
        story.events.push(Event::Fault(fault));
        !story.broken(0).is_empty()
    };
    fn zeros(length: u64) -> Stretch {
        Stretch { origin: Origin::Zeros, length }
    }
    let uncut: Found = |old, new| vec![part(new, 0, WRITTEN), part(old, WRITTEN, 8_192)];
    let punched: Found = |old, new| vec![part(new, 0, 32), zeros(4_112), part(old, WRITTEN, 8_192)];
    let emptied: Found = |_, _| vec![];
    let (own, late) = (("Upgrade(Any)", 1, 5, 15), (12, 14));
    for (shrink, found) in
        [(Shrink::Truncate, uncut), (Shrink::Punch, punched), (Shrink::OnOpen, emptied)]
    {
        assert!(!is_wrong(shrink, 20, own, late, found));
        assert!(is_wrong(shrink, 9, own, (8, 14), found), "the rewrite was quick");
        assert!(is_wrong(shrink, 20, own, (6, 9), found), "it had not had its second");
        assert!(is_wrong(shrink, 20, own, (21, 22), found), "it has been closed");
        let others = [("Upgrade(Any)", 0, 5, 15), ("Cleanup", 1, 5, 15)];
        for fault in others.into_iter().chain([(own.0, 1, 5, 9), (own.0, 1, 15, 19)]) {
            assert!(is_wrong(shrink, 20, fault, late, found), "{fault:?}");
        }
    }
    assert!(is_wrong(Shrink::Truncate, 20, own, late, emptied));
    assert!(is_wrong(Shrink::Truncate, 20, own, late, punched));
    assert!(is_wrong(Shrink::OnOpen, 20, own, late, |_, _| vec![zeros(32)]));
    assert!(is_wrong(Shrink::Truncate, 20, own, late, |_, new| vec![part(new, 0, WRITTEN + 16)]));
}

#[test]
fn only_its_own_mounts_sigterm_commits_a_rewrite_before_it_is_shrunk() {
    const WRITTEN: u64 = 32 + 4_112;
    let tell = |(label, node, delay): (&str, u32, i64), outcome, length, old_end| {
        let mut story = Story::new(Mode::default());
        let old = story.done(0, "f", rewrite(8_192, 0));
        let began = (story.seconds + delay) * SECOND;
        let new = story.add(1, "f", rewrite(32, 0), outcome);
        let (kind, label, ended) = (FaultKind::Kill, label.into(), began + SECOND);
        let fault = Fault { kind, label, nodes: vec![node], began, in_force: began, ended };
        story.events.push(Event::Fault(fault));
        story.seconds += 10;
        let tail = (old_end > length).then(|| part(old, length, old_end));
        story.read(2, "f", &Vec::from_iter([part(new, 0, length)].into_iter().chain(tail)));
        story.broken(0).contains(&Intact)
    };
    let (sigterm, failed) = (("Terminate(Any)", 1, 0), || Outcome::Failed("EIO".into()));
    assert!(!tell(sigterm, failed(), WRITTEN, 8_192));
    for fault in [("Kill(Any, Kept)", 1, 0), ("Terminate(Any)", 0, 0), ("Terminate(Any)", 1, 2)] {
        assert!(tell(fault, failed(), WRITTEN, 8_192), "{fault:?}");
    }
    assert!(tell(sigterm, Outcome::Done, WRITTEN, 8_192), "its close succeeded");
    assert!(tell(sigterm, failed(), WRITTEN - 16, 8_192), "the write is torn");
    assert!(tell(sigterm, failed(), WRITTEN, WRITTEN), "the old tail is gone");
}

#[test]
fn sigterm_leaves_no_tail_that_was_replaced_or_cut_off_by_the_open() {
    for (shrink, length, tail, is_wrong) in [
        (Shrink::Truncate, 32 + 4_112, 1, false),
        (Shrink::Truncate, 32 + 4_112, 0, true),
        (Shrink::OnOpen, 32, 1, true),
    ] {
        let mut story = Story::new(Mode::default());
        let old = [(); 2].map(|()| story.done(0, "f", rewrite(8_192, 0)));
        let began = story.seconds * SECOND;
        let action = Action::Rewrite { size: 32, hole: 0, shrink, commit: Commit::Close };
        let new = story.failed(1, "f", action);
        let (kind, label, ended) = (FaultKind::Kill, "Terminate(Any)".into(), began + SECOND);
        let fault = Fault { kind, label, nodes: vec![1], began, in_force: began, ended };
        story.events.push(Event::Fault(fault));
        story.seconds += 10;
        story.read(2, "f", &[part(new, 0, length), part(old[tail], length, 8_192)]);
        assert_eq!(story.broken(0).contains(&Intact), is_wrong, "{shrink:?} over version {tail}");
    }
}

#[test]
fn a_read_that_races_a_shortening_finds_no_zeros() {
    assert_breaks(&[Intact], |story, wrong| {
        let old = story.done(0, "f", rewrite(8_192, 0));
        let new = story.done(1, "f", rewrite(4_096, 0));
        story.rewind(2);
        let tail = if wrong {
            Stretch { origin: Origin::Zeros, length: 4_096 }
        } else {
            part(old, 4_096, 8_192)
        };
        story.read(2, "f", &[part(new, 0, 4_096), tail]);
    });
}

#[test]
fn only_sendfile_may_find_zeros_in_the_rest_of_the_last_page() {
    assert_breaks(&[Intact], |story, wrong| {
        let new = story.done(1, "f", rewrite(SIZE, 0));
        story.rewind(2);
        let read = Action::Read(if wrong { Manner::Held } else { Manner::Spliced });
        let zeros = Stretch { origin: Origin::Zeros, length: SIZE };
        story.add(2, "f", read, Outcome::Contents(vec![whole(new), zeros]));
    });
}

#[test]
fn an_extended_attribute_is_as_fresh_as_a_name() {
    assert_breaks(&[Visible], |story, wrong| {
        let label = Action::Label { size: SIZE, commit: Commit::Bare };
        let (old, new) = (story.done(0, "f", label.clone()), story.done(1, "f", label));
        story.read(2, "f", &[]);
        let seen = Outcome::Contents(vec![whole(if wrong { old } else { new })]);
        story.add(2, "f", Action::Read(Manner::Label), seen);
    });
}

#[test]
fn a_link_count_follows_links_and_unlinks() {
    assert_breaks(&[Links], |story, wrong| {
        story.done(0, "d/alias", Action::Link { from: "f".into(), commit: Commit::Bare });
        if !wrong {
            story.done(
                1,
                "d/alias",
                Action::Remove { kind: EntryKind::File, commit: Commit::Bare },
            );
        }
        story.stat(2, "f", 0, 0);
    });
}

#[test]
fn a_bare_change_moves_its_directorys_mtime_at_once_on_its_own_mount() {
    assert_breaks(&[Visible, Directories], |story, wrong| {
        story.stat(1, "d", 0, 7);
        story.done(0, "d/e", Action::Create { kind: EntryKind::Directory, commit: Commit::Bare });
        story.stat(if wrong { 0 } else { 1 }, "d", 0, 7);
    });
}

#[test]
fn moves_lose_no_directory() {
    assert_breaks(&[Visible, Moves], |story, wrong| {
        story.done(0, "nest", Action::BuildNest);
        story.done(1, "nest", Action::Nest { moved: 0, into: Some(1) });
        story.rewind(if wrong { 0 } else { 2 });
        story.add(2, "nest", Action::Census, Outcome::Names(vec!["2".into(), "3".into()]));
    });
    assert_breaks(&[Visible, Moves], |story, wrong| {
        story.done(0, "nest", Action::BuildNest);
        story.rewind(if wrong { 0 } else { 2 });
        story.add(2, "nest/left/marker", Action::STAT, Outcome::Absent);
    });
}

#[test]
fn a_watcher_reports_a_change_or_asks_for_a_rescan() {
    for right in ["claims/f", "claims", ""] {
        assert_breaks(&[Watched], |story, wrong| {
            story.done(0, "claims/f", Action::Claim { size: SIZE });
            let reported = if wrong { "claims/g" } else { right };
            for (seconds, path) in [(0, ""), (story.seconds, reported), (40, "claims/h")] {
                let session = SessionId { node: 1, number: 0 };
                story.events.push(Event::Notice(Notice {
                    session,
                    at: seconds * SECOND,
                    path: path.into(),
                }));
            }
        });
    }
}

#[test]
fn a_watcher_has_longer_only_while_its_own_mount_is_cut_off_or_paused() {
    use FaultKind::{Cut, Kill, Nuisance, Pause, Stall, StoreCut};
    // The change ends at second 0. Each fault is a kind, a node, a beginning and a length.
    let is_late = |faults: &[(FaultKind, u32, i64, i64)], reported: i64| {
        let mut story = Story::new(Mode::default());
        story.done(0, "claims/f", Action::Claim { size: SIZE });
        let zero = story.seconds - 1;
        for &(kind, node, began, seconds) in faults {
            story.seconds = zero + began;
            story.fault(kind, node, seconds);
        }
        for (seconds, path) in [(-2, ""), (reported, ""), (150, "claims/g")] {
            let (session, at) = (SessionId { node: 1, number: 0 }, (zero + seconds) * SECOND);
            story.events.push(Event::Notice(Notice { session, at, path: path.into() }));
        }
        story.broken(0).contains(&Watched)
    };
    let cut = (Cut, 1, 0, 40);
    for (faults, due) in [
        (vec![], 15),
        (vec![cut], 60),
        (vec![cut, (Pause, 1, 40, 40)], 95),
        (vec![(Pause, 1, 50, 40), cut], 95),
        (vec![cut, (Pause, 1, 30, 40), (Pause, 1, 35, 5)], 85),
        (vec![(Cut, 1, -5, 40), (Pause, 1, 35, 40)], 90),
        (vec![cut, (Pause, 1, 56, 40)], 60),
        (vec![cut, (Pause, 2, 40, 40)], 60),
        (vec![cut, (Nuisance, 1, 40, 40)], 60),
        (vec![cut, (Kill, 1, 40, 40)], 60),
        (vec![cut, (StoreCut, 1, 40, 40)], 60),
        (vec![(Stall, 1, 0, 70)], 85),
    ] {
        assert!(!is_late(&faults, due - 1) && is_late(&faults, due + 1), "{faults:?}");
    }
}

#[test]
fn estale_is_not_excused_even_among_contested_names() {
    assert_breaks(&[Undisturbed], |story, wrong| {
        let stale = Outcome::Failed("stat: Stale file handle (os error 116)".into());
        story.add(0, "contested/f", Action::STAT, if wrong { stale } else { Outcome::Absent });
    });
}

#[test]
fn a_user_meets_the_latest_mode() {
    let kind = EntryKind::Directory;
    let permit = |admits| Action::Permit { kind, gate: Gate::Mode, admits, commit: Commit::Bare };
    for admits in [false, true] {
        assert_breaks(&[Visible, Permissions], |story, wrong| {
            story.done(0, "d", permit(!admits));
            story.done(1, "d", permit(admits));
            let outcome = if admits != wrong { Outcome::Done } else { Outcome::Denied };
            story.add(2, "d", Action::Knock(kind), outcome);
        });
    }
}
