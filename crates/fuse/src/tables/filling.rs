//! What a miss adds to a table: each name on the rest of its path, and if that is cheap, all of their directories.
//!
//! The mount's keys cannot change during a fill. So they are read before the table is locked, and several threads' misses are served side by side.

use parking_lot::MappedMutexGuard;
use tarn_format::{Attributes, Entry, Ino, Kind};
use tarn_fs::{AtHand, Listed, Stat};
use tarn_table::{Inode, Name};

use super::audience::Audience;
use super::published::{Debt, Published};
use crate::caller::{READ, SEARCH};
use crate::kernel_attributes::{attr, type_bits};

/// A listing holds up every change on the mount, for about a microsecond a name. So a directory is first tried
/// with the lower of these limits, and then with twice its known size.
const NAMES: std::ops::RangeInclusive<usize> = 512..=4096;
/// A directory is listed again only once its misses have paid for the last time, at this rate. So one that keeps changing
/// costs a constant for each miss.
const NAMES_PER_MISS: usize = 16;
const ANCESTORS_MAX: usize = 128;

/// Locks the table, unless that has gone. Another thread may have cleared it since the last time.
type Lock<'a> = &'a (dyn Fn() -> Option<MappedMutexGuard<'a, Published>> + Sync);

/// One miss, and how far it has been served.
pub(super) struct Filling<'a> {
    lock: Lock<'a>,
    audience: &'a Audience,
    directory: Ino,
    /// The names that lead on from there. If there are none, only the directory itself is wanted.
    path: &'a [u8],
}

/// What has been read of an inode.
struct Finding {
    entry: Entry,
    /// Its attributes, and which facts those make known.
    shown: Option<(Attributes, u64)>,
}

/// Each step gives `None` if no more can be done, as when the table has been cleared for want of room.
impl<'a> Filling<'a> {
    pub(super) fn new(
        lock: Lock<'a>,
        audience: &'a Audience,
        directory: Ino,
        path: &'a [u8],
    ) -> Self {
        Self { lock, audience, directory, path }
    }

    /// Publishes as much as it can. If that ends for lack of a block, the next call takes up from there.
    pub(super) fn go_on(&mut self, mut at_hand: AtHand<'_, '_>) {
        // Each later directory is found by a name in one that the audience may search.
        if self.reach(&mut at_hand).is_none() {
            return;
        }
        for _ in 0..ANCESTORS_MAX {
            let mut names = self.path.splitn(2, |byte| *byte == b'/');
            let (name, rest) = (names.next().unwrap_or_default(), names.next().unwrap_or_default());
            match self.publish(&mut at_hand, name) {
                Some(Entry { ino, kind: Kind::Directory }) if !rest.is_empty() => {
                    (self.directory, self.path) = (ino, rest);
                }
                _ => return,
            }
        }
    }

    /// Checks that the audience could get into the directory from its root. A program may name any inode.
    fn reach(&self, at_hand: &mut AtHand<'_, '_>) -> Option<()> {
        let audience = self.audience;
        let is_known = |at_hand: &mut AtHand<'_, '_>, ino: Ino| {
            let way = || (self.lock)()?.ways.get(&ino).cloned();
            let still_leads = |(parent, name): (Ino, Vec<u8>)| {
                at_hand.entry(parent, &name).flatten().is_some_and(|entry| entry.ino == ino)
            };
            ino == audience.root || way().is_some_and(still_leads)
        };
        // A mount point's inode is not known for sure, so where there is any, only names show the way.
        let is_uncovered = audience.covered.is_empty() || is_known(at_hand, self.directory);
        let (mut ino, mut below) = (is_uncovered.then_some(self.directory)?, None);
        for _ in 0..ANCESTORS_MAX {
            let attributes = at_hand.directory(ino).filter(|it| audience.may(SEARCH, ino, it))?;
            // A name that the audience has never given is a secret, unless its directory can be listed.
            let leads_on = audience.may(READ, ino, &attributes)
                || below.is_none_or(|below| is_known(at_hand, below));
            if !leads_on || ino == audience.root {
                return leads_on.then_some(());
            }
            (below, ino) = (Some(ino), (ino != Ino::ROOT).then_some(attributes.parent)?);
        }
        None
    }

    /// Publishes the directory, and `name` in it unless that is empty. Returns what the audience finds by that name.
    fn publish(&self, at_hand: &mut AtHand<'_, '_>, name: &[u8]) -> Option<Entry> {
        let (directory, is_name) = (self.directory, !matches!(name, b"" | b"." | b".."));
        let is_published = is_name && (self.lock)()?.inode(directory).is(Inode::SEARCHABLE);
        let own = Entry { ino: directory, kind: Kind::Directory };
        let own = (!is_published).then(|| find(at_hand, own));
        let entry = is_name.then(|| at_hand.entry(directory, name)).flatten();
        let found = entry.map(|entry| entry.map(|entry| find(at_hand, entry)));
        if at_hand.lacks_block() {
            return None;
        }
        let limit = {
            let mut table = (self.lock)()?;
            table.believe_until(at_hand.valid_until());
            own.map_or(Some(()), |own| self.add_inode(&mut table, at_hand, own))?;
            // Names are voided by way of their directory's record.
            let known = Some(table.inode(directory)).filter(|it| it.is(Inode::SEARCHABLE))?;
            self.add_name(&mut table, at_hand, name, found?)?;
            known.is(Inode::READABLE).then(|| table.debts.entry(directory).or_default().pay())
        };
        if let Some(limit) = limit.flatten() {
            at_hand.guess(|at_hand| self.add_listing(at_hand, limit));
        }
        entry?.filter(|_| !self.audience.covered.may_hide(name))
    }

    fn add_listing(&self, at_hand: &mut AtHand<'_, '_>, limit: usize) -> Option<()> {
        let listing = at_hand.list(self.directory, limit);
        let size = listing.as_ref().map(Vec::len);
        let find = |Listed { name, ino, kind }| (name, find(at_hand, Entry { ino, kind }));
        let whole = listing.filter(|names| names.len() < limit);
        let findings = whole.map(|names| Vec::from_iter(names.into_iter().map(find)));

        let mut table = (self.lock)()?;
        let debt = table.debts.entry(self.directory).or_default();
        // A try that fails may have read as much.
        debt.size = size.unwrap_or(debt.size);
        debt.names = debt.size;
        let known = Some(table.inode(self.directory)).filter(|it| it.is(Inode::READABLE))?;
        for (name, found) in findings? {
            self.add_name(&mut table, at_hand, &name, Some(found))?;
        }
        table.set_inode(self.directory, Inode { facts: known.facts | Inode::LISTED, ..known })
    }

    fn add_name(
        &self,
        table: &mut Published,
        at_hand: &AtHand<'_, '_>,
        name: &[u8],
        found: Option<Finding>,
    ) -> Option<()> {
        let (ino, kind) = match found {
            _ if self.audience.covered.may_hide(name) => (0, Name::UNKNOWN),
            Some(found @ Finding { entry: Entry { ino, kind }, .. }) => {
                if kind == Kind::Directory {
                    table.ways.insert(ino, (self.directory, name.to_vec()));
                }
                self.add_inode(table, at_hand, found).map(|()| (ino.0, type_bits(kind).into()))?
            }
            None => (0, Name::ABSENT),
        };
        let edition = table.inode(self.directory).edition;
        table.set_name(self.directory, name, Name { edition, ino, kind })
    }

    fn add_inode(
        &self,
        table: &mut Published,
        at_hand: &AtHand<'_, '_>,
        Finding { entry: Entry { ino, kind }, shown }: Finding,
    ) -> Option<()> {
        let known = table.inode(ino);
        let is_new = !known.is(Inode::WHOLE) && (kind == Kind::Directory || at_hand.is_plain(ino));
        let Some((attributes, mut facts)) = shown.filter(|_| is_new) else { return Some(()) };
        for (access, fact) in [(SEARCH, Inode::SEARCHABLE), (READ, Inode::READABLE)] {
            if kind == Kind::Directory && self.audience.may(access, ino, &attributes) {
                facts |= fact;
            }
        }
        let (parent, shown) = (attributes.parent.0, attr(&Stat { ino, attributes }));
        let [uid, gid] = self.audience.view_of([shown.uid, shown.gid]);
        let times = [
            (shown.atime, shown.atimensec),
            (shown.mtime, shown.mtimensec),
            (shown.ctime, shown.ctimensec),
        ];
        let stat = tarn_table::Stat {
            mode: shown.mode,
            links: shown.nlink,
            uid,
            gid,
            device: shown.rdev,
            block_bytes: shown.blksize,
            size: shown.size,
            blocks: shown.blocks,
            times: times.map(|(seconds, nanoseconds)| [seconds as i64, nanoseconds.into()]),
        };
        table.set_inode(ino, Inode { facts: known.facts | facts, parent, stat, ..known })
    }
}

impl Debt {
    /// Counts a miss. Returns how many names may be listed, if the last listing has been paid for.
    fn pay(&mut self) -> Option<usize> {
        self.names = self.names.saturating_sub(NAMES_PER_MISS);
        (self.names == 0).then(|| (2 * self.size).clamp(*NAMES.start(), *NAMES.end()))
    }
}

fn find(at_hand: &mut AtHand<'_, '_>, entry: Entry) -> Finding {
    let whole = at_hand.stat(entry.ino).map(|attributes| (attributes, Inode::WHOLE));
    Finding { entry, shown: whole.or_else(|| Some((at_hand.directory(entry.ino)?, 0))) }
}
