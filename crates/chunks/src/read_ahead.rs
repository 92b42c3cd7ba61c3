//! Guesses from where reads fall in an object how much more of it will be wanted.
//!
//! Neighbours in the tree are neighbours in a pack and in the index, but programs do not visit
//! them in order. So the window follows how many nearby spans have been read, in any order.

use std::collections::BTreeSet;

use tarn_format::{ObjectId, Place};

use crate::span::{Span, Stretch};

/// A miss fetches at least the aligned block of this many spans that it falls in.
pub(crate) const BLOCK_SPANS: u64 = 32;
/// The same once reads have proved to be scattered, so that neighbours are mostly waste, and from a peer.
const SMALL_BLOCK_SPANS: u64 = 4;
/// They have, when this many of the last 32 were far from every earlier one.
const SCATTERED_READS_MIN: u32 = 24;
/// Reads this close to each other count as neighbours.
const NEARBY_SPANS: u64 = 64;
/// Beyond the first few, each neighbour that was read adds to the window, up to the maximum.
const NEIGHBOURS_BY_CHANCE: u64 = 4;
const SPANS_PER_NEIGHBOUR: u64 = 4;
const WINDOW_SPANS_MAX: u64 = 256;
/// A read this near the start of a pack may be carrying on from the one before.
const OPENING_SPANS: u64 = 8;
const REMEMBERED_MAX: usize = 16 << 10;

/// Whether a chunk is part of a large file, whose own reader knows better what comes next.
pub(crate) fn is_large(chunk: Place) -> bool {
    chunk.length >= 512 << 10
}

/// What to fetch along with a frame.
pub(crate) struct Advice {
    /// All that is worth having, the frame included.
    pub(crate) window: Stretch,
    /// The part of that to take from a peer. Another miss costs little there, and each byte costs both machines.
    pub(crate) core: Stretch,
    /// Even if the frame is cached, the window is fetched once this span is not. It lies halfway
    /// ahead, so that a steady reader makes few requests and is never left waiting for them.
    pub(crate) trigger: Option<Span>,
}

impl Advice {
    /// Nothing but `stretch`.
    pub(crate) fn only(stretch: Stretch) -> Self {
        Self { window: stretch, core: stretch, trigger: None }
    }
}

#[derive(Default)]
pub(crate) struct ReadAhead {
    /// The spans in which the frames that were read begin.
    used: BTreeSet<Span>,
    /// The spans that were fetched for a subtree. What lies beyond those is of other subtrees.
    bought: BTreeSet<Span>,
    /// A bit for each recent read of a chunk, set if it had no neighbours.
    lone_reads: u32,
}

impl ReadAhead {
    /// Says that `stretches` have all of a subtree's small files, so that a read which finds one there fetches nothing.
    pub(crate) fn note_subtree(&mut self, stretches: &[Stretch]) {
        if self.bought.len() >= REMEMBERED_MAX {
            self.bought.clear();
        }
        self.bought
            .extend(stretches.iter().flat_map(|stretch| stretch.spans()).take(REMEMBERED_MAX));
    }

    /// Notes a read of the frame at `place`.
    pub(crate) fn advise(&mut self, place: Place) -> Advice {
        let frame = Stretch::covering(place);
        let is_chunk = !matches!(place.object, ObjectId::Run { .. });
        if is_chunk && is_large(place) {
            return Advice::only(frame);
        }
        if self.used.len() == REMEMBERED_MAX {
            self.used.clear();
        }
        let first = frame.span(frame.start);
        let is_new = self.used.insert(first);
        let neighbours = self.used_near(first) - 1 + self.used_before(first).unwrap_or(0);
        if is_chunk {
            self.lone_reads = self.lone_reads << 1 | u32::from(is_new && neighbours == 0);
        }
        let is_scattered = is_chunk && self.lone_reads.count_ones() >= SCATTERED_READS_MIN;
        // A segment holds whatever was committed together, which is seldom much.
        let is_segment = matches!(place.object, ObjectId::Segment { .. });
        let block = if is_scattered || is_segment { SMALL_BLOCK_SPANS } else { BLOCK_SPANS };
        let ahead = WINDOW_SPANS_MAX
            .min(neighbours.saturating_sub(NEIGHBOURS_BY_CHANCE) * SPANS_PER_NEIGHBOUR);
        let (start, end) = (frame.start.saturating_sub(ahead / 4), frame.end + ahead);
        let wanted = Stretch { start, end, ..frame };
        Advice {
            window: wanted.aligned(block),
            core: wanted.aligned(if is_chunk { SMALL_BLOCK_SPANS } else { block }),
            trigger: (is_new && ahead > 0 && !self.bought.contains(&first))
                .then(|| frame.span(frame.end + ahead / 2)),
        }
    }

    fn used_near(&self, Span { object, index }: Span) -> u64 {
        let start = Span { object, index: index.saturating_sub(NEARBY_SPANS) };
        self.used.range(start..Span { object, index: index + NEARBY_SPANS }).count() as u64
    }

    /// The start of a pack is next to the end of the one that was written before it.
    fn used_before(&self, span: Span) -> Option<u64> {
        let ObjectId::Repack { epoch, number } = span.object else { return None };
        let object = ObjectId::Repack { epoch, number: number.checked_sub(1)? };
        let mut used =
            self.used.range(Span { object, index: 0 }..=Span { object, index: u64::MAX });
        used.next_back().filter(|_| span.index < OPENING_SPANS).map(|last| self.used_near(*last))
    }
}
