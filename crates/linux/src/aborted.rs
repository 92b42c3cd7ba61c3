//! Taking the kernel's pages away after the connection has been aborted, as by `umount -f`.
//!
//! The kernel then takes no notification, and opens no file. But it still drops a file's pages, with no request, whenever a
//! direct handle is mapped. So the daemon maps a descriptor that it has [kept](crate::own_calls::Keeper), or borrows one from a program.

use std::collections::BTreeSet;
use std::os::fd::AsFd;
use std::path::Path;
use std::ptr;

use rustix::fs::{AtFlags, CWD, StatxFlags, statfs, statx};
use rustix::io::Errno;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::mount_table::MountEntry;
use crate::threads::Thread;

/// Drops the pages of those of the `files` on `mount` of which a process that we may trace has a descriptor. It can block.
pub fn drop_pages(mount: &MountEntry, mut files: BTreeSet<u64>) {
    for process in Thread::leaders() {
        for link in process.open_places() {
            if let Some(ino) = inode_on(mount, &link).filter(|ino| files.contains(ino))
                && map_borrowed(mount, process, &link).is_some()
            {
                files.remove(&ino);
            }
            if files.is_empty() {
                return;
            }
        }
    }
}

fn inode_on(mount: &MountEntry, link: &Path) -> Option<u64> {
    mount.check_device(CWD, link).ok()?;
    Some(statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?.stx_ino)
}

fn map_borrowed(mount: &MountEntry, process: Thread, link: &Path) -> Option<()> {
    // A mount that has gone has given up its device number, and our close would commit a file on a living one.
    statfs(link).err().filter(|error| *error == Errno::NOTCONN)?;
    let number = link.file_name()?.to_str()?.parse().ok()?;
    let process = pidfd_open(Pid::from_raw(process.0 as i32)?, PidfdFlags::empty()).ok()?;
    let file = pidfd_getfd(process, number, PidfdGetfdFlags::empty()).ok()?;
    mount.holds(&file).then(|| map_briefly(&file))?
}

pub(crate) fn map_briefly(file: impl AsFd) -> Option<()> {
    // SAFETY: the kernel chooses the address, and nothing uses the mapping.
    unsafe {
        let start =
            mmap(ptr::null_mut(), 1, ProtFlags::empty(), MapFlags::PRIVATE, file, 0).ok()?;
        munmap(start, 1).ok()
    }
}
