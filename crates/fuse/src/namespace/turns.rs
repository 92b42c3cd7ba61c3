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
    turn: Option<Turn>,
    /// When a turn last ran out before its rename had its locks.
    wasted_at: Option<Instant>,
    last_turn_at: Option<Instant>,
    slow_change_at: Option<Instant>,
}

/// A rename that has been let go, and has yet to send its request. Nothing tells if it fails in the kernel instead.
struct Turn {
    thread: Thread,
    has_locks: bool,
    /// When it was let go, or last came closer to its request.
    moved_at: Instant,
}

struct Waiter {
    thread: Thread,
    directories: [NodeId; 2],
    go: oneshot::Sender<()>,
}

struct Lock {
    /// How many open requests hold it.
    holders: u32,
    /// The threads that have gone on to take it, and have yet to send their requests.
    takers: Vec<Thread>,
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
        line.turn.take_if(|turn| turn.thread == thread);
        let Lock { holders, takers, .. } = line.lock(since, lock);
        *holders += 1;
        takers.retain(|taker| *taker != thread);
        Hold { turns: self, lock, since }
    }

    /// Whether this mount is known to have changed a name in `directory`.
    pub(super) fn has_changed(&self, directory: NodeId) -> bool {
        self.line.lock().locks.contains_key(&directory)
    }

    /// `thread` is about to lock only `directory`. It needs no turn, since it holds nothing while it waits for that.
    pub(super) fn note_taker(&self, thread: Thread, directory: NodeId) {
        let (now, mut line) = (Instant::now(), self.line.lock());
        let lock = line.lock(now, directory);
        if lock.is_free(now) || lock.takers.len() >= KNOWN_MAX {
            lock.takers.clear();
            lock.open_since = now;
        }
        lock.takers.push(thread);
    }

    pub(super) fn is_taker(&self, thread: Thread, directory: NodeId) -> bool {
        let (now, line) = (Instant::now(), self.line.lock());
        line.locks.get(&directory).is_some_and(|it| !it.is_free(now) && it.takers.contains(&thread))
    }

    pub(super) fn note_source(&self, thread: Thread, directory: NodeId) {
        let sources = &mut self.line.lock().sources;
        if sources.len() >= KNOWN_MAX {
            sources.clear();
        }
        sources.insert(thread, directory);
    }

    /// A rename that looks a name up has its locks.
    pub(super) fn note_lookup(&self, thread: Thread) {
        if self.last_thread.load(Relaxed) == thread.0
            && let Some(turn) = self.line.lock().turn.as_mut().filter(|it| it.thread == thread)
        {
            (turn.has_locks, turn.moved_at) = (true, Instant::now());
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
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| now - at < CROWD_MEMORY);
        if !is_recent(self.slow_change_at) || is_recent(self.wasted_at) {
            return None;
        }
        let (go, turn) = oneshot::channel();
        self.waiting.push_back(Waiter { thread, directories: [source, target], go });
        self.advance(now);
        Some(turn)
    }

    fn lock(&mut self, now: Instant, lock: NodeId) -> &mut Lock {
        if self.locks.len() >= KNOWN_MAX {
            self.locks.retain(|_, lock| lock.holders > 0);
        }
        self.locks.entry(lock).or_insert(Lock { holders: 0, takers: Vec::new(), open_since: now })
    }

    /// Gives the turn to the first rename that would not have to wait.
    fn advance(&mut self, now: Instant) {
        if let Some(turn) = self.turn.take_if(|turn| now >= turn.ends_at())
            && !turn.has_locks
        {
            // Renames between two bind mounts fail before their locks, and each would cost the line as much.
            self.wasted_at = Some(turn.ends_at());
            self.waiting.clear();
        }
        let is_free = |lock| self.locks.get(&lock).is_none_or(|lock| lock.is_free(now));
        if self.turn.is_some() || !is_free(RENAME_LOCK) {
            return;
        }
        self.waiting.retain(|waiter| !waiter.go.is_closed());
        let next = self.waiting.iter().position(|it| it.directories.into_iter().all(is_free));
        if let Some(Waiter { thread, go, .. }) = next.and_then(|it| self.waiting.remove(it)) {
            self.turn = Some(Turn { thread, has_locks: false, moved_at: now });
            self.last_turn_at = Some(now);
            _ = go.send(());
        }
    }
}

impl Turn {
    fn ends_at(&self) -> Instant {
        self.moved_at + if self.has_locks { NEXT_REQUEST } else { TURN_PATIENCE / 2 }
    }
}

impl Lock {
    /// Takers that are slow to come are taken to have failed.
    fn is_free(&self, now: Instant) -> bool {
        self.holders == 0 && (self.takers.is_empty() || now - self.open_since >= NEXT_REQUEST)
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
        if let Some(turn) = line.turn.as_mut().filter(|_| self.lock == RENAME_LOCK) {
            turn.moved_at = now;
        }
        line.advance(now);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::sync::oneshot::error::TryRecvError;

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
        move || turn.as_mut().is_none_or(|turn| turn.try_recv() != Err(TryRecvError::Empty))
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
        line.lock(now, FREE[0]).takers.push(Thread(9));
        let mut may_go = [0, 1].map(|thread| join(&mut line, now, thread, FREE));
        assert!(!may_go[0]());
        line.advance(now + NEXT_REQUEST);
        assert_eq!(may_go.each_mut().map(|it| it()), [true, false]);
        line.turn.as_mut().unwrap().has_locks = true;
        line.advance(now + 2 * NEXT_REQUEST);
        assert!(may_go[1]());
    }

    #[test]
    fn a_rename_that_fails_before_its_locks_ends_all_turns_for_a_while() {
        let now = Instant::now();
        let mut line = line(now);
        let mut may_go = [0, 1, 2].map(|thread| join(&mut line, now, thread, FREE));
        let later = now + TURN_PATIENCE;
        line.advance(later);
        assert_eq!(may_go.each_mut().map(|it| it()), [true; 3]);
        assert!(join(&mut line, later, 3, [FREE[0], BUSY])());
        line.slow_change_at = Some(later + CROWD_MEMORY);
        assert!(!join(&mut line, later + CROWD_MEMORY, 4, [FREE[0], BUSY])());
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
