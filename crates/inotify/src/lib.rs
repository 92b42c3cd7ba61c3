//! Raises inotify events for other mounts' changes.
//!
//! The kernel raises an event only for a call that is made on this machine. So a thread of ours repeats
//! each change through the mount. That thread alone is shown the names as they were, and its calls are
//! answered with success and do nothing. Nothing that it is shown is cached, so nobody else can see that.
//!
//! `lookout` finds what is watched, `follow` turns the feed into rounds of changes, `calls` makes the
//! calls for a round, and [`Replay`] decides what they find. The daemon passes that thread's requests
//! to it, and is called back only through the [`Hook`].

mod calls;
mod eavesdroppers;
mod follow;
mod hook;
mod lookout;
mod recent;
mod replay;
mod succession;
mod waiters;

pub use eavesdroppers::Eavesdroppers;
pub use follow::follow_changes;
pub use hook::{Hook, Shown};
pub use replay::{Phantom, Replay};
