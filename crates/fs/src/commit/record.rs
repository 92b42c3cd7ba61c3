//! The keys that a commit writes: extents, the chunks and packs behind them, and attributes.

use std::collections::BTreeSet;

use bytes::Bytes;
use rangemap::RangeSet;
use tarn_coordination::Transaction;
use tarn_format::{Attributes, ChunkId, Extent, Ino, Key, ObjectId, Part, Time, Usage};

use crate::errno::require;
use crate::extents::{self, Located};
use crate::limits::FILE_BYTES_MAX;
use crate::pieces::Piece;
use crate::staged::Staged;
use crate::{Result, inode, lineage, privileges, usage};

/// The parts of a commit that can be made ready without a lease.
pub(super) struct Prepared {
    /// A chunk for each piece in memory, in the order of the file.
    pub(super) inline: Vec<(ChunkId, Bytes)>,
    pub(super) packs: Vec<(ObjectId, u64)>,
}

/// Returns the attributes that the file then has.
pub(super) fn write_record(
    transaction: &mut Transaction<'_>,
    ino: Ino,
    staged: &Staged,
    prepared: &Prepared,
    (random, now): (u64, Time),
) -> Result<Attributes> {
    let mut attributes = inode::load(transaction, ino)?;
    let (committed_size, usage) = (attributes.size, Usage::of(&attributes));
    // These bytes are taken off the end, and put back behind all that is staged.
    let spared = staged.truncated.and_then(|baseline| baseline.appended_since(&attributes));
    let spared = spared.unwrap_or(committed_size..committed_size);
    let spared_extents = extents::find(transaction, ino, spared.clone(), usize::MAX)?;
    attributes.size = spared.start;

    let pieces = || staged.overlapping(spared.start, 0..u64::MAX);
    let mut replaced: RangeSet<u64> =
        pieces().map(|(start, piece)| start..start + piece.length()).collect();
    replaced.extend(staged.cut.map(|cut| cut.min(spared.start)..u64::MAX));
    let mut cleared = extents::clear(transaction, ino, committed_size, &replaced)?;
    let staged_end = staged.size(spared.start);
    let size = staged_end.saturating_add(spared.end - spared.start);
    // Only now is it known where appends end.
    require(size <= FILE_BYTES_MAX, libc::EFBIG)?;
    for Located { start, extent } in spared_extents.iter().map(|located| located.clip(&spared)) {
        Located { start: start - spared.start + staged_end, extent }.store(transaction, ino);
        cleared -= u64::from(extent.length);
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
        Located { start, extent }.store(transaction, ino);
        added += u64::from(extent.length);
    }
    // From here on the packs are upkeep's to move or delete, used or not.
    prepared.packs.iter().for_each(|(pack, size)| transaction.put(Key::pack(*pack), size));
    let packed_bytes: u64 = prepared.packs.iter().map(|(_, size)| size).sum();
    let unreachable = if attributes.links == 0 { added } else { 0 };
    transaction.note_freed(cleared + unreachable + packed_bytes - packed_bytes_used);

    if staged.drops_capabilities() {
        privileges::drop_capabilities(transaction, ino)?;
    }
    let allocated = attributes.allocated.saturating_sub(cleared) + added;
    staged.show_in(&mut attributes, now);
    // Whatever another mount has built from the old bytes must be older than the new ones. Otherwise
    // the time stays as `fstat` has shown it, which git records.
    if transaction.change_bytes(ino) {
        staged.date_in(&mut attributes, now);
    }
    (attributes.size, attributes.allocated) = (size, allocated);
    attributes.version = lineage::next_version(attributes.version, random, staged.only_appends());
    inode::store(transaction, ino, &attributes);
    usage::tally(transaction, Usage::of(&attributes) - usage)?;
    Ok(attributes)
}
