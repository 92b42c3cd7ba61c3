//! How a keeper lets go of the filesystem, once all that it still holds may leave.

use std::fs::{self, File};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::thread::JoinHandleExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::JoinHandle;
use std::{io, thread};

use nix::sys::signal::{SigHandler, SigSet, Signal, signal};
use rustix::fs::{AtFlags, CWD, StatxFlags, makedev, statx};

use crate::plan::Barrier;

/// It interrupts the wait for a failure, which keeps its descriptor's file open.
const WAKE: Signal = Signal::SIGURG;

/// A barrier that can be given up, after which everything passes.
pub(crate) struct Detachable<B> {
    barrier: B,
    is_detached: AtomicBool,
}

impl<B: Barrier> Detachable<B> {
    pub(crate) fn new(barrier: B) -> Arc<Self> {
        Arc::new(Self { barrier, is_detached: false.into() })
    }

    /// Awaits the barrier's failure on a thread.
    pub(crate) fn watch(
        self: Arc<Self>,
        on_failure: impl FnOnce(io::Error) + Send + 'static,
    ) -> JoinHandle<()> {
        thread::spawn(move || {
            _ = SigSet::from(WAKE).thread_unblock();
            on_failure(self.await_failure());
        })
    }

    /// Gives up the barrier, and every file on `device`, so that it can be unmounted.
    pub(crate) fn detach(&self, device: u64, watcher: &JoinHandle<()>) -> io::Result<()> {
        self.is_detached.store(true, SeqCst);
        let null = File::open("/dev/null")?;
        for link in fs::read_dir("/proc/self/fd")?.flatten() {
            let file = statx(CWD, link.path(), AtFlags::STATX_DONT_SYNC, StatxFlags::empty());
            if file.is_ok_and(|it| makedev(it.stx_dev_major, it.stx_dev_minor) == device)
                && let Ok(number) = link.file_name().to_string_lossy().parse::<RawFd>()
            {
                // SAFETY: the number stays open for its owner, which has no more use for it.
                unsafe { libc::dup2(null.as_raw_fd(), number) };
            }
        }
        extern "C" fn wake(_: libc::c_int) {}
        // SAFETY: the handler does nothing, and the thread has not been joined.
        unsafe {
            signal(WAKE, SigHandler::Handler(wake))?;
            libc::pthread_kill(watcher.as_pthread_t() as _, WAKE as _);
        }
        Ok(())
    }
}

impl<B: Barrier> Barrier for Detachable<B> {
    fn pass(&self) -> io::Result<()> {
        let unless_detached =
            |error| if self.is_detached.load(SeqCst) { Ok(()) } else { Err(error) };
        self.barrier.pass().or_else(unless_detached)
    }

    fn note_keeper(&self) {
        self.barrier.note_keeper();
    }

    fn abort(&self) {
        self.barrier.abort();
    }

    fn has_failed_call(&self) -> bool {
        self.barrier.has_failed_call()
    }

    fn settle(&self) -> io::Result<()> {
        self.barrier.settle()
    }

    fn await_failure(&self) -> io::Error {
        self.barrier.await_failure()
    }
}
