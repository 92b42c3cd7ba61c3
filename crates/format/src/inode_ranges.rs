//! A set of inode numbers that can be rounded up to take less room.

use std::ops::Range;

use minicbor::{Decode, Encode};

use crate::Ino;

/// Ranges in order, no two of which touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct InodeRanges(#[n(0)] Vec<Range<u64>>);

impl InodeRanges {
    /// The ranges.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    /// The smallest set of at most `count` ranges that holds this one.
    #[must_use]
    pub fn rounded_up(self, count: usize) -> Self {
        let mut gaps: Vec<_> = self.0.windows(2).map(|pair| pair[0].end..pair[1].start).collect();
        gaps.sort_by_key(|gap| gap.end - gap.start);
        gaps.truncate(self.0.len().saturating_sub(count));
        self.0.into_iter().chain(gaps).collect()
    }
}

impl FromIterator<Range<u64>> for InodeRanges {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|later, earlier| {
            let touches = later.start <= earlier.end;
            if touches {
                earlier.end = earlier.end.max(later.end);
            }
            touches
        });
        Self(ranges)
    }
}

impl FromIterator<Ino> for InodeRanges {
    fn from_iter<I: IntoIterator<Item = Ino>>(inodes: I) -> Self {
        inodes.into_iter().map(|ino| ino.0..ino.0.saturating_add(1)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounding_up_closes_the_narrowest_gaps() {
        let inodes: InodeRanges = [900, 1, 2, 2, 5, 100].map(Ino).into_iter().collect();
        assert_eq!(inodes.0, [1..3, 5..6, 100..101, 900..901]);
        assert_eq!(inodes.rounded_up(2).0, [1..101, 900..901]);
    }
}
