//! Why an operation has failed. That is carried up to the reply, which makes an errno of it.

use tarn_coordination::{Incomplete, Unavailable};

pub use self::Error::{Errno, Io};

/// Why an operation failed. Anything worth logging has been logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Error {
    /// The number says all that there is to say. It is never EIO, which scripts/lint.sh checks.
    Errno(i32),
    /// Programs get EIO for each of these.
    Io(Cause),
}

/// What lies behind an EIO.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// Neither a steward nor the store has answered in time.
    Unreachable,
    /// A wait for another mount or another program has used up the deadline.
    Overdue,
    /// This mount has lost its right to write since the call, or its handle, began.
    Lapsed,
    /// Writes that the caller relies on have been lost.
    LostWrites,
    /// A lock that the caller relies on has been lost.
    LostLock,
    /// Another mount's change stands in the way.
    Conflict,
    /// Stored bytes are missing or damaged.
    Damaged,
    /// An earlier daemon may have begun the call, or has taken its handle's writes or locks with it.
    Predecessor,
    /// A system call has failed, or there is no room on this machine.
    Machine,
    /// A transaction lacks something. No program sees this: it is run again, or fails for its own reason.
    Incomplete,
}

/// The result of an operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    /// What a program is told.
    pub fn errno(self) -> i32 {
        match self {
            Errno(errno) => errno,
            Io(_) => libc::EIO,
        }
    }

    /// The reverse, where EIO has this `cause`.
    pub(crate) fn of_errno(errno: i32, cause: Cause) -> Self {
        if errno == libc::EIO { Io(cause) } else { Errno(errno) }
    }
}

impl From<i32> for Error {
    fn from(errno: i32) -> Self {
        Self::of_errno(errno, Cause::Machine)
    }
}

impl From<Cause> for Error {
    fn from(cause: Cause) -> Self {
        Io(cause)
    }
}

impl From<Unavailable> for Error {
    fn from(why: Unavailable) -> Self {
        match why {
            Unavailable::Lapsed => Io(Cause::Lapsed),
            // A read-only mount makes no changes, so it can only have been asking for a lock.
            Unavailable::Forbidden => Errno(libc::ENOLCK),
            Unavailable::Unreachable => Io(Cause::Unreachable),
            Unavailable::Unreadable => Io(Cause::Damaged),
        }
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        error.raw_os_error().map_or(Io(Cause::Machine), Self::from)
    }
}

impl From<Incomplete> for Error {
    fn from(_: Incomplete) -> Self {
        Io(Cause::Incomplete)
    }
}

/// Fails with `error`, which is an errno or a [`Cause`], unless `condition` holds.
pub(crate) fn require(condition: bool, error: impl Into<Error>) -> Result<()> {
    if condition { Ok(()) } else { Err(error.into()) }
}
