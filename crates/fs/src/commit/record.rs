//! The keys that a commit writes: extents, the chunks and packs behind them, and attributes.

use std::collections::BTreeSet;

use bytes::Bytes;
use rangemap::RangeSet;
use tarn_coordination::Transaction;
use tarn_format::{Attributes, ChunkId, Extent, Key, ObjectId, Part, Time, Usage};

use crate::errno::require;
use crate::extents::{self, Located};
use crate::limits::FILE_BYTES_MAX;
use crate::merge::Merge;
use crate::open::OpenFile;
use crate::pieces::Piece;
use crate::staged::Staged;
use crate::{Result, blank, inode, lineage, privileges, usage};

/// The parts of a commit that can be made ready without a lease.
pub(super) struct Prepared {
    /// A chunk for each piece in memory, in the order of the file.
    pub(super) inline: Vec<(ChunkId, Bytes)>,
    pub(super) packs: Vec<(ObjectId, u64)>,
}

/// Returns the attributes that the file then has. If there is a conflict it writes nothing.
pub(super) fn write_record(
    transaction: &mut Transaction<'_>,
    file: &OpenFile,
    staged: &mut Staged,
    prepared: &Prepared,
    (random, now): (u64, Time),
) -> Result<Option<Attributes>> {
    let OpenFile { ino, hearing, .. } = *file;
    let mut attributes = inode::load(transaction, ino)?;
    let (committed_size, usage) = (attributes.size, Usage::of(&attributes));
    let is_unread = blank::is_unread(transaction, (ino, &attributes), hearing);
    staged.baseline.iter_mut().for_each(|baseline| baseline.be_thorough(&attributes));
    let merge = Merge::of(transaction, ino, &attributes, staged)?;
    if merge.is_conflict {
        return Ok(None);
    }
    // Only now is it known where appends end.
    require(merge.size <= FILE_BYTES_MAX, libc::EFBIG)?;

    let mut replaced = RangeSet::new();
    replaced.insert(staged.kept(merge.base_size)..u64::MAX);
    merge.spared.iter().for_each(|located| replaced.remove(located.range()));
    let pieces = || staged.overlapping(merge.base_size, 0..u64::MAX);
    replaced.extend(pieces().map(|(start, piece)| start..start + piece.length()));
    let mut cleared = match staged.wholesale {
        Some(_) => extents::clear_wholesale(transaction, (ino, &attributes), &replaced)?,
        None => extents::clear(transaction, ino, committed_size, &replaced)?,
    };
    let generation = extents::generation(transaction, ino)?;
    for located in &merge.moved {
        located.store(transaction, ino, generation);
        cleared -= u64::from(located.extent.length);
    }

    let (mut inline, mut placed) = (prepared.inline.iter(), BTreeSet::new());
    let (mut added, mut packed_bytes_used) = (0, 0);
    for (start, piece) in pieces() {
        let extent = match piece {
            Piece::Hole(_) => continue,
            Piece::Memory(bytes) => {
                let (chunk, frame) = inline.next().expect("each piece in memory was prepared");
                transaction.attach(ino, *chunk, frame.clone());
                Extent { length: bytes.len() as u32, chunk: *chunk, skip: 0 }
            }
            Piece::Spilled { chunk, skip, length } => {
                if placed.insert(chunk.id) {
                    let place = chunk.place()?;
                    transaction.put(Key::new(ino, Part::Chunk(chunk.id)), &place);
                    packed_bytes_used += u64::from(place.length);
                }
                Extent { length: *length, chunk: chunk.id, skip: *skip }
            }
        };
        Located { start, extent }.store(transaction, ino, generation);
        added += u64::from(extent.length);
    }
    // From here on the packs are upkeep's to move or delete, used or not.
    prepared.packs.iter().for_each(|(pack, size)| transaction.put(Key::pack(*pack), size));
    let packed_bytes: u64 = prepared.packs.iter().map(|(_, size)| size).sum();
    let unreachable = if attributes.links == 0 { added } else { 0 };
    transaction.note_freed(cleared + unreachable + packed_bytes - packed_bytes_used);

    if staged.drops_capabilities() {
        privileges::drop_capabilities(transaction, ino, &staged.lost_privileges)?;
    }
    let allocated = attributes.allocated.saturating_sub(cleared) + added;
    staged.show_in(&mut attributes, now);
    // Whatever another mount has built from the old bytes must be older than the new ones. Otherwise
    // the time stays as `fstat` has shown it, which git records.
    if transaction.change_bytes(ino) && !(is_unread && staged.are_times_shown()) {
        staged.date_in(&mut attributes, now);
    }
    (attributes.size, attributes.allocated) = (merge.size, allocated);
    if replaced.overlaps(&(0..committed_size)) {
        lineage::count_edit(&mut attributes);
    }
    if !merge.moved.is_empty() {
        lineage::count_move(&mut attributes);
    } else if staged.cut == Some(0) {
        lineage::forget_moves(&mut attributes);
    }
    lineage::advance(
        &mut attributes,
        random,
        staged.cut.is_some(),
        staged.is_rewrite() || file.rewriter.lock().is_some(),
    );
    if let Some(end) = staged.shown_end(merge.base_size) {
        transaction.note_shown(ino, lineage::of(attributes.version), end);
    }
    inode::store(transaction, ino, &attributes);
    usage::tally(transaction, Usage::of(&attributes) - usage)?;
    Ok(Some(attributes))
}
