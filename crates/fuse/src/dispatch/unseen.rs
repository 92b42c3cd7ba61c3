//! A caller that the daemon cannot see may only read.
//!
//! The kernel gives the id 0 to every thread outside the daemon's pid namespace. Such callers cannot be told
//! apart, and their calls, groups and capabilities cannot be looked up, so their changes could not be kept
//! whole or checked (journal/unseen-callers.md). The same goes for a caller that a security module hides, unless the
//! mount is a best-effort one (journal/best-effort-mounts.md).

use std::sync::Once;
use std::sync::atomic::{AtomicU32, Ordering};

use fuse_abi::linux::fuse_write_in;
use tarn_fs::{Errno, Result};
use tarn_linux::threads::Thread;

use super::Dispatcher;
use super::heading::Heading;
use super::request::{Op, Request};
use super::table::Effect;
use crate::caller::{Caller, Origin};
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

    fn refuses(&self, effect: Effect, caller: Caller) -> bool {
        match caller.origin {
            Origin::Unseen if changes_or_locks(effect) => self.unseen.call_once(|| {
                tracing::warn!(
                    "programs outside the daemon's pid namespace may only read, and get EPERM for any \
                     change or lock: run the daemon with hostPID or --pid=host, or in a process \
                     namespace that they share"
                );
            }),
            Origin::Program if self.refuses_hidden && changes_or_locks(effect) && self.is_hidden(effect, caller.thread) => {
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

    fn is_hidden(&self, effect: Effect, thread: Thread) -> bool {
        if effect.writes_file() && self.last_seen.load(Ordering::Relaxed) == thread.0 {
            return false;
        }
        let is_hidden = thread.is_hidden();
        self.last_seen.store(if is_hidden { 0 } else { thread.0 }, Ordering::Relaxed);
        is_hidden
    }
}

impl Dispatcher {
    /// Fails if an unseen or hidden caller asks for a change or a lock.
    pub(super) fn admit(
        &self,
        request: &Request<'_>,
        heading: &Heading,
        caller: Caller,
    ) -> Result<()> {
        if !self.admission.refuses(heading.effect, caller) {
            return Ok(());
        }
        let (KernelCache { nodes, notifier, .. }, node) = (&*self.adapter.cache, heading.node);
        // A write through the kernel's pages has changed them already, and a mapping would go on showing
        // that. Its caller may have one locked, so the reply does not wait.
        if let Op::Write(fuse_write_in { offset, size, flags, .. }, _) = request.op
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
fn changes_or_locks(effect: Effect) -> bool {
    effect.is_change() || matches!(effect, Effect::Locks | Effect::BeginsBatch)
}
