//! Packs: chunk frames end to end. The index alone says where each one lies.

use bytes::Bytes;

use crate::{ObjectId, Place};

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
