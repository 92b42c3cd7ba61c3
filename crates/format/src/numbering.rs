//! Which inode numbers belong to which writer.
//!
//! A writer's numbers follow from its id alone, so none is asked for and none is ever reused. They fit in 32 bits for as long
//! as they can, since old programs refuse larger ones and `cpio` cuts them short. Below 2^32 there are six *tiers* of equal
//! size. Each has blocks eight times as large as the one before, and so has one for an eighth as many writers. A writer
//! uses up its block in each tier in turn, and then goes on with 64-bit numbers that begin with its id.

use std::ops::Range;

use crate::{Ino, WriterId};

/// An import numbers its inodes from 1, below this.
const FIRST_TIER: u64 = 1 << 30;
const TIER_LENGTH: u64 = 1 << 29;
const BLOCK_LENGTHS: [u64; 6] = [1 << 10, 1 << 13, 1 << 16, 1 << 19, 1 << 22, 1 << 25];
/// Where the low halves of 64-bit numbers begin: after those of any likely import, and well before the tiers.
const LOW_HALVES: Range<u64> = 1 << 28..3 << 28;
/// 2^32 over the golden ratio, whose multiples keep as far from each other as any can.
const SCATTER: u32 = 0x9e37_79b9;

/// Each tier's first number, and the length of its blocks.
fn tiers() -> impl Iterator<Item = (u64, u64)> {
    (FIRST_TIER..).step_by(TIER_LENGTH as usize).zip(BLOCK_LENGTHS)
}

impl WriterId {
    /// The numbers that this writer gives out next, once it has created `created` inodes. None after some three billion.
    pub fn fresh_inodes(self, created: u32) -> Option<Range<Ino>> {
        let mut skipped = u64::from(created);
        for block in self.blocks() {
            match skipped.checked_sub(block.end - block.start) {
                Some(rest) => skipped = rest,
                None => return Some(Ino(block.start + skipped)..Ino(block.end)),
            }
        }
        None
    }

    /// The inode numbers of all the writers before this one.
    pub fn earlier_inodes(self) -> impl Iterator<Item = Range<u64>> {
        let id = u64::from(self.0);
        let tiers = tiers().map(move |(first, length)| first..first + TIER_LENGTH.min(id * length));
        [0..FIRST_TIER, 1 << 32..id << 32].into_iter().chain(tiers).filter(|it| !it.is_empty())
    }

    fn blocks(self) -> impl Iterator<Item = Range<u64>> {
        let id = u64::from(self.0);
        let tiers = tiers().filter(move |(_, length)| id * length < TIER_LENGTH);
        let short =
            tiers.map(move |(first, length)| first + id * length..first + (id + 1) * length);
        let scattered = u64::from(self.0.wrapping_mul(SCATTER));
        let low = LOW_HALVES.start + ((scattered * (LOW_HALVES.end - LOW_HALVES.start)) >> 32);
        short.chain(std::iter::once(id << 32 | low..id << 32 | u64::from(u32::MAX)))
    }
}

impl Ino {
    /// Whether it was imported, or created by a writer before `writer`.
    pub fn is_older_than(self, writer: WriterId) -> bool {
        writer.earlier_inodes().any(|earlier| earlier.contains(&self.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITERS: [u32; 12] =
        [1, 2, 15, 16, 127, 128, 8191, 8192, 524_287, 524_288, 1 << 30, u32::MAX - 1];

    #[test]
    fn no_two_writers_share_a_number_and_each_number_tells_its_age() {
        let mut blocks = Vec::new();
        for writer in WRITERS.map(WriterId) {
            for block in writer.blocks() {
                for ino in [Ino(block.start), Ino(block.end - 1)] {
                    assert!(
                        !ino.is_older_than(writer) && ino.is_older_than(WriterId(writer.0 + 1))
                    );
                }
                blocks.push(block);
            }
        }
        blocks.sort_by_key(|block| block.start);
        assert!(blocks.windows(2).all(|pair| pair[0].end <= pair[1].start));
    }

    #[test]
    fn numbers_of_the_earlier_layout_tell_their_age_too() {
        let ino = Ino(3 << 32 | 9);
        assert!(!ino.is_older_than(WriterId(3)) && ino.is_older_than(WriterId(4)));
        assert!(Ino::ROOT.is_older_than(WriterId(1)));
    }

    #[test]
    fn a_writer_goes_through_its_blocks_in_turn() {
        let next = |writer, created| WriterId(writer).fresh_inodes(created).map(|it| it.start.0);
        assert_eq!(next(1, 0), Some(FIRST_TIER + 1024));
        assert_eq!(next(1, 1023), Some(FIRST_TIER + 2047));
        assert_eq!(next(1, 1024), Some(FIRST_TIER + TIER_LENGTH + 8192));
        assert!(next(1023, 599_039) < Some(1 << 32) && next(1023, 599_040) > Some(1 << 32));
        assert_eq!(next(1, u32::MAX), None);
    }
}
