//! A caller that the daemon cannot see may only read.
//!
//! The kernel gives the id 0 to every thread outside the daemon's pid namespace. Such callers cannot be told
//! apart, and their calls, groups and capabilities cannot be looked up, so their changes could not be kept
//! whole or checked (journal/unseen-callers.md).

use fuse_abi::linux::fuse_opcode::*;
use fuse_abi::linux::{fuse_ioctl_in, fuse_lk_in, fuse_write_in};
use tarn_fs::{Errno, Result};
use tarn_linux::request::Request;

use super::Dispatcher;
use crate::caller::{Caller, Origin};
use crate::ioctls::{BEGIN_BATCH, BEGIN_RUN};
use crate::kernel_cache::KernelCache;

impl Dispatcher {
    /// Fails if an unseen caller asks for a change or a lock.
    pub(super) fn admit(&self, request: &Request<'_>, caller: Caller) -> Result<()> {
        if caller.origin != Origin::Unseen || !changes_or_locks(request) {
            return Ok(());
        }
        self.explanation.call_once(|| {
            tracing::warn!(
                "programs outside the daemon's pid namespace may only read, and get EPERM for any \
                 change or lock: run the daemon with hostPID or --pid=host, or in a process \
                 namespace that they share"
            );
        });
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
