//! What other mounts' kernels must have been told before a close may return.
//!
//! A mount *announces* it to the steward while its PUT is in flight, and the steward alerts those whom it concerns (`steward/rounds.rs`).

use minicbor::{Decode, Encode};
use tarn_format::Ino;

#[derive(Clone, Debug, Default, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct News {
    /// The files whose bytes have changed, and that other mounts may have open (see
    /// `mount/alerts.rs`).
    #[n(0)] pub(crate) files: Vec<Ino>,
    /// The same for the inodes that have a new owner, group or mode.
    #[n(1)] pub(crate) given_away: Vec<Ino>,
    /// Whether any of those is not a regular file. The kernel opens a FIFO without asking, so any mount may have one open.
    #[n(2)] pub(crate) is_for_all: bool,
}

impl News {
    pub(crate) fn is_empty(&self) -> bool {
        self.files.is_empty() && self.given_away.is_empty()
    }

    pub(crate) fn alerts_of(&self, ino: Ino) -> bool {
        self.inodes().any(|other| *other == ino)
    }

    pub(crate) fn inodes(&self) -> impl Iterator<Item = &Ino> {
        self.files.iter().chain(&self.given_away)
    }

    pub(crate) fn add(&mut self, more: &Self) {
        self.files.extend(&more.files);
        self.given_away.extend(&more.given_away);
        self.is_for_all |= more.is_for_all;
    }
}
