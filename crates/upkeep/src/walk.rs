//! A pass over a whole index that tells exactly what is live, in bounded memory.
//!
//! The extents of a file with too many to keep in mind are read several times, each time for the next range of its chunks.

use bytes::Bytes;
use tarn_chunks::{ReadError, Reader};
use tarn_format::{Head, Ino, Key, Part, Run};
use tarn_index::Merge;

use crate::UpkeepError;
use crate::liveness::{Fact, Liveness, Unfinished};
use crate::moving::Changes;

/// How many extents of one file are kept in mind, at about 80 bytes each.
const EXTENTS_MAX: usize = 1 << 19;

pub(crate) struct Walk {
    reader: Reader,
    runs: Vec<Run>,
    /// Those of the changes that may have to be read again.
    changed_extents: Changes,
    merge: Merge,
    liveness: Liveness,
}

/// A key that has a value.
pub(crate) struct Entry {
    pub(crate) key: Key,
    pub(crate) value: Bytes,
    pub(crate) fact: Fact,
}

impl Walk {
    /// Starts reading `runs`, with `changes` on top.
    pub(crate) async fn open(
        reader: &Reader,
        runs: &[Run],
        changes: Changes,
        unfinished: Unfinished,
    ) -> Result<Self, ReadError> {
        let extents = changes.iter().filter(|(key, _)| key.part().and_then(Part::extent).is_some());
        let changed_extents = extents.map(|(key, value)| (key.clone(), value.clone())).collect();
        Ok(Self {
            reader: reader.clone(),
            runs: runs.to_vec(),
            changed_extents,
            merge: Merge::open(reader, runs, changes).await?,
            liveness: Liveness::bounded(unfinished, EXTENTS_MAX),
        })
    }

    /// Starts reading the index of `head`, for a compaction of that volume.
    pub(crate) async fn over(
        reader: &Reader,
        head: &Head,
        changes: Changes,
    ) -> Result<Self, ReadError> {
        Self::open(reader, &head.manifest.runs, changes, Unfinished::in_index_of(head)).await
    }

    pub(crate) async fn next(&mut self) -> Result<Option<Entry>, UpkeepError> {
        let Some((key, value)) = self.merge.next_live().await? else { return Ok(None) };
        if self.liveness.needs_extents_again(&key) {
            Box::pin(self.read_extents(key.ino())).await?;
        }
        let fact = self.liveness.read(&key, &value)?;
        Ok(Some(Entry { key, value, fact }))
    }

    /// Whether the last key belongs to an inode with no links, or with no attributes.
    pub(crate) fn in_orphan(&self) -> bool {
        self.liveness.in_orphan()
    }

    async fn read_extents(&mut self, ino: Ino) -> Result<(), UpkeepError> {
        let range = Key::extent(ino, 0, 0)..Key::family(ino, Part::Extent(0)).end;
        let changes = self.changed_extents.range(range.clone());
        let changes = changes.map(|(key, value)| (key.clone(), value.clone())).collect();
        let mut merge = Merge::open_around(&self.reader, &self.runs, changes, &range).await?;
        while let Some((key, value)) = merge.next_live().await?.filter(|(key, _)| *key < range.end)
        {
            if key >= range.start && key.part().and_then(Part::extent).is_some() {
                self.liveness.read(&key, &value)?;
            }
        }
        Ok(())
    }
}
