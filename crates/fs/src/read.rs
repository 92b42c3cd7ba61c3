//! Reading a file: its committed extents, under this mount's staged writes.
//!
//! One transaction decides where every byte comes from. The bytes are then fetched with no lease
//! held, which is safe because chunks never change.

use std::ops::Range;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::future::try_join_all;
use tarn_chunks::ReadError;
use tarn_coordination::{ChunkSource, Transaction};
use tarn_format::{ChunkId, Damaged, Extent, Identity, Ino, Place, frame};

use crate::errno::require;
use crate::extents::{self, Located};
use crate::open::OpenHandle;
use crate::pieces::Piece;
use crate::spill::SpilledBytes;
use crate::{Errno, Filesystem, Handle, Result, inode};

const READ_AHEAD_EXTENTS_MAX: usize = 256;

/// What a read found.
pub struct Excerpt {
    /// Fewer than were asked for only at the end of the file.
    pub bytes: Bytes,
    /// Some are staged appends, which another mount's commit would move. Whoever had seen them
    /// would then meet them again further on, so [anchor](Filesystem::anchor_appends) them first.
    pub is_floating: bool,
}

/// Where the bytes of one read come from. Later fills overwrite earlier ones.
struct Plan {
    range: Range<u64>,
    fills: Vec<(u64, Fill)>,
    /// Whether the read meets an extent that is not the whole file.
    is_fragmented: bool,
    is_floating: bool,
}

enum Fill {
    Bytes(Bytes),
    Chunk(Extent, ChunkSource),
    Zeros(usize),
}

impl Filesystem {
    /// Up to `length` bytes from `offset`.
    pub async fn read(&self, handle: Handle, offset: u64, length: u32) -> Result<Excerpt> {
        let open = self.open.handle(handle)?;
        let range = offset..offset.saturating_add(length.into());
        let mut ahead = self.streams.advance(handle, &mut open.stream.lock(), &range);
        loop {
            let planned = self.inspect(|transaction| {
                let plan = self.plan(transaction, &open, range.clone())?;
                let upcoming = ahead
                    .clone()
                    .map(|ahead| stored_chunks(transaction, open.file.ino, ahead))
                    .transpose()?;
                Ok((plan, upcoming, transaction.generation()))
            });
            let (plan, upcoming, generation) = planned.await?;
            upcoming
                .into_iter()
                .flatten()
                .for_each(|(chunk, place)| self.mount.reader().prefetch(chunk, place));
            ahead = None;
            let is_floating = plan.is_floating;
            match self.assemble(plan).await {
                Ok(bytes) => return Ok(Excerpt { bytes, is_floating }),
                Err(Failure::Read(error)) => self.mount.recover_from(&error, generation).await?,
                Err(Failure::Chunk(chunk, damage)) => {
                    tracing::error!("{chunk:?} of inode {} is damaged: {damage}", open.file.ino);
                    return Err(Errno(libc::EIO));
                }
            }
        }
    }

    /// The first offset from `offset` that is in a hole (or, if not `hole`, in data).
    pub async fn seek(&self, handle: Handle, offset: u64, hole: bool) -> Result<u64> {
        let file = self.open.handle(handle)?.file.clone();
        self.inspect(|transaction| {
            let size = self.stat_in(transaction, file.ino)?.attributes.size;
            require(offset < size, libc::ENXIO)?;
            if !file.staged.lock().is_empty() {
                // Calling it all data is always a true answer.
                return Ok(if hole { size } else { offset });
            }
            let extents = extents::find(
                transaction,
                file.ino,
                offset..size,
                if hole { usize::MAX } else { 1 },
            )?;
            if hole {
                Ok(extents.iter().fold(offset, |reached, next| {
                    if next.start <= reached { next.range().end } else { reached }
                }))
            } else {
                extents.first().map(|first| first.start.max(offset)).ok_or(Errno(libc::ENXIO))
            }
        })
        .await
    }

    fn plan(
        &self,
        transaction: &mut Transaction<'_>,
        open: &OpenHandle,
        range: Range<u64>,
    ) -> Result<Plan> {
        let ino = open.file.ino;
        let attributes = inode::load(transaction, ino)?;
        let committed_size = attributes.size;
        let (unstaged, guard) = (Default::default(), open.file.staged.lock());
        let staged = if transaction.has_lapsed_since(guard.life) { &unstaged } else { &*guard };
        if transaction.has_lapsed_since(open.life) {
            // Whoever wrote here, or holds a lock, would not be reading what they think.
            let has_written = open.wrote_in.load(Ordering::Relaxed) != 0;
            require(!has_written && !self.locks.any_lost(transaction, ino), libc::EIO)?;
        }
        // Nor would whoever carried on from bytes that may have been taken back.
        let (mut read_unsaved, lapses) = (open.read_unsaved.lock(), transaction.lapses());
        require(read_unsaved.is_none_or(|then| then == lapses), libc::EIO)?;
        if transaction.confirm().is_ok() {
            *read_unsaved = (!staged.is_empty() || !transaction.is_saved(ino)).then_some(lapses);
        }
        let range = range.start..range.end.min(staged.size(committed_size)).max(range.start);
        let committed = range.start..range.end.min(staged.kept(committed_size));
        let (mut fills, mut found, mut is_fragmented) = (Vec::new(), 0, false);
        for located in extents::find(transaction, ino, committed.clone(), usize::MAX)? {
            is_fragmented |= located.range() != (0..committed_size);
            let Located { start, extent } = located.clip(&committed);
            found += u64::from(extent.length);
            fills.push((start, Fill::Chunk(extent, transaction.chunk(ino, extent.chunk)?)));
        }
        if attributes.links == 0 && committed.start + found < committed.end {
            let (generation, mut whole_in) = (transaction.generation(), open.whole_in.lock());
            if *whole_in != Some(generation) {
                extents::require_unswept(transaction, ino, attributes.allocated)?;
                transaction.confirm()?;
                *whole_in = Some(generation);
            }
        }
        for (start, piece) in staged.overlapping(committed_size, range.clone()) {
            let (from, to) = (start.max(range.start), (start + piece.length()).min(range.end));
            fills.push((from, Fill::part_of(piece, from - start, (to - from) as usize)));
        }
        let is_floating = staged.has_floating_appends()
            && range.end > range.start.max(staged.appends_start(committed_size));
        Ok(Plan { range, fills, is_fragmented, is_floating })
    }

    async fn assemble(&self, plan: Plan) -> Result<Bytes, Failure> {
        let Plan { range, fills, is_fragmented, .. } = plan;
        let fetch = async |(start, fill)| {
            Ok::<_, Failure>((
                (start - range.start) as usize,
                self.fetch(fill, is_fragmented).await?,
            ))
        };
        let parts = try_join_all(fills.into_iter().map(fetch)).await?;
        let length = (range.end - range.start) as usize;
        if let [(0, only)] = &parts[..]
            && only.len() == length
        {
            return Ok(only.clone());
        }
        let mut whole = vec![0; length];
        parts.iter().for_each(|(at, part)| whole[*at..*at + part.len()].copy_from_slice(part));
        Ok(whole.into())
    }

    async fn fetch(&self, fill: Fill, is_fragment: bool) -> Result<Bytes, Failure> {
        let reader = self.mount.reader();
        let (Extent { length, chunk, skip }, source) = match fill {
            Fill::Bytes(bytes) => return Ok(bytes),
            Fill::Zeros(length) => return Ok(vec![0; length].into()),
            Fill::Chunk(extent, source) => (extent, source),
        };
        let content = match source {
            ChunkSource::Stored(place) if is_fragment => {
                reader.fragment(chunk, place).await.map_err(Failure::Read)?
            }
            ChunkSource::Stored(place) => {
                reader.chunk(chunk, place).await.map_err(Failure::Read)?
            }
            ChunkSource::Frame(frame) => {
                frame::decode(Identity::Chunk(reader.volume(), chunk), &frame)
                    .map_err(|damage| Failure::Chunk(chunk, damage))?
            }
        };
        let wanted = content.get(skip as usize..skip as usize + length as usize);
        wanted
            .map(|part| content.slice_ref(part))
            .ok_or(Failure::Chunk(chunk, Damaged("it is shorter than its extent")))
    }
}

enum Failure {
    Read(ReadError),
    Chunk(ChunkId, Damaged),
}

impl Fill {
    fn part_of(piece: &Piece, at: u64, length: usize) -> Self {
        match piece {
            Piece::Hole(_) => Self::Zeros(length),
            Piece::Memory(bytes) => {
                Self::Bytes(Bytes::copy_from_slice(&bytes[at as usize..][..length]))
            }
            Piece::Spilled { chunk, skip, .. } => {
                let skip = skip + at as u32;
                match chunk.bytes() {
                    SpilledBytes::Raw(raw) => {
                        Self::Bytes(raw.slice(skip as usize..skip as usize + length))
                    }
                    SpilledBytes::Encoded(source) => {
                        Self::Chunk(Extent { length: length as u32, chunk: chunk.id, skip }, source)
                    }
                }
            }
        }
    }
}

fn stored_chunks(
    transaction: &mut Transaction<'_>,
    ino: Ino,
    range: Range<u64>,
) -> Result<Vec<(ChunkId, Place)>> {
    let mut chunks = Vec::new();
    for Located { extent, .. } in extents::find(transaction, ino, range, READ_AHEAD_EXTENTS_MAX)? {
        if let ChunkSource::Stored(place) = transaction.chunk(ino, extent.chunk)? {
            chunks.push((extent.chunk, place));
        }
    }
    Ok(chunks)
}
