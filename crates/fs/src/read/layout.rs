//! Reading a long stretch of a file as one commit left it.
//!
//! Chunks never change. So whoever has noted where each byte is can go on reading that version of the
//! file, whatever is committed meanwhile.

mod succession;

use std::ops::Range;

use bytes::Bytes;
use tarn_coordination::{ChunkSource, Transaction};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::yield_now;

pub use self::succession::LayoutRecord;
use super::{Excerpt, Fill, Plan, Reads};
use crate::extents::Located;
use crate::limits::{COST_MAX, FRAGMENTS_PER_PAGE};
use crate::open::OpenHandle;
use crate::{Handle, Result};

/// The memory that a mount's layouts may take between them.
pub(super) const LAYOUTS_BYTES_MAX: usize = 64 << 20;
/// This much of each is not counted, so that a few large ones do not leave the others without.
const FREE_BYTES: usize = 16 << 10;
/// As many fragments as one commit may change.
const PAGES_MAX: usize = COST_MAX / FRAGMENTS_PER_PAGE;

/// Where the bytes of a stretch are in one version of its file. If there was no room for more, it covers
/// only the start of that stretch.
#[derive(Default)]
pub struct Layout {
    pages: Vec<Plan>,
    version: Option<u64>,
    /// Its pages reach the end of the stretch, or that of the file.
    is_complete: bool,
    is_floating: bool,
    memory_bytes: usize,
    room: Vec<OwnedSemaphorePermit>,
}

impl Layout {
    /// The [version](Excerpt::version) that it is of.
    pub fn version(&self) -> Option<u64> {
        self.version
    }

    /// Whether it is of this [version](Excerpt::version).
    pub fn is_of(&self, version: u64) -> bool {
        self.version == Some(version)
    }

    /// Whether it stops short of appends that have [yet to get their offsets](Excerpt::is_floating).
    pub fn is_floating(&self) -> bool {
        self.is_floating
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Whether it has had room for all of `range`.
    pub fn covers(&self, range: &Range<u64>) -> bool {
        self.is_complete || self.rest_of(range).is_empty()
    }

    /// The part of `range` that is still to be laid out.
    fn rest_of(&self, range: &Range<u64>) -> Range<u64> {
        self.pages.last().map_or(range.start, |last| last.range.end)..range.end
    }
}

impl Reads {
    /// Notes where the bytes in `range` are now.
    pub async fn lay_out(&self, handle: Handle, range: Range<u64>) -> Result<Layout> {
        self.lay_out_range(&*self.context.open.handle(handle)?, range).await
    }

    /// Reads `range` through a layout, if there is room for one. Where that stops short of appends, there
    /// are no bytes yet.
    pub(super) async fn read_afresh(
        &self,
        open: &OpenHandle,
        range: Range<u64>,
    ) -> Result<Option<Excerpt>> {
        loop {
            let layout = self.lay_out_range(open, range.clone()).await?;
            let Layout { version: Some(version), is_floating, .. } = layout else {
                return Ok(None);
            };
            let bytes = match is_floating {
                true => Some(Bytes::new()),
                false if !layout.covers(&range) => return Ok(None),
                false => self.read_laid_out(&layout, range.clone()).await?,
            };
            if let Some(bytes) = bytes {
                return Ok(Some(Excerpt { bytes, is_floating, version }));
            }
        }
    }

    async fn lay_out_range(&self, open: &OpenHandle, range: Range<u64>) -> Result<Layout> {
        let mut layout = Layout::default();
        loop {
            let page = self.plan_page(open, layout.rest_of(&range), None).await?;
            if layout.version.is_some_and(|version| version != page.version) {
                break;
            }
            if !self.add_page(&mut layout, page) {
                return Ok(layout);
            }
            yield_now().await;
        }
        drop(layout);
        // One transaction keeps the mount locked for longer, but no commit can overtake it.
        let at_once = |transaction: &mut Transaction<'_>| {
            let mut layout = Layout::default();
            while let Some(page) = self.plan(transaction, open, layout.rest_of(&range))?
                && self.add_page(&mut layout, page)
            {}
            Ok(layout)
        };
        self.context.inspect(at_once).await
    }

    /// Returns whether `layout` wants another.
    fn add_page(&self, layout: &mut Layout, page: Plan) -> bool {
        (layout.version, layout.is_floating) = (Some(page.version), page.is_floating);
        let counted = layout.memory_bytes.max(FREE_BYTES);
        layout.memory_bytes +=
            page.fills.iter().map(|(_, fill)| fill.memory_bytes()).sum::<usize>();
        let wanted = layout.memory_bytes.saturating_sub(counted).try_into().unwrap_or(u32::MAX);
        let room = self.layouts_room.clone().try_acquire_many_owned(wanted);
        let Some(room) = room.ok().filter(|_| !page.is_floating) else { return false };
        layout.is_complete = !page.has_more;
        layout.room.push(room);
        layout.pages.push(page);
        !layout.is_complete && layout.pages.len() < PAGES_MAX
    }

    /// The bytes that `layout` has in `range`. `None` if it had no room for them, or a compaction has
    /// since moved or deleted them.
    pub async fn read_laid_out(&self, layout: &Layout, range: Range<u64>) -> Result<Option<Bytes>> {
        if !layout.covers(&range) {
            return Ok(None);
        }
        let mut bytes = Vec::new();
        for part in layout.pages.iter().filter_map(|page| page.part(&range)) {
            let Some(part) = self.carry_out(part).await? else { return Ok(None) };
            bytes.extend_from_slice(&part);
            yield_now().await;
        }
        Ok(Some(bytes.into()))
    }
}

impl Plan {
    /// The plan for as much of it as lies in `range`.
    fn part(&self, range: &Range<u64>) -> Option<Self> {
        let range = self.range.start.max(range.start)..self.range.end.min(range.end);
        let fills = self.fills.iter().filter_map(|(start, fill)| fill.clip(*start, &range));
        (!range.is_empty()).then(|| Self { fills: fills.collect(), range: range.clone(), ..*self })
    }
}

impl Fill {
    fn length(&self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::Chunk(extent, _) | Self::Spilled(extent, _) => extent.length as usize,
            Self::Zeros(length) => *length,
        }
    }

    fn memory_bytes(&self) -> usize {
        let holds_bytes = matches!(self, Self::Bytes(_) | Self::Chunk(_, ChunkSource::Frame(_)));
        size_of::<(u64, Self)>() + if holds_bytes { self.length() } else { 0 }
    }

    /// The part of it that lies in `range`, if it begins at `start`.
    fn clip(&self, start: u64, range: &Range<u64>) -> Option<(u64, Self)> {
        let common = start.max(range.start)..(start + self.length() as u64).min(range.end);
        if common.is_empty() {
            return None;
        }
        let within = (common.start - start) as usize..(common.end - start) as usize;
        let part = match self {
            Self::Bytes(bytes) => Self::Bytes(bytes.slice(within)),
            Self::Chunk(extent, source) => {
                Self::Chunk(Located { start, extent: *extent }.clip(range).extent, source.clone())
            }
            Self::Spilled(extent, chunk) => {
                Self::Spilled(Located { start, extent: *extent }.clip(range).extent, chunk.clone())
            }
            Self::Zeros(_) => Self::Zeros(within.len()),
        };
        Some((common.start, part))
    }
}
