//! What a later call answers for, and how the flags of a mount change that.

use super::*;

const REJOIN: Mode =
    Mode { rejoin: true, async_close: false, read_only: false, read_only_keys: false };
pub(super) const SYNCED: Action =
    Action::Overwrite { slot: 0, size: SIZE, commit: Commit::Fsync, closing_dups: false };

fn lose_a_rename_after(story: &mut Story, meanwhile: impl FnOnce(&mut Story)) {
    let (old, _) = (story.done(1, "f", REPLACE), story.done(0, "f", REPLACE));
    meanwhile(story);
    story.fault(FaultKind::Kill, 0, 0);
    story.read(1, "f", &[whole(old)]);
}

#[test]
fn a_close_or_an_unmount_answers_for_all_that_its_mount_did_before() {
    for (path, action) in [("g", OVERWRITE), ("", Action::Unmount)] {
        assert_breaks(&[Durable, Visible], |story, wrong| {
            lose_a_rename_after(story, |story| {
                story.done(if wrong { 0 } else { 2 }, path, action.clone());
            });
        });
    }
}

#[test]
fn an_async_close_may_be_lost_until_an_fsync_follows() {
    let mode = |_| Mode { async_close: true, ..Mode::default() };
    assert_breaks_in(mode, &[Durable, Visible], |story, wrong| {
        let (old, _) = (story.done(1, "f", OVERWRITE), story.done(0, "f", OVERWRITE));
        story.done(0, "g", if wrong { SYNCED } else { OVERWRITE });
        story.fault(FaultKind::Kill, 0, 0);
        story.read(1, "f", &[whole(old)]);
    });
}

#[test]
fn an_async_close_is_seen_at_once() {
    let mode = |_| Mode { async_close: true, ..Mode::default() };
    assert_breaks_in(mode, &[Visible], |story, wrong| {
        let (old, new) = (story.done(1, "f", OVERWRITE), story.done(0, "f", OVERWRITE));
        story.read(1, "f", &[whole(if wrong { old } else { new })]);
    });
}

#[test]
fn only_a_mount_that_is_told_to_rejoin_answers_for_nothing_before() {
    assert_breaks_in(
        |_| REJOIN,
        &[Durable, Visible],
        |story, wrong| {
            lose_a_rename_after(story, |story| {
                story.fault(FaultKind::Pause, 0, 5);
                story.fault(FaultKind::Nuisance, 0, 0);
                if let Some(Event::Fault(fault)) = story.events.last_mut().filter(|_| !wrong) {
                    fault.label = Fault::REJOIN.into();
                }
                story.done(0, "g", SYNCED);
            });
        },
    );
}

#[test]
fn after_rejoining_new_descriptors_work_and_an_old_directory_fails() {
    assert_breaks_in(
        |_| REJOIN,
        &[Fenced],
        |story, wrong| {
            story.done(0, "", Action::Probe);
            story.fault(FaultKind::Pause, 0, 40);
            story.done(0, "f", SYNCED);
            let outcome = if wrong { Outcome::Done } else { Outcome::Failed("EIO".into()) };
            story.add(0, "", Action::Probe, outcome);
        },
    );
    assert_breaks_in(
        |_| REJOIN,
        &[Rejoins],
        |story, wrong| {
            story.fault(FaultKind::Pause, 0, 40);
            story.add(
                0,
                "f",
                SYNCED,
                if wrong { Outcome::Failed("EIO".into()) } else { Outcome::Done },
            );
        },
    );
}
