//! What one machine's filesystem would do: a tree in memory, with no leases, lanes or caches.

use std::collections::BTreeMap;

use libc::{EEXIST, EINVAL, EISDIR, ENOENT, ENOTDIR, ENOTEMPTY, EPERM, ESTALE};
use tarn_format::{Ino, Kind};
use tarn_fs::{Errno, RenameMode, Result};

use crate::history::{Answer, Call, Data, Edit, Name, ProcessId, Returned};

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
    content: Data,
    /// The last commit that did more than append.
    rewritten_at: Option<Occasion>,
    /// Each commit since then, and the length that it found.
    appended_at: Vec<(Occasion, usize)>,
}

/// Where in the history a change was made.
#[derive(Clone, Copy)]
pub(crate) struct Occasion {
    process: ProcessId,
    position: usize,
    /// Earlier than `position` if the change was lost, and is being made again.
    first_position: usize,
}

impl Occasion {
    pub(crate) fn of(returned: &Returned, process: ProcessId, position: usize) -> Self {
        Self { process, position, first_position: returned.repeats.unwrap_or(position) }
    }

    /// Since when `process` has been able to see the change.
    fn for_process(self, process: ProcessId) -> usize {
        if process == self.process { self.first_position } else { self.position }
    }
}

impl Inode {
    fn new(kind: Kind) -> Self {
        Self {
            kind,
            mode: MODE,
            content: Data::default(),
            rewritten_at: None,
            appended_at: Vec::new(),
        }
    }

    fn commit(&mut self, edits: &[Edit], occasion: Occasion) {
        let truncated_at = edits.iter().rev().find_map(|edit| match edit {
            Edit::TruncatedAt(position) => Some(*position),
            _ => None,
        });
        let seen = |at: Occasion| at.for_process(occasion.process);
        let spared_from = truncated_at
            .filter(|truncated_at| self.rewritten_at.map(seen) < Some(*truncated_at))
            .and_then(|since| self.appended_at.iter().find(|(at, _)| seen(*at) >= since));
        let length = self.content.0.len();
        let spared = self.content.0.split_off(spared_from.map_or(length, |(_, length)| *length));
        let Data(own) = edited(std::mem::take(&mut self.content), edits);
        self.content = Data(if spared.is_empty() { own } else { [own, spared].concat().into() });
        if edits.iter().all(|edit| matches!(edit, Edit::Append(_))) {
            self.appended_at.push((occasion, length));
        } else {
            (self.rewritten_at, self.appended_at) = (Some(occasion), Vec::new());
        }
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

    pub(crate) fn contains(&self, ino: Ino) -> bool {
        self.inodes.contains_key(&ino)
    }

    /// What `call` should return, without carrying it out. A new inode is given the number `new`.
    pub(crate) fn answer(&self, call: &Call, new: Ino) -> Result<Answer> {
        match call {
            Call::Make(name, _) => return self.require_vacant(name).map(|()| Answer::Inode(new)),
            Call::Link(ino, name) => {
                require(!self.names.contains_key(name), EEXIST)?;
                require(!self.is_directory(*ino), EPERM)?;
                require(self.links(*ino) > 0, ENOENT)?;
                self.require_vacant(name)?;
            }
            Call::Unlink(name) => require(!self.is_directory(self.find(name)?), EISDIR)?,
            Call::RemoveDirectory(name) => self.require_empty(self.find(name)?)?,
            Call::Rename(from, to, mode) => self.check_rename(from, to, *mode)?,
            Call::SetMode(ino, _) | Call::Commit(ino, _) | Call::Open(ino) => {
                _ = self.inode(*ino)?
            }
            Call::Lookup(name) => return self.find(name).map(Answer::Inode),
            Call::Stat(ino) => return self.stat(*ino),
            Call::List(directory) => {
                let names = self.names_in(*directory).map(|((_, name), ino)| (name.clone(), *ino));
                return Ok(Answer::Names(names.collect()));
            }
            Call::Read(ino, edits) => {
                return Ok(Answer::Content(edited(self.inode(*ino)?.content.clone(), edits)));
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
            Call::SetMode(ino, mode) => self.inodes.get_mut(ino).expect("checked").mode = *mode,
            Call::Commit(ino, edits) => {
                self.inodes.get_mut(ino).expect("checked").commit(edits, occasion);
            }
            _ => {}
        }
    }

    fn stat(&self, ino: Ino) -> Result<Answer> {
        let Inode { kind, mode, content, .. } = self.inode(ino)?;
        let subdirectories = self.names_in(ino).filter(|(_, child)| self.is_directory(**child));
        let (links, size) = match (kind, self.links(ino)) {
            (Kind::Directory, 0) => (0, None),
            (Kind::Directory, _) => (2 + subdirectories.count() as u32, None),
            (_, links) => (links, Some(content.0.len() as u64)),
        };
        Ok(Answer::Stat { mode: *mode, links, size, modified: 0 })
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

    fn is_within(&self, directory: Ino, subtree: Ino) -> bool {
        let parent = self.names.iter().find(|(_, ino)| **ino == directory);
        directory == subtree || parent.is_some_and(|(name, _)| self.is_within(name.0, subtree))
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

fn edited(content: Data, edits: &[Edit]) -> Data {
    if edits.is_empty() {
        return content;
    }
    let mut bytes = Vec::from(content.0);
    edits.iter().for_each(|change| edit(&mut bytes, change));
    Data(bytes.into())
}

fn edit(bytes: &mut Vec<u8>, edit: &Edit) {
    match edit {
        Edit::Write(offset, Data(data)) => {
            let range = *offset as usize..*offset as usize + data.len();
            bytes.resize(bytes.len().max(range.end), 0);
            bytes[range].copy_from_slice(data);
        }
        Edit::Append(Data(data)) => bytes.extend_from_slice(data),
        Edit::Truncate(size) => bytes.resize(*size as usize, 0),
        Edit::TruncatedAt(_) => {}
        Edit::Punch(offset, length) => {
            let end = bytes.len().min((offset + length) as usize);
            bytes[end.min(*offset as usize)..end].fill(0);
        }
    }
}

fn require(condition: bool, errno: i32) -> Result<()> {
    if condition { Ok(()) } else { Err(Errno(errno)) }
}
