//! Telling a file that has only been appended to from one that has been rewritten.
//!
//! A truncation takes effect at its commit, which can be long after the call. What other mounts have
//! appended in between came after that call, so the commit must keep it. What they have rewritten it
//! must replace, or the file would be a mixture of two programs' output.
//!
//! A file's version is random, but a commit that only appends keeps its upper half, the *lineage*.

use std::ops::Range;

use tarn_format::Attributes;

const LINEAGE: u64 = 0xffff_ffff_0000_0000;

/// A committed file at some earlier moment.
#[derive(Clone, Copy)]
pub(crate) struct Baseline {
    version: u64,
    size: u64,
}

impl Baseline {
    pub(crate) fn of(&Attributes { version, size, .. }: &Attributes) -> Self {
        Self { version, size }
    }

    /// The bytes that have been appended since, if nothing else has happened to the file.
    pub(crate) fn appended_since(self, now: &Attributes) -> Option<Range<u64>> {
        let is_same_lineage = (self.version ^ now.version) & LINEAGE == 0;
        (is_same_lineage && now.size > self.size).then_some(self.size..now.size)
    }
}

/// The version that follows `old`, made from a `random` number.
pub(crate) fn next_version(old: u64, random: u64, only_appends: bool) -> u64 {
    if only_appends { old & LINEAGE | random & !LINEAGE } else { random }
}
