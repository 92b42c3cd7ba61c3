//! The forks on a machine take turns to fetch a stretch of what they have inherited, so that the rest find it on the disk.
//! And its mounts take turns to fill a set of the cache, so that two do not choose the same slot.
//!
//! A turn is a lock on some imaginary bytes of the cache's file, which ends with its process. Nobody waits long for one.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use libc::{F_OFD_GETLK, F_OFD_SETLK, F_UNLCK, F_WRLCK, c_int};
use parking_lot::Mutex;

use crate::scopes::Scope;
use crate::span::{Stretch, digest};

/// Each object has a byte for each of this many spans.
const SPANS_BITS: u32 = 22;
/// Each set has a byte, beyond those of all objects.
const SETS_START: u64 = 1 << 62;
const PAUSE: Duration = Duration::from_millis(1);
const PAUSES_MAX: usize = 250;
const STALLS_MAX: usize = 64;

/// The turns that this mount has waited for in vain. It does not wait for them again.
#[derive(Default)]
pub(crate) struct Stalls(Mutex<VecDeque<(i64, i64)>>);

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
    pub(crate) fn wait_for_sets(file: Arc<File>, sets: Range<u64>, stalls: &Stalls) -> Self {
        let (start, length) = ((SETS_START + sets.start) as i64, (sets.end - sets.start) as i64);
        Self { file, start, length, is_held: false }.wait(stalls, || std::thread::sleep(PAUSE))
    }

    fn wait(mut self, Stalls(stalls): &Stalls, mut pause: impl FnMut()) -> Self {
        for pauses in 0.. {
            self.is_held = self.control(F_OFD_SETLK, F_WRLCK).is_some();
            if self.is_held || io::Error::last_os_error().kind() != io::ErrorKind::WouldBlock {
                break;
            }
            let rival = self.rival();
            if rival.is_some_and(|rival| stalls.lock().contains(&rival)) {
                break;
            }
            if pauses == PAUSES_MAX {
                let mut stalls = stalls.lock();
                stalls.truncate(STALLS_MAX - 1);
                rival.into_iter().for_each(|rival| stalls.push_front(rival));
                break;
            }
            pause();
        }
        self
    }

    /// Holds it until it is dropped, unless another mount has any of it.
    pub(crate) fn take(mut self) -> Option<Self> {
        self.is_held = self.control(F_OFD_SETLK, F_WRLCK).is_some();
        self.is_held.then_some(self)
    }

    pub(crate) fn is_anothers(&self) -> bool {
        self.rival().is_some()
    }

    /// The start and length of another mount's turn that overlaps this one.
    fn rival(&self) -> Option<(i64, i64)> {
        let found = self.control(F_OFD_GETLK, F_WRLCK)?;
        (c_int::from(found.l_type) != F_UNLCK).then_some((found.l_start, found.l_len))
    }

    /// Gives the lock that the kernel answers with.
    fn control(&self, command: c_int, kind: c_int) -> Option<libc::flock> {
        let mut lock = libc::flock {
            l_type: kind as _,
            l_whence: libc::SEEK_SET as _,
            l_start: self.start,
            l_len: self.length,
            l_pid: 0,
        };
        // SAFETY: the file is open, and both commands take a `flock`.
        let outcome = unsafe { libc::fcntl(self.file.as_raw_fd(), command, &raw mut lock) };
        (outcome == 0).then_some(lock)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if self.is_held {
            self.control(F_OFD_SETLK, F_UNLCK);
        }
    }
}

#[cfg(test)]
#[test]
fn a_stalled_mounts_turn_is_waited_for_once() {
    let cache = tempfile::NamedTempFile::new().unwrap();
    let turn = |start, length| Turn {
        file: cache.reopen().unwrap().into(),
        start,
        length,
        is_held: false,
    };
    let (stalled, stalls) = (turn(0, 100).take().unwrap(), Stalls::default());
    let wait = |start| {
        let mut pauses = 0;
        (turn(start, 10).wait(&stalls, || pauses += 1).is_held, pauses)
    };
    assert_eq!([0, 100, 50].map(wait), [(false, PAUSES_MAX), (true, 0), (false, 0)]);
    drop(stalled);
    assert_eq!(wait(50), (true, 0));
}
