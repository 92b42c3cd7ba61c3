//! Who keeps the second copy of a mount's changes.
//!
//! That is the steward, except for the steward's own mount, for which the steward picks a *deputy*. A copy must be in
//! a socket before its call returns, so that mount writes to the deputy's link itself.

use std::sync::Arc;

use parking_lot::Mutex;
use tarn_format::WriterId;

use crate::message::WeakSender;

#[derive(Clone, Default)]
pub(crate) enum Keeper {
    /// There is no other mount, which could go on without this one's changes.
    Needless,
    /// There is, but none has a link. Only the store will do.
    #[default]
    Missing,
    /// A keeper with another `number` may have none of the earlier copies.
    At { writer: WriterId, link: WeakSender, number: u64 },
}

/// The keeper of the steward's own mount, which the steward sets and that mount reads.
pub(crate) type Deputy = Arc<Mutex<Keeper>>;
