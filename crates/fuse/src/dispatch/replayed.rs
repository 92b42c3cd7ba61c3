//! The requests of the thread that replays other mounts' changes. None of them changes anything.

use std::io;

use fuse_abi::linux::fuse_opcode::*;
use fuse_abi::linux::*;
use tarn_fs::{AttributeChanges, Errno, RenameMode, Result};
use tarn_inotify::Phantom;
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::request::Request;

use super::Exchange;
use super::meter::Operation;
use super::replies::Reply;

impl Exchange<'_> {
    pub(super) fn start_replayed(self, mut request: Request<'_>) -> Result<Option<Reply>> {
        let (adapter, node, caller) = (&self.scope.get().adapter, request.node(), self.caller);
        let reply = match (request.kind().map_err(io::Error::from)?, Phantom::of(node)) {
            (FUSE_LOOKUP, _) => {
                let work = adapter.replay.lookup(caller.thread, request.take_dentry()?);
                return self.answer(Operation::Lookup, work);
            }
            (FUSE_GETATTR | FUSE_SETATTR, Some(phantom)) => phantom.entry().1.into(),
            // The kernel caches the attributes of a real inode, so the reply must show the true
            // ones.
            (FUSE_GETATTR, None) => {
                return self.answer(Operation::Stat, adapter.attributes.stat(caller, node, None));
            }
            (FUSE_SETATTR, None) => {
                let nothing = AttributeChanges::default();
                let check = adapter.check(caller, [node; 2]);
                let work = async move {
                    adapter.attributes.set_attributes(&check, node, None, nothing, false).await
                };
                return self.answer(Operation::SetAttr, work);
            }
            (kind @ (FUSE_MKNOD | FUSE_MKDIR), _) => {
                adapter.replay.phantom(kind == FUSE_MKDIR).entry().into()
            }
            (FUSE_RENAME, _) => {
                adapter.replay.require_roles_shown()?;
                let directory = NodeId(request.take()?);
                let (from, to) =
                    (request.take_dentry()?, Dentry { directory, name: request.take_name()? });
                if adapter.replay.shows_real_directory(&from) {
                    adapter.cache.nodes.note_renamed(&from, &to, RenameMode::Replace);
                }
                ().into()
            }
            // No real handle has this number, so its RELEASE does nothing.
            (FUSE_OPEN | FUSE_OPENDIR, _) => {
                let open_flags = FOPEN_KEEP_CACHE | FOPEN_DIRECT_IO | FOPEN_NOFLUSH;
                Reply::of(&fuse_open_out { fh: u64::MAX, open_flags, backing_id: 0 })
            }
            (FUSE_RMDIR, _) => adapter.replay.require_roles_shown()?.into(),
            (FUSE_UNLINK | FUSE_FLUSH, _) => ().into(),
            (FUSE_GETXATTR, _) => return Err(Errno(libc::ENODATA)),
            // ENOSYS would make the kernel stop sending such requests for anybody.
            _ => return Err(Errno(libc::EPERM)),
        };
        Ok(Some(reply))
    }
}
