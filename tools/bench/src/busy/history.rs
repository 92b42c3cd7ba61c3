//! What one worker did and saw, in seconds from the start of the run.

use serde::{Deserialize, Serialize};

use super::schedule::Kind;
use super::threads::ThreadTimes;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct History {
    pub(super) worker: usize,
    pub(super) samples: Vec<Sample>,
    pub(super) writes: Vec<Write>,
    pub(super) reads: Vec<Read>,
    pub(super) errors: Vec<String>,
    /// Its files and directories on which no operation is under way, or has failed.
    pub(super) files: Vec<Entry>,
    pub(super) directories: Vec<Entry>,
    pub(super) cpu_seconds: Option<f64>,
    /// Its daemon's busiest of each name.
    pub(super) threads: Vec<ThreadTimes>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Sample {
    pub(super) kind: Kind,
    pub(super) due: f64,
    pub(super) started: f64,
    pub(super) ended: f64,
}

impl Sample {
    pub(super) fn milliseconds(&self) -> f64 {
        (self.ended - self.due) * 1e3
    }
}

/// A file or directory that only one worker changes. Its name is unique, and survives renames.
#[derive(Serialize, Deserialize)]
pub(super) struct Entry {
    pub(super) parent: String,
    pub(super) name: String,
    /// Once a chmod has set it.
    pub(super) mode: Option<u32>,
}

impl Entry {
    pub(super) fn path(&self) -> String {
        format!("{}/{}", self.parent, self.name)
    }
}

/// One record, written to a file that other workers read.
#[derive(Serialize, Deserialize)]
pub(super) struct Write {
    pub(super) path: String,
    pub(super) id: u64,
    pub(super) started: f64,
    /// `None` if it may or may not have happened.
    pub(super) confirmed: Option<f64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Read {
    pub(super) path: String,
    pub(super) started: f64,
    /// How many records the file held.
    pub(super) length: usize,
    /// The last of them.
    pub(super) last: Option<u64>,
}
