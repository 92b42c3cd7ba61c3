//! Following every mount's changes.
//!
//! The steward already tells every mount of every durable batch, once and in causal order. So a
//! feed takes no lease, makes no request, and costs the other mounts nothing.

use std::sync::Arc;

use tarn_chunks::ReadError;
use tarn_format::{Batch, DurableBatch};
use tarn_index::Merge;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::Mount;

/// How far a feed's reader may fall behind.
const BACKLOG_BYTES_MAX: usize = 4 << 20;
/// Roughly what a change takes in memory besides its key and value.
const CHANGE_BYTES: usize = 80;

/// Durable batches, with none left out. It ends rather than skip one.
pub struct Feed(mpsc::UnboundedReceiver<(Arc<Batch>, OwnedSemaphorePermit)>);

/// The mount's end of a feed.
pub(super) struct Tap {
    batches: mpsc::UnboundedSender<(Arc<Batch>, OwnedSemaphorePermit)>,
    room: Arc<Semaphore>,
}

impl Mount {
    /// Every key as this mount now believes it to be, and the batches that become durable from
    /// now on. The first few of those may already be part of what it believes.
    pub async fn follow(&self) -> Result<(Merge, Feed), ReadError> {
        let (batches, feed) = mpsc::unbounded_channel();
        let (runs, changes) = self.shared.with_state(|state| {
            state.taps.retain(Tap::is_open);
            state.taps.push(Tap { batches, room: Arc::new(Semaphore::new(BACKLOG_BYTES_MAX)) });
            self.shared.progress.notify_waiters();
            (state.view.index.runs(), state.view.unfolded())
        });
        Ok((Merge::open(&self.shared.reader, &runs, changes).await?, Feed(feed)))
    }
}

impl Feed {
    /// The next batch; `None` if some were missed, through slowness or a change of link.
    pub async fn next(&mut self) -> Option<Arc<Batch>> {
        self.0.recv().await.map(|(batch, _)| batch)
    }
}

impl Tap {
    pub(super) fn is_open(&self) -> bool {
        !self.batches.is_closed()
    }

    /// False if the feed is over.
    pub(super) fn pass(&self, batches: &[DurableBatch]) -> bool {
        batches.iter().all(|DurableBatch { batch, .. }| {
            let bytes = batch.metadata_size() + batch.changes.len() * CHANGE_BYTES;
            let room =
                self.room.clone().try_acquire_many_owned(bytes.min(BACKLOG_BYTES_MAX) as u32);
            room.is_ok_and(|room| self.batches.send((batch.clone(), room)).is_ok())
        })
    }
}
