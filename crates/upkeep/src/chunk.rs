//! A live chunk, and giving back the space of the parts of it that have been overwritten.
//!
//! Extents are leased, so upkeep cannot point them at a smaller chunk. It can *hollow* the chunk:
//! zero the bytes that no extent uses, which then compress to nothing, and leave every offset as
//! it was. The extents on a chunk only ever shrink, so nobody will want those bytes again.

use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;
use tarn_format::{ChunkId, Damaged, Framing, Identity, Ino, Place};

/// The parts of a chunk's content that extents use.
pub(crate) type Used = SmallVec<[Range<usize>; 1]>;

/// About what a frame spends on each used part, besides its bytes.
const PART_OVERHEAD_BYTES: usize = 64;

/// A chunk that some extent uses.
#[derive(Clone)]
pub(crate) struct LiveChunk {
    pub(crate) ino: Ino,
    /// Where its file was made or last moved to. It decides only the order of packing.
    pub(crate) directory: Ino,
    pub(crate) id: ChunkId,
    pub(crate) place: Place,
    pub(crate) used: Used,
}

impl LiveChunk {
    /// Its stored length, or what that would be once hollowed, if that is clearly less.
    ///
    /// The index does not say how well a chunk compressed, so this assumes not at all.
    pub(crate) fn live_bytes(&self) -> u64 {
        let hollowed = self.used.iter().map(|part| (part.len() + PART_OVERHEAD_BYTES) as u64).sum();
        let stored = u64::from(self.place.length);
        if hollowed < stored - stored / 8 { hollowed } else { stored }
    }

    /// Whether every byte that `other` uses is in use here too, and so cannot have been zeroed.
    pub(crate) fn covers(&self, other: &Self) -> bool {
        let mut parts = self.used.clone();
        parts.sort_by_key(|part| part.start);
        parts.dedup_by(|next, joined| {
            let touches = next.start <= joined.end;
            joined.end = if touches { joined.end.max(next.end) } else { joined.end };
            touches
        });
        other.used.iter().all(|wanted| {
            let before = &parts[..parts.partition_point(|part| part.start <= wanted.start)];
            before.last().is_some_and(|part| wanted.end <= part.end)
        })
    }

    /// The frame to store in place of `stored`: the same one, or a shorter one.
    pub(crate) fn hollow(&self, framing: &Framing, stored: Bytes) -> Result<Bytes, Damaged> {
        if self.live_bytes() == stored.len() as u64 {
            return Ok(stored);
        }
        let identity = Identity::Chunk(self.id);
        let kept = self.used_of(&framing.decode(identity, &stored)?)?;
        // Caches tell the two apart by their length. The old one will be deleted, so the new one is
        // read back first.
        let hollowed = framing.encode(identity, &kept);
        let is_sound = || framing.decode(identity, &hollowed).is_ok_and(|content| content == kept);
        Ok(if hollowed.len() < stored.len() && is_sound() { hollowed } else { stored })
    }

    /// The same for a purge, which leaves no unused byte even if that saves no space.
    pub(crate) fn scrub(&self, framing: &Framing, stored: Bytes) -> Result<Bytes, Damaged> {
        let identity = Identity::Chunk(self.id);
        let content = framing.decode(identity, &stored)?;
        let kept = self.used_of(&content)?;
        if kept == content {
            return Ok(stored);
        }
        let hollowed = framing.encode_unlike(identity, &kept, stored.len());
        match framing.decode(identity, &hollowed)? == kept {
            true => Ok(hollowed),
            false => Err(Damaged("a hollowed chunk does not read back")),
        }
    }

    fn used_of(&self, content: &[u8]) -> Result<Vec<u8>, Damaged> {
        let mut kept = Vec::new();
        for part in &self.used {
            let bytes =
                content.get(part.clone()).ok_or(Damaged("a chunk is shorter than its extent"))?;
            kept.resize(kept.len().max(part.end), 0);
            kept[part.clone()].copy_from_slice(bytes);
        }
        Ok(kept)
    }
}
