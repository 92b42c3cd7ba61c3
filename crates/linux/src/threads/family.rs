//! The processes that one `exec` has given rise to, and which may therefore share memory or have copies of it.

use std::collections::BTreeSet;

use minicbor::{Decode, Encode};
use rustix::param::clock_ticks_per_second;
use rustix::time::{ClockId, clock_gettime};

use super::Thread;

/// A process that has called `exec`, with all its descendants that have not.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[rustfmt::skip]
pub struct Family {
    /// Its eldest that can be found. An orphan takes itself for that.
    #[n(0)] founder: u32,
    /// In clock ticks since boot, which tells it from a later process with that id.
    #[n(1)] started: u64,
    /// Where the stacks of all of them begin. The kernel draws that at each `exec`, unless it is told not to.
    #[n(2)] stack: Option<u64>,
    #[n(3)] is_orphaned: Option<bool>,
}

/// A process whose [`Family`] may be wanted later. To note one never blocks.
#[derive(Clone, Copy, Encode, Decode)]
#[rustfmt::skip]
pub struct Acquaintance {
    #[n(0)] process: u32,
    /// In seconds since boot.
    #[n(1)] met: u64,
}

impl Family {
    /// Whether both stem from one `exec`.
    pub fn is_kin_of(self, other: Self) -> bool {
        (self.founder, self.started) == (other.founder, other.started)
            || [self, other].iter().any(|it| it.is_orphaned == Some(true))
                && self.stack.is_some_and(|stack| other.stack == Some(stack))
    }

    /// `None` if that has ended. This blocks as [`Thread::family`] does.
    pub fn founder(self) -> Option<Thread> {
        let founder = Thread(self.founder);
        (founder.stat()?.number(22)? == self.started && founder.is_living()).then_some(founder)
    }
}

impl Acquaintance {
    /// Its id.
    pub fn id(self) -> u32 {
        self.process
    }

    /// `None` if it has ended. This blocks as [`Thread::family`] does.
    pub fn family(self) -> Option<Family> {
        let process = Thread(self.process);
        let started = process.stat()?.number(22)? / clock_ticks_per_second();
        process.family().filter(|_| started <= self.met)
    }

    /// Whether no process has its id any more.
    pub fn is_gone(self) -> bool {
        Thread(self.process).is_gone()
    }
}

impl Thread {
    /// This blocks while its process, or an ancestor, is in `exec`.
    pub fn family(self) -> Option<Family> {
        let mut founder = self.leader()?;
        let mut stat = founder.stat()?;
        let is_forked = |flags: u64| flags & libc::PF_FORKNOEXEC as u64 != 0;
        while is_forked(stat.number(9)?)
            && let Some(parent) = founder.parent()
            && let Some(parents) = parent.stat()
        {
            // An orphan has been adopted by another program, whose stack begins elsewhere. Zero says nothing.
            let stacks = [stat.number(28)?, parents.number(28)?];
            if stacks[0] != stacks[1] && !stacks.contains(&0) {
                break;
            }
            (founder, stat) = (parent, parents);
        }
        Some(Family {
            founder: founder.0,
            started: stat.number(22)?,
            stack: stat.number(28).filter(|stack| *stack != 0),
            is_orphaned: stat.number(9).map(is_forked),
        })
    }

    /// Notes its process.
    pub fn acquaintance(self) -> Option<Acquaintance> {
        let met = clock_gettime(ClockId::Boottime).tv_sec as u64;
        Some(Acquaintance { process: self.leader()?.0, met })
    }

    /// The shared memory that it can write, of System V, POSIX or a memfd. This blocks while its mappings are being changed.
    pub fn shared_memory(self) -> BTreeSet<String> {
        let segment = |line: String| {
            let fields = Vec::from_iter(line.split_whitespace());
            let is_memory = |path: &str| {
                ["/SYSV", "/dev/shm/", "/memfd:"].iter().any(|start| path.starts_with(start))
            };
            // Its device, its inode and its name.
            (fields.get(1) == Some(&"rw-s") && is_memory(fields.get(5)?))
                .then(|| fields[3..6].join(" "))
        };
        self.mappings().into_iter().flatten().filter_map(segment).collect()
    }
}
