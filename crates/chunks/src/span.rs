//! How objects are cut up: spans to cache, and stretches of spans to fetch.

use std::ops::Range;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::Serialize;
use tarn_format::{CHUNK_BYTES_MAX, ObjectId, Place};

/// The unit of caching. Only an object's last span is shorter, and those past its end are empty.
pub(crate) const SPAN_BYTES: u64 = 32 << 10;
/// No request crosses a multiple of this many spans, so each has one peer responsible for it.
pub(crate) const STRIPE_SPANS: u64 = 128;
/// No object is this long. The disk cache keeps plain copies of compressed chunks as if they lay beyond it.
const UNPACKED_OFFSET: u64 = 1 << 62;

/// The `index`th span of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub(crate) struct Span {
    pub(crate) object: ObjectId,
    pub(crate) index: u64,
}

impl Span {
    pub(crate) fn is_unpacked(self) -> bool {
        self.index >= UNPACKED_OFFSET / SPAN_BYTES
    }
}

/// Where the plain copy of the compressed chunk at `place` belongs.
pub(crate) fn unpacked_offset(place: Place) -> u64 {
    UNPACKED_OFFSET + u64::from(place.offset as u32) * CHUNK_BYTES_MAX as u64
}

/// The spans of one object from `start` up to but not including `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Stretch {
    #[n(0)] pub(crate) object: ObjectId,
    #[n(1)] pub(crate) start: u64,
    #[n(2)] pub(crate) end: u64,
}

impl Stretch {
    /// All of an object with this body, including the short span that marks its end.
    pub(crate) fn whole(object: ObjectId, body: &[u8]) -> Self {
        Self { object, start: 0, end: body.len() as u64 / SPAN_BYTES + 1 }
    }

    /// The spans that hold a frame.
    pub(crate) fn covering(place: Place) -> Self {
        let Range { start, end } = place.range();
        Self { object: place.object, start: start / SPAN_BYTES, end: end.div_ceil(SPAN_BYTES) }
    }

    /// Covers `places` with few stretches, bridging gaps of up to `gap` spans but growing none
    /// beyond `length_max`. Each comes with the positions in `places` of the frames that it holds.
    /// They are in the order in which `places` first needs them.
    pub(crate) fn gather(places: &[Place], gap: u64, length_max: u64) -> Vec<(Self, Vec<usize>)> {
        let mut order: Vec<_> = (0..places.len()).collect();
        order.sort_by_key(|&position| places[position]);
        let mut gathered: Vec<(Self, Vec<usize>)> = Vec::new();
        for position in order {
            let next = Self::covering(places[position]);
            match gathered.last_mut() {
                Some((last, held))
                    if last.object == next.object
                        && next.start <= last.end + gap
                        && next.end <= last.start + length_max =>
                {
                    last.end = last.end.max(next.end);
                    held.push(position);
                }
                _ => gathered.push((next, vec![position])),
            }
        }
        gathered.sort_by_cached_key(|(_, held)| held.iter().min().copied());
        gathered
    }

    pub(crate) fn len(self) -> u64 {
        self.end - self.start
    }

    pub(crate) fn span(self, index: u64) -> Span {
        Span { object: self.object, index }
    }

    pub(crate) fn spans(self) -> impl Iterator<Item = Span> {
        (self.start..self.end).map(move |index| self.span(index))
    }

    /// Cut wherever one stripe ends and the next begins.
    pub(crate) fn stripes(self) -> impl Iterator<Item = Self> {
        (self.start / STRIPE_SPANS..self.end.div_ceil(STRIPE_SPANS)).map(move |stripe| Self {
            start: self.start.max(stripe * STRIPE_SPANS),
            end: self.end.min((stripe + 1) * STRIPE_SPANS),
            ..self
        })
    }

    pub(crate) fn bytes(self) -> Range<u64> {
        self.start.saturating_mul(SPAN_BYTES)..self.end.saturating_mul(SPAN_BYTES)
    }

    /// Widened at both ends to multiples of `spans`.
    pub(crate) fn aligned(self, spans: u64) -> Self {
        Self { start: self.start / spans * spans, end: self.end.next_multiple_of(spans), ..self }
    }

    /// Cuts what a read of this stretch returned into its spans. They are copies, so that one
    /// popular span does not keep the whole reply in memory.
    pub(crate) fn split(self, body: &[u8]) -> Vec<Bytes> {
        let mut pieces = body.chunks(SPAN_BYTES as usize).map(Bytes::copy_from_slice);
        self.spans().map(|_| pieces.next().unwrap_or_default()).collect()
    }

    /// The same without copying, for spans that will not be kept.
    pub(crate) fn slice(self, body: &Bytes) -> Vec<Bytes> {
        let mut pieces = body.chunks(SPAN_BYTES as usize).map(|piece| body.slice_ref(piece));
        self.spans().map(|_| pieces.next().unwrap_or_default()).collect()
    }

    /// The frame at `place`, out of this stretch's spans. It is cut short if they are.
    pub(crate) fn extract(self, spans: &[Bytes], place: Place) -> Bytes {
        let mut frame = Vec::with_capacity(place.length as usize);
        self.excerpt(spans, place.range()).for_each(|part| frame.extend_from_slice(&part));
        frame.into()
    }

    /// What each of this stretch's spans holds of the object's bytes `wanted`.
    pub(crate) fn excerpt(
        self,
        spans: &[Bytes],
        wanted: Range<u64>,
    ) -> impl Iterator<Item = Bytes> {
        (self.start..).zip(spans).filter_map(move |(index, span)| {
            let within = |at: u64| at.saturating_sub(index * SPAN_BYTES).min(span.len() as u64);
            let part = within(wanted.start) as usize..within(wanted.end) as usize;
            (!part.is_empty()).then(|| span.slice(part))
        })
    }
}

/// Whether the object ends in, or before, the span with this content.
pub(crate) fn is_last(span: &[u8]) -> bool {
    (span.len() as u64) < SPAN_BYTES
}

/// A hash of a short name that every mount agrees on.
pub(crate) fn hash(name: impl Serialize) -> [u8; 32] {
    let mut buffer = [0; 128];
    blake3::hash(postcard::to_slice(&name, &mut buffer).expect("a name is short")).into()
}

/// The beginning of that.
pub(crate) fn digest(name: impl Serialize) -> u64 {
    beginning(&hash(name))
}

pub(crate) fn beginning(hash: &[u8; 32]) -> u64 {
    u64::from_le_bytes(*hash.first_chunk().expect("a hash is 32 bytes"))
}
