//! What other mounts hide from a caller, as a container's masks do.
//!
//! An `lstat` stops at a mount point, but the daemon sees what lies under it.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use tarn_format::Ino;
use tarn_fs::{Filesystem, Result};
use tarn_linux::mount_table::{MountEntry, View};
use tarn_linux::threads::Thread;

/// Callers can make mounts of their own, and must not thereby make a request long.
const TABLE_BYTES_MAX: u64 = 1 << 20;
const STEPS_MAX: usize = 4096;

/// The places in the volume on which a caller has something mounted.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Covered {
    pub(crate) inodes: BTreeSet<Ino>,
    /// Their own names. The caller may rename a directory above one, so that its path leads us to
    /// another inode, but cannot rename a mount point.
    names: BTreeSet<Vec<u8>>,
}

impl Covered {
    pub(crate) fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    /// Whether one of them is at `name` in `parent`, or below that.
    pub(crate) async fn has_any_from(
        &self,
        filesystem: &Filesystem,
        (parent, name): (Ino, &[u8]),
    ) -> Result<bool> {
        let top = BTreeSet::from_iter(filesystem.names.resolve(parent, name).await?);
        for &ino in &self.inodes {
            if is_within(filesystem, ino, &top).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn may_hide(&self, path: &[u8]) -> bool {
        path.split(|byte| *byte == b'/').any(|name| self.names.contains(name))
    }
}

/// What `thread`'s mounts cover.
///
/// `None` if they cannot be told, for `directory` and all below it. A caller can choose a root from
/// which its table shows only some mounts, so that table must show one that `directory` is in.
pub(crate) async fn covered(
    filesystem: &Filesystem,
    mount: &MountEntry,
    thread: Thread,
    directory: Ino,
) -> Result<Option<Covered>> {
    let Some(table) = thread.mount_table(TABLE_BYTES_MAX) else { return Ok(None) };
    let View { roots, covered } = mount.view_in(&table);
    if roots.iter().chain(&covered).map(|path| path.iter().count()).sum::<usize>() > STEPS_MAX {
        return Ok(None);
    }
    let (mut root_inodes, mut covered_inodes) = (BTreeSet::new(), BTreeSet::new());
    for root in roots {
        root_inodes.extend(resolve(filesystem, &root).await?);
    }
    let names = covered.iter().filter_map(|path| Some(path.file_name()?.as_bytes().to_vec()));
    let names = names.collect();
    for path in covered {
        covered_inodes.extend(resolve(filesystem, &path).await?);
    }
    let covered = Covered { inodes: covered_inodes, names };
    Ok(is_within(filesystem, directory, &root_inodes).await?.then_some(covered))
}

/// What has the absolute `path` in the volume.
async fn resolve(filesystem: &Filesystem, path: &Path) -> Result<Option<Ino>> {
    let mut ino = Ino::ROOT;
    for name in path.iter().skip(1) {
        let Some(next) = filesystem.names.resolve(ino, name.as_bytes()).await? else {
            return Ok(None);
        };
        ino = next;
    }
    Ok(Some(ino))
}

async fn is_within(
    filesystem: &Filesystem,
    mut directory: Ino,
    roots: &BTreeSet<Ino>,
) -> Result<bool> {
    for _ in 0..STEPS_MAX {
        if roots.contains(&Ino::ROOT) || roots.contains(&directory) {
            return Ok(true);
        } else if directory == Ino::ROOT {
            break;
        }
        directory = filesystem.inodes.stat(directory).await?.attributes.parent;
    }
    Ok(false)
}
