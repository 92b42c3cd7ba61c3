//! Failures, as programs see them.

use tarn_coordination::{Incomplete, Unavailable};

/// Why an operation failed. Anything worth logging has been logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
#[cbor(transparent)]
pub struct Errno(#[n(0)] pub i32);

/// The result of an operation.
pub type Result<T, E = Errno> = std::result::Result<T, E>;

impl From<Unavailable> for Errno {
    fn from(why: Unavailable) -> Self {
        Self(match why {
            // A read-only mount makes no changes, so it can only have been asking for a lock.
            Unavailable::Forbidden => libc::ENOLCK,
            _ => libc::EIO,
        })
    }
}

impl From<std::io::Error> for Errno {
    fn from(error: std::io::Error) -> Self {
        Self(error.raw_os_error().unwrap_or(libc::EIO))
    }
}

impl From<Incomplete> for Errno {
    /// No program sees this one: the transaction is run again, or fails for its own reason.
    fn from(_: Incomplete) -> Self {
        Self(libc::EIO)
    }
}

/// Fails with `errno` unless `condition` holds.
pub(crate) fn require(condition: bool, errno: i32) -> Result<()> {
    if condition { Ok(()) } else { Err(Errno(errno)) }
}
