//! The order of replies, by which one that was computed earlier is known to have been overtaken.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

/// A moment in the order of replies.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReplyMark(u64);

/// Rises with every reply that carries attributes, and with whatever must be ordered among those.
#[derive(Default)]
pub(crate) struct Order(AtomicU64);

impl Order {
    pub(crate) fn now(&self) -> ReplyMark {
        ReplyMark(self.0.load(SeqCst))
    }

    pub(crate) fn next(&self) -> ReplyMark {
        ReplyMark(self.0.fetch_add(1, SeqCst) + 1)
    }
}
