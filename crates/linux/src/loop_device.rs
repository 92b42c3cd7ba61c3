//! The empty block device that a `fuseblk` mount must have. The kernel passes `sync` and `syncfs` on only to
//! such a mount (journal/syncfs.md). Nothing is ever read from the device, or written to it.

use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::{io, mem, thread};

use linux_raw_sys::loop_device::{
    LO_FLAGS_AUTOCLEAR, LOOP_CONFIGURE, LOOP_CTL_GET_FREE, loop_config,
};
use rustix::fs::{
    AtFlags, Dev, FileType, MemfdFlags, Mode, OFlags, makedev, memfd_create, mkdirat, mknodat,
    openat, unlinkat,
};
use rustix::io::Errno;
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};
use rustix::thread::{UnshareFlags, unshare_unsafe};

/// Each try that fails has lost a free device to somebody else, and a machine may start very many mounts at once.
const TRIES_MAX: usize = 4096;

/// A loop device, which the kernel frees once this has been dropped and nothing is mounted from it.
pub(crate) struct LoopDevice {
    nodes: OwnedFd,
    _open: OwnedFd,
}

impl LoopDevice {
    /// Takes a free one, and gives it the relative path `name`, which only [`Self::while_named`] sees.
    pub(crate) fn named(name: &Path) -> io::Result<Self> {
        let (control, nodes) = (File::open("/dev/loop-control")?, private_directory()?);
        let parents = name.ancestors().skip(1).filter(|it| !it.as_os_str().is_empty());
        for parent in Vec::from_iter(parents).into_iter().rev() {
            mkdirat(&nodes, parent, Mode::RWXU)?;
        }
        // It has no bytes, so that udev finds nothing to probe.
        let backing = memfd_create("tarn", MemfdFlags::CLOEXEC)?;
        for _ in 0..TRIES_MAX {
            mknodat(&nodes, name, FileType::BlockDevice, Mode::RWXU, find_free(&control)?)?;
            let opened = openat(&nodes, name, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty());
            match opened.map_err(io::Error::from).and_then(|it| configure(it, &backing)) {
                Err(error) if matches!(error.raw_os_error(), Some(libc::EBUSY | libc::ENXIO)) => {
                    unlinkat(&nodes, name, AtFlags::empty())?;
                }
                outcome => return Ok(Self { nodes, _open: outcome? }),
            }
        }
        Err(Errno::BUSY.into())
    }

    /// Runs `work` on a thread from whose working directory the device's name leads to it. The outer error says that no
    /// thread may have such a directory.
    pub(crate) fn while_named<T: Send>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send,
    ) -> io::Result<io::Result<T>> {
        let run = || {
            // SAFETY: the thread still shares our descriptors.
            unsafe { unshare_unsafe(UnshareFlags::FS) }?;
            rustix::process::fchdir(&self.nodes)?;
            Ok(work())
        };
        thread::scope(|scope| match thread::Builder::new().spawn_scoped(scope, run) {
            Ok(thread) => thread.join().expect("it does not panic"),
            Err(error) => Ok(Err(io::Error::other(format!("cannot start a thread: {error}")))),
        })
    }
}

/// A descriptor that stands for the block device with this `number`. A container's `/dev` may have no node for it.
pub(crate) fn node_of(number: Dev) -> io::Result<OwnedFd> {
    let nodes = private_directory()?;
    mknodat(&nodes, "device", FileType::BlockDevice, Mode::RWXU, number)?;
    Ok(openat(&nodes, "device", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}

/// Parses `major:minor`.
pub(crate) fn parse_number(text: &str) -> Option<Dev> {
    let (major, minor) = text.trim_end().split_once(':')?;
    Some(makedev(major.parse().ok()?, minor.parse().ok()?))
}

/// The root of a new tmpfs that is in no tree, so a kill leaves nothing of it.
fn private_directory() -> io::Result<OwnedFd> {
    let context = fsopen("tmpfs", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&context)?;
    Ok(fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?)
}

fn find_free(control: &File) -> io::Result<Dev> {
    // SAFETY: it takes no argument.
    let index = match unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE as _) } {
        -1 => return Err(io::Error::last_os_error()),
        index => index,
    };
    // The index is not the minor number, if the driver leaves room for partitions.
    let number = std::fs::read_to_string(format!("/sys/block/loop{index}/dev"))?;
    parse_number(&number).ok_or_else(|| io::ErrorKind::InvalidData.into())
}

fn configure(device: OwnedFd, backing: &OwnedFd) -> io::Result<OwnedFd> {
    // SAFETY: it holds only numbers.
    let mut config: loop_config = unsafe { mem::zeroed() };
    (config.fd, config.info.lo_flags) = (backing.as_raw_fd() as u32, LO_FLAGS_AUTOCLEAR as u32);
    // SAFETY: it reads one `loop_config`.
    match unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE as _, &raw const config) } {
        0 => Ok(device),
        _ => Err(io::Error::last_os_error()),
    }
}
