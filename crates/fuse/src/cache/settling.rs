//! Keeps changed attributes from being cached until the kernel has finished storing them.
//!
//! The kernel marks an inode's attributes valid just *before* it copies them in, and `stat` takes
//! no lock, so for an instant another thread can read the old ones as valid. So a change always
//! arrives uncacheable, and only a repetition of it may be cached.

use std::time::Duration;

use tarn_host::Moment;

use crate::threads::Thread;

/// How long to wait for one thread to ask again, before trying with another.
const PATIENCE: Duration = Duration::from_millis(1);

/// How far the kernel has got with the attributes that it was last told.
#[derive(Clone, Copy, Default)]
pub(crate) enum Settling {
    /// It has them, or has no older ones.
    #[default]
    Settled,
    /// It may have older ones, and a withdrawal may have voided the replies that differed.
    Unsent,
    /// They were sent to `thread` `at` that moment.
    Sent { at: Moment, thread: Thread },
}

impl Settling {
    /// Notes that the same attributes are being sent to `thread`. Returns whether they may be cached.
    pub(crate) fn repeat(&mut self, thread: Thread, now: Moment) -> bool {
        *self = match *self {
            Self::Settled => Self::Settled,
            // A thread that asks again has dealt with its last answer.
            Self::Sent { thread: last, .. } if last == thread => Self::Settled,
            Self::Sent { at, .. } if now < at + PATIENCE => *self,
            _ => Self::Sent { at: now, thread },
        };
        matches!(self, Self::Settled)
    }
}
