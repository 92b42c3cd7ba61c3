//! Lookups in a stack of runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, Stream, StreamExt, stream};
use tarn_chunks::{Listed, ReadError, Reader};
use tarn_format::{Attributes, Ino, Key, KeyRange, Kind, Part, Place, Run, Value};

use crate::cache::{Cache, OpenRun, Resident};
use crate::scan::{Deserts, Miss, scan};
use crate::{Merge, stored_bytes};

/// Enough for the whole index of a workspace with 90,000 files.
const CACHE_BYTES: usize = 16 << 20;
/// A run up to this size is decoded whole by `warm`.
const SMALL_RUN_BYTES: u64 = 64 << 10;
/// Runs that compress very well look small, so `warm` also counts runs and blocks.
const WARMED_RUNS_MAX: usize = 16;
const WARMED_BLOCKS_MAX: usize = 64;
/// How much of the start of a larger one it fetches.
const OPENING_BYTES: u64 = 1 << 20;

/// Keeps loaded blocks available to lookups, however small the cache, until it is dropped.
///
/// A lookup may miss several times. Keep what each load returns until the lookup has succeeded.
pub struct Loaded {
    _blocks: Vec<Vec<Arc<Resident>>>,
}

/// An immutable stack of runs. Lookups never wait: they answer or say what to load. Cheap to clone.
#[derive(Clone)]
pub struct Index {
    cache: Arc<Cache>,
    /// Newest first.
    runs: Arc<[Arc<OpenRun>]>,
    deserts: Arc<Deserts>,
}

impl Index {
    /// The index made of `runs`, oldest first. Reads nothing yet.
    pub fn new(reader: Reader, runs: &[Run]) -> Self {
        Self::with_cache_bytes(reader, runs, CACHE_BYTES)
    }

    /// The same, keeping at most `cache_bytes` of decoded blocks.
    pub fn with_cache_bytes(reader: Reader, runs: &[Run], cache_bytes: usize) -> Self {
        let cache = Arc::new(Cache::new(reader, cache_bytes));
        Self { cache, runs: Arc::default(), deserts: Arc::default() }.with_runs(runs)
    }

    /// The index made of `runs`, sharing this one's cache.
    pub fn with_runs(&self, runs: &[Run]) -> Self {
        self.cache.forget_closed_runs();
        let open = |run: &Run| match self.runs.iter().find(|open| open.run == *run) {
            Some(open) => open.clone(),
            None => Arc::new(OpenRun::new(run.clone())),
        };
        let runs = runs.iter().rev().map(open).collect();
        Self { cache: self.cache.clone(), runs, deserts: Arc::default() }
    }

    /// Drops every decoded block that no lookup is holding.
    pub fn shed_blocks(&self) {
        self.cache.clear();
    }

    /// Its runs, oldest first.
    pub fn runs(&self) -> Vec<Run> {
        self.runs.iter().rev().map(|open| open.run.clone()).collect()
    }

    /// How many runs it has.
    pub fn run_count(&self) -> usize {
        self.runs.len()
    }

    /// Loads what any lookup will need first: the tables of contents, the small runs, and the
    /// root directory's place in the others. A failure is left for the lookup that meets it.
    pub async fn warm(&self) {
        let warm_run = async |open: &Arc<OpenRun>| {
            let miss = if stored_bytes(&open.run) <= SMALL_RUN_BYTES {
                Miss { range: Key::everything(), blocks_per_run: WARMED_BLOCKS_MAX }
            } else {
                let root = Key::all_of(Ino::ROOT);
                if open.table().is_none() && open.overlaps(&root) {
                    // The root is near the start, so there is no need to wait for the table.
                    let length = stored_bytes(&open.run).min(OPENING_BYTES) as u32;
                    self.cache.reader.prefetch_start(open.run.contents.object, length);
                }
                Miss { range: root, blocks_per_run: 1 }
            };
            if let Err(error) = self.load_from(open, &miss).await {
                tracing::debug!(%error, "could not warm the index");
            }
        };
        join_all(self.runs.iter().take(WARMED_RUNS_MAX).map(warm_run)).await;
    }

    /// Its stored size, and every directory and chunk in it. Nothing is read until the first is
    /// asked for, and the list ends early at anything that cannot be read.
    pub fn catalog(&self) -> (u64, impl Stream<Item = Listed> + Send + use<>) {
        let (reader, runs) = (self.cache.reader.clone(), self.runs());
        let bytes = runs.iter().map(stored_bytes).sum();
        // An inode's attributes come before its chunks.
        let next = async |(mut merge, mut directory): (Merge, Ino)| loop {
            let (key, value) = merge.next_live().await.ok()??;
            let listed = match key.part() {
                Some(Part::Chunk(_)) => Listed::Chunk(directory, Place::decode(&value).ok()?),
                Some(Part::Attributes) => {
                    let Attributes { kind, parent, .. } = Attributes::decode(&value).ok()?;
                    directory = parent;
                    if kind != Kind::Directory {
                        continue;
                    }
                    Listed::Directory(parent, key.ino())
                }
                _ => continue,
            };
            return Some((listed, (merge, directory)));
        };
        let open = async move { stream::iter(Merge::open(&reader, &runs, BTreeMap::new()).await) };
        (
            bytes,
            open.flatten_stream().flat_map(move |merge| stream::unfold((merge, Ino::ROOT), next)),
        )
    }

    /// The value of `key`.
    pub fn get(&self, key: &Key) -> Result<Option<Bytes>, Miss> {
        let miss = || Miss { range: key.alone(), blocks_per_run: 1 };
        let sought = key.as_bytes();
        for open in self.runs.iter().filter(|open| open.run.first <= *key && *key <= open.run.last)
        {
            let table = open.table().ok_or_else(miss)?;
            let number = table.contents.seek(sought);
            if number == table.contents.len() {
                continue;
            }
            let block = &table.block(number).ok_or_else(miss)?.block;
            let position = block.seek(sought);
            if block.key(position) == sought {
                return Ok(block.value(position));
            }
        }
        Ok(None)
    }

    /// The first `limit` live keys in `range`, with their values.
    pub fn scan(&self, range: &KeyRange, limit: usize) -> Result<Vec<(Key, Bytes)>, Miss> {
        scan(&self.runs, &self.deserts, range, limit)
    }

    /// Fetches what a lookup missed. Repeating the lookup then gets further.
    pub async fn load(&self, miss: Miss) -> Result<Loaded, ReadError> {
        let loads = self.runs.iter().map(|open| self.load_from(open, &miss));
        Ok(Loaded { _blocks: try_join_all(loads).await? })
    }

    async fn load_from(
        &self,
        open: &OpenRun,
        miss: &Miss,
    ) -> Result<Vec<Arc<Resident>>, ReadError> {
        if !open.overlaps(&miss.range) {
            return Ok(Vec::new());
        }
        let table = self.cache.load_table(open).await?;
        let numbers = table.contents.covering(&miss.range).take(miss.blocks_per_run);
        try_join_all(numbers.map(|number| self.cache.load_block(table, number))).await
    }
}
