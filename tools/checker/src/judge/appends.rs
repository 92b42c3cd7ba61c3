//! Rules for logs that many mounts append to.

use std::collections::HashSet;

use super::contents::{pieces_read, writer};
use super::{Case, Promise, Verdict};
use crate::content::{Origin, Piece};
use crate::history::{Action, Operation, Outcome, Time};

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    for operations in case.by_path.values() {
        let is_append = |it: &&Operation| matches!(it.action, Action::Append { .. });
        let appends: Vec<_> = operations.iter().copied().filter(is_append).collect();
        if appends.is_empty() {
            continue;
        }
        for observer in operations {
            let owed = appends.iter().filter(|it| case.timeline.is_owed(it, observer));
            let owed: Vec<_> = owed.copied().collect();
            if let Some(pieces) = pieces_read(observer) {
                check_records(case, verdict, observer, pieces);
                check_complete(case, verdict, observer, pieces, &owed);
            } else if matches!(observer.action, Action::Stat(_)) {
                check_size(case, verdict, observer, &owed);
            }
        }
    }
}

/// A log is whole records, each once, in an order that agrees with real time.
fn check_records(case: &Case, verdict: &mut Verdict, reader: &Operation, pieces: &[Piece]) {
    let mut seen = HashSet::new();
    let mut latest_start = Time::MIN;
    let flaw = pieces.iter().enumerate().find_map(|(index, piece)| {
        let Some(append) = writer(case, piece) else { return Some(("a hole", index)) };
        let still_arriving = index + 1 == pieces.len() && append.end >= reader.start;
        let whole = piece.origin == Origin::Write(append.id, 0)
            && (append.action.size() == Some(piece.length) || still_arriving);
        latest_start = latest_start.max(append.start);
        match () {
            () if !whole => Some(("a torn record", index)),
            () if !seen.insert(append.id) => Some(("a repeated record", index)),
            () if append.settled() < latest_start => Some(("a record out of order", index)),
            () => None,
        }
    });
    verdict.check(&[Promise::Appends, Promise::Intact], flaw.is_none(), || {
        let (flaw, index) = flaw.unwrap_or_default();
        let source = writer(case, &pieces[index]).map(Operation::to_string).unwrap_or_default();
        format!(
            "{flaw}: piece {index} of {}, {:?}\n{reader}\n{source}",
            pieces.len(),
            pieces[index]
        )
    });
}

fn check_complete(
    case: &Case,
    verdict: &mut Verdict,
    reader: &Operation,
    pieces: &[Piece],
    owed: &[&Operation],
) {
    let present: HashSet<_> =
        pieces.iter().filter_map(|piece| Some(writer(case, piece)?.id)).collect();
    let missing = owed.iter().find(|append| !present.contains(&append.id));
    let Some(append) = missing.or(owed.last()) else { return };
    let mut promises = case.timeline.at_stake(append, reader);
    promises.push(Promise::Appends);
    verdict.check(&promises, missing.is_none(), || {
        format!("a missing record\nanswer: {reader}\nmissed: {append}")
    });
}

fn check_size(case: &Case, verdict: &mut Verdict, observer: &Operation, owed: &[&Operation]) {
    let size = match observer.outcome {
        Outcome::Attributes { size, .. } => size,
        Outcome::Absent => 0,
        _ => return,
    };
    let Some(last) = owed.last() else { return };
    let least: u64 = owed.iter().filter_map(|append| append.action.size()).sum();
    verdict.check(&case.timeline.at_stake(last, observer), size >= least, || {
        format!("a size below the {least} bytes confirmed\nanswer: {observer}\nlatest: {last}")
    });
}
