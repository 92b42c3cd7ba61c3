//! An `ioctl` on a directory that does the work of hundreds of `lstat` calls in one request.
//!
//! It goes through the mount itself, so any user can make it, also from a container. The buffer
//! holds the paths on the way in, and what was found on the way out, both in postcard's encoding.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tarn_format::{Attributes, Ino, Time};
use tarn_fs::{Errno, Filesystem, Stat};
use tarn_linux::mount_table::MountEntry;

use crate::caller::Caller;
use crate::covered::covered;
use crate::kernel_attributes::type_bits;

/// The most that the number of an `ioctl` can describe on every architecture.
const BUFFER_BYTES: usize = (1 << 13) - 1;
/// So many [`Stamp`]s always fit in the buffer.
const PATHS_MAX: usize = 128;
/// The number of the `ioctl`.
pub(crate) const BULK_STAT: u32 = libc::_IOWR::<[u8; BUFFER_BYTES]>(b'T' as u32, 0x20) as u32;
/// The same, of a daemon that follows the stamps with their modes.
pub(crate) const BULK_STAT_WITH_MODES: u32 = BULK_STAT + 1;

/// The attributes of which one at least differs after any change to an inode.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    /// `st_ino`.
    pub ino: u64,
    /// `st_size`.
    pub size: u64,
    /// `st_mtime`, in nanoseconds.
    pub modified: Time,
    /// `st_ctime`, in nanoseconds.
    pub changed: Time,
    /// `st_mode`.
    #[serde(skip)]
    pub mode: u32,
}

/// The stamp of each of `paths` below `directory`, which must be in a mount of Tarn.
///
/// It follows no symbolic link and crosses no mount point. A path gives `None` if it is absent, if a
/// mount may hide it, if another mount may commit it late, if it lacks writes, or if the caller may not be allowed to see it.
/// Paths in sorted order are the quickest.
pub fn bulk_stat(directory: BorrowedFd<'_>, paths: &[&[u8]]) -> io::Result<Vec<Option<Stamp>>> {
    let mut stamps = Vec::with_capacity(paths.len());
    while stamps.len() < paths.len() {
        let rest = &paths[stamps.len()..];
        // The list and each path are preceded by a length, of up to two bytes.
        let mut bytes = 2;
        let fit = rest.iter().take(PATHS_MAX).take_while(|path| {
            bytes += 2 + path.len();
            bytes <= BUFFER_BYTES
        });
        let (group, mut buffer) = (&rest[..fit.count().max(1)], [0; BUFFER_BYTES]);
        postcard::to_slice(group, &mut buffer).map_err(io::Error::other)?;
        // SAFETY: the number says how large the buffer is, and the kernel keeps within that.
        if unsafe {
            libc::ioctl(directory.as_raw_fd(), BULK_STAT_WITH_MODES as _, buffer.as_mut_ptr())
        } != 0
        {
            return Err(io::Error::last_os_error());
        }
        match postcard::from_bytes::<(Vec<Option<Stamp>>, Vec<u32>)>(&buffer) {
            Ok((answers, modes)) if [answers.len(), modes.len()] == [group.len(); 2] => {
                let with_mode = |(stamp, mode): (Option<_>, _)| Some(Stamp { mode, ..stamp? });
                stamps.extend(answers.into_iter().zip(modes).map(with_mode));
            }
            _ => return Err(io::ErrorKind::InvalidData.into()),
        }
    }
    Ok(stamps)
}

/// The daemon's side: turns the buffer that came in into the one to send back.
pub(crate) async fn answer(
    filesystem: &Filesystem,
    mount: &MountEntry,
    caller: Caller,
    directory: Ino,
    buffer: &[u8],
) -> tarn_fs::Result<Bytes> {
    let paths = postcard::from_bytes::<Vec<&[u8]>>(buffer).ok();
    let paths = paths.filter(|paths| paths.len() <= PATHS_MAX).ok_or(Errno(libc::EINVAL))?;
    let may_search = |directory: &Attributes| surely_may_search(caller, directory);
    let stats = match covered(filesystem, mount, caller.thread, directory).await? {
        Some(covered) => {
            let stats =
                filesystem.inodes.stat_paths(directory, &paths, &covered.inodes, may_search);
            let shown = |(stat, path): (Option<Stat>, &&[u8])| {
                stat.filter(|it| {
                    !covered.may_hide(path) && !filesystem.handles.lacks_writes(it.ino)
                })
            };
            stats.await?.into_iter().zip(&paths).map(shown).collect()
        }
        None => vec![None; paths.len()],
    };
    let stamp = |Stat {
                     ino,
                     attributes: Attributes { size, modified, changed, kind, mode, .. },
                 }| {
        Stamp { ino: ino.0, size, modified, changed, mode: type_bits(kind) | u32::from(mode) }
    };
    let stamps: Vec<_> = stats.into_iter().map(|stat| stat.map(stamp)).collect();
    let modes: Vec<_> = stamps.iter().map(|stamp| stamp.map_or(0, |it| it.mode)).collect();
    Ok(postcard::to_stdvec(&(stamps, modes)).expect("stamps serialise").into())
}

/// Whether `caller` may search `directory`, judged by the user and group in the request alone. A
/// caller who would need a supplementary group or a capability is told nothing, and can still ask
/// with `lstat`.
fn surely_may_search(caller: Caller, directory: &Attributes) -> bool {
    let needed = match caller {
        // The kernel has checked nothing here, and does not say which id map applies.
        Caller { mappable: Some(_), .. } => 0o111,
        _ if caller.user == directory.uid => 0o100,
        _ if caller.group == directory.gid => 0o010,
        _ => 0o011,
    };
    directory.mode & needed == needed
}
