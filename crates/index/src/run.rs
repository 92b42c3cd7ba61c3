//! Reading a run: its table of contents, and the blocks that it lists.

use std::ops::Range;

use tarn_chunks::{ReadError, Reader};
use tarn_format::{Damaged, Ino, Key, KeyRange, ObjectId, Place, Run, Value};
use tarn_store::Urgency;

use crate::block::Block;

/// A run's table of contents. Blocks are numbered from 0.
pub(crate) struct Contents {
    object: ObjectId,
    last_keys: Block,
    /// Where each block starts, and then where the last one ends.
    offsets: Vec<u64>,
}

impl Contents {
    pub(crate) async fn read(
        reader: &Reader,
        run: &Run,
        urgency: Urgency,
    ) -> Result<Self, ReadError> {
        let last_keys = read_block(reader, run.contents, urgency).await?;
        Self::new(run, last_keys).map_err(|damage| ReadError::Damaged(run.contents.object, damage))
    }

    /// The table of `run`, whose last block is `last_keys`.
    pub(crate) fn new(run: &Run, last_keys: Block) -> Result<Self, Damaged> {
        let offsets = offsets(&last_keys).filter(|all| all.last() == Some(&run.contents.offset));
        let offsets = offsets.ok_or(Damaged("its table of contents does not add up"))?;
        Ok(Self { object: run.contents.object, last_keys, offsets })
    }

    pub(crate) fn len(&self) -> usize {
        self.last_keys.len()
    }

    /// The first block with a key that is not below `key`, which may be `len()`.
    pub(crate) fn seek(&self, key: &[u8]) -> usize {
        self.last_keys.seek(key)
    }

    /// The inode to which a block's last key belongs.
    pub(crate) fn last_ino(&self, number: usize) -> Ino {
        Key::from_bytes(self.last_keys.key(number)).ino()
    }

    /// The blocks that may hold keys in `range`.
    pub(crate) fn covering(&self, range: &KeyRange) -> Range<usize> {
        self.seek(range.start.as_bytes())..self.len().min(self.seek(range.end.as_bytes()) + 1)
    }

    /// Fetches and checks a block.
    pub(crate) async fn block(
        &self,
        reader: &Reader,
        number: usize,
        urgency: Urgency,
    ) -> Result<Block, ReadError> {
        let block = read_block(reader, self.place(number), urgency).await?;
        self.check(number, block).map_err(|damage| ReadError::Damaged(self.object, damage))
    }

    pub(crate) fn place(&self, number: usize) -> Place {
        let offset = self.offsets[number];
        Place { object: self.object, offset, length: (self.offsets[number + 1] - offset) as u32 }
    }

    /// Passes `block` if it holds the keys that this table lists for block `number`.
    pub(crate) fn check(&self, number: usize, block: Block) -> Result<Block, Damaged> {
        let starts_right = number == 0 || block.key(0) > self.last_keys.key(number - 1);
        if starts_right && block.key(block.len() - 1) == self.last_keys.key(number) {
            Ok(block)
        } else {
            Err(Damaged("a block is not the one listed"))
        }
    }
}

fn offsets(last_keys: &Block) -> Option<Vec<u64>> {
    let mut offsets = vec![0];
    for number in 0..last_keys.len() {
        let length = u32::try_from(u64::decode(&last_keys.value(number)?).ok()?).ok()?;
        offsets.push(offsets[number] + u64::from(length));
    }
    Some(offsets)
}

async fn read_block(reader: &Reader, place: Place, urgency: Urgency) -> Result<Block, ReadError> {
    let content = reader.block(place, urgency).await?;
    Block::decode(&content).map_err(|damage| ReadError::Damaged(place.object, damage))
}
