//! A set of a file's bytes, whose size does not depend on how many stretches they form.

use std::collections::BTreeMap;
use std::iter::from_fn;
use std::ops::Range;

const WORD_BITS: u64 = u64::BITS as u64;
const BLOCK_BITS: u64 = 4096;
/// About what a block takes besides its bits.
const OVERHEAD_BYTES: usize = 48;

type Block = [u64; (BLOCK_BITS / WORD_BITS) as usize];

#[derive(Default)]
pub(crate) struct Bitmap {
    /// By their numbers. None is empty.
    blocks: BTreeMap<u64, Box<Block>>,
}

impl Bitmap {
    pub(crate) fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.blocks.len() * (size_of::<Block>() + OVERHEAD_BYTES)
    }

    /// Adds all of `other`.
    pub(crate) fn absorb(&mut self, other: Self) {
        for (number, block) in other.blocks {
            let own = self.blocks.entry(number).or_insert_with(|| Box::new([0; _]));
            own.iter_mut().zip(*block).for_each(|(word, bits)| *word |= bits);
        }
    }

    pub(crate) fn insert(&mut self, range: Range<u64>) {
        for (number, word, mask) in words(range) {
            self.blocks.entry(number).or_insert_with(|| Box::new([0; _]))[word] |= mask;
        }
    }

    pub(crate) fn remove(&mut self, range: Range<u64>) {
        let numbers = range.start / BLOCK_BITS..range.end.div_ceil(BLOCK_BITS);
        let emptied = self.blocks.extract_if(numbers, |number, block| {
            let start = number * BLOCK_BITS;
            let part = range.start.max(start)..range.end.min(start + BLOCK_BITS);
            words(part).for_each(|(_, word, mask)| block[word] &= !mask);
            block.iter().all(|word| *word == 0)
        });
        emptied.for_each(drop);
    }

    /// The stretches of `range` that are in the set.
    pub(crate) fn within(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.runs(range, true)
    }

    /// Those that are not.
    pub(crate) fn outside(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.runs(range, false)
    }

    fn runs(&self, mut rest: Range<u64>, wanted: bool) -> impl Iterator<Item = Range<u64>> {
        from_fn(move || {
            let start = self.find(rest.clone(), wanted)?;
            rest.start = self.find(start..rest.end, !wanted).unwrap_or(rest.end);
            Some(start..rest.start)
        })
    }

    /// The first byte in `range` whose bit is `wanted`.
    fn find(&self, range: Range<u64>, wanted: bool) -> Option<u64> {
        let mut reached = range.start;
        for (number, block) in self.blocks.range(range.start / BLOCK_BITS..) {
            let start = range.start.max(number * BLOCK_BITS);
            if start >= range.end || !wanted && start > reached {
                break;
            }
            reached = range.end.min((number + 1) * BLOCK_BITS);
            for (_, word, mask) in words(start..reached) {
                let bits = mask & if wanted { block[word] } else { !block[word] };
                if bits != 0 {
                    let first = number * BLOCK_BITS + word as u64 * WORD_BITS;
                    return Some(first + u64::from(bits.trailing_zeros()));
                }
            }
        }
        (!wanted && reached < range.end).then_some(reached)
    }
}

impl FromIterator<Range<u64>> for Bitmap {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(stretches: I) -> Self {
        let mut bitmap = Self::default();
        stretches.into_iter().for_each(|stretch| bitmap.insert(stretch));
        bitmap
    }
}

/// The bits for `range`, each lot as a block's number, a word in that block, and a mask.
fn words(range: Range<u64>) -> impl Iterator<Item = (u64, usize, u64)> {
    let first = range.start / WORD_BITS * WORD_BITS;
    (first..range.end).step_by(WORD_BITS as usize).map(move |start| {
        let before = range.start.saturating_sub(start);
        let after = (start + WORD_BITS).saturating_sub(range.end);
        let mask = u64::MAX << before & u64::MAX >> after;
        (start / BLOCK_BITS, (start % BLOCK_BITS / WORD_BITS) as usize, mask)
    })
}

#[cfg(test)]
mod tests {
    use rangemap::RangeSet;

    use super::*;

    #[test]
    fn it_agrees_with_a_set_of_ranges() {
        let (mut bitmap, mut model, mut state) = (Bitmap::default(), RangeSet::new(), 1_u64);
        let mut below = |bound: u64| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (state >> 33) % bound
        };
        for step in 0..20_000 {
            let [changed, sought] = [(); 2].map(|()| {
                let unit = [1, 1, 1, 7, WORD_BITS, BLOCK_BITS][below(6) as usize];
                let start = below(6 * BLOCK_BITS / unit) * unit;
                start..start + (1 + below(3)) * unit
            });
            match step % 2 {
                0 => (bitmap.insert(changed.clone()), model.insert(changed)),
                _ => (bitmap.remove(changed.clone()), model.remove(changed)),
            };
            assert!(bitmap.within(0..u64::MAX).eq(model.iter().cloned()));
            assert!(bitmap.outside(sought.clone()).eq(model.gaps(&sought)));
        }
        bitmap.remove(0..u64::MAX);
        assert!(bitmap.is_empty());
    }
}
