//! How a machine's daemons tell each other which processes may have a writable mapping on their mounts.
//!
//! The one thing that they all have is a descriptor of `/dev/fuse`. So each takes a shared, advisory lock on the byte of it
//! whose offset is such a process's id. A daemon sees only the others' locks, and its own end with it.

use std::os::fd::{AsRawFd, BorrowedFd};

use crate::threads::Thread;

/// One daemon's view, through its descriptor.
#[derive(Clone, Copy)]
pub struct Mappers<'a>(pub BorrowedFd<'a>);

impl Mappers<'_> {
    /// Tells the others of the process whose first thread is `leader`.
    pub fn announce(self, leader: Thread) {
        self.control(libc::F_OFD_SETLK, libc::F_RDLCK, Some(leader));
    }

    /// Undoes that.
    pub fn withdraw(self, leader: Thread) {
        self.control(libc::F_OFD_SETLK, libc::F_UNLCK, Some(leader));
    }

    /// Whether another daemon has announced `thread`'s process, or the parent from which that may have inherited mappings.
    pub fn include(self, thread: Thread) -> bool {
        let is_announced =
            |leader| self.control(libc::F_OFD_GETLK, libc::F_WRLCK, leader) == libc::F_RDLCK;
        is_announced(None)
            && [Thread::leader, Thread::parent]
                .iter()
                .filter_map(|it| it(thread))
                .map(Some)
                .any(is_announced)
    }

    /// Acts on one process's byte, or on all. Returns the kind of lock that the kernel leaves in its argument.
    fn control(self, command: i32, kind: i32, leader: Option<Thread>) -> i32 {
        let (l_start, l_len) = leader.map_or((0, 0), |Thread(id)| (id.into(), 1));
        let mut lock = libc::flock { l_type: kind as _, l_whence: 0, l_start, l_len, l_pid: 0 };
        // SAFETY: it reads and writes only `lock`.
        unsafe { libc::fcntl(self.0.as_raw_fd(), command, &raw mut lock) };
        lock.l_type.into()
    }
}
