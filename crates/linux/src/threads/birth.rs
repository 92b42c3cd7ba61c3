//! When a program was started.

use std::time::Duration;

use minicbor::{Decode, Encode};
use rustix::param::clock_ticks_per_second;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::sleep;

use super::Thread;

/// A time, in the clock ticks since boot by which the kernel dates processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Tick(#[n(0)] u64);

impl Tick {
    /// No process that exists was started later.
    pub fn now() -> Self {
        let time = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
        Self((time.as_nanos() / Self::length().as_nanos()) as u64)
    }

    /// Returns once any new process would be dated later.
    pub async fn outlast(self) {
        while Self::now() <= self {
            sleep(Self::length() / 4).await;
        }
    }

    fn length() -> Duration {
        Duration::from_secs(1) / clock_ticks_per_second() as u32
    }
}

impl Thread {
    /// When its process was started or, if that has not called `exec`, the one whose memory it has a copy of.
    /// This blocks while its process, or an ancestor, is in `exec`.
    pub fn program_started(self) -> Option<Tick> {
        let mut founder = self.leader()?;
        let mut stat = founder.stat()?;
        while stat.number(9)? & libc::PF_FORKNOEXEC as u64 != 0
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
        stat.number(22).map(Tick)
    }
}
