//! Taking the lease on the names of a directory through which many paths lead, on a cached mount.
//!
//! Without that lease the kernel may not keep the directory's attributes, and asks for them at every path. No call waits for
//! it here, since only a `stat` of the directory needs it. It costs those who write there a recall, so it is taken ever more rarely.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_fs::Filesystem;

use crate::timing::{THOROUGHFARE_PAUSE_MAX, THOROUGHFARE_PAUSE_MIN};

/// So many checks cost about as much as a recall.
const CHECKS_PER_RECALL: u32 = 64;
const DIRECTORIES_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Thoroughfares(Mutex<HashMap<Ino, Traffic>>);

#[derive(Default)]
struct Traffic {
    checks: u32,
    /// When the lease was last asked for, and the pause after that.
    asked: Option<(Instant, Duration)>,
}

impl Thoroughfares {
    /// Notes a check of the permissions of `directory`, whose names this mount has no lease on.
    pub(super) fn note_check(&self, filesystem: &Arc<Filesystem>, directory: Ino) {
        let mut directories = self.0.lock();
        if directories.len() == DIRECTORIES_MAX {
            directories.clear();
        }
        if directories.entry(directory).or_default().is_lease_due(Instant::now()) {
            let filesystem = filesystem.clone();
            tokio::spawn(async move { filesystem.names.catch_up(directory).await });
        }
    }
}

impl Traffic {
    fn is_lease_due(&mut self, now: Instant) -> bool {
        self.checks = self.checks.saturating_add(1);
        let pause = match self.asked {
            _ if self.checks < CHECKS_PER_RECALL => return false,
            Some((at, pause)) if now < at + pause => return false,
            Some((at, pause)) if now < at + 2 * pause => THOROUGHFARE_PAUSE_MAX.min(2 * pause),
            _ => THOROUGHFARE_PAUSE_MIN,
        };
        *self = Self { checks: 0, asked: Some((now, pause)) };
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_that_keeps_being_lost_is_asked_for_ever_more_rarely() {
        let (mut traffic, start) = (Traffic::default(), Instant::now());
        let due =
            (1..100_000).filter(|ms| traffic.is_lease_due(start + Duration::from_millis(*ms)));
        assert_eq!(Vec::from_iter(due.map(|ms| ms / 1000)), [0, 1, 3, 7, 15, 31, 63, 95]);
    }
}
