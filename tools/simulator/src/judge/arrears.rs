//! Finding the writes of other mounts that a call would publish or confirm.

use std::collections::{BTreeMap, BTreeSet};

use tarn_format::Ino;
use tarn_fs::{RenameMode, Timing};

use crate::chronicle::Chronicle;
use crate::history::{Answer, Call, Event, Fact, ProcessId, Returned};
use crate::reference::{Occasion, Reference};

/// A mount's writes to one file, which are neither committed nor reported as lost.
pub(super) struct Debt {
    pub(super) debtor: ProcessId,
    ino: Ino,
    pub(super) is_lost: bool,
}

/// What other mounts owed to the files of `call`, which is at `position`, at some time during it.
pub(super) fn debts(chronicle: &Chronicle, position: usize, call: &Returned) -> Vec<Debt> {
    let history = &chronicle.history[..position];
    let mut debts = outstanding(history, call);
    debts.retain(|debt| debt.debtor != chronicle.history[position].process);
    // Names and modes may change while the call waits.
    let (mut tree, mut concerned) = (Reference::new(), BTreeSet::new());
    for (at, event) in chronicle.history[..=position].iter().enumerate() {
        if at >= call.began.0 {
            let files = debts.iter().map(|debt| debt.ino);
            concerned.extend(files.filter(|file| concerns(&call.call, *file, &tree)));
        }
        if let Fact::Returned(change) = &event.fact
            && change.batch.is_some_and(|batch| chronicle.survives(batch))
        {
            let new = if let Ok(Answer::Inode(ino)) = change.answer { ino } else { Ino::ROOT };
            tree.apply(&change.call, new, Occasion::of(event.process, at));
        }
    }
    debts.retain(|debt| concerned.contains(&debt.ino));
    debts
}

/// The debts in `history` that had not ended when `call` began.
fn outstanding(history: &[Event], call: &Returned) -> Vec<Debt> {
    let mut debts = BTreeMap::<ProcessId, BTreeMap<Ino, Debt>>::new();
    for Event { at, process, fact } in history {
        let own = debts.entry(*process).or_default();
        match fact {
            Fact::Killed if *at + Timing::LEASE < call.began.1 => own.clear(),
            Fact::Killed | Fact::Lapsed => own.values_mut().for_each(|debt| debt.is_lost = true),
            Fact::Returned(other) => {
                let is_over = other.has_ended_by(call.began.0);
                match (&other.call, &other.answer) {
                    (&Call::Stage(ino, _), Ok(_)) => {
                        own.entry(ino).or_insert(Debt { debtor: *process, ino, is_lost: false });
                    }
                    (Call::Refuse(ino, _), _) => {
                        own.entry(*ino).and_modify(|debt| debt.is_lost = true);
                    }
                    (Call::Commit(ino, _), Ok(_)) if is_over => _ = own.remove(ino),
                    (Call::Sync(cover), Err(_)) if is_over => {
                        for owed in debts.values_mut() {
                            owed.retain(|it, debt| *it != cover.ino || !debt.is_lost);
                        }
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }
    debts.into_values().flat_map(BTreeMap::into_values).collect()
}

/// Whether `call` would publish or confirm the bytes of `file`, if it were made in `tree`.
fn concerns(call: &Call, file: Ino, tree: &Reference) -> bool {
    let moves = |name| tree.find(name).is_ok_and(|moved| tree.is_within(file, moved));
    match call {
        Call::Rename(from, to, mode) => moves(from) || (*mode == RenameMode::Exchange && moves(to)),
        Call::Link(ino, _) => *ino == file,
        Call::SetMode(ino, mode) => *ino == file && mode & !tree.mode(file) != 0,
        Call::Sync(cover) => cover.ino == file,
        _ => false,
    }
}
