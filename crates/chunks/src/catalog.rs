//! Where a volume's small chunks are, in the tree's order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::pin;

use futures::{Stream, StreamExt};
use tarn_format::{Ino, ObjectId, Place};

use crate::read_ahead::is_large;
use crate::span::{STRIPE_SPANS, Span, Stretch};
use crate::tree::Tree;

/// So many take 48 MB. Further ones are left to read-ahead.
const CHUNKS_MAX: usize = 2 << 20;
const DIRECTORIES_MAX: usize = 1 << 19;
/// Chunks up to this size are weighed and fetched first, and the other small ones as a second lot.
const TINY_BYTES_MAX: u32 = 64 << 10;
/// A request takes in this many unwanted spans, rather than be split in two.
const GAP_SPANS_MAX: u64 = 16;

/// What an index says of the tree, and of where its bytes are.
#[derive(Clone, Copy)]
pub enum Listed {
    /// A directory's parent, and itself.
    Directory(Ino, Ino),
    /// The directory of a chunk's file, and its place.
    Chunk(Ino, Place),
}

pub(crate) struct Catalog {
    pub(crate) tree: Tree,
    objects: Vec<ObjectId>,
    /// Those that are yet to be fetched, in order of rank.
    chunks: Vec<Chunk>,
}

#[derive(Clone, Copy)]
struct Chunk {
    /// Its directory's rank, or that directory's number until the tree is known.
    rank: u64,
    object: u32,
    offset: u32,
    length: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lot {
    Tiny,
    Others,
}

/// What a segment holds will be moved within seconds, and a hint has its own way of being fetched.
pub fn is_small_and_settled(place: Place) -> bool {
    !is_large(place) && matches!(place.object, ObjectId::Pack { .. } | ObjectId::Repack { .. })
}

impl Chunk {
    fn lot(&self) -> Lot {
        if self.length <= TINY_BYTES_MAX { Lot::Tiny } else { Lot::Others }
    }
}

impl Catalog {
    pub(crate) async fn of(listing: impl Stream<Item = Listed>) -> Self {
        let (mut edges, mut numbers) = (BTreeSet::new(), BTreeMap::new());
        let (mut objects, mut chunks, mut listing) = (Vec::new(), Vec::new(), pin!(listing));
        while let Some(listed) = listing.next().await {
            match listed {
                Listed::Directory(parent, ino) if edges.len() < DIRECTORIES_MAX => {
                    edges.insert((parent, ino));
                }
                Listed::Chunk(Ino(rank), place)
                    if is_small_and_settled(place) && chunks.len() < CHUNKS_MAX =>
                {
                    let object = *numbers.entry(place.object).or_insert_with(|| {
                        objects.push(place.object);
                        objects.len() as u32 - 1
                    });
                    chunks.push(Chunk {
                        rank,
                        object,
                        offset: place.offset as u32,
                        length: place.length,
                    });
                }
                _ => {}
            }
        }
        let tree = Tree::new(&edges);
        chunks.iter_mut().for_each(|chunk| chunk.rank = tree.rank(Ino(chunk.rank)).into());
        chunks.sort_unstable_by_key(|chunk| chunk.rank);
        Self { tree, objects, chunks }
    }

    /// That of the directory of the chunk at `place`, unless it has been taken or was not listed.
    pub(crate) fn rank_at(&self, place: Place) -> Option<u32> {
        let is_it =
            |chunk: &&Chunk| u64::from(chunk.offset) == place.offset && self.place(chunk) == place;
        self.chunks.iter().find(is_it).map(|chunk| chunk.rank as u32)
    }

    /// The requests for one lot of a subtree. `None` if its chunks alone have over `bytes_max`.
    pub(crate) fn requests(
        &self,
        subtree: &Range<u32>,
        lot: Lot,
        bytes_max: u64,
    ) -> Option<Vec<Stretch>> {
        let chunks = self.chunks[self.positions(subtree)].iter().filter(|chunk| chunk.lot() == lot);
        if chunks.clone().map(|chunk| u64::from(chunk.length)).sum::<u64>() > bytes_max {
            return None;
        }
        let mut spans = BTreeSet::new();
        chunks.for_each(|chunk| spans.extend(Stretch::covering(self.place(chunk)).spans()));
        let mut requests: Vec<Stretch> = Vec::new();
        for Span { object, index } in spans {
            match requests.last_mut() {
                Some(last)
                    if last.object == object
                        && index - last.end <= GAP_SPANS_MAX
                        && index / STRIPE_SPANS == last.start / STRIPE_SPANS =>
                {
                    last.end = index + 1;
                }
                _ => requests.push(Stretch { object, start: index, end: index + 1 }),
            }
        }
        Some(requests)
    }

    /// Forgets the chunks that `requests` bring.
    pub(crate) fn take(&mut self, requests: &[Stretch]) {
        let spans = BTreeSet::from_iter(requests.iter().flat_map(|stretch| stretch.spans()));
        let mut chunks = std::mem::take(&mut self.chunks);
        chunks.retain(|chunk| {
            !Stretch::covering(self.place(chunk)).spans().all(|span| spans.contains(&span))
        });
        self.chunks = chunks;
    }

    fn positions(&self, subtree: &Range<u32>) -> Range<usize> {
        let before = |rank: u32| self.chunks.partition_point(|chunk| chunk.rank < rank.into());
        before(subtree.start)..before(subtree.end)
    }

    fn place(&self, chunk: &Chunk) -> Place {
        Place {
            object: self.objects[chunk.object as usize],
            offset: chunk.offset.into(),
            length: chunk.length,
        }
    }
}
