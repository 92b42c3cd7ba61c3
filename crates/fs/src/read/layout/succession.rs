//! Leaving a layout to an heir.

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use tarn_coordination::{ChunkSource, Generation};
use tarn_format::{ChunkId, Extent, Ino, Place};

use super::Layout;
use crate::read::{Fill, Manner, Plan};

/// A [`Layout`], as an heir gets it.
#[derive(Clone, Encode, Decode)]
#[rustfmt::skip]
pub struct LayoutRecord {
    #[n(0)] ino: Ino,
    #[n(1)] version: u64,
    #[n(2)] pages: Vec<PageRecord>,
}

#[derive(Clone, Encode, Decode)]
#[rustfmt::skip]
struct PageRecord {
    #[n(0)] range: std::ops::Range<u64>,
    #[n(1)] fills: Vec<(u64, FillRecord)>,
}

/// Its chunk, where it starts in that, and its length.
type ExtentRecord = (ChunkId, u32, u32);

#[derive(Clone, Encode, Decode)]
#[rustfmt::skip]
enum FillRecord {
    #[n(0)] Bytes(#[n(0)] ByteVec),
    #[n(1)] Zeros(#[n(0)] usize),
    #[n(2)] Stored(#[n(0)] ExtentRecord, #[n(1)] Place),
    #[n(3)] Frame(#[n(0)] ExtentRecord, #[n(1)] ByteVec),
}

impl Layout {
    /// `None` unless it is complete, and has nothing that only this daemon can fetch.
    pub fn to_record(&self) -> Option<LayoutRecord> {
        let page = |Plan { range, fills, .. }: &Plan| {
            let fills = fills.iter().map(|(start, fill)| Some((*start, FillRecord::of(fill)?)));
            Some(PageRecord { range: range.clone(), fills: fills.collect::<Option<_>>()? })
        };
        let &Plan { ino, version, .. } = self.pages.first().filter(|_| self.is_complete)?;
        Some(LayoutRecord {
            ino,
            version,
            pages: self.pages.iter().map(page).collect::<Option<_>>()?,
        })
    }
}

impl From<LayoutRecord> for Layout {
    fn from(LayoutRecord { ino, version, pages }: LayoutRecord) -> Self {
        let page = |PageRecord { range, fills }| Plan {
            ino,
            range,
            fills: fills.into_iter().map(|(start, fill)| (start, fill.into_fill())).collect(),
            manner: Manner::Fragments,
            has_more: false,
            is_floating: false,
            version,
            generation: Generation::INHERITED,
        };
        let pages = pages.into_iter().map(page).collect();
        Self { pages, version: Some(version), is_complete: true, ..Self::default() }
    }
}

impl FillRecord {
    fn of(fill: &Fill) -> Option<Self> {
        let parts = |it: &Extent| (it.chunk, it.skip, it.length);
        Some(match fill {
            Fill::Bytes(bytes) => Self::Bytes(bytes.to_vec().into()),
            Fill::Zeros(length) => Self::Zeros(*length),
            Fill::Chunk(it, ChunkSource::Stored(place)) => Self::Stored(parts(it), *place),
            Fill::Chunk(it, ChunkSource::Frame(frame)) => {
                Self::Frame(parts(it), frame.to_vec().into())
            }
            Fill::Spilled(..) => return None,
        })
    }

    fn into_fill(self) -> Fill {
        let extent = |(chunk, skip, length)| Extent { chunk, skip, length };
        match self {
            Self::Bytes(bytes) => Fill::Bytes(Vec::from(bytes).into()),
            Self::Zeros(length) => Fill::Zeros(length),
            Self::Stored(it, place) => Fill::Chunk(extent(it), ChunkSource::Stored(place)),
            Self::Frame(it, frame) => {
                Fill::Chunk(extent(it), ChunkSource::Frame(Vec::from(frame).into()))
            }
        }
    }
}
