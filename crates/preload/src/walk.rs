//! Following a path through the table, as the kernel would through the mount.
//!
//! The only answers are that the path leads to an inode, or that one of its names is absent. Symbolic links, mount
//! points and every other error are left to the real call.

use core::ffi::{CStr, c_char, c_int};

use tarn_table::{Inode, Name, Stat};

use crate::attachment::{self, Reading};
use crate::kernel::{self, AT_EMPTY_PATH, AT_FDCWD, AT_SYMLINK_NOFOLLOW, Place};
use crate::mounts::MountPoints;
use crate::{environment, sandbox};

const DIRECTORY: u64 = 0o040000;
const LINK: u64 = 0o120000;
const PATH_BYTES_MAX: usize = 4095;
const NAME_BYTES_MAX: usize = 255;

/// What a call needs to know.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Need {
    Attributes,
    /// Whether the path leads anywhere, for the caller's real ids too.
    Existence,
    /// Only that it leads nowhere. Otherwise the real call is made.
    Absence,
}

pub(crate) enum Answer {
    Absent,
    /// The attributes are there only if they were needed.
    Found(Place, Stat),
}

struct Walk<'a> {
    reading: Reading,
    root: &'static CStr,
    start: Place,
    ino: u64,
    /// The directory and the name by which `ino` was reached, unless it is a directory.
    entry: Option<(u64, &'a [u8])>,
    /// Whether a directory on the way is closed to anybody.
    is_private: bool,
    /// Whether it has followed a `..`.
    has_climbed: bool,
}

/// Where `path` leads from `at`. Of the `flags`, it heeds those that are imported above.
///
/// # Safety
///
/// `path` must be null or a string.
pub(crate) unsafe fn resolve(
    at: c_int,
    path: *const c_char,
    flags: c_int,
    need: Need,
) -> Option<Answer> {
    let root = environment::root().filter(|_| !path.is_null())?;
    // SAFETY: see above.
    let whole = unsafe { CStr::from_ptr(path) }.to_bytes();
    if whole.len() > PATH_BYTES_MAX {
        return None;
    }
    let is_of_descriptor = flags & AT_EMPTY_PATH != 0 && need == Need::Attributes;
    let (start, path) = match whole {
        [] => return is_of_descriptor.then(|| describe(root, at))?,
        [b'/', ..] => {
            let rest = whole.strip_prefix(root.to_bytes())?;
            // Other calls on the root itself may send no request, and must not wait for a daemon that has stalled.
            (rest.starts_with(b"/") || rest.is_empty() && need == Need::Attributes).then_some(())?;
            (root, rest)
        }
        _ => (c"", whole),
    };
    let start = sandbox::allows_calls().then(|| kernel::place(at, start))??;
    // A mount has no device or a loop device, and disks have other major numbers.
    if !matches!(start.device.0, 0 | 7) {
        return None;
    }
    let reading = Reading::begin()
        .or_else(|| attachment::attach(root, start.device, need == Need::Absence))?;
    if !reading.covers(root, start) {
        return None;
    }
    let (ino, entry, is_private, has_climbed) = (start.ino, None, false, false);
    let mut walk = Walk { reading, root, start, ino, entry, is_private, has_climbed };
    let answer = match (walk.follow(path, flags & AT_SYMLINK_NOFOLLOW == 0)?, need) {
        (false, _) => Answer::Absent,
        (true, Need::Absence) => return None,
        (true, Need::Existence) => Answer::Found(walk.place(), Stat::default()),
        (true, Need::Attributes) => Answer::Found(walk.place(), walk.attributes()?),
    };
    walk.confirm(path, need).map(|()| answer)
}

/// The attributes of a descriptor's inode. The real call is one request, so this makes none.
fn describe(root: &CStr, descriptor: c_int) -> Option<Answer> {
    let reading = Reading::begin().filter(|_| sandbox::allows_calls())?;
    let place = kernel::place(descriptor, c"").filter(|place| reading.covers(root, *place))?;
    let inode = reading.table.inode(place.ino).filter(|inode| inode.is(Inode::WHOLE))?;
    reading.confirm().then_some(Answer::Found(place, inode.stat))
}

pub(crate) fn names_in(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|byte| *byte == b'/').filter(|name| !name.is_empty())
}

impl<'a> Walk<'a> {
    /// Returns whether `path` leads anywhere.
    fn follow(&mut self, path: &'a [u8], follows_links: bool) -> Option<bool> {
        let mut kind = DIRECTORY;
        for name in names_in(path) {
            if kind != DIRECTORY || name.len() > NAME_BYTES_MAX {
                return None;
            }
            if let b"." | b".." = name {
                let parent = self.search(b"", |directory| Some(directory.parent))?;
                if name == b".." {
                    self.has_climbed = true;
                    self.ino =
                        (self.ino != self.reading.table.identity().root).then_some(parent)?;
                }
                continue;
            }
            let (table, ino) = (self.reading.table, self.ino);
            let rest = path.get(name.as_ptr().addr() - path.as_ptr().addr()..)?;
            let found = self.search(rest, |directory| {
                Some(table.name(ino, directory, name)).filter(|it| it.kind != Name::UNKNOWN)
            })?;
            if found.kind == Name::ABSENT {
                return Some(false);
            }
            self.entry = (found.kind != DIRECTORY).then_some((ino, name));
            (self.ino, kind) = (found.ino, found.kind);
        }
        let goes_on = kind != DIRECTORY && path.ends_with(b"/") || kind == LINK && follows_links;
        (!goes_on).then_some(true)
    }

    /// What `look` finds in the present directory, for which it needs the first name of `path`.
    fn search<T>(&mut self, path: &[u8], look: impl Fn(&Inode) -> Option<T>) -> Option<T> {
        let found = self.or_ask_for((self.ino, path), || {
            let directory = self.inode(Inode::SEARCHABLE)?;
            Some((directory.stat.mode, look(&directory)?))
        });
        // The caller may have gained a right that this table's readers lack.
        let (mode, found) = found.or_else(|| self.reading.check_credentials().and(None))?;
        self.is_private |= mode & 0o111 != 0o111;
        Some(found)
    }

    fn attributes(&self) -> Option<Stat> {
        let entry = self.entry.unwrap_or((self.ino, b""));
        Some(self.or_ask_for(entry, || self.inode(Inode::WHOLE))?.stat)
    }

    fn inode(&self, fact: u64) -> Option<Inode> {
        self.reading.table.inode(self.ino).filter(|inode| inode.is(fact))
    }

    fn or_ask_for<T>(
        &self,
        (directory, path): (u64, &[u8]),
        look: impl Fn() -> Option<T>,
    ) -> Option<T> {
        look().or_else(|| self.reading.ask_for(self.root, directory, path).and_then(|()| look()))
    }

    fn place(&self) -> Place {
        const STATX_ATTR_MOUNT_ROOT: u64 = 0x2000;
        let attributes = match self.ino {
            ino if ino == self.start.ino => self.start.attributes,
            ino if ino == self.reading.table.identity().root && self.has_climbed => {
                STATX_ATTR_MOUNT_ROOT
            }
            _ => 0,
        };
        Place { ino: self.ino, attributes, ..self.start }
    }

    /// Checks all that the table cannot know, and then the table.
    fn confirm(&self, path: &[u8], need: Need) -> Option<()> {
        let mounts = MountPoints::within(self.start.mount)?;
        // `..` stops at the process's root and leaves a mount at the mount's, so neither may be below the table's root.
        // It also enters whatever is mounted on the directory that it comes to, whose name need not be in the path.
        let could_climb = || {
            let expected = (self.start.mount, self.reading.table.identity().root);
            let root = kernel::place(AT_FDCWD, self.root);
            mounts.is_empty() && root.is_some_and(|root| (root.mount, root.ino) == expected)
        };
        let may_search = || {
            let credentials = self.reading.check_credentials();
            credentials.is_some_and(|it| it.are_real || need != Need::Existence)
        };
        let is_right = !names_in(path).any(|name| mounts.may_include(name))
            && (!self.has_climbed || could_climb())
            && (!self.is_private || may_search())
            && self.reading.confirm();
        is_right.then_some(())
    }
}
