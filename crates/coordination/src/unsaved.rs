//! The register of which mounts have unsaved writes to which files, and of the files that have lost writes.
//!
//! A recall reaches only what is staged under a token, on a mount that answers. The register covers the rest, so that
//! no mount publishes a file that lacks another's writes (journal/register-of-unsaved-writes.md). It is only in memory:
//! the steward has all of it, and each mount has a copy of what it must heed, which it brings to the next steward.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use tarn_format::{Epoch, Ino, WriterId};

/// Beyond this many losses, those of the oldest files are known only to their own mounts. As many ends are kept.
const LOSSES_MAX: usize = 1 << 16;

/// The versions of a file that lack some writes: those that agree with `version` in the bits of `mask`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Versions {
    /// One of them.
    #[n(0)] pub version: u64,
    /// With 0, every version is one.
    #[n(1)] pub mask: u64,
    /// More of them, as another version and its mask.
    #[n(2)] pub besides: Option<(u64, u64)>,
}

/// When a steward entered a loss, or its end. Of two about one file the later counts, whichever mount brings it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Serial {
    #[n(0)] pub(crate) term: Epoch,
    #[n(1)] pub(crate) number: u64,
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
    /// If it is mapped, and so many pages could be dirty that dropping them may outlast a read lease: at least that many.
    #[n(4)] pub(crate) pages: Option<u32>,
}

#[derive(Clone, Debug, Default, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Register {
    #[n(0)] pub(crate) arrears: BTreeMap<WriterId, BTreeMap<Ino, Arrears>>,
    /// The losses that no fsync has reported.
    #[n(1)] pub(crate) losses: BTreeMap<Ino, (Versions, Serial)>,
    /// Those that have ended, which a mount that was away may not have heard.
    #[n(2)] pub(crate) ends: BTreeMap<Ino, Serial>,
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
    /// A [`Self::Loss`] as the steward passes it on.
    #[n(4)] Entered(#[n(0)] Ino, #[n(1)] Option<Versions>, #[n(2)] Serial),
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
        let mut patterns = [(self.version, self.mask)].into_iter().chain(self.besides);
        patterns.any(|(one, mask)| (one ^ version) & mask == 0)
    }

    /// Versions that include both these and the `other` ones, and may include more.
    pub(crate) fn and(self, other: Option<&Self>) -> Self {
        let Some(other) = other else { return self };
        let (version, mask) = merge((self.version, self.mask), (other.version, other.mask));
        Self { version, mask, besides: self.besides.into_iter().chain(other.besides).reduce(merge) }
    }

    /// The same for a single `version`, which adds few others.
    pub(crate) fn and_exactly(self, version: u64) -> Self {
        let besides = (!self.include(version)).then_some((version, !0));
        self.and(Some(&Self { besides, ..self }))
    }

    /// This loss, made to bar whatever an `earlier` one of the same file still does.
    pub fn on_top_of(self, earlier: Option<&Self>) -> Self {
        earlier
            .filter(|it| it.include(self.version))
            .map_or(self, |earlier| Self { mask: self.mask & earlier.mask, ..self })
    }
}

/// A version and a mask that cover both.
fn merge((version, mask): (u64, u64), (other, its_mask): (u64, u64)) -> (u64, u64) {
    (version, mask & its_mask & !(version ^ other))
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
            Notice::Entered(ino, Some(versions), serial) => {
                self.ends.remove(&ino);
                insert_bounded(&mut self.losses, ino, (versions, serial));
            }
            Notice::Entered(ino, None, serial) => {
                self.losses.remove(&ino);
                insert_bounded(&mut self.ends, ino, serial);
            }
            Notice::Loss(..) | Notice::Save(_) | Notice::Answer(..) => {}
        }
    }

    /// Its losses and their ends.
    pub(crate) fn entries(&self) -> impl Iterator<Item = Notice> {
        let losses = self.losses.iter().map(|(ino, it)| Notice::Entered(*ino, Some(it.0), it.1));
        losses.chain(self.ends.iter().map(|(ino, serial)| Notice::Entered(*ino, None, *serial)))
    }

    /// What an `entry` of another register would change in this one.
    pub(crate) fn news_in(&self, entry: Notice) -> Option<Notice> {
        let Notice::Entered(ino, versions, serial) = entry else { return None };
        match (versions, self.losses.get(&ino)) {
            // Either may be the stale one, since a mount that has been away announces its losses late.
            (Some(versions), Some(&known)) => {
                let both = (known.0.and(Some(&versions)), known.1.max(serial));
                (both != known).then_some(Notice::Entered(ino, Some(both.0), both.1))
            }
            (None, Some(known)) => (serial > known.1).then_some(entry),
            (_, None) => self.ends.get(&ino).is_none_or(|end| serial > *end).then_some(entry),
        }
    }
}

pub(crate) fn insert_bounded<T>(files: &mut BTreeMap<Ino, T>, ino: Ino, value: T) {
    if files.len() >= LOSSES_MAX && !files.contains_key(&ino) {
        files.pop_first();
    }
    files.insert(ino, value);
}
