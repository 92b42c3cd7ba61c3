//! A volume's quota, and the count of what it uses.
//!
//! Each seat tallies what its writers have added and removed, in the same batch as the change itself.
//! So the count needs no lease, and no crash can separate it from the files. All of this is kept as
//! extended attributes of inode 0, which builds that know nothing of quotas carry along untouched.

use std::ops::{Add, AddAssign, Neg, Sub};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Attributes, Damaged, Ino, Key, KeyRange, Part, Seat, Value, WriterId};

/// The most that a volume may hold. While it has one of these, even with no limit, its use is counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// The limit on [`Usage::bytes`].
    pub bytes: Option<u64>,
    /// The limit on [`Usage::inodes`].
    pub inodes: Option<u64>,
}

/// The most requests a second that a volume's mounts may make between them. A read counts for its price, as 0.08 of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct RequestCap(u32);

/// What counts against a quota, or a change in that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The bytes of the files that have a name, before compression and without their holes.
    pub bytes: i64,
    /// The inodes that have a name, and the root.
    pub inodes: i64,
}

/// What one mount's open files add to what is committed. It is void once its writer cannot come back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// That mount.
    pub writer: WriterId,
    /// The sum for those files.
    pub bytes: u64,
}

impl Value for Quota {}
impl Value for RequestCap {}
impl Value for Usage {}
impl Value for Reservation {}

/// One of the keys that make up the [`Accounts`], and the type of its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QuotaKey {
    /// The [`Quota`].
    Limits,
    /// The [`Usage`] that no tally accounts for. Only an import or a compaction writes it.
    Base,
    /// The [`Usage`] that the writers in this seat have added, less what they have removed.
    Tally(Seat),
    /// The [`Reservation`] of the last writer in this seat that made one.
    Reservation(Seat),
    /// The [`RequestCap`], which needs no [`Quota`] beside it.
    Requests,
}

/// All that the quota's keys say.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Accounts {
    /// Without one, the rest is out of date.
    pub quota: Option<Quota>,
    /// There is none until the volume has been counted.
    pub base: Option<Usage>,
    /// The sum of the tallies.
    pub tallied: Usage,
    /// Every seat's, void or not.
    pub reservations: Vec<Reservation>,
    /// It holds with or without a quota.
    pub request_cap: Option<RequestCap>,
}

impl Quota {
    /// Whether it limits anything.
    pub fn has_limit(self) -> bool {
        self != Self::default()
    }

    /// Whether a volume may grow to hold this many bytes.
    pub fn allows_bytes(self, bytes: u64) -> bool {
        self.bytes.is_none_or(|limit| bytes <= limit)
    }

    /// Whether it may grow to hold this many inodes.
    pub fn allows_inodes(self, inodes: u64) -> bool {
        self.inodes.is_none_or(|limit| inodes <= limit)
    }
}

impl RequestCap {
    /// The leases and checkpoints of a volume that is in use take half of this, and cannot wait.
    pub const MIN: u32 = 5;

    /// A cap of so many requests a second, unless that is below [`Self::MIN`].
    pub fn new(per_second: u32) -> Option<Self> {
        (per_second >= Self::MIN).then_some(Self(per_second))
    }

    /// How many it allows.
    pub fn per_second(self) -> u32 {
        self.0.max(Self::MIN)
    }
}

impl Usage {
    /// What one inode counts as.
    pub fn of(attributes: &Attributes) -> Self {
        match attributes.links {
            0 => Self::default(),
            _ => Self { bytes: attributes.allocated as i64, inodes: 1 },
        }
    }
}

// The arithmetic wraps, so that no stored value can make a mount panic.
impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let (bytes, inodes) =
            (self.bytes.wrapping_add(other.bytes), self.inodes.wrapping_add(other.inodes));
        Self { bytes, inodes }
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Neg for Usage {
    type Output = Self;

    fn neg(self) -> Self {
        Self { bytes: self.bytes.wrapping_neg(), inodes: self.inodes.wrapping_neg() }
    }
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self + -other
    }
}

impl QuotaKey {
    /// The range that holds them all.
    pub fn all() -> KeyRange {
        Key::family(Ino(0), Part::Xattr(b""))
    }

    /// Where it is stored.
    pub fn key(self) -> Key {
        let key = |name: &[u8]| Key::new(Ino(0), Part::Xattr(name));
        let seated =
            |tag, seat: Seat| key(&Vec::from_iter([tag].into_iter().chain(seat.to_suffix())));
        match self {
            Self::Limits => key(&[0]),
            Self::Base => key(&[1]),
            Self::Tally(seat) => seated(2, seat),
            Self::Requests => key(&[8]),
            // Earlier builds kept other things under 3 to 6.
            Self::Reservation(seat) => seated(7, seat),
        }
    }

    /// The account that `key` is, if any.
    pub fn parse(key: &Key) -> Option<Self> {
        match (key.ino(), key.part()?) {
            (Ino(0), Part::Xattr([0])) => Some(Self::Limits),
            (Ino(0), Part::Xattr([1])) => Some(Self::Base),
            (Ino(0), Part::Xattr([2, seat @ ..])) => Seat::from_suffix(seat).map(Self::Tally),
            (Ino(0), Part::Xattr([7, seat @ ..])) => Seat::from_suffix(seat).map(Self::Reservation),
            (Ino(0), Part::Xattr([8])) => Some(Self::Requests),
            _ => None,
        }
    }
}

impl Accounts {
    /// Takes in one key of the index. It ignores any that is not a [`QuotaKey`].
    pub fn read(&mut self, key: &Key, value: &[u8]) -> Result<(), Damaged> {
        match QuotaKey::parse(key) {
            Some(QuotaKey::Limits) => self.quota = Some(Quota::decode(value)?),
            Some(QuotaKey::Base) => self.base = Some(Usage::decode(value)?),
            Some(QuotaKey::Tally(_)) => self.tallied += Usage::decode(value)?,
            Some(QuotaKey::Reservation(_)) => self.reservations.push(Reservation::decode(value)?),
            Some(QuotaKey::Requests) => self.request_cap = Some(Value::decode(value)?),
            None => {}
        }
        Ok(())
    }

    /// What the volume uses, if it has a quota and has been counted.
    pub fn usage(&self) -> Option<Usage> {
        self.quota.and(self.base).map(|base| base + self.tallied)
    }
}
