//! Made-up histories, in which a harmed mount has written a file and another mount makes a call.

use tarn_format::{BatchId, Ino, Kind, WriterId};
use tarn_fs::{RenameMode, Result};

use super::*;
use crate::history::{Cover, Data, Edit, Returned, Staged};
use crate::judge::publishing;

const PARENT: Ino = Ino(100);
const SAVED: Ino = Ino(101);
const FILE: Ino = Ino(102);
const SYNC: Call = Call::Sync(Cover { ino: FILE, is_writable: false, opened: 0, before: 0 });
const WRITERS_SYNC: Call = Call::Sync(Cover { ino: FILE, is_writable: true, opened: 0, before: 0 });
const GRANT: Call = Call::SetMode(FILE, 0o777);
const OVERWRITE: Edit = Edit::Truncate(1);
const EXTENSION: Edit = Edit::Truncate(9);
const FAILURE: Result<Answer> = Err(Errno(libc::EIO));
const BATCH: BatchId = BatchId { writer: WriterId(1), sequence: 1 };

fn returned(call: Call, answer: Result<Answer>) -> Returned {
    let batch =
        (answer.is_ok() && (call.is_change() || matches!(call, Call::Commit(..)))).then_some(BATCH);
    Returned { call, answer, began: (0, Duration::ZERO), batch, ended: None }
}

/// By a third mount.
fn commit(size: u64) -> Fact {
    let staged = Staged { edit: Edit::Truncate(size), maker: 3, at: 0, looked_at: 0 };
    Fact::Returned(returned(Call::Commit(FILE, vec![staged]), Ok(Answer::Done)))
}

fn refusal() -> Fact {
    Fact::Returned(returned(Call::Refuse(FILE, Vec::new()), Ok(Answer::Done)))
}

fn rename(to: &str) -> Call {
    Call::Rename((PARENT, "file".into()), (Ino::ROOT, to.into()), RenameMode::Replace)
}

/// `fate` befalls the writer of `edit` at second 0, and then `call` lasts through `seconds`.
fn history(edit: Edit, fate: &[Fact], call: Returned, seconds: [u64; 2]) -> Chronicle {
    let make = |parent, name: &str, kind, ino| {
        Fact::Returned(returned(Call::Make((parent, name.into()), kind), Ok(Answer::Inode(ino))))
    };
    let mut scene = vec![
        make(Ino::ROOT, "parent", Kind::Directory, PARENT),
        make(Ino::ROOT, "saved", Kind::File, SAVED),
        make(PARENT, "file", Kind::File, FILE),
        commit(5),
    ];
    scene.extend((!edit.is_append()).then(|| Fact::Marked(Call::Stage(FILE, edit.clone()), BATCH)));
    scene.extend([
        Fact::Returned(returned(Call::Stage(FILE, edit), Ok(Answer::Done))),
        Fact::Harmed,
    ]);
    let mut chronicle = Chronicle::default();
    chronicle.published.insert(BATCH.writer, BATCH.sequence);
    for fact in scene.iter().chain(fate).cloned() {
        let process = match &fact {
            Fact::Returned(Returned { call: Call::Commit(_, staged), .. }) => staged[0].maker,
            _ => 1,
        };
        chronicle.history.push(Event { at: Duration::ZERO, process, fact });
    }
    let [began, ended] = seconds.map(|it| (chronicle.history.len(), Duration::from_secs(it)));
    let fact = Fact::Returned(Returned { began, ended: Some(ended), ..call });
    chronicle.history.push(Event { at: ended.1, process: 2, fact });
    chronicle
}

fn may(answer: Result<Answer>, edit: Edit, fate: &[Fact], call: Call, seconds: [u64; 2]) -> bool {
    let chronicle = history(edit, fate, returned(call, answer), seconds);
    judge(&chronicle).is_ok() && publishing::judge(&chronicle).is_ok()
}

fn may_fail(fate: &[Fact], call: Call, seconds: [u64; 2]) -> bool {
    may(FAILURE, OVERWRITE, fate, call, seconds)
}

fn may_succeed(fate: &[Fact], call: Call, seconds: [u64; 2]) -> bool {
    may(Ok(Answer::Done), OVERWRITE, fate, call, seconds)
}

#[test]
fn a_failure_takes_a_loss_or_an_unanswered_question() {
    assert!(!may_fail(&[], SYNC, [0, 3]));
    assert!(may_fail(&[], SYNC, [0, 5]));
    assert!(!may_fail(&[], SYNC, [0, 41]));
    for loss in [Fact::Killed, Fact::Lapsed, refusal()] {
        assert!(may_fail(&[loss], SYNC, [0, 3]));
    }
}

#[test]
fn a_loss_refuses_just_the_calls_that_would_do_harm() {
    let directorys =
        Call::Rename((Ino::ROOT, "parent".into()), (Ino::ROOT, "new".into()), RenameMode::Replace);
    let link = Call::Link(FILE, (Ino::ROOT, "new".into()));
    for call in [rename("saved"), GRANT, SYNC] {
        assert!(may_fail(&[Fact::Killed], call.clone(), [99, 100]), "{call:?}");
        assert!(!may_succeed(&[Fact::Killed], call.clone(), [99, 100]), "{call:?}");
    }
    for call in [rename("new"), directorys, link, Call::SetMode(FILE, 0o700), WRITERS_SYNC] {
        assert!(!may_fail(&[Fact::Killed], call.clone(), [0, 1]), "{call:?}");
        assert!(may_succeed(&[Fact::Killed], call.clone(), [0, 1]), "{call:?}");
    }
    assert!(may_fail(&[refusal()], WRITERS_SYNC, [0, 1]));
}

#[test]
fn a_grant_minds_only_overwritten_bytes_and_no_call_minds_an_append() {
    assert!(!may(FAILURE, EXTENSION, &[Fact::Killed], GRANT, [0, 1]));
    assert!(may(FAILURE, EXTENSION, &[Fact::Killed], rename("saved"), [0, 1]));
    let append = Edit::Append(Data("more".into()));
    assert!(!may(FAILURE, append, &[Fact::Killed], rename("saved"), [0, 1]));
}

#[test]
fn only_those_calls_and_fsync_wait_for_a_writer_that_is_away() {
    assert!(may_succeed(&[], WRITERS_SYNC, [0, 31]));
    assert!(may_fail(&[], rename("saved"), [0, 31]));
    assert!(!may_succeed(&[], rename("new"), [0, 31]));
    assert!(!may_succeed(&[], rename("saved"), [0, 3]));
}

#[test]
fn a_writer_that_is_back_excuses_no_wait() {
    assert!(!may_fail(&[Fact::Relieved], SYNC, [0, 31]));
    assert!(!may_fail(&[Fact::Lapsed, Fact::Relieved], SYNC, [0, 16]));
    assert!(!may_fail(&[Fact::Relieved, Fact::Killed], SYNC, [0, 31]));
}

#[test]
fn a_loss_ends_at_a_rewrite_or_a_failed_fsync() {
    for end in [commit(0), Fact::Marked(SYNC, BATCH)] {
        let fate = [Fact::Lapsed, end];
        assert!(!may_fail(&fate, rename("saved"), [1, 2]));
        assert!(may_succeed(&fate, rename("saved"), [1, 2]));
    }
}
