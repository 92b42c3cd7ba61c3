//! What `tarn top` and the metrics show of reads.

use serde::{Deserialize, Serialize};
use tarn_format::Place;

/// What a reader has done so far. Bytes are counted as stored, so compressed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Reads of a frame that found all of it in memory.
    pub hits: u64,
    /// Reads of a frame that had to wait for the disk, a peer or the store.
    pub misses: u64,
    /// Bytes of the frames that were read.
    pub bytes_used: u64,
    /// Bytes fetched from the store, for this mount or for a peer.
    pub bytes_from_store: u64,
    /// Bytes fetched from peers.
    pub bytes_from_peers: u64,
    /// Bytes found in the disk cache.
    pub bytes_from_disk: u64,
    /// Bytes sent to peers.
    pub bytes_served: u64,
    /// Fetches that went to the store because a peer was slow or gone.
    pub peer_fallbacks: u64,
    /// Chunks that were read from the last resume's hint.
    pub hinted: u64,
    /// Frames that failed their check and were fetched again.
    pub refetches: u64,
}

impl Counters {
    pub(crate) fn note_read(&mut self, place: Place, was_in_memory: bool) {
        self.bytes_used += u64::from(place.length);
        *if was_in_memory { &mut self.hits } else { &mut self.misses } += 1;
    }
}
