//! What kind of mount is asked for.

use std::io;

use super::Lack;

/// How a mount appears to the kernel.
#[derive(Clone, Debug)]
pub struct MountOptions {
    /// The volume's URL, for the mount table.
    pub source: String,
    /// Have the kernel refuse every change.
    pub read_only: bool,
    /// The volume never changes, so the kernel may keep its pages when the daemon has gone.
    pub is_snapshot: bool,
    /// Id-mapped mounts can be made of it. Its requests then lack their callers' ids: see [`crate::id_maps`].
    pub allows_id_maps: bool,
    /// Mount for writing in spite of any [`Lack`].
    pub is_best_effort: bool,
}

impl MountOptions {
    /// Whether a [`Lack`] refuses the mount.
    pub fn is_strict(&self) -> bool {
        !self.read_only && !self.is_best_effort
    }

    /// Fails for `lack`, or else logs it.
    pub(super) fn do_without(&self, lack: Lack) -> io::Result<()> {
        if self.is_strict() {
            return Err(io::Error::other(lack));
        }
        tracing::warn!("{lack}");
        Ok(())
    }
}
