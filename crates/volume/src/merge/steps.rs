//! Putting a merge's copies in place, without losing a save that is made meanwhile.
//!
//! No call replaces a file only if it is unchanged. So a *step* exchanges a copy for what is at its path, which moves that
//! into the private directory, where no new `open` finds it. The step is then *settled*: what came out is dropped only
//! if it is as the merge had seen it, and otherwise goes back.
//!
//! The steps are written down first, and settling goes only by what is where. So it can be repeated after a kill.

use std::convert::Infallible;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{AtFlags, CWD, RenameFlags, linkat, renameat_with, unlinkat};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tarn_format::Kind;

use super::target::{Found, Tree};
use crate::VolumeError;
use crate::error::At;
use crate::guarded_path::path_of;
use crate::lookup::each;
use crate::restore::placing::open_up;

/// The file that lists the steps.
const LIST: &str = "steps";
/// How much of its name a file keeps when it is set aside.
const STEM_BYTES_MAX: usize = 200;

/// What shows that a file or a tree has not been changed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Stamp {
    ino: u64,
    /// If it is a directory that its owner may not write, and so cannot move, its mode.
    closed_mode: Option<u16>,
    sum: u128,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Step {
    pub(super) path: OsString,
    pub(super) old: Option<Stamp>,
    pub(super) new: Option<Stamp>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Fate {
    Merged,
    /// The path has what the target's programs left there.
    Unmerged,
    /// It has too, but both the old file and the copy have been saved to. This is where the other one is.
    SetAside(PathBuf),
}

pub(super) struct Steps {
    target: Tree,
    private: Tree,
    /// Tells this merge from all others.
    nonce: String,
    list: Vec<Step>,
}

impl Stamp {
    /// All its paths are yet to be added, the top's own included.
    pub(super) fn of_top(top: &Found) -> Self {
        let is_closed = top.is_directory() && top.shape.mode & 0o700 != 0o700;
        Self { ino: top.ino, closed_mode: is_closed.then_some(top.shape.mode), sum: 0 }
    }

    pub(super) fn add(&mut self, below: &Path, found: &Found) {
        self.sum = self.sum.wrapping_add(found.stamp(below));
    }
}

impl Fate {
    pub(super) fn aside(self) -> Option<PathBuf> {
        if let Self::SetAside(path) = self { Some(path) } else { None }
    }
}

impl Steps {
    pub(super) fn new(
        target: &Tree,
        private: &File,
        nonce: &str,
        list: Vec<Step>,
    ) -> Result<Arc<Self>, VolumeError> {
        let (private, nonce) = (target.beside(private)?, nonce.to_owned());
        Ok(Arc::new(Self { target: target.clone(), private, nonce, list }))
    }

    /// Those that a merge had written down in `private` before it was killed.
    pub(super) fn left_in(
        target: &Tree,
        private: &File,
        nonce: &str,
    ) -> Result<Arc<Self>, VolumeError> {
        let read = |bytes: Vec<u8>| postcard::from_bytes(&bytes).map_err(io::Error::other);
        let list = fs::read(path_of(private).join(LIST)).and_then(read).at(target.path())?;
        Self::new(target, private, nonce, list)
    }

    pub(super) async fn write(&self) -> Result<(), VolumeError> {
        let bytes = postcard::to_stdvec(&self.list).expect("they serialise");
        let write = move |private: &Tree, _: &Path| {
            let mut file = File::create_new(path_of(private.root()).join(LIST))?;
            file.write_all(&bytes)?;
            // Whatever the umask.
            file.set_permissions(Permissions::from_mode(0o600))?;
            file.sync_all()
        };
        self.private.run(Path::new(""), write).await
    }

    /// Takes every step, and gives the error of each that has failed. Removals come last, so a renamed file always has a name.
    pub(super) async fn take(self: &Arc<Self>) -> Vec<Option<io::Error>> {
        let mut failures = Vec::from_iter(self.list.iter().map(|_| None));
        for removes in [false, true] {
            let take = async |number: usize| {
                let steps = self.clone();
                let taken = self.target.try_on(Path::new(""), move |_, _| steps.take_one(number));
                Ok::<_, Infallible>((number, taken.await.err()))
            };
            let due = (0..self.list.len()).filter(|it| self.list[*it].new.is_none() == removes);
            let Ok(taken) = each(due, take).await;
            for (number, error) in taken {
                failures[number] = error.filter(|error| !is_overtaken(error));
            }
        }
        failures
    }

    /// Gives the fate of each step. The private directory then holds nothing that is needed.
    pub(super) async fn settle(self: &Arc<Self>) -> Result<Vec<Fate>, VolumeError> {
        let settle = |number: usize| {
            let steps = self.clone();
            self.target.run(self.list[number].path.as_ref(), move |_, path| {
                let fate = steps.settle_one(number)?;
                steps.close(path, &steps.list[number]).map(|()| fate)
            })
        };
        each(0..self.list.len(), settle).await
    }

    fn take_one(&self, number: usize) -> io::Result<()> {
        let (Step { path, old, new }, slot) = (&self.list[number], number.to_string());
        let (private, (parent, name)) =
            (self.private.root(), self.target.parent_of(path.as_ref())?);
        if let Some(old) = old {
            let inode = self.target.get(path.as_ref())?;
            let found = Found::of(&inode)?;
            if found.ino != old.ino
                || !found.is_directory() && found.stamp(Path::new("")) != old.sum
            {
                return Ok(());
            }
            if old.closed_mode.is_some() {
                open_up(&inode)?;
            }
        }
        Ok(match (old, new) {
            (None, _) => renameat_with(private, slot, parent, name, RenameFlags::NOREPLACE),
            (_, None) => renameat_with(parent, name, private, slot, RenameFlags::NOREPLACE),
            _ => renameat_with(private, slot, parent, name, RenameFlags::EXCHANGE),
        }?)
    }

    fn settle_one(&self, number: usize) -> io::Result<Fate> {
        let (Step { old, new, .. }, private) = (&self.list[number], self.private.root());
        // What is on its way back has a name of its own, since a copy that has been in place may hold a save too.
        let (slot, back) =
            (PathBuf::from(number.to_string()), PathBuf::from(format!("{number}-back")));
        match self.private.look(&slot)? {
            Some(found) if new.is_some_and(|new| new.ino == found.ino) => {
                return Ok(Fate::Unmerged);
            }
            Some(_) if self.is_unchanged(&self.private, &slot, *old, number)? => {
                return Ok(Fate::Merged);
            }
            Some(_) => renameat_with(private, &slot, private, &back, RenameFlags::NOREPLACE)?,
            None if self.private.find(&back)?.is_some() => {}
            None if old.is_none() => return Ok(Fate::Merged),
            None => return Ok(Fate::Unmerged),
        }
        self.give_back(number, &back)
    }

    fn give_back(&self, number: usize, back: &Path) -> io::Result<Fate> {
        let (Step { path, new, .. }, private) = (&self.list[number], self.private.root());
        let path = Path::new(path);
        let rename = |path: &Path, flags| -> io::Result<bool> {
            let renamed = self
                .target
                .parent_of(path)
                .and_then(|(parent, name)| Ok(renameat_with(private, back, parent, name, flags)?));
            match renamed {
                Err(error) if is_overtaken(&error) => Ok(false),
                outcome => outcome.map(|()| true),
            }
        };
        if new.is_none() && rename(path, RenameFlags::NOREPLACE)? {
            return Ok(Fate::Unmerged);
        }
        if self.is_unchanged(&self.target, path, *new, number)?
            && rename(path, RenameFlags::EXCHANGE)?
        {
            // This gives a save that is under way time to arrive.
            self.target.root().sync_all()?;
        }
        if self.is_unchanged(&self.private, back, *new, number)? {
            return Ok(Fate::Unmerged);
        }
        let stem = path.file_name().unwrap_or_default().as_bytes();
        let mut name = OsStr::from_bytes(&stem[..stem.len().min(STEM_BYTES_MAX)]).to_owned();
        name.push(format!(".tarn-saved-{}-{number}", self.nonce));
        for aside in [path.with_file_name(&name), name.into()] {
            if rename(&aside, RenameFlags::NOREPLACE)? {
                return Ok(Fate::SetAside(aside));
            }
        }
        Err(Errno::EXIST.into())
    }

    /// Whether the file or the tree at `top` has `stamp`, counting the writes that other mounts have yet to commit.
    fn is_unchanged(
        &self,
        tree: &Tree,
        top: &Path,
        stamp: Option<Stamp>,
        number: usize,
    ) -> io::Result<bool> {
        let Some(expected) = stamp else { return Ok(false) };
        let (mut stamp, mut pending) = (Stamp { sum: 0, ..expected }, vec![PathBuf::new()]);
        while let Some(below) = pending.pop() {
            let path = PathBuf::from_iter(top.iter().chain(&below));
            let Some(inode) = tree.find(&path)? else { return Ok(false) };
            if inode.metadata()?.is_file() && !self.has_commits_of(&inode, number)? {
                return Ok(false);
            }
            let found = Found::of(&inode)?;
            stamp.add(&below, &found);
            if found.shape.kind == Kind::Directory {
                pending.extend(tree.list(&path)?.into_iter().map(|name| below.join(name)));
            }
        }
        Ok(stamp.sum == expected.sum)
    }

    /// Has every mount commit its writes to `file`, and returns `false` if one cannot. A link does that, and unlike an
    /// `fsync` it waits for no store, and does not use up the report of a loss.
    fn has_commits_of(&self, file: &File, number: usize) -> io::Result<bool> {
        let (private, name) = (self.private.root(), format!("{number}-probe"));
        loop {
            match linkat(CWD, path_of(file), private, &name, AtFlags::SYMLINK_FOLLOW) {
                Ok(()) => return Ok(unlinkat(private, &name, AtFlags::empty()).map(|()| true)?),
                // A merge that was killed has left it.
                Err(Errno::EXIST) => unlinkat(private, &name, AtFlags::empty())?,
                // It is another user's, whom the caller cannot ask.
                Err(Errno::PERM) => return Ok(true),
                Err(Errno::IO | Errno::NOENT) => return Ok(false),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Takes back the rights that a directory at `path` was given so that it could move.
    fn close(&self, path: &Path, Step { old, new, .. }: &Step) -> io::Result<()> {
        for (ino, mode) in old.iter().chain(new).filter_map(|it| Some((it.ino, it.closed_mode?))) {
            let Some(directory) = self.target.find(path)? else { break };
            let found = Found::of(&directory)?;
            if (found.ino, found.shape.mode) == (ino, mode | 0o700) {
                fs::set_permissions(path_of(&directory), Permissions::from_mode(mode.into()))?;
            }
        }
        Ok(())
    }
}

/// Whether a rename has failed because somebody has changed the names that it concerns.
fn is_overtaken(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOENT | Errno::EXIST | Errno::NOTDIR))
}
