//! Small reads from the middle of large chunks, as a database makes them.
//!
//! A frame has one checksum, so it must once be decoded whole. That leaves a checksum of each span
//! of the content here, by which later reads can trust a single span from the disk cache.
//! That of an encrypted volume is decrypted by itself, and then checked likewise.
//!
//! The forks on a machine share one plain copy of a compressed chunk that they have inherited. It is made from what
//! their ancestor's scope has, and so is as good as that. Encrypted forks each make their own.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, checksum};
use hashlink::LruCache;
use parking_lot::Mutex;
use tarn_format::{ChunkId, Framing, Identity, Keystream, Place, secret_checksum};

use crate::disk::{Destination, Disk};
use crate::span::{SPAN_BYTES, Stretch, unpacked_offset};

/// A smaller chunk is as quickly decoded again.
const CONTENT_BYTES_MIN: usize = 128 << 10;
/// Enough for 8 GiB of files, in 3 MB.
const CHUNKS_MAX: usize = 8192;

pub(crate) struct Peeks {
    framing: Framing,
    checked: Mutex<LruCache<(ChunkId, Place), Arc<Checked>>>,
}

/// Where the disk cache has a chunk's plain content, and the checksum of its part in each span.
struct Checked {
    content: Place,
    checksums: Vec<u64>,
    /// Set once it is known, if the volume is encrypted.
    keystream: OnceLock<Keystream>,
}

impl Peeks {
    pub(crate) fn new(framing: Framing) -> Self {
        Self { framing, checked: Mutex::new(LruCache::new(CHUNKS_MAX)) }
    }

    /// Notes the checked `content` of a chunk, unless it is compressed.
    pub(crate) fn note(&self, id: ChunkId, place: Place, content: &[u8]) {
        if let Some(offset) = self.framing.plain_offset(place, content.len()) {
            self.note_at(id, place, content, offset);
        }
    }

    /// Notes that of a compressed chunk, and leaves a copy on `disk` that is not compressed.
    pub(crate) fn unpack(&self, disk: &Disk, id: ChunkId, place: Place, content: &[u8]) {
        if self.framing.plain_offset(place, content.len()).is_none()
            && let Some(checked) = self.note_at(id, place, content, unpacked_offset(place))
        {
            let keystream = self.framing.keystream_for(&(id, place, crc(content)));
            let encrypted =
                keystream.map(|it| checked.keystream.get_or_init(|| it).apply(0, content));
            let (content, stretch) =
                (encrypted.as_deref().unwrap_or(content), Stretch::covering(checked.content));
            disk.write(disk.own(), stretch, &stretch.split(content));
        }
    }

    /// Gives nothing if `content` is too small to be noted.
    fn note_at(
        &self,
        id: ChunkId,
        place: Place,
        content: &[u8],
        offset: u64,
    ) -> Option<Arc<Checked>> {
        if content.len() < CONTENT_BYTES_MIN {
            return None;
        }
        let plain = Place { offset, length: content.len() as u32, ..place };
        let (first, rest) = content.split_at((SPAN_BYTES - offset % SPAN_BYTES) as usize);
        let checksums = [first]
            .into_iter()
            .chain(rest.chunks(SPAN_BYTES as usize))
            .map(|part| self.sum(part))
            .collect();
        let checked = Arc::new(Checked { content: plain, checksums, keystream: OnceLock::new() });
        self.checked.lock().insert((id, place), checked.clone());
        Some(checked)
    }

    /// The bytes `wanted` of a chunk's content, if it has been noted and `disk` still has them right.
    pub(crate) async fn read(
        &self,
        disk: &Disk,
        id: ChunkId,
        place: Place,
        wanted: Range<u32>,
    ) -> Option<Bytes> {
        let checked = self.checked.lock().get(&(id, place)).cloned()?;
        let Checked { content, checksums, keystream } = &*checked;
        if wanted.end > content.length {
            return None;
        }
        let offset = content.offset + u64::from(wanted.start);
        let wanted = Place { offset, length: wanted.len() as u32, ..place };
        let stretch = Stretch::covering(wanted);
        let mut spans = disk.read_whole(stretch).await?;
        if self.framing.is_encrypted() {
            if keystream.get().is_none() {
                // If this is wrong, the chunk is decoded whole, and so noted afresh.
                let start = Place {
                    length: content.offset.checked_sub(place.offset)?.min(SPAN_BYTES) as u32,
                    ..place
                };
                let stretch = Stretch::covering(start);
                let start = stretch.extract(&disk.read_whole(stretch).await?, start);
                let _ = keystream.set(self.framing.keystream_of(&start)?);
            }
            spans = decrypt(keystream.get()?, *content, stretch, &spans);
        }
        let before = stretch.start - Stretch::covering(*content).start;
        let expected = checksums.iter().skip(before as usize).take(stretch.len() as usize);
        let found = stretch.excerpt(&spans, content.range()).map(|part| self.sum(&part));
        found.eq(expected.copied()).then(|| stretch.extract(&spans, wanted))
    }

    /// A store could change a span of ciphertext so that the CRC of its content stays the same.
    fn sum(&self, bytes: &[u8]) -> u64 {
        if self.framing.is_encrypted() { secret_checksum(bytes) } else { crc(bytes) }
    }

    pub(crate) fn clear(&self) {
        *self.checked.lock() = LruCache::new(CHUNKS_MAX);
    }
}

/// The `spans` of `stretch`, with whatever they have of `content` in the clear.
fn decrypt(keystream: &Keystream, content: Place, stretch: Stretch, spans: &[Bytes]) -> Vec<Bytes> {
    let decrypt = |(index, span): (u64, &Bytes)| {
        let start = index * SPAN_BYTES;
        let (before, rest) =
            span.split_at(span.len().min(content.offset.saturating_sub(start) as usize));
        let clear = keystream.apply(start.saturating_sub(content.offset) as u32, rest);
        if before.is_empty() { clear } else { [before, &clear].concat().into() }
    };
    (stretch.start..).zip(spans).map(decrypt).collect()
}

/// The bytes `wanted` of an inherited chunk, out of the copy that forks share. Nothing vouches for that to an encrypted one.
pub(crate) async fn read_common(
    disk: &Disk,
    framing: &Framing,
    id: ChunkId,
    place: Place,
    wanted: Range<u32>,
) -> Option<Bytes> {
    let scope = disk.scopes.common(place.object).filter(|_| !framing.is_encrypted())?;
    let scope = scope.unpacking(id, place);
    let offset = unpacked_offset(place) + u64::from(wanted.start);
    let wanted = Place { offset, length: wanted.len() as u32, ..place };
    let stretch = Stretch::covering(wanted);
    let bytes = stretch.extract(&disk.read_in(scope, stretch).await?, wanted);
    (bytes.len() == wanted.length as usize).then_some(bytes)
}

/// Makes that copy if the chunk is worth one, and gives its content, if its ancestor's scope has its frame.
pub(crate) async fn unpack_common(
    disk: &Disk,
    framing: &Framing,
    id: ChunkId,
    place: Place,
) -> Option<Bytes> {
    let scope = disk.scopes.common(place.object).filter(|_| !framing.is_encrypted())?;
    let stretch = Stretch::covering(place);
    let frame = stretch.extract(&disk.read_in(scope, stretch).await?, place);
    let content = framing.decode(Identity::Chunk(id), &frame).ok()?;
    if content.len() >= CONTENT_BYTES_MIN && framing.plain_offset(place, content.len()).is_none() {
        let plain = Place { offset: unpacked_offset(place), length: content.len() as u32, ..place };
        let stretch = Stretch::covering(plain);
        disk.write(
            Destination(scope.unpacking(id, place), None),
            stretch,
            &stretch.slice(&content),
        );
    }
    Some(content)
}

fn crc(bytes: &[u8]) -> u64 {
    checksum(CrcAlgorithm::Crc64Nvme, bytes)
}
