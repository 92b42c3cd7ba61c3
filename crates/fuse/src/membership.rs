//! Which batch or run a process is a member of.
//!
//! Members inherit their batch's tag. But `/proc` shows that to everybody, and anybody can take it on. So it counts only
//! in a process of the user who began the batch, and in the descendants of its maker, or of such a process that carries it.

use std::iter::successors;

use tarn_fs::{BatchMaker, BatchTag, Batches};
use tarn_linux::threads::{Thread, field};

use crate::ioctls::TAG_LIMIT;

/// A process that is further from its user's is taken for no member, which only has its closes wait.
const GENERATIONS_MAX: usize = 64;

/// The tag of the batch that `thread` is a member of. `named` is the user in its request, if it has made one.
pub(crate) fn batch_of(batches: &Batches, thread: Thread, named: Option<u32>) -> Option<BatchTag> {
    let tag = tag_of(thread)?;
    let comes_from = |maker| {
        user_of(thread, named) == Some(maker)
            || ancestors(thread)
                .any(|it| user_of(it, None) == Some(maker) && tag_of(it) == Some(tag))
            || batch_above(batches, thread) == Some(tag)
    };
    batches.admits(tag, comes_from).then_some(tag)
}

/// The tag of the batch whose maker `thread` descends from. That answers for its losses even if it is no member, as when
/// it cannot take the tag, has reset it, or carries that of a batch on another mount.
pub(crate) fn batch_above(batches: &Batches, thread: Thread) -> Option<BatchTag> {
    ancestors(thread).find_map(|Thread(process)| batches.begun_by(process))
}

/// Who is beginning a batch. `None` if its members could not be recognised.
pub(crate) fn maker(thread: Thread, named: u32) -> Option<BatchMaker> {
    let user = tag_of(thread).and(user_of(thread, Some(named)))?;
    Some(BatchMaker { user, process: thread.leader().unwrap_or(thread).0 })
}

fn ancestors(thread: Thread) -> impl Iterator<Item = Thread> {
    successors(thread.parent(), |it| it.parent()).take(GENERATIONS_MAX)
}

/// The real user of `thread`, which a set-user-id program does not change. Without `/proc`, the one that its request has
/// `named` must do.
fn user_of(thread: Thread, named: Option<u32>) -> Option<u32> {
    if !thread.is_visible() {
        return named;
    }
    field(&thread.read("status")?, "Uid:")?.split_whitespace().next()?.parse().ok()
}

/// The value of the resource limit that would carry its tag. `None` if the thread cannot be seen.
fn tag_of(thread: Thread) -> Option<BatchTag> {
    // To `prlimit`, 0 means the daemon itself.
    if thread.is_unseen() {
        return None;
    }
    let mut limit = libc::rlimit64 { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: it sets nothing, and writes to `limit` alone.
    match unsafe { libc::prlimit64(thread.0 as _, TAG_LIMIT as _, std::ptr::null(), &mut limit) } {
        0 => Some(BatchTag(limit.rlim_cur)),
        // Asking about another user's process takes a capability, but anybody may read this file.
        _ => {
            let limits = thread.read("limits")?;
            let soft = limits.split_once("Max file locks")?.1.split_whitespace().next()?;
            Some(BatchTag(soft.parse().unwrap_or(libc::RLIM64_INFINITY)))
        }
    }
}
