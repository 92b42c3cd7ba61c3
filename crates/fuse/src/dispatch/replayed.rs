//! The requests of the thread that replays other mounts' changes. None of them changes anything.

use tarn_fs::{AttributeChanges, Errno, RenameMode, Result};
use tarn_inotify::Phantom;
use tarn_linux::dentry::Dentry;

use super::Exchange;
use super::replies::Reply;
use super::request::{Op, Request};

impl Exchange<'_> {
    #[inline(never)]
    pub(super) fn start_replayed(self, request: &Request<'_>) -> Result<Option<Reply>> {
        let (adapter, node, caller) = (&self.scope.get().adapter, self.heading.node, self.caller);
        let reply = match (request.op, Phantom::of(node)) {
            (Op::Lookup { name }, _) => {
                let work = adapter.replay.lookup(caller.thread, request.dentry(name));
                return self.answer(|| work);
            }
            (Op::GetAttr(_) | Op::SetAttr(_), Some(phantom)) => phantom.entry().1.into(),
            // The kernel caches the attributes of a real inode, so the reply must show the true
            // ones.
            (Op::GetAttr(_), None) => {
                return self.answer(|| adapter.attributes.stat(caller, node, None));
            }
            (Op::SetAttr(_), None) => {
                let nothing = AttributeChanges::default();
                let check = adapter.check(caller, [node; 2]);
                let work = async move {
                    adapter.attributes.set_attributes(&check, node, None, nothing, false).await
                };
                return self.answer(|| work);
            }
            (Op::Make { mode, target: [], .. }, _) => {
                adapter.replay.phantom(mode & libc::S_IFMT == libc::S_IFDIR).entry().into()
            }
            (Op::Rename { name, new_directory: directory, new_name, flags: 0 }, _) => {
                adapter.replay.require_roles_shown()?;
                let (from, to) =
                    (request.dentry(name), Dentry { directory, name: new_name.to_vec() });
                if adapter.replay.shows_real_directory(&from) {
                    adapter.cache.nodes.note_renamed(
                        &from,
                        &to,
                        RenameMode::Replace,
                        Default::default(),
                    );
                }
                ().into()
            }
            (Op::Open(_) | Op::OpenDir, _) => Reply::of_own_open(),
            (Op::RmDir { .. }, _) => adapter.replay.require_roles_shown()?.into(),
            (Op::Unlink { .. } | Op::Flush(_), _) => ().into(),
            (Op::GetXattr { .. }, _) => return Err(Errno(libc::ENODATA)),
            (Op::Undecodable(error), _) => return Err(error),
            // ENOSYS would make the kernel stop sending such requests for anybody.
            _ => return Err(Errno(libc::EPERM)),
        };
        Ok(Some(reply))
    }
}
