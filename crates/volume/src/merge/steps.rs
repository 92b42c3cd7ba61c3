//! Putting a merge's copies in place, and taking away what the fork has removed, without losing a save.
//!
//! A file leaves its path only by a rename that the daemon makes conditional on its [`Stamp`], and a directory only by
//! `rmdir`. So the private directory never holds a save, and whoever finds it abandoned may remove it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

use rustix::fs::{AtFlags, RenameFlags, renameat, renameat_with, unlinkat};
use rustix::io::Errno;
use tarn_format::Stamp;

use super::decision::Plan;
use super::target::{Found, Tree};
use crate::VolumeError;
use crate::error::At;
use crate::guarded_path::path_of;
use crate::lookup::each;
use crate::restore::placing::open_up;

/// A writer that has stalled is back, or has been given up, well within this many rests.
const RESTS_MAX: usize = 300;
const REST: Duration = Duration::from_millis(200);

/// The stamp of each file that is to be replaced or removed, by its row.
pub(super) type Stamps = BTreeMap<usize, Stamp>;
/// The rows that have not been merged, each with its error unless it has been changed meanwhile.
pub(super) type Missed = BTreeMap<usize, Option<io::Error>>;

pub(super) struct Steps<'a> {
    pub(super) tree: &'a Tree,
    pub(super) plan: &'a Plan,
    pub(super) private: Private,
    pub(super) stamps: Stamps,
}

/// The directory with the copies. Each step finds it by name, so none is taken once another merge has begun to remove it.
#[derive(Clone)]
pub(super) struct Private {
    pub(super) name: String,
    /// Whoever owns the tree could put another in its place.
    pub(super) ino: u64,
}

impl Private {
    fn open(&self, tree: &Tree) -> io::Result<File> {
        match tree.find(self.name.as_ref())? {
            Some(found) if found.metadata()?.ino() == self.ino => Ok(found),
            _ => Err(io::Error::other("the merge's private directory has been taken away")),
        }
    }
}

/// They stand for the files as the plan saw them only if [`Plan::overtaken_in`] finds nothing afterwards.
pub(super) async fn read_stamps(tree: &Tree, plan: &Plan) -> Result<Stamps, VolumeError> {
    let read = |tree: &Tree, path: &Path| {
        let mut value = [0; 8];
        let Some(file) = tree.find(path)? else { return Ok(Stamp(0)) };
        match rustix::fs::getxattr(path_of(&file), Stamp::XATTR, &mut value) {
            Err(Errno::OPNOTSUPP) => {
                let why = "its daemon is too old to replace a file safely. Run `tarn upgrade` on that mount";
                Err(io::Error::new(io::ErrorKind::Unsupported, why))
            }
            Err(Errno::STALE | Errno::NOENT) => Ok(Stamp(0)),
            outcome => Ok(outcome.map(|_| Stamp(u64::from_le_bytes(value)))?),
        }
    };
    let stamp = async |row: usize| {
        let path = &plan.rows[row].path;
        patiently(tree, path, read).await.at(&tree.path().join(path)).map(|stamp| (row, stamp))
    };
    // This also finds a database that stays, and is in use.
    let mut files = BTreeSet::from_iter(plan.rows_that_go().chain(plan.rows_of_databases()));
    files.retain(|row| plan.rows[*row].ours.as_ref().is_some_and(|it| !it.is_directory()));
    Ok(each(files, stamp).await?.into_iter().collect())
}

impl Steps<'_> {
    /// Takes every step. Removals come after the new names, so a renamed file always has one.
    pub(super) async fn take(&self) -> Missed {
        let (plan, rows) = (self.plan, &self.plan.rows);
        let (late, early): (Vec<_>, Vec<_>) = (0..plan.units.len())
            .filter(|unit| rows[plan.units[*unit].start].theirs.is_some())
            .partition(|unit| rows[plan.units[*unit].start].ours_is_directory());
        let (directories, files): (Vec<_>, Vec<_>) =
            plan.rows_that_go().partition(|row| rows[*row].ours_is_directory());
        let mut by_depth = BTreeMap::<_, Vec<_>>::new();
        for row in directories {
            by_depth.entry(rows[row].path.iter().count()).or_default().push(row);
        }

        let mut missed = Missed::new();
        let is_beside = |row: &usize| plan.database_of(*row).is_some();
        let (units_beside, early): (Vec<_>, _) =
            early.into_iter().partition(|unit| is_beside(&plan.units[*unit].start));
        self.place_all(early, &mut missed).await;
        let closed = |row: &usize| rows[*row].ours.as_ref().is_some_and(|it| it.shape.is_closed());
        for level in by_depth.values() {
            let open = |row| self.on_directory(row, |_, _, it| open_up(it).map(drop));
            note(level.iter().copied().filter(closed), open, &mut missed).await;
        }
        let (mut beside, removed): (Vec<_>, Vec<_>) =
            files.into_iter().filter(|row| rows[*row].theirs.is_none()).partition(is_beside);
        note(removed, |row| self.remove_file(row), &mut missed).await;
        // The files beside a database follow it, or stay with it.
        let starts = units_beside.iter().map(|unit| plan.units[*unit].start);
        for row in starts.chain(beside.iter().copied()) {
            if plan.database_of(row).is_some_and(|it| missed.contains_key(&it)) {
                missed.insert(row, None);
            }
        }
        beside.retain(|row| !missed.contains_key(row));
        note(beside, |row| self.remove_file(row), &mut missed).await;
        self.place_all(units_beside, &mut missed).await;
        for level in by_depth.values().rev() {
            note(level.iter().copied(), |row| self.on_directory(row, remove), &mut missed).await;
            let left = level.iter().copied().filter(|row| closed(row) && missed.contains_key(row));
            let close = |row: usize| {
                let mode = rows[row].ours.as_ref().map_or(0, |it| it.shape.mode);
                self.on_directory(row, move |_, _, it| set_mode(it, mode))
            };
            note(left, close, &mut Missed::new()).await;
        }
        self.place_all(late, &mut missed).await;
        missed
    }

    async fn place_all(&self, units: Vec<usize>, missed: &mut Missed) {
        let units =
            BTreeMap::from_iter(units.into_iter().map(|it| (self.plan.units[it].start, it)));
        let rows = Vec::from_iter(units.keys().copied().filter(|row| !missed.contains_key(row)));
        note(rows, |row| self.place(row, units[&row]), missed).await;
    }

    /// Moves the copy of `unit` to the path of its first `row`.
    async fn place(&self, row: usize, unit: usize) -> io::Result<()> {
        let (path, stamp) = (&self.plan.rows[row].path, self.stamps.get(&row));
        let (mut copy, mut flags) = (unit.to_string(), RenameFlags::NOREPLACE);
        if let Some(stamp) = stamp {
            let (private, old, new) = (self.private.clone(), copy, stamp.name(row));
            (copy, flags) = (new.clone(), RenameFlags::EXCHANGE);
            let name = move |tree: &Tree, _: &Path| {
                let private = private.open(tree)?;
                io::Result::Ok(renameat(&private, old, &private, new)?)
            };
            self.tree.try_on(path, name).await?;
        }
        let private = self.private.clone();
        let place = move |tree: &Tree, path: &Path| {
            let (parent, name) = tree.parent_of(path)?;
            Ok(renameat_with(private.open(tree)?, &copy, parent, name, flags)?)
        };
        patiently(self.tree, path, place).await?;
        let shape = self.plan.rows[row].theirs.as_ref().map(|it| &it.shape);
        // It had to be open to be moved.
        match shape.filter(|it| it.is_closed()).map(|it| it.mode) {
            Some(mode) => {
                self.tree.try_on(path, move |it, path| set_mode(&it.get(path)?, mode)).await
            }
            None => Ok(()),
        }
    }

    async fn remove_file(&self, row: usize) -> io::Result<()> {
        let (private, new) = (self.private.clone(), self.stamps[&row].name(row));
        let remove = move |tree: &Tree, path: &Path| {
            let (parent, name) = tree.parent_of(path)?;
            Ok(renameat_with(parent, name, private.open(tree)?, &new, RenameFlags::NOREPLACE)?)
        };
        patiently(self.tree, &self.plan.rows[row].path, remove).await
    }

    /// Does `work` on the directory of `row`, if it is still the one that the plan saw.
    async fn on_directory(
        &self,
        row: usize,
        work: impl FnOnce(&Tree, &Path, &File) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let row = &self.plan.rows[row];
        let ino = row.ours.as_ref().map(|it| it.ino);
        let work = move |tree: &Tree, path: &Path| match tree.get(path)? {
            directory if Some(Found::of(&directory)?.ino) == ino => work(tree, path, &directory),
            _ => Err(Errno::CANCELED.into()),
        };
        self.tree.try_on(&row.path, work).await
    }
}

/// Takes a `step` for each of `rows`, and notes those that fail.
async fn note<F: Future<Output = io::Result<()>>>(
    rows: impl IntoIterator<Item = usize>,
    step: impl Fn(usize) -> F,
    missed: &mut Missed,
) {
    let Ok(taken) = each(rows, async |row| Ok::<_, Infallible>((row, step(row).await))).await;
    for (row, error) in taken.into_iter().filter_map(|(row, it)| Some((row, it.err()?))) {
        missed.entry(row).or_insert(Some(error).filter(|error| !is_overtaken(error)));
    }
}

/// Does `work`, once no writer of the volume is stalled.
async fn patiently<T: Send + 'static>(
    tree: &Tree,
    path: &Path,
    work: impl Fn(&Tree, &Path) -> io::Result<T> + Clone + Send + 'static,
) -> io::Result<T> {
    for _ in 0..RESTS_MAX {
        match tree.try_on(path, work.clone()).await {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                tokio::time::sleep(REST).await
            }
            Err(error) if error.raw_os_error() == Some(libc::EBUSY) => {
                let why =
                    "a program has this database in use. End that, or leave it out with --exclude";
                return Err(io::Error::new(io::ErrorKind::ResourceBusy, why));
            }
            outcome => return outcome,
        }
    }
    let why =
        "a mount that has stalled may have unsaved writes to it. `tarn status` names that mount";
    Err(io::Error::new(io::ErrorKind::ResourceBusy, why))
}

fn remove(tree: &Tree, path: &Path, _: &File) -> io::Result<()> {
    let (parent, name) = tree.parent_of(path)?;
    Ok(unlinkat(parent, name, AtFlags::REMOVEDIR)?)
}

fn set_mode(directory: &File, mode: u16) -> io::Result<()> {
    fs::set_permissions(path_of(directory), Permissions::from_mode(mode.into()))
}

/// Whether a step has failed because somebody has changed what it concerns.
fn is_overtaken(error: &io::Error) -> bool {
    use Errno as E;
    let errno = Errno::from_io_error(error);
    matches!(errno, Some(E::CANCELED | E::NOENT | E::EXIST | E::NOTDIR | E::NOTEMPTY))
}
