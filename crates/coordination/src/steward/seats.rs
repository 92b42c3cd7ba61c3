//! A set of seats that needs no allocation, since the lease table has one for each stretch of keys.

use std::ops::{BitAnd, BitOr, Not};

use tarn_format::Seat;

const WORD_BITS: usize = u64::BITS as usize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Seats([u64; Seat::COUNT as usize / WORD_BITS]);

impl Seats {
    pub(super) fn with(mut self, seat: Seat) -> Self {
        let (word, bit) = place(seat);
        self.0[word] |= bit;
        self
    }

    pub(super) fn without(mut self, seat: Seat) -> Self {
        let (word, bit) = place(seat);
        self.0[word] &= !bit;
        self
    }

    pub(super) fn has(&self, seat: Seat) -> bool {
        let (word, bit) = place(seat);
        self.0[word] & bit != 0
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.iter().fold(0, BitOr::bitor) == 0
    }

    pub(super) fn iter(self) -> impl Iterator<Item = Seat> {
        let words = self.0.iter().rposition(|word| *word != 0).map_or(0, |last| last + 1);
        (0..(words * WORD_BITS) as u16).map(Seat).filter(move |seat| self.has(*seat))
    }
}

impl BitOr for Seats {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }
}

impl BitAnd for Seats {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & other.0[word]))
    }
}

impl Not for Seats {
    type Output = Self;

    fn not(self) -> Self {
        Self(self.0.map(Not::not))
    }
}

fn place(Seat(number): Seat) -> (usize, u64) {
    (usize::from(number) / WORD_BITS, 1 << (usize::from(number) % WORD_BITS))
}
