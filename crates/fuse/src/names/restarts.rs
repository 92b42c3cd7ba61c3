//! Keeping a run's rename from showing an outsider a name that is not durable.
//!
//! The kernel moves a name together with the rest of its life, and nothing can end that while the rename has its locks. The name is
//! doubtful then, which stops whoever has yet to pass its directory. But if an outsider may have passed, a member's rename of a
//! lasting name gets ESTALE, and the kernel starts it again once the name has been withdrawn.
//! It does that only once. A call that has started again already waits for the store instead.

use tarn_fs::{Errno, Party, Result};
use tarn_linux::dentry::{Dentry, NodeId};

use super::Names;

impl Names {
    /// Call this before the `moves` are made. Returns the directories into which they will carry a life.
    pub(super) fn end_lives_of(
        &self,
        moves: &[(&Dentry, &Dentry)],
        is_second_try: bool,
    ) -> Result<Vec<NodeId>> {
        if !self.cache.is_cached() || !Party::current().is_member() {
            return Ok(Vec::new());
        }
        let mirror = &self.cache.mirror;
        let lasting = moves.iter().filter(|(from, _)| mirror.has_lasting_name(from));
        let carried_into = Vec::from_iter(lasting.map(|(_, to)| to.directory));
        if !is_second_try && self.may_meet_outsider(&carried_into) {
            moves.iter().for_each(|(from, _)| mirror.bar_lasting_name(from));
            return Err(Errno(libc::ESTALE));
        }
        Ok(carried_into)
    }

    /// Ask this again once the mirror knows of the moves. Whoever passes those `directories` later finds the names doubtful.
    pub(super) fn may_meet_outsider(&self, directories: &[NodeId]) -> bool {
        directories.iter().any(|it| self.filesystem.outsiders.may_be_in(self.nodes.ino(*it)))
    }
}
