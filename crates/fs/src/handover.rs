//! Giving up the tokens that other mounts are waiting for.
//!
//! That takes an ordinary commit, between two `write()` calls. The durations here only trade the waiting mount's
//! time against the holder's convenience (`journal/write-token.md`).

use std::pin::pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use tarn_coordination::{Right, Timing, Token};
use tarn_format::Ino;
use tarn_host::Moment;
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
/// Before that it sends its packs again, since the store would take longer than that over one lost reply.
const RESEND_AFTER: Duration = Duration::from_secs(2);
/// One that is merely slow gives it up too, before the waiting call would fail.
const DEADLINE: Duration = Timing::LEASE;

/// Runs a commit of a file at a moment when no `write()` call on it is half-way through.
pub type BetweenCalls =
    Box<dyn for<'a> Fn(Ino, BoxFuture<'a, ()>) -> BoxFuture<'a, ()> + Send + Sync>;

/// Ends once the stores that mappings have made to a file are staged, or recorded as lost. Gives false if it cannot.
pub type WriteBack = Box<dyn Fn(Ino) -> BoxFuture<'static, bool> + Send + Sync>;

pub(crate) struct Handovers {
    pub(crate) context: Arc<Context>,
    pub(crate) commits: Arc<Commits>,
    /// Without it, each write is a whole call.
    pub(crate) between_calls: OnceLock<BetweenCalls>,
    pub(crate) write_back: OnceLock<WriteBack>,
}

impl Handovers {
    /// Answers every recall from now on. A file that cannot be committed holds up no other.
    pub(crate) fn serve(self: Arc<Self>) -> impl Future<Output = ()> {
        let mut recalled = self.context.mount.recalled_tokens();
        let weak = Arc::downgrade(&self);
        self.context.mount.save_with(Box::new(move |ino| match weak.upgrade() {
            Some(this) => async move { this.save(ino).await }.boxed(),
            None => std::future::ready(false).boxed(),
        }));
        async move {
            let recalled = stream::poll_fn(|context| recalled.poll_recv(context));
            recalled.for_each_concurrent(None, |token| self.hand_over(token)).await
        }
    }

    /// Returns whether nothing is left that could yet be saved, and the file's marks show what is lost.
    async fn save(&self, ino: Ino) -> bool {
        // The question may be about a directory.
        if self.context.open.has_kept() && self.context.await_kept_writes(&[ino]).await.is_err() {
            return false;
        }
        let is_saved = self.commit_rest(ino).await;
        self.context.update_marks(ino).await.is_ok() && is_saved
    }

    /// Commits what no recall has reached. A rewrite has as long to finish as at a recall.
    async fn commit_rest(&self, ino: Ino) -> bool {
        let Some(file) = self.context.open.file(ino) else { return true };
        if let Some(write_back) = self.write_back.get()
            && !write_back(ino).await
        {
            return false;
        }
        // What is staged after the next commit has been written since the question, and is not asked for.
        let (began, round) = (self.context.host.now(), file.round.load(Ordering::Relaxed));
        let is_due =
            || file.round.load(Ordering::Relaxed) == round && self.commits.may_yet_commit(ino);
        while is_due() {
            if self.may_rewrite_go_on(&file, began) {
                sleep(POLL).await;
                continue;
            }
            let (mut is_saved, mut is_put_off) = (false, false);
            let commit = async {
                let _turn = file.turn.lock().await;
                is_put_off = !is_due() || self.may_rewrite_go_on(&file, began);
                is_saved = !is_put_off && self.commits.commit_in_turn(&file).await.is_ok();
            };
            self.between_calls(ino, commit.boxed()).await;
            if !is_put_off {
                return is_saved || !is_due();
            }
        }
        true
    }

    /// Whether the file is being rewritten, and another mount that has waited for it since `began` must wait on.
    fn may_rewrite_go_on(&self, file: &OpenFile, began: Moment) -> bool {
        file.is_being_rewritten() && self.context.host.now() - began < GRACE
    }

    async fn between_calls(&self, ino: Ino, commit: BoxFuture<'_, ()>) {
        match self.between_calls.get() {
            Some(between_calls) => between_calls(ino, commit).await,
            None => commit.await,
        }
    }

    /// The token is given up as this returns, if not before.
    async fn hand_over(&self, token: Token) {
        let Some(file) = self.context.open.file(token.ino()) else { return };
        let began = self.context.host.now();
        self.let_holder_go_on(&file, &token, began).await;
        if token.right() == Right::Privacy || !token.is_held() {
            return;
        }
        let mut commit = pin!(self.commit_after_outage(&file, &token, began));
        tokio::select! {
            biased;
            () = &mut commit => return,
            () = self.outlast_progress(&file) => token.give_up(),
        }
        tracing::warn!("inode {} cannot be committed in time, and has lost its token", file.ino);
        commit.await
    }

    async fn let_holder_go_on(&self, file: &OpenFile, token: &Token, began: Moment) {
        let host = &self.context.host;
        while token.is_held() && host.now() - began < self.time_allowed(file, token.right(), began)
        {
            sleep(POLL).await;
        }
    }

    /// How long after its recall, which came at `began`, the holder may keep a token, going by what it is doing now.
    fn time_allowed(&self, file: &OpenFile, right: Right, began: Moment) -> Duration {
        let (host, is_busy) = (&self.context.host, file.turn.try_lock().is_err());
        if right == Right::Privacy {
            // The close that follows an `fstat` is about to arrive, or its commit is under way.
            let shown_at = file.staged.lock().times_fixed_at().filter(|at| *at <= began);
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

    /// An outage stops the waiting mount too, so the token is kept through it. The file's own writes go on meanwhile.
    async fn commit_after_outage(&self, file: &OpenFile, token: &Token, began: Moment) {
        while while_held(token, self.context.mount.outlast_outage()).await.is_some() {
            self.between_calls(file.ino, self.commit(file, token, began).boxed()).await;
            self.let_holder_go_on(file, token, began).await;
        }
    }

    /// Gives the token up, unless an outage has failed the commit, or the call that had the turn has begun a rewrite.
    async fn commit(&self, file: &OpenFile, token: &Token, began: Moment) {
        let _turn = file.turn.lock().await;
        if token.right() == Right::Change && self.may_rewrite_go_on(file, began) {
            return;
        }
        // Once the token has gone there is no reason to commit, nor to hold up the file's writes.
        let Some(uploaded) = while_held(token, self.commits.upload(file)).await else { return };
        let mut outcome = uploaded.map(drop);
        if outcome.is_ok() && token.is_held() {
            *file.rewriter.lock() = None;
            outcome = self.commits.commit_in_turn(file).await;
        }
        // After a failure the writes are still staged or recorded as lost, and their close reports it.
        if outcome.is_ok() || !self.context.mount.is_out_of_reach() {
            token.give_up();
        }
    }

    /// Returns once the file's commit has stopped coming nearer, for a reason of this mount's own. A long call or
    /// a large file is only taking its time, and whatever else has the file's turn waits for the steward, as the other mount would.
    async fn outlast_progress(&self, file: &OpenFile) {
        let uploads = || {
            let uploads = &file.staged.lock().uploads;
            (
                uploads.len(),
                uploads.iter().filter(|it| it.stored.clone().now_or_never().is_none()).count(),
            )
        };
        let (mut last, mut waited, mut stalled) = (uploads(), Duration::ZERO, Duration::ZERO);
        // Steps are counted and not time, so that a pause of the daemon is not taken for a failure to commit.
        while stalled < PATIENCE && waited < DEADLINE {
            self.context.mount.keep_read_lease();
            let written_at = file.staged.lock().written_at();
            sleep(TURN).await;
            let (mount, has_moved) =
                (&self.context.mount, std::mem::replace(&mut last, uploads()) != last);
            let awaits_store = last.1 > 0 || mount.is_out_of_reach();
            // A call whose pieces keep coming is only slow, as when its buffer maps a cold file.
            let awaits_call =
                file.turn.try_lock().is_ok() && file.staged.lock().written_at() == written_at;
            let is_working = !mount.read_lease_left().is_zero();
            let is_stalled = is_working && !has_moved && (awaits_store || awaits_call);
            stalled = if is_stalled { stalled + TURN } else { Duration::ZERO };
            if stalled == RESEND_AFTER {
                file.staged.lock().uploads.iter().for_each(|it| it.resend.notify_waiters());
            }
            waited += if is_working { TURN } else { Duration::ZERO };
        }
    }
}

/// Drops `work` if the token goes first.
async fn while_held<T>(token: &Token, work: impl Future<Output = T>) -> Option<T> {
    let gone = async {
        while token.is_held() {
            sleep(TURN).await;
        }
    };
    tokio::select! {
        biased;
        () = gone => None,
        outcome = work => Some(outcome),
    }
}
