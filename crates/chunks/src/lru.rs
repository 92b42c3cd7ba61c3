//! Bytes in memory, dropped in order of last use.
//!
//! Scan-resistant policies evict first what has never been read, which here is the read-ahead.

use std::hash::Hash;

use bytes::Bytes;
use hashlink::LinkedHashMap;

/// What an entry costs besides its bytes.
const ENTRY_BYTES: u64 = 128;

pub(crate) struct Lru<K> {
    entries: LinkedHashMap<K, Bytes>,
    bytes: u64,
    bytes_max: u64,
}

impl<K: Hash + Eq> Lru<K> {
    pub(crate) fn new(bytes_max: u64) -> Self {
        Self { entries: LinkedHashMap::new(), bytes: 0, bytes_max }
    }

    pub(crate) fn get(&mut self, key: &K) -> Option<Bytes> {
        self.entries.to_back(key).cloned()
    }

    pub(crate) fn clear(&mut self) {
        *self = Self::new(self.bytes_max);
    }

    pub(crate) fn remove(&mut self, key: &K) {
        self.bytes -= self.entries.remove(key).as_ref().map_or(0, weight);
    }

    /// It takes effect at the next insertion.
    pub(crate) fn set_bytes_max(&mut self, bytes_max: u64) {
        self.bytes_max = bytes_max;
    }

    /// Makes it the next to go.
    pub(crate) fn demote(&mut self, key: &K) {
        self.entries.to_front(key);
    }

    /// Looks without counting it as a use.
    pub(crate) fn peek(&self, key: &K) -> Option<&Bytes> {
        self.entries.get(key)
    }

    /// `value` must not be a slice of something much larger, which it would keep alive.
    pub(crate) fn insert(&mut self, key: K, value: Bytes) {
        self.bytes += weight(&value);
        self.bytes -= self.entries.insert(key, value).as_ref().map_or(0, weight);
        self.make_room(0);
    }

    /// Drops the oldest until there is room for so many `bytes`.
    pub(crate) fn make_room(&mut self, bytes: u64) {
        while self.bytes + bytes > self.bytes_max
            && let Some((_, oldest)) = self.entries.pop_front()
        {
            self.bytes -= weight(&oldest);
        }
    }
}

fn weight(value: &Bytes) -> u64 {
    ENTRY_BYTES + value.len() as u64
}
