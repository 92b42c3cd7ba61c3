//! Staged bytes that only fill the gaps between a mapping's stores.
//!
//! Staging just the stores would leave a mapped file in millions of fragments. So whole pages are
//! staged, with the file's own bytes between the stores. Nobody has written that *filler*, and it
//! gives way wherever another mount has committed since it was copied.

mod bitmap;

use std::ops::Range;

use rangemap::{RangeMap, RangeSet};
use tarn_coordination::Transaction;
use tarn_format::{ChunkId, Ino};

use self::bitmap::Bitmap;
use crate::extents::{self, Located};
use crate::{Result, inode};

/// A file with this many stretches is committed early, so that there is room for all of them to give way.
const STRETCHES_CROWDED: usize = 1 << 13;
/// That is looked into after no more separate stores than this.
pub const STORES_AT_ONCE: usize = 1 << 12;
/// A file has no room for more once they take this much memory, which serves for over 100 MiB of pages.
const MEMORY_BYTES_MAX: usize = 16 << 20;
/// Once all files together take this much, each is committed as soon as it has any. At twice as much,
/// there is no room for more.
const MOUNT_BYTES_HIGH: usize = 32 << 20;
/// About what an entry of [`Filler::sources`] takes.
const SOURCE_BYTES: usize = 96;

/// Where committed bytes come from: a chunk, and where in the file that chunk would begin. `None`
/// is a hole.
type Source = Option<(ChunkId, i128)>;

#[derive(Default)]
pub(crate) struct Filler {
    gaps: Bitmap,
    /// The committed file under `gaps`, when they were filled.
    sources: RangeMap<u64, Source>,
    /// The file's version then, if it was the same for all of them.
    version: Option<u64>,
    /// Some beyond a staged truncation is not zero, since it was copied from bytes that this spared.
    pub(crate) has_spared_bytes: bool,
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
    pub(crate) fn memory_bytes(&self) -> usize {
        self.gaps.memory_bytes() + self.sources.len() * SOURCE_BYTES
    }

    /// Whether it can take more, if all files together take `total_bytes`.
    pub(crate) fn has_room(&self, total_bytes: usize) -> bool {
        self.memory_bytes() < MEMORY_BYTES_MAX && total_bytes < 2 * MOUNT_BYTES_HIGH
    }

    /// Whether its file should be committed to make room, if all files together take `total_bytes`.
    pub(crate) fn is_crowded(&self, total_bytes: usize) -> bool {
        let stretches = self.gaps.stretches().max(self.sources.len());
        stretches > if total_bytes < MOUNT_BYTES_HIGH { STRETCHES_CROWDED } else { 0 }
    }

    pub(crate) fn gaps(&self) -> &Bitmap {
        &self.gaps
    }

    /// Notes that `gaps` were filled no earlier than `beneath` was found.
    pub(crate) fn add(&mut self, gaps: Vec<Range<u64>>, beneath: Beneath) {
        if gaps.is_empty() {
            return;
        }
        let is_same = self.gaps.is_empty() || self.version == Some(beneath.version);
        self.version = is_same.then_some(beneath.version);
        gaps.into_iter().for_each(|gap| self.gaps.insert(gap));
        self.sources.extend(beneath.sources);
    }

    /// Notes that `range` no longer holds filler.
    pub(crate) fn remove(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.gaps.remove(range.clone());
            self.sources.remove(range);
        }
    }

    /// The filler in `range` under which another mount has changed the file, up to `room` stretches.
    pub(crate) fn superseded(
        &self,
        transaction: &mut Transaction<'_>,
        ino: Ino,
        range: Range<u64>,
        room: usize,
    ) -> Result<RangeSet<u64>> {
        let mut superseded = RangeSet::new();
        if self.gaps.is_empty() || self.version == Some(inode::load(transaction, ino)?.version) {
            return Ok(superseded);
        }
        for (stretch, then) in self.sources.overlapping(&range) {
            for (part, now) in sources(transaction, ino, common(stretch, &range))? {
                if now != *then {
                    superseded.extend(self.gaps.within(part).take(room - superseded.len()));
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
