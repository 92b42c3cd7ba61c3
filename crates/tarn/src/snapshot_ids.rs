//! What snapshots' names last meant, in a small table beside the disk cache.
//!
//! It lets a name and its snapshot's head be read at once. The name still decides, so a wrong entry costs one request.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use tarn_format::ForkId;

const ENTRIES: u64 = 4096;

/// One name's entry.
pub(crate) struct SnapshotId {
    table: File,
    key: u64,
}

impl SnapshotId {
    pub(crate) fn of(endpoint: &str, url: &str, cache_dir: &Path) -> Option<Self> {
        let hash = blake3::hash(format!("{endpoint:?} {url}").as_bytes());
        let key = u64::from_le_bytes(*hash.as_bytes().first_chunk()?);
        Some(Self { table: tarn_chunks::open_private(cache_dir, "snapshots").ok()?, key })
    }

    pub(crate) fn guess(&self) -> Option<ForkId> {
        let mut entry = [[0; 8]; 2];
        self.table.read_exact_at(entry.as_flattened_mut(), self.offset()).ok()?;
        let [key, id] = entry.map(u64::from_le_bytes);
        (key == self.key).then_some(ForkId(id))
    }

    pub(crate) fn note(&self, id: ForkId) {
        if self.guess() != Some(id) {
            let entry = [self.key, id.0].map(u64::to_le_bytes);
            let _ = self.table.write_all_at(entry.as_flattened(), self.offset());
        }
    }

    fn offset(&self) -> u64 {
        self.key % ENTRIES * 16
    }
}
