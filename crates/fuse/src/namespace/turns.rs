//! Letting renames go on to the kernel's locks in an order in which none of them waits there (`journal/renames-in-turn.md`).
//!
//! A rename between directories takes the mount's one lock on renames, and then waits for both directories' locks. Another
//! change may hold one of those until it has its second copy, and every rename then waits for that. So a rename waits at the
//! last step of its paths, with no lock, and those whose directories are free pass it. Only speed rests on this.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::moves::RENAME_LOCK;
use crate::timing::{
    CROWD_MEMORY, LOOK_INTERVAL, NEXT_REQUEST, SLOW_CHANGE, TURN_PATIENCE, TURN_WAIT_MAX,
};

/// Beyond so many, the directories and threads that are not in a change are forgotten.
const KNOWN_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Turns {
    line: Mutex<Line>,
    /// The last thread to have had its turn, which every lookup is compared with.
    last_thread: AtomicU32,
}

#[derive(Default)]
struct Line {
    /// Each lock that a change has taken.
    locks: HashMap<NodeId, Lock>,
    /// The directory in which each thread's rename has found its source.
    sources: HashMap<Thread, NodeId>,
    waiting: VecDeque<Waiter>,
    /// The rename that has yet to send its request, and when it will be taken to have failed.
    turn: Option<(Thread, Instant)>,
    last_turn_at: Option<Instant>,
    slow_change_at: Option<Instant>,
}

struct Waiter {
    thread: Thread,
    directories: [NodeId; 2],
    go: oneshot::Sender<()>,
}

struct Lock {
    /// How many open requests hold it.
    holders: u32,
    /// How many changes have gone on to take it, and have yet to send their requests.
    takers: u32,
    /// Since when those have had nothing in their way.
    open_since: Instant,
}

/// A change's hold on one of the kernel's locks.
pub(crate) struct Hold<'a> {
    turns: &'a Turns,
    lock: NodeId,
    since: Instant,
}

impl Turns {
    pub(super) fn hold(&self, thread: Thread, lock: NodeId) -> Hold<'_> {
        let (since, mut line) = (Instant::now(), self.line.lock());
        line.turn.take_if(|(turn, _)| *turn == thread);
        let Lock { holders, takers, .. } = line.lock(since, lock);
        (*holders, *takers) = (*holders + 1, takers.saturating_sub(1));
        Hold { turns: self, lock, since }
    }

    /// Whether this mount is known to have changed a name in `directory`.
    pub(super) fn has_changed(&self, directory: NodeId) -> bool {
        self.line.lock().locks.contains_key(&directory)
    }

    /// A change is about to lock only `directory`. It needs no turn, since it holds nothing while it waits for that.
    pub(super) fn note_taker(&self, directory: NodeId) {
        let (now, mut line) = (Instant::now(), self.line.lock());
        let lock = line.lock(now, directory);
        if lock.is_free(now) {
            (lock.takers, lock.open_since) = (0, now);
        }
        lock.takers += 1;
    }

    pub(super) fn note_source(&self, thread: Thread, directory: NodeId) {
        let sources = &mut self.line.lock().sources;
        if sources.len() >= KNOWN_MAX {
            sources.clear();
        }
        sources.insert(thread, directory);
    }

    /// A rename that looks a name up has its locks. Nothing tells if it then fails before its request.
    pub(super) fn note_lookup(&self, thread: Thread) {
        if self.last_thread.load(Relaxed) == thread.0
            && let Some((_, ends_at)) = self.line.lock().turn.as_mut().filter(|it| it.0 == thread)
        {
            *ends_at = Instant::now() + NEXT_REQUEST;
        }
    }

    /// Returns once `thread` may go on to rename into `target`, or the line has stood still.
    pub(super) async fn await_turn(&self, thread: Thread, target: NodeId) {
        let arrived = Instant::now();
        let Some(mut turn) = self.line.lock().join(arrived, thread, target) else { return };
        loop {
            // All the waiters together look that often.
            let nap = LOOK_INTERVAL * self.line.lock().waiting.len() as u32;
            if timeout(nap.min(TURN_PATIENCE), &mut turn).await.is_ok() {
                return self.last_thread.store(thread.0, Relaxed);
            }
            let (now, mut line) = (Instant::now(), self.line.lock());
            line.advance(now);
            let moved_at = line.last_turn_at.map_or(arrived, |at| at.max(arrived));
            if now - moved_at > TURN_PATIENCE || now - arrived > TURN_WAIT_MAX {
                return;
            }
        }
    }
}

impl Line {
    /// Nothing if there is no reason to wait.
    fn join(
        &mut self,
        now: Instant,
        thread: Thread,
        target: NodeId,
    ) -> Option<oneshot::Receiver<()>> {
        let source = self.sources.remove(&thread).filter(|source| *source != target)?;
        self.slow_change_at.filter(|at| now - *at < CROWD_MEMORY)?;
        let (go, turn) = oneshot::channel();
        self.waiting.push_back(Waiter { thread, directories: [source, target], go });
        self.advance(now);
        Some(turn)
    }

    fn lock(&mut self, now: Instant, lock: NodeId) -> &mut Lock {
        if self.locks.len() >= KNOWN_MAX {
            self.locks.retain(|_, lock| lock.holders > 0);
        }
        self.locks.entry(lock).or_insert(Lock { holders: 0, takers: 0, open_since: now })
    }

    /// Gives the turn to the first rename that would not have to wait.
    fn advance(&mut self, now: Instant) {
        let is_free = |lock| self.locks.get(&lock).is_none_or(|lock| lock.is_free(now));
        if self.turn.is_some_and(|(_, ends_at)| now < ends_at) || !is_free(RENAME_LOCK) {
            return;
        }
        self.waiting.retain(|waiter| !waiter.go.is_closed());
        let next = self.waiting.iter().position(|it| it.directories.into_iter().all(is_free));
        if let Some(Waiter { thread, go, .. }) = next.and_then(|it| self.waiting.remove(it)) {
            (self.turn, self.last_turn_at) = (Some((thread, now + TURN_PATIENCE / 2)), Some(now));
            _ = go.send(());
        }
    }
}

impl Lock {
    /// Takers that are slow to come are taken to have failed.
    fn is_free(&self, now: Instant) -> bool {
        self.holders == 0 && (self.takers == 0 || now - self.open_since >= NEXT_REQUEST)
    }
}

impl Drop for Hold<'_> {
    fn drop(&mut self) {
        let (now, mut line) = (Instant::now(), self.turns.line.lock());
        let lock = line.lock(now, self.lock);
        (lock.holders, lock.open_since) = (lock.holders - 1, now);
        if now - self.since > SLOW_CHANGE {
            line.slow_change_at = Some(now);
        }
        line.advance(now);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const FREE: [NodeId; 2] = [NodeId(2), NodeId(3)];
    const BUSY: NodeId = NodeId(4);

    /// A line whose clock stands at `now`, and in which a change holds [`BUSY`].
    fn line(now: Instant) -> Line {
        let mut line = Line { slow_change_at: Some(now), ..Line::default() };
        line.lock(now, BUSY).holders = 1;
        line
    }

    fn join(
        line: &mut Line,
        now: Instant,
        thread: u32,
        path: [NodeId; 2],
    ) -> impl FnMut() -> bool + use<> {
        line.sources.insert(Thread(thread), path[0]);
        let mut turn = line.join(now, Thread(thread), path[1]);
        move || turn.as_mut().is_none_or(|turn| turn.try_recv().is_ok())
    }

    #[test]
    fn renames_go_one_at_a_time_and_pass_one_whose_directory_is_locked() {
        let now = Instant::now();
        let mut line = line(now);
        let paths = [[FREE[0], BUSY], FREE, FREE];
        let mut may_go = [0, 1, 2].map(|it| join(&mut line, now, it, paths[it as usize]));
        assert_eq!(may_go.each_mut().map(|it| it()), [false, true, false]);
        line.lock(now, BUSY).holders = 0;
        line.advance(now);
        assert!(!may_go[0](), "the last has yet to send its request");
        line.turn = None;
        line.advance(now);
        assert_eq!([may_go[0](), may_go[2]()], [true, false]);
    }

    #[test]
    fn a_change_that_never_sends_its_request_holds_up_a_rename_only_for_a_while() {
        let now = Instant::now();
        let mut line = line(now);
        line.lock(now, FREE[0]).takers = 1;
        let mut may_go = [0, 1].map(|thread| join(&mut line, now, thread, FREE));
        assert!(!may_go[0]());
        line.advance(now + NEXT_REQUEST);
        assert_eq!(may_go.each_mut().map(|it| it()), [true, false]);
        line.advance(now + NEXT_REQUEST + TURN_PATIENCE);
        assert!(may_go[1]());
    }

    #[test]
    fn no_rename_waits_within_one_directory_or_while_changes_are_quick() {
        let now = Instant::now();
        let mut line = line(now);
        assert!(join(&mut line, now, 0, [BUSY, BUSY])());
        assert!(
            join(&mut line, now + CROWD_MEMORY + Duration::from_millis(1), 1, [FREE[0], BUSY])()
        );
    }
}
