//! What a file held beneath its staged changes, so that they can be checked if their token has been lost.
//!
//! While a mount has the token, no other commits to the file. If one has, the changes are never merged with that
//! commit. They *fit* if it has neither truncated the file nor touched what they replace, and are otherwise refused.
//! A staged truncation fits no later commit. Appends alone need no baseline, since they go to the end.

mod overstored;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;

use rangemap::RangeSet;
use tarn_coordination::Transaction;
use tarn_format::{Attributes, Ino};

use self::overstored::Overstored;
pub(crate) use self::overstored::Stretch;
use crate::Result;
use crate::error::require;
use crate::extents::{self, Located};
use crate::limits::REPLACED_FRAGMENTS_MAX;

/// The part of a file's version that counts the commits which have truncated it. The rest is random.
const TRUNCATIONS: u64 = 0xffff_ffff << 32;

pub(crate) struct Baseline {
    /// A version of the file that the changes fit.
    pub(crate) version: u64,
    /// One that they have been found not to.
    misfit: Option<u64>,
    /// They fit no other version, since they truncate the file or what is beneath them is not known.
    pub(crate) is_strict: bool,
    is_wholesale: bool,
    /// What they replace.
    ranges: RangeSet<u64>,
    beneath: Beneath,
    overstored: Overstored,
}

/// A summary of the committed extents in some ranges.
#[derive(Clone, Copy, Default)]
pub(crate) struct Beneath {
    pub(crate) fragments: usize,
    /// The sum, over their bytes, of a hash of where each is kept. Chunks never change and their names are never
    /// reused, so it stays the same only while the bytes do, however the extents are cut up.
    digest: u64,
}

impl Baseline {
    pub(crate) fn at(version: u64) -> Self {
        let (misfit, is_strict, is_wholesale, ranges, beneath, overstored) = Default::default();
        Self { version, misfit, is_strict, is_wholesale, ranges, beneath, overstored }
    }

    /// That of the changes to `ranges`, once the others have been committed as `version`, with `pieces` beneath these.
    pub(crate) fn narrowed(&self, version: u64, ranges: RangeSet<u64>, pieces: usize) -> Self {
        // Each piece can have cut a fragment in two.
        let beneath = Beneath { fragments: self.beneath.fragments + 2 * pieces, digest: 0 };
        Self { is_strict: true, ranges, beneath, ..Self::at(version) }
    }

    /// Stops noting what is beneath the changes, whose commit will be [wholesale](crate::wholesale).
    pub(crate) fn go_wholesale(&mut self) {
        self.ranges.insert(0..u64::MAX);
        (self.beneath, self.is_strict, self.is_wholesale) = (Beneath::default(), true, true);
    }

    pub(crate) fn is_wholesale(&self) -> bool {
        self.is_wholesale
    }

    /// How many committed fragments the commit will have to list.
    pub(crate) fn fragments(&self) -> usize {
        self.beneath.fragments
    }

    /// What replacing `range` too would add. EFBIG if that is over `room` fragments.
    pub(crate) fn look_beneath(
        &self,
        transaction: &mut Transaction<'_>,
        (ino, committed): (Ino, &Attributes),
        range: Range<u64>,
        room: usize,
    ) -> Result<Beneath> {
        let mut beneath = Beneath::default();
        let range = range.start.min(committed.size)..range.end.min(committed.size);
        for gap in self.ranges.gaps(&range) {
            // The extent at either end may have been counted already.
            let found = extents::find(transaction, ino, gap.clone(), room - beneath.fragments + 3)?;
            beneath.fragments +=
                found.iter().filter(|it| !self.ranges.overlaps(&it.range())).count();
            beneath.digest = beneath.digest.wrapping_add(digest(&found, &gap));
            require(beneath.fragments <= room, libc::EFBIG)?;
        }
        Ok(beneath)
    }

    /// Notes that the changes also replace `range`, where [`Self::look_beneath`] has found `more`.
    pub(crate) fn extend(&mut self, range: Range<u64>, more: Beneath) {
        if !range.is_empty() {
            self.ranges.insert(range);
        }
        self.beneath.fragments += more.fragments;
        self.beneath.digest = self.beneath.digest.wrapping_add(more.digest);
    }

    /// The parts of `range` that the changes do not replace yet.
    pub(crate) fn gaps(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        self.ranges.gaps(range).collect()
    }

    /// Notes that stores to `range` replace the `old` bytes, unless they only replace other changes. Call it before [`Self::extend`].
    pub(crate) fn note_stores(&mut self, range: Range<u64>, beneath: Beneath, old: &[u8]) {
        if !self.ranges.overlaps(&range) {
            self.overstored.insert(range, beneath.digest, old);
        }
    }

    /// Notes that a call replaces `range`. That must not overtake another mount's later call, whatever the values.
    pub(crate) fn note_call(&mut self, range: &Range<u64>) {
        self.overstored.remove(range);
    }

    /// The stretches that may move, as long as they keep their values.
    pub(crate) fn overstored(&self) -> Vec<Stretch> {
        if self.is_strict { Vec::new() } else { self.overstored.stretches() }
    }

    /// Notes that the bytes of the stretch at `range` are now among `extents`.
    pub(crate) fn follow(&mut self, range: &Range<u64>, extents: &[Located]) {
        let extents = &extents[extents.partition_point(|it| it.range().end <= range.start)..];
        let new = digest(&extents[..extents.partition_point(|it| it.start < range.end)], range);
        if let Some(old) = self.overstored.replace_digest(range.start, new) {
            self.beneath.digest = self.beneath.digest.wrapping_sub(old).wrapping_add(new);
            self.misfit = None;
        }
    }

    /// Whether the changes can be laid over `committed` and destroy nothing that came after them.
    pub(crate) fn fits(
        &mut self,
        transaction: &mut Transaction<'_>,
        (ino, committed): (Ino, &Attributes),
    ) -> Result<bool> {
        if self.version == committed.version {
            return Ok(true);
        }
        let is_truncated = is_truncated(self.version, committed.version);
        if self.is_strict || is_truncated || self.misfit == Some(committed.version) {
            return Ok(false);
        }
        let (mut sum, mut room) = (0_u64, REPLACED_FRAGMENTS_MAX + self.ranges.len());
        for range in self.ranges.iter() {
            let range = range.start..range.end.min(committed.size);
            let found = extents::find(transaction, ino, range.clone(), room)?;
            (sum, room) = (sum.wrapping_add(digest(&found, &range)), room - found.len());
        }
        let fits = room > 0 && sum == self.beneath.digest;
        match fits {
            true => self.version = committed.version,
            false => self.misfit = Some(committed.version),
        }
        Ok(fits)
    }
}

/// Whether a file has been truncated between these two of its versions.
pub(crate) fn is_truncated(old: u64, new: u64) -> bool {
    (old ^ new) & TRUNCATIONS != 0
}

/// The version that a commit gives to a file that had the version `old`.
pub(crate) fn next_version(old: u64, truncates: bool, random: u64) -> u64 {
    old.wrapping_add(u64::from(truncates) << TRUNCATIONS.trailing_zeros()) & TRUNCATIONS
        | random & !TRUNCATIONS
}

/// Of the part of `extents` that lies in `range`.
fn digest(extents: &[Located], range: &Range<u64>) -> u64 {
    extents.iter().map(|it| it.clip(range)).fold(0, |sum, Located { start, extent }| {
        let place = (extent.chunk, start.wrapping_sub(extent.skip.into()));
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(place);
        sum.wrapping_add(hash.wrapping_mul(extent.length.into()))
    })
}
