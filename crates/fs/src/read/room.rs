//! Bounding the memory of the reads that are fetching their chunks.
//!
//! A read that has room waits for nothing but the store, so the wait for room can be part of no deadlock.

use tarn_coordination::CallContext;
use tarn_format::CHUNK_BYTES_MAX;
use tarn_host::Allowances;
use tokio::sync::Semaphore;

const BYTES_MAX: usize = 384 << 20;
const USER_BYTES_MAX: usize = 256 << 20;
/// What a fetch costs apart from its bytes.
const FETCH_BYTES: usize = 16 << 10;

/// A read of more fills than this copies each out of its chunk at once, and lets go of the chunk.
pub(super) const CHUNKS_HELD_MAX: usize = 4;

pub(super) struct Room {
    common: Semaphore,
    users: Allowances<Option<u32>>,
}

impl Default for Room {
    fn default() -> Self {
        Self { common: Semaphore::new(BYTES_MAX), users: Allowances::of(USER_BYTES_MAX) }
    }
}

impl Room {
    /// Waits for room to read `length` bytes out of so many `chunks`. It is kept until the result is dropped.
    /// There is less of it by the factor `squeeze`.
    pub(super) async fn take(&self, length: usize, chunks: usize, squeeze: usize) -> impl Send {
        let held = chunks.min(CHUNKS_HELD_MAX);
        let bytes = FETCH_BYTES + length + held * CHUNK_BYTES_MAX;
        let bytes = (bytes * squeeze).min(USER_BYTES_MAX) as u32;
        let user = CallContext::current().user.map(|it| it.id);
        let own = self.users.get(user).acquire_many_owned(bytes).await;
        (own, self.common.acquire_many(bytes).await)
    }
}
