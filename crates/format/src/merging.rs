//! What a fork keeps for the sake of merges: how it began, and what has been merged since.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::frame::CONTENT_BYTES_MAX;
use crate::{Damaged, Epoch, ForkId, Framing, Identity, Ino, Kind};

/// A BLAKE3 hash.
pub type Digest = [u8; 32];

/// The name of such an object. It holds the fork's id, so the next fork at that URL takes none for its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MergeKey {
    /// The [changes](crate::Change) that this fork took from its parent's lanes, and that its pin therefore lacks.
    Start(ForkId),
    /// The [`MergeRecord`] of the first volume's merges into the second.
    Record(ForkId, ForkId),
}

/// What one volume has merged into another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergeRecord {
    /// As in the target's head then. If that has changed, any of the merges may have been undone.
    pub rolled_back_in: Option<Epoch>,
    /// From the volume's root, and in order.
    pub paths: Vec<(Vec<u8>, MergedPath)>,
}

/// What the source had at one path. Each version is `None` if it had nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergedPath {
    /// The version that was last merged. The one that the fork began with may be left out.
    pub merged: Option<Option<InodeSummary>>,
    /// Later versions, which may or may not have reached the target.
    pub offered: Vec<Option<InodeSummary>>,
    /// The number of the merge that set `merged`. Two volumes count their merges together, whichever is the source.
    pub merged_in: u64,
    /// That of the last which added to `offered`.
    pub offered_in: u64,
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
    /// The inverse of `Display`; `None` for any other key.
    pub fn parse(key: &str) -> Option<Self> {
        let (first, second) = key.strip_prefix("merge/")?.split_once('-')?;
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
        let undecodable = |_| Damaged("it does not decode");
        let frames: Vec<Bytes> = postcard::from_bytes(bytes).map_err(undecodable)?;
        let mut content = Vec::new();
        for (number, stored) in frames.iter().enumerate() {
            content.extend_from_slice(&framing.decode(self.identity(number), stored)?);
        }
        postcard::from_bytes(&content).map_err(undecodable)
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
