//! Rules for what files hold: the right bytes, whole writes, and fresh ones.

mod rewrites;

use std::collections::{HashMap, HashSet};

use super::register::Register;
use super::{Case, Promise, Verdict};
use crate::history::content::{Origin, Stretch};
use crate::history::{Action, Operation, OperationId, Outcome, PUBLISHED, SURVEYOR, Time, split};

pub(super) fn check(case: &Case, verdict: &mut Verdict) {
    for operations in case.by_path.values() {
        for reader in operations {
            check_provenance(case, verdict, reader);
        }
        match operations.iter().map(|it| &it.action).find(|action| action.commit().is_some()) {
            Some(&Action::Overwrite { size, .. } | &Action::Update { size, .. }) => {
                check_slots(case, verdict, operations, size);
            }
            Some(Action::Replace { .. } | Action::Claim { .. }) => {
                check_whole_files(case, verdict, operations);
            }
            Some(Action::Label { .. }) => {
                let of_label = |it: &&Operation| it.action != Action::READ;
                check_whole_files(
                    case,
                    verdict,
                    &operations.iter().copied().filter(of_label).collect::<Vec<_>>(),
                );
            }
            Some(Action::Rewrite { .. }) => rewrites::check(case, verdict, operations),
            Some(Action::Stamp { .. }) => check_stamps(case, verdict, operations),
            _ => {}
        }
    }
    check_staged_files(case, verdict);
}

/// What an operation read, if it read at all. A missing file holds nothing.
pub(super) fn pieces_read(operation: &Operation) -> Option<&[Stretch]> {
    match (&operation.action, &operation.outcome) {
        (_, Outcome::Contents(pieces)) => Some(pieces),
        (Action::Read(_), Outcome::Absent) => Some(&[]),
        _ => None,
    }
}

pub(super) fn writer<'a>(case: &Case<'a>, piece: &Stretch) -> Option<&'a Operation> {
    let Origin::Write(id, _) = piece.origin else { return None };
    case.by_id.get(&id).copied()
}

/// Every byte read was written to that file, at that place, by a write that had begun.
fn check_provenance(case: &Case, verdict: &mut Verdict, reader: &Operation) {
    let Outcome::Contents(pieces) = &reader.outcome else { return };
    let mut position = 0;
    let genuine = pieces.iter().all(|piece| {
        let at = position;
        position += piece.length;
        let Origin::Write(id, offset) = piece.origin else { return piece.origin == Origin::Zeros };
        writer(case, piece).is_some_and(|write| {
            let in_place = match (&write.action, write.action.slot()) {
                (_, Some((slot, size))) => at == slot * size + offset,
                (Action::Append { .. }, _) => true,
                // It wrote more, but cut that off.
                (Action::Rewrite { .. }, _) => {
                    at == offset && Some(position) <= rewrites::reach(case, write, reader)
                }
                _ => at == offset,
            };
            let this_file = write.path == reader.path
                || staged_by(&reader.path) == Some(id)
                || matches!(write.action, Action::Draft { .. })
                    && (reader.path == PUBLISHED || reader.path.starts_with(&write.path));
            in_place && this_file && write.may_have_happened() && write.start <= reader.end
        })
    });
    verdict.check(&[Promise::Intact], genuine, || format!("bytes nobody wrote there\n{reader}"));
}

/// Each slot of a file that is overwritten in place is a register of its own.
fn check_slots(case: &Case, verdict: &mut Verdict, operations: &[&Operation], size: u64) {
    let mut slots = HashMap::<u64, Vec<&Operation>>::new();
    for operation in operations {
        if let Some((slot, _)) = operation.action.slot() {
            slots.entry(slot).or_default().push(operation);
        }
    }
    for (slot, writes) in slots {
        let reads: Vec<_> = operations
            .iter()
            .filter_map(|it| Some((*it, excerpt(pieces_read(it)?, slot * size, size))))
            .collect();
        check_freshness(case, verdict, &writes, &reads);
        check_tears(case, verdict, &reads);
    }
}

/// A read that overlaps a write may see part of it. Once the writes are over, a mixture is a tear.
fn check_tears(case: &Case, verdict: &mut Verdict, reads: &[(&Operation, Vec<Stretch>)]) {
    let mut mixtures_seen = HashSet::new();
    for (reader, pieces) in reads {
        let writes = || pieces.iter().filter_map(|piece| writer(case, piece));
        if writes().all(|write| write.end < reader.start) {
            // A write of unknown outcome may land during one read, but not during two.
            let torn = pieces.len() > 1
                && (writes().all(Operation::succeeded) || !mixtures_seen.insert(pieces));
            verdict.check(&[Promise::Intact], !torn, || {
                let writes: String = writes().map(|write| format!("\npart of {write}")).collect();
                format!("a torn write\n{reader}{writes}")
            });
        }
    }
}

/// Files that are written once, then renamed into place or left alone.
fn check_whole_files(case: &Case, verdict: &mut Verdict, operations: &[&Operation]) {
    let is_write = |it: &&Operation| it.action.size().is_some() && it.may_have_happened();
    let writes: Vec<_> = operations.iter().copied().filter(is_write).collect();
    let mut reads = Vec::new();
    for reader in operations {
        let Some(pieces) = pieces_read(reader) else { continue };
        let whole = match pieces {
            [] => reader.outcome == Outcome::Absent || writes.iter().all(|write| is_claim(write)),
            [only] => {
                writer(case, only).is_some_and(|write| write.action.size() == Some(only.length))
            }
            _ => false,
        };
        verdict.check(&[Promise::Intact], whole, || format!("part of a file\n{reader}"));
        reads.push((*reader, excerpt(pieces, 0, 1)));
    }
    check_freshness(case, verdict, &writes, &reads);
}

fn is_claim(write: &Operation) -> bool {
    matches!(write.action, Action::Claim { .. })
}

pub(super) fn check_freshness(
    case: &Case,
    verdict: &mut Verdict,
    writes: &[&Operation],
    reads: &[(&Operation, Vec<Stretch>)],
) {
    // Once another machine has seen all of a write, it has happened, whatever its caller hears.
    let mut first_seen = HashMap::new();
    for (reader, pieces) in reads {
        if let [only] = pieces.as_slice()
            && let Some(write) = writer(case, only).filter(|write| write.node() != reader.node())
        {
            let seen = first_seen.entry(write.id).or_insert(reader.end);
            *seen = reader.end.min(*seen);
        }
    }
    let settled = |write: Option<&Operation>| {
        write.map_or(Time::MIN, |write| {
            write.settled().min(first_seen.get(&write.id).copied().unwrap_or(Time::MAX))
        })
    };
    let register = Register::new(&case.timeline, writes);
    for (reader, pieces) in reads {
        let sources = pieces.iter().map(|piece| writer(case, piece));
        let oldest = sources.min_by_key(|write| settled(*write)).flatten();
        // Zeros in a file that should hold data are missing bytes, as well as stale ones.
        let has_bytes = pieces_read(reader).is_some_and(|pieces| !pieces.is_empty());
        let missing = (oldest.is_none() && has_bytes).then_some(Promise::Intact);
        register.check(verdict, reader, settled(oldest), missing, || describe(oldest));
    }
}

fn check_stamps(case: &Case, verdict: &mut Verdict, operations: &[&Operation]) {
    let stamps: Vec<_> =
        operations.iter().copied().filter(|it| it.action.commit().is_some()).collect();
    let register = Register::new(&case.timeline, &stamps);
    for observer in operations.iter().filter(|it| matches!(it.action, Action::Stat(_))) {
        let stamp = match observer.outcome {
            Outcome::Attributes { modified_ns, .. } if modified_ns < OperationId::LIMIT => {
                let stamp = case.by_id.get(&OperationId(modified_ns)).copied();
                stamp.filter(|stamp| stamp.path == observer.path)
            }
            Outcome::Attributes { .. } | Outcome::Absent => None,
            _ => continue,
        };
        let settled = stamp.map_or(Time::MIN, Operation::settled);
        register.check(verdict, observer, settled, None, || describe(stamp));
    }
}

/// A staged file that is left at the end was never renamed, so it cannot also be the target.
fn check_staged_files(case: &Case, verdict: &mut Verdict) {
    for leftover in case.history.operations.iter().filter(|it| it.action == Action::READ) {
        let Some(replace) = staged_by(&leftover.path).and_then(|id| case.by_id.get(&id)) else {
            continue;
        };
        let in_both = case.by_path[replace.path.as_str()].iter().any(|reader| {
            let first = pieces_read(reader).and_then(<[_]>::first);
            // The survey of a fork shows an earlier moment than the last one does.
            let is_no_later =
                reader.id.session() == leftover.id.session() || reader.end < leftover.start;
            reader.node() == SURVEYOR
                && is_no_later
                && first.is_some_and(|piece| piece.origin == Origin::Write(replace.id, 0))
        });
        verdict.check(&[Promise::Visible], !in_both && !replace.is_owed_at(leftover.start), || {
            format!("a rename left its source behind\n{leftover}\n{replace}")
        });
    }
}

fn staged_by(path: &str) -> Option<OperationId> {
    let (directory, name) = split(path);
    name.parse().ok().filter(|_| directory.ends_with("staging")).map(OperationId)
}

/// The pieces of `length` bytes from `start`. Past the end of the file they are zeros.
pub(super) fn excerpt(pieces: &[Stretch], start: u64, length: u64) -> Vec<Stretch> {
    let endless_zeros = Stretch { origin: Origin::Zeros, length: start + length };
    let (mut position, mut within) = (0, Vec::<Stretch>::new());
    for piece in pieces.iter().chain([&endless_zeros]) {
        let (from, until) = (start.max(position), (start + length).min(position + piece.length));
        if from < until {
            let origin = piece.origin.advanced(from - position);
            match within.last_mut() {
                Some(last) if last.origin == origin => last.length += until - from,
                _ => within.push(Stretch { origin, length: until - from }),
            }
        }
        position += piece.length;
    }
    within
}

fn describe(write: Option<&Operation>) -> String {
    write.map_or("the state before any write".into(), Operation::to_string)
}
