//! The truncation of an `open` with `O_TRUNC`, which the kernel asks for once it has granted that open.

use tarn_fs::{Errno, Handle, Result, Stat};
use tarn_mirror::ReplyMark;

use super::InodeAttributes;
use crate::caller::Caller;
use crate::open_files::Closing;
use crate::permissions::set_id;

impl InodeAttributes {
    /// Begins a rewrite through `handle`, and returns the attributes with a mark from before they were read.
    pub(super) async fn empty(
        &self,
        caller: Caller,
        handle: Handle,
        drops_privileges: bool,
    ) -> Result<(Stat, ReplyMark)> {
        let (file, thread) = (self.files.get(handle)?, caller.thread);
        let mut closing = *file.closing.lock();
        if matches!(closing, Closing::InDoubt | Closing::Unexpected) {
            // A ring leaves such an open to a worker, which the OPEN did not show.
            closing = Closing::at_open(thread, thread.waiting_call().await, false);
            *file.closing.lock() = closing;
        }
        let is_unattended = closing.may_never_come(self.cache.looks(), thread).await;
        let lost = set_id::drop_known_bits(&self.cache, caller, file.ino, drops_privileges).await?;
        let turn = file.write_calls.while_locked().await;
        self.filesystem.commits.commit_before_emptying(file.ino).await?;
        // The file could not be filled again.
        if self.cache.is_stopping() {
            return Err(Errno(libc::ENOTCONN));
        }
        let (holding, mark) = (self.notifier.holding(file.ino), self.nodes.mark());
        let stat = self.filesystem.handles.empty(handle).await?;
        self.filesystem.writes.drop_privileges(handle, lost)?;
        drop((holding, turn));
        file.holders.lock().note_change(thread);
        if is_unattended {
            let save = async {
                self.filesystem.commits.commit(handle).await?;
                self.filesystem.handles.store_as_close_would(file.ino).await
            };
            Box::pin(save).await.inspect_err(|_| self.cache.fail_opening(file.ino, thread))?;
            Box::pin(self.cache.show_truncation(file.ino)).await;
        }
        Ok((stat, mark))
    }
}
