//! A name in a directory.

use tarn_format::Ino;

/// They sort by directory first.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Place {
    pub(crate) directory: Ino,
    pub(crate) name: Vec<u8>,
}

impl Place {
    /// Sorts before every real place in `directory`.
    pub(crate) fn first_in(directory: Ino) -> Self {
        Self { directory, name: Vec::new() }
    }
}
