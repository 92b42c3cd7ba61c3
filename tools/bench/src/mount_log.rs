//! What only the mounts themselves can tell, read from the log that they share.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::testbed::Testbed;

/// What should not happen to a mount that nobody has harmed.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Upsets {
    pub(crate) lapses: usize,
    /// Mounts that found their lane sealed, and registered again.
    pub(crate) evictions: usize,
    pub(crate) deposed_stewards: usize,
    pub(crate) new_stewards: usize,
    pub(crate) suspensions: usize,
}

pub(crate) struct Log {
    path: PathBuf,
    start: usize,
}

impl Log {
    pub(crate) fn from_now(testbed: &Testbed) -> Self {
        let path = testbed.tarn_log();
        Self { start: fs::metadata(&path).map_or(0, |file| file.len() as usize), path }
    }

    /// The upsets, and the background reads of each mount point that was unmounted.
    pub(crate) fn read(self) -> (Upsets, HashMap<PathBuf, u64>) {
        let bytes = fs::read(self.path).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes[self.start..]);
        let count = |phrase| text.matches(phrase).count();
        let upsets = Upsets {
            lapses: count("this mount has lapsed"),
            evictions: count("this mount's lane has ended"),
            deposed_stewards: count("another mount has taken over"),
            new_stewards: count("this mount is now the steward"),
            suspensions: count("suspending a mount"),
        };
        (upsets, text.lines().filter_map(background_reads).collect())
    }
}

fn background_reads(line: &str) -> Option<(PathBuf, u64)> {
    let reads = line.split_once(" background_reads=")?.1.split(' ').next()?.parse().ok()?;
    Some((line.split_once(" directory=\"")?.1.split_once('"')?.0.into(), reads))
}
