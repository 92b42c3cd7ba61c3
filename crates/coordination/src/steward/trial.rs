//! The trial of two ways to outlast a fault of the steward and one other mount together.

use std::sync::LazyLock;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trial {
    None,
    /// Every mount's copies go on to the deputy, and its calls wait for that.
    AwaitedCopy,
    /// The same, but the steward answers them itself.
    TrailingCopy,
    /// A recovery that misses two mounts gives them 10 s.
    WaitingReaders,
}

pub(super) static TRIAL: LazyLock<Trial> =
    LazyLock::new(|| match std::env::var("TARN_DESIGN").as_deref() {
        Ok("awaited-copy") => Trial::AwaitedCopy,
        Ok("trailing-copy") => Trial::TrailingCopy,
        Ok("waiting-readers") => Trial::WaitingReaders,
        _ => Trial::None,
    });
