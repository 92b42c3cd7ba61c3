//! The layout of a table, and reading it.
//!
//! It is an array of words: a header, the heads of a hash table's chains, and then records. A record is
//! found by an inode number and a name, which is empty for the inode's own. It never moves until the whole
//! table is cleared, and its value is guarded by a sequence lock of its own, so a change disturbs no other's readers.

use core::sync::atomic::Ordering::{Acquire, Relaxed};
use core::sync::atomic::{AtomicU64, fence};

use crate::records::{Inode, Name, Value};
use crate::request::Secret;

/// The words of the header.
pub(crate) mod header {
    /// A robust futex: the id of one of the daemon's threads, which the kernel erases when that ends.
    pub(crate) const OWNER: usize = 0;
    /// Changes before any record's place is used again. No two tables have the same.
    pub(crate) const GENERATION: usize = 1;
    /// In nanoseconds of `CLOCK_BOOTTIME`.
    pub(crate) const DEADLINE: usize = 2;
    pub(crate) const DEVICE: usize = 3;
    pub(crate) const ROOT: usize = 4;
    pub(crate) const SECRET: [usize; 2] = [5, 6];
}

/// The words of a record. Its name follows its value.
pub(crate) mod record {
    /// The next in its chain, which is always an earlier one, or 0.
    pub(crate) const NEXT: usize = 0;
    pub(crate) const INO: usize = 1;
    pub(crate) const NAME_BYTES: usize = 2;
    /// Odd while the value is changing.
    pub(crate) const SEQUENCE: usize = 3;
    pub(crate) const VALUE: usize = 4;
}

const CHAIN_BITS: u32 = 16;
pub(crate) const CHAINS: core::ops::Range<usize> = 8..8 + (1 << CHAIN_BITS);
const FUTEX_TID_MASK: u64 = 0x3fff_ffff;

/// What never changes about a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The mount's major and minor device numbers.
    pub device: (u32, u32),
    /// The directory below which it may show anything.
    pub root: u64,
    /// What its readers call it.
    pub secret: Secret,
}

/// A view of a table. No contents can make a method fail or run for ever.
#[derive(Clone, Copy)]
pub struct Table<'a>(pub &'a [AtomicU64; Table::WORDS]);

impl<'a> Table<'a> {
    /// The size of a table, which has room for about 170,000 files. Only what is used takes memory.
    pub const BYTES: usize = 32 << 20;
    /// The same in words.
    pub const WORDS: usize = Self::BYTES / 8;

    /// Whether a living daemon still keeps it.
    pub fn is_kept(self) -> bool {
        self.load(header::OWNER) & FUTEX_TID_MASK != 0
    }

    /// Call this before anything is read, and pass it to [`Self::confirm`] afterwards.
    pub fn generation(self) -> u64 {
        self.load(header::GENERATION)
    }

    /// Whether each record that has been read since `generation` was true when it was read.
    pub fn confirm(self, generation: u64, now: impl FnOnce() -> u64) -> bool {
        now() < self.load(header::DEADLINE) && self.is_kept() && self.generation() == generation
    }

    /// Which table it is.
    pub fn identity(self) -> Identity {
        let device = self.load(header::DEVICE);
        Identity {
            device: ((device >> 32) as u32, device as u32),
            root: self.load(header::ROOT),
            secret: header::SECRET.map(|at| self.load(at)),
        }
    }

    /// What it says of `ino`. `None` if it has no record, or that is changing.
    pub fn inode(self, ino: u64) -> Option<Inode> {
        self.read(self.find::<Inode>(ino, b"")?)
    }

    /// What it says of `name` in the directory `ino`, of which it has just said `directory`.
    pub fn name(self, ino: u64, directory: &Inode, name: &[u8]) -> Name {
        let edition = directory.edition;
        let is_absent = match self.find::<Name>(ino, name).map(|at| self.read::<Name>(at)) {
            Some(Some(found)) if found.edition == edition => return found,
            Some(found) => found.is_some_and(|found| found.edition < edition),
            None => true,
        };
        let is_known = is_absent && directory.is(Inode::LISTED);
        Name { edition, ino: 0, kind: if is_known { Name::ABSENT } else { Name::UNKNOWN } }
    }

    pub(crate) fn find<V: Value>(self, ino: u64, name: &[u8]) -> Option<usize> {
        let (mut at, mut later) = (self.load(self.chain_of(ino, name)) as usize, Self::WORDS);
        while (CHAINS.end..later).contains(&at) {
            let stored = (at + record::VALUE + V::WORDS..).map(|at| self.load(at));
            if self.load(at + record::INO) == ino
                && self.load(at + record::NAME_BYTES) == name.len() as u64
                && words_of(name).zip(stored).all(|(sought, stored)| sought == stored)
            {
                return Some(at);
            }
            (at, later) = (self.load(at + record::NEXT) as usize, at);
        }
        None
    }

    /// The hash is seeded, so that no set of names makes a long chain in every table.
    pub(crate) fn chain_of(self, ino: u64, name: &[u8]) -> usize {
        let mix = |hash: u64, word: u64| {
            let product = u128::from(hash ^ word) * 0x9e37_79b9_7f4a_7c15;
            product as u64 ^ (product >> 64) as u64
        };
        let hash = words_of(name).fold(mix(self.load(header::SECRET[0]), ino), mix);
        CHAINS.start + (hash >> (64 - CHAIN_BITS)) as usize
    }

    fn read<V: Value>(self, at: usize) -> Option<V> {
        let (sequence, mut value) = (self.load(at + record::SEQUENCE), V::zeroed());
        for (word, at) in value.words().iter_mut().zip(at + record::VALUE..) {
            *word = self.load(at);
        }
        (sequence % 2 == 0 && self.load(at + record::SEQUENCE) == sequence).then_some(value)
    }

    /// Only a relaxed load is sure to work on memory that is mapped read-only.
    pub(crate) fn load(self, at: usize) -> u64 {
        let word = self.word(at).load(Relaxed);
        fence(Acquire);
        word
    }

    pub(crate) fn word(self, at: usize) -> &'a AtomicU64 {
        &self.0[at % Self::WORDS]
    }
}

pub(crate) fn words_of(name: &[u8]) -> impl Iterator<Item = u64> {
    name.chunks(8).map(|bytes| bytes.iter().fold(0, |word, byte| word << 8 | u64::from(*byte)))
}
