//! Reading the index with an eye to what is dead. A chunk is live if one of its extents remains.

use std::collections::BTreeMap;
use std::ops::Range;

use tarn_format::{
    Attributes, CHUNK_BYTES_MAX, ChunkId, Extent, Ino, Key, ObjectId, Part, Usage, Value,
};

use crate::UpkeepError;
use crate::chunk::{LiveChunk, Used};

/// How many extents of one file are kept in mind, at about 80 bytes each.
const EXTENTS_MAX: usize = 1 << 19;

/// What one key means to a compaction.
pub(crate) enum Fact {
    /// An entry of the pack table, with the pack's size.
    Pack(ObjectId, u64),
    /// An inode's attributes, with what it counts as against a quota.
    Inode(Usage),
    /// The place of a chunk that an extent uses.
    LiveChunk(LiveChunk),
    /// The place of a chunk that none does, or an extent of an earlier generation.
    Dead,
    /// Anything else.
    Other,
}

/// Follows keys in order. An inode's attributes come first, and its extents before its chunks.
#[derive(Default)]
pub(crate) struct Liveness {
    ino: Ino,
    /// What the inode counts as. That is nothing unless it has links.
    usage: Usage,
    /// The extents of any earlier one are dead.
    generation: u64,
    used_chunks: BTreeMap<ChunkId, Used>,
    /// How many extents `used_chunks` has taken in and not let go.
    extents: usize,
    /// In a file with too many extents, the chunks from this one on are presumed to be wholly live.
    /// That can only waste space, and it spares the newest chunks, of which the fewest are dead.
    horizon: Option<ChunkId>,
}

impl Liveness {
    pub(crate) fn read(&mut self, key: &Key, value: &[u8]) -> Result<Fact, UpkeepError> {
        if key.ino() != self.ino {
            *self = Self { ino: key.ino(), ..Self::default() };
        }
        match key.part() {
            Some(Part::Attributes) => {
                self.usage = Usage::of(&decode::<Attributes>(key, value)?);
                return Ok(Fact::Inode(self.usage));
            }
            Some(Part::Generation) => self.generation = decode(key, value)?,
            Some(part @ (Part::Extent(_) | Part::LaterExtent(..))) => {
                if part.extent().is_some_and(|(generation, _)| generation < self.generation) {
                    return Ok(Fact::Dead);
                }
                let Extent { length, chunk, skip } = decode(key, value)?;
                let part = skip as usize..skip as usize + length as usize;
                self.note_use(chunk, part);
            }
            Some(Part::Chunk(id)) => {
                let used = match self.used_chunks.remove(&id) {
                    Some(used) => used,
                    None if self.is_beyond_horizon(id) => Used::from_elem(0..CHUNK_BYTES_MAX, 1),
                    None => return Ok(Fact::Dead),
                };
                let place = decode(key, value)?;
                return Ok(Fact::LiveChunk(LiveChunk { ino: self.ino, id, place, used }));
            }
            Some(Part::Pack(object)) => return Ok(Fact::Pack(object, decode(key, value)?)),
            _ => {}
        }
        Ok(Fact::Other)
    }

    /// Whether the last key read belongs to an inode with no links, or with no attributes.
    pub(crate) fn in_orphan(&self) -> bool {
        self.usage.inodes == 0 && self.ino != Ino(0)
    }

    fn note_use(&mut self, chunk: ChunkId, part: Range<usize>) {
        if self.is_beyond_horizon(chunk) {
            return;
        }
        self.used_chunks.entry(chunk).or_default().push(part);
        self.extents += 1;
        if self.extents > EXTENTS_MAX
            && let Some((newest, used)) = self.used_chunks.pop_last()
        {
            (self.horizon, self.extents) = (Some(newest), self.extents - used.len());
        }
    }

    pub(crate) fn is_beyond_horizon(&self, chunk: ChunkId) -> bool {
        self.horizon.is_some_and(|horizon| chunk >= horizon)
    }
}

pub(crate) fn decode<T: Value>(key: &Key, value: &[u8]) -> Result<T, UpkeepError> {
    T::decode(value).map_err(|_| UpkeepError::Value(key.clone()))
}

#[cfg(test)]
mod tests {
    use tarn_format::{Place, WriterId};

    use super::*;

    #[test]
    fn only_the_present_generation_of_extents_keeps_chunks_alive() {
        let (ino, id) = (Ino(2), |number| ChunkId { writer: WriterId(1), number });
        let extent = |number| Extent { length: 1, chunk: id(number), skip: 0 }.encode();
        let object = ObjectId::Pack { writer: WriterId(1), number: 1 };
        let place = Place { object, offset: 0, length: 10 }.encode();
        let mut liveness = Liveness::default();
        for (part, value, is_dead) in [
            (Part::Generation, 2u64.encode(), false),
            (Part::Extent(1), extent(0), true),
            (Part::LaterExtent(1, 1), extent(0), true),
            (Part::LaterExtent(2, 1), extent(1), false),
            (Part::Chunk(id(0)), place.clone(), true),
            (Part::Chunk(id(1)), place, false),
        ] {
            let fact = liveness.read(&Key::new(ino, part), &value).unwrap();
            assert_eq!(matches!(fact, Fact::Dead), is_dead, "{part:?}");
        }
    }

    #[test]
    fn a_file_with_too_many_extents_keeps_every_chunk_in_use_within_bounded_memory() {
        let (ino, count) = (Ino(2), EXTENTS_MAX as u64 + 1000);
        let id = |number| ChunkId { writer: WriterId(1), number };
        let mut liveness = Liveness::default();
        // The even chunks are in use, in an order that has nothing to do with their numbers.
        for position in 0..count {
            let extent = Extent { length: 1, chunk: id(position * 7919 % count * 2), skip: 0 };
            liveness.read(&Key::new(ino, Part::Extent(position + 1)), &extent.encode()).unwrap();
        }
        assert_eq!(liveness.used_chunks.len(), EXTENTS_MAX);
        let object = ObjectId::Pack { writer: WriterId(1), number: 1 };
        let place = Place { object, offset: 0, length: 10 }.encode();
        for number in 0..2 * count {
            let fact = liveness.read(&Key::new(ino, Part::Chunk(id(number))), &place).unwrap();
            let is_dead = number % 2 == 1 && number < 2 * EXTENTS_MAX as u64;
            assert_eq!(matches!(fact, Fact::Dead), is_dead, "chunk {number}");
        }
    }
}
