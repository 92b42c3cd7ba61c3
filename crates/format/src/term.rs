//! The terms of office that have led to a head. A copy of a prefix that is put back in place repeats epochs, revisions and
//! inode numbers, but not these.

use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::{Epoch, Framing, Identity, tagged};

const EPOCHS_PER_BLOCK: u64 = 32;

/// One steward's term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Term {
    /// Its number.
    #[n(0)] pub epoch: Epoch,
    /// The nonce of its first head.
    #[n(1)] pub nonce: u64,
    /// The revision of its last head so far.
    #[n(2)] pub revision: u64,
}

/// An object to which a stretch of terms has been moved from the head. It stays for as long as its volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TermBlock(u64);

impl Term {
    /// Whether it is `earlier`, as it was then or later.
    pub fn includes(&self, earlier: Self) -> bool {
        (self.epoch, self.nonce) == (earlier.epoch, earlier.nonce)
            && self.revision >= earlier.revision
    }

    /// Where it goes when it leaves the head.
    pub fn block(&self) -> TermBlock {
        TermBlock(self.epoch.0 / EPOCHS_PER_BLOCK)
    }
}

impl TermBlock {
    /// Its key under the volume's prefix.
    pub fn key(self) -> String {
        format!("term/{:016x}", self.0)
    }

    /// The one that has this key, if any.
    pub fn parse(key: &str) -> Option<Self> {
        let block = Self(u64::from_str_radix(key.strip_prefix("term/")?, 16).ok()?);
        (block.key() == key).then_some(block)
    }

    /// The stored form, which is a frame only in an encrypted volume.
    pub fn encode(self, framing: &Framing, terms: &[Term]) -> Bytes {
        let content = tagged::encode(&terms);
        match framing.is_encrypted() {
            true => framing.encode(Identity::Terms(self.0), &content),
            false => content.into(),
        }
    }

    /// The terms with this stored form.
    pub fn decode(self, framing: &Framing, bytes: &Bytes) -> Option<Vec<Term>> {
        match framing.is_encrypted() {
            true => tagged::decode(&framing.decode(Identity::Terms(self.0), bytes).ok()?),
            false => tagged::decode(bytes),
        }
    }
}
