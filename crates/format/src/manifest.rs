//! The top of the index, which the head holds.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{Key, Place};

/// The top of the index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Manifest {
    /// The runs, oldest first. A later one overrides an earlier one.
    #[n(0)] pub runs: Vec<Run>,
    /// What the volume holds.
    #[n(1)] pub totals: Totals,
    /// What earlier resumes read.
    #[n(2)] pub hint: Option<Place>,
}

impl Manifest {
    /// The hint, unless an earlier build named it. Copies of a volume shared such names, and so a
    /// cache may have given that build chunks which another copy had hollowed.
    pub fn trusted_hint(&self) -> Option<Place> {
        self.hint.filter(|table| table.object.is_random_hint())
    }
}

/// One sorted run of the index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Run {
    /// Its table of contents, which ends the object.
    #[n(0)] pub contents: Place,
    /// Its lowest key.
    #[n(1)] pub first: Key,
    /// Its highest key.
    #[n(2)] pub last: Key,
}

/// Counts that are exact after a compaction, and what has happened since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Totals {
    /// Inodes at the last compaction.
    #[n(0)] pub inodes: u64,
    /// Stored bytes of chunks in use at the last compaction.
    #[n(1)] pub live_bytes: u64,
    /// Bytes of all packs in the pack table.
    #[n(2)] pub stored_bytes: u64,
    /// An estimate of the bytes that have become useless since the last compaction.
    #[n(3)] pub freed_bytes: u64,
    /// Packs added since the last compaction.
    #[n(4)] pub new_packs: u64,
    /// Lanes sealed since the last compaction, each of which may have left packs behind.
    #[n(5)] pub sealed_lanes: u64,
    /// Packs that the last compaction would have emptied, had it not done enough already. It is at
    /// least one if that compaction left any other work for the next.
    #[n(6)] pub postponed_packs: u64,
    /// How many of the sealed lanes have had what they left behind added to `freed_bytes`.
    #[serde(skip)]
    #[n(7)] pub weighed_lanes: Option<u64>,
    /// In a fork, how much of `stored_bytes` lies under its ancestors.
    #[serde(skip)]
    #[n(8)] pub inherited_bytes: Option<u64>,
}

impl Totals {
    /// The sealed lanes that may have left any amount behind.
    pub fn unweighed_lanes(&self) -> u64 {
        self.sealed_lanes.saturating_sub(self.weighed_lanes.unwrap_or(0))
    }

    /// Counts all the sealed lanes as weighed, but for `lanes` of them.
    pub fn leave_unweighed(&mut self, lanes: u64) {
        self.weighed_lanes = self.sealed_lanes.checked_sub(lanes).filter(|weighed| *weighed > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Epoch, ObjectId};

    #[test]
    fn a_hint_that_was_named_after_a_writer_is_not_trusted() {
        let is_trusted = |object| {
            let hint = Some(Place { object, offset: 0, length: 1 });
            Manifest { hint, ..Manifest::default() }.trusted_hint().is_some()
        };
        assert!(is_trusted(ObjectId::hint(Epoch(1), 0)));
        assert!(!is_trusted(ObjectId::Hint { epoch: Epoch(1), number: u32::MAX.into() }));
    }
}
