//! Reading a file: its committed extents, under this mount's staged writes.
//!
//! One transaction decides where every byte comes from. The bytes are then fetched with no lease
//! held, which is safe because chunks never change. A read that meets more than a page of fragments
//! takes a transaction for each page, and begins again from a [`Layout`] if a commit falls between two.

mod committed;
mod holes;
mod layout;
mod room;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::future::try_join_all;
use tarn_chunks::ReadError;
use tarn_coordination::{ChunkSource, Generation, Transaction, Unavailable};
use tarn_format::{ChunkId, Damaged, Extent, Identity, Ino, Place};
use tokio::sync::Semaphore;
use tokio::task::coop::consume_budget;
use tokio::task::yield_now;

use self::layout::LAYOUTS_BYTES_MAX;
pub use self::layout::{Layout, LayoutRecord};
use self::room::{CHUNKS_HELD_MAX, Room};
use crate::context::Context;
use crate::error::require;
use crate::extents::{self, Located};
use crate::held_locks::Held;
use crate::limits::FRAGMENTS_PER_PAGE;
use crate::open::OpenHandle;
use crate::pieces::Piece;
use crate::spilled::{Spilled, SpilledBytes};
use crate::streams::{Ahead, Streams};
use crate::{Cause, Handle, Io, Result, inode, orphans};

const READ_AHEAD_EXTENTS_MAX: usize = 256;
/// Each peek can cost the decoding of a chunk, which the fills of a larger read share.
const PEEKED_FILLS_MAX: usize = 2;

/// What a read found.
pub struct Excerpt {
    /// Fewer than were asked for only at the end of the file.
    pub bytes: Bytes,
    /// Some are appends that have yet to get their final offset, by a commit of this mount's. Whoever had seen them
    /// would then meet them again further on, so [anchor](crate::Commits::anchor_appends) them first.
    /// The same goes for staged writes that do not fit the file.
    pub is_floating: bool,
    /// The committed file's version, which each commit changes.
    pub version: u64,
}

/// Where the bytes of one read come from. Later fills overwrite earlier ones.
struct Plan {
    ino: Ino,
    range: Range<u64>,
    fills: Vec<(u64, Fill)>,
    manner: Manner,
    /// Whether `range` ends early because the page of fragments is full.
    has_more: bool,
    is_floating: bool,
    version: u64,
    /// That of the index in which the chunks were found.
    generation: Generation,
}

/// What a read says about the bytes around those that it wants.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Manner {
    /// The file is one extent, and its neighbours may be next.
    Whole,
    /// It meets an extent that is not the whole file.
    Fragments,
    /// It jumps to a few such, and the rest of their chunks is unlikely to be next.
    Peek,
}

enum Fill {
    Bytes(Bytes),
    Chunk(Extent, ChunkSource),
    /// A staged chunk, which leaves the memory once its pack is stored, whatever plans refer to it.
    Spilled(Extent, Arc<Spilled>),
    Zeros(usize),
}

/// Reads files' bytes, and fetches ahead.
pub struct Reads {
    context: Arc<Context>,
    locks: Arc<Held>,
    streams: Streams,
    layouts_room: Arc<Semaphore>,
    room: Room,
}

impl Reads {
    pub(crate) fn new(context: Arc<Context>, locks: Arc<Held>) -> Self {
        let layouts_room = Arc::new(Semaphore::new(LAYOUTS_BYTES_MAX));
        Self { context, locks, streams: Streams::default(), layouts_room, room: Room::default() }
    }

    /// Up to `length` bytes from `offset`.
    pub async fn read(&self, handle: Handle, offset: u64, length: u32) -> Result<Excerpt> {
        let open = self.context.open.handle(handle)?;
        let range = offset..offset.saturating_add(length.into());
        let windows = || self.context.mount.reader().window_bytes();
        let ahead = self.streams.advance(handle, &mut open.stream.lock(), &range, windows);
        self.read_range(&open, range, ahead).await
    }

    /// Reads `range` of the file as this mount last knew it, which needs no lease.
    pub(crate) async fn read_as_known(
        &self,
        open: &OpenHandle,
        range: Range<u64>,
    ) -> Result<Excerpt> {
        let plan =
            self.context.mount.glimpse(|it| Ok(self.plan(it, open, range.clone()))).await??;
        if let Some(plan @ Plan { has_more: false, is_floating, version, .. }) = plan
            && let Some(bytes) = self.carry_out(plan).await?
        {
            return Ok(Excerpt { bytes, is_floating, version });
        }
        self.read_range(open, range, None).await
    }

    /// Reads `range`, and begins to fetch `ahead`.
    async fn read_range(
        &self,
        open: &OpenHandle,
        range: Range<u64>,
        ahead: Option<Ahead>,
    ) -> Result<Excerpt> {
        let (first, mut has_more) = self.read_page(open, range.clone(), ahead).await?;
        if !has_more {
            return Ok(first);
        }
        let (mut bytes, mut is_floating) = (Vec::from(first.bytes), first.is_floating);
        while has_more {
            yield_now().await;
            let rest = range.start + bytes.len() as u64..range.end;
            let (page, is_cut) = Box::pin(self.read_page(open, rest, None)).await?;
            if page.version != first.version {
                return Box::pin(self.read_afresh(open, range)).await?.ok_or(Io(Cause::Conflict));
            }
            bytes.extend_from_slice(&page.bytes);
            (has_more, is_floating) = (is_cut, is_floating || page.is_floating);
        }
        Ok(Excerpt { bytes: bytes.into(), is_floating, version: first.version })
    }

    /// Whether the file's first byte, as committed, is one that this mount wrote.
    pub async fn is_start_ours(&self, ino: Ino) -> Result<bool> {
        let is_ours = |transaction: &mut Transaction<'_>| {
            let first = extents::find(transaction, ino, 0..1, 1)?.pop();
            Ok(first.is_some_and(|first| first.extent.chunk.writer == transaction.writer()))
        };
        self.context.inspect(is_ours).await
    }

    /// As much of `range` as one page of fragments holds, and whether there is more.
    async fn read_page(
        &self,
        open: &OpenHandle,
        range: Range<u64>,
        mut ahead: Option<Ahead>,
    ) -> Result<(Excerpt, bool)> {
        loop {
            let plan = self.plan_page(open, range.clone(), ahead.take()).await?;
            let Plan { is_floating, has_more, version, .. } = plan;
            if let Some(bytes) = self.carry_out(plan).await? {
                return Ok((Excerpt { bytes, is_floating, version }, has_more));
            }
        }
    }

    /// Plans one page, and begins to fetch `ahead`.
    async fn plan_page(
        &self,
        open: &OpenHandle,
        range: Range<u64>,
        mut ahead: Option<Ahead>,
    ) -> Result<Plan> {
        loop {
            let planned = self.context.inspect(|transaction| {
                let plan = self.plan(transaction, open, range.clone())?;
                let mut chunks = |range| stored_chunks(transaction, open.file.ino, range);
                Ok(match ahead.clone() {
                    Some(Ahead { fetch, decode }) => (plan, chunks(fetch)?, chunks(decode)?),
                    None => (plan, Vec::new(), Vec::new()),
                })
            });
            let ((plan, far, near), reader) = (planned.await?, self.context.mount.reader());
            if let Some((last, ..)) = far.get(READ_AHEAD_EXTENTS_MAX - 1) {
                open.stream.lock().stop_at(*last);
            }
            if !far.is_empty() {
                reader.prefetch(far.into_iter().map(|(_, chunk, place)| (chunk, place)));
            }
            // One that begins earlier was in the last step too.
            let near = near
                .into_iter()
                .filter(|(start, ..)| ahead.as_ref().is_some_and(|it| it.decode.contains(start)));
            near.for_each(|(_, chunk, place)| reader.decode_ahead(chunk, place));
            ahead = None;
            if let Some(plan) = plan {
                return Ok(plan);
            }
            let generation =
                Box::pin(orphans::require_not_reclaimed(&self.context, open.file.ino)).await?;
            *open.whole_in.lock() = Some(generation);
        }
    }

    /// `None` if a compaction has moved or deleted a chunk since `plan` was made, or staged writes have been discarded.
    async fn carry_out(&self, plan: Plan) -> Result<Option<Bytes>> {
        let Plan { ino, generation, .. } = plan;
        let note_damage = || {
            if let Some(file) = self.context.open.file(ino) {
                file.is_damaged.store(true, Ordering::Relaxed);
            }
        };
        match self.context.mount.await_fetch(pin!(self.assemble(plan))).await? {
            Ok(bytes) => Ok(Some(bytes)),
            Err(Failure::Discarded) => Ok(None),
            Err(Failure::Read(error)) => {
                let recovery = self.context.mount.recover_from(&error, generation).await;
                if recovery == Err(Unavailable::Unreadable) && !matches!(error, ReadError::Store(_))
                {
                    note_damage();
                }
                recovery?;
                Ok(None)
            }
            Err(Failure::Chunk(chunk, damage)) => {
                tracing::error!("{chunk:?} of inode {ino} is damaged: {damage}");
                note_damage();
                Err(Io(Cause::Damaged))
            }
        }
    }

    /// The first offset from `offset` that is in a hole (or, if not `hole`, in data).
    pub async fn seek(&self, handle: Handle, offset: u64, hole: bool) -> Result<u64> {
        let file = self.context.open.handle(handle)?.file.clone();
        let mut start = holes::block_of(offset);
        loop {
            let sought = self.context.inspect(|transaction| {
                let size = self.context.stat_in(transaction, file.ino)?.attributes.size;
                require(offset < size, libc::ENXIO)?;
                if !file.staged.lock().is_empty() {
                    // Calling it all data is always a true answer.
                    return Ok(Break(if hole { size } else { offset }));
                }
                match hole {
                    true => holes::next_hole(transaction, file.ino, start..size),
                    false => holes::next_data(transaction, file.ino, start..size).map(Break),
                }
            });
            match sought.await? {
                Break(found) => return Ok(found.max(offset)),
                Continue(reached) => start = reached,
            }
            yield_now().await;
        }
    }

    /// `None` if the file is an orphan, and must first be found whole in the present index.
    fn plan(
        &self,
        transaction: &mut Transaction<'_>,
        open: &OpenHandle,
        range: Range<u64>,
    ) -> Result<Option<Plan>> {
        let ino = open.file.ino;
        let attributes = inode::load(transaction, ino)?;
        let (mut unstaged, mut guard) = (Default::default(), open.file.staged.lock());
        let staged =
            if transaction.has_lapsed_since(guard.life) { &mut unstaged } else { &mut *guard };
        let (fits, committed_size) =
            (staged.fits(transaction, (ino, &attributes))?, attributes.size);
        // Whoever has lost writes here, or a lock, would not be reading what they think. The holder of a lock
        // can use any descriptor, and the pages that another program has read.
        let has_written = open.wrote_in.load(Ordering::Relaxed) != 0;
        require(!(has_written && transaction.has_lapsed_since(open.life())), Cause::Lapsed)?;
        require(!self.locks.any_lost(transaction, ino), Cause::LostLock)?;
        // Nor would whoever carried on from bytes that have been taken back.
        let (mut read_unsaved, lapses) = (open.read_unsaved.lock(), transaction.lapses());
        let stands = |(then, version)| then == lapses || version == Some(attributes.version);
        require(read_unsaved.is_none_or(stands), Cause::LostWrites)?;
        if transaction.confirm().is_ok() {
            let version = staged.is_empty().then_some(attributes.version);
            let is_saved = staged.is_empty() && transaction.is_saved(ino);
            let shown = (!is_saved).then_some((lapses, version));
            if std::mem::replace(&mut *read_unsaved, shown) != shown {
                drop(read_unsaved);
                open.record();
            }
        }
        let mut range = range.start..range.end.min(staged.size(committed_size)).max(range.start);
        let mut committed = range.start..range.end.min(staged.kept(committed_size));
        let mut page = extents::find(transaction, ino, committed.clone(), FRAGMENTS_PER_PAGE + 1)?;
        let beyond = page.split_off(page.len().min(FRAGMENTS_PER_PAGE));
        if let Some(next) = beyond.first() {
            (range.end, committed.end) = (next.start, next.start);
        }
        let (mut fills, mut found, mut is_fragmented) = (Vec::new(), 0, false);
        for located in page {
            is_fragmented |= located.range() != (0..committed_size);
            let Located { start, extent } = located.clip(&committed);
            found += u64::from(extent.length);
            fills.push((start, Fill::Chunk(extent, transaction.chunk(ino, extent.chunk)?)));
        }
        if attributes.links == 0
            && committed.start + found < committed.end
            && *open.whole_in.lock() != Some(transaction.generation())
        {
            return Ok(None);
        }
        for (start, piece) in staged.overlapping(committed_size, range.clone()) {
            let shown = start.max(range.start)..(start + piece.length()).min(range.end);
            let (at, length) = (shown.start - start, (shown.end - shown.start) as usize);
            fills.push((shown.start, Fill::part_of(piece, at, length)));
        }
        let is_floating = !fits
            || staged.has_appends()
                && range.end > range.start.max(staged.appends_start(committed_size));
        let manner = match is_fragmented {
            false => Manner::Whole,
            true if fills.len() <= PEEKED_FILLS_MAX && open.stream.lock().is_scattered() => {
                Manner::Peek
            }
            true => Manner::Fragments,
        };
        Ok(Some(Plan {
            ino,
            range,
            fills,
            manner,
            has_more: !beyond.is_empty(),
            is_floating,
            version: attributes.version,
            generation: transaction.generation(),
        }))
    }

    async fn assemble(&self, plan: Plan) -> Result<Bytes, Failure> {
        let Plan { range, fills, manner, .. } = plan;
        let length = (range.end - range.start) as usize;
        let chunks = BTreeSet::from_iter(fills.iter().filter_map(|(_, fill)| fill.chunk()));
        let _room = match (chunks.is_empty(), manner) {
            (true, _) => None,
            // It has its one chunk only for a moment, and thousands of small files may be wanted at once.
            (_, Manner::Whole) => {
                Some(self.room.take(length, 0, self.context.open.squeeze()).await)
            }
            _ => Some(self.room.take(length, chunks.len(), self.context.open.squeeze()).await),
        };
        let copies = fills.len() > CHUNKS_HELD_MAX;
        // Scattered writes can cut one chunk into thousands of fills, which must not each decode it.
        let (mut groups, mut group_of) = (Vec::<Vec<_>>::new(), BTreeMap::new());
        for (order, (start, fill)) in fills.into_iter().enumerate() {
            let group = *group_of.entry(fill.chunk()).or_insert_with(|| {
                groups.push(Vec::new());
                groups.len() - 1
            });
            groups[group].push((order, (start - range.start) as usize, fill));
        }
        let fetch = async |group: Vec<(usize, usize, Fill)>| {
            let (mut parts, mut content) = (Vec::new(), None);
            for (order, at, fill) in group {
                let mut part = self.fetch(fill, manner, &mut content).await?;
                if copies {
                    part = Bytes::copy_from_slice(&part);
                }
                parts.push((order, at, part));
            }
            // The other groups run while this one yields, so it must not have its chunk then.
            drop(content);
            if copies {
                consume_budget().await;
            }
            Ok::<_, Failure>(parts)
        };
        let groups = try_join_all(groups.into_iter().map(fetch)).await?;
        let mut parts = Vec::from_iter(groups.into_iter().flatten());
        parts.sort_by_key(|(order, ..)| *order);
        if let [(_, 0, only)] = &parts[..]
            && only.len() == length
        {
            return Ok(only.clone());
        }
        let mut whole = vec![0; length];
        parts.iter().for_each(|(_, at, part)| whole[*at..*at + part.len()].copy_from_slice(part));
        Ok(whole.into())
    }

    /// `decoded` keeps the content of the fill's chunk for its other fills.
    async fn fetch(
        &self,
        fill: Fill,
        manner: Manner,
        decoded: &mut Option<Bytes>,
    ) -> Result<Bytes, Failure> {
        let reader = self.context.mount.reader();
        let (Extent { length, chunk, skip }, source) = match fill {
            Fill::Bytes(bytes) => return Ok(bytes),
            Fill::Zeros(length) => return Ok(vec![0; length].into()),
            Fill::Chunk(extent, source) => (extent, source),
            Fill::Spilled(extent, chunk) => match chunk.bytes() {
                SpilledBytes::Raw(raw) => {
                    return Ok(
                        raw.slice_ref(&raw[extent.skip as usize..][..extent.length as usize])
                    );
                }
                SpilledBytes::Parked(parked) => {
                    let lost = Failure::Chunk(chunk.id, Damaged("the cache's disk has lost it"));
                    let raw = decoded.take().map_or_else(|| parked.read(), Ok).or(Err(lost))?;
                    let skip = extent.skip as usize;
                    return Ok(decoded.insert(raw).slice(skip..skip + extent.length as usize));
                }
                SpilledBytes::Encoded(source) => (extent, source),
                SpilledBytes::Discarded => return Err(Failure::Discarded),
            },
        };
        let too_short = Failure::Chunk(chunk, Damaged("it is shorter than its extent"));
        let content = match (decoded.take(), source) {
            (Some(content), _) => content,
            (None, ChunkSource::Stored(place)) if manner == Manner::Peek => {
                let part = reader.peek(chunk, place, skip..skip.saturating_add(length));
                return part.await.map_err(Failure::Read)?.ok_or(too_short);
            }
            (None, ChunkSource::Stored(place)) if manner == Manner::Fragments => {
                reader.fragment(chunk, place).await.map_err(Failure::Read)?
            }
            (None, ChunkSource::Stored(place)) => {
                reader.chunk(chunk, place).await.map_err(Failure::Read)?
            }
            (None, ChunkSource::Frame(frame)) => reader
                .framing()
                .decode(Identity::Chunk(chunk), &frame)
                .map_err(|damage| Failure::Chunk(chunk, damage))?,
        };
        let content = decoded.insert(content);
        let wanted = content.get(skip as usize..skip as usize + length as usize);
        wanted.map(|part| content.slice_ref(part)).ok_or(too_short)
    }
}

enum Failure {
    Read(ReadError),
    Chunk(ChunkId, Damaged),
    Discarded,
}

impl Fill {
    fn chunk(&self) -> Option<ChunkId> {
        match self {
            Self::Chunk(extent, _) | Self::Spilled(extent, _) => Some(extent.chunk),
            Self::Bytes(_) | Self::Zeros(_) => None,
        }
    }

    fn part_of(piece: &Piece, at: u64, length: usize) -> Self {
        match piece {
            Piece::Hole(_) => Self::Zeros(length),
            Piece::Memory(bytes) => {
                Self::Bytes(Bytes::copy_from_slice(&bytes[at as usize..][..length]))
            }
            Piece::Spilled { chunk, skip, .. } => {
                let extent =
                    Extent { length: length as u32, chunk: chunk.id, skip: skip + at as u32 };
                Self::Spilled(extent, chunk.clone())
            }
        }
    }
}

/// Each comes with the offset at which its extent begins.
fn stored_chunks(
    transaction: &mut Transaction<'_>,
    ino: Ino,
    range: Range<u64>,
) -> Result<Vec<(u64, ChunkId, Place)>> {
    let mut chunks = Vec::new();
    for Located { start, extent } in extents::find(transaction, ino, range, READ_AHEAD_EXTENTS_MAX)?
    {
        if let ChunkSource::Stored(place) = transaction.chunk(ino, extent.chunk)? {
            chunks.push((start, extent.chunk, place));
        }
    }
    Ok(chunks)
}
