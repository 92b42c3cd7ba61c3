//! A block device with nothing on it, which a `fuseblk` mount must have.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use rustix::fs::{MemfdFlags, memfd_create};

const LOOP_CTL_GET_FREE: libc::Ioctl = 0x4C82;
const LOOP_CONFIGURE: libc::Ioctl = 0x4C0A;
const LO_FLAGS_AUTOCLEAR: u32 = 4;

/// Returns its path and a descriptor. It clears itself once that is closed and nothing is mounted on it.
pub(super) fn attach() -> io::Result<(String, File)> {
    let backing = File::from(memfd_create("tarn", MemfdFlags::CLOEXEC)?);
    backing.set_len(4096)?;
    let control = File::open("/dev/loop-control")?;
    loop {
        // SAFETY: it takes no argument.
        let number = unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE) };
        if number < 0 {
            return Err(io::Error::last_os_error());
        }
        let path = format!("/dev/loop{number}");
        let device = File::options().read(true).write(true).open(&path)?;
        // A `loop_config`, with its `fd` and its `info.lo_flags`.
        let mut config = [0_u32; 76];
        (config[0], config[15]) = (backing.as_raw_fd() as u32, LO_FLAGS_AUTOCLEAR);
        // SAFETY: it reads a `loop_config`, which has this size.
        if unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE, config.as_ptr()) } == 0 {
            return Ok((path, device));
        }
        let error = io::Error::last_os_error();
        if error.raw_os_error() != Some(libc::EBUSY) {
            return Err(error);
        }
    }
}
