//! Made-up histories, in which a harmed mount has written a file and another mount's call gives `EIO`.

use tarn_format::{BatchId, Ino, Kind, WriterId};
use tarn_fs::{RenameMode, Result};

use super::*;
use crate::history::{Cover, Edit, Returned, Staged};

const PARENT: Ino = Ino(100);
const SIBLING: Ino = Ino(101);
const FILE: Ino = Ino(102);
const SYNC: Call = Call::Sync(Cover { ino: FILE, opened: 0, before: 0 });
const FAILURE: Result<Answer> = Err(Errno(libc::EIO));
const BATCH: BatchId = BatchId { writer: WriterId(1), sequence: 1 };

fn returned(call: Call, answer: Result<Answer>) -> Fact {
    let (batch, began) = (call.is_change().then_some(BATCH), (0, Duration::ZERO));
    Fact::Returned(Returned { call, answer, began, batch, ended: None })
}

/// Whether `call` may fail, having lasted through `seconds`, if `fate` befell the writer at second 0.
fn may_fail(fate: &[Fact], call: Call, seconds: [u64; 2]) -> bool {
    let make = |parent, name: &str, kind, ino| {
        returned(Call::Make((parent, name.into()), kind), Ok(Answer::Inode(ino)))
    };
    let scene = [
        make(Ino::ROOT, "parent", Kind::Directory, PARENT),
        make(Ino::ROOT, "sibling", Kind::Directory, SIBLING),
        make(PARENT, "file", Kind::File, FILE),
        returned(Call::Stage(FILE, Edit::Truncate(1)), Ok(Answer::Done)),
        Fact::Harmed,
    ];
    let mut chronicle = Chronicle::default();
    chronicle.published.insert(BATCH.writer, BATCH.sequence);
    for mut fact in scene.iter().chain(fate).cloned() {
        let mut process = 1;
        if let Fact::Returned(returned) = &mut fact {
            if let Call::Commit(_, staged) = &returned.call {
                process = staged[0].maker;
            }
            returned.ended = Some((chronicle.history.len(), Duration::ZERO));
        }
        chronicle.history.push(Event { at: Duration::ZERO, process, fact });
    }
    let [began, ended] = seconds.map(|it| (chronicle.history.len(), Duration::from_secs(it)));
    let failure = Returned { call, answer: FAILURE, began, batch: None, ended: Some(ended) };
    chronicle.history.push(Event { at: ended.1, process: 2, fact: Fact::Returned(failure) });
    judge(&chronicle).is_ok()
}

#[test]
fn a_failure_takes_a_loss_or_a_wait_of_a_lease() {
    assert!(!may_fail(&[], SYNC, [0, 3]));
    assert!(may_fail(&[], SYNC, [0, 31]));
    assert!(!may_fail(&[], SYNC, [0, 41]));
    let refusal = returned(Call::Refuse(FILE, Vec::new()), Ok(Answer::Done));
    for loss in [Fact::Killed, Fact::Lapsed, refusal] {
        assert!(may_fail(&[loss], SYNC, [0, 3]));
    }
}

#[test]
fn a_debt_ends_at_a_failed_fsync_or_a_lease_after_a_kill() {
    assert!(may_fail(&[Fact::Lapsed], SYNC, [31, 32]));
    assert!(!may_fail(&[Fact::Lapsed, returned(SYNC, FAILURE)], SYNC, [31, 32]));
    assert!(!may_fail(&[Fact::Killed], SYNC, [31, 32]));
}

#[test]
fn only_a_call_that_would_publish_the_file_may_fail() {
    let rename = |name: &str| {
        Call::Rename((Ino::ROOT, name.into()), (Ino::ROOT, "new".into()), RenameMode::NoReplace)
    };
    assert!(may_fail(&[Fact::Lapsed], rename("parent"), [0, 1]));
    assert!(!may_fail(&[Fact::Lapsed], rename("sibling"), [0, 1]));
    assert!(may_fail(&[Fact::Lapsed], Call::SetMode(FILE, 0o777), [0, 1]));
    assert!(!may_fail(&[Fact::Lapsed], Call::SetMode(FILE, 0o700), [0, 1]));
}

#[test]
fn a_writer_that_is_back_or_plainly_dead_excuses_nothing() {
    assert!(!may_fail(&[Fact::Relieved], SYNC, [0, 31]));
    assert!(!may_fail(&[Fact::Lapsed, Fact::Relieved], SYNC, [0, 16]));
    for seconds in [[0, 1], [0, 31]] {
        assert!(!may_fail(&[Fact::Relieved, Fact::Killed], SYNC, seconds));
    }
}

#[test]
fn any_mounts_rewrite_ends_a_loss() {
    let commit = |size| {
        let staged = Staged { edit: Edit::Truncate(size), maker: 3, at: 0, looked_at: 0 };
        returned(Call::Commit(FILE, vec![staged]), Ok(Answer::Done))
    };
    assert!(may_fail(&[Fact::Lapsed, commit(1)], SYNC, [1, 2]));
    assert!(!may_fail(&[Fact::Lapsed, commit(0)], SYNC, [1, 2]));
}
