//! What a file held when its staged changes were made, and so which of its bytes came after them.
//!
//! Chunks are never changed and their names never reused. So it is enough to note the chunks that each
//! change finds in its way. Any other that is there at the commit is an *arrival*, from another mount.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use tarn_coordination::{Hearing, Transaction};
use tarn_format::{Attributes, ChunkId, Ino};

use crate::Result;
use crate::errno::require;
use crate::extents::{self, Located};
use crate::limits::REPLACED_FRAGMENTS_MAX;
use crate::lineage;
use crate::old_ends::End;
use crate::origin::Origin;

/// The committed file as a file's staged changes found it.
#[derive(Default)]
pub(crate) struct Baseline {
    /// Its version at the last change that found nothing to be kept. `None` if none could look.
    version: Option<u64>,
    /// If the first change could not look, a version from before it.
    earlier_version: Option<u64>,
    /// Its version at the first change that could look.
    first_version: Option<u64>,
    /// The lineage is not trusted to show that nothing has arrived beneath the writes.
    is_thorough: bool,
    /// Its size at `version`, or else at `earlier_version`.
    pub(crate) size: u64,
    /// Its count of moves at `version`.
    moves: Option<u32>,
    pub(crate) hearing: Hearing,
    /// Its count of rewrites when it was truncated.
    truncated: Option<u64>,
    /// The chunks that the changes found in their way.
    known: BTreeSet<ChunkId>,
    /// The arrivals in one version of the file, since every read and stat needs them.
    remembered: Option<(u64, Arc<[Located]>)>,
}

/// Where arrivals can matter.
pub(crate) struct Reach<I> {
    /// Everything from here on.
    pub(crate) from: u64,
    /// The ranges that have been written.
    pub(crate) written: I,
    /// Whether the others' plain writes to those ranges matter too.
    pub(crate) minds_writes: bool,
}

impl Baseline {
    /// For changes that could not look at the file, which is known to have had this `end` before them.
    pub(crate) fn unseen(end: End) -> Self {
        Self { size: end.size, earlier_version: Some(end.version), ..Self::default() }
    }

    /// Notes that the changes so far fit `committed` as it is.
    pub(crate) fn advance(&mut self, committed: &Attributes, hearing: Hearing) {
        (self.version, self.size) = (Some(committed.version), committed.size);
        (self.hearing, self.remembered) = (hearing, None);
        self.moves = Some(lineage::moves(committed));
        self.first_version.get_or_insert(committed.version);
    }

    /// Has every written range searched if another mount has committed at all. The lineage's counts
    /// wrap, so it may save a read or a write that work, but not a commit.
    pub(crate) fn be_thorough(&mut self, committed: &Attributes) {
        if self.first_version.is_some_and(|first| first != committed.version) {
            (self.is_thorough, self.remembered) = (true, None);
        }
    }

    /// Notes that a truncation comes after all that is in `committed`.
    pub(crate) fn note_truncation(&mut self, committed: &Attributes) {
        self.truncated = Some(lineage::rewrites(committed));
    }

    /// Notes that a change comes after these chunks.
    pub(crate) fn learn(&mut self, chunks: impl IntoIterator<Item = ChunkId>) {
        let count = self.known.len();
        self.known.extend(chunks);
        if self.known.len() > count {
            self.forget_arrivals();
        }
    }

    /// Whether a change has found `chunk` in its way.
    pub(crate) fn knows(&self, chunk: ChunkId) -> bool {
        self.known.contains(&chunk)
    }

    pub(crate) fn forget_arrivals(&mut self) {
        self.remembered = None;
    }

    pub(crate) fn is_current(&self, committed: &Attributes) -> bool {
        self.version == Some(committed.version) && !self.is_thorough
    }

    pub(crate) fn shares_lineage(&self, committed: &Attributes) -> bool {
        self.version.map(lineage::of) == Some(lineage::of(committed.version))
    }

    /// Whether a truncation or a move since may have put the middle of a record where the file ended.
    pub(crate) fn is_end_displaced(&self, committed: &Attributes) -> bool {
        let has_shrunk = |then| lineage::is_truncated(then, committed.version);
        self.version.or(self.earlier_version).is_some_and(has_shrunk)
            || self.moves.is_some_and(|then| then != lineage::moves(committed))
    }

    /// Whether another mount has rewritten the file since it was truncated.
    pub(crate) fn has_rival_rewrite(&self, committed: &Attributes) -> bool {
        self.truncated.is_some_and(|then| then != lineage::rewrites(committed))
    }

    /// The arrivals within `reach`, in the order of the file.
    pub(crate) fn arrivals(
        &mut self,
        transaction: &mut Transaction<'_>,
        (ino, committed): (Ino, &Attributes),
        reach: Reach<impl Iterator<Item = Range<u64>>>,
    ) -> Result<Arc<[Located]>> {
        if let Some((_, arrivals)) = self.remembered.as_ref().filter(|it| it.0 == committed.version)
        {
            return Ok(arrivals.clone());
        }
        let mut arrivals = BTreeMap::new();
        // Only a truncation lets an append land before the old end.
        let has_shrunk = |then| lineage::is_truncated(then, committed.version);
        if self.version.or(self.earlier_version).is_some_and(has_shrunk)
            || self.version.is_some() && (self.is_thorough || reach.minds_writes)
        {
            for range in reach.written.filter(|range| range.start < reach.from) {
                let found = find_all(transaction, ino, range)?.into_iter();
                let new = found.filter(|it| !self.known.contains(&it.extent.chunk));
                arrivals.extend(new.map(|it| (it.start, it)));
            }
        }
        let mut follows_append = false;
        for located in find_all(transaction, ino, reach.from..committed.size)? {
            // Whatever lies beyond a new append was put there after it, even if it has been seen elsewhere.
            if follows_append || !self.known.contains(&located.extent.chunk) {
                follows_append |= Origin::of(located.extent.chunk) == Origin::Append;
                arrivals.insert(located.start, located);
            }
        }
        let arrivals: Arc<[_]> = arrivals.into_values().collect();
        self.remembered = Some((committed.version, arrivals.clone()));
        Ok(arrivals)
    }
}

/// The extents in `range`, unless they are more than a commit could replace.
pub(crate) fn find_all(
    transaction: &mut Transaction<'_>,
    ino: Ino,
    range: Range<u64>,
) -> Result<Vec<Located>> {
    let found = extents::find(transaction, ino, range, REPLACED_FRAGMENTS_MAX + 1)?;
    require(found.len() <= REPLACED_FRAGMENTS_MAX, libc::EFBIG).map(|()| found)
}
