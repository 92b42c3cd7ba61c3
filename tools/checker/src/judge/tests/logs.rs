//! What a mount may show of appends that it has not committed, and of commits that it has not heard of.

use super::*;
use crate::history::Manner;

/// Node 0 reads a record of its own that is not confirmed, and then node 1 confirms one.
fn race(story: &mut Story) -> (Stretch, Stretch) {
    let own = story.add(0, "log", APPEND, Outcome::Unfinished);
    story.read(0, "log", &[whole(own)]);
    (whole(own), whole(story.done(1, "log", APPEND)))
}

#[test]
fn a_record_stays_where_its_mount_has_read_it() {
    assert_breaks(&[Intact, Appends], |story, wrong| {
        let (own, other) = race(story);
        story.read(0, "log", &if wrong { [other, own] } else { [own, other] });
    });
}

#[test]
fn only_a_fault_takes_back_a_record_that_was_read() {
    assert_breaks(&[Intact, Appends], |story, wrong| {
        let (_, other) = race(story);
        story.fault(if wrong { FaultKind::Nuisance } else { FaultKind::Cut }, 0, 5);
        story.read(0, "log", &[other]);
    });
}

#[test]
fn a_log_never_shrinks_on_one_mount() {
    assert_breaks(&[Intact, Appends], |story, wrong| {
        story.add(0, "log", APPEND, Outcome::Unfinished);
        story.stat(0, "log", SIZE, 0);
        story.stat(if wrong { 0 } else { 1 }, "log", 0, 0);
    });
}

#[test]
fn a_blind_read_on_a_mount_that_is_paused_may_find_nothing_but_no_old_bytes() {
    assert_breaks(&[Visible], |story, wrong| {
        let (old, _) = (story.done(0, "f", OVERWRITE), story.done(0, "f", OVERWRITE));
        story.fault(FaultKind::Pause, 1, 5);
        let found = Outcome::Contents(if wrong { vec![whole(old)] } else { Vec::new() });
        story.add(1, "f", Action::Read(Manner::SplicedBlindly), found);
    });
}

#[test]
fn a_pause_of_another_mount_excuses_no_blind_read() {
    assert_breaks(&[Visible], |story, wrong| {
        story.done(0, "f", OVERWRITE);
        story.fault(FaultKind::Pause, if wrong { 2 } else { 1 }, 5);
        story.add(1, "f", Action::Read(Manner::SplicedBlindly), Outcome::Contents(Vec::new()));
    });
}

#[test]
fn a_blind_read_on_a_mount_that_is_cut_off_may_find_nothing_but_no_old_bytes() {
    assert_breaks(&[Visible, NoDivergence], |story, wrong| {
        let (old, _) = (story.done(0, "f", OVERWRITE), story.done(0, "f", OVERWRITE));
        story.fault(FaultKind::Cut, 1, 5);
        let found = Outcome::Contents(if wrong { vec![whole(old)] } else { Vec::new() });
        story.add(1, "f", Action::Read(Manner::SplicedBlindly), found);
    });
}
