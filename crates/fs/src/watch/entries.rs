//! Turning batches into what happened to each directory entry, in the terms that inotify has.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::replace;
use std::ops::RangeInclusive;
use std::time::{SystemTime, UNIX_EPOCH};

use tarn_chunks::ReadError;
use tarn_coordination::{Feed, FeedPosition, InUse, Interest, Undo};
use tarn_format::{Attributes, Batch, Change, Entry, Ino, Key, Kind, Part, Value};

use super::{Changes, NameTable, is_name};
use crate::inode;
use crate::limits::{ANCESTORS_MAX, NAME_BYTES_MAX};

/// A change to a file is reported under at most this many of its names.
const LINKS_MAX: usize = 1000;
/// Stands for what a name referred to, if it was removed before the table could know it.
const UNKNOWN: Entry = Entry { ino: Ino(0), kind: Kind::File };

/// Every name in a volume, and enough about each inode to tell how it has changed.
#[derive(Default)]
pub struct EntryTable {
    /// For the batches that it held already as it was read.
    pub undo: Undo,
    names: NameTable,
    digests: BTreeMap<Ino, Digest>,
    /// Those of files with no name. No batch tells of their end, so they are kept only [while wanted](Self::keep_nameless).
    nameless: BTreeMap<Ino, Digest>,
    /// A hash of each extended attribute, by its inode and a hash of its name.
    xattrs: BTreeMap<(Ino, u64), u64>,
    /// Keeps the mount awake.
    _root: Option<InUse>,
}

/// A name in a directory. It is one that a system call would accept, or else empty for the root and for a file that has none.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Link {
    /// The directory.
    pub directory: Ino,
    /// The name.
    pub name: Vec<u8>,
}

/// Something that has happened to an inode under one of its names.
#[derive(Clone, Debug)]
pub struct EntryChange {
    /// What happened.
    pub event: EntryEvent,
    /// The name.
    pub link: Link,
    /// The inode.
    pub entry: Entry,
}

/// What can happen to an inode under a name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EntryEvent {
    /// It lost the name.
    Removed,
    /// It lost the name to another file, whose arrival is reported too.
    Replaced,
    /// It came here from this other name.
    MovedFrom(Link),
    /// It was made or linked here.
    Created,
    /// Its bytes changed.
    Written,
    /// Its mode, owner, times or extended attributes changed.
    Altered,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Digest {
    version: u64,
    /// A hash of the mode and owner.
    access: u32,
    modified: u32,
    changed: u32,
    /// The change time itself, in seconds.
    changed_second: u32,
}

impl Changes {
    /// The batches that become durable from now on, or are previewed before that. It costs nothing but their queue.
    pub fn feed(&self) -> Feed {
        self.context.mount.early_feed()
    }

    /// Returns once every change that has returned on any mount is in each [`Feed`] that goes on, and in each new [`EntryTable`].
    /// It gives false if that leaves out some, since release 0.2.0 has the volume mounted. None of those has been previewed.
    pub async fn gather(&self) -> crate::Result<bool> {
        Ok(self.context.mount.gather().await?)
    }

    /// The same, from where a predecessor had got to. It also returns whether some batches since then are missing.
    pub fn resume_feed(&self) -> (Feed, bool) {
        self.context.mount.resume_feed()
    }

    /// Keeps every [`Feed`] from pausing. Those that have paused resume first.
    pub async fn take_interest(&self) -> Interest {
        self.context.mount.take_interest().await
    }

    /// Where a feed is once it has given all that it has now.
    pub fn feed_position(&self) -> FeedPosition {
        self.context.mount.feed_position()
    }

    /// Has an heir's first feed begin at `position`, or else where it joins.
    pub fn note_followed(&self, position: Option<FeedPosition>) {
        self.context.mount.note_followed(position);
    }

    /// What a name refers to, as far as this mount has heard. That is no older than any answer that it
    /// has given, and costs the other mounts nothing.
    pub async fn glimpse(&self, directory: Ino, name: &[u8]) -> crate::Result<Option<Entry>> {
        let key = inode::entry_key(directory, name)?;
        if let Some(value) = self.context.mount.previewed(&key) {
            return Ok(value.and_then(|value| Entry::decode(&value).ok()));
        }
        self.context.inspect(|transaction| Ok(transaction.glimpse(&key)?)).await
    }

    /// Reads all the names. The table may already hold the next few batches of an earlier [`Feed`].
    pub async fn entry_table(&self) -> Result<EntryTable, ReadError> {
        let mut table =
            EntryTable { _root: self.context.mount.keep(Ino::ROOT), ..EntryTable::default() };
        let (mut keys, _) = self.context.mount.follow_openly().await?;
        table.undo = self.context.mount.undo();
        while let Some((key, value)) = keys.next_live().await? {
            table.set(&(key, Some(value)));
            // An index that is in memory would otherwise keep a thread of the runtime to itself.
            tokio::task::consume_budget().await;
        }
        Ok(table)
    }
}

impl EntryTable {
    /// Takes in a key's value, and reports nothing.
    pub fn set(&mut self, (key, value): &Change) {
        let ino = key.ino();
        match (key.part(), value) {
            (Some(Part::Entry(_)), _) => self.names.set(key, value.as_ref()),
            (Some(Part::Xattr(name)), Some(value)) => {
                self.xattrs.insert((ino, hash(name)), hash(value));
            }
            (Some(Part::Xattr(name)), None) => _ = self.xattrs.remove(&(ino, hash(name))),
            (Some(Part::Attributes), _) => {
                self.nameless.remove(&ino);
                if let Some(digest) = value.as_deref().and_then(Digest::of) {
                    self.digests.insert(ino, digest);
                    return;
                }
                self.digests.remove(&ino);
                match value.as_deref().and_then(|value| Attributes::decode(value).ok()) {
                    Some(it) if it.kind == Kind::File => _ = self.nameless.insert(ino, it.into()),
                    _ => self.forget_xattrs(ino),
                }
            }
            _ => {}
        }
    }

    /// Forgets the other files that have no name.
    pub fn keep_nameless(&mut self, is_wanted: impl Fn(Ino) -> bool) {
        for (ino, _) in Vec::from_iter(self.nameless.extract_if(.., |ino, _| !is_wanted(*ino))) {
            self.forget_xattrs(ino);
        }
    }

    /// Takes in a batch, and returns what it changed. One that the table already holds is reported too,
    /// but less exactly: a rename as a removal and a creation, and any change to an inode as a write and an alteration.
    pub fn apply(&mut self, batch: &Batch) -> Vec<EntryChange> {
        let renamed = || batch.changes.iter().filter(|(key, _)| is_name(key));
        let decoded = renamed().map(|(key, value)| {
            let new = value.as_ref().and_then(|value| Entry::decode(value).ok());
            (key, self.names.entries.get(key).copied().filter(|old| Some(*old) != new), new)
        });
        let mut changes = self.name_changes(decoded);
        // A directory that gets a name while none is lost is new, even if the table has it already.
        let has_only_made = changes.iter().all(|it| it.event == EntryEvent::Created);
        let made = changes.iter().filter(|it| has_only_made && it.entry.kind == Kind::Directory);
        let made = BTreeSet::from_iter(made.map(|it| it.entry.ino));

        let (mut written, mut altered) = (BTreeSet::new(), BTreeSet::new());
        for change @ (key, _) in &batch.changes {
            let old = self.digest(key.ino()).filter(|_| !made.contains(&key.ino()));
            self.set(change);
            let (is_written, is_altered) = match (key.part(), self.digest(key.ino())) {
                (Some(Part::Attributes), Some(new)) if old == Some(new) => (true, true),
                (Some(Part::Attributes), Some(new)) => new.since(old),
                (Some(Part::Xattr(_)), Some(_)) if key.ino() != Ino(0) => (false, true),
                _ => continue,
            };
            written.extend(is_written.then_some(key.ino()));
            altered.extend(is_altered.then_some(key.ino()));
        }
        written.into_iter().for_each(|ino| self.report(ino, true, &mut changes));
        altered.into_iter().for_each(|ino| self.report(ino, false, &mut changes));
        changes
    }

    /// What has changed between an `older` table and this one.
    pub fn since(&self, older: &Self) -> Vec<EntryChange> {
        let (old, new) = (&older.names.entries, &self.names.entries);
        let keys = old.keys().chain(new.keys().filter(|key| !old.contains_key(key)));
        let entries = keys.map(|key| (key, old.get(key).copied(), new.get(key).copied()));
        let mut changes = older.name_changes(entries.filter(|(_, old, new)| old != new));
        for (ino, digest) in self.digests.iter().chain(&self.nameless) {
            let old = older.digest(*ino);
            let (is_written, mut is_altered) = digest.since(old);
            is_altered |= old.is_some()
                && !self.xattrs.range(xattrs_of(*ino)).eq(older.xattrs.range(xattrs_of(*ino)));
            is_written.then(|| self.report(*ino, true, &mut changes));
            is_altered.then(|| self.report(*ino, false, &mut changes));
        }
        changes
    }

    /// What has become of the names in some directories, since these were all that they had.
    pub fn since_listings<'a>(
        &self,
        listings: impl Iterator<Item = (Ino, impl Iterator<Item = (&'a [u8], Entry)>)>,
    ) -> Vec<EntryChange> {
        let (mut older, mut newer) = (Self::default(), Self::default());
        for (directory, names) in listings {
            let add = |table: &mut Self, name: &[u8], entry: Entry| {
                table.names.set(&Key::new(directory, Part::Entry(name)), Some(&entry.encode()));
            };
            names.for_each(|(name, entry)| add(&mut older, name, entry));
            self.list(directory).for_each(|(link, entry)| add(&mut newer, &link.name, entry));
        }
        newer.since(&older)
    }

    /// What `link` refers to.
    pub fn get(&self, link: &Link) -> Option<Entry> {
        self.names.entries.get(&Key::new(link.directory, Part::Entry(&link.name))).copied()
    }

    /// The names of `ino`.
    pub fn names_of(&self, ino: Ino) -> impl Iterator<Item = (Link, Entry)> {
        let keys = self.names.links_to(ino).take(LINKS_MAX);
        keys.filter_map(|key| Some((Link::of(key)?, self.names.entries[key])))
    }

    /// Takes `link` back to what it was before the batches that are still to be applied.
    pub fn rewind(&mut self, link: &Link, entry: Option<Entry>) {
        let key = Key::new(link.directory, Part::Entry(&link.name));
        self.names.set(&key, entry.map(|entry| entry.encode()).as_ref());
    }

    /// The names in `directory`.
    pub fn list(&self, directory: Ino) -> impl Iterator<Item = (Link, Entry)> {
        let entries = self.names.entries.range(Key::family(directory, Part::Entry(b"")));
        entries.filter_map(|(key, entry)| Some((Link::of(key)?, *entry)))
    }

    /// Every inode whose change time is no earlier than `moment`, as if it had just been made and altered. It is for want of an older table.
    pub fn changed_since(&self, moment: SystemTime) -> Vec<EntryChange> {
        let second = moment.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let mut changes = Vec::new();
        for (ino, _) in self.digests.iter().filter(|(_, it)| u64::from(it.changed_second) >= second)
        {
            changes.extend(self.names.links_to(*ino).take(LINKS_MAX).filter_map(|key| {
                let (link, entry) = (Link::of(key)?, self.names.entries[key]);
                Some(EntryChange { event: EntryEvent::Created, link, entry })
            }));
            self.report(*ino, true, &mut changes);
            self.report(*ino, false, &mut changes);
        }
        changes
    }

    /// Whether any name refers to `ino`.
    pub fn has_name(&self, ino: Ino) -> bool {
        self.names.links_to(ino).next().is_some()
    }

    /// The names that lead from the root to `directory`, the last first.
    pub fn ancestry(&self, mut directory: Ino) -> Option<Vec<Vec<u8>>> {
        let mut names = Vec::new();
        while directory != Ino::ROOT {
            let link = Link::of(self.names.links_to(directory).next()?)?;
            names.push(link.name);
            directory = (names.len() <= ANCESTORS_MAX).then_some(link.directory)?;
        }
        Some(names)
    }

    /// All that is under `directory`, parents before their children. A table that is catching up can
    /// hold a loop, and then this never ends.
    pub fn descendants(&self, directory: Ino) -> impl Iterator<Item = Ino> {
        let children = |ino| self.names.entries.range(Key::family(ino, Part::Entry(b"")));
        let mut stack = vec![children(directory)];
        std::iter::from_fn(move || {
            loop {
                let Some((_, entry)) = stack.last_mut()?.next() else {
                    stack.pop();
                    continue;
                };
                stack.push(children(entry.ino));
                return Some(entry.ino);
            }
        })
    }

    /// Pairs what has left one name with what has come to another. The table must be as it was before.
    fn name_changes<'a>(
        &self,
        names: impl Iterator<Item = (&'a Key, Option<Entry>, Option<Entry>)>,
    ) -> Vec<EntryChange> {
        let (mut departures, mut arrivals) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (key, old, new) in names {
            let Some(link) = Link::of(key) else { continue };
            // A name that came and went within the batch may have been seen meanwhile.
            if let Some(entry) = old.or(new.is_none().then_some(UNKNOWN)) {
                let is_replaced =
                    new.is_some_and(|new| ![new.kind, entry.kind].contains(&Kind::Directory));
                let event = if is_replaced { EntryEvent::Replaced } else { EntryEvent::Removed };
                let change = EntryChange { event, link: link.clone(), entry };
                departures.entry(entry.ino).or_default().push(change);
            }
            arrivals.extend(new.map(|entry| (link, entry)));
        }
        let arrivals = Vec::from_iter(arrivals.into_iter().map(|(link, entry)| {
            let origin = departures.get_mut(&entry.ino).and_then(Vec::pop);
            let event = origin.map_or(EntryEvent::Created, |it| EntryEvent::MovedFrom(it.link));
            EntryChange { event, link, entry }
        }));
        let arrivals = vacating_first(arrivals);
        let mut changes = Vec::from_iter(departures.into_values().flatten().chain(arrivals));
        // A directory goes after all that was in it, and a name is vacated before it is taken again.
        changes.sort_by_cached_key(|change| match change.event {
            EntryEvent::Removed if change.entry.kind == Kind::Directory => {
                (1, usize::MAX - self.ancestry(change.entry.ino).map_or(0, |names| names.len()))
            }
            EntryEvent::Removed | EntryEvent::Replaced => (0, 0),
            EntryEvent::MovedFrom(_) => (2, 0),
            _ => (3, 0),
        });
        changes
    }

    fn digest(&self, ino: Ino) -> Option<Digest> {
        self.digests.get(&ino).or_else(|| self.nameless.get(&ino)).copied()
    }

    fn forget_xattrs(&mut self, ino: Ino) {
        self.xattrs.extract_if(xattrs_of(ino), |_, _| true).for_each(drop);
    }

    /// Adds a change of `ino` under each of its names, or else under an empty one. Only a regular file can be written.
    fn report(&self, ino: Ino, is_written: bool, changes: &mut Vec<EntryChange>) {
        if ino == Ino::ROOT && !is_written {
            let link = Link { directory: ino, name: Vec::new() };
            let entry = Entry { ino, kind: Kind::Directory };
            changes.push(EntryChange { event: EntryEvent::Altered, link, entry });
        }
        let event = if is_written { EntryEvent::Written } else { EntryEvent::Altered };
        if self.nameless.contains_key(&ino) {
            let link = Link { directory: UNKNOWN.ino, name: Vec::new() };
            let entry = Entry { ino, kind: Kind::File };
            changes.push(EntryChange { event: event.clone(), link, entry });
        }
        changes.extend(self.names.links_to(ino).take(LINKS_MAX).filter_map(|key| {
            let entry = self.names.entries[key];
            let link = Link::of(key).filter(|_| !is_written || entry.kind == Kind::File)?;
            Some(EntryChange { event: event.clone(), link, entry })
        }));
    }
}

/// Puts each rename before the one that takes the name which it leaves. A cycle has no such order, so one
/// of its renames becomes a removal and a creation.
fn vacating_first(arrivals: Vec<EntryChange>) -> Vec<EntryChange> {
    let origins = arrivals.iter().enumerate().filter_map(|(index, change)| match &change.event {
        EntryEvent::MovedFrom(origin) => Some((origin.clone(), index)),
        _ => None,
    });
    let leaving = HashMap::<_, _>::from_iter(origins);
    let (mut left, mut ordered) = (Vec::from_iter(arrivals.into_iter().map(Some)), Vec::new());
    for first in 0..left.len() {
        let (mut chain, mut next) = (Vec::new(), Some(first));
        while let Some(change) = next.and_then(|index| left[index].take()) {
            next = leaving.get(&change.link).copied();
            chain.push(change);
        }
        if let Some(change) = chain.first_mut().filter(|_| next == Some(first))
            && let EntryEvent::MovedFrom(link) = replace(&mut change.event, EntryEvent::Created)
        {
            ordered.push(EntryChange { event: EntryEvent::Removed, link, entry: change.entry });
        }
        ordered.extend(chain.into_iter().rev());
    }
    ordered
}

impl Link {
    /// A hostile writer could have stored any bytes as a name.
    fn of(key: &Key) -> Option<Self> {
        let Part::Entry(name) = key.part()? else { return None };
        let is_plain = !matches!(name, b"" | b"." | b"..") && !name.contains(&b'/');
        (is_plain && name.len() <= NAME_BYTES_MAX)
            .then(|| Self { directory: key.ino(), name: name.to_vec() })
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

fn xattrs_of(ino: Ino) -> RangeInclusive<(Ino, u64)> {
    (ino, 0)..=(ino, u64::MAX)
}

impl From<Attributes> for Digest {
    fn from(attributes: Attributes) -> Self {
        let Attributes { kind, version, mode, uid, gid, modified, changed, .. } = attributes;
        // A directory gets a new version when its time is set.
        let version = if kind == Kind::File { version } else { 0 };
        let changed_second = (changed / 1_000_000_000) as u32;
        let [access, modified, changed] =
            [hash((mode, uid, gid)), hash(modified), hash(changed)].map(|it| it as u32);
        Self { version, access, modified, changed, changed_second }
    }
}

impl Digest {
    /// That of an inode which has a name.
    fn of(value: &[u8]) -> Option<Self> {
        Attributes::decode(value).ok().filter(|attributes| attributes.links > 0).map(Self::from)
    }

    /// Whether the inode has been written since it was `old`, and whether it has been altered.
    fn since(self, old: Option<Self>) -> (bool, bool) {
        let Some(old) = old else { return (true, false) };
        let is_written = self.version != old.version;
        (is_written, self.access != old.access || !is_written && self.modified != old.modified)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(name: &str) -> Key {
        Key::new(Ino::ROOT, Part::Entry(name.as_bytes()))
    }

    fn table(names: &[(&str, u64)]) -> EntryTable {
        let mut table = EntryTable::default();
        for (name, ino) in names {
            table.names.set(&key(name), Some(&Entry { ino: Ino(*ino), kind: Kind::File }.encode()));
        }
        table
    }

    #[test]
    fn following_the_events_of_any_renames_leads_to_the_names_that_there_are() {
        let before = [("a", 10), ("b", 11), ("c", 12)];
        let names = ["a", "b", "c", "d", "e"];
        for choice in 0..125 {
            let places = [choice % 5, choice / 5 % 5, choice / 25];
            let after = BTreeMap::from_iter(places.map(|it| names[it]).into_iter().zip(10..));
            let mut followed = BTreeMap::from(before.map(|(name, ino)| (key(name), ino)));
            let key_of = |link: &Link| key(str::from_utf8(&link.name).unwrap());
            for change in table(&Vec::from_iter(after.clone())).since(&table(&before)) {
                let moved = match &change.event {
                    EntryEvent::MovedFrom(origin) => followed.remove(&key_of(origin)),
                    EntryEvent::Created => Some(change.entry.ino.0),
                    _ => followed.remove(&key_of(&change.link)).and(None),
                };
                followed.extend(moved.map(|ino| (key_of(&change.link), ino)));
            }
            let after = BTreeMap::from_iter(after.into_iter().map(|(name, ino)| (key(name), ino)));
            assert_eq!(followed, after, "{places:?}");
        }
    }

    #[test]
    fn an_inode_with_no_name_is_not_remembered() {
        let digest = |links| {
            let (mode, uid, gid, size, allocated, device, version) = Default::default();
            let (kind, parent, [accessed, modified, changed]) = (Kind::File, Ino(0), [0; 3]);
            let attributes = Attributes {
                kind,
                mode,
                uid,
                gid,
                links,
                size,
                allocated,
                accessed,
                modified,
                changed,
                device,
                parent,
                version,
            };
            Digest::of(&attributes.encode())
        };
        assert!(digest(1).is_some() && digest(0).is_none());
    }
}
