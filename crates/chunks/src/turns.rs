//! The forks on a machine take turns to fetch a stretch of what they have inherited, so that the rest find it on the disk.
//! And its mounts take turns to fill a set of the cache, so that two do not choose the same slot.
//!
//! A turn is a lock on some imaginary bytes of the cache's file, which ends with its process. Nobody waits long for one.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use libc::{F_OFD_GETLK, F_OFD_SETLK, F_UNLCK, F_WRLCK, c_int};

use crate::scopes::Scope;
use crate::span::{Stretch, digest};

/// Each object has a byte for each of this many spans.
const SPANS_BITS: u32 = 22;
/// Each set has a byte, beyond those of all objects.
const SETS_START: u64 = 1 << 62;
const PAUSE: Duration = Duration::from_millis(1);
const PAUSES_MAX: usize = 250;

/// The right to fetch one stretch or to fill some sets, which may be another mount's.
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

    /// Blocks until it holds the turn for `sets`. It goes without if another mount has stalled in that.
    pub(crate) fn wait_for_sets(file: Arc<File>, sets: Range<u64>) -> Self {
        let (start, length) = ((SETS_START + sets.start) as i64, (sets.end - sets.start) as i64);
        let mut turn = Self { file, start, length, is_held: false };
        for _ in 0..PAUSES_MAX {
            turn.is_held = turn.control(F_OFD_SETLK, F_WRLCK).is_some();
            if turn.is_held || io::Error::last_os_error().kind() != io::ErrorKind::WouldBlock {
                break;
            }
            std::thread::sleep(PAUSE);
        }
        turn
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
