//! How a machine's daemons tell each other which processes may have a writable mapping on their mounts.
//!
//! The one thing that they all have is a descriptor of `/dev/fuse`. So each takes a shared, advisory lock on the byte of it
//! whose offset is such a process's id. A daemon sees only the others' locks, and its own end with it.
//! One that acts on those says so in the same way, by a byte beyond all ids that stands for its mount's device.

use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};

use rustix::thread::{CapabilitySet, capabilities};

use crate::threads::Thread;

const IDS: Range<i64> = 0..1 << 32;

/// One daemon's view, through its descriptor.
#[derive(Clone, Copy)]
pub struct Mappers<'a>(pub BorrowedFd<'a>);

impl Mappers<'_> {
    /// Tells the others of the process whose first thread is `leader`.
    pub fn announce(self, leader: Thread) {
        self.control(libc::F_OFD_SETLK, libc::F_RDLCK, byte_of(leader));
    }

    /// Undoes that.
    pub fn withdraw(self, leader: Thread) {
        self.control(libc::F_OFD_SETLK, libc::F_UNLCK, byte_of(leader));
    }

    /// Whether another daemon has announced `thread`'s process, or the parent from which that may have inherited mappings.
    /// That thread must be waiting for our reply.
    pub fn include(self, thread: Thread) -> bool {
        let kin =
            [Thread::leader, Thread::parent_while_waiting].into_iter().filter_map(|it| it(thread));
        self.is_locked(IDS) && kin.map(byte_of).any(|byte| self.is_locked(byte))
    }

    /// Tells the others that this daemon saves what is read from `device` into their mappings, if it can.
    pub fn serve(self, device: &str) {
        let may_trace =
            capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::SYS_PTRACE));
        if may_trace
            && Thread::current().is_visible()
            && let Some(byte) = byte_of_device(device)
        {
            self.control(libc::F_OFD_SETLK, libc::F_RDLCK, byte);
        }
    }

    /// Takes that back. A daemon outlives its mount, whose device another filesystem can have by then.
    pub fn stop_serving(self, device: &str) {
        if let Some(byte) = byte_of_device(device) {
            self.control(libc::F_OFD_SETLK, libc::F_UNLCK, byte);
        }
    }

    /// Whether another daemon has said that of `device`.
    pub fn are_served_by(self, device: &str) -> bool {
        byte_of_device(device).is_some_and(|byte| self.is_locked(byte))
    }

    fn is_locked(self, bytes: Range<i64>) -> bool {
        self.control(libc::F_OFD_GETLK, libc::F_WRLCK, bytes) == libc::F_RDLCK
    }

    /// Returns the kind of lock that the kernel leaves in its argument.
    fn control(self, command: i32, kind: i32, bytes: Range<i64>) -> i32 {
        let (l_start, l_len) = (bytes.start, bytes.end - bytes.start);
        let mut lock = libc::flock { l_type: kind as _, l_whence: 0, l_start, l_len, l_pid: 0 };
        // SAFETY: it reads and writes only `lock`.
        unsafe { libc::fcntl(self.0.as_raw_fd(), command, &raw mut lock) };
        lock.l_type.into()
    }
}

fn byte_of(Thread(id): Thread) -> Range<i64> {
    i64::from(id)..i64::from(id) + 1
}

/// A minor number has 20 bits.
fn byte_of_device(device: &str) -> Option<Range<i64>> {
    let (major, minor) = device.split_once(':')?;
    let byte = IDS.end + (major.parse::<i64>().ok()? << 20) + minor.parse::<i64>().ok()?;
    Some(byte..byte + 1)
}
