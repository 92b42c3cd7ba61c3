//! The names that the watches have been told of, which are left to an heir.
//!
//! A checkpoint can take away batches that a daemon had yet to raise. Its heir then compares the volume with these.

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

#[derive(Encode, Decode)]
#[rustfmt::skip]
enum Record {
    /// Up to which second all has been told.
    #[n(0)] Time(#[n(0)] u64),
    #[n(1)] Directory,
    #[n(2)] Name(#[n(0)] ByteVec, #[n(1)] Ino, #[n(2)] Kind),
}

pub(crate) struct Told {
    estate: Estate,
    until: Option<u64>,
    /// Each name has the second half of its id in the estate.
    directories: HashMap<Ino, HashMap<Vec<u8>, (Entry, u64)>>,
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
            directories: HashMap::new(),
            last_number: 0,
            watches: Arc::default(),
        };
        for (Id(directory, number), record) in records {
            told.last_number = told.last_number.max(number);
            match record {
                Record::Time(second) => told.until = Some(second),
                Record::Directory => _ = told.directories.entry(Ino(directory)).or_default(),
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
        for (directory, names) in &self.directories {
            self.estate.put(Section::Told, directory.0, || Record::Directory);
            for (name, (entry, number)) in names {
                record(&self.estate, Id(directory.0, *number), name, *entry);
            }
        }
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
        let second = moment.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        if self.until.replace(second) != Some(second) {
            self.estate.put(Section::Told, (), || Record::Time(second));
        }
    }

    pub(crate) fn clear(&mut self) {
        self.retain(|_| false);
        self.watches = Arc::default();
        self.until.take().inspect(|_| self.estate.remove(Section::Told, ()));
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

fn record(estate: &Estate, id: Id, name: &[u8], Entry { ino, kind }: Entry) {
    estate.put(Section::Told, id, || Record::Name(name.to_vec().into(), ino, kind));
}
