//! Staging the pages that the kernel writes back from shared mappings.
//!
//! It sends them through whichever handle was last mapped for writing, in the name of whichever
//! thread made it do so. Neither says who stored to them.

use bytes::Bytes;
use rustix::param::page_size;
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
        let (ino, writes) = (file.ino, &self.filesystem.writes);
        self.nodes.note_stored_to(ino, offset + pages.len() as u64);
        file.write_calls.if_idle(writes.commit_if_crowded(handle)).await?;
        let range = offset..offset + pages.len() as u64;
        let current = match self.nodes.twins(ino, |twins| twins.has_hashes(range)) {
            Some(true) => {
                Box::pin(self.filesystem.reads.read(handle, offset, pages.len() as u32)).await.ok()
            }
            _ => None,
        };
        let current = current.as_ref().map(|excerpt| &*excerpt.bytes);
        let (mut is_stored, _turn) = file.bypass.possible_stores(offset, pages.len()).await;
        self.nodes
            .twins(ino, |twins| twins.find_stores(offset, &pages, current, &mut is_stored))
            .transpose()?;
        let has_stores: Vec<_> =
            is_stored.chunks(page_size()).map(|page| page.contains(&true)).collect();
        let mut from = 0;
        for run in has_stores.chunk_by(|one, next| one == next) {
            let (start, to) =
                (offset + from as u64, pages.len().min(from + run.len() * page_size()));
            if run[0] {
                writes.write_back(handle, start, &pages[from..to], &is_stored[from..to]).await?;
            }
            self.nodes.twins(ino, |twins| twins.note_written_back(start, &pages[from..to]));
            from = to;
        }
        Ok(())
    }
}
