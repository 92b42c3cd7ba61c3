//! Rules for files that are truncated and written in one commit, by one thread of each mount.
//!
//! A read that overlaps a rewrite may mix two versions, but never finds the file empty.

use std::collections::HashSet;

use super::{check_freshness, excerpt, pieces_read, writer};
use crate::history::content::{Origin, Stretch};
use crate::history::{Action, Manner, Operation, Shrink, Time};
use crate::judge::{Case, Promise, Verdict};

const PAGE: u64 = 4_096;

pub(super) fn check(case: &Case, verdict: &mut Verdict, operations: &[&Operation]) {
    let writes: Vec<_> = operations.iter().copied().filter(|it| it.action.is_change()).collect();
    let (mut reads, mut mixtures_seen) = (Vec::new(), HashSet::new());
    for reader in operations {
        let Some(pieces) = pieces_read(reader) else { continue };
        reads.push((*reader, excerpt(pieces, 0, 1)));
        check_zeros(verdict, reader, pieces, &writes);
        let Some(write) = pieces.first().and_then(|piece| writer(case, piece)) else { continue };
        let Some(expected) = finished(write) else { continue };
        if !writes.iter().any(|write| write.overlaps(reader)) {
            let whole = expected == pieces || is_uncut(case, write, pieces, &writes);
            // A rewrite may land late, or be lost, during one read but not during two.
            let disturbed = case.timeline.is_disturbed(reader.start, reader.end);
            let kept = whole || disturbed && mixtures_seen.insert(pieces);
            verdict.check(&[Promise::Intact], kept, || {
                format!("a file that is not as its last rewrite left it\n{reader}\n{write}")
            });
        }
    }
    check_freshness(case, verdict, &writes, &reads);
}

/// The file as a rewrite leaves it.
fn finished(write: &Operation) -> Option<Vec<Stretch>> {
    let Action::Rewrite { size, hole, .. } = write.action else { return None };
    let data = Stretch { origin: Origin::Write(write.id, 0), length: size };
    let hole = Stretch { origin: Origin::Zeros, length: hole };
    Some([data, hole].into_iter().filter(|piece| piece.length > 0).collect())
}

/// All that a rewrite wrote, if SIGTERM may have committed that before the program could shrink the file.
pub(super) fn uncut_length(case: &Case, write: &Operation) -> Option<u64> {
    let Action::Rewrite { size, hole, shrink, .. } = write.action else { return None };
    (shrink != Shrink::OnOpen && !write.succeeded() && case.timeline.met_sigterm(write))
        .then(|| shrink.length_written(size, hole))
}

/// Whether `pieces` are such a commit, laid over a version that it could have met.
fn is_uncut(case: &Case, write: &Operation, pieces: &[Stretch], writes: &[&Operation]) -> bool {
    let Some(length) = uncut_length(case, write) else { return false };
    let owed = writes.iter().rfind(|old| old.is_owed_at(write.start));
    let since = owed.map_or(Time::MIN, |old| old.start);
    let versions = writes.iter().filter(|old| {
        old.id != write.id
            && old.may_have_happened()
            && old.start <= write.end
            && old.settled() >= since
    });
    let empty = owed.is_none().then(Vec::new);
    pieces[0] == Stretch { origin: Origin::Write(write.id, 0), length }
        && versions.filter_map(|old| finished(old)).chain(empty).any(|old| {
            let end: u64 = old.iter().map(|piece| piece.length).sum();
            pieces[1..] == excerpt(&old, length, end.saturating_sub(length))
        })
}

/// Zeros come from the hole of a version that the reader could have met, not from past its end.
/// As on a local disk, the kernel may clear the rest of the last page under `sendfile`.
fn check_zeros(
    verdict: &mut Verdict,
    reader: &Operation,
    pieces: &[Stretch],
    writes: &[&Operation],
) {
    let owed = writes.iter().rfind(|write| write.is_owed_at(reader.start));
    let since = owed.map_or(Time::MIN, |write| write.start);
    let is_spliced =
        matches!(reader.action, Action::Read(Manner::Spliced | Manner::SplicedBlindly));
    let unit = if is_spliced { PAGE } else { 1 };
    let is_in_hole = |position| {
        writes.iter().any(|write| {
            let Action::Rewrite { size, hole, .. } = write.action else { return false };
            write.start <= reader.end
                && write.settled() >= since
                && (size..(size + hole).next_multiple_of(unit)).contains(&position)
        })
    };
    let mut end = 0;
    let explained = pieces.iter().all(|piece| {
        end += piece.length;
        piece.origin != Origin::Zeros || is_in_hole(end - piece.length) && is_in_hole(end - 1)
    });
    verdict.check(&[Promise::Intact], explained, || format!("zeros where no hole was\n{reader}"));
}
