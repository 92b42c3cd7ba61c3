//! What one mount may show of its own appends before they are committed.

use super::*;

/// Node 0 reads a record of its own that is not confirmed, and then node 1 confirms one.
fn race(story: &mut Story) -> (Piece, Piece) {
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
