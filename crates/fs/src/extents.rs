//! A file's committed extents: finding them, and laying new ones over them.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use tarn_coordination::Transaction;
use tarn_format::{Extent, Ino, Key, Part};

use crate::Result;
use crate::error::require;
use crate::limits::{FRAGMENTS_PER_PAGE, REPLACED_FRAGMENTS_MAX};

/// An extent, and where it starts in its file.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Located {
    pub(crate) start: u64,
    pub(crate) extent: Extent,
}

impl Located {
    pub(crate) fn range(&self) -> Range<u64> {
        self.start..self.start + u64::from(self.extent.length)
    }

    /// The part of it that lies in `range`, which must overlap it.
    pub(crate) fn clip(&self, range: &Range<u64>) -> Self {
        let (start, end) = (self.start.max(range.start), self.range().end.min(range.end));
        let skip = self.extent.skip.saturating_add((start - self.start) as u32);
        Self { start, extent: Extent { length: (end - start) as u32, skip, ..self.extent } }
    }

    pub(crate) fn store(&self, transaction: &mut Transaction<'_>, ino: Ino, generation: u64) {
        transaction.put(self.key(ino, generation), &self.extent);
    }

    fn key(&self, ino: Ino, generation: u64) -> Key {
        Key::extent(ino, generation, self.range().end)
    }
}

/// The generation of the file's extents that counts.
pub(crate) fn generation(transaction: &mut Transaction<'_>, ino: Ino) -> Result<u64> {
    Ok(transaction.get(&Key::new(ino, Part::Generation))?.unwrap_or(0))
}

/// Up to `limit` extents that have bytes in `range`, in order.
pub(crate) fn find(
    transaction: &mut Transaction<'_>,
    ino: Ino,
    range: Range<u64>,
    limit: usize,
) -> Result<Vec<Located>> {
    if range.is_empty() {
        return Ok(Vec::new());
    }
    let generation = generation(transaction, ino)?;
    let family_end = Key::family(ino, Part::Extent(0)).end;
    let (mut found, mut reached, mut stride) = (Vec::new(), range.start, 2);
    while reached < range.end && found.len() < limit {
        let page = transaction
            .scan(&(Key::extent(ino, generation, reached + 1)..family_end.clone()), stride)?;
        for (key, bytes) in &page {
            let extent = key.part().and_then(Part::extent).filter(|it| it.0 == generation);
            let Some((_, end)) = extent else { return Ok(found) };
            let extent: Extent = transaction.decode(key, bytes)?;
            let start = end.saturating_sub(extent.length.into());
            if start >= range.end || found.len() == limit {
                return Ok(found);
            }
            found.push(Located { start, extent });
            reached = end;
        }
        if page.len() < stride {
            break;
        }
        stride = (stride * 4).min(FRAGMENTS_PER_PAGE);
    }
    Ok(found)
}

/// Removes whatever the extents hold in `ranges`, and returns how many bytes that was.
pub(crate) fn clear(
    transaction: &mut Transaction<'_>,
    ino: Ino,
    size: u64,
    ranges: &RangeSet<u64>,
) -> Result<u64> {
    let mut touched = BTreeMap::new();
    for range in ranges.iter() {
        // The first that it finds may be the last of the range before.
        let limit = REPLACED_FRAGMENTS_MAX + 2 - touched.len();
        let found = find(transaction, ino, range.start..range.end.min(size), limit)?;
        touched.extend(found.into_iter().map(|located| (located.start, located)));
        require(touched.len() <= REPLACED_FRAGMENTS_MAX, libc::EFBIG)?;
    }
    let (generation, mut cleared) = (generation(transaction, ino)?, 0);
    for located in touched.into_values() {
        transaction.delete(located.key(ino, generation));
        cleared += u64::from(located.extent.length);
        for rest in ranges.gaps(&located.range()) {
            located.clip(&rest).store(transaction, ino, generation);
            cleared -= rest.end - rest.start;
        }
    }
    Ok(cleared)
}
