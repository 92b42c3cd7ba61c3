//! The places, each an endpoint and a bucket, that are known to enforce conditional writes.
//!
//! A volume's prefix can be copied anywhere. So its head lists where the store has been probed, and a
//! [`Store`](crate::Store) probes before it writes anywhere else.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tarn_format::Head;

/// What a process knows of places, each by its digest.
#[derive(Default)]
pub(crate) struct Places {
    /// Those that any head has listed.
    listed: Mutex<BTreeSet<u64>>,
    /// Those that have passed this process's own probe.
    passed: Mutex<BTreeSet<u64>>,
    /// Held during a probe, so that writes which come together share one.
    pub(crate) turn: tokio::sync::Mutex<()>,
}

pub(crate) fn digest(place: &str) -> u64 {
    u64::from_le_bytes(*blake3::hash(place.as_bytes()).as_bytes().first_chunk().expect("32 bytes"))
}

impl Places {
    pub(crate) fn note_head(&self, head: &Head) {
        self.listed.lock().extend(head.probed.iter().flatten());
    }

    pub(crate) fn note_passed(&self, place: u64) {
        self.passed.lock().insert(place);
    }

    pub(crate) fn passed(&self) -> Vec<u64> {
        Vec::from_iter(self.passed.lock().iter().copied())
    }

    pub(crate) fn is_known(&self, place: u64) -> bool {
        self.listed.lock().contains(&place) || self.passed.lock().contains(&place)
    }
}
