//! Whether a close will follow a handle's changes. None follows those through one of io_uring's direct descriptors,
//! or those of a program in a sandbox that keeps its descriptors.

use std::sync::atomic::Ordering;

use rustix::thread::{CapabilitySet, capabilities};
use tarn_fs::{Errno, Handle, Result};
use tarn_linux::threads::{Looks, SystemCall, Thread};

use super::{OpenFile, OpenFiles};

/// Whether a FLUSH will follow a write through a handle.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Closing {
    Expected,
    /// io_uring has opened it, or a descriptor has been closed, so that only a ring may have it.
    InDoubt,
    Unexpected,
    /// A sandbox has opened it for a program. The closes that come are the sandbox's own, and say nothing of that program's.
    Withheld,
}

impl Closing {
    /// For a handle that `opener` is opening for writing, in `call` if that can be inspected. The open
    /// `may_be_inline` if a ring could have made it without a worker.
    pub(crate) fn at_open(opener: Thread, call: Option<SystemCall>, may_be_inline: bool) -> Self {
        match call {
            Some(call) if call.is_queued_io() => Self::InDoubt,
            Some(_) => Self::Expected,
            None if may_be_inline => Self::InDoubt,
            None => Self::untraced(opener),
        }
    }

    /// A worker shows as one even if its descriptors do not, and then counts as having none.
    fn untraced(thread: Thread) -> Self {
        if thread.is_kernel_worker() == Some(true) { Self::Unexpected } else { Self::Expected }
    }

    /// Whether no close may follow the open that `opener` is waiting for. No OPEN says that it gives a direct
    /// descriptor, but only a ring that has a table for those can.
    pub(crate) async fn may_never_come(self, looks: &Looks, opener: Thread) -> bool {
        match self {
            Self::Expected => false,
            Self::InDoubt => {
                looks.at(opener, move || Some(opener.has_only_plain_rings())).await != Some(true)
            }
            Self::Unexpected | Self::Withheld => true,
        }
    }
}

impl OpenFile {
    /// Whether each of its changes must be saved as its program's close would save it.
    pub(crate) fn is_in_sandbox(&self) -> bool {
        *self.closing.lock() == Closing::Withheld
    }
}

impl OpenFiles {
    /// Answers a POLL for `events`. A file is always ready, but a ring asks before it writes on its program's own
    /// thread, and nothing else shows that to a daemon which may not trace. Other polls always ask for errors too.
    pub(crate) async fn poll(&self, handle: Handle, poller: Thread, events: u32) -> Result<u32> {
        let may_trace_all =
            capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::SYS_PTRACE));
        if may_trace_all && poller.waiting_call().await.is_some() {
            self.note_polls_declined();
            return Err(Errno(libc::ENOSYS));
        }
        if events == libc::EPOLLOUT as u32 {
            let file = self.get(handle)?;
            if !file.is_polled_by_ring.swap(true, Ordering::Relaxed) {
                self.record(handle, &file);
            }
        }
        Ok((libc::EPOLLIN | libc::EPOLLRDNORM | libc::EPOLLOUT | libc::EPOLLWRNORM) as u32)
    }

    /// Whether a ring may be making a write with these `O_` flags without a worker. With `O_NONBLOCK` it does not poll.
    pub(crate) fn may_write_inline(&self, file: &OpenFile, flags: i32) -> bool {
        flags & libc::O_DIRECT != 0
            && (flags & libc::O_NONBLOCK != 0
                || file.is_polled_by_ring.load(Ordering::Relaxed)
                || self.has_declined_polls.load(Ordering::Relaxed))
    }
}

/// Whether `writer`, which is waiting for our reply, seems to change `file` without having a descriptor to close.
/// The change `may_be_inline` if a ring could be making it without a worker.
pub(crate) async fn has_no_descriptor(
    looks: &Looks,
    file: &OpenFile,
    writer: Thread,
    may_be_inline: bool,
) -> bool {
    let mut closing = *file.closing.lock();
    if closing == Closing::InDoubt {
        let ino = file.ino;
        closing = match writer.waiting_call().await {
            Some(call)
                if call.is_queued_io()
                    && looks.at(writer, move || writer.can_write_to(ino.0)).await
                        == Some(false) =>
            {
                Closing::Unexpected
            }
            Some(_) => Closing::Expected,
            None if may_be_inline => Closing::Unexpected,
            None => Closing::untraced(writer),
        };
        *file.closing.lock() = closing;
    }
    matches!(closing, Closing::Unexpected | Closing::Withheld)
}
