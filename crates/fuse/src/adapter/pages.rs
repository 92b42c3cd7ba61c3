//! Reading, and keeping the kernel's pages and size in step with a file that changes elsewhere.

use std::time::Duration;

use bytes::Bytes;
use tarn_format::Ino;
use tarn_fs::{Errno, Handle, Result, Stat};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Adapter;
use crate::own_calls::KernelSize;

/// The kernel takes a new size at the first attempt, unless the file is being written here too.
const LOWERING_ATTEMPTS_MAX: usize = 2_000;
const LOWERING_INTERVAL: Duration = Duration::from_millis(1);

impl Adapter {
    /// A read that goes around the page cache.
    pub(crate) async fn read(&self, handle: Handle, offset: u64, length: u32) -> Result<Bytes> {
        let _holding = self.notifier.holding(self.file(handle)?.ino);
        self.filesystem.read(handle, offset, length).await
    }

    /// A read into the page cache. It ends short only once the kernel's own size ends there too.
    pub(crate) async fn read_pages(
        &'static self,
        handle: Handle,
        offset: u64,
        length: u32,
    ) -> Result<Bytes> {
        let ino = self.file(handle)?.ino;
        let _holding = self.notifier.holding(ino);
        for _ in 0..LOWERING_ATTEMPTS_MAX {
            let mark = self.nodes.sizes(ino, |sizes| sizes.mark());
            let bytes = self.filesystem.read(handle, offset, length).await?;
            let end = offset + bytes.len() as u64;
            if bytes.len() == length as usize
                || !self.nodes.sizes(ino, |sizes| sizes.note_end(end, mark))
            {
                return Ok(bytes);
            }
            let Some(size) = self.own_calls.size(ino).await else { break };
            if self.lower_size(ino, &size, end).await
                && self.nodes.sizes(ino, |sizes| sizes.confirm(end, mark))
            {
                return Ok(bytes);
            }
        }
        tracing::error!("inode {ino} has shrunk, and the kernel cannot be made to see that");
        Err(Errno(libc::EIO))
    }

    /// Drops a file's pages, and then makes the kernel's size at least `stat`'s.
    pub(super) async fn catch_up(&self, &Stat { ino, ref attributes }: &Stat) {
        self.notifier.drop_pages(ino).await;
        let (nodes, notifier, size) = (self.nodes.clone(), self.notifier.clone(), attributes.size);
        let raise = move || {
            notifier.raise_size(ino, nodes.sizes(ino, |sizes| sizes.begin_raising(size)));
            nodes.sizes(ino, |sizes| sizes.end_raising());
        };
        let _ = spawn_blocking(raise).await;
        self.nodes.caught_up(ino, attributes.version);
    }

    /// One attempt to get the kernel's size down to `end`.
    async fn lower_size(&self, ino: Ino, size: &KernelSize, end: u64) -> bool {
        let is_low = || {
            // One that waits for a page has had its effect, and that page may be the reader's.
            let raisers = self.nodes.sizes(ino, |sizes| sizes.raisers());
            raisers.iter().all(|raiser| raiser.state() == Some('D'))
                && size.get().is_some_and(|size| size <= end)
        };
        if is_low() {
            return true;
        }
        size.refresh();
        sleep(LOWERING_INTERVAL).await;
        is_low()
    }
}
