//! What one machine's filesystem would do: a tree in memory, with no leases, lanes or caches.

mod file;

use std::collections::BTreeMap;

use libc::{EEXIST, EINVAL, EIO, EISDIR, ENOENT, ENOTDIR, ENOTEMPTY, EPERM, ESTALE};
use tarn_format::{Ino, Kind};
use tarn_fs::{Errno, RenameMode, Result};

use self::file::File;
use crate::history::{Answer, Call, EARLIER_MODE, Name, ProcessId};

/// The mode of everything that is made, the root included.
pub(crate) const MODE: u16 = 0o755;

#[derive(Clone)]
pub(crate) struct Reference {
    inodes: BTreeMap<Ino, Inode>,
    names: BTreeMap<Name, Ino>,
}

#[derive(Clone)]
struct Inode {
    kind: Kind,
    mode: u16,
    earlier_mode: u16,
    file: File,
}

/// Where in the history a change was made.
#[derive(Clone, Copy)]
pub(crate) struct Occasion {
    process: ProcessId,
    position: usize,
}

impl Occasion {
    pub(crate) fn of(process: ProcessId, position: usize) -> Self {
        Self { process, position }
    }
}

impl Inode {
    fn new(kind: Kind) -> Self {
        Self { kind, mode: MODE, earlier_mode: MODE, file: File::default() }
    }
}

impl Reference {
    pub(crate) fn new() -> Self {
        let root = Inode::new(Kind::Directory);
        Self { inodes: [(Ino::ROOT, root)].into(), names: BTreeMap::new() }
    }

    /// The names that an inode has. With none it is an orphan, or was never made.
    pub(crate) fn links(&self, ino: Ino) -> u32 {
        self.names.values().filter(|named| **named == ino).count() as u32
            + u32::from(ino == Ino::ROOT)
    }

    pub(crate) fn is_directory(&self, ino: Ino) -> bool {
        self.inodes.get(&ino).is_some_and(|inode| inode.kind == Kind::Directory)
    }

    pub(crate) fn mode(&self, ino: Ino) -> u16 {
        self.inodes.get(&ino).map_or(MODE, |inode| inode.mode)
    }

    pub(crate) fn size(&self, ino: Ino) -> u64 {
        self.inodes.get(&ino).map_or(0, |inode| inode.file.size())
    }

    pub(crate) fn contains(&self, ino: Ino) -> bool {
        self.inodes.contains_key(&ino)
    }

    /// What `call` should return, without carrying it out. A new inode is given the number `new`.
    pub(crate) fn answer(&self, call: &Call, new: Ino) -> Result<Answer> {
        match call {
            Call::Make(name, _) | Call::Create(name) => {
                return self.require_vacant(name).map(|()| Answer::Inode(new));
            }
            Call::Link(ino, name) => {
                require(!self.names.contains_key(name), EEXIST)?;
                require(!self.is_directory(*ino), EPERM)?;
                require(self.links(*ino) > 0, ENOENT)?;
                self.require_vacant(name)?;
            }
            Call::Unlink(name) => require(!self.is_directory(self.find(name)?), EISDIR)?,
            Call::RemoveDirectory(name) => self.require_empty(self.find(name)?)?,
            Call::Rename(from, to, mode) => self.check_rename(from, to, *mode)?,
            Call::SetMode(ino, _) | Call::Open(ino) => _ = self.inode(*ino)?,
            Call::Commit(ino, edits) => require(self.inode(*ino)?.file.may_commit(edits), EIO)?,
            Call::Refuse(ino, edits) => require(self.inode(*ino)?.file.may_refuse(edits), EINVAL)?,
            Call::Lookup(name) => return self.find(name).map(Answer::Inode),
            Call::Stat(ino) => return self.stat(*ino),
            Call::List(directory) => {
                let names = self.names_in(*directory).map(|((_, name), ino)| (name.clone(), *ino));
                return Ok(Answer::Names(names.collect()));
            }
            Call::Read(ino, edits) => {
                return Ok(Answer::Content(self.inode(*ino)?.file.read(edits)));
            }
            _ => {}
        }
        Ok(Answer::Done)
    }

    /// Carries out the call, if it can succeed.
    pub(crate) fn apply(&mut self, call: &Call, new: Ino, occasion: Occasion) {
        if self.answer(call, new).is_err() {
            return;
        }
        match call {
            Call::Make(name, kind) => {
                self.inodes.insert(new, Inode::new(*kind));
                self.names.insert(name.clone(), new);
            }
            Call::Create(name) => self.apply(&Call::Make(name.clone(), Kind::File), new, occasion),
            Call::Link(ino, name) => _ = self.names.insert(name.clone(), *ino),
            Call::Unlink(name) | Call::RemoveDirectory(name) => _ = self.names.remove(name),
            Call::Rename(from, to, mode) => {
                let source = self.names[from];
                match self.names.insert(to.clone(), source) {
                    Some(target) if target == source || *mode == RenameMode::Exchange => {
                        self.names.insert(from.clone(), target)
                    }
                    _ => self.names.remove(from),
                };
            }
            Call::SetMode(ino, mode) => {
                let inode = self.inodes.get_mut(ino).expect("checked");
                let mode = if *mode == EARLIER_MODE { inode.earlier_mode } else { *mode };
                inode.earlier_mode = std::mem::replace(&mut inode.mode, mode);
            }
            Call::Commit(ino, edits) => {
                self.inodes.get_mut(ino).expect("checked").file.commit(edits, occasion);
            }
            _ => {}
        }
    }

    fn stat(&self, ino: Ino) -> Result<Answer> {
        let Inode { kind, mode, file, .. } = self.inode(ino)?;
        let subdirectories = self.names_in(ino).filter(|(_, child)| self.is_directory(**child));
        let (links, size) = match (kind, self.links(ino)) {
            (Kind::Directory, 0) => (0, None),
            (Kind::Directory, _) => (2 + subdirectories.count() as u32, None),
            (_, links) => (links, Some(file.size())),
        };
        Ok(Answer::Stat { mode: *mode, links, size, modified: None })
    }

    fn check_rename(&self, from: &Name, to: &Name, mode: RenameMode) -> Result<()> {
        let (source, target) = (self.find(from)?, self.find(to).ok());
        require(mode != RenameMode::NoReplace || target.is_none(), EEXIST)?;
        require(mode != RenameMode::Exchange || target.is_some(), ENOENT)?;
        require(!self.is_within(to.0, source), EINVAL)?;
        match target {
            None => self.require_vacant(to),
            Some(target) if target == source => Ok(()),
            Some(target) if mode == RenameMode::Exchange => {
                require(!self.is_within(from.0, target), EINVAL)
            }
            Some(target) if self.is_directory(source) => self.require_empty(target),
            Some(target) => require(!self.is_directory(target), EISDIR),
        }
    }

    /// Whether `ino` is `subtree`, or has any name beneath it.
    fn is_within(&self, ino: Ino, subtree: Ino) -> bool {
        let mut names = self.names.iter().filter(|(_, named)| **named == ino);
        ino == subtree || names.any(|(name, _)| self.is_within(name.0, subtree))
    }

    fn require_vacant(&self, name: &Name) -> Result<()> {
        require(self.inode(name.0)?.kind == Kind::Directory, ENOTDIR)?;
        require(self.links(name.0) > 0, ENOENT)?;
        require(!self.names.contains_key(name), EEXIST)
    }

    fn require_empty(&self, directory: Ino) -> Result<()> {
        require(self.is_directory(directory), ENOTDIR)?;
        require(self.names_in(directory).next().is_none(), ENOTEMPTY)
    }

    fn names_in(&self, directory: Ino) -> impl Iterator<Item = (&Name, &Ino)> {
        self.names.range((directory, String::new())..(Ino(directory.0 + 1), String::new()))
    }

    pub(crate) fn find(&self, name: &Name) -> Result<Ino> {
        self.names.get(name).copied().ok_or(Errno(ENOENT))
    }

    fn inode(&self, ino: Ino) -> Result<&Inode> {
        self.inodes.get(&ino).ok_or(Errno(ESTALE))
    }
}

fn require(condition: bool, errno: i32) -> Result<()> {
    if condition { Ok(()) } else { Err(Errno(errno)) }
}
