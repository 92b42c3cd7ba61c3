//! Keeping a run's rename from giving the kernel a name that is not durable.
//!
//! The kernel moves a name together with the rest of its life, and nothing can end that while the rename has its locks. So a
//! member's rename of a lasting name gets ESTALE, and the kernel starts it again once the name has been withdrawn.
//! It does that only once. A call that has started again already waits for the store instead.

use std::collections::HashMap;
use std::time::Instant;

use parking_lot::Mutex;
use tarn_fs::{Errno, Party, Result, Timing};
use tarn_linux::dentry::Dentry;
use tarn_linux::threads::Thread;

use super::Names;

/// The threads that have been given ESTALE since their last rename.
#[derive(Default)]
pub(super) struct Restarts(Mutex<HashMap<Thread, Instant>>);

impl Names {
    /// Call this for each request that is answered with ESTALE.
    pub(crate) fn note_restart(&self, thread: Thread) {
        if self.cache.is_cached() {
            let mut restarts = self.restarts.0.lock();
            if restarts.len().is_power_of_two() {
                restarts.retain(|_, at| at.elapsed() < 2 * Timing::OPERATION_DEADLINE);
            }
            restarts.insert(thread, Instant::now());
        }
    }

    /// Call this before `thread` moves `sources`. Returns whether its reply must wait until that is durable.
    pub(super) fn end_lives_of(&self, thread: Thread, sources: &[&Dentry]) -> Result<bool> {
        if !self.cache.is_cached() || !Party::current().is_member() {
            return Ok(false);
        }
        let (mirror, has_restarted) = (&self.cache.mirror, self.restarts.0.lock().remove(&thread));
        match sources.iter().any(|source| mirror.has_lasting_name(source)) {
            true if has_restarted.is_none() => {
                sources.iter().for_each(|source| mirror.bar_lasting_name(source));
                Err(Errno(libc::ESTALE))
            }
            is_any_lasting => Ok(is_any_lasting),
        }
    }
}
