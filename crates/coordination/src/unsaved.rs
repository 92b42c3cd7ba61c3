//! The register of which mounts have unsaved writes to which files, and of the files that have lost writes.
//!
//! A recall reaches only what is staged under a token, on a mount that answers. The register covers the rest, so that
//! no mount publishes a file that lacks another's writes (journal/register-of-unsaved-writes.md). It is only in memory:
//! the steward has all of it, and each mount has a copy of what it must heed, which it brings to the next steward.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use tarn_format::{Ino, WriterId};

/// Beyond this many losses, those of the oldest files are known only to their own mounts.
pub(crate) const LOSSES_MAX: usize = 1 << 16;

/// The versions of a file that lack some writes: those that agree with `version` in the bits of `mask`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Versions {
    /// One of them.
    #[n(0)] pub version: u64,
    /// With 0, every version is one.
    #[n(1)] pub mask: u64,
}

/// What one mount has yet to save of one file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Arrears {
    /// If writes are staged, the versions that lack them.
    #[n(0)] pub(crate) staged: Option<Versions>,
    /// Whether its kernel may have dirty pages.
    #[n(1)] pub(crate) is_mapped: bool,
    /// Whether no recall would have them saved. Only then is every mount told.
    #[n(2)] pub(crate) needs_asking: bool,
    /// If it is mapped, the versions that may lack its stores.
    #[n(3)] pub(crate) stored: Option<Versions>,
}

#[derive(Clone, Debug, Default, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Register {
    #[n(0)] pub(crate) arrears: BTreeMap<WriterId, BTreeMap<Ino, Arrears>>,
    /// The losses that no fsync has reported.
    #[n(1)] pub(crate) losses: BTreeMap<Ino, Versions>,
}

/// What a mount says to the steward, and the steward passes on.
#[derive(Clone, Copy, Debug, Encode, Decode)]
#[cbor(flat)]
#[rustfmt::skip]
pub(crate) enum Notice {
    #[n(0)] Arrears(#[n(0)] WriterId, #[n(1)] Ino, #[n(2)] Arrears),
    /// With `None`, the loss has been reported or made up for.
    #[n(1)] Loss(#[n(0)] Ino, #[n(1)] Option<Versions>),
    #[n(2)] Save(#[n(0)] Question),
    /// With whether nothing is left unsaved.
    #[n(3)] Answer(#[n(0)] Question, #[n(1)] bool),
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Question {
    #[n(0)] pub(crate) asker: WriterId,
    #[n(1)] pub(crate) holder: WriterId,
    #[n(2)] pub(crate) ino: Ino,
    #[n(3)] pub(crate) number: u64,
}

impl Versions {
    /// Whether `version` is one of them.
    pub fn include(self, version: u64) -> bool {
        (self.version ^ version) & self.mask == 0
    }

    /// This loss, made to bar whatever an `earlier` one of the same file still does.
    pub fn on_top_of(self, earlier: Option<&Self>) -> Self {
        earlier
            .filter(|it| it.include(self.version))
            .map_or(self, |earlier| Self { version: self.version, mask: self.mask & earlier.mask })
    }
}

impl Arrears {
    pub(crate) fn is_empty(self) -> bool {
        self.staged.is_none() && !self.is_mapped
    }
}

impl Register {
    pub(crate) fn get(&self, writer: WriterId, ino: Ino) -> Arrears {
        self.arrears.get(&writer).and_then(|files| files.get(&ino)).copied().unwrap_or_default()
    }

    pub(crate) fn take_in(&mut self, notice: Notice) {
        match notice {
            Notice::Arrears(writer, ino, arrears) => {
                let files = self.arrears.entry(writer).or_default();
                match arrears.is_empty() {
                    true => files.remove(&ino),
                    false => files.insert(ino, arrears),
                };
                if files.is_empty() {
                    self.arrears.remove(&writer);
                }
            }
            Notice::Loss(ino, Some(versions)) => {
                if self.losses.len() >= LOSSES_MAX {
                    self.losses.pop_first();
                }
                self.losses.insert(ino, versions);
            }
            Notice::Loss(ino, None) => _ = self.losses.remove(&ino),
            Notice::Save(_) | Notice::Answer(..) => {}
        }
    }
}
