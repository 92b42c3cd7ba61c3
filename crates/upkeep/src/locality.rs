//! Keeping a subtree's small files in few packs, as they are replaced one by one.
//!
//! Each visit leaves a pack with a few files from all over the tree, and a reader of any subtree must visit them all.
//! So chunks are packed in the tree's order, and such packs are merged once they lie several deep.

use std::collections::{BTreeMap, BTreeSet};

use tarn_chunks::{Tree, is_small_and_settled};
use tarn_format::{Ino, ObjectId};

use crate::chunk::LiveChunk;

/// A larger volume is packed as far as it is known, and only for space. Each takes about 80 bytes.
const ENTRIES_MAX: usize = 1 << 19;
/// The tree's order is cut into *regions* of whole directories, with this many bytes of small files or more.
const REGION_BYTES: u64 = 1 << 20;
/// A pack is *thin* if it has less than one part in so many of the regions that it has any of.
const THIN_PARTS: u64 = 3;
/// Thin packs are merged once a region has this many on average. That leaves about one, so it does not repeat.
const DEPTH_MIN: u64 = 4;

/// The tree, and what each of its directories has in each pack.
#[derive(Default)]
pub(crate) struct Locality {
    edges: BTreeSet<(Ino, Ino)>,
    small_bytes: BTreeMap<(Ino, ObjectId), u64>,
}

impl Locality {
    pub(crate) fn note_directory(&mut self, parent: Ino, ino: Ino) {
        if self.edges.len() < ENTRIES_MAX {
            self.edges.insert((parent, ino));
        }
    }

    pub(crate) fn note_chunk(&mut self, chunk: &LiveChunk) {
        if is_small_and_settled(chunk.place) && self.small_bytes.len() < ENTRIES_MAX {
            *self.small_bytes.entry((chunk.directory, chunk.place.object)).or_default() +=
                chunk.live_bytes();
        }
    }

    pub(crate) fn tree(&self) -> Tree {
        Tree::new(&self.edges)
    }

    /// The packs to merge for the sake of readers, out of those that are `movable`, which come with their live bytes.
    pub(crate) fn thin_packs(
        &self,
        tree: &Tree,
        movable: &BTreeMap<ObjectId, u64>,
    ) -> BTreeSet<ObjectId> {
        if self.edges.len().max(self.small_bytes.len()) == ENTRIES_MAX {
            return BTreeSet::new();
        }
        let ranked = self
            .small_bytes
            .iter()
            .map(|((directory, pack), bytes)| (tree.rank(*directory), *pack, *bytes));
        let mut ranked = Vec::from_iter(ranked);
        ranked.sort_unstable();
        // For each pack, its small bytes, and the regions that it has any in: how many, and the last.
        let mut shares = BTreeMap::<ObjectId, (u64, u64, u64)>::new();
        let (mut region, mut filled) = (1, 0);
        for directory in ranked.chunk_by(|one, next| one.0 == next.0) {
            if filled >= REGION_BYTES {
                (region, filled) = (region + 1, 0);
            }
            for (_, pack, bytes) in directory {
                let (total, regions, last) = shares.entry(*pack).or_default();
                *regions += u64::from(std::mem::replace(last, region) != region);
                (*total, filled) = (*total + bytes, filled + bytes);
            }
        }
        // Large chunks would be moved for nothing.
        shares.retain(|pack, (bytes, regions, _)| {
            movable.get(pack).is_some_and(|live| 2 * *bytes >= *live)
                && THIN_PARTS * *bytes < *regions * REGION_BYTES
        });
        let visits: u64 = shares.values().map(|(_, regions, _)| regions).sum();
        let is_deep = visits >= DEPTH_MIN * region;
        shares.into_keys().filter(|_| is_deep).collect()
    }
}
