//! Taking a directory's `flock`, which the kernel keeps with the node and by itself.

use std::convert::Infallible;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::thread;
use std::time::Duration;

use rustix::fs::{FlockOperation, Mode, OFlags, flock, openat};
use tokio::sync::OwnedSemaphorePermit;

use super::{OwnCalls, Target};
use crate::threads::{Shares, Thread};

/// Another call of ours may be about to let go of the lock, but nothing tells it from a program.
const TRIES_MAX: usize = 20;
const RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// Keeps programs from locking a directory by one of its nodes, until it is dropped.
pub struct Guard {
    _release: Sender<Infallible>,
    _permit: GuardPermit,
}

/// Counts a guard's thread against a user.
#[derive(Clone)]
pub struct GuardPermit {
    _places: Arc<[OwnedSemaphorePermit; 2]>,
}

/// Limits the threads that hold such a lock, which they do for as long as a user keeps a directory open.
pub struct GuardPermits {
    shares: Shares<u32>,
    /// Those of all the callers that cannot be seen, whose many ids may be one user's.
    pools: Shares,
}

impl Default for GuardPermits {
    fn default() -> Self {
        Self { shares: Shares::of(64), pools: Shares::of(1024) }
    }
}

impl GuardPermits {
    /// Gives `None` if the share of `caller`, who acts as `user`, is used up.
    pub fn try_take(&self, caller: Thread, user: u32) -> Option<GuardPermit> {
        let seen = caller.process().map(|process| process.user);
        let places =
            [self.shares.try_take_for(seen.unwrap_or(user))?, self.pools.try_take_for(seen)?];
        Some(GuardPermit { _places: Arc::new(places) })
    }
}

impl OwnCalls {
    /// Gives `None` if `directory` is out of reach or locked.
    pub async fn guard(
        self: &Arc<Self>,
        directory: Target,
        caller: Thread,
        permit: &GuardPermit,
    ) -> Option<Guard> {
        let make = |inode: BorrowedFd<'_>| hold(open(inode).filter(lock)?);
        Some(Guard {
            _release: self.on_inode(directory, caller, make).await?,
            _permit: permit.clone(),
        })
    }
}

fn open(inode: BorrowedFd<'_>) -> Option<OwnedFd> {
    openat(inode, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).ok()
}

fn lock(directory: &OwnedFd) -> bool {
    (0..TRIES_MAX).any(|_| {
        let locked = flock(directory, FlockOperation::NonBlockingLockExclusive);
        locked.inspect_err(|_| thread::sleep(RETRY_INTERVAL)).is_ok()
    })
}

/// Keeps `directory` open until what this returns is dropped. The calling thread will not do for that,
/// since it has a copy of each of the daemon's descriptors.
fn hold(directory: OwnedFd) -> Option<Sender<Infallible>> {
    let number = directory.as_raw_fd() as u32;
    let ((release, released), (part, parted)) = (channel(), channel());
    let keep = move || {
        for (first, last) in [(number + 1, u32::MAX), (0, number.saturating_sub(1))] {
            // SAFETY: it closes them for this thread alone, which uses none.
            unsafe { libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) };
        }
        let _ = part.send(());
        // The last descriptor is closed as the thread ends.
        let _ = released.recv();
    };
    thread::Builder::new().name("tarn-guard".into()).spawn(keep).ok()?;
    parted.recv().ok().map(|()| release)
}
