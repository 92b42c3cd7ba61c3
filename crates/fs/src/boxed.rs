//! Keeping a request's future and its stack small.
//!
//! A future has room for all that it may await, and is copied whole on its way to the heap. `Box::pin` keeps a rare step out
//! of that, but first builds the step in its caller's frame, every page of which is touched at each call. On a processor that has
//! just woken, each of those touches misses the caches (journal/cheaper-requests.md).

use std::pin::Pin;

/// `Box::pin(make())`, in a frame of its own.
#[inline(never)]
pub fn boxed<F: Future>(make: impl FnOnce() -> F) -> Pin<Box<F>> {
    Box::pin(make())
}
