//! Staging the pages that the kernel writes back from shared mappings.
//!
//! It sends them through whichever handle was last mapped for writing, in the name of whichever
//! thread made it do so. Neither says who stored to them.

use bytes::Bytes;
use tarn_fs::{Handle, Result};

use super::Writes;
use crate::adapter::open_files::OpenFile;

impl Writes {
    pub(super) async fn write_back(
        &self,
        (handle, file): (Handle, &OpenFile),
        offset: u64,
        pages: Bytes,
    ) -> Result<()> {
        file.write_calls.if_idle(self.filesystem.writes.commit_if_crowded(handle)).await?;
        let (pages, _turn) = file.bypass.correct(offset, pages).await;
        for part in self.nodes.padding(file.ino, |padding| padding.strip(offset, &pages)) {
            let start = offset + part.start as u64;
            self.filesystem.writes.write_back(handle, start, pages.slice(part)).await?;
        }
        Ok(())
    }
}
