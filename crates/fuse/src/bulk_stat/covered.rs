//! What other mounts hide from a caller, as a container's masks do.
//!
//! An `lstat` stops at a mount point, but the daemon sees what lies under it.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use tarn_format::Ino;
use tarn_fs::{Filesystem, Result};

use crate::mount_table::{MountEntry, View};
use crate::threads::Thread;

/// Callers can make mounts of their own, and must not thereby make a request long.
const TABLE_BYTES_MAX: u64 = 1 << 20;
const STEPS_MAX: usize = 4096;

/// The inodes of the volume on which `thread` has something mounted.
///
/// `None` if they cannot be told, for `directory` and all below it. A caller can choose a root from
/// which its table shows only some mounts, so that table must show one that `directory` is in.
pub(super) async fn covered(
    filesystem: &Filesystem,
    mount: &MountEntry,
    thread: Thread,
    directory: Ino,
) -> Result<Option<BTreeSet<Ino>>> {
    let Some(table) = thread.mount_table(TABLE_BYTES_MAX) else { return Ok(None) };
    let View { roots, covered } = mount.view_in(&table);
    if roots.iter().chain(&covered).map(|path| path.iter().count()).sum::<usize>() > STEPS_MAX {
        return Ok(None);
    }
    let (mut root_inodes, mut covered_inodes) = (BTreeSet::new(), BTreeSet::new());
    for root in roots {
        root_inodes.extend(resolve(filesystem, &root).await?);
    }
    for path in covered {
        covered_inodes.extend(resolve(filesystem, &path).await?);
    }
    Ok(is_within(filesystem, directory, &root_inodes).await?.then_some(covered_inodes))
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
