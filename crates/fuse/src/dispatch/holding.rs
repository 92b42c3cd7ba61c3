//! Holding changes back, so that the daemon can end at a moment when that loses nothing.
//!
//! The kernel sends an heir every request that has had no reply. Most can simply be carried out again, so only the others
//! must not be under way, and nothing may be staged. Most reads go on meanwhile.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_fs::Unsaved;
use tarn_linux::request::RawRequest;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Dispatcher;
use super::heading::Heading;
use super::request::{Op, Request};
use super::table::{Effect, Gives};
use crate::crowds::AT_ONCE_MAX;
use crate::files::between_calls;
use crate::kernel_cache::KernelCache;
use crate::timing::{
    CHECKPOINT_HOLD_MAX, DRAIN_PATIENCE, DRAIN_REST, HOLD_MAX, LOOK_INTERVAL, QUIETING_MAX,
    READ_CALL_PATIENCE, SAVE_PATIENCE,
};

/// After so many attempts, an unfinished save no longer makes the daemon try again. It holds changes back for longer instead.
const COURTEOUS_ATTEMPTS: usize = 2;

#[derive(Default)]
pub(super) struct Holding {
    /// Spares every change the lock.
    is_on: AtomicBool,
    held: Mutex<Option<Held>>,
}

struct Held {
    passage: Passage,
    requests: Vec<Vec<u8>>,
}

/// Which changes go ahead all the same. Each lets fewer pass than the last.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Passage {
    /// Those to a file whose save is unfinished, too, and the reads that it may be copied from.
    Saves,
    /// The rest of a `write` or a `read`, and the write-backs and lookups which the changes under way may be waiting for.
    Sequels,
    Nothing,
}

/// While this lasts no change is under way, no write is staged, and the mount answers nothing.
/// Dropping it lets the daemon go on.
pub struct Drained(Arc<Dispatcher>);

impl Holding {
    /// Calls `action`, unless changes are being held back.
    pub(super) fn unless_on(&self, action: impl FnOnce()) {
        let held = self.held.lock();
        held.is_none().then(action);
    }
}

impl Dispatcher {
    /// Whether `request` counts as a change, since an heir could not simply carry it out again.
    pub(super) fn must_be_drained(&self, request: &Request<'_>, heading: &Heading) -> bool {
        heading.effect.is_unrepeatable()
            || heading.effect == Effect::WritesBack
            // Its node would count a reply that the kernel never had, and so would never be forgotten.
            || heading.gives == Gives::Node
            || matches!(request.op, Op::Read(read) if self.adapter.reads.must_be_drained(heading.thread, read.offset, read.size))
    }

    /// Returns whether it has kept `request`, which must have been counted as being under way, for later.
    pub(super) fn holds_back(&self, request: &Request<'_>, heading: &Heading) -> bool {
        if !self.holding.is_on.load(SeqCst) {
            return false;
        }
        let mut held = self.holding.held.lock();
        let held = held.as_mut().filter(|held| !self.may_pass(request, heading, held.passage));
        held.map(|held| held.requests.push(request.raw.to_bytes())).is_some()
    }

    fn may_pass(&self, request: &Request<'_>, heading: &Heading, passage: Passage) -> bool {
        let KernelCache { filesystem, files, .. } = &*self.adapter.cache;
        let written = heading.written_file().map(|node| Ino(node.0));
        let changed =
            written.or((heading.effect == Effect::SetsAttributes).then_some(Ino(heading.node.0)));
        let is_sequel = || match request.op {
            Op::Read(read) => self.adapter.reads.calls.is_continued_by(heading.thread, read.offset),
            _ => {
                written.and_then(|ino| files.write_calls(ino)).is_some_and(|it| it.awaits_sequel())
            }
        };
        let is_save = || {
            changed
                .and_then(|ino| filesystem.succession.unsaved_of(ino))
                .is_some_and(|it| is_unfinished(&self.adapter.cache, it))
        };
        passage != Passage::Nothing
            && (matches!(heading.effect, Effect::WritesBack | Effect::FindsName)
                || is_sequel()
                || passage == Passage::Saves && (is_save() || matches!(request.op, Op::Read(_))))
    }

    /// Fails, and leaves the daemon at work, unless that takes only a short pause.
    pub(crate) async fn drain(self: &Arc<Self>) -> io::Result<Drained> {
        let began = Instant::now();
        let attempts = async {
            for attempt in 0.. {
                while self.adapter.namespace.has_guard() {
                    sleep(DRAIN_REST).await;
                }
                self.adapter.reads.calls.leave_to_heir(began.elapsed() >= READ_CALL_PATIENCE);
                self.commit_ahead().await;
                if let Some(drained) = self.try_to_drain(attempt < COURTEOUS_ATTEMPTS).await {
                    return drained;
                }
                tracing::debug!("changes were still under way, so the daemon goes on for now");
                sleep(DRAIN_REST).await;
            }
            unreachable!("the attempts have no end");
        };
        let drained = timeout(DRAIN_PATIENCE, attempts).await;
        self.adapter.reads.calls.leave_to_heir(false);
        let refusal = match self.adapter.namespace.has_guard() {
            true => {
                "a directory that another mount has moved is open by its old path and its new one"
            }
            false => {
                "the calls that are under way could not be finished and saved in a short pause"
            }
        };
        drained.map_err(|_| io::Error::new(io::ErrorKind::ResourceBusy, refusal))
    }

    /// Leaves less to do in the pause. As when another mount wants its token, a save first gets time to end.
    async fn commit_ahead(&self) {
        let cache = &self.adapter.cache;
        let unsaved = || cache.filesystem.succession.unsaved().into_iter();
        let unfinished = || BTreeSet::from_iter(unsaved().filter(|it| is_unfinished(cache, *it)));
        let saves = unfinished();
        until(Instant::now() + SAVE_PATIENCE, || unfinished().is_disjoint(&saves)).await;
        let due = unsaved().filter(|it| !it.is_rewrite || saves.contains(it));
        let commit = async |cache: Arc<KernelCache>, file: Unsaved| {
            let commit = async {
                // Another save may have begun while this waited for its turn.
                if cache.filesystem.succession.unsaved_of(file.ino) == Some(file)
                    && !is_just_opened(&cache, file)
                {
                    _ = cache.filesystem.commits.commit_inode(file.ino).await;
                }
            };
            between_calls(&cache, file.ino, commit).await;
        };
        run_commits(due.map(|file| commit(cache.clone(), file)).collect()).await;
        let _ = cache.filesystem.succession.clear_fast_log().await;
    }

    /// A change that is held has its kernel locks, which one that is under way may need. Only giving up ends that.
    async fn try_to_drain(self: &Arc<Self>, is_courteous: bool) -> Option<Drained> {
        let (cache, began) = (&self.adapter.cache, Instant::now());
        let unsaved = || cache.filesystem.succession.unsaved();
        *self.holding.held.lock() = Some(Held { passage: Passage::Saves, requests: Vec::new() });
        self.holding.is_on.store(true, SeqCst);
        let drained = Drained(self.clone());

        let is_quiet = || {
            !self.channel.has_changes_under_way()
                && !cache.files.await_any_sequel()
                && !self.adapter.reads.calls.await_any_sequel()
        };
        let has_no_save = || is_quiet() && !unsaved().iter().any(|it| is_unfinished(cache, *it));
        let has_no_new_save = || !unsaved().iter().any(|it| is_just_opened(cache, *it));
        let mut deadline = began + HOLD_MAX;
        if !until(began + QUIETING_MAX, has_no_save).await {
            if is_courteous {
                return None;
            }
            // Opens are held back, so each descriptor is closed or has had its time by then.
            let waiting_since = Instant::now();
            until(began + SAVE_PATIENCE, has_no_new_save).await;
            deadline += waiting_since.elapsed();
        }
        for passage in [Passage::Sequels, Passage::Nothing] {
            self.holding.held.lock().as_mut()?.passage = passage;
            until(deadline, is_quiet).await.then_some(())?;
        }
        has_no_new_save().then_some(())?;
        let commit = async |cache: Arc<KernelCache>, Unsaved { ino, .. }| {
            _ = cache.filesystem.commits.commit_inode(ino).await;
        };
        let commits = unsaved().into_iter().map(|file| commit(cache.clone(), file)).collect();
        timeout_at(deadline, run_commits(commits)).await.ok()?;
        unsaved().is_empty().then_some(())?;
        timeout(CHECKPOINT_HOLD_MAX, cache.filesystem.succession.clear_fast_log())
            .await
            .ok()?
            .ok()?;
        cache.filesystem.succession.bequeath();
        self.predecessor.record_this_daemon(true);
        (self.channel.shut() && !self.adapter.namespace.has_guard()).then_some(drained)
    }
}

impl Drop for Drained {
    fn drop(&mut self) {
        let Self(dispatcher) = self;
        dispatcher.predecessor.record_this_daemon(false);
        dispatcher.channel.reopen();
        dispatcher.holding.is_on.store(false, SeqCst);
        let held = dispatcher.holding.held.lock().take();
        for bytes in held.into_iter().flat_map(|held| held.requests) {
            let request = RawRequest::parse(&bytes).expect("it has been parsed before");
            if let Some(answer) = dispatcher.dispatch(request) {
                dispatcher.channel.answer_late(answer);
            }
        }
    }
}

/// They are tasks, since a commit must run to its end. None starts once this has been dropped.
async fn run_commits(commits: Vec<impl Future<Output = ()> + Send + 'static>) {
    stream::iter(commits).map(tokio::spawn).buffer_unordered(AT_ONCE_MAX).count().await;
}

/// Whether a commit now might show other mounts half of what a program is about to finish.
fn is_unfinished(cache: &KernelCache, file: Unsaved) -> bool {
    file.is_rewrite || is_just_opened(cache, file)
}

/// A save need not begin by emptying its file. It may write over the old bytes, and cut off their rest last.
fn is_just_opened(cache: &KernelCache, file: Unsaved) -> bool {
    cache.filesystem.succession.has_writer_younger_than(file.ino, SAVE_PATIENCE)
}

/// Returns false if `deadline` comes first.
async fn until(deadline: Instant, is_over: impl Fn() -> bool) -> bool {
    while !is_over() {
        if Instant::now() >= deadline {
            return false;
        }
        sleep(LOOK_INTERVAL).await;
    }
    true
}
