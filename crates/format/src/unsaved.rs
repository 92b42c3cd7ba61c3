//! The marks that say which writers have unsaved changes to a file.

use serde::{Deserialize, Serialize};

use crate::{Value, WriterId};

/// One writer's unsaved changes to a file. They are a *loss* if it says so, or if it will never be back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnsavedMark {
    /// The mount that has them.
    pub writer: WriterId,
    /// What they do.
    pub reason: Reason,
    /// Whether the writer has said that they will never be saved.
    pub is_lost: bool,
}

/// Why a file has an [`UnsavedMark`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reason {
    /// The writer has made the file, or appends to it while it is empty.
    New,
    /// Its changes replace no committed byte.
    Extended,
    /// They may replace some.
    Overwritten,
    /// Its kernel has pages of the file to which programs can store.
    Mapped,
}

impl Value for Vec<UnsavedMark> {}

impl Reason {
    /// Whether the file may still hold bytes that the changes were to replace.
    pub fn replaces_bytes(self) -> bool {
        matches!(self, Self::Overwritten | Self::Mapped)
    }
}
