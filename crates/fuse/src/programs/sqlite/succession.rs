//! Leaving the indexes to an heir. After a kill it doubts them all, and so zeroes their headers.

use std::sync::Arc;

use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_format::Ino;
use tokio::sync::OwnedMutexGuard;
use tokio::time::timeout;

use super::edition::Edition;
use super::wal::Wal;
use crate::kernel_cache::KernelCache;
use crate::open_files::WalIndex;
use crate::timing::EDITOR_IDLENESS;

/// While this lasts, no index changes its editor or has writes staged.
pub(crate) struct StillIndexes {
    cache: Arc<KernelCache>,
    indexes: Vec<(Arc<WalIndex>, OwnedMutexGuard<()>)>,
}

impl Wal {
    /// Returns nothing if one is busy for long. Call it before write-backs are held.
    pub(crate) async fn hold_still(&self) -> Option<StillIndexes> {
        let mut indexes = Vec::new();
        for index in self.cache.files.wal_indexes() {
            let editing =
                timeout(EDITOR_IDLENESS, index.editing.clone().lock_owned()).await.ok()?;
            indexes.push((index, editing));
        }
        Some(StillIndexes { cache: self.cache.clone(), indexes })
    }

    pub(crate) fn inherit(&self) -> Result<(), Unreadable> {
        let estate = self.cache.filesystem.succession.estate();
        for id @ Id(ino, _) in estate.take::<()>(Section::SoundWalIndex)?.into_keys() {
            estate.remove(Section::SoundWalIndex, id);
            self.cache.files.wal_index(Ino(ino)).inspect(|it| self.edition(it).note_sound());
        }
        self.cache.files.wal_indexes().iter().for_each(|it| self.edition(it).watch_editor());
        Ok(())
    }
}

impl StillIndexes {
    /// Call it once nothing else is under way. Returns nothing if an index has been opened meanwhile.
    pub(crate) fn bequeath(&self) -> Option<()> {
        let is_still =
            |index: &Arc<WalIndex>| self.indexes.iter().any(|(it, _)| Arc::ptr_eq(it, index));
        self.cache.files.wal_indexes().iter().all(is_still).then_some(())?;
        for (index, _) in &self.indexes {
            if !(Edition { cache: &self.cache, index }).is_in_doubt() {
                self.estate().put(Section::SoundWalIndex, index.ino.0, || ());
            }
        }
        Some(())
    }

    fn estate(&self) -> &Estate {
        self.cache.filesystem.succession.estate()
    }
}

impl Drop for StillIndexes {
    fn drop(&mut self) {
        for (index, _) in &self.indexes {
            self.estate().remove(Section::SoundWalIndex, index.ino.0);
        }
    }
}
