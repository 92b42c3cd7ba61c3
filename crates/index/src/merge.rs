//! Reading a whole stack of runs once, in key order, with a few blocks of each level in memory.

use std::collections::{BTreeMap, btree_map};
use std::future::ready;
use std::iter::Peekable;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tarn_chunks::{ReadError, Reader};
use tarn_format::{Change, Ino, Key, KeyRange, Run};
use tarn_store::Urgency;

use crate::block::Block;
use crate::levels;
use crate::run::Contents;

const BLOCKS_AHEAD: usize = 8;

type Blocks = BoxStream<'static, Result<Block, ReadError>>;

/// The damaged blocks that a merge has passed over.
pub type Gaps = Arc<Mutex<Vec<Gap>>>;

/// A damaged block.
#[derive(Clone, Debug)]
pub struct Gap {
    /// The inodes whose keys it may have held.
    pub inodes: RangeInclusive<Ino>,
    /// What is wrong with it.
    pub error: ReadError,
}

/// Every key of some runs and of the changes on top of them, each with its newest value.
pub struct Merge {
    changes: Peekable<btree_map::IntoIter<Key, Option<Bytes>>>,
    /// Newest first.
    sources: Vec<Source>,
}

impl Merge {
    /// Starts reading `runs`, oldest first, with `changes` overriding them all.
    pub async fn open(
        reader: &Reader,
        runs: &[Run],
        changes: BTreeMap<Key, Option<Bytes>>,
    ) -> Result<Self, ReadError> {
        Self::open_with(reader, runs, changes, None, None).await
    }

    /// The same for a caller that wants only `range`. Outside it, keys may be missing or out of date.
    pub async fn open_around(
        reader: &Reader,
        runs: &[Run],
        changes: BTreeMap<Key, Option<Bytes>>,
        range: &KeyRange,
    ) -> Result<Self, ReadError> {
        Self::open_with(reader, runs, changes, None, Some(range)).await
    }

    /// The same, but passes over damaged blocks, and adds them to `gaps`.
    ///
    /// Within a gap, keys may be missing or out of date. The gaps are all known only at the end.
    pub async fn salvage(
        reader: &Reader,
        runs: &[Run],
        changes: BTreeMap<Key, Option<Bytes>>,
        gaps: &Gaps,
    ) -> Result<Self, ReadError> {
        Self::open_with(reader, runs, changes, Some(gaps), None).await
    }

    async fn open_with(
        reader: &Reader,
        runs: &[Run],
        changes: BTreeMap<Key, Option<Bytes>>,
        gaps: Option<&Gaps>,
        range: Option<&KeyRange>,
    ) -> Result<Self, ReadError> {
        let open = |level| Source::open(reader, level, gaps.cloned(), range.cloned());
        let sources = try_join_all(levels(runs).rev().map(open).collect::<Vec<_>>()).await?;
        Ok(Self { changes: changes.into_iter().peekable(), sources })
    }

    /// The next key, tombstones included.
    pub async fn next_change(&mut self) -> Result<Option<Change>, ReadError> {
        // Among equal keys `min_by_key` picks the first, which is the newest.
        let lowest = self.sources.iter().filter_map(Source::entry);
        let lowest = lowest.min_by_key(|(block, position)| block.key(*position));
        let stored = lowest.map(|(block, at)| (Key::from_bytes(block.key(at)), block.value(at)));
        let comes_first = |(key, _): &Change| stored.as_ref().is_none_or(|(other, _)| key <= other);
        let Some(change) = self.changes.next_if(comes_first).or(stored) else { return Ok(None) };
        for source in &mut self.sources {
            source.pass(&change.0).await?;
        }
        Ok(Some(change))
    }

    /// The next key that has a value.
    pub async fn next_live(&mut self) -> Result<Option<(Key, Bytes)>, ReadError> {
        while let Some((key, value)) = self.next_change().await? {
            if let Some(value) = value {
                return Ok(Some((key, value)));
            }
        }
        Ok(None)
    }
}

/// A position in one level.
struct Source {
    /// Nothing once the level is used up.
    block: Option<Block>,
    position: usize,
    rest: Blocks,
}

impl Source {
    async fn open(
        reader: &Reader,
        level: &[Run],
        gaps: Option<Gaps>,
        range: Option<KeyRange>,
    ) -> Result<Self, ReadError> {
        let reader = reader.clone();
        let runs = stream::iter(level.to_vec())
            .then(move |run| blocks(reader.clone(), run, gaps.clone(), range.clone()));
        let mut rest = runs.try_flatten().boxed();
        Ok(Self { block: rest.try_next().await?, position: 0, rest })
    }

    fn entry(&self) -> Option<(&Block, usize)> {
        Some((self.block.as_ref()?, self.position))
    }

    /// Steps over `key`, if that is where it stands.
    async fn pass(&mut self, key: &Key) -> Result<(), ReadError> {
        if let Some(block) = &self.block
            && block.key(self.position) == key.as_bytes()
        {
            self.position += 1;
            if self.position == block.len() {
                // With every block cached nothing else would wait, and heartbeats share the thread.
                tokio::task::yield_now().await;
                (self.block, self.position) = (self.rest.try_next().await?, 0);
            }
        }
        Ok(())
    }
}

async fn blocks(
    reader: Reader,
    run: Run,
    gaps: Option<Gaps>,
    range: Option<KeyRange>,
) -> Result<Blocks, ReadError> {
    let contents = Arc::new(Contents::read(&reader, &run, Urgency::Background).await?);
    let numbers = range.map_or(0..contents.len(), |range| contents.covering(&range));
    let first = run.first.ino();
    let fetch = move |number: usize| {
        let (reader, contents, gaps) = (reader.clone(), contents.clone(), gaps.clone());
        async move {
            match (contents.block(&reader, number, Urgency::Background).await, gaps) {
                (Err(error @ ReadError::Damaged(..)), Some(gaps)) => {
                    let start = number.checked_sub(1).map_or(first, |it| contents.last_ino(it));
                    gaps.lock().push(Gap { inodes: start..=contents.last_ino(number), error });
                    None
                }
                (outcome, _) => Some(outcome),
            }
        }
    };
    Ok(stream::iter(numbers).map(fetch).buffered(BLOCKS_AHEAD).filter_map(ready).boxed())
}
