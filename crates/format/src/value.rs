//! What the keys hold. [`Part`](crate::Part) says which key holds which.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{ChunkId, Damaged, Ino, Place, Seat, WriterId};

/// Nanoseconds since 1970.
pub type Time = i128;

/// A type that is stored under a key.
pub trait Value: Serialize + DeserializeOwned {
    /// The stored form.
    fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("values serialise").into()
    }

    /// The value with this stored form.
    fn decode(bytes: &[u8]) -> Result<Self, Damaged> {
        postcard::from_bytes(bytes).map_err(|_| Damaged("a value does not decode"))
    }
}

impl Value for Attributes {}
impl Value for Entry {}
impl Value for Extent {}
impl Value for Place {}
impl Value for Tally {}
impl Value for Vec<FileLock> {}
impl Value for u64 {}

/// The type of an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
#[expect(missing_docs, reason = "these are POSIX's")]
#[rustfmt::skip]
pub enum Kind {
    #[n(0)] File,
    #[n(1)] Directory,
    #[n(2)] Symlink,
    #[n(3)] Fifo,
    #[n(4)] Socket,
    #[n(5)] CharacterDevice,
    #[n(6)] BlockDevice,
}

/// An inode. With no links it is an orphan, which upkeep removes once no mount has it open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// Its type.
    pub kind: Kind,
    /// The permission, set-id and sticky bits.
    pub mode: u16,
    /// Its owner.
    pub uid: u32,
    /// Its group.
    pub gid: u32,
    /// Its link count. A directory's is this plus its tallies' `subdirectories`.
    pub links: u32,
    /// The length of a file or of a link's target.
    pub size: u64,
    /// The bytes that extents cover: `size` less the holes.
    pub allocated: u64,
    /// The access time, which changes only when it is set.
    pub accessed: Time,
    /// The modification time. A directory's also depends on its tallies.
    pub modified: Time,
    /// The change time. A directory's also depends on its tallies.
    pub changed: Time,
    /// A device's number. For a regular file, two counts of its commits, which readers ignore.
    pub device: u32,
    /// A directory's parent (the root is its own). For any other inode it is only a hint: where it was made or last
    /// moved to, or inode 0.
    pub parent: Ino,
    /// Differs whenever a file's bytes do, and its upper half counts truncations. For a directory,
    /// it differs whenever its times were set.
    pub version: u64,
}

/// A name in a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// What it names.
    pub ino: Ino,
    /// That inode's type, so that a listing need not read it.
    pub kind: Kind,
}

/// A stretch of a file that one chunk holds. A file's extents never overlap; gaps read as zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Its length. Its key says where it ends.
    pub length: u32,
    /// The chunk that holds it. No other file uses that chunk.
    pub chunk: ChunkId,
    /// Where it starts in the chunk's content.
    pub skip: u32,
}

/// What the writers in one seat have done to a directory.
///
/// Each seat has its own, so creating different names in one directory needs no common lease.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Subdirectories added, less those removed.
    pub subdirectories: i64,
    /// The directory's `version` when `changes` and `modified` began. They count only under it.
    pub version: u64,
    /// Nanoseconds: each change adds a step of 1 to 34 microseconds.
    pub changes: u64,
    /// When the last one was, less the earlier steps that its writer knew of.
    pub modified: Time,
}

impl Tally {
    /// Notes a change that `seat` makes at `now`, having seen the directory's `tallies`.
    ///
    /// The new time ends in the seat, so two mounts that have yet to hear of each other's changes
    /// never show the same one. The step is as good as random, so that different sets of racing
    /// changes seldom do. `modified` allows for the steps so far, or the time would run ever ahead.
    pub fn note_change(&mut self, seat: Seat, now: Time, tallies: &[Self]) {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        const STEP_BITS: u32 = 15;
        /// Enough to show in a count of seconds that is a float.
        const STEP_MIN: u64 = 1000;
        let mixed = (now as u64 ^ self.changes.rotate_left(32) ^ u64::from(seat.0))
            .wrapping_mul(GOLDEN_RATIO);
        let step = STEP_MIN + (mixed >> (u64::BITS - STEP_BITS));
        let seen = tallies.iter().filter(|tally| tally.version == self.version);
        let steps: Time = seen.clone().map(|tally| Time::from(tally.changes)).sum();
        let latest = seen.map(|tally| tally.modified).fold(now - steps, Time::max);
        let shortfall = Time::from(seat.0) - (latest + steps + Time::from(step));
        self.modified = latest + shortfall.rem_euclid(Seat::COUNT.into());
        self.changes += step;
    }

    /// The modification time that `tallies` give a directory of this `version`, if any counts.
    /// `changes` adds nanoseconds, so the time moves even with a change that is not the latest.
    pub fn modified_time(tallies: &[Self], version: u64) -> Option<Time> {
        let current = tallies.iter().filter(|tally| tally.version == version);
        let latest = current.clone().map(|tally| tally.modified).max()?;
        Some(current.map(|tally| Time::from(tally.changes)).fold(latest, Time::saturating_add))
    }
}

/// The kinds of lock, which do not see each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockFamily {
    /// `flock`.
    Whole,
    /// `fcntl`.
    Range,
    /// No lock, but a place in the queue for one. It is only a hint, and excludes nobody.
    Queued,
}

/// An advisory lock. It stands in nobody's way once the head no longer lists its writer, or that has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileLock {
    /// The mount that holds it.
    pub writer: WriterId,
    /// The kernel's name for the holder on that mount.
    pub owner: u64,
    /// The holder's process id on that mount.
    pub pid: u32,
    /// Its kind.
    pub family: LockFamily,
    /// Whether it excludes readers too.
    pub exclusive: bool,
    /// The first byte.
    pub first: u64,
    /// The last byte.
    pub last: u64,
}
