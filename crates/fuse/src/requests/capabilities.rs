//! What we agree with the kernel as the connection begins.

use std::io;

use fuser::{InitFlags, KernelConfig};

/// Without these the kernel would keep locks to itself, read its pages unasked, or publish a truncation.
const REQUIRED: InitFlags = InitFlags::FUSE_POSIX_LOCKS
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_AUTO_INVAL_DATA)
    .union(InitFlags::FUSE_ATOMIC_O_TRUNC);
const WANTED: InitFlags = InitFlags::FUSE_PARALLEL_DIROPS
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2)
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    .union(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
/// The most that the kernel puts in one WRITE.
const PIECE_BYTES_MAX: u32 = 1 << 20;
/// Read-ahead and releases share this allowance, and a cold read holds its place for a whole GET.
const BACKGROUND_REQUESTS_MAX: u16 = 256;

pub(super) fn negotiate(config: &mut KernelConfig) -> io::Result<()> {
    config
        .add_capabilities(REQUIRED | WANTED & config.capabilities())
        .map_err(|missing| io::Error::other(format!("this kernel's FUSE lacks {missing:?}")))?;
    if !config.capabilities().contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP) {
        // Reading through the pages would allow them, but could return zeros that nobody wrote.
        tracing::warn!("before Linux 6.6, shared mappings of files fail with ENODEV");
    }
    // It would send the pieces of one `O_DIRECT` write side by side, and after it has returned.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
    config.set_max_write(PIECE_BYTES_MAX).expect("within fuser's limits");
    config.set_max_background(BACKGROUND_REQUESTS_MAX).expect("not zero");
    Ok(())
}
