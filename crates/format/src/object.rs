//! The names of a volume's immutable objects.

use std::fmt;
use std::ops::Range;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Epoch, WriterId};

/// Set in the number of a hint that was named at random. Earlier builds used a writer's id.
const RANDOM_HINT: u64 = 1 << 63;

/// An immutable object. Its `Display` form is its key under the volume's prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize, Encode, Decode)]
#[expect(missing_docs, reason = "the fields are the parts of the key")]
#[cbor(flat)]
#[rustfmt::skip]
pub enum ObjectId {
    /// One slot of a writer's lane, counted from 1: a segment, or a seal if it is empty.
    #[n(0)] Segment { #[n(0)] writer: WriterId, #[n(1)] slot: u64 },
    /// Chunks of a large file, uploaded by its writer.
    #[n(1)] Pack { #[n(0)] writer: WriterId, #[n(1)] number: u64 },
    /// Chunks laid out by an import or by a steward's upkeep.
    #[n(2)] Repack { #[n(0)] epoch: Epoch, #[n(1)] number: u64 },
    /// One sorted run of the index.
    #[n(3)] Run { #[n(0)] epoch: Epoch, #[n(1)] number: u64 },
    /// What earlier resumes read. Only ever a hint.
    #[n(4)] Hint { #[n(0)] epoch: Epoch, #[n(1)] number: u64 },
    /// The older part of the volume's history.
    #[n(5)] Archive { #[n(0)] epoch: Epoch, #[n(1)] number: u64 },
}

impl ObjectId {
    /// The directory that holds every lane.
    pub const LANES: &str = "log";

    /// The directory that holds the packs which `writer` has uploaded.
    pub fn packs_of(writer: WriterId) -> String {
        format!("pack/{:08x}", writer.0)
    }

    /// A hint whose name no copy of the volume shares.
    pub fn hint(epoch: Epoch, random: u64) -> Self {
        Self::Hint { epoch, number: random | RANDOM_HINT }
    }

    /// Whether [`Self::hint`] made this name.
    pub(crate) fn is_random_hint(self) -> bool {
        matches!(self, Self::Hint { number, .. } if number & RANDOM_HINT != 0)
    }

    /// Whether a fork that was made when its parent had this epoch and this next writer can only have inherited it.
    pub fn is_before_fork(self, (last_epoch, next_writer): (Epoch, WriterId)) -> bool {
        match self {
            Self::Segment { .. } | Self::Archive { .. } => false,
            Self::Pack { writer, .. } => writer < next_writer,
            Self::Repack { epoch, .. } | Self::Run { epoch, .. } | Self::Hint { epoch, .. } => {
                epoch <= last_epoch
            }
        }
    }

    /// The directory that holds `writer`'s lane.
    pub fn lane_prefix(writer: WriterId) -> String {
        format!("log/{:08x}", writer.0)
    }

    /// The inverse of `Display`; `None` for any key that is not one of ours.
    pub fn parse(key: &str) -> Option<Self> {
        let (directory, rest) = key.split_once('/')?;
        let (owner, number) = rest.split_once('/')?;
        let owner = u32::from_str_radix(owner, 16).ok()?;
        let number = u64::from_str_radix(number, 16).ok()?;
        let (writer, epoch) = (WriterId(owner), Epoch(owner.into()));
        let object = match directory {
            "log" => Self::Segment { writer, slot: number },
            "pack" => Self::Pack { writer, number },
            "repack" => Self::Repack { epoch, number },
            "index" => Self::Run { epoch, number },
            "hint" => Self::Hint { epoch, number },
            "history" => Self::Archive { epoch, number },
            _ => return None,
        };
        (object.to_string() == key).then_some(object)
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (directory, owner, number) = match *self {
            Self::Segment { writer, slot } => ("log", writer.0.into(), slot),
            Self::Pack { writer, number } => ("pack", writer.0.into(), number),
            Self::Repack { epoch, number } => ("repack", epoch.0, number),
            Self::Run { epoch, number } => ("index", epoch.0, number),
            Self::Hint { epoch, number } => ("hint", epoch.0, number),
            Self::Archive { epoch, number } => ("history", epoch.0, number),
        };
        write!(formatter, "{directory}/{owner:08x}/{number:016x}")
    }
}

/// Where one frame lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Place {
    /// The object that holds it.
    #[n(0)] pub object: ObjectId,
    /// Where it starts.
    #[n(1)] pub offset: u64,
    /// Its stored length.
    #[n(2)] pub length: u32,
}

impl Place {
    /// The bytes of the object that it covers.
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length.into())
    }
}
