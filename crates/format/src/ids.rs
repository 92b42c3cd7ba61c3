//! Identifiers. None but a [`Seat`] is ever reused within a volume.

use std::fmt;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

macro_rules! identifier {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, Encode, Decode)]
        #[cbor(transparent)]
        pub struct $name(#[n(0)] pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

identifier! {
    /// Random, so that one volume's objects never pass for another's.
    VolumeId(u128)
}
identifier! {
    /// Random, and tells a fork from its relatives. It is zero for a volume that is not a fork.
    ForkId(u64)
}
identifier! {
    /// One steward's term of office. Epoch 0 is the import.
    Epoch(u64)
}
identifier! {
    /// One registration of one mount, and the name of its lane. Writer 0 is the import.
    WriterId(u32)
}
identifier! {
    /// A small number that no two writers listed in the head share.
    Seat(u16)
}
identifier! {
    /// An inode number, which tells who created the inode. Inode 0 holds the pack table.
    Ino(u64)
}
identifier! {
    /// A set of things that a volume may hold and that its mounts must understand. No build stores, or needs
    /// another to heed, anything of a level above the volume's.
    Level(u32)
}

impl Seat {
    /// How many writers the head can list at once.
    pub const COUNT: u16 = 1024;

    /// Its form at the end of a key: one byte if that is enough, or else two.
    pub(crate) fn to_suffix(self) -> impl Iterator<Item = u8> {
        self.0.to_be_bytes().into_iter().skip(usize::from(self.0 <= u8::MAX.into()))
    }

    pub(crate) fn from_suffix(bytes: &[u8]) -> Option<Self> {
        match *bytes {
            [low] => Some(Self(low.into())),
            [high @ 1..=u8::MAX, low] => Some(Self(u16::from_be_bytes([high, low]))),
            _ => None,
        }
    }
}

impl From<Ino> for u64 {
    fn from(Ino(number): Ino) -> Self {
        number
    }
}

impl Ino {
    /// The root directory.
    pub const ROOT: Self = Self(1);
}

/// The `sequence`th batch of a writer, counted from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct BatchId {
    /// Who made the changes.
    #[n(0)] pub writer: WriterId,
    /// Its position among that writer's batches.
    #[n(1)] pub sequence: u64,
}

/// The name of a chunk's content, which stays the same when upkeep moves it.
///
/// A move may also zero the bytes that no extent uses any more. So an extent must never be paired
/// with a place that was looked up later than it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct ChunkId {
    /// Who wrote it.
    #[n(0)] pub writer: WriterId,
    /// Its position among that writer's chunks.
    #[n(1)] pub number: u64,
}
