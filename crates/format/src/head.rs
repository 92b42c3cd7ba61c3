//! The head: the one object that is ever replaced, and the root of everything else.

mod positional;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{
    BatchId, Damaged, Encryption, Epoch, FastLog, ForkId, Framing, History, Identity, KeyError,
    KeyRange, Keys, Kinship, Level, Levels, Manifest, Millis, ObjectId, Origin, Phase, Seat,
    StandIn, Term, VolumeId, WriterId, tagged,
};

/// The format of the heads that this build writes. It reads every earlier one too.
pub const FORMAT_VERSION: u32 = 9;
/// That of a head which a [keychain](crate::Keychain) has encrypted.
pub(crate) const ENCRYPTED_FORMAT: u32 = 10;

/// To forget a place only costs another probe.
const PROBED_MAX: usize = 16;
const MAGIC: &[u8; 4] = b"TARN";
const UNDECODABLE: Damaged = Damaged("it does not decode");

/// A volume's root. Only its steward replaces it, by compare-and-swap.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Head {
    /// What may be stored in the volume, and what its mounts may expect each other to understand.
    #[n(0)] pub level: Level,
    /// The volume's identity.
    #[n(1)] pub volume: VolumeId,
    /// Rises with every swap. An ETag is a hash of the content, so the content must not repeat.
    #[n(2)] pub revision: u64,
    /// Random in every swap, so that two mounts never mistake each other's for their own.
    #[n(3)] pub nonce: u64,
    /// Rises with every change of steward.
    #[n(4)] pub epoch: Epoch,
    /// Who coordinates the mounts; nobody while the volume is paused.
    #[n(5)] pub steward: Option<Steward>,
    /// The id that the next mount to register gets.
    #[n(6)] pub next_writer: WriterId,
    /// Every writer that may still write or answer from cache, or whose lane is not yet
    /// checkpointed.
    #[n(7)] pub members: Vec<Member>,
    /// Whether a mount that is no longer a live member may still be answering from cache.
    #[n(8)] pub stray_read_lease: bool,
    /// All that has been checkpointed.
    #[n(9)] pub manifest: Manifest,
    /// Objects that nothing refers to any more. Nothing else is ever deleted.
    #[n(10)] pub garbage: Garbage,
    /// What mounts prove to each other.
    #[cbor(n(11), with = "minicbor::bytes")] pub secret: [u8; 32],
    /// Where the lanes are, if not in the volume's own bucket.
    #[n(12)] pub log: Option<FastLog>,
    /// Set if it is a fork or has been forked.
    #[n(13)] pub kinship: Option<Box<Kinship>>,
    /// The checkpointed segments that may still hold the only copy of a chunk, since it could not be
    /// read.
    #[n(14)] pub stranded: BTreeSet<ObjectId>,
    /// Set in a retired head until its fast log has nothing left but the anchor. Until then, a log
    /// that is not found has not been deleted.
    #[n(15)] pub has_unemptied_log: bool,
    /// What the steward knows about the suspended writers, if anything.
    #[n(16)] pub testimony: Option<Box<Testimony>>,
    /// For how many milliseconds after this head was sent a read lease may last, or 0 if no longer than
    /// usual.
    #[n(17)] pub long_read_lease_ms: u32,
    /// What every write to the volume asks of the store.
    #[n(18)] pub encryption: Encryption,
    /// In a retired head, the endpoint at which its fast log was emptied, and so where its anchor is.
    #[n(19)] pub log_endpoint: Option<String>,
    /// What the volume was before. Only a head that has just been converted from formats 1 to 8 has none.
    #[n(20)] pub history: Option<Box<History>>,
    /// The epoch that its last rollback, or copy into it, began. If this has changed, nothing that a process knew of the tree holds.
    #[n(21)] pub rolled_back_in: Option<Epoch>,
    /// Set if `tarn copy` made it.
    #[n(22)] pub origin: Option<Box<Origin>>,
    /// Digests of the endpoints and buckets that have been found to enforce conditional writes, oldest first.
    #[n(23)] pub probed: Option<Vec<u64>>,
    /// Unless this is set, mounts with read-only keys may use it with no steward, and each new steward waits for them.
    #[n(24)] pub no_polling: Option<NoPolling>,
    /// Set if it is encrypted. They are in the clear here and in [`Self::encode`], and a store encrypts that whole.
    #[n(25)] pub keys: Option<Box<Keys>>,
    /// The last machines and mounts that a control plane has said are gone, oldest first.
    #[n(26)] pub expulsions: Option<Vec<Expulsion>>,
    /// The last stewards' terms, oldest first. Earlier ones are in [blocks](crate::TermBlock).
    #[n(28)] pub terms: Option<Vec<Term>>,
    /// No PUT of files' bytes that went unanswered was sent later, except by the members.
    #[n(29)] pub unanswered_at: Option<Millis>,
    /// The fast logs that it has left, and that a purge has yet to empty.
    #[n(30)] pub old_logs: Option<Vec<FastLog>>,
}

/// How far a volume has come in shutting out the mounts that have read-only keys and no steward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
#[rustfmt::skip]
pub enum NoPolling {
    /// None polls this head, but one may still rely on an earlier head.
    #[n(0)] Begun,
    /// None relies on any.
    #[n(1)] Settled,
}

/// The mount that hands out leases and checkpoints the lanes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Steward {
    /// Where it listens.
    #[n(0)] pub address: String,
    /// Its own entry among the members.
    #[n(1)] pub writer: WriterId,
    /// Whether it will replace this head within a second. An idle steward takes several.
    #[serde(skip)]
    #[n(2)] pub is_brisk: bool,
}

/// A registered mount.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Member {
    /// Its id.
    #[n(0)] pub writer: WriterId,
    /// Its seat.
    #[n(1)] pub seat: Seat,
    /// Where it listens.
    #[n(2)] pub address: String,
    /// The slots of its lane up to this one are in the index.
    #[n(3)] pub checkpointed_slot: u64,
    /// Its batches up to this one are in the index, whichever lane carried them.
    #[n(4)] pub checkpointed_sequence: u64,
    /// Set once it has left or been sealed.
    #[n(5)] pub end: Option<LaneEnd>,
    /// What its build speaks.
    #[serde(skip)]
    #[n(6)] pub levels: Levels,
    /// Whether its keys may not write, so that it never has a change to store.
    #[serde(skip)]
    #[n(7)] pub is_read_only: bool,
    /// A digest of its kernel's boot and its network namespace. Only a process with the same can see that it has ended.
    #[serde(skip)]
    #[n(8)] pub namespace: Option<u64>,
}

/// A control plane's word that some mounts are gone. They may write again only if an operator asks.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Expulsion {
    /// Where one of them listens, or the machine of them all.
    #[n(0)] pub address: String,
    /// It spares the mounts that had no id below this one.
    #[n(1)] pub before: WriterId,
}

/// What a steward tells its successor about the suspended writers.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Testimony {
    /// That steward's term.
    #[n(0)] pub epoch: Epoch,
    /// For each writer, the last batches of other sealed writers that it can rely on.
    #[n(1)] pub cutoffs: Vec<(WriterId, Vec<BatchId>)>,
    /// What has been granted of each one's leases. It is whole only once the steward has stopped granting.
    #[n(2)] pub taken: Vec<(WriterId, Vec<KeyRange>)>,
    /// Those whose processes are thought to have ended.
    #[n(3)] pub crashed: Vec<WriterId>,
    /// How many milliseconds of its write lease each has used up.
    #[n(4)] pub silent_ms: Vec<(WriterId, u32)>,
}

/// How a lane ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct LaneEnd {
    /// The last slot that is part of it.
    #[n(0)] pub last_slot: u64,
    /// Whether the slot after that holds a seal; otherwise its writer left in good order.
    #[n(1)] pub sealed: bool,
}

/// Objects to delete.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Garbage {
    /// Stretches of lanes.
    #[n(0)] pub slots: Vec<(WriterId, Range<u64>)>,
    /// Anything else.
    #[n(1)] pub objects: Vec<ObjectId>,
}

/// Why a head cannot be used.
#[derive(Clone, Debug, thiserror::Error)]
pub enum HeadError {
    /// A later version of Tarn wrote it.
    #[error("it has format {0}, and this build knows formats up to {FORMAT_VERSION}")]
    NewerFormat(u32),
    /// The volume's level has been raised beyond this build.
    #[error("it is at level {0}, and this build speaks {spoken}", spoken = Levels::SPOKEN)]
    UnspokenLevel(Level),
    /// Whoever wrote it has broken the rule of [`Level`], and this build would drop something by rewriting it.
    #[error("its head holds something that this build does not know at level {0}")]
    BeyondLevel(Level),
    /// It does not go with this process's keys.
    #[error(transparent)]
    Key(KeyError),
    /// It only stands in for one.
    #[error(transparent)]
    StandIn(StandIn),
    /// It only claims its URL.
    #[error(
        "there is no volume there, though `tarn copy`, `tarn fork` or `tarn snapshot` has begun one"
    )]
    Forking,
    /// It remains only for the sake of its forks.
    #[error("it has been destroyed, and keeps its name until no fork needs its objects")]
    Retired,
    /// It is not a head.
    #[error("its head is damaged: {0}")]
    Damaged(#[from] Damaged),
}

impl HeadError {
    /// Whether the head may be sound, and only this build, or a process with these keys, is unable to tell.
    pub fn may_be_sound(&self) -> bool {
        use HeadError::*;
        matches!(self, NewerFormat(_) | UnspokenLevel(_) | BeyondLevel(_) | Key(_))
    }
}

impl Head {
    /// Its key under the volume's prefix.
    pub const KEY: &str = "head";

    /// The head of a volume that has never been mounted.
    pub fn new(volume: VolumeId, secret: [u8; 32], manifest: Manifest) -> Self {
        Self {
            level: Levels::SPOKEN.lowest,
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
            testimony: None,
            long_read_lease_ms: 0,
            encryption: Encryption::default(),
            log_endpoint: None,
            history: None,
            rolled_back_in: None,
            origin: None,
            probed: None,
            no_polling: None,
            keys: None,
            expulsions: None,
            terms: None,
            unanswered_at: None,
            old_logs: None,
        }
    }

    /// What makes and reads its volume's frames.
    pub fn framing(&self) -> Framing {
        Framing::new(self.volume, self.keys.as_deref())
    }

    /// The last of its [terms](Self::terms).
    pub fn last_term(&self) -> Option<Term> {
        self.terms.as_ref()?.last().copied()
    }

    /// Adds `places` to [`Self::probed`].
    pub fn add_probed(&mut self, places: impl IntoIterator<Item = u64>) {
        for place in places {
            let probed = self.probed.get_or_insert_default();
            if !probed.contains(&place) {
                probed.push(place);
                probed.drain(..probed.len().saturating_sub(PROBED_MAX));
            }
        }
    }

    /// Whether a mount that no steward knows of may rely on what it has read.
    pub fn may_have_unknown_readers(&self) -> bool {
        self.no_polling != Some(NoPolling::Settled)
    }

    /// The entry for `writer`, if it is listed.
    pub fn member(&self, writer: WriterId) -> Option<&Member> {
        self.members.iter().find(|member| member.writer == writer)
    }

    /// Whether its steward has this [`Member::namespace`].
    pub fn has_steward_in(&self, namespace: u64) -> bool {
        let member = self.steward.as_ref().and_then(|steward| self.member(steward.writer));
        member.is_some_and(|member| member.namespace == Some(namespace))
    }

    /// The members whose lanes have not ended.
    pub fn live_members(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.end.is_none())
    }

    /// Whether it lists a member that could write, and whose lane has been sealed.
    pub fn has_suspended_writers(&self) -> bool {
        self.members.iter().any(|it| !it.is_read_only && it.end.is_some_and(|end| end.sealed))
    }

    /// The same as [`Self::long_read_lease_ms`].
    pub fn long_read_lease(&self) -> Duration {
        Duration::from_millis(self.long_read_lease_ms.into())
    }

    /// Whether the volume can be read without its lanes.
    pub fn is_all_checkpointed(&self) -> bool {
        self.members.iter().all(Member::is_checkpointed)
    }

    /// Whether its index alone shows the volume as it was at one moment.
    pub fn is_dated(&self) -> bool {
        self.history.as_ref().is_none_or(|history| history.time != History::UNDATED)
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

    /// Its level under a steward of this build, which is also that of a new fork or copy.
    pub fn raised_level(&self) -> Level {
        self.level.max(Levels::SPOKEN.lowest)
    }

    /// The stored form: a magic number, the format version, and a frame.
    pub fn encode(&self) -> Bytes {
        if self.level == Level::POSITIONAL {
            return Self { level: Level::FIRST, ..self.clone() }.encode();
        }
        join(FORMAT_VERSION, &tagged::encode(self))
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
        let content = || Framing::PUBLIC.decode(Identity::Head, &bytes.slice_ref(body));
        match version {
            0 => Err(Damaged("its format never existed").into()),
            1..FORMAT_VERSION => Ok(positional::decode(version, &content()?).ok_or(UNDECODABLE)?),
            FORMAT_VERSION => Self::decode_tagged(&content()?),
            ENCRYPTED_FORMAT => {
                let content = content()?;
                let verdict = tagged::decode(&content).filter(|_| content.len() == 1);
                Err(HeadError::Key(verdict.unwrap_or(KeyError::Missing)))
            }
            _ => Err(HeadError::NewerFormat(version)),
        }
    }

    fn decode_tagged(content: &[u8]) -> Result<Self, HeadError> {
        /// The one field that every level has in common.
        #[derive(Decode)]
        struct Opening(#[n(0)] Level);

        let Opening(level) = tagged::decode(content).ok_or(UNDECODABLE)?;
        if !(Level::FIRST..=Levels::SPOKEN.highest).contains(&level) {
            return Err(HeadError::UnspokenLevel(level));
        }
        let head: Self = tagged::decode(content).ok_or(UNDECODABLE)?;
        // The decoder passes over unknown fields, at any depth. Only writing the head again shows them.
        if tagged::encode(&head) == content { Ok(head) } else { Err(HeadError::BeyondLevel(level)) }
    }
}

/// The stored head with this format version and content.
pub(crate) fn join(version: u32, content: &[u8]) -> Bytes {
    let frame = Framing::PUBLIC.encode(Identity::Head, content);
    [&MAGIC[..], &version.to_le_bytes(), &frame].concat().into()
}

/// A stored head's format version and frame.
pub(crate) fn split(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (version, body) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
    Some((u32::from_le_bytes(*version), body))
}

impl Member {
    /// Whether it is at work, or is only suspended.
    pub fn may_return(&self) -> bool {
        self.end.is_none_or(|end| end.sealed)
    }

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
