//! Calls on files that another mount has not saved.

use super::*;
use crate::history::PUBLISHED;

const DRAFT: Action = Action::Draft { size: SIZE, rest_ms: 0 };

fn publish() -> Action {
    Action::Publish { from: "drafts/1".into(), detours: true }
}

fn refusal(call: &str) -> Outcome {
    Outcome::Failed(format!("{call}: Input/output error (os error 5)"))
}

#[test]
fn only_a_whole_draft_is_published() {
    assert_breaks(&[Published], |story, wrong| {
        let origin = Origin::Write(story.done(0, "drafts/1", DRAFT), 0);
        story.done(1, PUBLISHED, publish());
        let whole = [Stretch { origin, length: SIZE }];
        story.read(2, PUBLISHED, if wrong { &[] } else { &whole });
    });
}

#[test]
fn a_loss_refuses_only_a_rename_over_another_file() {
    for other in ["link", "rename to a free name"] {
        assert_breaks(&[Undisturbed], |story, wrong| {
            story.failed(0, "drafts/1", DRAFT);
            story.rewind(2);
            story.fault(FaultKind::Replacement, 0, 1);
            story.add(1, PUBLISHED, publish(), refusal(if wrong { other } else { "rename" }));
        });
    }
}

#[test]
fn a_file_that_was_saved_is_not_refused() {
    assert_breaks(&[Undisturbed], |story, wrong| {
        story.add(0, "drafts/1", DRAFT, if wrong { Outcome::Done } else { Outcome::Unfinished });
        story.fault(FaultKind::Kill, 0, 1);
        story.add(1, PUBLISHED, publish(), refusal("rename"));
    });
}

#[test]
fn a_link_fails_only_once_a_struck_writer_has_had_five_seconds_to_answer() {
    assert_breaks(&[Undisturbed], |story, wrong| {
        story.add(0, "linked", OVERWRITE, Outcome::Unfinished);
        story.fault(FaultKind::StoreCut, 0, 8);
        story.rewind(8);
        let link = Action::Link { from: "linked".into(), commit: Commit::Bare };
        story.add(1, "alias", link, refusal("link"));
        if let Some(Event::Ended { at, .. }) = story.events.last_mut() {
            *at += if wrong { 3 } else { 4 } * SECOND;
        }
    });
}

/// A kill that catches a write to "lost" with this outcome, and a stop of ten seconds. The story goes on from their start.
fn stop_after(story: &mut Story, write: Outcome) {
    story.add(0, "lost", OVERWRITE, write);
    story.rewind(1);
    story.fault(FaultKind::Replacement, 0, 0);
    story.rewind(1);
    story.fault(FaultKind::Stop, 0, 10);
    if let Some(Event::Fault(fault)) = story.events.last_mut() {
        fault.label = Fault::STOP.into();
    }
    story.rewind(11);
}

fn stop(story: &mut Story) {
    stop_after(story, refusal("close"));
}

/// One call on a mount that has just stopped.
fn try_stopped(story: &mut Story, path: &str, action: Action, outcome: Outcome) {
    stop(story);
    story.add(0, path, action, outcome);
    if let [.., Event::Began { at: start, .. }, Event::Ended { at: end, .. }] =
        &mut story.events[..]
    {
        (*start, *end) = (*start + 1, *start + 2);
    }
}

#[test]
fn a_mount_stops_only_for_a_lost_write() {
    assert_breaks(&[Undisturbed], |story, wrong| {
        stop_after(story, if wrong { Outcome::Done } else { refusal("close") });
    });
}

#[test]
fn a_stopped_mount_changes_nothing() {
    for change in [CREATE, Action::Nest { moved: 0, into: None }] {
        assert_breaks(&[Fenced], |story, wrong| {
            let outcome = if wrong { Outcome::Done } else { refusal("open") };
            try_stopped(story, "f", change.clone(), outcome);
        });
    }
}

#[test]
fn a_stopped_mount_refuses_only_changes_and_its_lost_files_and_only_with_eio() {
    let stale = Outcome::Failed("open: Stale file handle (os error 116)".into());
    for (path, action, outcome) in [
        ("whole", Action::READ, refusal("open")),
        ("lost", Action::STAT, refusal("stat")),
        ("", Action::List, refusal("opendir")),
        ("f", CREATE, stale),
    ] {
        assert_breaks(&[Undisturbed], |story, wrong| match wrong {
            true => try_stopped(story, path, action.clone(), outcome.clone()),
            false => try_stopped(story, "lost", Action::READ, refusal("open")),
        });
    }
}

#[test]
fn a_stop_excuses_no_later_error_and_none_elsewhere() {
    for (node, seconds) in [(0, 11), (1, 5)] {
        assert_breaks(&[Undisturbed], |story, wrong| {
            stop(story);
            story.seconds += 3;
            story.add(0, "f", APPEND, refusal("open"));
            story.seconds += if wrong { seconds - 5 } else { 0 };
            story.add(if wrong { node } else { 0 }, "f", APPEND, refusal("fsync"));
        });
    }
}

#[test]
fn a_descriptor_from_before_a_loss_hears_of_it_once() {
    let update = |mapped| Action::Update {
        slot: 0,
        size: SIZE,
        lock: Lock::Flock,
        mapped,
        commit: Commit::Fsync,
    };
    assert_breaks(&[Undisturbed], |story, wrong| {
        story.add(0, "f", update(true), Outcome::Contents(Vec::new()));
        story.add(0, "f", update(false), refusal("fsync"));
        story.rewind(2);
        story.fault(FaultKind::Replacement, 0, 1);
        story.seconds += 10;
        story.add(0, "f", update(false), refusal("fsync"));
        for _ in 0..=u32::from(wrong) {
            story.add(0, "f", update(true), refusal("msync"));
        }
    });
}
