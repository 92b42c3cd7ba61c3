//! Which mounts have unsaved or lost writes to which files, by the history alone.
//!
//! The history does not say when each mount hears of a loss. So there are two accounts: the marks that may stand,
//! which excuse waits and refusals, and the writes that must still be guarded.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tarn_format::{Ino, WriterId};
use tarn_fs::{RenameMode, Timing};

use crate::chronicle::Chronicle;
use crate::history::{Answer, Call, Edit, Event, Fact, ProcessId, Returned, Staged};
use crate::reference::{Occasion, Reference};

/// After this much calm, every mount knows of a writer that has gone.
const NEWS_MAX: Duration = Timing::LEASE.saturating_add(Duration::from_secs(15));

/// What an edit does to the bytes that are saved, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reason {
    New,
    Extended,
    Overwritten,
}

/// A mount's unsaved changes to one file.
#[derive(Clone, Copy, Debug)]
pub(super) struct Debt {
    pub(super) debtor: ProcessId,
    pub(super) ino: Ino,
    pub(super) reason: Reason,
    /// Where in the history it arose.
    pub(super) since: usize,
    /// Its mount has died, lapsed or dropped the changes.
    is_lost: bool,
    /// Its mount said so itself.
    pub(super) is_admitted: bool,
}

/// What a call does with a file's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Use {
    /// Puts them in the place of another file's.
    Replacing,
    /// Gives them a name that was free.
    Naming,
    Granting,
    Syncing {
        is_writable: bool,
    },
}

/// The debts at one position of a history.
pub(super) struct Debts<'a> {
    chronicle: &'a Chronicle,
    position: usize,
    tree: Reference,
    /// The marks that may stand.
    pub(super) possible: Vec<Debt>,
    /// The edits that have returned, and that a mark must guard.
    pub(super) certain: Vec<Debt>,
    /// The files whose last mark by this mount is lost too, as when its keeper died with it.
    unmarked: BTreeSet<(ProcessId, Ino)>,
    /// The commits that had returned and are lost, of files that nobody has committed to since.
    lost_commits: Vec<(ProcessId, Ino)>,
    owners: BTreeMap<WriterId, ProcessId>,
    sealed: BTreeSet<ProcessId>,
    disturbed_at: Duration,
}

impl<'a> Debts<'a> {
    pub(super) fn new(chronicle: &'a Chronicle) -> Self {
        let (possible, certain, unmarked, lost_commits, owners, sealed, disturbed_at) =
            Default::default();
        let (position, tree) = (0, Reference::new());
        Self {
            chronicle,
            position,
            tree,
            possible,
            certain,
            unmarked,
            lost_commits,
            owners,
            sealed,
            disturbed_at,
        }
    }

    /// Takes in the next event.
    pub(super) fn advance(&mut self) {
        let Event { at, process, ref fact } = self.chronicle.history[self.position];
        match fact {
            Fact::Disturbed | Fact::Harmed | Fact::Relieved => self.disturbed_at = at,
            Fact::Killed | Fact::Lapsed => {
                self.disturbed_at = at;
                self.debts_of(process).for_each(|debt| debt.is_lost = true);
            }
            Fact::Joined(writer) => _ = self.owners.insert(*writer, process),
            Fact::Sealing(writer) => self.sealed.extend(self.owners.get(writer)),
            Fact::Resumed => _ = self.sealed.remove(&process),
            Fact::Revived => self.admit_lost_commits(process),
            Fact::Marked(call, batch) => {
                self.note_marking(process, call, self.chronicle.survives(*batch))
            }
            Fact::Returned(returned) => self.note_call(process, returned, at),
            _ => {}
        }
        self.position += 1;
    }

    /// Whether `debt` is a loss, or may have been found to be one before its own mount has heard of that.
    pub(super) fn is_loss(&self, debt: &Debt) -> bool {
        debt.is_lost || self.sealed.contains(&debt.debtor) && !self.is_paid_later(debt)
    }

    /// Whether its mount will yet save it.
    pub(super) fn is_paid_later(&self, debt: &Debt) -> bool {
        let later = self.chronicle.history[self.position..].iter();
        let ends = later.filter(|it| it.process == debt.debtor).find_map(|it| match &it.fact {
            Fact::Lapsed | Fact::Killed => Some(false),
            Fact::Returned(Returned { call: Call::Refuse(ino, _), .. }) if *ino == debt.ino => {
                Some(false)
            }
            Fact::Returned(Returned { call: Call::Commit(ino, _), batch: Some(batch), .. }) => {
                (*ino == debt.ino && self.chronicle.survives(*batch)).then_some(true)
            }
            _ => None,
        });
        !debt.is_lost && ends == Some(true)
    }

    /// What `call` would do with `file`, if it were made now.
    pub(super) fn use_of(&self, call: &Call, file: Ino) -> Option<Use> {
        let tree = &self.tree;
        tree.answer(call, Ino::ROOT).ok()?;
        match call {
            Call::Rename(from, to, mode) => match (tree.find(from).ok()?, tree.find(to).ok()) {
                (source, None) => (source == file).then_some(Use::Naming),
                (source, Some(target)) if source == target => None,
                (source, Some(target)) => (source == file
                    || *mode == RenameMode::Exchange && target == file)
                    .then_some(Use::Replacing),
            },
            Call::Link(ino, _) if *ino == file => Some(Use::Naming),
            Call::SetMode(ino, mode) if *ino == file && mode & !tree.mode(file) != 0 => {
                Some(Use::Granting)
            }
            Call::Sync(cover) if cover.ino == file => {
                Some(Use::Syncing { is_writable: cover.is_writable })
            }
            _ => None,
        }
    }

    fn note_marking(&mut self, process: ProcessId, call: &Call, survives: bool) {
        match *call {
            Call::Stage(ino, ref edit) => {
                let reason = self.reason_of(ino, edit).unwrap_or(Reason::New);
                self.mark(self.debt(process, ino, reason), survives);
            }
            Call::Sync(cover) if survives => self.end_losses(cover.ino, |_| !cover.is_writable),
            // Its close may first put the loss in the key, and only its fsync take that away.
            Call::Report(ino) if survives => self.end_losses(ino, |_| false),
            _ => {}
        }
    }

    fn note_call(&mut self, process: ProcessId, returned: &Returned, at: Duration) {
        let survives = returned.batch.is_some_and(|batch| self.chronicle.survives(batch));
        match (&returned.call, &returned.answer) {
            (Call::Create(_), &Ok(Answer::Inode(ino))) => {
                self.mark(self.debt(process, ino, Reason::New), survives)
            }
            (&Call::Stage(ino, ref edit), Ok(_)) if !self.unmarked.contains(&(process, ino)) => {
                let debt = self.reason_of(ino, edit).map(|it| self.debt(process, ino, it));
                self.certain.extend(debt);
            }
            (&Call::Refuse(ino, ref edits), _) => {
                // Appends have had no mark, and get one now.
                let has_appends = edits.iter().any(|it| it.edit.is_append());
                self.possible
                    .extend(has_appends.then(|| self.debt(process, ino, Reason::Extended)));
                (self.debts_of(process).filter(|it| it.ino == ino))
                    .for_each(|debt| (debt.is_lost, debt.is_admitted) = (true, true));
            }
            (&Call::Commit(ino, ref edits), _) if survives => {
                self.note_commit(process, ino, edits, at)
            }
            (&Call::Commit(ino, _), _) if returned.ended.is_some() => {
                self.lost_commits.push((process, ino))
            }
            _ => {}
        }
        if survives {
            let new = if let Ok(Answer::Inode(ino)) = returned.answer { ino } else { Ino::ROOT };
            self.tree.apply(&returned.call, new, Occasion::of(process, self.position));
        }
    }

    fn note_commit(&mut self, process: ProcessId, ino: Ino, edits: &[Staged], at: Duration) {
        let empties = edits.iter().any(|it| matches!(it.edit, Edit::Truncate(0)));
        self.lost_commits.retain(|(_, file)| *file != ino);
        let is_known = at - self.disturbed_at > NEWS_MAX;
        let is_paid = |debt: &Debt| debt.ino == ino && debt.debtor == process && !debt.is_lost;
        self.possible.retain(|debt| !is_paid(debt));
        self.certain.retain(|debt| !(is_paid(debt) || empties && debt.ino == ino));
        self.end_losses(ino, |debt| debt.is_lost && (empties || is_known));
    }

    /// A mount that writes again marks the files whose commits its lapse has taken.
    fn admit_lost_commits(&mut self, process: ProcessId) {
        for (_, ino) in Vec::from_iter(self.lost_commits.extract_if(.., |it| it.0 == process)) {
            let reason =
                if self.tree.size(ino) > 0 { Reason::Overwritten } else { Reason::Extended };
            let debt = self.debt(process, ino, reason);
            self.possible.push(Debt { is_lost: true, is_admitted: true, ..debt });
        }
    }

    /// Any loss of `ino` may have ended, and those that pass `is_sure` have.
    fn end_losses(&mut self, ino: Ino, is_sure: impl Fn(&Debt) -> bool) {
        let remaining = |debts: &[Debt], ends: &dyn Fn(&Debt) -> bool| {
            let stands = |debt: &&Debt| !(debt.ino == ino && self.is_loss(debt) && ends(debt));
            Vec::from_iter(debts.iter().filter(stands).copied())
        };
        (self.possible, self.certain) =
            (remaining(&self.possible, &is_sure), remaining(&self.certain, &|_| true));
    }

    fn mark(&mut self, debt: Debt, survives: bool) {
        self.possible.push(debt);
        match survives {
            true => self.unmarked.remove(&(debt.debtor, debt.ino)),
            false => self.unmarked.insert((debt.debtor, debt.ino)),
        };
    }

    fn debt(&self, debtor: ProcessId, ino: Ino, reason: Reason) -> Debt {
        Debt { debtor, ino, reason, since: self.position, is_lost: false, is_admitted: false }
    }

    fn debts_of(&mut self, process: ProcessId) -> impl Iterator<Item = &mut Debt> {
        self.possible.iter_mut().chain(&mut self.certain).filter(move |it| it.debtor == process)
    }

    /// An append to a file that has bytes may do without a mark.
    fn reason_of(&self, ino: Ino, edit: &Edit) -> Option<Reason> {
        let size = self.tree.size(ino);
        match edit.replaces() {
            None => (size == 0).then_some(Reason::New),
            Some(range) if range.start < size => Some(Reason::Overwritten),
            Some(_) => Some(Reason::Extended),
        }
    }
}

impl Use {
    /// Whether it waits while the mount of `debt` is suspended.
    pub(super) fn outwaits(self, debt: &Debt) -> bool {
        match self {
            Self::Replacing | Self::Syncing { .. } => true,
            Self::Granting => debt.reason == Reason::Overwritten,
            Self::Naming => false,
        }
    }

    /// Whether it fails once `debt` is a loss.
    pub(super) fn is_refused_for(self, debt: &Debt) -> bool {
        self.outwaits(debt) && self != Self::Syncing { is_writable: true }
    }
}
