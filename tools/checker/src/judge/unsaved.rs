//! Rules for files that another mount has not saved: what must not be published, and which calls may fail instead.

use super::contents::writer;
use super::{Case, Promise, Verdict};
use crate::history::{Action, Commit, EntryKind, Operation, Outcome, PUBLISHED, SECOND, Time};

/// How long a live mount has to answer a request to save, less the error in measuring that.
const QUESTION: Time = 49 * SECOND / 10;

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    for reader in case.by_path.get(PUBLISHED).into_iter().flatten() {
        let Outcome::Contents(pieces) = &reader.outcome else { continue };
        let is_whole = matches!(pieces.as_slice(), [only]
            if writer(case, only).is_some_and(|draft| draft.action.size() == Some(only.length)));
        verdict.check(&[Promise::Published], is_whole, || {
            format!("an incomplete file has replaced a saved one\n{reader}")
        });
    }
}

/// Whether `failed` may have been refused for the unsaved changes of a mount that a fault has struck.
pub(super) fn excuses_failure(case: &Case, failed: &Operation) -> bool {
    let Outcome::Failed(error) = &failed.outcome else { return false };
    let Some((call, _)) = error.split_once(": ").filter(|_| error.ends_with("(os error 5)")) else {
        return false;
    };
    // Its file, and whether a loss refuses that call.
    let (file, minds_losses) = match (&failed.action, call) {
        (Action::Publish { from, .. }, "rename") => (from, true),
        (Action::Permit { kind: EntryKind::File, .. }, "fsync") => (&failed.path, true),
        (Action::Publish { from, .. }, "link" | "rename to a free name") => (from, false),
        (Action::Link { from, .. }, "link") => (from, false),
        (Action::Permit { kind: EntryKind::File, .. }, "chmod" | "chown") => (&failed.path, false),
        (_, "fsync" | "msync") => (&failed.path, false),
        (action, "write") if action.commit() == Some(Commit::Synchronous) => (&failed.path, false),
        _ => return false,
    };
    let earlier = case.by_path.get(file.as_str()).into_iter().flatten().copied();
    let earlier = Vec::from_iter(earlier.filter(|it| it.id != failed.id && it.start < failed.end));
    earlier.iter().filter(|it| may_mark(it, &earlier)).any(|change| {
        let is_lost = !change.saved
            && case.timeline.strikes_during(change, change.start, failed.end)
            && !earlier.iter().any(|it| is_failed_fsync(it, change, failed));
        let is_open = matches!(change.action, Action::Update { mapped: true, .. })
            || failed.start <= change.end
            || !change.succeeded();
        let is_unanswered = failed.end - failed.start >= QUESTION
            && is_open
            && case.timeline.strikes_during(change, failed.start, failed.end);
        minds_losses && is_lost || is_unanswered
    })
}

/// Whether `change` writes to its file, or may have created it, going by the file's `operations`.
fn may_mark(change: &Operation, operations: &[&Operation]) -> bool {
    let found_it = |it: &&Operation| it.saved && it.end < change.start;
    let writes = change.action.size().is_some() && !matches!(change.action, Action::Label { .. });
    change.action.is_change() && (writes || !operations.iter().any(found_it))
}

/// Whether `fsync` has reported the loss of `change` before `call` began.
fn is_failed_fsync(fsync: &Operation, change: &Operation, call: &Operation) -> bool {
    fsync.id.session() == call.id.session()
        && change.end < fsync.start
        && fsync.end < call.start.min(fsync.start + QUESTION)
        && matches!(&fsync.outcome, Outcome::Failed(error) if error.starts_with("fsync: "))
}
