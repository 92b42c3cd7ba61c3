//! What one index lacks of another's tree, in steps that fit in memory.
//!
//! Chunks are compared by id and not by place, so cleanup on either side makes no difference. Orphans, locks and the
//! pack table are each volume's own.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tarn_chunks::Reader;
use tarn_format::{Key, Part, Run, Totals};

use crate::UpkeepError;
use crate::chunk::LiveChunk;
use crate::liveness::{Fact, Unfinished};
use crate::moving::Changes;
use crate::walk::{Entry, Walk};

/// At about 200 bytes each.
const CHANGES_MAX: usize = 1 << 18;

/// A pass over both indexes.
pub struct Difference {
    source: Side,
    target: Side,
    /// The chunks that have been found lacking, and are in no step yet.
    lacking: VecDeque<LiveChunk>,
    lacking_bytes: u64,
    totals: Totals,
}

/// Brings the target nearer to the source. After any step, each chunk of the target has all that its extents use.
#[derive(Default)]
pub struct Step {
    pub(crate) changes: Changes,
    /// These have their places in the source.
    pub(crate) chunks: Vec<LiveChunk>,
    pub(crate) freed_bytes: u64,
    /// The stored size of the chunks.
    pub bytes: u64,
}

struct Side {
    walk: Walk,
    is_source: bool,
    next: Option<Entry>,
}

impl Side {
    async fn new(
        (reader, runs): (&Reader, &[Run]),
        changes: Changes,
        is_source: bool,
    ) -> Result<Self, UpkeepError> {
        // No writer goes on in the target with what it had begun.
        let walk = Walk::open(reader, runs, changes, Unfinished::Dead).await?;
        let mut side = Self { walk, is_source, next: None };
        side.take().await.map(|_| side)
    }

    async fn take(&mut self) -> Result<Option<Entry>, UpkeepError> {
        while let Some(entry) = self.walk.next().await? {
            let is_of_tree = !matches!(entry.fact, Fact::Dead)
                && !self.walk.in_orphan()
                && entry.key.part() != Some(Part::Locks);
            if !matches!(entry.fact, Fact::Pack(..)) && (is_of_tree || !self.is_source) {
                return Ok(self.next.replace(entry));
            }
        }
        Ok(self.next.take())
    }
}

impl Difference {
    /// Starts the pass. The source has `changes` on top of its runs.
    pub async fn between(
        source: (&Reader, &[Run]),
        changes: BTreeMap<Key, Option<Bytes>>,
        target: (&Reader, &[Run]),
    ) -> Result<Self, UpkeepError> {
        let (source, target) = futures::try_join!(
            Side::new(source, changes, true),
            Side::new(target, Changes::new(), false)
        )?;
        let (lacking, lacking_bytes, totals) = Default::default();
        Ok(Self { source, target, lacking, lacking_bytes, totals })
    }

    /// The `inodes` and `live_bytes` of as much of the source as has been passed.
    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// The next step, with about `bytes_max` of chunks at most.
    pub async fn next(&mut self, bytes_max: u64) -> Result<Option<Step>, UpkeepError> {
        let (mut step, mut last_ino) = (Step::default(), None);
        loop {
            let (key, order) = match (&self.source.next, &self.target.next) {
                (Some(ours), Some(theirs)) => {
                    ((&ours.key).min(&theirs.key), ours.key.cmp(&theirs.key))
                }
                (Some(ours), None) => (&ours.key, Ordering::Less),
                (None, Some(theirs)) => (&theirs.key, Ordering::Greater),
                (None, None) => break,
            };
            // A file's extents and the removal of the chunks that fall short of them go together.
            let may_end = last_ino.replace(key.ino()) != Some(key.ino())
                || matches!(key.part(), Some(Part::Entry(_)));
            let is_full = self.lacking_bytes >= bytes_max
                || step.changes.len() + self.lacking.len() >= CHANGES_MAX;
            if may_end && is_full {
                break;
            }
            let wanted = if order.is_le() { self.source.take().await? } else { None };
            let held = if order.is_ge() { self.target.take().await? } else { None };
            self.compare(wanted, held, &mut step);
        }
        while step.bytes < bytes_max
            && let Some(chunk) = self.lacking.pop_front()
        {
            step.bytes += u64::from(chunk.place.length);
            step.chunks.push(chunk);
        }
        self.lacking_bytes -= step.bytes;
        Ok(Some(step).filter(|step| !step.changes.is_empty() || !step.chunks.is_empty()))
    }

    fn compare(&mut self, wanted: Option<Entry>, held: Option<Entry>, step: &mut Step) {
        match wanted.as_ref().map(|it| &it.fact) {
            Some(Fact::Inode(..)) => self.totals.inodes += 1,
            Some(Fact::LiveChunk(chunk)) => self.totals.live_bytes += chunk.live_bytes(),
            _ => {}
        }
        if let Some(held) = held {
            let is_enough = |wanted: &Entry| match (&wanted.fact, &held.fact) {
                (Fact::LiveChunk(wanted), Fact::LiveChunk(held)) => held.covers(wanted),
                (Fact::LiveChunk(_), _) => false,
                _ => wanted.value == held.value,
            };
            if wanted.as_ref().is_some_and(is_enough) {
                return;
            }
            if let Fact::LiveChunk(chunk) = held.fact {
                step.freed_bytes += u64::from(chunk.place.length);
            }
            step.changes.insert(held.key, None);
        }
        match wanted {
            Some(Entry { fact: Fact::LiveChunk(chunk), .. }) => {
                self.lacking_bytes += u64::from(chunk.place.length);
                self.lacking.push_back(chunk);
            }
            // A value would otherwise keep its whole block in memory.
            Some(Entry { key, value, .. }) => {
                step.changes.insert(key, Some(Bytes::copy_from_slice(&value)));
            }
            None => {}
        }
    }
}
