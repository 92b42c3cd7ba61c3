//! Writing a run: blocks end to end, then a table of contents.
//!
//! The table is one more block. It maps the last key of each block to the length of its frame.

use std::mem;

use bytes::Bytes;
use tarn_format::{Damaged, Framing, Identity, Key, ObjectId, PackBuilder, Place, Run, Value};

use crate::block::{Block, BlockBuilder};
use crate::run::Contents;

/// A block is closed once it holds this much, before compression.
const BLOCK_BYTES: usize = 16 << 10;
/// A run is full once its blocks hold this much. That bounds the memory of its writer, and keeps its
/// table of contents under 600 KB even if every key is as long as a key can be.
const RUN_BYTES: usize = 32 << 20;

/// A run being written. It is held in memory, compressed, until it is finished.
pub struct RunWriter {
    framing: Framing,
    object: ObjectId,
    body: PackBuilder,
    block: BlockBuilder,
    contents: BlockBuilder,
    /// The lowest and highest keys so far.
    bounds: Option<(Key, Key)>,
    entries: usize,
    /// What the closed blocks hold, before compression.
    raw_bytes: usize,
}

impl RunWriter {
    /// Starts the run that will be stored as `object`.
    pub fn new(framing: &Framing, object: ObjectId) -> Self {
        let (block, contents, bounds, entries, raw_bytes) = Default::default();
        let body = PackBuilder::new(object);
        Self { framing: framing.clone(), object, body, block, contents, bounds, entries, raw_bytes }
    }

    /// Adds a value, or a tombstone for `None`. Keys must come in rising order, or `finish` fails.
    pub fn push(&mut self, key: &Key, value: Option<&[u8]>) {
        match &mut self.bounds {
            None => self.bounds = Some((key.clone(), key.clone())),
            Some((_, last)) => last.clone_from(key),
        }
        if self.block.size() >= BLOCK_BYTES {
            self.close_block();
        }
        self.block.push(key.as_bytes(), value);
        self.entries += 1;
    }

    /// Whether further keys should go into another run.
    pub fn is_full(&self) -> bool {
        self.raw_bytes + self.block.size() >= RUN_BYTES
    }

    /// The run's entry for the manifest and its body, unless it is empty.
    ///
    /// The runs that this one replaces will be deleted, so it is first read back, by the code that
    /// every reader uses. A run that they would refuse is an error.
    pub fn finish(mut self) -> Result<Option<(Run, Bytes)>, Damaged> {
        let Some((first, last)) = self.bounds.take() else { return Ok(None) };
        self.close_block();
        let contents = self.append(&self.contents.finish());
        let (run, (_, body)) = (Run { contents, first, last }, self.body.finish());
        match count_entries(&self.framing, &run, &body)? == self.entries {
            true => Ok(Some((run, body))),
            false => Err(Damaged("it has lost entries")),
        }
    }

    fn close_block(&mut self) {
        let block = mem::take(&mut self.block);
        self.raw_bytes += block.size();
        let length = u64::from(self.append(&block.finish()).length);
        self.contents.push(block.last_key(), Some(&length.encode()));
    }

    fn append(&mut self, content: &[u8]) -> Place {
        let identity = Identity::Block(self.object, self.body.size());
        self.body.push(&self.framing.encode(identity, content))
    }
}

/// Decodes and checks every block of `run`, whose object is `body`.
fn count_entries(framing: &Framing, run: &Run, body: &Bytes) -> Result<usize, Damaged> {
    let read = |place: Place| {
        let frame = body.slice(place.offset as usize..place.range().end as usize);
        Block::decode(&framing.decode(Identity::Block(place.object, place.offset), &frame)?)
    };
    let contents = Contents::new(run, read(run.contents)?)?;
    let count = |number| Ok(contents.check(number, read(contents.place(number))?)?.len());
    (0..contents.len()).map(count).sum()
}

/// The size of the object that holds `run`.
pub fn stored_bytes(run: &Run) -> u64 {
    run.contents.range().end
}
