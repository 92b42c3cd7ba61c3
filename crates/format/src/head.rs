//! The head: the one object that is ever replaced, and the root of everything else.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Damaged, Encryption, Epoch, FastLog, ForkId, Identity, Kinship, Manifest, ObjectId, Phase, Run,
    Seat, StandIn, VolumeId, WriterId, frame,
};

/// The latest format that this build knows. It writes the earliest that can describe the volume.
pub const FORMAT_VERSION: u32 = ENCRYPTION_VERSION;
/// Each format after this one, except [`GENERATIONS_VERSION`], adds optional fields to the end of the head.
const PLAIN_VERSION: u32 = 1;
const FAST_LOG_VERSION: u32 = 2;
const KINSHIP_VERSION: u32 = 3;
const STRANDED_VERSION: u32 = 4;
const UNEMPTIED_LOG_VERSION: u32 = 5;
/// Adds keys to the index, and nothing to the head.
const GENERATIONS_VERSION: u32 = 6;
const TESTIMONY_VERSION: u32 = 7;
const LONG_READ_LEASE_VERSION: u32 = 8;
const ENCRYPTION_VERSION: u32 = 9;
/// For each field after those of format 1, in order, the format that added it.
const LATER_FIELDS: &[u32] = &[
    FAST_LOG_VERSION,
    KINSHIP_VERSION,
    STRANDED_VERSION,
    UNEMPTIED_LOG_VERSION,
    TESTIMONY_VERSION,
    LONG_READ_LEASE_VERSION,
    // `Encryption` has two.
    ENCRYPTION_VERSION,
    ENCRYPTION_VERSION,
];
/// How postcard writes `None`, an empty set, zero, or `false`.
const NONE: u8 = 0;

const MAGIC: &[u8; 4] = b"TARN";

/// A volume's root. Only its steward replaces it, by compare-and-swap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The volume's identity.
    pub volume: VolumeId,
    /// Rises with every swap. An ETag is a hash of the content, so the content must not repeat.
    pub revision: u64,
    /// Random in every swap, so that two mounts never mistake each other's for their own.
    pub nonce: u64,
    /// Rises with every change of steward.
    pub epoch: Epoch,
    /// Who coordinates the mounts; nobody while the volume is paused.
    pub steward: Option<Steward>,
    /// The id that the next mount to register gets.
    pub next_writer: WriterId,
    /// Every writer that may still write or answer from cache, or whose lane is not yet
    /// checkpointed.
    pub members: Vec<Member>,
    /// Whether a mount that is no longer a live member may still be answering from cache.
    pub stray_read_lease: bool,
    /// All that has been checkpointed.
    pub manifest: Manifest,
    /// Objects that nothing refers to any more. Nothing else is ever deleted.
    pub garbage: Garbage,
    /// What mounts prove to each other.
    pub secret: [u8; 32],
    /// Where the lanes are, if not in the volume's own bucket. Format 1 ends before this field.
    pub log: Option<FastLog>,
    /// Set if it is a fork or has been forked. Format 2 ends before this field.
    pub kinship: Option<Box<Kinship>>,
    /// The checkpointed segments that may still hold the only copy of a chunk, since it could not be
    /// read. Format 3 ends before this field.
    pub stranded: BTreeSet<ObjectId>,
    /// Set in a retired head until its fast log has nothing left but the anchor. Until then, a log
    /// that is not found has not been deleted. Format 4 ends before this field.
    pub has_unemptied_log: bool,
    /// What a steward that has closed the volume knew about the writers that it left suspended, as a
    /// message to its successor. One that cannot read it does without. Format 6 ends before this field.
    pub testimony: Vec<u8>,
    /// For how many milliseconds after this head was sent a read lease may last, or 0 if no longer than
    /// usual. Format 7 ends before this field.
    pub long_read_lease_ms: u32,
    /// What every write to the volume asks of the store. Format 8 ends before this field.
    pub encryption: Encryption,
}

/// The mount that hands out leases and checkpoints the lanes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steward {
    /// Where it listens.
    pub address: String,
    /// Its own entry among the members.
    pub writer: WriterId,
}

/// A registered mount.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its id.
    pub writer: WriterId,
    /// Its seat.
    pub seat: Seat,
    /// Where it listens.
    pub address: String,
    /// The slots of its lane up to this one are in the index.
    pub checkpointed_slot: u64,
    /// Its batches up to this one are in the index, whichever lane carried them.
    pub checkpointed_sequence: u64,
    /// Set once it has left or been sealed.
    pub end: Option<LaneEnd>,
}

/// How a lane ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneEnd {
    /// The last slot that is part of it.
    pub last_slot: u64,
    /// Whether the slot after that holds a seal; otherwise its writer left in good order.
    pub sealed: bool,
}

/// Objects to delete.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Garbage {
    /// Stretches of lanes.
    pub slots: Vec<(WriterId, Range<u64>)>,
    /// Anything else.
    pub objects: Vec<ObjectId>,
}

/// Why a head cannot be used.
#[derive(Clone, Debug, thiserror::Error)]
pub enum HeadError {
    /// A later version of Tarn wrote it.
    #[error("it has format {0}, and this build knows formats up to {FORMAT_VERSION}")]
    NewerFormat(u32),
    /// It only stands in for one.
    #[error(transparent)]
    StandIn(StandIn),
    /// It only claims its URL.
    #[error("there is no volume there, though `tarn fork` or `tarn snapshot` has begun one")]
    Forking,
    /// It remains only for the sake of its forks.
    #[error("it has been destroyed, and keeps its name until no fork needs its objects")]
    Retired,
    /// It is not a head.
    #[error("its head is damaged: {0}")]
    Damaged(#[from] Damaged),
}

impl Head {
    /// Its key under the volume's prefix.
    pub const KEY: &str = "head";

    /// The head of a volume that has never been mounted.
    pub fn new(volume: VolumeId, secret: [u8; 32], manifest: Manifest) -> Self {
        Self {
            volume,
            revision: 0,
            nonce: 0,
            epoch: Epoch(0),
            steward: None,
            next_writer: WriterId(1),
            members: Vec::new(),
            stray_read_lease: false,
            manifest,
            garbage: Garbage::default(),
            secret,
            log: None,
            kinship: None,
            stranded: BTreeSet::new(),
            has_unemptied_log: false,
            testimony: Vec::new(),
            long_read_lease_ms: 0,
            encryption: Encryption::default(),
        }
    }

    /// The entry for `writer`, if it is listed.
    pub fn member(&self, writer: WriterId) -> Option<&Member> {
        self.members.iter().find(|member| member.writer == writer)
    }

    /// The members whose lanes have not ended.
    pub fn live_members(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.end.is_none())
    }

    /// The same as [`Self::long_read_lease_ms`].
    pub fn long_read_lease(&self) -> Duration {
        Duration::from_millis(self.long_read_lease_ms.into())
    }

    /// Whether the volume can be read without its lanes.
    pub fn is_all_checkpointed(&self) -> bool {
        self.members.iter().all(Member::is_checkpointed)
    }

    /// Whether `object` is a slot of some lane that is not yet in the index.
    pub fn is_in_tail(&self, object: ObjectId) -> bool {
        let ObjectId::Segment { writer, slot } = object else { return false };
        self.member(writer).is_some_and(|member| {
            slot > member.checkpointed_slot && member.end.is_none_or(|end| slot <= end.last_slot)
        })
    }

    /// Whether whoever deletes its objects must look for pins first.
    pub fn has_pins(&self) -> bool {
        self.kinship.as_ref().is_some_and(|kinship| kinship.has_pins)
    }

    /// What tells it from the other volumes with its volume id.
    pub fn fork_id(&self) -> ForkId {
        self.kinship.as_ref().map(|kinship| kinship.id).unwrap_or_default()
    }

    /// Whether it can be used.
    pub fn phase(&self) -> Phase {
        self.kinship.as_ref().map(|kinship| kinship.phase).unwrap_or_default()
    }

    /// Whether `object` lies under an ancestor's prefix.
    pub fn inherits(&self, object: ObjectId) -> bool {
        self.kinship.as_ref().is_some_and(|kinship| kinship.holder_of(object).is_some())
    }

    /// The stored form: a magic number, the format version, and a frame.
    pub fn encode(&self) -> Bytes {
        let mut body = postcard::to_stdvec(self).expect("a head serialises");
        let version = match (&self.log, &self.kinship) {
            _ if self.encryption != Encryption::default() => ENCRYPTION_VERSION,
            _ if self.long_read_lease_ms > 0 => LONG_READ_LEASE_VERSION,
            _ if !self.testimony.is_empty() => TESTIMONY_VERSION,
            _ if self.manifest.runs.iter().any(Run::marks_generations) => GENERATIONS_VERSION,
            _ if self.has_unemptied_log => UNEMPTIED_LOG_VERSION,
            _ if !self.stranded.is_empty() => STRANDED_VERSION,
            (_, Some(_)) => KINSHIP_VERSION,
            (Some(_), None) => FAST_LOG_VERSION,
            (None, None) => PLAIN_VERSION,
        };
        for _ in fields_after(version) {
            assert_eq!(body.pop(), Some(NONE));
        }
        let body = frame::encode(Identity::Head, &body);
        [&MAGIC[..], &version.to_le_bytes(), &body].concat().into()
    }

    /// The head with this stored form, if its volume can be used.
    pub fn decode(bytes: &Bytes) -> Result<Self, HeadError> {
        let head = Self::decode_in_any_phase(bytes)?;
        match head.phase() {
            Phase::Forking => Err(HeadError::Forking),
            Phase::Live => Ok(head),
            Phase::Retired => Err(HeadError::Retired),
        }
    }

    /// The same, even if it is not yet forked or has been destroyed.
    pub fn decode_in_any_phase(bytes: &Bytes) -> Result<Self, HeadError> {
        if let Some(stand_in) = StandIn::decode(bytes) {
            return Err(HeadError::StandIn(stand_in));
        }
        let (version, body) = split(bytes).ok_or(Damaged("it does not start as a head does"))?;
        match version {
            PLAIN_VERSION..=FORMAT_VERSION => {}
            version if version > FORMAT_VERSION => return Err(HeadError::NewerFormat(version)),
            _ => return Err(Damaged("its format never existed").into()),
        }
        let mut body = Vec::from(frame::decode(Identity::Head, &bytes.slice_ref(body))?);
        body.extend(fields_after(version).map(|_| NONE));
        // The checksum does not cover the version, so a wrong one shows as bytes left over.
        match postcard::take_from_bytes(&body) {
            Ok((head, [])) => Ok(head),
            _ => Err(Damaged("it does not decode").into()),
        }
    }

    /// The kinship in a stored head. One whose format has none is not decoded.
    pub fn kinship_in(bytes: &Bytes) -> Option<Kinship> {
        match split(bytes)? {
            (PLAIN_VERSION..KINSHIP_VERSION, _) => Some(Kinship::default()),
            _ => Some(*Self::decode_in_any_phase(bytes).ok()?.kinship.unwrap_or_default()),
        }
    }
}

/// One item for each field that a head of format `version` lacks.
fn fields_after(version: u32) -> impl Iterator<Item = &'static u32> {
    LATER_FIELDS.iter().filter(move |added_by| **added_by > version)
}

/// A stored head's format version and frame.
fn split(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (version, body) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
    Some((u32::from_le_bytes(*version), body))
}

impl Member {
    /// Whether its lane has ended, and all of it is in the index.
    pub fn is_checkpointed(&self) -> bool {
        self.end.is_some_and(|end| end.last_slot <= self.checkpointed_slot)
    }
}

impl Garbage {
    /// Whether there is nothing to delete.
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty() && self.objects.is_empty()
    }

    /// Every object on the list.
    pub fn iter(&self) -> impl Iterator<Item = ObjectId> {
        let segments = self.slots.iter().flat_map(|(writer, slots)| {
            slots.clone().map(|slot| ObjectId::Segment { writer: *writer, slot })
        });
        segments.chain(self.objects.iter().copied())
    }
}
