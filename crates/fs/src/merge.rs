//! How a file's staged changes and other mounts' commits make one file.
//!
//! **A staged change does away only with the bytes that were there when it was called.** What has arrived
//! since is kept:
//!
//! - Bytes that were written at an offset stay there, even beyond a staged truncation.
//! - Appended bytes go behind all that is staged, as on a local disk, if they are in its way or the file
//!   is being truncated. Their order stays. Only a truncation moves those that a read has shown.
//!
//! The later commit wins in two cases alone: where two plain writes overlap, and between two rewrites,
//! which must not mix. It does not win even there once it has failed. Anything else that would replace
//! an arrival is a *conflict*, and its commit is refused.
//!
//! Reads, `stat` and the commit all use this, so a mount shows what it would commit.

use std::ops::Range;

use tarn_coordination::Transaction;
use tarn_format::{Attributes, Ino};

use crate::baseline::Reach;
use crate::extents::{self, Located};
use crate::origin::Origin;
use crate::staged::Staged;
use crate::{Result, lineage};

/// The committed file's part in the file that a commit would now make.
pub(crate) struct Merge {
    /// The staged changes apply to this much of the committed file.
    pub(crate) base_size: u64,
    /// The arrivals that a staged truncation leaves where they are.
    pub(crate) spared: Vec<Located>,
    /// The committed extents from `base_size` on, in their new places, which end the file.
    pub(crate) moved: Vec<Located>,
    pub(crate) size: u64,
    pub(crate) is_conflict: bool,
}

impl Merge {
    pub(crate) fn of(
        transaction: &mut Transaction<'_>,
        ino: Ino,
        committed: &Attributes,
        staged: &mut Staged,
    ) -> Result<Self> {
        let mut merge = Self {
            base_size: committed.size,
            spared: Vec::new(),
            moved: Vec::new(),
            size: staged.size(committed.size),
            is_conflict: false,
        };
        if staged.wholesale.is_some_and(|then| then != lineage::edits(committed)) {
            return Ok(Self { is_conflict: true, ..merge });
        }
        let Some(baseline) = staged.baseline.as_mut().filter(|it| !it.is_current(committed)) else {
            return Ok(merge);
        };
        // A wholesale removal has not noted the chunks in its way. With no edit since, none has arrived among them.
        let (from, written) = match staged.wholesale {
            Some(_) => (baseline.size, 0..0),
            None => (baseline.size.min(staged.cut.unwrap_or(u64::MAX)), 0..u64::MAX),
        };
        let written = staged.positioned.overlapping(written);
        let written = written.map(|(start, piece)| start..start + piece.length());
        let reach = Reach { from, written, minds_writes: staged.has_failed };
        let arrivals = baseline.arrivals(transaction, (ino, committed), reach)?;
        // Another mount's commit may have moved records that the file was emptied of behind an append of its own.
        let is_outdated = |it: &&Located| staged.cut == Some(0) && baseline.knows(it.extent.chunk);
        let (outdated, arrivals): (Vec<Located>, Vec<Located>) =
            arrivals.iter().partition(is_outdated);
        let (hearing, is_same_lineage) = (baseline.hearing, baseline.shares_lineage(committed));
        let is_end_displaced = baseline.is_end_displaced(committed);
        let has_rival = staged.has_rival(committed);

        let is_append = |it: &Located| Origin::of(it.extent.chunk) == Origin::Append;
        let (writes, tail) =
            arrivals.split_at(arrivals.iter().position(is_append).unwrap_or(arrivals.len()));
        let is_in_the_way = |it: &Located| staged.has_written_in(committed.size, it.range());
        // Moving only a part of what was appended could split a record.
        let may_be_split = match tail.first() {
            Some(first) if is_end_displaced && first.start == from => {
                may_continue_append(transaction, ino, first)?
            }
            _ => false,
        };
        let is_whole =
            |first: &Located| first.start >= from && first.extent.skip == 0 && !may_be_split;
        // Whoever has read them would meet them again. After a truncation no reader expects otherwise.
        let lineage = lineage::of(committed.version);
        // Another mount's truncation may have left bytes that were read before it.
        let was_read_before = !is_same_lineage && transaction.has_heard_of(ino);
        let is_fixed = |first: &Located| {
            staged.cut.is_none()
                && (was_read_before
                    || transaction.may_have_shown(ino, lineage, first.start, hearing))
        };
        let moves = tail.first().is_some_and(|first| is_whole(first) && !is_fixed(first))
            && tail.iter().all(is_append)
            && (staged.cut.is_some() || tail.iter().any(is_in_the_way));

        let staying = writes.iter().filter(|_| !has_rival).chain(tail.iter().filter(|_| !moves));
        let may_be_append = |it: &Located| Origin::of(it.extent.chunk) == Origin::Unsure;
        merge.is_conflict = has_rival && (staged.has_failed || writes.iter().any(may_be_append));
        for located in staying {
            let may_replace =
                Origin::of(located.extent.chunk) == Origin::Write && !staged.has_failed;
            merge.is_conflict |= !may_replace && is_in_the_way(located);
            if staged.cut.is_some_and(|cut| cut < located.range().end) {
                merge.spared.push(*located);
            }
        }
        merge.base_size = if moves { tail[0].start } else { committed.size };
        let spared_end = merge.spared.last().map_or(0, |last| last.range().end);
        merge.size = staged.size(merge.base_size).max(spared_end);
        if moves {
            let (old, new) = (merge.base_size, merge.size);
            // The outdated records, which all lie behind the first of these, leave no gaps.
            let (mut outdated, mut left_out) = (outdated.iter().peekable(), 0);
            let mut place = |offset: u64| {
                while let Some(it) = outdated.next_if(|it| it.start < offset) {
                    left_out += u64::from(it.extent.length);
                }
                new.saturating_add(offset - old - left_out)
            };
            merge.moved = tail.iter().map(|it| Located { start: place(it.start), ..*it }).collect();
            merge.size = place(committed.size);
        }
        for range in staged.misplaceable(merge.base_size) {
            merge.is_conflict |= merge.has_bytes_in(transaction, ino, staged, range)?;
        }
        Ok(merge)
    }

    /// Whether any arrival is kept that would otherwise be cut off or written over.
    pub(crate) fn keeps_arrivals(&self) -> bool {
        !self.spared.is_empty() || !self.moved.is_empty()
    }

    /// Whether any committed byte in `range` stays where it is, unless it is written over.
    pub(crate) fn has_bytes_in(
        &self,
        transaction: &mut Transaction<'_>,
        ino: Ino,
        staged: &Staged,
        range: Range<u64>,
    ) -> Result<bool> {
        let kept = range.start..range.end.min(staged.kept(self.base_size));
        Ok(!within(&self.spared, &range).is_empty()
            || !extents::find(transaction, ino, kept, 1)?.is_empty())
    }

    /// Whether what is shown in `range` depends on when the commit is made.
    pub(crate) fn is_unsettled(&self, range: &Range<u64>) -> bool {
        self.is_conflict || !within(&self.moved, range).is_empty()
    }
}

/// Whether `located` directly follows an append by the same writer. A record can span several chunks.
fn may_continue_append(
    transaction: &mut Transaction<'_>,
    ino: Ino,
    located: &Located,
) -> Result<bool> {
    let before = located.start.saturating_sub(1)..located.start;
    Ok(extents::find(transaction, ino, before, 1)?.iter().any(|it| {
        let chunk = it.extent.chunk;
        Origin::of(chunk) == Origin::Append && chunk.writer == located.extent.chunk.writer
    }))
}

/// Those of `extents`, which are in order, that have bytes in `range`.
pub(crate) fn within<'a>(extents: &'a [Located], range: &Range<u64>) -> &'a [Located] {
    let rest = &extents[extents.partition_point(|it| it.range().end <= range.start)..];
    &rest[..rest.partition_point(|it| !range.is_empty() && it.start < range.end)]
}
