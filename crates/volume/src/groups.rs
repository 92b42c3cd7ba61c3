//! Lists of notes that move to a temporary file when they grow large, and are read back a list at a time.
//!
//! The database gets whole stretches of a list, since a row for each note would cost several times what the note's own work does.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::{env, mem};

use itertools::Itertools;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tarn_format::Receipt;

use crate::VolumeError;
use crate::scratch::{self, ScratchError};

const BUFFERED_BYTES_MAX: usize = 16 << 20;
const NUMBERS_PER_GROUP: u64 = 1024;
/// A lookup of any group may read its neighbour's page, which is as large as a stretch.
const STRETCH_BYTES_MAX: usize = 60 << 10;
/// The key is the group, and then the number of the stretch.
const STRETCHES: TableDefinition<(u64, u64), &[u8]> = TableDefinition::new("stretches");

/// The group that `number` shares with its neighbours.
pub(crate) fn group_of(number: u64) -> u64 {
    number / NUMBERS_PER_GROUP
}

pub(crate) struct Groups<T> {
    /// Every group, with its notes since the last spill.
    buffered: BTreeMap<u64, Vec<u8>>,
    buffered_bytes: usize,
    database: Option<Database>,
    stretches: u64,
    notes: PhantomData<fn() -> T>,
}

impl<T> Default for Groups<T> {
    fn default() -> Self {
        let (buffered, buffered_bytes, database, stretches, notes) = Default::default();
        Self { buffered, buffered_bytes, database, stretches, notes }
    }
}

impl<T: Serialize + DeserializeOwned> Groups<T> {
    pub(crate) fn push(&mut self, group: u64, note: &T) -> Result<(), VolumeError> {
        let encoded = postcard::to_stdvec(note).expect("a note serialises");
        self.buffered_bytes += encoded.len();
        self.buffered.entry(group).or_default().extend(encoded);
        if self.buffered_bytes >= BUFFERED_BYTES_MAX {
            self.spill().map_err(|error| VolumeError::Scratch(error.0))?;
        }
        Ok(())
    }

    /// The groups that have any notes, in order.
    pub(crate) fn keys(&self) -> impl Iterator<Item = u64> {
        self.buffered.keys().copied()
    }

    /// The notes of `group`, in the order in which they came.
    pub(crate) fn get(&self, group: u64) -> Result<Vec<T>, VolumeError> {
        let mut encoded = self.spilled(group).map_err(|error| VolumeError::Scratch(error.0))?;
        encoded.extend(self.buffered.get(&group).into_iter().flatten());
        let (mut notes, mut rest) = (Vec::new(), &encoded[..]);
        while !rest.is_empty() {
            let (note, after) = postcard::take_from_bytes(rest)
                .map_err(|error| VolumeError::Scratch(std::io::Error::other(error)))?;
            notes.push(note);
            rest = after;
        }
        Ok(notes)
    }

    /// All the notes, group by group.
    pub(crate) fn iter(&self) -> impl Iterator<Item = Result<T, VolumeError>> {
        self.keys().map(|group| self.get(group)).flatten_ok()
    }

    fn spill(&mut self) -> Result<(), ScratchError> {
        let database = match &mut self.database {
            Some(database) => database,
            none => none.insert(scratch::database(&env::temp_dir())?),
        };
        let transaction = database.begin_write()?;
        let mut table = transaction.open_table(STRETCHES)?;
        for (group, encoded) in self.buffered.iter_mut().filter(|(_, it)| !it.is_empty()) {
            for stretch in mem::take(encoded).chunks(STRETCH_BYTES_MAX) {
                let stretch = postcard::to_stdvec(&Receipt::encrypt(stretch.to_vec()));
                table.insert((*group, self.stretches), &stretch.expect("bytes serialise")[..])?;
                self.stretches += 1;
            }
        }
        drop(table);
        self.buffered_bytes = 0;
        Ok(transaction.commit()?)
    }

    fn spilled(&self, group: u64) -> Result<Vec<u8>, ScratchError> {
        let mut encoded = Vec::new();
        if let Some(database) =
            self.database.as_ref().filter(|_| self.buffered.contains_key(&group))
        {
            let table = database.begin_read()?.open_table(STRETCHES)?;
            for stretch in table.range((group, 0)..(group, self.stretches))? {
                let stretch = postcard::from_bytes::<(Receipt, _)>(stretch?.1.value());
                let (receipt, bytes) = stretch.map_err(std::io::Error::other)?;
                encoded.extend(receipt.decrypt(bytes)?);
            }
        }
        Ok(encoded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_come_back_in_order_from_the_file_and_from_memory() {
        let (mut groups, padding) = (Groups::default(), "x".repeat(100_000));
        (0..700u64).for_each(|it| groups.push(it % 3, &(it, padding.clone())).unwrap());
        assert!(groups.stretches > 1000 && groups.buffered_bytes > 0);
        let expected = (0..3).flat_map(|group| (group..700).step_by(3));
        assert!(groups.iter().map(Result::unwrap).eq(expected.map(|it| (it, padding.clone()))));
    }
}
