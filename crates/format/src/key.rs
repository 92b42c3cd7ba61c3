//! The one ordered keyspace that holds all metadata, grouped by inode.

use std::cmp::Ordering;
use std::fmt;
use std::ops::Range;

use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::{ChunkId, Ino, ObjectId, Seat, WriterId};

/// An inode number (big-endian), a tag and a suffix, compared as bytes.
#[derive(PartialEq, Eq, Hash)]
pub struct Key(SmallVec<[u8; 32]>);

/// A `SmallVec` clones itself a byte at a time.
impl Clone for Key {
    #[inline]
    fn clone(&self) -> Self {
        Self(SmallVec::from_slice(&self.0))
    }
}

/// The keys from `start` up to but not including `end`.
pub type KeyRange = Range<Key>;

/// Which fact about an inode a key names, and the type of its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part<'a> {
    /// [`Attributes`](crate::Attributes). A lease on this key also covers the inode's extents,
    /// extended attributes and target.
    Attributes,
    /// One seat's [`Tally`](crate::Tally) of changes to a directory.
    Tally(Seat),
    /// An extended attribute: raw bytes.
    Xattr(&'a [u8]),
    /// Which generation (`u64`) of the file's extents counts. Without this key it is 0.
    Generation,
    /// The [`Extent`](crate::Extent) of generation 0 that *ends* here, so a forward scan finds any offset.
    Extent(u64),
    /// The same for a later generation, which comes first.
    LaterExtent(u64, u64),
    /// The [`Place`](crate::Place) of a chunk that this file's extents use.
    Chunk(ChunkId),
    /// A symbolic link's target: raw bytes.
    Target,
    /// A `Vec` of [`FileLock`](crate::FileLock).
    Locks,
    /// A directory's [`Entry`](crate::Entry) for this name.
    Entry(&'a [u8]),
    /// Under inode 0: the size (`u64`) of a pack that its uploader has handed over to upkeep.
    Pack(ObjectId),
    /// A sorted `Vec` of [`UnsavedMark`](crate::UnsavedMark), which is never empty. It has a lease of its own, and
    /// lies before the names, so that it is granted together with the attributes and the token.
    Unsaved,
}

/// Begins the suffix of a later generation's extents. No offset begins with it, so they sort last.
const LATER: u8 = 0xff;

impl Part<'_> {
    /// If it is an extent, its generation and where it ends.
    pub fn extent(self) -> Option<(u64, u64)> {
        match self {
            Self::Extent(end) => Some((0, end)),
            Self::LaterExtent(generation, end) => Some((generation, end)),
            _ => None,
        }
    }

    fn tag(&self) -> u8 {
        match self {
            Self::Attributes => 0,
            Self::Tally(_) => 1,
            Self::Xattr(_) => 2,
            Self::Generation | Self::Extent(_) | Self::LaterExtent(..) => 3,
            Self::Chunk(_) => 4,
            Self::Target => 5,
            Self::Locks | Self::Unsaved => 6,
            Self::Entry(_) => 7,
            Self::Pack(_) => 8,
        }
    }
}

impl Key {
    /// The key for `part` of `ino`.
    pub fn new(ino: Ino, part: Part<'_>) -> Self {
        let mut key = Self::tagged(ino, part.tag());
        match part {
            Part::Attributes | Part::Generation | Part::Target | Part::Locks => {}
            Part::Unsaved => key.0.push(1),
            Part::Tally(seat) => key.0.extend(seat.to_suffix()),
            Part::Xattr(name) | Part::Entry(name) => key.0.extend_from_slice(name),
            Part::Extent(end) => key.0.extend_from_slice(&end.to_be_bytes()),
            Part::LaterExtent(generation, end) => {
                key.0.push(LATER);
                key.0.extend_from_slice(&generation.to_be_bytes());
                key.0.extend_from_slice(&end.to_be_bytes());
            }
            Part::Chunk(chunk) => {
                key.0.extend_from_slice(&chunk.writer.0.to_be_bytes());
                key.0.extend_from_slice(&chunk.number.to_be_bytes());
            }
            Part::Pack(object) => key.0.extend_from_slice(object.to_string().as_bytes()),
        }
        key
    }

    /// The key of the extent in `generation` of `ino` that ends at `end`.
    pub fn extent(ino: Ino, generation: u64, end: u64) -> Self {
        match generation {
            0 => Self::new(ino, Part::Extent(end)),
            _ => Self::new(ino, Part::LaterExtent(generation, end)),
        }
    }

    /// The pack table's key for `object`.
    pub fn pack(object: ObjectId) -> Self {
        Self::new(Ino(0), Part::Pack(object))
    }

    /// The lowest key of `ino`, which is also the end of the inode before it.
    pub fn first_of(ino: Ino) -> Self {
        Self::new(ino, Part::Attributes)
    }

    /// Every key.
    pub fn everything() -> KeyRange {
        Self::first_of(Ino(0))..Self::first_of(Ino(u64::MAX))
    }

    /// Every key of `ino`.
    pub fn all_of(ino: Ino) -> KeyRange {
        Self::first_of(ino)..Self::first_of(Ino(ino.0.saturating_add(1)))
    }

    /// Every key of `ino` of the same variant as `like`, whose own suffix is ignored.
    pub fn family(ino: Ino, like: Part<'_>) -> KeyRange {
        Self::tagged(ino, like.tag())..Self::tagged(ino, like.tag() + 1)
    }

    /// The range that holds this key and no other.
    pub fn alone(&self) -> KeyRange {
        self.clone()..self.successor()
    }

    /// The next key in order.
    pub fn successor(&self) -> Self {
        let mut next = self.clone();
        next.0.push(0);
        next
    }

    /// The inode that the key belongs to.
    pub fn ino(&self) -> Ino {
        Ino(self.0.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes)))
    }

    /// What the key names; `None` for a mere bound of a range.
    pub fn part(&self) -> Option<Part<'_>> {
        Some(match self.0.get(8..)? {
            [0] => Part::Attributes,
            [1, seat @ ..] => Part::Tally(Seat::from_suffix(seat)?),
            [2, name @ ..] => Part::Xattr(name),
            [3] => Part::Generation,
            [3, LATER, rest @ ..] if rest.len() == 16 => {
                let (generation, end) = rest.split_first_chunk()?;
                let end = u64::from_be_bytes(end.try_into().ok()?);
                Part::LaterExtent(u64::from_be_bytes(*generation), end)
            }
            [3, end @ ..] => Part::Extent(u64::from_be_bytes(end.try_into().ok()?)),
            [4, chunk @ ..] => {
                let (writer, number) = chunk.split_first_chunk()?;
                Part::Chunk(ChunkId {
                    writer: WriterId(u32::from_be_bytes(*writer)),
                    number: u64::from_be_bytes(number.try_into().ok()?),
                })
            }
            [5] => Part::Target,
            [6] => Part::Locks,
            [6, 1] => Part::Unsaved,
            [7, name @ ..] => Part::Entry(name),
            [8, name @ ..] => Part::Pack(ObjectId::parse(str::from_utf8(name).ok()?)?),
            _ => return None,
        })
    }

    /// The stored form.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// The key with this stored form.
    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }

    fn tagged(ino: Ino, tag: u8) -> Self {
        let mut key = Self::from_bytes(&ino.0.to_be_bytes());
        key.0.push(tag);
        key
    }
}

impl Ord for Key {
    /// The order of the bytes. Most comparisons end at the inode, with no call to `memcmp`.
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (self.0.first_chunk::<8>(), other.0.first_chunk::<8>()) {
            (Some(ours), Some(theirs)) if ours != theirs => {
                u64::from_be_bytes(*ours).cmp(&u64::from_be_bytes(*theirs))
            }
            _ => self.as_bytes().cmp(other.as_bytes()),
        }
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from_bytes)
    }
}

impl<C> Encode<C> for Key {
    fn encode<W: Write>(
        &self,
        to: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        to.bytes(&self.0)?.ok()
    }
}

impl<C> Decode<'_, C> for Key {
    #[inline]
    fn decode(from: &mut Decoder, _: &mut C) -> Result<Self, decode::Error> {
        from.bytes().map(Self::from_bytes)
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}/", self.ino().0)?;
        match self.part() {
            Some(Part::Entry(name)) => write!(formatter, "\"{}\"", name.escape_ascii()),
            Some(part) => write!(formatter, "{part:?}"),
            None => write!(formatter, "{:02x?}", self.0.get(8..).unwrap_or_default()),
        }
    }
}
