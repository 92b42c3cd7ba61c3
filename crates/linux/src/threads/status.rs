//! How far a thread is on its way out, and which program it runs.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use super::Thread;

/// Flags of a thread in `/proc`, and a bit in its set of pending signals.
const PF_EXITING: u64 = 0x4;
const PF_DUMPCORE: u64 = 0x200;
const PF_SIGNALED: u64 = 0x400;
const SIGKILL_PENDING: u64 = 1 << (libc::SIGKILL - 1);

/// What tells a program from the one that replaces it.
#[derive(Clone, Copy)]
pub struct Program {
    /// A hash of its name.
    pub name: u64,
    /// Where its stack begins, or 0 once it has given up its memory.
    pub stack: u64,
    /// No other thread could call `exec`.
    pub has_one_thread: bool,
}

/// What a thread's `stat` shows. Reading that blocks while its process is in `exec`, which it cannot
/// be while the thread waits for our reply.
pub struct Status {
    flags: u64,
    /// What it is running.
    pub program: Program,
    pending_signals: u64,
}

impl Status {
    /// Gives `None` if the thread has gone, or cannot be seen.
    pub fn of(thread: Thread) -> Option<Self> {
        let stat = thread.stat()?;
        let name = BuildHasherDefault::<DefaultHasher>::new().hash_one(stat.halves()?.0);
        let number = |field| stat.number(field);
        Some(Self {
            flags: number(9)?,
            program: Program { name, stack: number(28)?, has_one_thread: number(20)? == 1 },
            pending_signals: number(31)?,
        })
    }

    /// Whether it is writing a core file.
    pub fn is_dumping_core(&self) -> bool {
        self.flags & PF_DUMPCORE != 0
    }

    /// Whether a signal is ending it.
    pub fn has_taken_fatal_signal(&self) -> bool {
        self.flags & PF_SIGNALED != 0
    }

    /// Whether it has begun to end, for any reason.
    pub fn is_exiting(&self) -> bool {
        self.flags & PF_EXITING != 0
    }

    /// Whether a fatal signal is waiting for it.
    pub fn is_kill_pending(&self) -> bool {
        self.pending_signals & SIGKILL_PENDING != 0
    }
}

/// A thread's `stat` file.
pub(super) struct Stat(String);

impl Thread {
    pub(super) fn stat(self) -> Option<Stat> {
        self.read("stat").map(Stat)
    }
}

impl Stat {
    /// The fields are counted from 1, as in the kernel's manual.
    pub(super) fn number(&self, field: usize) -> Option<u64> {
        self.halves()?.1.split_whitespace().nth(field - 3)?.parse().ok()
    }

    /// The second field is the thread's name, in brackets, which may hold spaces and brackets of its own.
    fn halves(&self) -> Option<(&str, &str)> {
        self.0.rsplit_once(')')
    }
}
