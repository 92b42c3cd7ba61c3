//! Keeps a mapping from undoing a direct write.
//!
//! Such a write goes around the kernel's pages. A mapping can fetch one just before the write
//! arrives, store to another part of it, and send it back whole with the old bytes. So until the
//! pages from before the write are gone, its bytes are laid over all that come back.

use bytes::Bytes;
use tokio::sync::{Mutex, MutexGuard};

/// A file's direct write, while it is under way. The kernel sends one at a time.
#[derive(Default)]
pub(crate) struct Bypass(Mutex<Option<(u64, Bytes)>>);

/// Hold it while writing, so that a direct write and a mapping's cannot cross.
pub(crate) type Turn<'a> = MutexGuard<'a, Option<(u64, Bytes)>>;

impl Bypass {
    pub(crate) async fn begin(&self, offset: u64, bytes: Bytes) -> Turn<'_> {
        let mut turn = self.0.lock().await;
        *turn = Some((offset, bytes));
        turn
    }

    pub(crate) async fn end(&self) {
        *self.0.lock().await = None;
    }

    /// What to write in place of a mapping's `pages`, which begin at `start`.
    pub(crate) async fn correct(&self, start: u64, pages: Bytes) -> (Bytes, Turn<'_>) {
        let turn = self.0.lock().await;
        let Some((offset, bytes)) = &*turn else { return (pages, turn) };
        let mut corrected = pages.to_vec();
        let old = corrected.iter_mut().skip(offset.saturating_sub(start) as usize);
        let new = bytes.iter().skip(start.saturating_sub(*offset) as usize);
        old.zip(new).for_each(|(old, new)| *old = *new);
        (corrected.into(), turn)
    }
}
