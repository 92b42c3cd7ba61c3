//! Packs: chunk frames end to end. The index alone says where each one lies.

use bytes::Bytes;

use crate::{ChunkId, Framing, Identity, ObjectId, Place};

/// The most file bytes in one chunk, and so the most that a small random read must fetch.
pub const CHUNK_BYTES_MAX: usize = 1 << 20;

/// A pack being filled.
#[derive(Debug)]
pub struct PackBuilder {
    object: ObjectId,
    bytes: Vec<u8>,
}

impl PackBuilder {
    /// Starts the pack that will be stored as `object`.
    pub fn new(object: ObjectId) -> Self {
        Self { object, bytes: Vec::new() }
    }

    /// The body of the pack `object` that has just these `chunks`, and their places.
    pub fn encode(
        framing: &Framing,
        object: ObjectId,
        chunks: &[(ChunkId, Bytes)],
    ) -> (Bytes, Vec<Place>) {
        let mut body =
            Vec::with_capacity(chunks.iter().map(|(_, it)| it.len() + framing.overhead()).sum());
        let append = |(id, content): &(ChunkId, Bytes)| {
            let offset = body.len();
            framing.append(Identity::Chunk(*id), content, &mut body);
            Place { object, offset: offset as u64, length: (body.len() - offset) as u32 }
        };
        let places = chunks.iter().map(append).collect();
        (body.into_boxed_slice().into(), places)
    }

    /// Appends a frame and says where it will be.
    pub fn push(&mut self, frame: &[u8]) -> Place {
        let offset = self.size();
        self.bytes.extend_from_slice(frame);
        let length = frame.len().try_into().expect("frames are far below 4 GiB");
        Place { object: self.object, offset, length }
    }

    /// The bytes so far.
    pub fn size(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// The object's name and body.
    pub fn finish(self) -> (ObjectId, Bytes) {
        (self.object, self.bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{VolumeId, WriterId};

    #[test]
    fn a_chunk_is_compressed_even_if_most_of_it_is_noise() {
        let mut state = 1u64;
        let mut random = || {
            (state = state.wrapping_mul(6364136223846793005).wrapping_add(1), state >> 56).1 as u8
        };
        let noise = Vec::from_iter((0..CHUNK_BYTES_MAX).map(|_| random()));
        let with_gap = [&noise[..500_000], &[0; 100_000], &noise[600_000..]].concat();
        let narrow = Vec::from_iter(noise.iter().map(|byte| byte & 0x3f));
        let id = |number| ChunkId { writer: WriterId(1), number };
        let chunks = Vec::from_iter((0..).map(id).zip([noise, with_gap, narrow].map(Bytes::from)));
        let (framing, object) =
            (Framing::plain(VolumeId(1)), ObjectId::Pack { writer: WriterId(1), number: 1 });
        let (body, places) = PackBuilder::encode(&framing, object, &chunks);
        for ((id, content), place) in chunks.iter().zip(places) {
            let frame = body.slice(place.offset as usize..place.range().end as usize);
            assert_eq!(frame.len() < content.len(), id.number > 0);
            assert!(framing.decode(Identity::Chunk(*id), &frame).unwrap() == content);
        }
    }
}
