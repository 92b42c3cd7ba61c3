//! How much room a write needs.

use tarn_coordination::Transaction;
use tarn_format::{Attributes, Ino};

use crate::limits::FRAGMENTS_PER_PAGE;
use crate::staged::{Position, Staged};
use crate::{Result, extents};

/// At most how many bytes a commit would add to the file, with one more write staged. That is exact for
/// a file without holes. In any other, a write that only replaces bytes counts too.
pub(super) fn growth_after(
    staged: &Staged,
    committed: &Attributes,
    (position, length): (Position, u64),
) -> u64 {
    let size = staged.size(committed.size);
    let size = match position.offset() {
        Some(offset) => size.max(offset + length),
        None => size.saturating_add(length),
    };
    let kept = committed.allocated.min(staged.cut.unwrap_or(u64::MAX));
    kept.saturating_add(staged.data_bytes() + length).min(size).saturating_sub(committed.allocated)
}

/// Whether a write lies only on committed data that has not been cut off, and so adds nothing.
pub(super) fn is_over_data(
    transaction: &mut Transaction<'_>,
    (ino, committed, cut): (Ino, &Attributes, Option<u64>),
    (position, length): (Position, u64),
) -> Result<bool> {
    let Some(offset) = position.offset() else { return Ok(false) };
    let range = offset..offset + length;
    if range.end > committed.size.min(cut.unwrap_or(u64::MAX)) {
        return Ok(false);
    }
    if committed.allocated == committed.size {
        return Ok(true);
    }
    let found = extents::find(transaction, ino, range.clone(), FRAGMENTS_PER_PAGE)?;
    Ok(found.iter().map(|it| u64::from(it.clip(&range).extent.length)).sum::<u64>() == length)
}

impl Position {
    fn offset(self) -> Option<u64> {
        match self {
            Self::At(offset) | Self::InDoubt(offset) => Some(offset),
            Self::End => None,
        }
    }
}
