//! What staged writes keep of their spilling: chunks given to packs, uploads, and a share of memory.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tarn_coordination::ChunkSource;
use tarn_format::{ChunkId, ObjectId, Place};
use tokio::sync::Notify;

use crate::parking::{Parked, Parking};
use crate::{Cause, Io, Result};

/// A chunk that has been given to a pack.
pub(crate) struct Spilled {
    pub(crate) id: ChunkId,
    pub(crate) bytes: Mutex<SpilledBytes>,
}

#[derive(Clone)]
pub(crate) enum SpilledBytes {
    Raw(Bytes),
    Parked(Arc<Parked>),
    Encoded(ChunkSource),
    /// Its writes were thrown away before it was stored.
    Discarded,
}

/// A pack's name, and its size once it is in the store.
#[derive(Clone)]
pub(crate) struct Upload {
    pub(crate) pack: ObjectId,
    /// Ends when its turn to be sent has come.
    pub(crate) started: Shared<BoxFuture<'static, ()>>,
    pub(crate) stored: Shared<BoxFuture<'static, Option<u64>>>,
    /// Has a second copy sent, if the first is on its way.
    pub(crate) resend: Arc<Notify>,
    pub(crate) chunks: Arc<[Weak<Spilled>]>,
}

impl Upload {
    /// The pack's size, if it is stored and nothing refers to any of its chunks any more.
    pub(crate) fn unused_bytes(&self) -> Option<u64> {
        let is_unused = self.chunks.iter().all(|chunk| chunk.strong_count() == 0);
        is_unused.then(|| self.stored.clone().now_or_never())??
    }
}

/// What the staged writes of all files hold.
#[derive(Default)]
pub(crate) struct MemoryUse {
    pub(crate) bytes: AtomicUsize,
    pub(crate) stretches: AtomicUsize,
    /// Spilled bytes that are in memory, and whose uploads have yet to start.
    pub(crate) waiting_bytes: AtomicUsize,
}

/// One file's part of the total in memory.
pub(crate) struct MemoryShare {
    pub(crate) total: Arc<MemoryUse>,
    pub(crate) bytes: usize,
    pub(crate) stretches: usize,
}

impl Spilled {
    pub(crate) fn bytes(&self) -> SpilledBytes {
        self.bytes.lock().clone()
    }

    /// Its content, before its pack has been built.
    pub(crate) fn raw(&self) -> Result<Bytes> {
        match self.bytes() {
            SpilledBytes::Raw(raw) => Ok(raw),
            SpilledBytes::Parked(parked) => parked.read(),
            _ => unreachable!("a chunk goes into one pack"),
        }
    }

    /// Moves its content to `parking`, if there is one with room. Returns how many bytes are left in memory.
    pub(crate) fn park(&self, parking: Option<&Arc<Parking>>) -> usize {
        let SpilledBytes::Raw(raw) = self.bytes() else { return 0 };
        let Some(parked) = parking.and_then(|it| it.park(&raw)) else { return raw.len() };
        *self.bytes.lock() = SpilledBytes::Parked(Arc::new(parked));
        0
    }

    pub(crate) fn place(&self) -> Result<Place> {
        match self.bytes() {
            SpilledBytes::Encoded(ChunkSource::Stored(place)) => Ok(place),
            _ => Err(Io(Cause::Incomplete)),
        }
    }
}

impl Drop for MemoryShare {
    fn drop(&mut self) {
        self.total.bytes.fetch_sub(self.bytes, Ordering::Relaxed);
        self.total.stretches.fetch_sub(self.stretches, Ordering::Relaxed);
    }
}
