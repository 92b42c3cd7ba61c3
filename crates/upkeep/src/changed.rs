//! Which inodes a checkpoint has changed, so that two points can be compared without a pass over either.

use tarn_format::{Ino, InodeRanges, Millis, Part};

use crate::moving::Changes;

/// How many ranges of changed inodes a point records.
pub(crate) const RANGES_MAX: usize = 512;

/// What a checkpoint did to the tree.
#[derive(Debug)]
pub struct Changed {
    /// When it began.
    pub at: Millis,
    /// These include every inode that it changed.
    pub inodes: InodeRanges,
}

impl Changed {
    /// What this and a `later` one did between them.
    #[must_use]
    pub fn and(self, later: Self) -> Self {
        let inodes = InodeRanges::from_iter(self.inodes.iter().chain(later.inodes.iter()));
        Self { inodes: inodes.rounded_up(RANGES_MAX), ..later }
    }

    /// `None` if `changes` are only to locks, marks and accounts, which no point is made for.
    pub(crate) fn by(changes: &Changes, at: Millis) -> Option<Self> {
        let keys = changes.keys().filter(|key| {
            key.ino() != Ino(0) && !matches!(key.part(), Some(Part::Locks | Part::Unsaved))
        });
        let inodes: InodeRanges = keys.map(|key| key.ino()).collect();
        (inodes != InodeRanges::default())
            .then(|| Self { at, inodes: inodes.rounded_up(RANGES_MAX) })
    }
}
