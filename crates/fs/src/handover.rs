//! Giving up the tokens that other mounts are waiting for.
//!
//! That takes an ordinary commit, between two `write()` calls. The durations here only trade the waiting mount's
//! time against the holder's convenience (`journal/write-token.md`).

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use tarn_coordination::{Right, Timing, Token};
use tarn_format::Ino;
use tokio::time::sleep;

use crate::commit::Commits;
use crate::context::Context;
use crate::open::OpenFile;

/// How long a rewrite may go on, so that no mount sees it half done.
const GRACE: Duration = Duration::from_secs(1);
/// How long any other writer may. Two that changed places at every write would both crawl.
const TURN: Duration = Duration::from_millis(100);
/// A writer that has staged nothing for this long has ended its turn.
const LULL: Duration = Duration::from_millis(10);
const POLL: Duration = Duration::from_millis(2);
/// A holder whose commit has come no nearer for this long gives the token up without one.
const PATIENCE: Duration = Duration::from_secs(5);
/// So does one that is merely slow, before the waiting call would fail.
const DEADLINE: Duration = Timing::LEASE;

/// Runs a commit of a file at a moment when no `write()` call on it is half-way through.
pub type BetweenCalls =
    Box<dyn for<'a> Fn(Ino, BoxFuture<'a, ()>) -> BoxFuture<'a, ()> + Send + Sync>;

pub(crate) struct Handovers {
    pub(crate) context: Arc<Context>,
    pub(crate) commits: Arc<Commits>,
    /// Without it, each write is a whole call.
    pub(crate) between_calls: OnceLock<BetweenCalls>,
}

impl Handovers {
    /// Answers every recall from now on. A file that cannot be committed holds up no other.
    pub(crate) fn serve(self: Arc<Self>) -> impl Future<Output = ()> {
        let mut recalled = self.context.mount.recalled_tokens();
        async move {
            let recalled = stream::poll_fn(|context| recalled.poll_recv(context));
            recalled.for_each_concurrent(None, |token| self.hand_over(token)).await
        }
    }

    /// The token is given up as this returns, if not before.
    async fn hand_over(&self, token: Token) {
        let Some(file) = self.context.open.file(token.ino()) else { return };
        let (host, began) = (&self.context.host, self.context.host.now());
        while token.is_held() && host.now() - began < self.time_allowed(&file, token.right()) {
            sleep(POLL).await;
        }
        if token.right() == Right::Privacy || !token.is_held() {
            return;
        }
        let commit = self.commit(&file, &token).boxed();
        let mut commit = match self.between_calls.get() {
            Some(between_calls) => between_calls(file.ino, commit),
            None => commit,
        };
        tokio::select! {
            biased;
            () = &mut commit => return,
            () = outlast_progress(&file) => token.give_up(),
        }
        tracing::warn!("inode {} cannot be committed in time, and has lost its token", file.ino);
        commit.await
    }

    /// How long after its recall the holder may keep a token, going by what it is doing now.
    fn time_allowed(&self, file: &OpenFile, right: Right) -> Duration {
        let (host, is_busy) = (&self.context.host, file.turn.try_lock().is_err());
        if right == Right::Privacy {
            // The close that follows an `fstat` is about to arrive, or its commit is under way.
            let shown_at = file.staged.lock().times_fixed_at();
            let is_closing = shown_at.is_some_and(|at| is_busy || host.now() - at < TURN);
            return if is_closing { GRACE } else { Duration::ZERO };
        }
        let written = file.staged.lock().written_at();
        let is_recent = |at| host.wall_clock_ns().abs_diff(at) < LULL.as_nanos();
        if right == Right::Change && file.is_being_rewritten() {
            GRACE
        } else if is_busy || written.is_some_and(is_recent) {
            TURN
        } else {
            Duration::ZERO
        }
    }

    async fn commit(&self, file: &OpenFile, token: &Token) {
        let _turn = file.turn.lock().await;
        // Once the token has gone there is no reason to commit, nor to hold up the file's writes.
        let gone = async {
            while token.is_held() {
                sleep(TURN).await;
            }
        };
        let uploaded = tokio::select! {
            biased;
            () = gone => return,
            uploaded = self.commits.upload(file) => uploaded,
        };
        *file.rewriter.lock() = None;
        if uploaded.is_ok() && token.is_held() {
            // After a failure the writes are still staged or recorded as lost, and their close reports it.
            let _ = self.commits.commit_in_turn(file).await;
        }
        file.staged.lock().token = None;
    }
}

/// Returns once the file's commit has stopped coming nearer. Until then a long call or a large commit is only taking its time.
async fn outlast_progress(file: &OpenFile) {
    let progress = || (file.staged.lock().uploads.len(), file.progress.load(Ordering::Relaxed));
    let (mut last, mut waited, mut stalled) = (progress(), Duration::ZERO, Duration::ZERO);
    // Steps are counted and not time, so that a pause of the daemon is not taken for a failure to commit.
    while stalled < PATIENCE && waited < DEADLINE {
        sleep(TURN).await;
        let is_stalled = std::mem::replace(&mut last, progress()) == last;
        (waited, stalled) =
            (waited + TURN, if is_stalled { stalled + TURN } else { Duration::ZERO });
    }
}
