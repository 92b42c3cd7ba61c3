//! What the head's object holds while there is no volume. That object is never deleted.
//!
//! Whoever was at work on an earlier volume of the same name may only be paused, and on waking
//! finishes the write or the deletion that it had begun. That is harmless as long as no name and no
//! head is ever used twice. So the count of writers runs on from one volume to the next, and every
//! destruction raises it.

use bytes::Bytes;

use crate::WriterId;

/// Stands in for a head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("there is no volume there{}", stage.remark())]
pub struct StandIn {
    /// What is going on.
    pub stage: Stage,
    /// The first writer of the next volume.
    pub next_writer: WriterId,
}

/// Why there is no volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// `tarn create` has not finished.
    Creating,
    /// `tarn destroy` has not finished.
    Destroying,
    /// It has.
    Destroyed,
}

impl StandIn {
    /// The stored form: a word and a number.
    pub fn encode(self) -> Bytes {
        format!("{} {}", self.stage.word(), self.next_writer.0).into()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (word, number) = str::from_utf8(bytes).ok()?.split_once(' ')?;
        let stages = [Stage::Creating, Stage::Destroying, Stage::Destroyed];
        let stage = stages.into_iter().find(|stage| stage.word() == word)?;
        Some(Self { stage, next_writer: WriterId(number.parse().ok()?) })
    }
}

impl Stage {
    fn word(self) -> &'static str {
        match self {
            Self::Creating => "creating",
            Self::Destroying => "destroying",
            Self::Destroyed => "destroyed",
        }
    }

    fn remark(self) -> &'static str {
        match self {
            Self::Creating => ", though `tarn create` has begun one",
            Self::Destroying => ", and `tarn destroy` has yet to finish",
            Self::Destroyed => " since `tarn destroy` was run",
        }
    }
}
