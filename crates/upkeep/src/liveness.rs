//! Reading the index with an eye to what is dead. A chunk is live if one of its extents remains.

use std::collections::BTreeMap;

use tarn_format::{Attributes, ChunkId, Extent, Ino, Key, ObjectId, Part, Value};

use crate::UpkeepError;
use crate::chunk::{LiveChunk, Used};

/// What one key means to a sweep.
pub(crate) enum Fact {
    /// An entry of the pack table, with the pack's size.
    Pack(ObjectId, u64),
    /// The place of a chunk that an extent uses.
    LiveChunk(LiveChunk),
    /// The place of a chunk that none does.
    DeadChunk,
    /// Anything else.
    Other,
}

/// Follows keys in order. An inode's attributes come first, and its extents before its chunks.
#[derive(Default)]
pub(crate) struct Liveness {
    ino: Ino,
    linked: bool,
    used_chunks: BTreeMap<ChunkId, Used>,
}

impl Liveness {
    pub(crate) fn read(&mut self, key: &Key, value: &[u8]) -> Result<Fact, UpkeepError> {
        if key.ino() != self.ino {
            *self = Self { ino: key.ino(), ..Self::default() };
        }
        match key.part() {
            Some(Part::Attributes) => self.linked = decode::<Attributes>(key, value)?.links > 0,
            Some(Part::Extent(_)) => {
                let Extent { length, chunk, skip } = decode(key, value)?;
                let part = skip as usize..skip as usize + length as usize;
                self.used_chunks.entry(chunk).or_default().push(part);
            }
            Some(Part::Chunk(id)) => {
                let Some(used) = self.used_chunks.remove(&id) else { return Ok(Fact::DeadChunk) };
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
        !self.linked && self.ino != Ino(0)
    }
}

pub(crate) fn decode<T: Value>(key: &Key, value: &[u8]) -> Result<T, UpkeepError> {
    T::decode(value).map_err(|_| UpkeepError::Value(key.clone()))
}
