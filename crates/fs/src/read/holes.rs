//! Finding holes as a disk does, in whole blocks.
//!
//! Extents are exact to the byte, but `tar -S` and image converters write wrong data unless holes begin and end at a multiple
//! of their own block. So a block is data if it has any byte of an extent.

use std::ops::ControlFlow::{self, Break, Continue};
use std::ops::Range;

use tarn_coordination::Transaction;
use tarn_format::Ino;

use crate::limits::FRAGMENTS_PER_PAGE;
use crate::{Errno, Result, extents};

const BLOCK_BYTES: u64 = 4096;

/// Where the block of `offset` begins.
pub(super) fn block_of(offset: u64) -> u64 {
    offset - offset % BLOCK_BYTES
}

/// The first block of data in `rest`, which runs from the start of a block to the file's end.
pub(super) fn next_data(
    transaction: &mut Transaction<'_>,
    ino: Ino,
    rest: Range<u64>,
) -> Result<u64> {
    let found = extents::find(transaction, ino, rest.clone(), 1)?;
    found.first().map(|first| block_of(first.start).max(rest.start)).ok_or(Errno(libc::ENXIO))
}

/// The first hole in such a `rest`, or else how far one page of fragments reaches without any.
pub(super) fn next_hole(
    transaction: &mut Transaction<'_>,
    ino: Ino,
    rest: Range<u64>,
) -> Result<ControlFlow<u64, u64>> {
    let page = extents::find(transaction, ino, rest.clone(), FRAGMENTS_PER_PAGE)?;
    let mut reached = rest.start;
    for located in &page {
        if block_of(located.start) > reached {
            return Ok(Break(reached));
        }
        reached = located.range().end.next_multiple_of(BLOCK_BYTES);
    }
    Ok(if page.len() < FRAGMENTS_PER_PAGE {
        Break(reached.min(rest.end))
    } else {
        Continue(reached)
    })
}
