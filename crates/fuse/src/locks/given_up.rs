//! The locks that their programs have given up, and that an outage has kept from being unlocked.
//!
//! No program asks for that again, so an heir must know of them.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use rangemap::RangeSet;
use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_format::Ino;

use crate::open_files::lock_owners::OwnerName;

pub(crate) struct GivenUp {
    estate: Estate,
    /// By inode and owner: the stretches of `fcntl`, and those of `flock`.
    table: Mutex<BTreeMap<Id, [RangeSet<u64>; 2]>>,
}

type Record = [Vec<Range<u64>>; 2];

impl GivenUp {
    pub(super) fn new(estate: Estate) -> Self {
        Self { estate, table: Mutex::default() }
    }

    /// No [removal](Self::remove) comes between `find` and its record.
    pub(super) fn add(
        &self,
        ino: Ino,
        (owner, is_whole): OwnerName,
        find: impl FnOnce() -> Vec<Range<u64>>,
    ) {
        let (id, mut table) = (Id(ino.0, owner), self.table.lock());
        let found = find();
        if !found.is_empty() {
            let stretches = table.entry(id).or_default();
            stretches[usize::from(is_whole)].extend(found);
            self.record(id, stretches);
        }
    }

    /// Call it once `stretch` is unlocked, or before its owner is told that it has it again.
    pub(super) fn remove(&self, ino: Ino, (owner, is_whole): OwnerName, stretch: Range<u64>) {
        let (id, mut table) = (Id(ino.0, owner), self.table.lock());
        let Some(stretches) = table.get_mut(&id) else { return };
        stretches[usize::from(is_whole)].remove(stretch);
        if stretches.iter().all(RangeSet::is_empty) {
            table.remove(&id);
            self.estate.remove(Section::GivenUp, id);
        } else {
            self.record(id, stretches);
        }
    }

    pub(crate) fn bequeath(&self) {
        self.table.lock().iter().for_each(|(id, stretches)| self.record(*id, stretches));
    }

    pub(super) fn inherit(&self) -> Result<Vec<(Ino, OwnerName, Range<u64>)>, Unreadable> {
        let mut all = Vec::new();
        for (Id(ino, owner), record) in self.estate.take::<Record>(Section::GivenUp)? {
            for (stretches, is_whole) in record.into_iter().zip([false, true]) {
                all.extend(stretches.into_iter().map(|it| (Ino(ino), (owner, is_whole), it)));
            }
        }
        all.iter().for_each(|(ino, name, stretch)| self.add(*ino, *name, || vec![stretch.clone()]));
        Ok(all)
    }

    fn record(&self, id: Id, stretches: &[RangeSet<u64>; 2]) {
        let record = || -> Record { stretches.each_ref().map(|it| it.iter().cloned().collect()) };
        self.estate.put(Section::GivenUp, id, record);
    }
}
