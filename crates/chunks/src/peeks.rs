//! Small reads from the middle of large chunks, as a database makes them.
//!
//! A frame has one checksum, so it must once be decoded whole. That leaves a checksum of each span
//! of the content here, by which later reads can trust a single span from the disk cache.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, checksum};
use hashlink::LruCache;
use parking_lot::Mutex;
use tarn_format::{ChunkId, Place, frame};

use crate::disk::Disk;
use crate::span::{SPAN_BYTES, Stretch, unpacked_offset};

/// A smaller chunk is as quickly decoded again.
const CONTENT_BYTES_MIN: usize = 128 << 10;
/// Enough for 8 GiB of files, in 3 MB.
const CHUNKS_MAX: usize = 8192;

pub(crate) struct Peeks(Mutex<LruCache<(ChunkId, Place), Arc<Checked>>>);

/// Where the disk cache has a chunk's plain content, and the checksum of its part in each span.
struct Checked {
    content: Place,
    checksums: Vec<u64>,
}

impl Default for Peeks {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(CHUNKS_MAX)))
    }
}

impl Peeks {
    /// Notes the checked `content` of a chunk, unless it is compressed.
    pub(crate) fn note(&self, id: ChunkId, place: Place, content: &[u8]) {
        if let Some(offset) = frame::plain_offset(place, content.len()) {
            self.note_at(id, place, content, offset);
        }
    }

    /// Notes that of a compressed chunk, and leaves a plain copy on `disk`.
    pub(crate) fn unpack(&self, disk: &Disk, id: ChunkId, place: Place, content: &[u8]) {
        if frame::plain_offset(place, content.len()).is_none()
            && let Some(stretch) = self.note_at(id, place, content, unpacked_offset(place))
        {
            disk.write(stretch, &stretch.split(content));
        }
    }

    /// Returns the spans that are to hold `content`, unless it is too small to be noted.
    fn note_at(&self, id: ChunkId, place: Place, content: &[u8], offset: u64) -> Option<Stretch> {
        if content.len() < CONTENT_BYTES_MIN {
            return None;
        }
        let plain = Place { offset, length: content.len() as u32, ..place };
        let (first, rest) = content.split_at((SPAN_BYTES - offset % SPAN_BYTES) as usize);
        let checksums =
            [first].into_iter().chain(rest.chunks(SPAN_BYTES as usize)).map(sum).collect();
        self.0.lock().insert((id, place), Arc::new(Checked { content: plain, checksums }));
        Some(Stretch::covering(plain))
    }

    /// The bytes `wanted` of a chunk's content, if it has been noted and `disk` still has them right.
    pub(crate) async fn read(
        &self,
        disk: &Disk,
        id: ChunkId,
        place: Place,
        wanted: Range<u32>,
    ) -> Option<Bytes> {
        let checked = self.0.lock().get(&(id, place)).cloned()?;
        let Checked { content, checksums } = &*checked;
        if wanted.end > content.length {
            return None;
        }
        let offset = content.offset + u64::from(wanted.start);
        let wanted = Place { offset, length: wanted.len() as u32, ..place };
        let stretch = Stretch::covering(wanted);
        let spans = disk.read_whole(stretch).await?;
        let before = stretch.start - Stretch::covering(*content).start;
        let expected = checksums.iter().skip(before as usize).take(stretch.len() as usize);
        let found = stretch.excerpt(&spans, content.range()).map(|part| sum(&part));
        found.eq(expected.copied()).then(|| stretch.extract(&spans, wanted))
    }

    pub(crate) fn clear(&self) {
        *self.0.lock() = LruCache::new(CHUNKS_MAX);
    }
}

fn sum(bytes: &[u8]) -> u64 {
    checksum(CrcAlgorithm::Crc64Nvme, bytes)
}
