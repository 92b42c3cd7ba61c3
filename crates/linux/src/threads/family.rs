//! The processes that one `exec` has given rise to, and which may therefore share memory or have copies of it.

use minicbor::{Decode, Encode};

use super::Thread;

/// A process that has called `exec`, with all its descendants that have not.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[rustfmt::skip]
pub struct Family {
    #[n(0)] founder: u32,
    /// In clock ticks since boot, which tells it from a later process with that id.
    #[n(1)] started: u64,
}

impl Thread {
    /// This blocks while its process, or an ancestor, is in `exec`.
    pub fn family(self) -> Option<Family> {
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
        Some(Family { founder: founder.0, started: stat.number(22)? })
    }
}
