//! The chunks that have lately been decoded, since the kernel reads a chunk in pieces.
//!
//! They go by id and stored length. So one outlives a move by upkeep, yet a hollowed chunk, whose length differs, is never
//! given to a reader of the whole one.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tarn_format::{ChunkId, Place};
use tokio::time::Instant;

use crate::lru::Lru;

/// Every fork on a worker would otherwise hold the same chunks, which it can soon have again from the disk cache.
const INHERITED_BYTES: u64 = 4 << 20;
/// There is room besides for what has been decoded in this time, so that many streams do not push each other's out.
const HORIZON: Duration = Duration::from_millis(50);

pub(crate) struct Decoded {
    usual: Lru<(ChunkId, u32)>,
    inherited: Lru<(ChunkId, u32)>,
    bytes_max: u64,
    /// When the latest inherited chunks came, and how many bytes had come before each.
    arrivals: VecDeque<(Instant, u64)>,
    arrived_bytes: u64,
}

impl Decoded {
    pub(crate) fn new(bytes_max: u64) -> Self {
        let [usual, inherited] = [bytes_max; 2].map(Lru::new);
        Self { usual, inherited, bytes_max, arrivals: VecDeque::new(), arrived_bytes: 0 }
    }

    pub(crate) fn get(&mut self, id: ChunkId, place: Place) -> Option<Bytes> {
        let key = (id, place.length);
        self.usual.get(&key).or_else(|| self.inherited.get(&key))
    }

    /// Looks without counting it as a use.
    pub(crate) fn has(&self, id: ChunkId, place: Place) -> bool {
        [&self.usual, &self.inherited].iter().any(|it| it.peek(&(id, place.length)).is_some())
    }

    pub(crate) fn insert(&mut self, id: ChunkId, place: Place, content: Bytes, is_inherited: bool) {
        if !is_inherited {
            return self.usual.insert((id, place.length), content);
        }
        while self.arrivals.pop_front_if(|(at, _)| at.elapsed() > HORIZON).is_some() {}
        let lately = self.arrivals.front().map_or(0, |(_, before)| self.arrived_bytes - before);
        self.arrivals.push_back((Instant::now(), self.arrived_bytes));
        self.arrived_bytes += content.len() as u64;
        self.inherited.set_bytes_max(self.bytes_max.min(INHERITED_BYTES + lately));
        self.inherited.insert((id, place.length), content);
    }

    pub(crate) fn clear_inherited(&mut self) {
        self.inherited.clear();
    }

    pub(crate) fn clear(&mut self) {
        *self = Self::new(self.bytes_max);
    }
}

#[cfg(test)]
mod tests {
    use tarn_format::{Epoch, ObjectId, WriterId};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_keeps_few_inherited_chunks_unless_they_come_quickly() {
        let object = ObjectId::Repack { epoch: Epoch(0), number: 0 };
        let place = Place { object, offset: 0, length: 1 };
        let ids = (0..16).map(|number| ChunkId { writer: WriterId(0), number });
        for (gap, expected) in [(Duration::ZERO, 16), (2 * HORIZON, 4)] {
            let mut decoded = Decoded::new(24 << 20);
            for id in ids.clone() {
                tokio::time::sleep(gap).await;
                decoded.insert(id, place, vec![0; 1_000_000].into(), true);
            }
            assert_eq!(ids.clone().filter(|id| decoded.has(*id, place)).count(), expected);
            decoded.clear_inherited();
            assert!(!ids.clone().any(|id| decoded.has(id, place)));
        }
    }
}
