//! Staged bytes that only fill the gaps between a mapping's stores.
//!
//! Staging just the stores would leave a mapped file in millions of fragments. So whole pages are
//! staged, with the file's own bytes between the stores. Nobody has written that *filler*, and it
//! gives way wherever another mount has committed since it was copied. A commit takes such filler
//! out, or copies the file's bytes into it again if there is much of it (`commit/refill.rs`).

mod bitmap;

use std::ops::Range;

use rangemap::RangeMap;
use tarn_coordination::Transaction;
use tarn_format::{Attributes, ChunkId, Ino};

pub(crate) use self::bitmap::Bitmap;
use crate::extents::{self, Located};
use crate::merge::{Merge, within};
use crate::staged::Staged;
use crate::{Result, inode};

/// A file whose filler takes this much memory is committed early. That serves for about 8,192 pages.
const MEMORY_BYTES_CROWDED: usize = 5 << 20;
/// That is looked into after no more separate stores than this.
pub const STORES_AT_ONCE: usize = 1 << 12;
/// A file has no room for more once they take this much memory, which serves for over 100 MiB of pages.
pub(crate) const MEMORY_BYTES_MAX: usize = 16 << 20;
/// Once all files together take this much, each is committed as soon as it has any. At twice as much,
/// there is no room for more.
const MOUNT_BYTES_HIGH: usize = 32 << 20;
/// About what an entry of [`Filler::sources`] takes.
const SOURCE_BYTES: usize = 96;

/// What filler is a copy of.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    /// A chunk, and where in the file that chunk would begin.
    Chunk(ChunkId, i128),
    Hole,
    /// Nothing that can be relied on, so it always gives way.
    Unknown,
}

#[derive(Default)]
pub(crate) struct Filler {
    gaps: Bitmap,
    /// What showed of the committed file under `gaps`, when they were filled.
    sources: RangeMap<u64, Source>,
    /// The file's version then, if it was the same for all of them.
    version: Option<u64>,
    /// The same as `sources`, for pages whose gaps there was no room to note. Those cannot give way.
    untracked: RangeMap<u64, Source>,
    /// Set once the file could not be read, so that only one write-back waits out an outage.
    pub(crate) is_unreadable: bool,
    /// Set while it cannot be read promptly.
    pub(crate) is_slow: bool,
}

/// What shows of the committed file under some pages.
pub(crate) struct Beneath {
    version: Option<u64>,
    sources: Vec<(Range<u64>, Source)>,
}

impl Beneath {
    pub(crate) fn find(
        transaction: &mut Transaction<'_>,
        ino: Ino,
        staged: &mut Staged,
        pages: Range<u64>,
    ) -> Result<Self> {
        let committed = inode::load(transaction, ino)?;
        let merge = Merge::of(transaction, ino, &committed, staged)?;
        let sources = staged.sources(transaction, ino, &merge, pages)?;
        Ok(Self { version: Some(committed.version), sources })
    }

    /// For filler in `range` that has not been copied from the file.
    pub(crate) fn unknown(range: Range<u64>) -> Self {
        Self { version: None, sources: vec![(range, Source::Unknown)] }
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
        self.memory_bytes() > if total_bytes < MOUNT_BYTES_HIGH { MEMORY_BYTES_CROWDED } else { 0 }
    }

    pub(crate) fn gaps(&self) -> &Bitmap {
        &self.gaps
    }

    /// Notes that `gaps` were filled no earlier than `beneath` was found.
    pub(crate) fn add(&mut self, gaps: Bitmap, beneath: Beneath) {
        if !gaps.is_empty() {
            self.note_refill(beneath);
            self.gaps.absorb(gaps);
        }
    }

    /// Notes that all the gaps over `beneath` were filled no earlier than that was found.
    pub(crate) fn note_refill(&mut self, beneath: Beneath) {
        let is_same = self.gaps.is_empty() || self.version == beneath.version;
        self.version = beneath.version.filter(|_| is_same);
        self.sources.extend(beneath.sources);
    }

    /// Notes that there is filler somewhere over `beneath`. Any that was there already is no newer for that.
    pub(crate) fn add_untracked(&mut self, beneath: Beneath) {
        for (part, source) in beneath.sources {
            let new = Vec::from_iter(self.untracked.gaps(&part));
            self.untracked.extend(new.into_iter().map(|range| (range, source)));
        }
    }

    /// Notes that a call has replaced every byte in `range`, as a write-back does not.
    pub(crate) fn remove_untracked(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.untracked.remove(range);
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.gaps.is_empty() && self.untracked.is_empty()
    }

    /// Notes that `range` no longer holds filler.
    pub(crate) fn remove(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.gaps.remove(range.clone());
            self.sources.remove(range);
        }
    }
}

impl Staged {
    /// The first `limit` stretches of filler in `range` that are no copy of what now shows of the `committed` file.
    pub(crate) fn superseded_filler(
        &self,
        transaction: &mut Transaction<'_>,
        (ino, committed): (Ino, &Attributes),
        merge: &Merge,
        range: Range<u64>,
        limit: usize,
    ) -> Result<Vec<Range<u64>>> {
        let (Filler { gaps, sources, version, .. }, mut superseded) = (&self.filler, Vec::new());
        if gaps.is_empty() || *version == Some(committed.version) {
            return Ok(superseded);
        }
        for (stretch, then) in sources.overlapping(&range) {
            let copy = (common(stretch, &range), *then);
            let changed = self.changed_since(transaction, (ino, committed), merge, copy)?;
            let found = changed.into_iter().flat_map(|part| gaps.within(part));
            superseded.extend(found.take(limit - superseded.len()));
            if superseded.len() == limit {
                break;
            }
        }
        Ok(superseded)
    }

    /// Whether filler that cannot give way may be over something that another mount has committed since.
    pub(crate) fn has_filler_in_the_way(
        &self,
        transaction: &mut Transaction<'_>,
        inode: (Ino, &Attributes),
        merge: &Merge,
    ) -> Result<bool> {
        for (stretch, then) in self.filler.untracked.iter() {
            if !self.changed_since(transaction, inode, merge, (stretch.clone(), *then))?.is_empty()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The parts of `range` that no longer show what they did `then`.
    fn changed_since(
        &self,
        transaction: &mut Transaction<'_>,
        (ino, committed): (Ino, &Attributes),
        merge: &Merge,
        (range, then): (Range<u64>, Source),
    ) -> Result<Vec<Range<u64>>> {
        if then == Source::Unknown {
            return Ok(vec![range]);
        }
        let mut parts = self.sources(transaction, ino, merge, range)?;
        // A rival rewrite is replaced whole, so what it has done away with stays.
        parts.retain(|(_, now)| {
            *now != then && !(*now == Source::Hole && self.has_rival(committed))
        });
        Ok(parts.into_iter().map(|(part, _)| part).collect())
    }

    /// Divides `range` by what would show there if no piece were staged. Beyond a truncation, that is only what it spares.
    fn sources(
        &self,
        transaction: &mut Transaction<'_>,
        ino: Ino,
        merge: &Merge,
        range: Range<u64>,
    ) -> Result<Vec<(Range<u64>, Source)>> {
        let end = self.kept(merge.base_size).clamp(range.start, range.end);
        let (kept, beyond) = (range.start..end, end..range.end);
        let found = extents::find(transaction, ino, kept.clone(), usize::MAX)?;
        let spared = within(&merge.spared, &beyond).iter().map(|it| it.clip(&beyond));
        let (mut sources, mut reached) = (Vec::new(), range.start);
        for located in found.iter().map(|it| it.clip(&kept)).chain(spared) {
            let Located { start, extent } = located;
            sources.push((reached..start, Source::Hole));
            reached = located.range().end;
            let begins_at = i128::from(start) - i128::from(extent.skip);
            sources.push((located.range(), Source::Chunk(extent.chunk, begins_at)));
        }
        sources.push((reached..range.end, Source::Hole));
        sources.retain(|(part, _)| !part.is_empty());
        Ok(sources)
    }
}

fn common(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}
