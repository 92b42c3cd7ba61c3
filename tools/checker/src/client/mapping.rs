//! A shared mapping of a file.
//!
//! The kernel copies to and from it on our behalf. A page that cannot be had is then an error,
//! where touching it ourselves would be a SIGBUS that killed other threads inside their writes.

use std::ffi::c_void;
use std::fs::File;
use std::io;
use std::ptr::null_mut;

use rustix::mm::{MapFlags, MsyncFlags, ProtFlags, mmap, msync, munmap};

use super::steps::During;
use crate::history::Outcome;
use crate::history::content::describe;

pub(super) struct Mapping {
    address: *mut c_void,
    length: usize,
}

// SAFETY: a mapping belongs to the process, and this is its only handle.
unsafe impl Send for Mapping {}

impl Mapping {
    pub(super) fn new(file: &File, length: usize, writable: bool) -> io::Result<Self> {
        let protection =
            if writable { ProtFlags::READ | ProtFlags::WRITE } else { ProtFlags::READ };
        // SAFETY: the kernel chooses the address, so nothing is mapped over.
        let address = unsafe { mmap(null_mut(), length, protection, MapFlags::SHARED, file, 0) };
        Ok(Self { address: address.during("mmap")?, length })
    }

    pub(super) fn load(&self) -> io::Result<Outcome> {
        Ok(Outcome::Contents(describe(&self.bytes()?)))
    }

    pub(super) fn bytes(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0u8; self.length];
        copy(self.address, bytes.as_mut_ptr().cast(), self.length).during("load")?;
        Ok(bytes)
    }

    /// Fills the mapping and syncs it.
    pub(super) fn store(&self, bytes: &[u8]) -> io::Result<()> {
        assert_eq!(bytes.len(), self.length);
        copy(bytes.as_ptr().cast_mut().cast(), self.address, self.length).during("store")?;
        // SAFETY: the range is this mapping.
        unsafe { msync(self.address, self.length, MsyncFlags::SYNC) }.during("msync")
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: no reference into the mapping was ever made.
        unsafe { munmap(self.address, self.length) }.ok();
    }
}

fn copy(from: *mut c_void, to: *mut c_void, length: usize) -> io::Result<()> {
    let [from, to] = [from, to].map(|iov_base| libc::iovec { iov_base, iov_len: length });
    // SAFETY: both ranges are `length` long, and nothing else refers to the one that is written.
    match unsafe { libc::process_vm_readv(libc::getpid(), &to, 1, &from, 1, 0) } {
        -1 => Err(io::Error::last_os_error()),
        copied if copied as usize == length => Ok(()),
        _ => Err(io::Error::from_raw_os_error(libc::EFAULT)),
    }
}
