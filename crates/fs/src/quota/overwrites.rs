//! Charging for staged writes once another mount has removed the bytes that they were to replace.
//!
//! Such writes were admitted as no growth, and their commit cannot be refused.

use std::time::Duration;

use tarn_format::{Attributes, Key, Part};

use super::{Quotas, charge_after};
use crate::open::OpenFile;
use crate::staged::Position;

/// How long to wait after a gap in the feed, which may be followed by another.
const GAP_REST: Duration = Duration::from_millis(50);

impl Quotas {
    /// Keeps the charges of this mount's files true as other mounts change them. It never ends.
    pub async fn follow_changes(&self) {
        if self.context.options.read_only {
            return std::future::pending().await;
        }
        loop {
            let mut feed = self.context.mount.feed();
            for file in self.context.open.files() {
                self.charge_again(&file).await;
            }
            while let Some(batch) = feed.next().await {
                let changes = batch.changes.iter().filter(|_| !feed.is_own(&batch));
                let inodes = changes.filter(|(key, _)| key.part() == Some(Part::Attributes));
                let files = inodes.filter_map(|(key, _)| self.context.open.file(key.ino()));
                for file in Vec::from_iter(files) {
                    self.charge_again(&file).await;
                }
            }
            tokio::time::sleep(GAP_REST).await;
        }
    }

    async fn charge_again(&self, file: &OpenFile) {
        if file.staged.lock().is_empty() {
            return;
        }
        // No commit can fall within a glimpse, so this needs no turn, which a writer may hold for long.
        let charged = self.context.mount.glimpse(|transaction| {
            let Some(space) = self.space_in(transaction)? else { return Ok(None) };
            let committed: Option<Attributes> = transaction.glimpse(&Key::first_of(file.ino))?;
            let Some(committed) = committed else { return Ok(None) };
            if committed.links == 0 {
                self.charge_nameless(file.ino, committed.allocated);
            }
            let bytes = charge_after(file, &committed, Position::End, 0);
            // It may be larger already, for a write that is about to be staged.
            if bytes > file.charge.lock().as_ref().map_or(0, |it| it.bytes) {
                self.charges.set(file, bytes);
            }
            Ok(Some(space.quota))
        });
        if let Ok(Some(quota)) = charged.await {
            self.reserve_if_grown(quota).await;
        }
    }
}
