//! The envelope of everything stored: compressed, and checksummed together with its identity.
//!
//! The identity is not stored. A reader says what it expects, so intact bytes from the wrong
//! file, offset, object or volume fail the check just as damaged ones do.

use std::cell::RefCell;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use serde::Serialize;
use zstd::bulk::{Compressor, Decompressor};

use crate::{ChunkId, ForkId, ObjectId, Place, VolumeId};

/// No frame decodes to more than this, whatever it claims.
pub const CONTENT_BYTES_MAX: usize = 64 << 20;

const PLAIN: u8 = 0;
const ZSTD: u8 = 1;
const CHECKSUM_BYTES: usize = 8;

thread_local! {
    // Making one asks the processor what it can do. In a virtual machine that takes longer than
    // compressing a small file.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(1).expect("1 is a valid level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// What a frame is expected to be.
#[derive(Clone, Copy, Debug, Serialize)]
pub enum Identity {
    /// The head, which is read before the volume's id is known.
    Head,
    /// File bytes, wherever they have been moved to.
    Chunk(VolumeId, ChunkId),
    /// The metadata at this offset of this object.
    Block(VolumeId, ObjectId, u64),
    /// A pin, whose name holds a checksum of its own.
    Pin,
    /// The frame with this number in the object under `merge/` whose name has these ids.
    Merge(ForkId, Option<ForkId>, usize),
}

/// Stored bytes are not what was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Damaged(pub &'static str);

/// Wraps `content`, compressing it if that saves a sixteenth.
///
/// No reader accepts more than [`CONTENT_BYTES_MAX`]. Whoever writes metadata, whose size is not
/// fixed, therefore decodes the result before anything comes to depend on it.
pub fn encode(identity: Identity, content: &[u8]) -> Bytes {
    let compressed = compress(content).filter(|bytes| bytes.len() < content.len() / 16 * 15);
    let (codec, body) = compressed.as_deref().map_or((PLAIN, content), |bytes| (ZSTD, bytes));
    wrap(identity, codec, body)
}

/// The same, but the frame's length is never `taken`.
pub fn encode_unlike(identity: Identity, content: &[u8], taken: usize) -> Bytes {
    let frame = encode(identity, content);
    if frame.len() != taken {
        return frame;
    }
    let compress =
        |bytes| COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(bytes)).expect("it makes room");
    let mut body = compress(content);
    // `plain_offset` would take a body of the content's own length for a plain one.
    while [taken - 1 - CHECKSUM_BYTES, content.len()].contains(&body.len()) {
        body.extend(compress(&[]));
    }
    wrap(identity, ZSTD, &body)
}

fn wrap(identity: Identity, codec: u8, body: &[u8]) -> Bytes {
    let mut frame = Vec::with_capacity(1 + body.len() + CHECKSUM_BYTES);
    frame.push(codec);
    frame.extend_from_slice(body);
    frame.extend_from_slice(&checksum(identity, &frame));
    frame.into()
}

/// Checks a frame without decompressing it.
pub fn verify(identity: Identity, frame: &[u8]) -> Result<(), Damaged> {
    match frame.split_last_chunk::<CHECKSUM_BYTES>() {
        None | Some(([], _)) => Err(Damaged("it is cut short")),
        Some((covered, stored)) if checksum(identity, covered) == *stored => Ok(()),
        Some(_) => Err(Damaged("its checksum does not match")),
    }
}

/// Checks a frame and returns its content.
pub fn decode(identity: Identity, frame: &Bytes) -> Result<Bytes, Damaged> {
    verify(identity, frame)?;
    let body = frame.slice(1..frame.len() - CHECKSUM_BYTES);
    match frame[0] {
        PLAIN if body.len() > CONTENT_BYTES_MAX => Err(Damaged("it is too large")),
        PLAIN => Ok(body),
        ZSTD => decompress(&body).ok_or(Damaged("it does not decompress")),
        _ => Err(Damaged("its codec is unknown")),
    }
}

/// Where in its object the frame at `place` has its content of `length` bytes, unless it is compressed.
pub fn plain_offset(place: Place, length: usize) -> Option<u64> {
    (place.length as usize == 1 + length + CHECKSUM_BYTES).then_some(place.offset + 1)
}

fn checksum(identity: Identity, covered: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut buffer = [0; 64];
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    digest.update(postcard::to_slice(&identity, &mut buffer).expect("an identity is short"));
    digest.update(covered);
    digest.finalize().to_le_bytes()
}

fn compress(content: &[u8]) -> Option<Vec<u8>> {
    const WORTHWHILE_BYTES_MIN: usize = 128;
    (content.len() >= WORTHWHILE_BYTES_MIN)
        .then(|| COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(content)).ok())?
}

fn decompress(body: &[u8]) -> Option<Bytes> {
    let length = usize::try_from(zstd::zstd_safe::get_frame_content_size(body).ok()??).ok()?;
    (length <= CONTENT_BYTES_MAX)
        .then(|| DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(body, length)).ok())?
        .map(Into::into)
}
