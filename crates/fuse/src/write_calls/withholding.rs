//! Filling pages without an unfinished call's bytes, since stores over those could not outlast its being taken back.
//!
//! Such pages are out of date once the call has ended, so they are dropped before it returns.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use tarn_linux::threads::Thread;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::piece::{Piece, Sequel};
use super::{Proof, WriteCalls};
use crate::timing::{CALL_PATIENCE, LOOK_INTERVAL};

/// What a file's pages may lack.
#[derive(Default)]
pub(super) struct Withheld {
    /// Whether the last piece went through the kernel's pages, and so may hold one that would have to be dropped.
    pub(super) is_paged: bool,
    /// From the first such page to the last.
    span: Option<Range<u64>>,
    additions: u64,
}

impl WriteCalls {
    /// Call this before reading the bytes for `pages`, in case a call that they would lack has returned without a word.
    ///
    /// Waiting for the file's lock would not do, since its next holder may be waiting for these pages.
    pub(crate) async fn before_filling(&self, pages: Range<u64>) {
        if !self.may_lack(&pages) {
            return;
        }
        let writes = &self.oversight.filesystem.writes;
        let await_watcher = async {
            while !writes.stop_withholding(self.ino).await {
                sleep(LOOK_INTERVAL).await;
            }
        };
        let ask_writer = async {
            // The turn keeps the writer's next call from being taken for this one.
            let mut turn = self.progress.lock().await;
            if let Some(Piece { writer, sequel: Sequel::More(call), .. }) = turn.last_piece()
                && call.has_returned(&self.oversight, writer.thread).await
            {
                turn.conclude(&self.oversight, Proof::Thread(writer.thread)).await;
            }
            drop(turn);
            writes.stop_withholding(self.ino).await;
        };
        Box::pin(async {
            tokio::select! { biased; () = await_watcher => {}, () = ask_writer => {} }
        })
        .await;
    }

    fn may_lack(&self, bytes: &Range<u64>) -> bool {
        let is_among = |span: &Range<u64>| span.start < bytes.end && bytes.start < span.end;
        self.withheld.lock().span.as_ref().is_some_and(is_among)
    }

    /// Call this after reading the bytes for `pages`, which a mapping could store to. Returns whether they must be read again.
    pub(crate) async fn withhold_from(
        self: &Arc<Self>,
        pages: Range<u64>,
        has_waited: &mut bool,
    ) -> bool {
        let writes = &self.oversight.filesystem.writes;
        if self.withheld.lock().is_paged || !writes.would_withhold(self.ino, &pages) {
            return false;
        }
        // The call may end in a moment, or have met a bad address and returned already.
        if self.withheld.lock().span.is_none() && !std::mem::replace(has_waited, true) {
            return !matches!(timeout(CALL_PATIENCE, self.watch_for_end()).await, Ok(Ok(false)));
        }
        let is_first = {
            let Withheld { span, additions, .. } = &mut *self.withheld.lock();
            let old = span.clone().unwrap_or(pages.clone());
            *additions += 1;
            span.replace(old.start.min(pages.start)..old.end.max(pages.end)).is_none()
        };
        writes.withhold(self.ino, &pages).await;
        if is_first {
            self.watch_for_end();
        }
        true
    }

    /// Has the pages show what was withheld from them, if its call has ended. Call it before answering any piece.
    pub(crate) async fn show_withheld(&self) {
        let (span, additions) = {
            let withheld = self.withheld.lock();
            (withheld.span.clone(), withheld.additions)
        };
        let Some(span) = span else { return };
        let (filesystem, notifier) = (&self.oversight.filesystem, &self.oversight.notifier);
        let show = async {
            let drop_pages = pin!(notifier.drop_pages_at_once(self.ino.into(), span));
            filesystem.writes.stop_withholding(self.ino).await
                && filesystem.unless_outage_lasts(drop_pages).await.is_ok()
        };
        if Box::pin(show).await {
            let mut withheld = self.withheld.lock();
            if withheld.additions == additions {
                withheld.span = None;
            }
        }
    }

    /// Call this before `reader` reads `bytes`, in case a call that they lack has returned without a word.
    pub(crate) async fn before_reading(&self, reader: Thread, bytes: Range<u64>) {
        if !self.may_lack(&bytes) {
            return;
        }
        let await_watcher = async {
            while self.may_lack(&bytes) {
                sleep(LOOK_INTERVAL).await;
            }
        };
        Box::pin(async {
            self.note_returned(reader).await;
            self.show_withheld().await;
            let _ = timeout(CALL_PATIENCE, await_watcher).await;
        })
        .await;
    }

    /// Has the pages shown for a call that ends with no further piece. The task gives false if it has no way to learn of the end.
    fn watch_for_end(self: &Arc<Self>) -> JoinHandle<bool> {
        let this = self.clone();
        tokio::spawn(async move {
            while this.between_whole_calls().await.is_some() {
                this.show_withheld().await;
                if this.withheld.lock().span.is_none() {
                    return true;
                }
                sleep(CALL_PATIENCE).await;
            }
            false
        })
    }
}
