//! Seeing that an upload is still leaving: its connection keeps asking for the next piece.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use object_store::PutPayload;
use tarn_store::Progress;
use tokio::time::timeout;

/// A connection takes in up to 16 pieces before it has sent any.
const PIECE_BYTES: usize = 16 << 10;
const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// Travels with a request, to be told whenever the connection takes a piece of its body.
#[derive(Clone, Debug, Default)]
pub(crate) struct UploadWatch(Arc<AtomicBool>);

impl UploadWatch {
    pub(crate) fn note_piece(&self) {
        self.0.store(true, Relaxed);
    }

    /// Waits for `request`, and reports its progress meanwhile.
    pub(crate) async fn follow<T>(
        &self,
        request: impl Future<Output = T>,
        progress: Progress<'_>,
    ) -> T {
        let mut request = pin!(request);
        // The first pieces only fill buffers, which they would do if the store had gone, too.
        let mut are_buffers_full = false;
        loop {
            if let Ok(outcome) = timeout(LOOK_INTERVAL, &mut request).await {
                return outcome;
            }
            if self.0.swap(false, Relaxed) && std::mem::replace(&mut are_buffers_full, true) {
                progress();
            }
        }
    }
}

pub(crate) fn in_pieces(body: &Bytes) -> PutPayload {
    body.chunks(PIECE_BYTES).map(|piece| body.slice_ref(piece)).collect()
}
