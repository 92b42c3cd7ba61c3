//! The envelope of everything stored: compressed, perhaps encrypted, and checksummed together with its identity.
//!
//! The identity is not stored. A reader says what it expects, so intact bytes from the wrong
//! file, offset, object or volume fail the check just as damaged ones do.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use serde::Serialize;
use zstd::bulk::{Compressor, Decompressor};

use crate::aead::{self, Aead, Keystream};
use crate::{ChunkId, ForkId, Keys, ObjectId, Place, VolumeId};

/// No frame decodes to more than this, whatever it claims.
pub const CONTENT_BYTES_MAX: usize = 64 << 20;

const PLAIN: u8 = 0;
const ZSTD: u8 = 1;
/// Added to either of those.
const ENCRYPTED: u8 = 2;
/// The codec and the number of the data key, which begin an encrypted frame.
const HEADER_BYTES: usize = 5;
const CHECKSUM_BYTES: usize = 8;
const LABEL_BYTES_MAX: usize = 64;

thread_local! {
    // Making one asks the processor what it can do. In a virtual machine that takes longer than
    // compressing a small file.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(1).expect("1 is a valid level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// What a frame of a volume is expected to be.
#[derive(Clone, Copy, Debug)]
pub enum Identity {
    /// The head, which is read before the volume's id is known.
    Head,
    /// File bytes, wherever they have been moved to.
    Chunk(ChunkId),
    /// The metadata at this offset of this object.
    Block(ObjectId, u64),
    /// A pin, whose name holds a checksum of its own.
    Pin,
    /// The frame with this number in the object under `merge/` whose name has these ids.
    Merge(ForkId, Option<ForkId>, usize),
    /// A pin whose base is encrypted.
    EncryptedPin,
    /// That base, of the volume with this id.
    Base(ForkId),
    /// The block of terms with this number.
    Terms(u64),
}

/// Stored bytes are not what was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Damaged(pub &'static str);

/// Makes and reads one volume's frames. Nothing else can, and only that volume's [head](crate::Head::framing) gives it.
#[derive(Clone)]
pub struct Framing {
    volume: VolumeId,
    /// Its own is the last.
    keys: Option<Arc<[Aead]>>,
}

impl Framing {
    /// For a head, which is read before its volume is known, and for what any volume may read of another.
    pub(crate) const PUBLIC: Self = Self::plain(VolumeId(0));

    /// That of a volume which is not encrypted: for tests, which may have no head.
    pub const fn plain(volume: VolumeId) -> Self {
        Self { volume, keys: None }
    }

    pub(crate) fn new(volume: VolumeId, keys: Option<&Keys>) -> Self {
        Self { volume, keys: keys.map(|keys| keys.all().map(|key| Aead::new(&key.0)).collect()) }
    }

    /// The volume's id.
    pub fn volume(&self) -> VolumeId {
        self.volume
    }

    /// If so, what it decodes must never reach a disk.
    pub fn is_encrypted(&self) -> bool {
        self.keys.is_some()
    }

    /// Wraps `content`, compressing it if that saves a sixteenth. Except for a chunk, the same content gives the same bytes.
    ///
    /// No reader accepts more than [`CONTENT_BYTES_MAX`]. Whoever writes metadata, whose size is not
    /// fixed, therefore decodes the result before anything comes to depend on it.
    pub fn encode(&self, identity: Identity, content: &[u8]) -> Bytes {
        let compressed = shrink(content);
        let (codec, body) = compressed.as_deref().map_or((PLAIN, content), |bytes| (ZSTD, bytes));
        self.wrap(identity, codec, body)
    }

    /// Appends the frame of part of a large file to `out`. That is not compressed if a sample of it does not shrink.
    pub(crate) fn append(&self, identity: Identity, content: &[u8], out: &mut Vec<u8>) {
        let compressed = may_shrink(content).then(|| shrink(content)).flatten();
        let (codec, body) = compressed.as_deref().map_or((PLAIN, content), |bytes| (ZSTD, bytes));
        self.wrap_onto(identity, codec, body, out);
    }

    /// The same, but the frame's length is never `taken`.
    pub fn encode_unlike(&self, identity: Identity, content: &[u8], taken: usize) -> Bytes {
        let frame = self.encode(identity, content);
        if frame.len() != taken {
            return frame;
        }
        let compress =
            |bytes| COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(bytes)).expect("it makes room");
        let mut body = compress(content);
        // `plain_offset` would take a body of the content's own length for a plain one.
        while [taken - self.overhead(), content.len()].contains(&body.len()) {
            body.extend(compress(&[]));
        }
        self.wrap(identity, ZSTD, &body)
    }

    fn wrap(&self, identity: Identity, codec: u8, body: &[u8]) -> Bytes {
        let mut frame = Vec::with_capacity(body.len() + self.overhead());
        self.wrap_onto(identity, codec, body, &mut frame);
        frame.into()
    }

    fn wrap_onto(&self, identity: Identity, codec: u8, body: &[u8], frame: &mut Vec<u8>) {
        let start = frame.len();
        if let Some([inherited @ .., own]) = self.keys.as_deref() {
            frame.push(codec + ENCRYPTED);
            frame.extend_from_slice(&(inherited.len() as u32).to_le_bytes());
            let context = self.context(identity, &frame[start..]);
            // Whoever sends metadata again, as an heir does, knows its own object by the bytes.
            let nonce = match identity {
                Identity::Chunk(_) => aead::random(),
                _ => own.nonce_for(&context, body),
            };
            own.encrypt(nonce, &context, body, frame);
        } else {
            frame.push(codec);
            frame.extend_from_slice(body);
        }
        frame.extend_from_slice(&self.checksum(identity, &frame[start..]));
    }

    /// The frame's codec, and its body in the clear.
    fn unwrap(&self, identity: Identity, frame: &Bytes) -> Result<(u8, Bytes), Damaged> {
        const FORGED: Damaged = Damaged("it was not written with the volume's key");
        let covered = match frame.split_last_chunk::<CHECKSUM_BYTES>() {
            None | Some(([], _)) => return Err(Damaged("it is cut short")),
            Some((covered, stored)) if self.checksum(identity, covered) == *stored => covered,
            Some(_) => return Err(Damaged("its checksum does not match")),
        };
        let Some(keys) = &self.keys else { return Ok((covered[0], frame.slice(1..covered.len()))) };
        let (header, message) = covered.split_first_chunk::<HEADER_BYTES>().ok_or(FORGED)?;
        let [codec, number @ ..] = *header;
        let number = u32::from_le_bytes(number) as usize;
        // A parent goes on to write segments with the same names as its fork's.
        let is_inheritable = !matches!(identity, Identity::Block(ObjectId::Segment { .. }, _));
        let key = keys.get(number).filter(|_| is_inheritable || number + 1 == keys.len());
        let body = key.and_then(|key| key.decrypt(&self.context(identity, header), message));
        codec.checked_sub(ENCRYPTED).zip(body.map(Bytes::from)).ok_or(FORGED)
    }

    /// Checks a frame without decompressing it.
    pub fn verify(&self, identity: Identity, frame: &Bytes) -> Result<(), Damaged> {
        self.unwrap(identity, frame).map(drop)
    }

    /// Checks a frame and returns its content.
    pub fn decode(&self, identity: Identity, frame: &Bytes) -> Result<Bytes, Damaged> {
        let (codec, body) = self.unwrap(identity, frame)?;
        match codec {
            PLAIN if body.len() > CONTENT_BYTES_MAX => Err(Damaged("it is too large")),
            PLAIN => Ok(body),
            ZSTD => decompress(&body).ok_or(Damaged("it does not decompress")),
            _ => Err(Damaged("its codec is unknown")),
        }
    }

    /// Where in its object the frame at `place` has its content of `length` bytes, unless it is compressed.
    /// In an encrypted volume, those bytes need the frame's [keystream](Self::keystream_of).
    pub fn plain_offset(&self, place: Place, length: usize) -> Option<u64> {
        let before = if self.is_encrypted() { HEADER_BYTES + aead::NONCE_BYTES } else { 1 };
        (place.length as usize == length + self.overhead()).then_some(place.offset + before as u64)
    }

    /// That of the encrypted frame which has `start` before its body. Whoever uses it must check the result.
    pub fn keystream_of(&self, start: &[u8]) -> Option<Keystream> {
        let ([_, number @ ..], nonce) = start.split_first_chunk::<HEADER_BYTES>()?;
        let key = self.keys.as_ref()?.get(u32::from_le_bytes(*number) as usize)?;
        Some(key.keystream(nonce.try_into().ok()?))
    }

    /// One for a copy on a local disk, if the volume is encrypted. No other content may have that `name`.
    pub fn keystream_for(&self, name: &impl Serialize) -> Option<Keystream> {
        let own = self.keys.as_ref()?.last()?;
        let name = postcard::to_stdvec(name).expect("a name serialises");
        Some(own.keystream(&own.nonce_for(b"local copy", &name)))
    }

    /// How much longer a frame is than its body.
    pub(crate) fn overhead(&self) -> usize {
        CHECKSUM_BYTES + if self.is_encrypted() { HEADER_BYTES + aead::OVERHEAD_BYTES } else { 1 }
    }

    /// What an encrypted body is bound to.
    fn context(&self, identity: Identity, header: &[u8]) -> Vec<u8> {
        [header, self.label(identity, &mut [0; _])].concat()
    }

    /// The identity as the checksum covers it.
    fn label<'a>(&self, identity: Identity, buffer: &'a mut [u8; LABEL_BYTES_MAX]) -> &'a [u8] {
        let volume = self.volume;
        match identity {
            Identity::Head => postcard::to_slice(&0u8, buffer),
            Identity::Chunk(id) => postcard::to_slice(&(1u8, volume, id), buffer),
            Identity::Block(object, at) => postcard::to_slice(&(2u8, volume, object, at), buffer),
            Identity::Pin => postcard::to_slice(&3u8, buffer),
            Identity::Merge(from, to, at) => postcard::to_slice(&(4u8, from, to, at), buffer),
            Identity::EncryptedPin => postcard::to_slice(&5u8, buffer),
            Identity::Base(fork) => postcard::to_slice(&(6u8, volume, fork), buffer),
            Identity::Terms(block) => postcard::to_slice(&(7u8, volume, block), buffer),
        }
        .expect("an identity is short")
    }

    fn checksum(&self, identity: Identity, covered: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        digest.update(self.label(identity, &mut [0; _]));
        digest.update(covered);
        digest.finalize().to_le_bytes()
    }
}

/// `content` compressed, if that saves a sixteenth.
fn shrink(content: &[u8]) -> Option<Vec<u8>> {
    compress(content).filter(|bytes| bytes.len() < content.len() / 16 * 15)
}

/// Whether anything is saved on samples from all over `content`. They miss only repeats that lie far apart.
fn may_shrink(content: &[u8]) -> bool {
    const SAMPLE_BYTES: usize = 1 << 10;
    const STRIDE_BYTES: usize = 32 << 10;
    if content.len() < 8 * STRIDE_BYTES {
        return true;
    }
    let samples =
        Vec::from_iter(content.chunks_exact(STRIDE_BYTES).map(|it| &it[..SAMPLE_BYTES])).concat();
    compress(&samples).is_none_or(|bytes| bytes.len() < samples.len())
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
