//! A volume as the store alone shows it: the index, under the lanes that are not yet checkpointed.
//!
//! It writes nothing and holds no lease. So if the volume is mounted, upkeep may delete what a
//! view refers to, and the job that was reading it starts again.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tarn_chunks::{CacheConfig, ReadError, Reader};
use tarn_format::{ChunkId, Damaged, Framing, Head, Identity, Key, ObjectId, Place};
use tarn_host::HostRef;
use tarn_index::{Gaps, Merge};
use tarn_store::Store;
use tarn_upkeep::Tails;

use crate::head::{check_same_volume, read_head};
use crate::inode::Inodes;
use crate::moment::{self, Found};
use crate::{Problem, VolumeError};

const CACHE_BYTES: u64 = 256 << 20;
const ATTEMPTS_MAX: usize = 10;

pub(crate) struct StoredView {
    pub(crate) head: Head,
    pub(crate) reader: Reader,
    pub(crate) tails: Tails,
}

impl StoredView {
    /// It has all that each batch depends on, but may have one mount's later commit without another's earlier one.
    pub(crate) async fn take(host: &HostRef, store: &Store) -> Result<Self, VolumeError> {
        let mut head = current_head(store).await?;
        for _ in 0..ATTEMPTS_MAX {
            let mut tails = Tails::of(&head);
            tails.catch_up(store).await?;
            let later = current_head(store).await?;
            check_same_volume(&head, &later)?;
            if tails.are_whole(&later) {
                return Ok(Self::new(host, store, head, tails));
            }
            head = later;
        }
        Err(VolumeError::Busy)
    }

    /// It is of a state that really was. If several mounts keep committing, it waits for the next point.
    pub(crate) async fn take_moment(host: &HostRef, store: &Store) -> Result<Self, VolumeError> {
        let Found { head, tails, .. } = moment::find(store, current_head(store).await?).await?;
        Ok(Self::new(host, store, head, tails))
    }

    fn new(host: &HostRef, store: &Store, head: Head, tails: Tails) -> Self {
        let cache = CacheConfig { memory_bytes: CACHE_BYTES, disk: None };
        let reader = Reader::new(host.clone(), store.clone(), None, head.framing(), cache);
        Self { head, reader, tails }
    }

    /// A moment, for a job that cannot report damage and carry on. It fails unless the lanes are whole.
    pub(crate) async fn take_whole(store: &Store) -> Result<Self, VolumeError> {
        let mut attempts = Attempts::default();
        loop {
            let view = Self::take_moment(store.host(), store).await?;
            let problems = view.problems();
            let Some(first) = problems.first() else { return Ok(view) };
            if !attempts.should_repeat(store, &view, &problems).await? {
                return Err(VolumeError::Damaged(first.clone()));
            }
        }
    }

    /// What is wrong with the lanes.
    pub(crate) fn problems(&self) -> Vec<Problem> {
        self.tails.flaws().map(Problem::from).collect()
    }

    /// The checked content of a chunk.
    pub(crate) async fn chunk(&self, id: ChunkId, place: Place) -> Result<Bytes, ReadError> {
        match self.tails.segments.get(&place.object) {
            Some(body) => chunk_in(body, self.reader.framing(), id, place)
                .map_err(|why| ReadError::Damaged(place.object, why)),
            None => self.reader.chunk(id, place).await,
        }
    }

    /// Every inode, in order of number.
    pub(crate) async fn inodes(&self) -> Result<Inodes, ReadError> {
        let runs = &self.head.manifest.runs;
        Inodes::new(Merge::open(&self.reader, runs, self.changes()).await?).await
    }

    /// The same in spite of damaged blocks. An inode within `gaps` may be incomplete or out of date.
    pub(crate) async fn salvaged_inodes(&self, gaps: &Gaps) -> Result<Inodes, ReadError> {
        let runs = &self.head.manifest.runs;
        Inodes::new(Merge::salvage(&self.reader, runs, self.changes(), gaps).await?).await
    }

    pub(crate) fn changes(&self) -> BTreeMap<Key, Option<Bytes>> {
        let mut changes = BTreeMap::new();
        for durable in self.tails.batches() {
            changes.extend(durable.changes());
        }
        changes
    }
}

/// A reader for one job, with a small cache.
pub(crate) fn reader_of(store: &Store, head: &Head) -> Reader {
    let cache = CacheConfig { memory_bytes: 64 << 20, disk: None };
    Reader::new(store.host().clone(), store.clone(), None, head.framing(), cache)
}

/// The checked content of a chunk, out of the whole `body` of its object.
pub(crate) fn chunk_in(
    body: &Bytes,
    framing: &Framing,
    id: ChunkId,
    place: Place,
) -> Result<Bytes, Damaged> {
    let range = place.range();
    let frame = body.get(range.start as usize..range.end as usize);
    let frame = body.slice_ref(frame.ok_or(Damaged("it is cut short"))?);
    framing.decode(Identity::Chunk(id), &frame)
}

/// Tells objects that are lost from those that upkeep deleted after a view was taken.
#[derive(Default)]
pub(crate) struct Attempts {
    count: usize,
    missed: BTreeSet<ObjectId>,
}

impl Attempts {
    /// Whether `missing` has not been missed before, so that new views may do without it.
    pub(crate) fn is_news(&mut self, missing: ObjectId) -> Result<bool, VolumeError> {
        let is_news = self.missed.insert(missing);
        if self.missed.len() < ATTEMPTS_MAX { Ok(is_news) } else { Err(VolumeError::Busy) }
    }

    /// Whether a job that found `problems` in `view` should be run again on a new one.
    pub(crate) async fn should_repeat(
        &mut self,
        store: &Store,
        view: &StoredView,
        problems: &[Problem],
    ) -> Result<bool, VolumeError> {
        // What was gone before this view was taken, and is still referred to, is really lost.
        let missed_before = self.missed.len();
        self.missed.extend(problems.iter().filter_map(|problem| match problem {
            Problem::Missing(object) => Some(*object),
            _ => None,
        }));
        if self.missed.len() == missed_before {
            return Ok(false);
        }
        self.count += 1;
        let has_live_lanes = view.head.live_members().next().is_some();
        match has_live_lanes || current_head(store).await? != view.head {
            true if self.count == ATTEMPTS_MAX => Err(VolumeError::Busy),
            may_have_moved => Ok(may_have_moved),
        }
    }
}

/// The head as it is stored now.
pub async fn current_head(store: &Store) -> Result<Head, VolumeError> {
    Ok(Head::decode(&read_head(store).await?.ok_or(VolumeError::Missing)?.bytes)?)
}
