//! Other mounts' unsaved changes that this mount had shown, and has dropped.
//!
//! A mount that is suspended drops the batches that it carries. They are nearly always stored by
//! another route. But if their maker was suspended too, they are missing until it has made them again,
//! or for good. Whatever was built on them waits until that is decided, and fails if they are lost.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tarn_format::{BatchId, Ino, Key};

use super::outbox::NewPath;
use super::transaction::{Incomplete, Transaction};
use super::view::View;
use crate::message::Roster;

/// The number of a dropped batch whose maker has since used that number for another.
const REUSED: u64 = u64::MAX;

/// What has become of a batch that was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fate {
    /// The view has it.
    Found,
    /// Its maker is at work and has lost nothing, so its changes come with the leases on their keys.
    WithItsMaker,
    /// Its maker is absent.
    Undecided,
    /// Its maker has lapsed or gone.
    Lost,
}

/// One opening of an inode. Of two, the lesser is subject to every doubt about the inode itself that the other is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Opening {
    pub(super) ino: Ino,
    /// How many doubts had been raised by then.
    pub(super) since: u64,
    /// How many times an inode had been opened by then.
    pub(super) number: u64,
}

/// The doubts about each open inode.
#[derive(Debug, Default)]
pub(super) struct Doubts {
    by_inode: BTreeMap<Ino, Vec<Doubt>>,
    paths: Vec<DroppedPaths>,
    /// How many have been raised. A doubt concerns only those who opened its inode before it.
    pub(super) raised: u64,
}

/// The new paths that one suspension dropped. A file does not know its path, so any may be on one that has been
/// opened or named since. Writes to it do not depend on that.
#[derive(Debug)]
struct DroppedPaths {
    /// The inodes that were open then and still are, each with whether an unsaved change had given it a name.
    open: BTreeMap<Ino, bool>,
    /// One for each batch, with how many times an inode had been opened before this mount knew of it.
    doubts: Vec<(u64, Doubt)>,
}

/// One maker's dropped changes to one inode, or the new paths in one dropped batch.
#[derive(Clone, Debug)]
pub(super) struct Doubt {
    number: u64,
    /// The last batch that held any of them.
    batch: BatchId,
    /// The keys that they changed, as this mount last showed them.
    shown: Vec<(Key, Option<Bytes>)>,
}

impl Fate {
    pub(super) fn of(batch: BatchId, roster: &Roster, view: &View) -> Self {
        let absence = roster.absence_of(batch.writer);
        let survived = absence.and_then(|absence| absence.resumed_after);
        match absence {
            _ if survived.map_or(view.has_applied(batch), |last| batch.sequence <= last) => {
                Self::Found
            }
            Some(absence) if !absence.has_lapsed => Self::Undecided,
            None if roster.members.iter().any(|it| it.0 == batch.writer) => Self::WithItsMaker,
            _ => Self::Lost,
        }
    }
}

impl Doubts {
    /// Doubts the `dropped` changes, each a key and its batch. The `view` must still show them.
    pub(super) fn raise<'a>(
        &mut self,
        dropped: impl Iterator<Item = (&'a Key, BatchId)>,
        view: &View,
    ) {
        let earlier = self.raised;
        for (key, batch) in dropped {
            let doubts = self.by_inode.entry(key.ino()).or_default();
            let is_same = |it: &Doubt| it.number > earlier && it.batch.writer == batch.writer;
            let position = doubts.iter().position(is_same).unwrap_or_else(|| {
                self.raised += 1;
                doubts.push(Doubt { number: self.raised, batch, shown: Vec::new() });
                doubts.len() - 1
            });
            doubts[position].batch = batch;
            doubts[position].shown.push((key.clone(), view.get(key).unwrap_or_default()));
        }
    }

    /// The same for the `dropped` paths, which are in order. Some of the `open` inodes may be among the `named`.
    pub(super) fn raise_about_paths<'a>(
        &mut self,
        dropped: impl Iterator<Item = &'a NewPath>,
        open: impl Iterator<Item = Ino>,
        named: &BTreeSet<Ino>,
        view: &View,
    ) {
        let mut doubts = Vec::new();
        for paths in Vec::from_iter(dropped).chunk_by(|one, next| one.batch == next.batch) {
            let shown =
                |path: &&NewPath| (path.name.clone(), view.get(&path.name).unwrap_or_default());
            let NewPath { batch, openings, .. } = *paths[0];
            self.raised += 1;
            let shown = paths.iter().map(shown).collect();
            doubts.push((openings, Doubt { number: self.raised, batch, shown }));
        }
        let open: BTreeMap<_, _> = open.map(|ino| (ino, named.contains(&ino))).collect();
        if !open.is_empty() && !doubts.is_empty() {
            self.paths.push(DroppedPaths { open, doubts });
        }
    }

    /// Decides what can be decided now, since the roster will not always say what it says now.
    pub(super) fn review(&mut self, roster: &Roster, view: &View) {
        let stands = |Doubt { batch, .. }: &mut Doubt| match Fate::of(*batch, roster, view) {
            Fate::Found => false,
            // Its absence has ended, so all that it made again is durable.
            Fate::WithItsMaker => batch.sequence != REUSED,
            Fate::Undecided | Fate::Lost => {
                if roster.absence_of(batch.writer).is_some_and(|it| it.resumed_after.is_some()) {
                    batch.sequence = REUSED;
                }
                true
            }
        };
        self.by_inode.values_mut().for_each(|doubts| doubts.retain_mut(stands));
        self.retain_paths(stands);
    }

    fn retain_paths(&mut self, stands: impl Fn(&mut Doubt) -> bool) {
        self.paths.retain_mut(|paths| {
            paths.doubts.retain_mut(|(_, doubt)| stands(doubt));
            !paths.doubts.is_empty()
        });
    }

    /// The doubts about `ino` that came after the first `since`.
    pub(super) fn about(&self, ino: Ino, since: u64) -> Vec<Doubt> {
        let doubts = self.by_inode.get(&ino).into_iter().flatten();
        doubts.filter(|doubt| doubt.number > since).cloned().collect()
    }

    /// The doubts about the paths by which `open` may have come.
    fn about_path(&self, open: Opening) -> impl Iterator<Item = &Doubt> {
        self.paths.iter().flat_map(move |paths| {
            let is_named = paths.open.get(&open.ino) == Some(&true);
            let concerning = paths.doubts.iter().filter(move |(openings, doubt)| {
                doubt.number > open.since && (is_named || *openings <= open.number)
            });
            concerning.map(|(_, doubt)| doubt)
        })
    }

    pub(super) fn concern(&self, open: Opening) -> bool {
        !self.about(open.ino, open.since).is_empty() || self.about_path(open).next().is_some()
    }

    fn dismiss(&mut self, ino: Ino, number: u64) {
        if let Some(doubts) = self.by_inode.get_mut(&ino) {
            doubts.retain(|doubt| doubt.number != number);
        }
        self.retain_paths(|doubt| doubt.number != number);
    }

    pub(super) fn forget(&mut self, ino: Ino) {
        self.by_inode.remove(&ino);
        self.paths.retain_mut(|paths| {
            paths.open.remove(&ino);
            !paths.open.is_empty()
        });
    }
}

impl Transaction<'_> {
    /// Whether the inode still has every change by another mount that this mount has shown since it was
    /// opened. If that is not yet decided, the operation waits.
    pub fn is_as_shown(&mut self, open: Opening) -> Result<bool, Incomplete> {
        let doubts = self.in_use.with_doubts(|doubts| doubts.about(open.ino, open.since));
        self.resolve_doubts(open.ino, doubts)
    }

    /// The same for the directories and links through which it may have been reached.
    pub(super) fn is_where_shown(&mut self, open: Opening) -> Result<bool, Incomplete> {
        let doubts = self.in_use.with_doubts(|doubts| doubts.about_path(open).cloned().collect());
        self.resolve_doubts(open.ino, doubts)
    }

    fn resolve_doubts(&mut self, ino: Ino, doubts: Vec<Doubt>) -> Result<bool, Incomplete> {
        // All the leases are asked for at once.
        let mut checked = Vec::new();
        for doubt in doubts {
            let mut is_unchanged = true;
            for (key, shown) in &doubt.shown {
                is_unchanged &= self.get_leased(key)? == *shown;
            }
            checked.push((doubt, is_unchanged));
        }
        for (doubt, is_unchanged) in checked {
            if self.effects.lacks_lease {
                return Err(Incomplete(()));
            }
            match Fate::of(doubt.batch, self.roster, self.view) {
                Fate::Undecided if !is_unchanged => return Err(self.await_maker()),
                Fate::Lost if !is_unchanged => {
                    tracing::error!(
                        "inode {ino} has lost another mount's unsaved change, to it or to its path"
                    );
                    return Ok(false);
                }
                _ => self.in_use.with_doubts(|doubts| doubts.dismiss(ino, doubt.number)),
            }
        }
        Ok(true)
    }

    /// Has the operation wait if `ino`, which is missing, is open here and may yet be made again.
    pub(super) fn await_remaking(&mut self, ino: Ino) -> Result<(), Incomplete> {
        // A redo does its own waiting, since the maker may be waiting for it in turn.
        if !self.is_anybody_absent() || self.writer.outbox.redo.is_pending() {
            return Ok(());
        }
        let doubts = self.in_use.with_doubts(|doubts| doubts.about(ino, 0));
        let is_undecided =
            |it: &Doubt| Fate::of(it.batch, self.roster, self.view) == Fate::Undecided;
        if doubts.iter().any(is_undecided) { Err(self.await_maker()) } else { Ok(()) }
    }

    fn await_maker(&mut self) -> Incomplete {
        self.effects.awaits_maker = true;
        Incomplete(())
    }
}
