//! Putting a merge's copies in place, and taking away what the fork has removed, without losing a save.
//!
//! A file leaves its path only by a rename that the daemon makes conditional on its [`Stamp`], and a directory only by
//! `rmdir`. So the private directory never holds a save, and whoever finds it abandoned may remove it.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

use rustix::fs::{
    AtFlags, FlockOperation, RenameFlags, fcntl_lock, renameat, renameat_with, symlinkat, unlinkat,
};
use rustix::io::Errno;
use tarn_format::Stamp;

use super::databases::is_log;
use super::decision::Plan;
use super::rows::PLACEHOLDER;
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
    /// Once this is set, no step waits for a stalled writer.
    pub(super) is_stopped: &'a Cell<bool>,
}

/// The directory with the copies. Each step finds it by name, so none is taken once another merge has begun to remove it.
#[derive(Clone)]
pub(super) struct Private {
    pub(super) home: Tree,
    pub(super) name: String,
    /// Whoever owns the tree could put another in its place.
    pub(super) ino: u64,
}

impl Private {
    pub(super) fn open(&self) -> io::Result<File> {
        match self.home.find(self.name.as_ref())? {
            Some(found) if found.metadata()?.ino() == self.ino => Ok(found),
            _ => Err(io::Error::other("the merge's private directory has been taken away")),
        }
    }
}

/// They stand for the files as the plan saw them only if [`Plan::overtaken_in`] finds nothing afterwards.
pub(super) async fn read_stamps(tree: &Tree, plan: &Plan) -> Result<Stamps, VolumeError> {
    let stamp = async |row: usize| {
        let path = &plan.rows[row].path;
        patiently(tree, path, &Cell::new(false), read_stamp)
            .await
            .at(&tree.path().join(path))
            .map(|stamp| (row, stamp))
    };
    // This also finds a database that stays, and is in use.
    let mut files = BTreeSet::from_iter(plan.rows_that_go().chain(plan.databases().into_keys()));
    files.retain(|row| plan.rows[*row].ours.as_ref().is_some_and(|it| !it.is_directory()));
    Ok(each(files, stamp).await?.into_iter().collect())
}

impl Steps<'_> {
    /// Takes every step. Removals come after the new names, so a renamed file always has one.
    pub(super) async fn take(&self) -> Missed {
        let (plan, rows) = (self.plan, &self.plan.rows);
        let tops =
            plan.units.iter().map(|unit| unit.start).filter(|row| rows[*row].theirs.is_some());
        let (late, mut early): (Vec<_>, Vec<_>) =
            tops.partition(|row| rows[*row].ours_is_directory());
        let (directories, files): (Vec<_>, Vec<_>) =
            plan.rows_that_go().partition(|row| rows[*row].ours_is_directory());
        let mut by_depth = BTreeMap::<_, Vec<_>>::new();
        for row in directories {
            by_depth.entry(rows[row].path.iter().count()).or_default().push(row);
        }

        let mut removed =
            Vec::from_iter(files.into_iter().filter(|row| rows[*row].theirs.is_none()));
        let mut databases = plan.databases();
        let due = BTreeSet::from_iter(early.iter().chain(&removed).copied());
        databases.values_mut().for_each(|beside| beside.retain(|row| due.contains(row)));
        databases.retain(|_, beside| !beside.is_empty());
        let bound = BTreeSet::from_iter(
            databases.iter().flat_map(|(it, beside)| beside.iter().chain([it])),
        );
        early.retain(|row| !bound.contains(row));
        removed.retain(|row| !bound.contains(row));

        let mut missed = Missed::new();
        note(early, |row| self.place(row), &mut missed).await;
        let closed = |row: &usize| rows[*row].ours.as_ref().is_some_and(|it| it.shape.is_closed());
        for level in by_depth.values() {
            let open = |row| self.on_directory(row, |_, _, it| open_up(it).map(drop));
            note(level.iter().copied().filter(closed), open, &mut missed).await;
        }
        note(
            databases.keys().copied(),
            |row| self.change_database(row, &databases[&row]),
            &mut missed,
        )
        .await;
        for (database, beside) in &databases {
            if missed.contains_key(database) {
                missed.extend(beside.iter().map(|row| (*row, None)));
            }
        }
        note(removed, |row| self.remove_file(row), &mut missed).await;
        for level in by_depth.values().rev() {
            note(level.iter().copied(), |row| self.on_directory(row, remove), &mut missed).await;
            let left = level.iter().copied().filter(|row| closed(row) && missed.contains_key(row));
            let close = |row: usize| {
                let mode = rows[row].ours.as_ref().map_or(0, |it| it.shape.mode);
                self.on_directory(row, move |_, _, it| set_mode(it, mode))
            };
            note(left, close, &mut Missed::new()).await;
        }
        let late = Vec::from_iter(late.into_iter().filter(|row| !missed.contains_key(row)));
        note(late, |row| self.place(row), &mut missed).await;
        missed
    }

    /// Changes the database of `row` and then the files `beside` it, under a lock that keeps SQLite from reading a mixture.
    async fn change_database(&self, row: usize, beside: &[usize]) -> io::Result<()> {
        let (path, is_taken) = (&self.plan.rows[row].path, self.plan.is_taken[row]);
        let has_logs = beside.iter().any(|it| is_log(&self.plan.rows[*it].path));
        if is_taken && has_logs && self.plan.rows[row].theirs.is_some() {
            return self.replace_database(row, beside).await;
        }
        let _lock = if is_taken {
            // Whoever waited for a lock on the old file would go on with that, beside the new log.
            let (private, copy) = (self.private.clone(), self.copy_of(row));
            let lock_copy = move |_: &Tree, _: &Path| {
                copy.map(|name| lock(&path_of(&private.open()?).join(name))).transpose()
            };
            let lock = self.tree.try_on(path, lock_copy).await?;
            self.change_file(row).await?;
            lock
        } else if let Some(stamp) = self.stamps.get(&row) {
            let lock =
                self.tree.try_on(path, |tree, path| lock(&path_of(&tree.get(path)?))).await?;
            if patiently(self.tree, path, self.is_stopped, read_stamp).await? != *stamp {
                return Err(Errno::CANCELED.into());
            }
            Some(lock)
        } else {
            None
        };
        for row in beside {
            self.change_file(*row).await?;
        }
        Ok(())
    }

    /// No lock outlives a kill. So while its logs change, a database's path has a [`PLACEHOLDER`].
    async fn replace_database(&self, row: usize, beside: &[usize]) -> io::Result<()> {
        let (path, old) = (&self.plan.rows[row].path, self.stamps.get(&row).copied());
        let (private, name) = (self.private.clone(), format!("placeholder{row}"));
        let made = Path::new(&private.name).join(&name);
        let link = name.clone();
        let make = move |_: &Tree, _: &Path| {
            io::Result::Ok(symlinkat(PLACEHOLDER, private.open()?, link)?)
        };
        self.tree.try_on(path, make).await?;
        let placeholder =
            Some(patiently(&self.private.home, &made, self.is_stopped, read_stamp).await?);
        self.put(name, row, old).await?;
        // A log is what a program could have saved to, and the old database can come back until one has changed.
        let (logs, others): (Vec<_>, Vec<_>) =
            beside.iter().partition(|it| is_log(&self.plan.rows[**it].path));
        for (number, file) in logs.into_iter().chain(others).enumerate() {
            let Err(error) = self.change_file(file).await else { continue };
            match old.filter(|_| number == 0) {
                Some(old) => self.put(old.name(row), row, placeholder).await?,
                None => {
                    let why = format!("{error}. It cannot be opened until it has been merged");
                    return Err(io::Error::other(why));
                }
            }
            return Err(error);
        }
        self.put(self.copy_of(row).ok_or(Errno::NOENT)?, row, placeholder).await
    }

    async fn change_file(&self, row: usize) -> io::Result<()> {
        match self.plan.rows[row].theirs {
            Some(_) => self.place(row).await,
            None => self.remove_file(row).await,
        }
    }

    /// The name of the copy that is to go to the path of `row`, if there is one.
    fn copy_of(&self, row: usize) -> Option<String> {
        let unit = self.plan.units.binary_search_by_key(&row, |unit| unit.start).ok();
        unit.filter(|_| self.plan.rows[row].theirs.is_some()).map(|unit| unit.to_string())
    }

    /// Moves `copy` from the private directory to the path of `row`, which must have a file with this `stamp`, or nothing.
    async fn put(&self, mut copy: String, row: usize, stamp: Option<Stamp>) -> io::Result<()> {
        let (path, mut flags) = (&self.plan.rows[row].path, RenameFlags::NOREPLACE);
        if let Some(stamp) = stamp {
            let (private, old, new) = (self.private.clone(), copy, stamp.name(row));
            (copy, flags) = (new.clone(), RenameFlags::EXCHANGE);
            let name = move |_: &Tree, _: &Path| {
                let private = private.open()?;
                io::Result::Ok(renameat(&private, old, &private, new)?)
            };
            self.tree.try_on(path, name).await?;
        }
        let private = self.private.clone();
        let place = move |tree: &Tree, path: &Path| {
            let (parent, name) = tree.parent_of(path)?;
            Ok(renameat_with(private.open()?, &copy, parent, name, flags)?)
        };
        patiently(self.tree, path, self.is_stopped, place).await
    }

    async fn place(&self, row: usize) -> io::Result<()> {
        let (path, stamp) = (&self.plan.rows[row].path, self.stamps.get(&row).copied());
        self.put(self.copy_of(row).ok_or(Errno::NOENT)?, row, stamp).await?;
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
            Ok(renameat_with(parent, name, private.open()?, &new, RenameFlags::NOREPLACE)?)
        };
        patiently(self.tree, &self.plan.rows[row].path, self.is_stopped, remove).await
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
    is_stopped: &Cell<bool>,
    work: impl Fn(&Tree, &Path) -> io::Result<T> + Clone + Send + 'static,
) -> io::Result<T> {
    for _ in (0..RESTS_MAX).take_while(|rests| *rests == 0 || !is_stopped.get()) {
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

fn read_stamp(tree: &Tree, path: &Path) -> io::Result<Stamp> {
    let mut value = [0; 8];
    let Some(file) = tree.find(path)? else { return Ok(Stamp(0)) };
    match rustix::fs::getxattr(path_of(&file), Stamp::XATTR, &mut value) {
        Err(Errno::OPNOTSUPP) => {
            let why =
                "its daemon is too old to replace a file safely. Run `tarn upgrade` on that mount";
            Err(io::Error::new(io::ErrorKind::Unsupported, why))
        }
        Err(Errno::STALE | Errno::NOENT) => Ok(Stamp(0)),
        outcome => Ok(outcome.map(|_| Stamp(u64::from_le_bytes(value)))?),
    }
}

/// Locks all of a file, until what this gives is closed.
fn lock(path: &Path) -> io::Result<File> {
    let file = File::options().read(true).write(true).open(path)?;
    match fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
        Err(Errno::AGAIN | Errno::ACCESS) => Err(Errno::CANCELED.into()),
        locked => Ok(locked.map(|()| file)?),
    }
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
