//! What a file's version says of the commits that led to it.
//!
//! Its lower half is random. Its upper half, the *lineage*, counts the commits that have truncated the
//! file, and those among them that have rewritten it. So two versions show whether either came between.

const REWRITES: u64 = 0xffff_0000_0000_0000;
const TRUNCATIONS: u64 = 0x0000_ffff_0000_0000;

pub(crate) fn of(version: u64) -> u32 {
    (version >> TRUNCATIONS.trailing_zeros()) as u32
}

pub(crate) fn is_rewritten(then: u64, now: u64) -> bool {
    (then ^ now) & REWRITES != 0
}

pub(crate) fn is_truncated(then: u64, now: u64) -> bool {
    (then ^ now) & TRUNCATIONS != 0
}

/// The version that follows `old`, made from a `random` number.
pub(crate) fn next_version(old: u64, random: u64, truncates: bool, rewrites: bool) -> u64 {
    let count = |field: u64, rises: bool| {
        old.wrapping_add(u64::from(rises) << field.trailing_zeros()) & field
    };
    count(REWRITES, rewrites) | count(TRUNCATIONS, truncates) | random & !(REWRITES | TRUNCATIONS)
}
