//! Reading the index with an eye to what is dead. A chunk is live if one of its extents remains.

use std::collections::BTreeMap;
use std::ops::Range;

use tarn_format::{
    Attributes, ChunkId, Extent, Head, Ino, Key, Kind, ObjectId, Part, Usage, Value,
};

use crate::UpkeepError;
use crate::chunk::{LiveChunk, Used};

/// What to make of the extents of a later generation than the file's, which a wholesale change stores ahead of its commit.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Unfinished {
    /// That commit may yet come.
    #[default]
    Live,
    /// It never will.
    Dead,
}

impl Unfinished {
    /// Only the writer that began a generation can finish it, and only while it is listed.
    pub(crate) fn in_index_of(head: &Head) -> Self {
        let are_all_fresh = head.members.iter().all(|member| member.checkpointed_sequence == 0);
        if are_all_fresh { Self::Dead } else { Self::Live }
    }
}

/// What one key means to a compaction.
pub(crate) enum Fact {
    /// An entry of the pack table, with the pack's size.
    Pack(ObjectId, u64),
    /// An inode's attributes, with what it counts as against a quota, and its parent if it is a directory.
    Inode(Usage, Option<Ino>),
    /// The place of a chunk that an extent uses.
    LiveChunk(LiveChunk),
    /// The place of a chunk that none does, or an extent of a generation that will never count.
    Dead,
    /// Anything else.
    Other,
}

/// Follows keys in order. An inode's attributes come first, and its extents before its chunks.
#[derive(Default)]
pub(crate) struct Liveness {
    unfinished: Unfinished,
    /// How many extents of one file are kept in mind, if there is a limit.
    extents_max: Option<usize>,
    ino: Ino,
    directory: Ino,
    /// What the inode counts as. That is nothing unless it has links.
    usage: Usage,
    /// The extents of any earlier one are dead.
    generation: u64,
    used_chunks: BTreeMap<ChunkId, Used>,
    /// How many extents `used_chunks` has taken in and not let go.
    extents: usize,
    /// The chunks before this one have been judged already.
    floor: Option<ChunkId>,
    /// In a file with too many extents, nothing is known of the chunks from this one on.
    horizon: Option<ChunkId>,
}

impl Liveness {
    /// One whose user must call [`Self::needs_extents_again`] before each key.
    pub(crate) fn bounded(unfinished: Unfinished, extents_max: usize) -> Self {
        Self { unfinished, extents_max: Some(extents_max), ..Self::default() }
    }

    /// Whether `key` can be judged only once all the file's extents have been read again. If so, it makes room for them.
    pub(crate) fn needs_extents_again(&mut self, key: &Key) -> bool {
        match key.part() {
            Some(Part::Chunk(id)) if key.ino() == self.ino && self.is_beyond_horizon(id) => {
                self.used_chunks.clear();
                (self.floor, self.horizon, self.extents) = (Some(id), None, 0);
                true
            }
            _ => false,
        }
    }

    pub(crate) fn read(&mut self, key: &Key, value: &[u8]) -> Result<Fact, UpkeepError> {
        if key.ino() != self.ino {
            let Self { unfinished, extents_max, .. } = *self;
            *self = Self { unfinished, extents_max, ino: key.ino(), ..Self::default() };
        }
        match key.part() {
            Some(Part::Attributes) => {
                let attributes = decode::<Attributes>(key, value)?;
                (self.usage, self.directory) = (Usage::of(&attributes), attributes.parent);
                let parent = (attributes.kind == Kind::Directory).then_some(attributes.parent);
                return Ok(Fact::Inode(self.usage, parent));
            }
            Some(Part::Generation) => self.generation = decode(key, value)?,
            Some(part @ (Part::Extent(_) | Part::LaterExtent(..))) => {
                if part.extent().is_some_and(|(generation, _)| self.will_never_count(generation)) {
                    return Ok(Fact::Dead);
                }
                let Extent { length, chunk, skip } = decode(key, value)?;
                let part = skip as usize..skip as usize + length as usize;
                self.note_use(chunk, part);
            }
            Some(Part::Chunk(id)) => {
                assert!(!self.is_beyond_horizon(id), "nothing is known of this chunk");
                let Some(used) = self.used_chunks.remove(&id) else { return Ok(Fact::Dead) };
                let place = decode(key, value)?;
                let Self { ino, directory, .. } = *self;
                return Ok(Fact::LiveChunk(LiveChunk { ino, directory, id, place, used }));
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

    fn will_never_count(&self, generation: u64) -> bool {
        generation < self.generation
            || generation > self.generation && self.unfinished == Unfinished::Dead
    }

    fn note_use(&mut self, chunk: ChunkId, part: Range<usize>) {
        if Some(chunk) < self.floor || self.is_beyond_horizon(chunk) {
            return;
        }
        self.used_chunks.entry(chunk).or_default().push(part);
        self.extents += 1;
        // The first chunk always stays, so that each reading of the extents gets further.
        if self.extents_max.is_some_and(|max| self.extents > max)
            && self.used_chunks.len() > 1
            && let Some((newest, used)) = self.used_chunks.pop_last()
        {
            (self.horizon, self.extents) = (Some(newest), self.extents - used.len());
        }
    }

    fn is_beyond_horizon(&self, chunk: ChunkId) -> bool {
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
    fn a_file_with_too_many_extents_is_judged_exactly_within_bounded_memory() {
        const EXTENTS_MAX: usize = 1 << 10;
        let (ino, count) = (Ino(2), 3 * EXTENTS_MAX as u64 + 1000);
        let id = |number| ChunkId { writer: WriterId(1), number };
        // The even chunks are in use, in an order that has nothing to do with their numbers.
        let read_extents = |liveness: &mut Liveness| {
            for position in 0..count {
                let extent = Extent { length: 1, chunk: id(position * 7919 % count * 2), skip: 3 };
                liveness
                    .read(&Key::new(ino, Part::Extent(position + 1)), &extent.encode())
                    .unwrap();
                assert!(liveness.used_chunks.len() <= EXTENTS_MAX);
            }
        };
        let mut liveness = Liveness::bounded(Unfinished::Live, EXTENTS_MAX);
        read_extents(&mut liveness);
        let object = ObjectId::Pack { writer: WriterId(1), number: 1 };
        let place = Place { object, offset: 0, length: 10 }.encode();
        for number in 0..2 * count {
            let key = Key::new(ino, Part::Chunk(id(number)));
            if liveness.needs_extents_again(&key) {
                read_extents(&mut liveness);
            }
            let used = match liveness.read(&key, &place).unwrap() {
                Fact::LiveChunk(chunk) => Some(chunk.used),
                _ => None,
            };
            assert_eq!(used, (number % 2 == 0).then(|| Used::from_elem(3..4, 1)), "chunk {number}");
        }
    }
}
