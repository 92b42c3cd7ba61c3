//! Reusing the memory of packs while a large file is written.
//!
//! The allocator maps anything so large afresh, and faulting its pages in costs more than filling them.

use std::sync::{Arc, Weak};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;

/// The buffers of the packs that have been stored. They are freed when the last upload ends.
#[derive(Default)]
pub(crate) struct PackBuffers(Mutex<Vec<BytesMut>>);

impl PackBuffers {
    /// Those that the uploads under way share, or new ones.
    pub(crate) fn join(current: &mut Weak<Self>) -> Arc<Self> {
        let buffers = current.upgrade().unwrap_or_default();
        *current = Arc::downgrade(&buffers);
        buffers
    }

    pub(crate) fn take(&self) -> Vec<u8> {
        self.0.lock().pop().map(Vec::from).unwrap_or_default()
    }

    /// Keeps the memory of `body`, unless a read still has some of it.
    pub(crate) fn give_back(&self, body: Bytes) {
        self.0.lock().extend(body.try_into_mut());
    }
}
