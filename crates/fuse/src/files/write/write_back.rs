//! Staging the pages that the kernel writes back from shared mappings.
//!
//! It sends them through whichever handle was last mapped for writing, in the name of whichever
//! thread made it do so. Neither says who stored to them.

use std::ops::Range;

use bytes::Bytes;
use rustix::param::page_size;
use tarn_fs::{Began, Cause, Handle, Io, Result};

use super::Writes;
use crate::open_files::OpenFile;
use crate::programs::Sqlite;
use crate::twins::Found;

impl Writes {
    pub(super) async fn write_back(
        &self,
        (handle, file): (Handle, &OpenFile),
        offset: u64,
        pages: Bytes,
    ) -> Result<()> {
        let staging = file.bypass.write_backs.read().await;
        let pages = match Sqlite::is_shared_memory(&self.nodes, file.ino) {
            true => pages,
            false => self.cache.look_for_pins(file, offset, pages).await,
        };
        let staged = self.stage_in_time((handle, file), offset, pages).await;
        drop(staging);
        self.logs.commit_stores(handle, file).await;
        staged
    }

    /// The kernel keeps no stores that we refuse, and revoking has it write them all back as an outage
    /// begins. So those that cannot be staged without the store wait for it, without limit.
    async fn stage_in_time(
        &self,
        (handle, file): (Handle, &OpenFile),
        offset: u64,
        pages: Bytes,
    ) -> Result<()> {
        self.nodes.note_stored_to(file.ino, offset + pages.len() as u64);
        loop {
            let stage = self.stage_pages((handle, file), offset, pages.clone());
            let staged = match self.cache.is_stopping() {
                // The pages come one by one, and must not each wait out the deadline.
                true => Began::LONG_AGO.run(stage).await,
                false => stage.await,
            };
            match staged {
                Err(Io(_))
                    if self.cache.is_silent() && !self.filesystem.writes.is_refusing(handle) =>
                {
                    self.cache.outlast_silence().await;
                }
                Ok(false) => return Err(Io(Cause::LostWrites)),
                outcome => return outcome.map(drop),
            }
        }
    }

    /// Returns false if the stores to some page could not be told from the rest of it.
    async fn stage_pages(
        &self,
        (handle, file): (Handle, &OpenFile),
        offset: u64,
        mut pages: Bytes,
    ) -> Result<bool> {
        let (ino, writes) = (file.ino, &self.filesystem.writes);
        file.write_calls.if_idle(writes.commit_if_crowded(handle)).await?;
        let (mut is_stored, turn) = file.bypass.possible_stores(offset, pages.len()).await;
        if turn.is_emptying() {
            // What has been written since the truncation can have been stored to since.
            let size = Box::pin(self.filesystem.inodes.stat(ino)).await?.attributes.size;
            pages.truncate(size.saturating_sub(offset).min(pages.len() as u64) as usize);
            is_stored.truncate(pages.len());
        }
        let found = self.files.twins(ino, |it| it.find_stores(offset, &pages, &mut is_stored));
        let Found { old, has_lost_any } = found.unwrap_or_default();
        for run in runs(&is_stored) {
            let (start, pages) = (offset + run.start as u64, &pages[run.clone()]);
            let old = old.as_ref().map(|old| &old[run.clone()]);
            writes.write_back(handle, start, pages, &is_stored[run], old).await?;
            self.files.twins(ino, |twins| twins.note_written_back(start, pages));
        }
        drop(turn);
        Ok(!has_lost_any)
    }
}

/// Divides pages into runs of which either all have stores or none has.
fn runs(is_stored: &[bool]) -> Vec<Range<usize>> {
    let mut runs: Vec<(Range<usize>, bool)> = Vec::new();
    for (start, page) in (0..).step_by(page_size()).zip(is_stored.chunks(page_size())) {
        match runs.last_mut() {
            Some((run, has_stores)) if *has_stores == page.contains(&true) => run.end += page.len(),
            _ => runs.push((start..start + page.len(), page.contains(&true))),
        }
    }
    runs.into_iter().map(|(run, _)| run).collect()
}
