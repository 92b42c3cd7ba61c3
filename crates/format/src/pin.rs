//! What lies under a volume's `pin/`.

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, checksum};
use serde::{Deserialize, Serialize};

use crate::{Damaged, ForkId, Framing, Head, Identity, ObjectId, Run, VolumeId, WriterId};

type Owner = (VolumeId, ForkId);

/// An object under a volume's prefix that keeps what one fork inherited from being deleted.
///
/// Whom it is for can be read with no key, and with no head.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pin {
    /// The fork's URL.
    pub fork: String,
    /// What it needs.
    pub base: Base,
}

/// The objects of a volume at one moment, as a pin stores them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Base {
    /// Whose they are. A pin that arrives late may find another volume under the prefix.
    pub owner: Owner,
    objects: Objects,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Objects {
    Plain(Pinned),
    /// A frame, since a run's first and last keys hold names.
    Encrypted(Bytes),
}

/// What a [`Base`] names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pinned {
    /// These runs, and every pack that they refer to.
    pub runs: Vec<Run>,
    /// The hint, and the packs that only batches which were not yet checkpointed refer to.
    pub others: Vec<ObjectId>,
}

/// A pin's name. Pins with one digest have one base, so only one of them need be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PinKey {
    /// The checksum of its base.
    pub digest: u64,
    /// The fork that it is for.
    pub fork: ForkId,
}

impl Base {
    /// Those objects of the volume that has `head`.
    pub fn new(head: &Head, pinned: Pinned) -> Self {
        let (framing, fork) = (head.framing(), head.fork_id());
        let objects = match framing.is_encrypted() {
            true => Objects::Encrypted(framing.encode(Identity::Base(fork), &serialise(&pinned))),
            false => Objects::Plain(pinned),
        };
        Self { owner: (head.volume, fork), objects }
    }

    /// The inverse, by the `framing` of its owner or of a descendant.
    pub fn pinned(&self, framing: &Framing) -> Result<Pinned, Damaged> {
        match &self.objects {
            Objects::Plain(_) if framing.is_encrypted() => Err(Damaged("it is not encrypted")),
            Objects::Plain(pinned) => Ok(pinned.clone()),
            Objects::Encrypted(frame) => {
                let content = framing.decode(Identity::Base(self.owner.1), frame)?;
                postcard::from_bytes(&content).map_err(|_| Damaged("it does not decode"))
            }
        }
    }

    /// Its checksum.
    pub fn digest(&self) -> u64 {
        match self.objects {
            Objects::Plain(_) => checksum(CrcAlgorithm::Crc64Nvme, &self.encode()),
            // A frame ends with its own CRC, so all those of one length would have the same.
            Objects::Encrypted(_) => {
                let hash = blake3::hash(&self.encode());
                u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
            }
        }
    }

    fn encode(&self) -> Vec<u8> {
        match &self.objects {
            Objects::Plain(pinned) => serialise(&(self.owner, pinned)),
            Objects::Encrypted(frame) => serialise(&(self.owner, frame)),
        }
    }
}

impl Pin {
    /// The stored form.
    pub fn encode(&self) -> Bytes {
        self.encode_with(&[])
    }

    /// The stored form of a pin that its holder has rewritten. It has one more byte, which readers pass over.
    pub fn encode_rewritten(&self) -> Bytes {
        self.encode_with(&[1])
    }

    fn encode_with(&self, ending: &[u8]) -> Bytes {
        let identity = match self.base.objects {
            Objects::Plain(_) => Identity::Pin,
            Objects::Encrypted(_) => Identity::EncryptedPin,
        };
        let content = [&serialise(&self.fork), &self.base.encode(), ending].concat();
        Framing::PUBLIC.encode(identity, &content)
    }

    /// The pin that is stored under `key` in either form.
    pub fn decode(key: PinKey, bytes: &Bytes) -> Result<Self, Damaged> {
        let fields = match Framing::PUBLIC.decode(Identity::Pin, bytes) {
            Ok(content) => postcard::from_bytes(&content)
                .map(|(fork, owner, pinned)| (fork, owner, Objects::Plain(pinned))),
            Err(_) => postcard::from_bytes(&Framing::PUBLIC.decode(Identity::EncryptedPin, bytes)?)
                .map(|(fork, owner, frame)| (fork, owner, Objects::Encrypted(frame))),
        };
        let pin = fields.map(|(fork, owner, objects)| Self { fork, base: Base { owner, objects } });
        pin.ok().filter(|pin| pin.base.digest() == key.digest).ok_or(Damaged("it is not that pin"))
    }
}

fn serialise(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a pin serialises")
}

impl PinKey {
    /// The directory that holds a volume's pins.
    pub const DIRECTORY: &str = "pin";

    /// The name of a pin that does a [`Fence`]'s job for deleters of level 0, which know only pins. No fork has its id.
    pub fn for_fence(digest: u64) -> Self {
        Self { digest, fork: ForkId(0) }
    }

    /// Whether it is such a name. Whoever heeds fences passes over it.
    pub fn stands_for_fence(self) -> bool {
        self == Self::for_fence(self.digest)
    }

    /// The inverse of `Display`; `None` for any key that is not a pin's.
    pub fn parse(key: &str) -> Option<Self> {
        let (digest, fork) = key.strip_prefix("pin/")?.split_once('-')?;
        let number = |text| u64::from_str_radix(text, 16).ok();
        let parsed = Self { digest: number(digest)?, fork: ForkId(number(fork)?) };
        (parsed.to_string() == key).then_some(parsed)
    }
}

impl std::fmt::Display for PinKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "pin/{:016x}-{:016x}", self.digest, self.fork.0)
    }
}

/// An object that a rollback leaves among the pins, since it may bring back what earlier heads listed as garbage.
/// It is empty once the head tells of that rollback's unanswered PUTs.
///
/// Whoever lists it deletes nothing for a head whose `next_writer` is below this one. It sorts after every pin, so
/// a listing of several pages that misses a pin which was removed after the rollback still shows the fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fence(pub WriterId);

impl Fence {
    /// The inverse of `Display`; `None` for any key that is not a fence's.
    pub fn parse(key: &str) -> Option<Self> {
        let writer = u32::from_str_radix(key.strip_prefix("pin/rollback-")?, 16).ok()?;
        Some(Self(WriterId(writer))).filter(|fence| fence.to_string() == key)
    }
}

impl std::fmt::Display for Fence {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "pin/rollback-{:08x}", self.0.0)
    }
}
