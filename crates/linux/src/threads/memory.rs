//! What has been found out about threads, kept for as long as each lives.
//!
//! An id passes to another thread. An open file in `/proc` does not: reading it fails once its own thread has gone.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rustix::process::{Resource, getrlimit};

use super::Thread;
use crate::sharded::{Sharded, sharded};

/// Each thread takes a descriptor, and together they may have this fraction of the daemon's.
const DESCRIPTORS_SHARE: u64 = 16;
const THREADS_MAX: u64 = 4096;
/// Threads that have ended are looked for when this many have been added, or as many as were left the last time.
const SWEEP_EVERY: usize = 16;

/// A fact for each thread, which no later thread with the same id is given.
pub struct Memory<T> {
    facts: Sharded<Thread, (Life, T)>,
    threads_max: usize,
    additions_left: AtomicUsize,
}

struct Life(File);

impl Life {
    /// This file is the cheapest to read. It takes no buffer, and no hold on the thread's memory.
    fn of(thread: Thread) -> Option<Self> {
        File::open(thread.path_of("oom_score_adj")?).ok().map(Self)
    }

    fn goes_on(&self) -> bool {
        self.0.read_at(&mut [0], 0).is_ok()
    }
}

impl<T> Default for Memory<T> {
    fn default() -> Self {
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let threads_max = (descriptors / DESCRIPTORS_SHARE).min(THREADS_MAX) as usize;
        Self { facts: sharded(), threads_max, additions_left: SWEEP_EVERY.into() }
    }
}

impl<T: Copy> Memory<T> {
    /// What was last noted of this very thread.
    pub fn recall(&self, thread: Thread) -> Option<T> {
        self.facts.get(&thread).filter(|it| it.0.goes_on()).map(|it| it.1)
    }

    /// Notes a `fact` about a thread that is waiting for our reply. Nothing is kept if it cannot be seen, or no descriptor is free.
    pub fn note(&self, thread: Thread, fact: T) {
        let Some(life) = Life::of(thread) else { return };
        if self.additions_left.fetch_sub(1, Relaxed) == 1 {
            self.sweep();
        }
        self.facts.insert(thread, (life, fact));
    }

    /// Drops what was noted of `thread`.
    pub fn forget(&self, thread: Thread) {
        self.facts.remove(&thread);
    }

    /// Leaves room for as many again. Busy threads that lose their places soon have new ones.
    fn sweep(&self) {
        let mut left = 0;
        self.facts.retain(|_, (life, _)| {
            let is_kept = left < self.threads_max / 2 && life.goes_on();
            left += usize::from(is_kept);
            is_kept
        });
        self.additions_left.store(left.max(SWEEP_EVERY), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn remembered_for_a_while(memory: &Memory<u32>) -> Thread {
        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let thread = Thread(child.id());
        memory.note(thread, 7);
        assert_eq!(memory.recall(thread), Some(7));
        child.kill().and_then(|()| child.wait()).unwrap();
        thread
    }

    #[test]
    fn a_fact_ends_with_its_thread() {
        let memory = Memory::default();
        assert_eq!(memory.recall(remembered_for_a_while(&memory)), None);
    }

    #[test]
    fn ended_threads_make_room_and_living_ones_stay() {
        let memory = Memory::default();
        memory.note(Thread::current(), 1);
        for _ in 0..3 * SWEEP_EVERY {
            remembered_for_a_while(&memory);
            assert!(memory.facts.len() <= SWEEP_EVERY + 1);
        }
        assert_eq!(memory.recall(Thread::current()), Some(1));
    }
}
