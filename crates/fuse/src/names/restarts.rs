//! Keeping a run's rename from giving the kernel a name that is not durable.
//!
//! The kernel moves a name together with the rest of its life, and nothing can end that while the rename has its locks. So a
//! member's rename of a lasting name gets ESTALE, and the kernel starts it again once the name has been withdrawn.
//! It does that only once. A call that has started again already waits for the store instead.

use tarn_fs::{Errno, Party, Result};
use tarn_linux::dentry::Dentry;

use super::Names;

impl Names {
    /// Call this before `sources` are moved. Returns whether the reply must wait until that is durable.
    pub(super) fn end_lives_of(&self, sources: &[&Dentry], is_second_try: bool) -> Result<bool> {
        if !self.cache.is_cached() || !Party::current().is_member() {
            return Ok(false);
        }
        let mirror = &self.cache.mirror;
        match sources.iter().any(|source| mirror.has_lasting_name(source)) {
            true if !is_second_try => {
                sources.iter().for_each(|source| mirror.bar_lasting_name(source));
                Err(Errno(libc::ESTALE))
            }
            is_any_lasting => Ok(is_any_lasting),
        }
    }
}
