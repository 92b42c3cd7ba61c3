//! Finding the writes of other mounts that a call would publish or confirm.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tarn_format::Ino;
use tarn_fs::{RenameMode, Timing};

use crate::chronicle::Chronicle;
use crate::history::{Answer, Call, Edit, Event, Fact, ProcessId, Returned};
use crate::reference::{Occasion, Reference};

/// A mount's writes to one file, which are neither committed nor reported as lost.
pub(super) struct Debt {
    pub(super) debtor: ProcessId,
    ino: Ino,
    pub(super) is_lost: bool,
    pub(super) is_out_of_reach: bool,
}

/// What other mounts owed to the files of `call`, which is at `position`, at some time during it.
/// A debtor is out of reach if a fault has kept it so at any time after `lately`.
pub(super) fn debts(
    chronicle: &Chronicle,
    position: usize,
    call: &Returned,
    lately: Duration,
) -> Vec<Debt> {
    let history = &chronicle.history[..position];
    let mut debts = outstanding(history, call, lately);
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
fn outstanding(history: &[Event], call: &Returned, lately: Duration) -> Vec<Debt> {
    let (mut faults, mut relieved_lately) = (BTreeMap::<ProcessId, u32>::new(), BTreeSet::new());
    let mut debts = BTreeMap::<ProcessId, BTreeMap<Ino, Debt>>::new();
    let mut dead = BTreeSet::new();
    for Event { at, process, fact } in history {
        dead.extend(matches!(fact, Fact::Killed).then_some(*process));
        let own = debts.entry(*process).or_default();
        let faults = faults.entry(*process).or_default();
        match fact {
            Fact::Harmed => *faults += 1,
            Fact::Relieved => {
                *faults -= 1;
                relieved_lately.extend((*at > lately).then_some(*process));
            }
            Fact::Killed if *at + Timing::LEASE < call.began.1 => own.clear(),
            // Others can tell that its programs have ended, so its death loses nothing.
            Fact::Killed if *faults == 0 => own.retain(|_, _| *at > lately),
            Fact::Killed | Fact::Lapsed => own.values_mut().for_each(|debt| debt.is_lost = true),
            Fact::Returned(other) => {
                let is_over = other.has_ended_by(call.began.0);
                match (&other.call, &other.answer) {
                    (&Call::Stage(ino, _), Ok(_)) => {
                        let (debtor, is_lost, is_out_of_reach) = (*process, false, false);
                        own.entry(ino).or_insert(Debt { debtor, ino, is_lost, is_out_of_reach });
                    }
                    (Call::Refuse(ino, _), _) => {
                        own.entry(*ino).and_modify(|debt| debt.is_lost = true);
                    }
                    (Call::Commit(ino, staged), Ok(_)) if is_over => {
                        own.remove(ino);
                        if staged.iter().any(|it| matches!(it.edit, Edit::Truncate(0))) {
                            end_losses(&mut debts, *ino, &dead);
                        }
                    }
                    (Call::Sync(cover), Err(_)) if is_over => {
                        end_losses(&mut debts, cover.ino, &dead)
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }
    let mut debts = Vec::from_iter(debts.into_values().flat_map(BTreeMap::into_values));
    for debt in &mut debts {
        debt.is_out_of_reach = faults[&debt.debtor] > 0 || relieved_lately.contains(&debt.debtor);
    }
    debts
}

fn end_losses(
    debts: &mut BTreeMap<ProcessId, BTreeMap<Ino, Debt>>,
    file: Ino,
    dead: &BTreeSet<ProcessId>,
) {
    for (debtor, owed) in debts {
        if dead.contains(debtor) {
            // Until its lease has run out, it may only be stalled.
            owed.entry(file).and_modify(|debt| debt.is_lost = false);
        } else {
            owed.retain(|ino, debt| *ino != file || !debt.is_lost);
        }
    }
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
