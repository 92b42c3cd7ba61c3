//! Saving a change before its call returns.

use std::pin::pin;

use tarn_fs::{Filesystem, Handle, Result};

use super::Writes;
use crate::caller::Caller;
use crate::open_files::OpenFile;

impl Writes {
    /// Does so as an `fsync` would, or for a sandbox as its program's close would. That does not always wait for the store.
    pub(super) async fn save_change(
        &self,
        (handle, file): (Handle, &OpenFile),
        caller: Caller,
    ) -> Result<()> {
        if file.is_synchronous || !file.is_in_sandbox() {
            return self.sync(handle, caller).await;
        }
        let Filesystem { batches, commits, handles, .. } = &*self.filesystem;
        let close = async {
            let is_in_batch = batches.enter(handle, || self.cache.membership.batch_of(caller));
            commits.commit(handle).await?;
            match is_in_batch {
                true => handles.settle_later(handle)?,
                false => handles.settle(handle).await?,
            }
            commits.await_alerts(file.ino).await;
            Ok(())
        };
        let save = self.save_by(file, caller.thread, Box::pin(close));
        self.cache.mirror.under_lock(file.ino, pin!(save)).await
    }
}
