//! Levels, by which two releases agree on what they may store and say.

use std::fmt;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::Level;

impl Level {
    /// Stands for a volume of formats 1 to 8, and for the builds that wrote those. No head stores it as its own.
    pub const POSITIONAL: Self = Self(0);
    /// The tagged head and messages.
    pub const FIRST: Self = Self(1);
    /// No build of an earlier level shares a volume with one of this. `docs/format.md` lists what it adds.
    pub const SECOND: Self = Self(2);
    /// What release 0.2.0 could misread. `docs/format.md` lists it.
    pub const THIRD: Self = Self(3);

    /// Whether this build only reads such a volume, and raises it before it serves as its steward.
    pub fn is_outdated(self) -> bool {
        self < Levels::SPOKEN.lowest
    }
}

/// The levels that a build speaks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[rustfmt::skip]
pub struct Levels {
    /// The first of them.
    #[n(0)] pub lowest: Level,
    /// The last of them.
    #[n(1)] pub highest: Level,
}

impl Levels {
    /// This build's.
    pub const SPOKEN: Self = Self { lowest: Level::SECOND, highest: Level::THIRD };
    /// Those of a build that has no tagged messages.
    pub const POSITIONAL: Self = Self { lowest: Level::POSITIONAL, highest: Level::POSITIONAL };

    /// Whether `level` is one of them.
    pub fn contains(self, level: Level) -> bool {
        (self.lowest..=self.highest).contains(&level)
    }

    /// Whether two builds could share a volume at some level.
    pub fn overlaps(self, other: Self) -> bool {
        self.lowest.max(other.lowest) <= self.highest.min(other.highest)
    }
}

impl fmt::Display for Levels {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.lowest == self.highest {
            true => write!(formatter, "level {}", self.lowest),
            false => write!(formatter, "levels {} to {}", self.lowest, self.highest),
        }
    }
}
