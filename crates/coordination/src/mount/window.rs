//! What a mount keeps in order to bound the [backlog](super::backlog).

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tarn_host::Moment;

use super::liveness::Liveness;
use super::view::Generation;

/// One commit's right to put bytes in the lanes. Keep it until that commit has been made or given up.
pub struct LaneRoom {
    bytes: usize,
    reserved: Arc<AtomicUsize>,
}

/// What fills this mount's window, besides its outbox.
#[derive(Default)]
pub(super) struct Window {
    /// The bytes of every [`LaneRoom`].
    reserved: Arc<AtomicUsize>,
    /// When the steward was told of a segment, and its chunks' bytes, until a later heartbeat has been answered.
    reported: VecDeque<(Moment, usize)>,
    reported_bytes: usize,
}

/// Since when the backlog has been large enough for a checkpoint to be under way, with no new index.
#[derive(Clone, Copy)]
pub(super) struct Standstill(pub(super) Generation, pub(super) Moment);

impl LaneRoom {
    /// Up to this much may travel in a segment, which is quicker than a pack and then a segment.
    pub const BYTES_MAX: usize = 4 << 20;
}

impl Drop for LaneRoom {
    fn drop(&mut self) {
        self.reserved.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

impl Window {
    pub(super) fn bytes(&self) -> usize {
        self.reserved.load(Ordering::Relaxed) + self.reported_bytes
    }

    pub(super) fn reserve(&self, bytes: usize) -> LaneRoom {
        self.reserved.fetch_add(bytes, Ordering::Relaxed);
        LaneRoom { bytes, reserved: self.reserved.clone() }
    }

    /// Notes that the steward has just been told of so many `bytes`, and returns all that it has yet to answer for.
    pub(super) fn report(&mut self, now: Moment, bytes: usize) -> usize {
        self.reported.push_back((now, bytes));
        self.reported_bytes += bytes;
        self.reported_bytes
    }

    pub(super) fn forget_answered(&mut self, liveness: &Liveness) {
        let answered_for = liveness.answered_for();
        while let Some((_, bytes)) = self.reported.pop_front_if(|it| Some(it.0) <= answered_for) {
            self.reported_bytes -= bytes;
        }
    }
}
