//! Asking a lock's holder whether it is already giving that lock up.
//!
//! The kernel ends a `flock` with a request that nobody waits for. So its program can be gone, and known to
//! be, before its mount has heard. A mount that is about to refuse a lock first has the holder's mount
//! catch up with its kernel. If that frees the lock, the asker has lost its lease on it by the time of the answer.

use std::sync::Arc;

use futures::FutureExt;
use tarn_format::{Ino, WriterId};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::shared::{FinishReleases, Mount, Shared};
use crate::message::ToSteward;
use crate::timing::{OPERATION_DEADLINE, RESPITE};

impl Mount {
    /// Says how this mount answers [`Self::await_releases`]. Call it at most once.
    pub fn finish_releases_with(&self, finish: FinishReleases) {
        let _ = self.shared.finish_releases.set(finish);
    }

    /// Waits until `holder` has given up the locks on `ino` whose files have been closed. The caller has
    /// asked not to block, so another mount, which may be stalled, is not waited for long. Returns whether it answered.
    pub async fn await_releases(&self, holder: WriterId, ino: Ino) -> bool {
        let answer = self.shared.with_state(|state| {
            if state.writer_id() == Some(holder) {
                return None;
            }
            let (answered, answer) = oneshot::channel();
            state.requests_made += 1;
            let question = state.requests_made;
            state.release_questions.retain(|_, answered| !answered.is_closed());
            state.release_questions.insert(question, answered);
            state.send(&ToSteward::FinishReleases { holder, ino, question });
            Some(answer)
        });
        let Some(answer) = answer else {
            self.shared.finish_own_releases(ino).await;
            return true;
        };
        timeout(RESPITE, answer).await.is_ok()
    }
}

impl Shared {
    pub(super) fn answer_for_releases(self: &Arc<Self>, asker: WriterId, ino: Ino, question: u64) {
        let shared = self.clone();
        let answer = async move {
            shared.finish_own_releases(ino).await;
            shared.with_state(|state| state.send(&ToSteward::ReleasesFinished { asker, question }));
        };
        self.setup.host.spawn(answer.boxed());
    }

    async fn finish_own_releases(&self, ino: Ino) {
        if let Some(finish) = self.finish_releases.get() {
            let _ = timeout(OPERATION_DEADLINE, finish(ino)).await;
        }
    }
}
