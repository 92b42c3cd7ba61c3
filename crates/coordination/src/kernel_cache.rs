//! The cache above a mount, which must follow its leases.

use futures::FutureExt;
use futures::future::BoxFuture;
use tarn_format::{Key, KeyRange};
use tarn_host::Moment;

/// Answers that the kernel repeats without asking: attributes, and the names of directories.
///
/// Every method is called with the mount's state locked, so none may block or call back.
pub trait KernelCache: Send + Sync + 'static {
    /// The mount's validity now ends at `until`. No cached answer may outlive it.
    fn set_validity(&self, until: Moment);

    /// Stops serving the keys in `needed`, and those in as much of `wanted` (which contains it)
    /// as is cheap to forget. Returns that range, and a future that ends once it is done.
    ///
    /// An answer that was computed before this call, but not yet given, must not be cached.
    /// The future must end within a second or so, whatever the mount's programs are waiting for,
    /// unless that is a processor.
    fn forget(&self, needed: &KeyRange, wanted: KeyRange) -> (KeyRange, BoxFuture<'static, ()>);

    /// Forgets all that is cheap to forget. Returns the keys that it may still serve, whose leases
    /// the mount then keeps across a change of steward, and a future as for [`Self::forget`].
    fn forget_most(&self) -> (Vec<Key>, BoxFuture<'static, ()>);
}

/// For a mount whose kernel asks every time, or that has no kernel.
#[derive(Debug)]
pub struct NoKernelCache;

impl KernelCache for NoKernelCache {
    fn set_validity(&self, _: Moment) {}

    fn forget(&self, _: &KeyRange, wanted: KeyRange) -> (KeyRange, BoxFuture<'static, ()>) {
        (wanted, async {}.boxed())
    }

    fn forget_most(&self) -> (Vec<Key>, BoxFuture<'static, ()>) {
        (Vec::new(), async {}.boxed())
    }
}
