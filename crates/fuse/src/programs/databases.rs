//! Telling a database by its first bytes. What is done for SQLite and LMDB goes by their `read` calls, which must therefore reach us.

use tarn_format::Ino;
use tarn_fs::{Filesystem, OpenMode};
use tokio::time::timeout;

use super::lmdb;
use crate::timing::HEADER_PATIENCE;

/// The size of every database is a multiple of this.
const PAGE_BYTES_MIN: u64 = 512;
const SQLITE_MAGIC: &[u8] = b"SQLite format 3\0";
const HEADER_BYTES: u32 = 32;

/// Whether `file`, which has `size` bytes, may be one. So it is if that cannot be told soon.
pub(crate) async fn may_be_database(filesystem: &Filesystem, file: Ino, size: u64) -> bool {
    if !size.is_multiple_of(PAGE_BYTES_MIN) {
        return false;
    }
    // An empty one may be about to become one, and has no pages to keep.
    size == 0
        || Box::pin(async {
            let Ok((handle, _)) = filesystem.handles.open(file, OpenMode::default()).await else {
                return true;
            };
            let header =
                timeout(HEADER_PATIENCE, filesystem.reads.read(handle, 0, HEADER_BYTES)).await;
            filesystem.handles.release(handle).await;
            let Ok(Ok(header)) = header else { return true };
            header.bytes.starts_with(SQLITE_MAGIC)
                || header.bytes.as_chunks().0.contains(&lmdb::MAGIC)
        })
        .await
}
