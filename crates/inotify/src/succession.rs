//! The names that the watches have been told of, which are left to an heir.
//!
//! A checkpoint can take away batches that a daemon had yet to raise. Its heir then compares the volume with these.
//! Otherwise it takes its first table back to them, since that may already hold the batches.
//! The changes that it was keeping for watches yet to be found are known to its heir only by their time.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use tarn_estate::{Estate, Id, Section};
use tarn_format::{Entry, Ino, Kind};
use tarn_fs::{EntryChange, EntryEvent, EntryTable, Link};

use crate::lookout::Watches;

/// How long before it arrives a change can have been made.
const ARRIVAL_TIME: Duration = Duration::from_secs(2);
const KEPT: Id = Id(0, u64::MAX);

#[derive(Encode, Decode)]
#[rustfmt::skip]
enum Record {
    /// Up to which second all has been told.
    #[n(0)] Time(#[n(0)] u64),
    #[n(1)] Directory,
    #[n(2)] Name(#[n(0)] ByteVec, #[n(1)] Ino, #[n(2)] Kind),
    /// From which second on changes are kept for watches that are yet to be found.
    #[n(3)] Kept(#[n(0)] u64),
    /// A watched inode's own name, in a directory that is not watched.
    #[n(4)] Outer(#[n(0)] Ino, #[n(1)] ByteVec, #[n(2)] Ino, #[n(3)] Kind),
}

pub(crate) struct Told {
    estate: Estate,
    until: Option<u64>,
    kept_since: Option<u64>,
    /// Each name has the second half of its id in the estate.
    directories: HashMap<Ino, HashMap<Vec<u8>, (Entry, u64)>>,
    /// The watched inodes' names in other directories.
    outer: HashMap<Link, (Entry, u64)>,
    last_number: u64,
    /// Those for which the directories were last chosen.
    watches: Arc<Watches>,
}

impl Told {
    /// What a predecessor has left, if anything.
    pub(crate) fn inherit(estate: Estate) -> Self {
        let records = estate.take(Section::Told).unwrap_or_default();
        let mut told = Self {
            estate,
            until: None,
            kept_since: None,
            directories: HashMap::new(),
            outer: HashMap::new(),
            last_number: 0,
            watches: Arc::default(),
        };
        for (Id(directory, number), record) in records {
            if Id(directory, number) != KEPT {
                told.last_number = told.last_number.max(number);
            }
            match record {
                Record::Time(second) => told.until = Some(second),
                Record::Kept(second) => told.kept_since = Some(second),
                Record::Directory => _ = told.directories.entry(Ino(directory)).or_default(),
                Record::Outer(directory, name, ino, kind) => {
                    let link = Link { directory, name: name.into() };
                    told.outer.insert(link, (Entry { ino, kind }, number));
                }
                Record::Name(name, ino, kind) => {
                    let names = told.directories.entry(Ino(directory)).or_default();
                    names.insert(name.into(), (Entry { ino, kind }, number));
                }
            }
        }
        told
    }

    /// Records everything, in an estate that has just begun to be kept.
    pub(crate) fn bequeath(&self) {
        self.until.inspect(|second| self.estate.put(Section::Told, (), || Record::Time(*second)));
        self.kept_since.inspect(|it| self.estate.put(Section::Told, KEPT, || Record::Kept(*it)));
        self.outer.iter().for_each(|(link, told)| record_outer(&self.estate, link, *told));
        for (directory, names) in &self.directories {
            self.estate.put(Section::Told, directory.0, || Record::Directory);
            for (name, (entry, number)) in names {
                record(&self.estate, Id(directory.0, *number), name, *entry);
            }
        }
    }

    /// No change that is kept was made before this.
    pub(crate) fn kept_since(&self) -> Option<SystemTime> {
        self.kept_since.map(|second| UNIX_EPOCH + Duration::from_secs(second))
    }

    /// Notes that changes are kept from when one `arrived`, and from the `inherited` time.
    pub(crate) fn note_kept(&mut self, arrived: Option<SystemTime>, inherited: Option<SystemTime>) {
        let since = arrived.map(|it| it - ARRIVAL_TIME).into_iter().chain(inherited).min();
        let second = since.map(second_of);
        if std::mem::replace(&mut self.kept_since, second) != second {
            match second {
                Some(second) => self.estate.put(Section::Told, KEPT, || Record::Kept(second)),
                None => self.estate.remove(Section::Told, KEPT),
            }
        }
    }

    /// Whether `ino` was known to be watched.
    pub(crate) fn has(&self, ino: Ino) -> bool {
        self.directories.contains_key(&ino)
    }

    /// Whether a predecessor has left nothing, or that has been cleared.
    pub(crate) fn is_empty(&self) -> bool {
        self.directories.is_empty()
    }

    /// Takes a first `table` back to what has been told. If the feed `has_gap`, [`Self::missed`] sees to the watched directories.
    pub(crate) fn rewind(&self, table: &mut EntryTable, has_gap: bool) {
        let mut names = HashMap::new();
        for (&ino, listing) in &self.directories {
            // An earlier release has left no outer names.
            let outer = table.names_of(ino).filter(|(it, _)| !self.has(it.directory));
            names.extend(outer.filter(|_| !self.outer.is_empty()).map(|(link, _)| (link, None)));
            if !has_gap {
                names.extend(table.list(ino).map(|(link, _)| (link, None)));
                let link = |name: &Vec<u8>| Link { directory: ino, name: name.clone() };
                names.extend(listing.iter().map(|(name, (entry, _))| (link(name), Some(*entry))));
            }
        }
        names.extend(self.outer.iter().map(|(link, (entry, _))| (link.clone(), Some(*entry))));
        names.into_iter().for_each(|(link, entry)| table.rewind(&link, entry));
    }

    /// What a first `table` shows to have changed in a gap. Where no names have been left, that is told by change times
    /// `since` then, and no removal is found.
    pub(crate) fn missed(&self, table: &EntryTable, since: SystemTime) -> Vec<EntryChange> {
        let names = self.directories.iter().map(|(directory, names)| {
            (*directory, names.iter().map(|(name, (entry, _))| (name.as_slice(), *entry)))
        });
        let since = self.until.map_or(since, |second| UNIX_EPOCH + Duration::from_secs(second));
        let mut recent = table.changed_since(since - ARRIVAL_TIME);
        recent.retain(|it| {
            it.event != EntryEvent::Created || !self.directories.contains_key(&it.link.directory)
        });
        [table.since_listings(names), recent].concat()
    }

    /// Notes that `watches` have been told all that `table` has, which is what had arrived by `moment`. The `changed` names are new in it.
    pub(crate) fn follow(
        &mut self,
        table: &EntryTable,
        watches: &Arc<Watches>,
        changed: Vec<Link>,
        moment: SystemTime,
    ) {
        let estate = self.estate.clone();
        let _whole = estate.together();
        let is_outer = |link: &Link| {
            self.outer.contains_key(link)
                || !self.has(link.directory) && table.get(link).is_some_and(|it| self.has(it.ino))
        };
        if !Arc::ptr_eq(&self.watches, watches) || changed.iter().any(is_outer) {
            let names = watches.inodes().flat_map(|ino| table.names_of(ino));
            self.set_outer(names.filter(|(link, _)| !watches.has(link.directory)).collect());
        }
        for link in changed {
            self.set(table.get(&link), link);
        }
        if !Arc::ptr_eq(&std::mem::replace(&mut self.watches, watches.clone()), watches) {
            self.retain(|directory| watches.has(directory));
            let added = watches.inodes().filter(|it| !self.directories.contains_key(it));
            for directory in Vec::from_iter(added) {
                self.directories.insert(directory, HashMap::new());
                self.estate.put(Section::Told, directory.0, || Record::Directory);
                table.list(directory).for_each(|(link, entry)| self.set(Some(entry), link));
            }
        }
        let second = second_of(moment);
        if self.until.replace(second) != Some(second) {
            self.estate.put(Section::Told, (), || Record::Time(second));
        }
    }

    pub(crate) fn clear(&mut self) {
        let estate = self.estate.clone();
        let _whole = estate.together();
        self.retain(|_| false);
        self.set_outer(HashMap::new());
        self.watches = Arc::default();
        self.until.take().inspect(|_| self.estate.remove(Section::Told, ()));
    }

    fn set_outer(&mut self, names: HashMap<Link, Entry>) {
        for (_, (_, number)) in self.outer.extract_if(|link, it| names.get(link) != Some(&it.0)) {
            self.estate.remove(Section::Told, Id(0, number));
        }
        for (link, entry) in names {
            self.outer.entry(link).or_insert_with_key(|link| {
                self.last_number += 1;
                record_outer(&self.estate, link, (entry, self.last_number));
                (entry, self.last_number)
            });
        }
    }

    fn set(&mut self, entry: Option<Entry>, Link { directory, name }: Link) {
        let Some(names) = self.directories.get_mut(&directory) else { return };
        self.last_number += 1;
        let number = names.remove(&name).map_or(self.last_number, |(_, number)| number);
        let id = Id(directory.0, number);
        let Some(entry) = entry else { return self.estate.remove(Section::Told, id) };
        record(&self.estate, id, &name, entry);
        names.insert(name, (entry, number));
    }

    fn retain(&mut self, is_wanted: impl Fn(Ino) -> bool) {
        for (directory, names) in self.directories.extract_if(|it, _| !is_wanted(*it)) {
            for number in names.into_values().map(|(_, number)| number).chain([0]) {
                self.estate.remove(Section::Told, Id(directory.0, number));
            }
        }
    }
}

fn record_outer(estate: &Estate, link: &Link, (Entry { ino, kind }, number): (Entry, u64)) {
    let record = || Record::Outer(link.directory, link.name.clone().into(), ino, kind);
    estate.put(Section::Told, Id(0, number), record);
}

fn second_of(moment: SystemTime) -> u64 {
    moment.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

fn record(estate: &Estate, id: Id, name: &[u8], Entry { ino, kind }: Entry) {
    estate.put(Section::Told, id, || Record::Name(name.to_vec().into(), ino, kind));
}
