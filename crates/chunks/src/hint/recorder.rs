//! What one mount has read, for the steward.

use std::collections::BTreeSet;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tarn_format::{ChunkId, ObjectId, Place, tagged};
use tarn_host::HostRef;

use super::{CHUNKS_MAX, COPY_BYTES_MAX, LARGER_MAX};

/// Chunks that one mount has read for the first time, in order.
#[derive(Encode, Decode)]
#[rustfmt::skip]
pub(super) struct Report {
    /// When the mount first read. It keeps the reads of each mount together, and those of the first mount first.
    #[n(0)] pub(super) reporter: u64,
    #[n(1)] pub(super) reads: Vec<(ChunkId, Place)>,
}

impl Report {
    pub(super) fn encode(&self) -> Bytes {
        tagged::encode(self).into()
    }
}

/// Records a mount's first reads. What it reads much later says little about a resume.
pub(crate) struct Recorder {
    /// Tells apart mounts whose clocks show the same time.
    salt: u8,
    reporter: Option<u64>,
    seen: BTreeSet<ChunkId>,
    /// How many of those are too large to copy.
    larger: usize,
    unreported: Vec<(ChunkId, Place)>,
}

impl Recorder {
    pub(crate) fn new(salt: u8) -> Self {
        Self { salt, reporter: None, seen: BTreeSet::new(), larger: 0, unreported: Vec::new() }
    }

    pub(crate) fn record(&mut self, id: ChunkId, place: Place, host: &HostRef) {
        // What was written moments ago is a build's output, and the next resume makes its own.
        let is_fresh = matches!(place.object, ObjectId::Segment { .. });
        let is_larger = place.length > COPY_BYTES_MAX;
        let is_wanted = !is_fresh && (!is_larger || self.larger < LARGER_MAX);
        if is_wanted && self.seen.len() < CHUNKS_MAX && self.seen.insert(id) {
            self.reporter.get_or_insert_with(|| host.wall_clock_ns() as u64 ^ u64::from(self.salt));
            self.larger += usize::from(is_larger);
            self.unreported.push((id, place));
        }
    }

    /// A chunk may then be reported twice, which the collector allows for.
    pub(crate) fn forget_seen(&mut self) {
        self.seen.clear();
        self.larger = 0;
    }

    pub(crate) fn take_report(&mut self) -> Option<Bytes> {
        let report =
            Report { reporter: self.reporter?, reads: std::mem::take(&mut self.unreported) };
        (!report.reads.is_empty()).then(|| report.encode())
    }
}

#[cfg(test)]
#[test]
fn a_report_has_its_golden_bytes() {
    assert_eq!(Report { reporter: 7, reads: Vec::new() }.encode()[..], [0x82, 7, 0x80]);
}
