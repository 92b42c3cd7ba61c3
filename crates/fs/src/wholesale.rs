//! Changes over more fragments than one commit could delete.
//!
//! Such a *wholesale* commit lists what it keeps. It stores that as a new generation of the file's extents, and
//! upkeep drops the old generation. If it keeps too many to list as well, it first stores those in steps. No step
//! changes a byte, since a generation does not count until the commit names it.

use rangemap::RangeSet;
use tarn_coordination::Transaction;
use tarn_format::{Attributes, Ino, Key, Part, WriterId};

use crate::context::Context;
use crate::error::require;
use crate::extents::{self, Located};
use crate::open::OpenFile;
use crate::{Cause, Result, inode};

const FRAGMENTS_PER_STEP: usize = 1 << 15;

/// How much of what a commit keeps is in the next generation.
#[derive(Clone, Copy, Default)]
pub(crate) struct NextGeneration {
    /// Chosen when the first extents are stored.
    number: Option<u64>,
    /// Who stored those. Once that writer has left the head, upkeep may drop them.
    writer: Option<WriterId>,
    reached: u64,
    bytes: u64,
}

impl NextGeneration {
    /// Takes all the steps that come before the commit of `file`, whose turn the caller has.
    pub(crate) async fn prepare(context: &Context, file: &OpenFile) -> Result<Self> {
        let (ino, mut next) = (file.ino, Self::default());
        loop {
            let step = context.change(|transaction, now| {
                let committed = inode::load(transaction, ino)?;
                let staged = &mut *file.staged.lock();
                require(!transaction.has_lapsed_since(staged.life), Cause::Lapsed)?;
                let inode = (ino, &committed);
                let kept = next.find_kept(transaction, inode, &staged.replaced(committed.size))?;
                if kept.len() < FRAGMENTS_PER_STEP || !staged.fits(transaction, inode)? {
                    return Ok(None);
                }
                inode::store(transaction, ino, &Attributes { changed: now, ..committed });
                next.store(transaction, ino, &kept).map(Some)
            });
            let Some(further) = step.await? else { return Ok(next) };
            next = further;
        }
    }

    /// Does what [`extents::clear`] does, by making this the generation that counts.
    pub(crate) fn finish(
        self,
        transaction: &mut Transaction<'_>,
        (ino, committed): (Ino, &Attributes),
        replaced: &RangeSet<u64>,
    ) -> Result<u64> {
        let kept = self.find_kept(transaction, (ino, committed), replaced)?;
        require(kept.len() < FRAGMENTS_PER_STEP, Cause::Conflict)?;
        let Self { number, bytes, .. } = self.store(transaction, ino, &kept)?;
        number.inspect(|number| transaction.put(Key::new(ino, Part::Generation), number));
        Ok(committed.allocated.saturating_sub(bytes))
    }

    /// The next step's worth of the extents that are not `replaced`.
    fn find_kept(
        self,
        transaction: &mut Transaction<'_>,
        (ino, committed): (Ino, &Attributes),
        replaced: &RangeSet<u64>,
    ) -> Result<Vec<Located>> {
        let mut kept = Vec::new();
        for gap in replaced.gaps(&(self.reached.min(committed.size)..committed.size)) {
            let found =
                extents::find(transaction, ino, gap.clone(), FRAGMENTS_PER_STEP - kept.len())?;
            kept.extend(found.iter().map(|located| located.clip(&gap)));
        }
        Ok(kept)
    }

    fn store(self, transaction: &mut Transaction<'_>, ino: Ino, kept: &[Located]) -> Result<Self> {
        let writer = transaction.writer();
        require(self.writer.is_none_or(|first| first == writer), Cause::Lapsed)?;
        let number = match self.number {
            Some(number) => number,
            None => unused_generation(transaction, ino)?,
        };
        kept.iter().for_each(|located| located.store(transaction, ino, number));
        Ok(Self {
            number: Some(number),
            writer: Some(writer),
            reached: kept.last().map_or(self.reached, |last| last.range().end),
            bytes: self.bytes + kept.iter().map(|it| u64::from(it.extent.length)).sum::<u64>(),
        })
    }
}

/// A generation beyond those that count, or that steps have left whose commit never came.
fn unused_generation(transaction: &mut Transaction<'_>, ino: Ino) -> Result<u64> {
    let (mut last, end) =
        (extents::generation(transaction, ino)?, Key::family(ino, Part::Extent(0)).end);
    loop {
        let later = transaction.scan(&(Key::extent(ino, last + 1, 0)..end.clone()), 1)?;
        match later.first().and_then(|(key, _)| key.part()?.extent()) {
            Some((generation, _)) => last = generation,
            None => return Ok(last + 1),
        }
    }
}
