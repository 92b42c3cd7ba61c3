//! Rules for files that are truncated and written in place, by one thread of each mount.
//!
//! A rewrite is one commit, unless another mount's rewrite recalls the file's token between two of its calls.
//! Their calls then interleave, as on a local disk. One without `O_TRUNC` is also committed, as far as it has got, by a close
//! that ends an `fcntl` lock of its process. An upgrade of its mount commits it so too, but only once it has taken a second.
//! A read that overlaps a rewrite may mix two versions.

use std::collections::HashSet;

use super::{check_freshness, excerpt, pieces_read, writer};
use crate::history::content::{Origin, Stretch};
use crate::history::{Action, Manner, Operation, SECOND, Shrink, Time};
use crate::judge::{Case, Promise, Verdict};

const PAGE: u64 = 4_096;
/// How long a mount that has emptied a file may keep its token from another, and how long an upgrade waits for any rewrite.
const GRACE: Time = SECOND;

pub(super) fn check(case: &Case, verdict: &mut Verdict, operations: &[&Operation]) {
    let writes: Vec<_> = operations.iter().copied().filter(|it| it.action.is_change()).collect();
    let divisible: Vec<_> = writes.iter().copied().filter(|it| may_be_split(case, it)).collect();
    let (mut reads, mut mixtures_seen) = (Vec::new(), HashSet::new());
    for reader in operations {
        let Some(pieces) = pieces_read(reader) else { continue };
        let owed = writes.iter().rfind(|write| write.is_owed_at(reader.start));
        let since = owed.map_or(Time::MIN, |write| write.start);
        let is_met = |it: &&Operation| it.start <= reader.end && it.settled() >= since;
        let met: Vec<_> = writes.iter().copied().filter(is_met).collect();
        // Changes that have lost their token are not committed over a later truncation.
        let split: Vec<_> =
            divisible.iter().copied().filter(is_met).filter(|it| it.end >= since).collect();
        let first = pieces.first().and_then(|piece| writer(case, piece));
        let may_be_emptied = |it: &&Operation| {
            shape(it).is_some_and(|it| it.shrink == Shrink::OnOpen) && it.settled() >= reader.start
        };
        let upgraded: Vec<_> =
            met.iter().copied().filter(|it| is_shown_by_upgrade(case, it, reader)).collect();
        if first.is_some() || !split.iter().chain(&upgraded).any(may_be_emptied) {
            reads.push((*reader, excerpt(pieces, 0, 1)));
        }
        check_zeros(verdict, reader, pieces, &met, &split, &upgraded);
        let Some((write, expected)) = first.zip(first.and_then(finished)) else { continue };
        if !writes.iter().any(|write| write.overlaps(reader)) {
            let whole = expected == pieces
                || is_uncut(case, write, pieces, &writes)
                || (!split.is_empty() && is_interleaved(case, pieces, &met));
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

#[derive(Clone, Copy)]
struct Shape {
    size: u64,
    /// With its hole.
    end: u64,
    /// Before it shrinks the file.
    written: u64,
    shrink: Shrink,
}

fn shape(write: &Operation) -> Option<Shape> {
    let Action::Rewrite { size, hole, shrink, .. } = write.action else { return None };
    Some(Shape { size, end: size + hole, written: shrink.length_written(size, hole), shrink })
}

/// Whether some of its calls may have been committed without the rest.
fn may_be_split(case: &Case, write: &Operation) -> bool {
    may_be_recalled(case, write) || may_be_handed_over(case, write)
}

/// A lock's next holder must find what the last holder's process wrote, unless that would publish half of an `O_TRUNC` rewrite.
fn may_be_handed_over(case: &Case, write: &Operation) -> bool {
    let process = |it: &Operation| (it.id.session(), it.id.batch());
    shape(write).is_some_and(|it| it.shrink != Shrink::OnOpen)
        && case
            .unlocking_closes
            .iter()
            .any(|it| process(it) == process(write) && it.overlaps(write))
}

/// Whether `reader` may find it unfinished because an upgrade has committed it, having given it time to end.
fn is_shown_by_upgrade(case: &Case, write: &Operation, reader: &Operation) -> bool {
    write.overlaps(reader)
        && case.timeline.upgrades_during(write).any(|upgrade| {
            let earliest = upgrade.began.max(write.start + GRACE);
            earliest <= upgrade.ended.min(write.end).min(reader.end)
        })
}

fn may_be_recalled(case: &Case, write: &Operation) -> bool {
    // A mount that has died or given up may have asked for the token just before.
    let is_rival = |it: &&Operation| {
        it.action.is_change()
            && it.node() != write.node()
            && it.start <= write.end
            && write.start <= it.end + if it.succeeded() { 0 } else { GRACE }
    };
    shape(write).is_some_and(|it| it.shrink != Shrink::OnOpen || write.end - write.start >= GRACE)
        && case.by_path[write.path.as_str()].iter().any(is_rival)
}

/// Whether `pieces` are made of whole calls of the rewrites that their reader has `met`, and of no older ones.
fn is_interleaved(case: &Case, pieces: &[Stretch], met: &[&Operation]) -> bool {
    let has_edge = |position, is_last: bool| {
        met.iter().any(|write| {
            shape(write).is_some_and(|it| match is_last && write.succeeded() {
                true => it.end == position,
                false => [it.size, it.end, it.written].contains(&position),
            })
        })
    };
    let mut end = 0;
    pieces.iter().enumerate().all(|(index, piece)| {
        end += piece.length;
        has_edge(end, index + 1 == pieces.len())
            && writer(case, piece).is_none_or(|write| met.iter().any(|it| it.id == write.id))
    })
}

/// The file as a rewrite leaves it.
fn finished(write: &Operation) -> Option<Vec<Stretch>> {
    let Shape { size, end, .. } = shape(write)?;
    let data = Stretch { origin: Origin::Write(write.id, 0), length: size };
    let hole = Stretch { origin: Origin::Zeros, length: end - size };
    Some([data, hole].into_iter().filter(|piece| piece.length > 0).collect())
}

/// How far the bytes of a rewrite can reach in what `reader` finds.
pub(super) fn reach(case: &Case, write: &Operation, reader: &Operation) -> Option<u64> {
    let Shape { size, written, .. } = shape(write)?;
    let may_be_uncut = uncut_length(case, write).is_some()
        || is_shown_by_upgrade(case, write, reader)
        || (write.settled() >= reader.start && may_be_split(case, write));
    Some(if may_be_uncut { written } else { size })
}

/// All that a rewrite wrote, if SIGTERM may have committed that before the program could shrink the file.
fn uncut_length(case: &Case, write: &Operation) -> Option<u64> {
    let Shape { written, shrink, .. } = shape(write)?;
    (shrink != Shrink::OnOpen && !write.succeeded() && case.timeline.met_sigterm(write))
        .then_some(written)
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

/// Zeros come from the hole of a version that the reader could have met, not from past its end, or else from where a
/// rewrite that was `split` has lengthened what another had cut, or one that was `upgraded` has punched.
/// As on a local disk, the kernel may clear the rest of the last page under `sendfile`.
fn check_zeros(
    verdict: &mut Verdict,
    reader: &Operation,
    pieces: &[Stretch],
    met: &[&Operation],
    split: &[&Operation],
    upgraded: &[&Operation],
) {
    let is_spliced =
        matches!(reader.action, Action::Read(Manner::Spliced | Manner::SplicedBlindly));
    let unit = if is_spliced { PAGE } else { 1 };
    let holes = met.iter().filter_map(|it| shape(it)).map(|it| it.size..it.end);
    let gaps = split.iter().filter_map(|write| {
        let Shape { end, written, shrink, .. } = shape(write)?;
        let least = |rival: &&Operation| match shape(rival)? {
            Shape { shrink: Shrink::OnOpen, .. } if split.iter().any(|it| it.id == rival.id) => {
                Some(0)
            }
            it => Some(it.size),
        };
        let is_unfinished = shrink == Shrink::Punch && write.settled() >= reader.start;
        let start = met.iter().filter(|it| it.overlaps(write)).filter_map(least).min()?;
        Some(start..if is_unfinished { written } else { end })
    });
    let punches =
        upgraded.iter().filter_map(|it| shape(it).filter(|it| it.shrink == Shrink::Punch));
    let zeros = holes.chain(gaps).chain(punches.map(|it| it.size..it.written));
    let zeros: Vec<_> = zeros.map(|it| it.start..it.end.next_multiple_of(unit)).collect();
    let is_in_hole = |position| zeros.iter().any(|it| it.contains(&position));
    let mut end = 0;
    let explained = pieces.iter().all(|piece| {
        end += piece.length;
        piece.origin != Origin::Zeros || is_in_hole(end - piece.length) && is_in_hole(end - 1)
    });
    verdict.check(&[Promise::Intact], explained, || format!("zeros where no hole was\n{reader}"));
}
