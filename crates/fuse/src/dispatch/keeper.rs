//! The requests of the thread that holds on to pages. A write-back is waiting for it, so none may need a lease.

use fuse_abi::linux::fuse_opcode::*;
use fuse_abi::linux::*;
use tarn_fs::{Errno, Result};
use tarn_linux::dentry::NodeId;
use tarn_linux::notifier::Notifier;
use tarn_linux::request::Request;
use zerocopy::FromZeros;

use super::replies::Reply;

pub(super) fn answer(request: &Request<'_>, notifier: &Notifier) -> Result<Reply> {
    let node = request.node();
    match request.kind() {
        // It needs no permission, so the kernel can discard this. Taking it could make the kernel drop the pages.
        Ok(FUSE_GETATTR) => {
            notifier.void_replies(node);
            let mode = if node == NodeId::ROOT { libc::S_IFDIR } else { libc::S_IFREG };
            let attr = fuse_attr { mode, ..FromZeros::new_zeroed() };
            Ok(Reply::of(&fuse_attr_out { attr, ..FromZeros::new_zeroed() }))
        }
        // No real handle has this number, so its RELEASE does nothing.
        Ok(FUSE_OPEN | FUSE_OPENDIR) => {
            let open_flags = FOPEN_KEEP_CACHE | FOPEN_NOFLUSH;
            Ok(Reply::of(&fuse_open_out { fh: u64::MAX, open_flags, backing_id: 0 }))
        }
        Ok(FUSE_GETXATTR) => Err(Errno(libc::ENODATA)),
        _ => Err(Errno(libc::EPERM)),
    }
}
