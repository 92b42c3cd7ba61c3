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
