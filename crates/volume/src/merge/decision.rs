//! From how each path compares to what a merge does with it.
//!
//! Paths that are each free of conflict may still not make a tree. So it is also a conflict if one side has removed a
//! directory in which the other has added or changed anything.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};

use rustix::process::geteuid;
use tarn_format::{Ino, InodeSummary, Kind};

use super::rows::{Row, Verdict};
use super::target::Tree;
use crate::lookup::each;
use crate::{Change, Difference, VolumeError};

/// A side of a merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// The mounted volume.
    Ours,
    /// The fork.
    Theirs,
}

pub(super) struct Plan {
    /// In order, so each is followed by those below it.
    pub(super) rows: Vec<Row>,
    /// For each row, whether it is to have what the fork has.
    pub(super) is_taken: Vec<bool>,
    /// Each is a path that is added, replaced or removed, and the rows below it.
    pub(super) units: Vec<Range<usize>>,
    /// The directories that stay, and get other attributes.
    pub(super) directories: Vec<usize>,
    /// For a file of the fork's, a row at which the target has that same file. It gets a further name, and is not copied.
    pub(super) originals: BTreeMap<Ino, usize>,
    /// Those of each conflict.
    winners: BTreeMap<usize, Option<Side>>,
}

/// What the rows right below a directory ask of it.
#[derive(Clone, Copy, Default)]
struct Needs {
    /// It has something that is left out.
    must_stay: bool,
    has_our_work: bool,
    has_their_work: bool,
}

impl Plan {
    pub(super) fn make(mut rows: Vec<Row>, winner: Option<Side>) -> Self {
        let (parents, ends) = shape_of(&rows);
        let mut needs = vec![Needs::default(); rows.len()];
        for (number, row) in rows.iter_mut().enumerate().rev() {
            let below = needs[number];
            row.verdict = match (row.verdict, row.ours_is_directory(), row.theirs_is_directory()) {
                (Verdict::Changed, true, false) if below.has_our_work => Verdict::Conflict,
                (Verdict::Changed, true, false) if below.must_stay => match row.theirs {
                    Some(_) => Verdict::Conflict,
                    None => Verdict::LeftOut,
                },
                (Verdict::Unchanged, false, true) if below.has_their_work => Verdict::Conflict,
                (verdict, ..) => verdict,
            };
            let Some(parent) = parents[number] else { continue };
            let is_new = matches!(row.verdict, Verdict::Changed | Verdict::Conflict);
            let is_ours = matches!(row.verdict, Verdict::Unchanged | Verdict::Conflict);
            needs[parent].must_stay |= below.must_stay || row.verdict == Verdict::LeftOut;
            needs[parent].has_our_work |= is_ours && row.ours.is_some();
            needs[parent].has_their_work |= is_new && row.theirs.is_some();
        }

        let (mut is_taken, mut winners) = (vec![false; rows.len()], BTreeMap::new());
        let (mut units, mut directories) = (Vec::<Range<usize>>::new(), Vec::new());
        for (number, row) in rows.iter().enumerate() {
            let is_in_unit = units.last().is_some_and(|unit| unit.contains(&number));
            let has_place =
                parents[number].is_none_or(|it| is_taken[it] || rows[it].ours_is_directory());
            let is_removable = !needs[number].must_stay || row.theirs_is_directory();
            if row.verdict == Verdict::Conflict {
                winners.insert(
                    number,
                    winner.map(|side| if is_removable { side } else { Side::Ours }),
                );
            }
            is_taken[number] = has_place
                && match row.verdict {
                    _ if is_in_unit && row.ours.is_some() => true,
                    Verdict::Changed => true,
                    Verdict::Conflict => winners[&number] == Some(Side::Theirs),
                    _ => false,
                };
            if is_taken[number] && !is_in_unit {
                match row.ours_is_directory() && row.theirs_is_directory() {
                    true => directories.push(number),
                    false => units.push(number..ends[number]),
                }
            }
        }
        let originals = originals(&rows, &is_taken);
        Self { rows, is_taken, units, directories, originals, winners }
    }

    pub(super) fn conflicts(&self) -> Vec<(PathBuf, Option<Side>)> {
        self.winners.iter().map(|(row, winner)| (self.rows[*row].path.clone(), *winner)).collect()
    }

    pub(super) fn paths_with(&self, verdict: Verdict) -> Vec<PathBuf> {
        self.rows.iter().filter(|row| row.verdict == verdict).map(|row| row.path.clone()).collect()
    }

    /// What becomes of the target, but for the rows that stay `unmerged`.
    pub(super) fn changes(&self, unmerged: &BTreeSet<usize>) -> Vec<Difference> {
        let mut changes = Vec::new();
        let taken =
            (0..self.rows.len()).filter(|row| self.is_taken[*row] && !unmerged.contains(row));
        for row in taken.map(|row| &self.rows[row]) {
            let (old, new) =
                (row.ours.as_ref().map(|it| it.shape.kind), row.version().map(|it| it.kind));
            let mut push = |kind: Option<Kind>, change| {
                changes.extend(kind.map(|kind| Difference {
                    path: row.path.clone(),
                    change,
                    kind,
                }));
            };
            if old == new {
                push(new, Change::Modified);
            } else {
                push(old, Change::Deleted);
                push(new, Change::Added);
            }
        }
        changes
    }

    /// The rows whose base moves on with this merge.
    pub(super) fn rows_with_news(&self) -> impl Iterator<Item = usize> {
        (0..self.rows.len()).filter(|row| match self.rows[*row].verdict {
            // An old version must not become the base because the target happens to have it, or has refused it.
            _ if self.rows[*row].may_be_old => self.is_taken[*row],
            Verdict::Unchanged => self.rows[*row].is_unsettled(),
            Verdict::Agreed | Verdict::Changed | Verdict::Conflict => true,
            Verdict::LeftOut | Verdict::Unsaved => false,
        })
    }

    /// The rows at which something of the target's is replaced or removed.
    pub(super) fn rows_that_go(&self) -> impl Iterator<Item = usize> {
        self.units.iter().flat_map(Range::clone).filter(|row| self.rows[*row].ours.is_some())
    }

    /// For each database that changes, its row, and those of the files beside it.
    pub(super) fn databases(&self) -> BTreeMap<usize, Vec<usize>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (number, row) in self.rows.iter().enumerate() {
            if let Some(database) = row.database.as_ref().and_then(|it| self.row_at(it)) {
                all.entry(database).or_default().extend(Some(number).filter(|it| *it != database));
            }
        }
        all.retain(|database, beside| beside.iter().chain([database]).any(|it| self.is_taken[*it]));
        all
    }

    fn row_at(&self, path: &Path) -> Option<usize> {
        self.rows.binary_search_by(|it| (*it.path).cmp(path)).ok()
    }

    pub(super) fn has_news(&self) -> bool {
        self.rows_with_news().next().is_some()
    }

    pub(super) fn version_to_record(&self, row: usize) -> Option<&InodeSummary> {
        let row = &self.rows[row];
        if row.verdict == Verdict::Unchanged { row.base.as_ref() } else { row.version() }
    }

    /// The paths on which the plan rests, and that have been changed since it was made.
    pub(super) async fn overtaken_in(&self, tree: &Tree) -> Result<Vec<PathBuf>, VolumeError> {
        tree.forget_landings();
        let tops = self.units.iter().map(|unit| unit.start);
        let replaced =
            (0..self.rows.len()).filter(|it| self.is_taken[*it] && self.rows[*it].ours.is_some());
        let beside =
            self.databases().into_iter().flat_map(|(it, beside)| beside.into_iter().chain([it]));
        let rows = BTreeSet::from_iter(
            tops.chain(replaced).chain(beside).chain(self.originals.values().copied()),
        );
        let check = async |row: usize| {
            let Row { path, ours, .. } = &self.rows[row];
            let is_as_planned = match (tree.run(path, Tree::look).await?, ours) {
                (Some(now), Some(then)) => now.is_still(then),
                (now, then) => now.is_none() && then.is_none(),
            };
            Ok::<_, VolumeError>((!is_as_planned).then(|| path.clone()))
        };
        Ok(each(rows, check).await?.into_iter().flatten().collect())
    }
}

/// For each row, its parent, and where the rows below it end.
fn shape_of(rows: &[Row]) -> (Vec<Option<usize>>, Vec<usize>) {
    let (mut parents, mut ends, mut above) = (Vec::new(), vec![rows.len(); rows.len()], Vec::new());
    for (number, row) in rows.iter().enumerate() {
        let depth = row.path.iter().count();
        above.drain(depth..).for_each(|ended: usize| ends[ended] = number);
        parents.push(above.last().copied());
        above.push(number);
    }
    (parents, ends)
}

/// The files that the fork has renamed or linked, and that neither side has changed otherwise.
fn originals(rows: &[Row], is_taken: &[bool]) -> BTreeMap<Ino, usize> {
    let taken = rows.iter().zip(is_taken).filter(|(_, is_taken)| **is_taken);
    let wanted =
        BTreeMap::from_iter(taken.filter_map(|(row, _)| row.version()).map(|it| (it.ino, it)));
    let original = |(number, row): (usize, &Row)| {
        let (base, found) = (row.base.as_ref().filter(|_| row.has_base)?, row.ours.as_ref()?);
        // A name that stays must be that file's in the fork too.
        let ino = if is_taken[number] { base.ino } else { row.version()?.ino };
        let file = wanted.get(&ino).filter(|file| file.kind == Kind::File)?;
        let is_same = match is_taken[number] {
            true => (base.shape, base.extents) == (file.shape, file.extents),
            false => row.verdict == Verdict::Unchanged,
        };
        // The kernel may refuse a link to another user's file.
        let may_link = geteuid().is_root() || found.shape.uid == geteuid().as_raw();
        (is_same && may_link).then_some((ino, number))
    };
    rows.iter().enumerate().filter_map(original).collect()
}
