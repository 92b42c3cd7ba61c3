//! Following every mount's changes.
//!
//! The steward already tells every mount of every durable batch, once and in causal order. So a
//! feed takes no lease, makes no request, and costs the other mounts nothing.

use std::sync::Arc;

use tarn_chunks::ReadError;
use tarn_format::Batch;
use tarn_index::Merge;
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::Mount;
use super::listeners::Tap;

/// Durable batches, with none left out. It ends rather than skip one.
pub struct Feed(mpsc::UnboundedReceiver<(Arc<Batch>, OwnedSemaphorePermit)>);

impl Mount {
    /// Every key as this mount now believes it to be, and the batches that become durable from
    /// now on. The first few of those may already be part of what it believes.
    pub async fn follow(&self) -> Result<(Merge, Feed), ReadError> {
        let (batches, feed) = mpsc::unbounded_channel();
        let (runs, changes) = self.shared.with_state(|state| {
            state.taps.retain(Tap::is_open);
            state.taps.push(Tap::new(batches));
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
