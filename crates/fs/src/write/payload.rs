//! The bytes of the writes that have been asked for, and are not yet staged.
//!
//! Any number of threads can write at once, and each may have to wait. Their requests cannot be left with the kernel,
//! whose one queue also has those that they are waiting for. So beyond an allowance, their bytes wait on disk.

use bytes::Bytes;
use tokio::sync::OwnedSemaphorePermit;

use super::Writes;
use crate::Result;
use crate::parking::Parked;

pub(super) const PAYLOADS_BYTES_MAX: usize = 64 << 20;
/// A request costs more than this in any case.
const SMALL_BYTES: usize = 4 << 10;

/// What one write is to stage.
pub struct Payload {
    content: Content,
    length: usize,
    _room: Option<OwnedSemaphorePermit>,
}

enum Content {
    Memory(Bytes),
    Parked(Parked),
}

impl Writes {
    /// Keeps a request's `bytes` until they can be staged.
    pub fn receive(&self, bytes: &[u8]) -> Payload {
        let (length, copy) = (bytes.len(), || Content::Memory(Bytes::copy_from_slice(bytes)));
        let needed = || (length * self.context.open.squeeze()) as u32;
        let take_room = || self.payloads_room.clone().try_acquire_many_owned(needed());
        let (content, _room) = match (length > SMALL_BYTES).then(take_room).transpose() {
            Ok(room) => (copy(), room),
            Err(_) => (self.spiller.park(bytes).map_or_else(copy, Content::Parked), None),
        };
        Payload { content, length, _room }
    }
}

impl Payload {
    /// How many bytes it has.
    pub fn len(&self) -> usize {
        self.length
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Keeps at most the first `length` of them.
    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
    }

    /// Brings them into memory, where nothing counts them any more.
    pub fn into_bytes(self) -> Result<Bytes> {
        let mut bytes = match self.content {
            Content::Memory(bytes) => bytes,
            Content::Parked(parked) => parked.read()?,
        };
        bytes.truncate(self.length);
        Ok(bytes)
    }
}

impl<T: Into<Bytes>> From<T> for Payload {
    fn from(bytes: T) -> Self {
        let bytes = bytes.into();
        Self { length: bytes.len(), content: Content::Memory(bytes), _room: None }
    }
}
