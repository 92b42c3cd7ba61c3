//! The keys that a commit writes: extents, the chunks and packs behind them, and attributes.

use std::collections::BTreeSet;

use bytes::Bytes;
use tarn_coordination::{LaneRoom, Transaction};
use tarn_format::{Attributes, ChunkId, Extent, Ino, Key, ObjectId, Part, Time, Usage};

use crate::error::require;
use crate::extents::{self, Located};
use crate::limits::FILE_BYTES_MAX;
use crate::pieces::Piece;
use crate::staged::Staged;
use crate::wholesale::NextGeneration;
use crate::{Result, baseline, inode, privileges, usage};

/// The parts of a commit that are made ready before its transaction.
pub(super) struct Prepared {
    /// A chunk for each piece in memory, in the order of the file.
    pub(super) inline: Vec<(ChunkId, Bytes)>,
    pub(super) _room: LaneRoom,
    pub(super) packs: Vec<(ObjectId, u64)>,
    /// Present if the commit is wholesale.
    pub(super) next_generation: Option<NextGeneration>,
}

/// Lays `staged` over the `committed` file, and returns the attributes that it then has.
pub(super) fn write_record(
    transaction: &mut Transaction<'_>,
    (ino, committed): (Ino, &Attributes),
    staged: &Staged,
    prepared: &Prepared,
    (random, now): (u64, Time),
) -> Result<Attributes> {
    // Only now is it known where appends end.
    require(staged.size(committed.size) <= FILE_BYTES_MAX, libc::EFBIG)?;

    let replaced = staged.replaced(committed.size);
    let cleared = match prepared.next_generation {
        Some(next) => next.finish(transaction, (ino, committed), &replaced)?,
        None => extents::clear(transaction, ino, committed.size, &replaced)?,
    };
    let generation = extents::generation(transaction, ino)?;

    let (mut inline, mut placed) = (prepared.inline.iter(), BTreeSet::new());
    let (mut added, mut packed_bytes_used) = (0, 0);
    for (start, piece) in staged.overlapping(committed.size, 0..u64::MAX) {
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
    let unreachable = if committed.links == 0 { added } else { 0 };
    transaction.note_freed(cleared + unreachable + packed_bytes - packed_bytes_used);

    if staged.drops_capabilities() {
        privileges::drop_capabilities(transaction, ino)?;
    }
    let mut attributes = committed.clone();
    staged.show_in(&mut attributes, now);
    // Whatever another mount has built from the old bytes must be older than the new ones. Otherwise
    // the time stays as `fstat` has shown it, which git records.
    if transaction.change_bytes(ino) && !staged.is_private() {
        staged.date_in(&mut attributes, now);
    }
    if let Some(time) = staged.time_set_elsewhere(transaction, (ino, committed))? {
        attributes.modified = time;
    }
    if attributes.size < committed.size {
        // A kernel that only appends heeds no news of bytes, but applies `RLIMIT_FSIZE` at the end that it knows.
        transaction.announce_attributes(ino, attributes.kind);
    }
    attributes.allocated = committed.allocated.saturating_sub(cleared) + added;
    attributes.version = baseline::next_version(committed.version, staged.cut.is_some(), random);
    inode::store(transaction, ino, &attributes);
    usage::tally(transaction, Usage::of(&attributes) - Usage::of(committed))?;
    Ok(attributes)
}
