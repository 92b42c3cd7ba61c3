//! Following every mount's changes.
//!
//! The steward already tells every mount of every durable batch, once and in causal order. So a
//! feed takes no lease, makes no request, and costs the other mounts nothing.

use std::sync::{Arc, Weak};

use tarn_chunks::ReadError;
use tarn_format::{Batch, WriterId};
use tarn_index::Merge;
use tarn_store::StoreError;
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::listeners::Tap;
use super::shared::{Mount, Shared};
use super::state::State;
use super::withheld::Mark;

/// Durable batches, with none left out. It ends rather than skip one.
pub struct Feed {
    batches: mpsc::UnboundedReceiver<(Arc<Batch>, OwnedSemaphorePermit)>,
    /// This mount's id, which cannot change while the feed lasts. A dormant mount has yet to be given it.
    writer: Option<WriterId>,
    shared: Weak<Shared>,
}

impl Mount {
    /// Every key as this mount now believes it to be, and the batches that become durable from
    /// now on. The first few of those may already be part of what it believes.
    pub async fn follow(&self) -> Result<(Merge, Feed), ReadError> {
        self.glance().await;
        self.follow_after(|_| None).await
    }

    /// The same for a reader that tells outsiders of the keys, and so waits until none is withheld. It wakes a dormant mount.
    pub async fn follow_openly(&self) -> Result<(Merge, Feed), ReadError> {
        self.wake()
            .await
            .map_err(|why| ReadError::Store(StoreError::Unavailable(why.to_string())))?;
        self.follow_after(|state| state.writer.as_ref()?.outbox.pending_mark()).await
    }

    async fn follow_after(
        &self,
        find: fn(&State) -> Option<Mark>,
    ) -> Result<(Merge, Feed), ReadError> {
        let (mut feed, runs, changes, mark) = self.shared.with_state(|state| {
            let mark = find(state);
            (self.tap(state), state.view.index.runs(), state.view.uncheckpointed(), mark)
        });
        if let Some(mark) = mark
            && self.await_mark(mark).await.is_err()
        {
            // The feed ends, as it does when the link is lost.
            feed.batches = mpsc::unbounded_channel().1;
        }
        Ok((Merge::open(&self.shared.reader, &runs, changes).await?, feed))
    }

    /// The batches that become durable from now on.
    pub fn feed(&self) -> Feed {
        self.shared.with_state(|state| self.tap(state))
    }

    fn tap(&self, state: &mut State) -> Feed {
        let (sender, batches) = mpsc::unbounded_channel();
        state.taps.retain(Tap::is_open);
        state.taps.push(Tap::new(sender));
        self.shared.progress.notify_waiters();
        Feed { batches, writer: state.writer_id(), shared: Arc::downgrade(&self.shared) }
    }
}

impl Feed {
    /// The next batch; `None` if some were missed, through slowness or a change of link.
    pub async fn next(&mut self) -> Option<Arc<Batch>> {
        let (batch, _) = self.batches.recv().await?;
        self.writer = self.writer.or_else(|| self.shared.upgrade()?.state.read().writer_id());
        Some(batch)
    }

    /// Whether this mount made `batch`.
    pub fn is_own(&self, batch: &Batch) -> bool {
        self.writer == Some(batch.id.writer)
    }
}
