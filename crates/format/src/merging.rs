//! What a fork keeps for the sake of merges: how it began, and what has been merged since.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::frame::CONTENT_BYTES_MAX;
use crate::{Damaged, Epoch, ForkId, Framing, Identity, Ino, Kind, Term, tagged};

const UNDECODABLE: Damaged = Damaged("it does not decode");

/// A BLAKE3 hash.
pub type Digest = [u8; 32];

/// The name of such an object. It holds the fork's id, so the next fork at that URL takes none for its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MergeKey {
    /// The [changes](crate::Change) that this fork took from its parent's lanes, and that its pin therefore lacks.
    /// After release 0.2.0 they are followed by digests of those files: of the extents, and of the bytes.
    Start(ForkId),
    /// The [`MergeRecord`] of the first volume's merges into the second.
    Record(ForkId, ForkId),
}

/// What one volume has merged into another.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MergeRecord {
    /// Of the source and of the target. Release 0.2.0 stores none, and no [`Standing`].
    pub positions: Option<[Position; 2]>,
    /// From the volume's root, and in order.
    pub paths: Vec<(Vec<u8>, MergedPath)>,
}

/// How far a volume's history had come. If its head no longer follows from that, any merge may have been undone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Position {
    /// As in its head.
    #[n(0)] pub rolled_back_in: Option<Epoch>,
    /// The last in its head.
    #[n(1)] pub term: Option<Term>,
}

/// What the source had at one path. Each version is `None` if it had nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergedPath {
    /// The version that was last merged, if any has been.
    pub merged: Option<Option<InodeSummary>>,
    /// Later versions, which may or may not have reached the target.
    pub offered: Vec<Option<InodeSummary>>,
    /// It is stored after all the paths, where release 0.2.0 does not look.
    #[serde(skip)]
    pub standing: Standing,
}

/// When a path was merged, and whether that still counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Standing {
    /// The number of the merge that set `merged`. Two volumes count their merges together, whichever is the source.
    #[n(0)] pub merged_in: u64,
    /// That of the last which added to `offered`.
    #[n(1)] pub offered_in: u64,
    /// Whether the two may have parted from `merged`, or agreed on another version, in a way that no record shows.
    #[n(2)] pub is_doubted: bool,
    /// A digest of what the records with other volumes then said of the path, or 0 if they said nothing.
    #[n(3)] pub heeded: u64,
    /// The random id of the merge that has made all of `offered`, until it is known which paths that has reached.
    #[n(4)] pub offered_by: Option<u64>,
}

/// The first part of a stored record.
type Versions = (Option<Epoch>, Vec<(Vec<u8>, MergedPath)>);

impl MergeRecord {
    /// The stored form of the record with this name.
    pub fn encode(&self, key: MergeKey, framing: &Framing) -> Bytes {
        let positions = self.positions.unwrap_or_default();
        let standings = Vec::from_iter(self.paths.iter().map(|(_, it)| it.standing));
        let rest = tagged::encode(&(positions, standings));
        key.encode(framing, &((positions[1].rolled_back_in, &self.paths), rest))
    }

    /// The record with this stored form.
    pub fn decode(key: MergeKey, framing: &Framing, bytes: &[u8]) -> Result<Self, Damaged> {
        let content = key.content(framing, bytes)?;
        let ((_, mut paths), rest): (Versions, _) =
            postcard::take_from_bytes(&content).map_err(|_| UNDECODABLE)?;
        if rest.is_empty() {
            return Ok(Self { positions: None, paths });
        }
        let (positions, standings): (_, Vec<Standing>) =
            postcard::from_bytes(rest).ok().and_then(tagged::decode).ok_or(UNDECODABLE)?;
        if standings.len() != paths.len() {
            return Err(UNDECODABLE);
        }
        paths.iter_mut().zip(standings).for_each(|((_, it), standing)| it.standing = standing);
        Ok(Self { positions: Some(positions), paths })
    }
}

/// Enough of one of the source's inodes to recognise it, or a copy of it, when its bytes have gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InodeSummary {
    /// Its number.
    pub ino: Ino,
    /// Its type.
    pub kind: Kind,
    /// Of its type, mode, owner, size, target and extended attributes.
    pub shape: Digest,
    /// The same of its copy, if whoever merged it could not set them all.
    pub shape_of_copy: Option<Digest>,
    /// Of its extents.
    pub extents: Digest,
    /// Of its bytes, unless it has had those since before the two volumes parted.
    pub bytes: Option<Digest>,
}

impl MergeKey {
    /// What every such key begins with.
    pub const PREFIX: &str = "merge/";

    /// The inverse of `Display`; `None` for any other key.
    pub fn parse(key: &str) -> Option<Self> {
        let (first, second) = key.strip_prefix(Self::PREFIX)?.split_once('-')?;
        let id = |text| u64::from_str_radix(text, 16).ok().map(ForkId);
        let parsed = match second {
            "start" => Self::Start(id(first)?),
            _ => Self::Record(id(first)?, id(second)?),
        };
        (parsed.to_string() == key).then_some(parsed)
    }

    fn identity(self, frame: usize) -> Identity {
        match self {
            Self::Start(fork) => Identity::Merge(fork, None, frame),
            Self::Record(from, to) => Identity::Merge(from, Some(to), frame),
        }
    }

    /// The stored form of the object with this name: a list of frames, since it may be too large for one.
    pub fn encode(self, framing: &Framing, value: &impl Serialize) -> Bytes {
        let content = postcard::to_stdvec(value).expect("it serialises");
        let pieces = content.chunks(CONTENT_BYTES_MAX).enumerate();
        let frames = pieces.map(|(number, it)| framing.encode(self.identity(number), it));
        postcard::to_stdvec(&Vec::from_iter(frames)).expect("frames serialise").into()
    }

    /// The value with this stored form.
    pub fn decode<T: DeserializeOwned>(
        self,
        framing: &Framing,
        bytes: &[u8],
    ) -> Result<T, Damaged> {
        postcard::from_bytes(&self.content(framing, bytes)?).map_err(|_| UNDECODABLE)
    }

    fn content(self, framing: &Framing, bytes: &[u8]) -> Result<Vec<u8>, Damaged> {
        let frames: Vec<Bytes> = postcard::from_bytes(bytes).map_err(|_| UNDECODABLE)?;
        let mut content = Vec::new();
        for (number, stored) in frames.iter().enumerate() {
            content.extend_from_slice(&framing.decode(self.identity(number), stored)?);
        }
        Ok(content)
    }
}

impl std::fmt::Display for MergeKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Start(fork) => write!(formatter, "merge/{:016x}-start", fork.0),
            Self::Record(from, to) => write!(formatter, "merge/{:016x}-{:016x}", from.0, to.0),
        }
    }
}
