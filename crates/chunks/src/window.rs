//! How far streams fetch ahead, and the frames that have arrived for them.
//!
//! A stream gets one window's worth of bytes for each trip to the store, so the window follows the rate at which they arrive.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tarn_format::Place;
use tokio::time::Instant;

use crate::lru::Lru;

/// The window of all of a mount's streams together, until they prove to be fast. It fits among the cached spans.
pub const WINDOW_BYTES_MIN: u64 = 48 << 20;
pub(crate) const WINDOW_BYTES_MAX: u64 = 192 << 20;
/// The window holds what arrives in this time, which is two or three trips.
const HORIZON: Duration = Duration::from_millis(300);

/// For the envelopes of a full window's frames, and for other requests.
const SLACK_BYTES: u64 = 8 << 20;

pub(crate) struct Window {
    /// They are slices of replies, and leave as they are decoded.
    frames: Lru<Place>,
    arrivals: VecDeque<(Instant, u64)>,
    arrived_bytes: u64,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            frames: Lru::new(WINDOW_BYTES_MAX + SLACK_BYTES),
            arrivals: VecDeque::new(),
            arrived_bytes: 0,
        }
    }
}

impl Window {
    pub(crate) fn bytes(&mut self) -> u64 {
        self.forget_old_arrivals();
        self.arrived_bytes.clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX)
    }

    fn forget_old_arrivals(&mut self) {
        while let Some((_, bytes)) = self.arrivals.pop_front_if(|(at, _)| at.elapsed() > HORIZON) {
            self.arrived_bytes -= bytes;
        }
    }

    /// Notes that the network has brought a stream so many `bytes`.
    pub(crate) fn note_arrival(&mut self, bytes: u64) {
        self.forget_old_arrivals();
        self.arrivals.push_back((Instant::now(), bytes));
        self.arrived_bytes += bytes;
    }

    pub(crate) fn keep(&mut self, place: Place, frame: Bytes) {
        self.frames.insert(place, frame);
    }

    /// Makes room for so many `bytes` that are on their way, by dropping what streams have left unread.
    pub(crate) fn make_room(&mut self, bytes: u64) {
        self.frames.make_room(bytes);
    }

    pub(crate) fn frame(&self, place: Place) -> Option<Bytes> {
        self.frames.peek(&place).cloned()
    }

    pub(crate) fn release(&mut self, place: Place) {
        self.frames.remove(&place);
    }
}
