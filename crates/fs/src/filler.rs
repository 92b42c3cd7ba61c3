//! Staged bytes that only fill the gaps between a mapping's stores.
//!
//! Staging just the stores would leave a mapped file in millions of fragments. So whole pages are
//! staged, with the file's own bytes between the stores. Nobody has written that *filler*, and it
//! gives way wherever another mount has committed since it was copied.

use std::ops::Range;

use rangemap::{RangeMap, RangeSet};
use tarn_coordination::Transaction;
use tarn_format::{ChunkId, Ino};

use crate::extents::{self, Located};
use crate::{Result, inode};

/// A file with this many stretches is committed early.
const STRETCHES_CROWDED: usize = 1 << 13;
/// One that is being truncated may be half rewritten, so it waits for as many as it would if they were writes.
const STRETCHES_CROWDED_WHEN_CUT: usize = 1 << 16;
/// There is no room for more. Each may have to give way, and its commit must then still fit in a transaction.
const STRETCHES_MAX: usize = 3 << 15;
/// A write-back of up to this many separate stores finds room for its filler.
pub const STORES_AT_ONCE: usize = 1 << 12;
/// Once all files together have this many, which takes about 20 MB, each is committed much
/// sooner. At twice as many, there is no room for more.
const MOUNT_STRETCHES_HIGH: usize = 1 << 19;

/// Where committed bytes come from: a chunk, and where in the file that chunk would begin. `None`
/// is a hole.
type Source = Option<(ChunkId, i128)>;

#[derive(Default)]
pub(crate) struct Filler {
    gaps: RangeSet<u64>,
    /// The committed file under `gaps`, when they were filled.
    sources: RangeMap<u64, Source>,
    /// The file's version then, if it was the same for all of them.
    version: Option<u64>,
    /// Set once the file could not be read, so that only one write-back waits out an outage.
    pub(crate) is_unreadable: bool,
    /// Set while it cannot be read promptly.
    pub(crate) is_slow: bool,
}

/// The committed file under some pages.
pub(crate) struct Beneath {
    version: u64,
    sources: Vec<(Range<u64>, Source)>,
}

impl Beneath {
    pub(crate) fn find(
        transaction: &mut Transaction<'_>,
        ino: Ino,
        pages: Range<u64>,
    ) -> Result<Self> {
        let version = inode::load(transaction, ino)?.version;
        Ok(Self { version, sources: sources(transaction, ino, pages)? })
    }
}

impl Filler {
    pub(crate) fn stretches(&self) -> usize {
        self.gaps.len().max(self.sources.len())
    }

    /// How many more stretches it can take, if all files together have `total`.
    pub(crate) fn room(&self, total: usize) -> usize {
        let own = STRETCHES_MAX.saturating_sub(self.stretches());
        own.min((2 * MOUNT_STRETCHES_HIGH).saturating_sub(total))
    }

    /// Whether its file should be committed to make room, if all files together have `total` stretches.
    pub(crate) fn is_crowded(&self, total: usize, is_cut: bool) -> bool {
        self.stretches()
            > match (is_cut, total < MOUNT_STRETCHES_HIGH) {
                (true, true) => STRETCHES_CROWDED_WHEN_CUT,
                (true, false) | (false, true) => STRETCHES_CROWDED,
                (false, false) => 0,
            }
    }

    pub(crate) fn gaps(&self) -> &RangeSet<u64> {
        &self.gaps
    }

    /// Notes that `gaps` were filled no earlier than `beneath` was found.
    pub(crate) fn add(&mut self, gaps: Vec<Range<u64>>, beneath: Beneath) {
        if gaps.is_empty() {
            return;
        }
        let is_same = self.gaps.is_empty() || self.version == Some(beneath.version);
        self.version = is_same.then_some(beneath.version);
        self.gaps.extend(gaps);
        self.sources.extend(beneath.sources);
    }

    /// Notes that `range` no longer holds filler.
    pub(crate) fn remove(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.gaps.remove(range.clone());
            self.sources.remove(range);
        }
    }

    /// The filler in `range` under which another mount has changed the file.
    pub(crate) fn superseded(
        &self,
        transaction: &mut Transaction<'_>,
        ino: Ino,
        range: Range<u64>,
    ) -> Result<RangeSet<u64>> {
        let mut superseded = RangeSet::new();
        if self.gaps.is_empty() || self.version == Some(inode::load(transaction, ino)?.version) {
            return Ok(superseded);
        }
        for (stretch, then) in self.sources.overlapping(&range) {
            for (part, now) in sources(transaction, ino, common(stretch, &range))? {
                if now != *then {
                    superseded.extend(self.gaps.overlapping(&part).map(|gap| common(gap, &part)));
                }
            }
        }
        Ok(superseded)
    }
}

/// Divides `range` by where its committed bytes come from.
fn sources(
    transaction: &mut Transaction<'_>,
    ino: Ino,
    range: Range<u64>,
) -> Result<Vec<(Range<u64>, Source)>> {
    let (mut sources, mut reached) = (Vec::new(), range.start);
    for located in extents::find(transaction, ino, range.clone(), usize::MAX)? {
        let Located { start, extent } = located;
        let part = common(&located.range(), &range);
        sources.push((reached..part.start, None));
        reached = part.end;
        sources.push((part, Some((extent.chunk, i128::from(start) - i128::from(extent.skip)))));
    }
    sources.push((reached..range.end, None));
    sources.retain(|(part, _)| !part.is_empty());
    Ok(sources)
}

fn common(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}
