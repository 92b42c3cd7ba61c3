//! A caller that the daemon cannot see may only read.
//!
//! The kernel gives the id 0 to every thread outside the daemon's pid namespace. Such callers cannot be told
//! apart, and their calls, groups and capabilities cannot be looked up, so their changes could not be kept
//! whole or checked (journal/unseen-callers.md). The same goes for a caller that a security module hides, unless the
//! mount is a best-effort one (journal/best-effort-mounts.md).

use std::sync::Once;
use std::sync::atomic::{AtomicU32, Ordering};

use fuse_abi::linux::fuse_opcode::*;
use fuse_abi::linux::{fuse_ioctl_in, fuse_lk_in, fuse_write_in};
use tarn_fs::{Errno, Result};
use tarn_linux::request::Request;
use tarn_linux::threads::Thread;

use super::Dispatcher;
use crate::caller::{Caller, Origin};
use crate::ioctls::{BEGIN_BATCH, BEGIN_RUN};
use crate::kernel_cache::KernelCache;

/// Decides who may change or lock.
pub(super) struct Admission {
    refuses_hidden: bool,
    /// The thread that was last found not to be hidden. Its writes are spared another look.
    last_seen: AtomicU32,
    /// The log says once why each kind of caller is refused.
    unseen: Once,
    hidden: Once,
}

impl Admission {
    pub(super) fn new(refuses_hidden: bool) -> Self {
        Self { refuses_hidden, last_seen: 0.into(), unseen: Once::new(), hidden: Once::new() }
    }

    fn refuses(&self, request: &Request<'_>, caller: Caller) -> bool {
        match caller.origin {
            Origin::Unseen if changes_or_locks(request) => self.unseen.call_once(|| {
                tracing::warn!(
                    "programs outside the daemon's pid namespace may only read, and get EPERM for any \
                     change or lock: run the daemon with hostPID or --pid=host, or in a process \
                     namespace that they share"
                );
            }),
            Origin::Program if self.refuses_hidden && changes_or_locks(request) && self.is_hidden(request, caller.thread) => {
                self.hidden.call_once(|| {
                    tracing::warn!(
                        "programs that a security module keeps the daemon from tracing may only read, and \
                         get EPERM for any change or lock: let it trace them, or mount with --best-effort"
                    );
                });
            }
            _ => return false,
        }
        true
    }

    fn is_hidden(&self, request: &Request<'_>, thread: Thread) -> bool {
        if request.written_file().is_some() && self.last_seen.load(Ordering::Relaxed) == thread.0 {
            return false;
        }
        let is_hidden = thread.is_hidden();
        self.last_seen.store(if is_hidden { 0 } else { thread.0 }, Ordering::Relaxed);
        is_hidden
    }
}

impl Dispatcher {
    /// Fails if an unseen or hidden caller asks for a change or a lock.
    pub(super) fn admit(&self, request: &Request<'_>, caller: Caller) -> Result<()> {
        if !self.admission.refuses(request, caller) {
            return Ok(());
        }
        let (KernelCache { nodes, notifier, .. }, node) = (&*self.adapter.cache, request.node());
        // A write through the kernel's pages has changed them already, and a mapping would go on showing
        // that. Its caller may have one locked, so the reply does not wait.
        if let Some(fuse_write_in { offset, size, flags, .. }) = request.peek(FUSE_WRITE)
            && flags as i32 & libc::O_DSYNC != 0
            && nodes.may_be_mapped(nodes.ino(node))
        {
            let (notifier, bytes) = (notifier.clone(), offset..offset + u64::from(size));
            tokio::spawn(async move { notifier.drop_pages_at_once(node, bytes).await });
        }
        Err(Errno(libc::EPERM))
    }
}

/// A write-back, FLUSH, FSYNC, RELEASE or unlock only finishes what was admitted before. The kernel sends
/// some of those with the id 0 whoever began them.
fn changes_or_locks(request: &Request<'_>) -> bool {
    match request.kind() {
        Ok(kind @ (FUSE_SETLK | FUSE_SETLKW)) => {
            request.peek::<fuse_lk_in>(kind).is_some_and(|it| it.lk.type_ != libc::F_UNLCK as u32)
        }
        Ok(FUSE_IOCTL) => request
            .peek::<fuse_ioctl_in>(FUSE_IOCTL)
            .is_some_and(|it| matches!(it.cmd, BEGIN_BATCH | BEGIN_RUN)),
        _ => request.is_change(),
    }
}
