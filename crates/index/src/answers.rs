//! The latest small answers of one index, which cannot go stale since its runs never change.
//!
//! The kernel asks about every directory on a path each time, so most lookups are repetitions, and
//! a search costs more with each run that the volume has gathered.

use std::collections::HashMap;

use bytes::Bytes;
use tarn_format::{Key, KeyRange};

const BYTES_MAX: usize = 128 << 10;
const ANSWER_BYTES_MAX: usize = 4 << 10;
/// About what it takes to keep anything at all.
const OVERHEAD_BYTES: usize = 128;

/// They are copies: a slice would keep its whole block in memory.
#[derive(Default)]
pub(crate) struct Answers {
    values: HashMap<Key, Option<Bytes>>,
    /// Of scans that reached the end of their range.
    ranges: HashMap<KeyRange, Vec<(Key, Bytes)>>,
    bytes: usize,
}

impl Answers {
    pub(crate) fn value(&self, key: &Key) -> Option<Option<Bytes>> {
        self.values.get(key).cloned()
    }

    pub(crate) fn range(&self, range: &KeyRange, limit: usize) -> Option<Vec<(Key, Bytes)>> {
        Some(self.ranges.get(range)?.iter().take(limit).cloned().collect())
    }

    pub(crate) fn note_value(&mut self, key: &Key, value: Option<&[u8]>) {
        if self.make_room(weight(key, value.unwrap_or_default())) {
            self.values.insert(key.clone(), value.map(Bytes::copy_from_slice));
        }
    }

    /// Notes that `found` is all that there is in `range`.
    pub(crate) fn note_range(&mut self, range: &KeyRange, found: &[(Key, Bytes)]) {
        let bytes: usize = found.iter().map(|(key, value)| weight(key, value)).sum();
        if self.make_room(weight(&range.start, range.end.as_bytes()) + bytes) {
            let copy = |(key, value): &(Key, Bytes)| (key.clone(), Bytes::copy_from_slice(value));
            self.ranges.insert(range.clone(), found.iter().map(copy).collect());
        }
    }

    /// Forgetting all at once will do, since those that matter are back within a few lookups.
    fn make_room(&mut self, bytes: usize) -> bool {
        if bytes > ANSWER_BYTES_MAX {
            return false;
        }
        if self.bytes + bytes > BYTES_MAX {
            *self = Self::default();
        }
        self.bytes += bytes;
        true
    }
}

fn weight(key: &Key, value: &[u8]) -> usize {
    OVERHEAD_BYTES + key.as_bytes().len() + value.len()
}
