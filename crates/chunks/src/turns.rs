//! The forks on a machine take turns to fetch a stretch of what they have inherited, so that the rest find it on the disk.
//!
//! A turn is a lock on some imaginary bytes of the cache's file, which ends with its process. Nobody waits long for one.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use libc::{F_OFD_GETLK, F_OFD_SETLK, F_UNLCK, F_WRLCK, c_int};

use crate::scopes::Scope;
use crate::span::{Stretch, digest};

/// Each object has a byte for each of this many spans.
const SPANS_BITS: u32 = 22;

/// The right to fetch one stretch, which may be another mount's.
pub(crate) struct Turn {
    file: Arc<File>,
    start: i64,
    length: i64,
    is_held: bool,
}

impl Turn {
    pub(crate) fn at(file: Arc<File>, scope: Scope, stretch: Stretch) -> Self {
        let object = digest((scope.name, stretch.object)) >> (SPANS_BITS + 2) << SPANS_BITS;
        let [start, length] = [stretch.start, stretch.len()].map(|it| it % (1 << SPANS_BITS));
        Self { file, start: (object + start) as i64, length: length.max(1) as i64, is_held: false }
    }

    /// Holds it until it is dropped, unless another mount has any of it.
    pub(crate) fn take(mut self) -> Option<Self> {
        self.is_held = self.control(F_OFD_SETLK, F_WRLCK).is_some();
        self.is_held.then_some(self)
    }

    pub(crate) fn is_anothers(&self) -> bool {
        self.control(F_OFD_GETLK, F_WRLCK).is_some_and(|found| found != F_UNLCK)
    }

    /// Gives the kind of lock that the kernel answers with.
    fn control(&self, command: c_int, kind: c_int) -> Option<c_int> {
        let mut lock = libc::flock {
            l_type: kind as _,
            l_whence: libc::SEEK_SET as _,
            l_start: self.start,
            l_len: self.length,
            l_pid: 0,
        };
        // SAFETY: the file is open, and both commands take a `flock`.
        let outcome = unsafe { libc::fcntl(self.file.as_raw_fd(), command, &raw mut lock) };
        (outcome == 0).then_some(lock.l_type.into())
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if self.is_held {
            self.control(F_OFD_SETLK, F_UNLCK);
        }
    }
}
