//! The kinds of work that a plan can give its programs.

use std::ops::Range;
use std::time::Duration;

/// What a program logs once it has written a [draft](Activity::Draft).
pub(crate) const DRAFTED: &str = "leaving a draft unsaved";

/// What the programs of a run do.
#[derive(Clone, Debug)]
pub struct Workload {
    /// Each step is one of these, so an activity may be listed more than once.
    pub activities: Vec<Activity>,
    /// How many run at once on each mount.
    pub programs: u64,
    /// How many names for files, and for directories, each directory has.
    pub names: u64,
    /// The chance of going one directory deeper.
    pub depth: f64,
    /// The chance that a program rests after a step.
    pub rest: f64,
    /// The longest that it does, in milliseconds.
    pub rest_max_ms: u64,
    /// A time in which every program works steadily.
    pub rush: Range<Duration>,
    /// How many writes in all are large, and how large.
    pub large_writes: (u64, u64),
}

/// One step of a program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// Truncates a file and writes it.
    Rewrite,
    /// Writes one stretch of a file, and punches a hole in another.
    Patch,
    /// Appends to a file.
    Append,
    /// Writes a new file and renames it over another.
    Replace,
    /// Writes a file under a name that nobody else uses.
    Create,
    /// Reads a file.
    Read,
    /// Looks up a file, and stats its directory.
    Stat,
    /// Lists a directory.
    List,
    /// Changes a file's mode.
    SetMode,
    /// Gives a file another name.
    Link,
    /// Removes a file.
    Unlink,
    /// Renames or exchanges files.
    Rename,
    /// Makes or removes a directory.
    Directory,
    /// Renames or exchanges directories.
    MoveDirectory,
    /// Appends to a file while holding a lock.
    Locked,
    /// Opens a file, unlinks it, and reads it after a collection.
    Orphan,
    /// Syncs the root directory.
    Sync,
    /// Collects garbage.
    Collect,
    /// Changes a file in several ways, and takes its time to commit them.
    Jumble,
    /// Creates a file, or rewrites the one that is there, and takes its time to commit that.
    Draft,
    /// Syncs a file that it has opened only to read.
    SyncFile,
}

impl Activity {
    /// Every everyday activity.
    pub const ALL: [Self; 18] = {
        use Activity::*;
        [
            Rewrite,
            Patch,
            Append,
            Replace,
            Create,
            Read,
            Stat,
            List,
            SetMode,
            Link,
            Unlink,
            Rename,
            Directory,
            MoveDirectory,
            Locked,
            Orphan,
            Sync,
            Collect,
        ]
    };
    /// What a read-only mount does, whatever the others are doing.
    pub(crate) const READING: [Self; 6] = {
        use Activity::*;
        [Read, Read, Stat, Stat, List, Sync]
    };
}
