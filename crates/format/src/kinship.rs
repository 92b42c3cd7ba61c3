//! What ties a fork to the volumes whose objects it reads. A snapshot is a fork that nobody writes.

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, checksum};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Damaged, Epoch, ForkId, Identity, ObjectId, Run, VolumeId, WriterId, frame};

/// The part of a head that only a fork has, or a volume that has been forked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Kinship {
    /// Tells it from its relatives, which all have one volume id. It is zero unless it is a fork or a copy.
    #[n(0)] pub id: ForkId,
    /// Whether it can be used.
    #[n(1)] pub phase: Phase,
    /// Whether whoever deletes its objects must look for pins first. It is never cleared.
    #[n(2)] pub has_pins: bool,
    /// The volumes that it descends from, oldest first. The last is its parent.
    #[n(3)] pub ancestors: Vec<Ancestor>,
    /// The digest of its pin on its parent, once it has been made.
    #[n(4)] pub pin: Option<u64>,
    /// Set once it has its own copies of all that it inherited: its parent's `last_epoch` and `next_writer`. It then
    /// keeps `ancestors` only until its pin has gone.
    #[serde(skip)]
    #[n(5)] pub adopted: Option<(Epoch, WriterId)>,
}

/// A fork's head passes through these in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
#[rustfmt::skip]
pub enum Phase {
    /// It only claims the URL, and says whom the fork is about to pin.
    #[n(0)] Forking,
    /// It is an ordinary volume.
    #[default]
    #[n(1)] Live,
    /// It has been destroyed, and keeps only the objects that are pinned.
    #[n(2)] Retired,
}

/// A volume that holds some of a fork's objects. It is at the same endpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Ancestor {
    /// Where it is.
    #[n(0)] pub url: String,
    /// Its own [`Kinship::id`].
    #[n(1)] pub id: ForkId,
    /// Its epoch when it was forked. Its descendants' epochs are all later.
    #[n(2)] pub last_epoch: Epoch,
    /// Its next writer when it was forked. Its descendants number theirs from there.
    #[n(3)] pub next_writer: WriterId,
}

impl Kinship {
    /// The position of the ancestor that holds `object`, unless it is the volume's own.
    pub fn holder_of(&self, object: ObjectId) -> Option<usize> {
        let holds = |it: &Ancestor| object.is_before_fork((it.last_epoch, it.next_writer));
        self.ancestors.iter().position(holds).filter(|_| self.adopted.is_none())
    }

    /// Where its adopted objects are. An earlier fork at its URL may have adopted the same ones, and whoever destroyed
    /// that may only be paused, so no two forks have the same directory.
    pub fn adopted_directory(&self) -> String {
        format!("adopted/{:016x}", self.id.0)
    }

    /// The object that `key` is a copy of, if it is in any fork's [directory](Self::adopted_directory).
    pub fn parse_adopted(key: &str) -> Option<ObjectId> {
        let (id, name) = key.strip_prefix("adopted/")?.split_once('/')?;
        ObjectId::parse(name)
            .filter(|_| id.len() == 16 && id.bytes().all(|it| it.is_ascii_hexdigit()))
    }

    /// The ancestors that a fork of this volume, which is at `url`, has before that. The adopted objects count as one.
    pub fn ancestors_to_pass_on(&self, url: &str) -> Vec<Ancestor> {
        let Some((last_epoch, next_writer)) = self.adopted else { return self.ancestors.clone() };
        let url = format!("{url}/{}", self.adopted_directory());
        vec![Ancestor { url, id: self.id, last_epoch, next_writer }]
    }
}

/// An object under a volume's prefix that keeps what one fork inherited from being deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// The fork's URL.
    pub fork: String,
    /// What it needs.
    pub base: Base,
}

/// The objects of a volume at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    /// Whose they are. A pin that arrives late may find another volume under the prefix.
    pub owner: (VolumeId, ForkId),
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
    /// Its checksum.
    pub fn digest(&self) -> u64 {
        checksum(CrcAlgorithm::Crc64Nvme, &postcard::to_stdvec(self).expect("a base serialises"))
    }
}

impl Pin {
    /// The stored form.
    pub fn encode(&self) -> Bytes {
        frame::encode(Identity::Pin, &postcard::to_stdvec(self).expect("a pin serialises"))
    }

    /// The stored form of a pin that its holder has rewritten. It has one more byte, which readers pass over.
    pub fn encode_rewritten(&self) -> Bytes {
        frame::encode(Identity::Pin, &postcard::to_stdvec(&(self, true)).expect("a pin serialises"))
    }

    /// The pin that is stored under `key` in either form.
    pub fn decode(key: PinKey, bytes: &Bytes) -> Result<Self, Damaged> {
        let pin = postcard::from_bytes::<Self>(&frame::decode(Identity::Pin, bytes)?).ok();
        pin.filter(|pin| pin.base.digest() == key.digest).ok_or(Damaged("it is not that pin"))
    }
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
