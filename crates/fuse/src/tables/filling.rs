//! What a miss adds to a table: the name that was missed, and if that is cheap, all of its directory.

use tarn_format::{Entry, Ino, Kind};
use tarn_fs::{AtHand, Listed, Stat};
use tarn_table::{Inode, Name};

use super::published::Published;
use crate::caller::{READ, SEARCH};
use crate::kernel_attributes::{attr, type_bits};

/// A listing holds up every change on the mount, for about a microsecond a name. So a directory is first tried
/// with the lower of these limits, and then with twice its known size.
const NAMES: std::ops::RangeInclusive<usize> = 512..=4096;
/// A directory is listed again only once its misses have paid for the last time, at this rate. So one that keeps changing
/// costs a constant for each miss.
const NAMES_PER_MISS: usize = 16;
const ANCESTORS_MAX: usize = 128;

struct Filling<'a, 'b> {
    table: &'a mut Published,
    at_hand: AtHand<'b>,
    directory: Ino,
}

/// Publishes as much as it can of `directory`, and of `name` in it unless that is empty.
pub(super) fn publish(
    table: &mut Published,
    at_hand: AtHand<'_>,
    directory: Ino,
    name: &[u8],
) -> Option<()> {
    table.believe_until(at_hand.valid_until());
    let mut filling = Filling { table, at_hand, directory };
    filling.reach()?;
    if name.is_empty() || !filling.table.inode(directory).is(Inode::SEARCHABLE) {
        filling.add_inode(Entry { ino: directory, kind: Kind::Directory })?;
    }
    // Names are voided by way of their directory's record.
    filling.table.inode(directory).is(Inode::SEARCHABLE).then_some(())?;
    let entry = filling.at_hand.entry(directory, name)?;
    filling.add_name(name, entry)?;
    filling.table.inode(directory).is(Inode::READABLE).then(|| filling.add_listing())?
}

/// Each step gives `None` if no more can be done, as when the table has been cleared for want of room.
impl Filling<'_, '_> {
    /// Checks that the audience could get into the directory from its root. A program may name any inode.
    fn reach(&mut self) -> Option<()> {
        let audience = &self.table.audience;
        let is_known = |at_hand: &mut AtHand<'_>, ino: Ino| {
            let still_leads = |(parent, name): &(Ino, Vec<u8>)| {
                at_hand.entry(*parent, name).flatten().is_some_and(|entry| entry.ino == ino)
            };
            ino == audience.root || self.table.ways.get(&ino).is_some_and(still_leads)
        };
        // A mount point's inode is not known for sure, so where there is any, only names show the way.
        let is_uncovered =
            audience.covered.is_empty() || is_known(&mut self.at_hand, self.directory);
        let (mut ino, mut is_way_known) = (is_uncovered.then_some(self.directory)?, true);
        for _ in 0..ANCESTORS_MAX {
            // A name that the audience has never given is a secret, unless its directory can be listed.
            let leads_on = |it: &_| {
                audience.may(SEARCH, ino, it) && (is_way_known || audience.may(READ, ino, it))
            };
            let attributes = self.at_hand.directory(ino).filter(leads_on)?;
            is_way_known = is_known(&mut self.at_hand, ino);
            if ino == audience.root {
                return Some(());
            }
            ino = (ino != Ino::ROOT).then_some(attributes.parent)?;
        }
        None
    }

    fn add_listing(&mut self) -> Option<()> {
        let debt = self.table.debts.entry(self.directory).or_default();
        debt.names = debt.names.saturating_sub(NAMES_PER_MISS);
        let limit =
            (debt.names == 0).then(|| (2 * debt.size).clamp(*NAMES.start(), *NAMES.end()))?;
        self.at_hand.begin_guessing();
        let listing = self.at_hand.list(self.directory, limit);
        // A try that fails may have read as much.
        debt.size = listing.as_ref().map_or(debt.size, Vec::len);
        debt.names = debt.size;
        for Listed { name, ino, kind } in listing.filter(|names| names.len() < limit)? {
            self.add_name(&name, Some(Entry { ino, kind }))?;
        }
        let known = self.table.inode(self.directory);
        self.table.set_inode(self.directory, Inode { facts: known.facts | Inode::LISTED, ..known })
    }

    fn add_name(&mut self, name: &[u8], entry: Option<Entry>) -> Option<()> {
        let (ino, kind) = match entry {
            _ if self.table.audience.covered.may_hide(name) => (0, Name::UNKNOWN),
            Some(entry) => {
                if entry.kind == Kind::Directory {
                    self.table.ways.insert(entry.ino, (self.directory, name.to_vec()));
                }
                self.add_inode(entry).map(|()| (entry.ino.0, type_bits(entry.kind).into()))?
            }
            None => (0, Name::ABSENT),
        };
        let edition = self.table.inode(self.directory).edition;
        self.table.set_name(self.directory, name, Name { edition, ino, kind })
    }

    fn add_inode(&mut self, Entry { ino, kind }: Entry) -> Option<()> {
        let known = self.table.inode(ino);
        if known.is(Inode::WHOLE) {
            return Some(());
        }
        let whole = self.at_hand.stat(ino).map(|attributes| (attributes, Inode::WHOLE));
        let Some((attributes, mut facts)) =
            whole.or_else(|| Some((self.at_hand.directory(ino)?, 0)))
        else {
            return Some(());
        };
        for (access, fact) in [(SEARCH, Inode::SEARCHABLE), (READ, Inode::READABLE)] {
            if kind == Kind::Directory && self.table.audience.may(access, ino, &attributes) {
                facts |= fact;
            }
        }
        let (parent, shown) = (attributes.parent.0, attr(&Stat { ino, attributes }));
        let [uid, gid] = self.table.audience.view_of([shown.uid, shown.gid]);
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
        self.table.set_inode(ino, Inode { facts: known.facts | facts, parent, stat, ..known })
    }
}
