//! Who keeps the second copy of a mount's changes, and who waits for a mount that has none.
//!
//! 1. **While a writable mount is at work on another machine, a change returns only once it is on two machines, or in
//!    the store.** The steward keeps the copies. Those of its own machine go to a *deputy* on another, or to nobody.
//! 2. **A keeper gives up no copy that is not durable.** It stores it, or passes it to the next steward or to its own heir.
//! 3. **If all the writable mounts are on one machine, and that answers, a mount or a command that comes waits out their
//!    lease** (`election/watch.rs`). It has no copy to bring. Nor has a read-only mount, which so does not count.
//!
//! A burst is the one exception to the first. A copy must be in a socket before its call returns, so the
//! steward's own mount writes to the deputy's link itself.

use std::sync::Arc;

use parking_lot::Mutex;
use tarn_format::WriterId;

use crate::message::WeakSender;

#[derive(Clone, Default)]
pub(crate) enum Keeper {
    /// There is no other mount, which could go on without this one's changes.
    Needless,
    /// There is, but none that may keep them has a link. Only the store will do.
    #[default]
    Missing,
    /// A keeper with another `number` may have none of the earlier copies.
    At { writer: WriterId, link: WeakSender, number: u64 },
}

/// The keeper of the steward's own mount, which the steward sets and that mount reads.
pub(crate) type Deputy = Arc<Mutex<Keeper>>;
