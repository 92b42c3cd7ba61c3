//! What a file's version says of the commits that led to it.
//!
//! Its lower half is random. Its upper half, the *lineage*, counts the commits that have truncated the
//! file, and those among them that have rewritten it. So two versions show whether either came between.
//!
//! Those counts wrap. A rewrite has no other sign of a rival, so the count of rewrites carries over into the
//! device number, which a regular file does not otherwise use. The rest of that counts the *edits*: the commits
//! that did more than add to the file's end. Its highest bits count those among them that have moved appends,
//! since the last commit that emptied the file and moved none. That count skips zero when it wraps.

use tarn_format::Attributes;

const REWRITES: u64 = 0xffff_0000_0000_0000;
const TRUNCATIONS: u64 = 0x0000_ffff_0000_0000;
/// The part of the device number that the count of rewrites carries into.
const CARRIES: u32 = 0xff;
const MOVES: u32 = 0xf000_0000;
const MOVE: u32 = 1 << MOVES.trailing_zeros();

pub(crate) fn of(version: u64) -> u32 {
    (version >> TRUNCATIONS.trailing_zeros()) as u32
}

/// A number that changes with each rewrite of `file`.
pub(crate) fn rewrites(file: &Attributes) -> u64 {
    u64::from(file.device & CARRIES) << REWRITES.count_ones()
        | file.version >> REWRITES.trailing_zeros()
}

/// A number that changes with each edit of `file`.
pub(crate) fn edits(file: &Attributes) -> u32 {
    file.device & !CARRIES
}

pub(crate) fn count_edit(file: &mut Attributes) {
    file.device = file.device & MOVES | file.device.wrapping_add(CARRIES + 1) & !MOVES;
}

/// Whether a commit may have moved appends in `file` since it had this `version` and these [`edits`].
/// Moves do not count once a later commit has emptied the file.
pub(crate) fn may_have_moved(version: u64, edits_then: u32, file: &Attributes) -> bool {
    // Each move is an edit, so it takes this many to bring the count of moves round again.
    let may_have_wrapped =
        (edits(file).wrapping_sub(edits_then) & !MOVES) / (CARRIES + 1) >= MOVES / MOVE;
    let moves = file.device & MOVES;
    moves != 0
        && (moves != edits_then & MOVES || may_have_wrapped || is_truncated(version, file.version))
}

/// A number that changes with each move of appends in `file`.
pub(crate) fn moves(file: &Attributes) -> u32 {
    file.device & MOVES
}

pub(crate) fn has_moves(file: &Attributes) -> bool {
    file.device & MOVES != 0
}

pub(crate) fn count_move(file: &mut Attributes) {
    file.device = file.device.checked_add(MOVE).unwrap_or(file.device & !MOVES | MOVE);
}

pub(crate) fn forget_moves(file: &mut Attributes) {
    file.device &= !MOVES;
}

pub(crate) fn is_truncated(then: u64, now: u64) -> bool {
    (then ^ now) & TRUNCATIONS != 0
}

/// Gives `file` its next version, made from a `random` number.
pub(crate) fn advance(file: &mut Attributes, random: u64, truncates: bool, rewrites: bool) {
    let old = file.version;
    let count = |field: u64, rises: bool| {
        old.wrapping_add(u64::from(rises) << field.trailing_zeros()) & field
    };
    let carries = rewrites && old & REWRITES == REWRITES;
    file.device = edits(file) | file.device.wrapping_add(carries.into()) & CARRIES;
    file.version = count(REWRITES, rewrites)
        | count(TRUNCATIONS, truncates)
        | random & !(REWRITES | TRUNCATIONS);
}
