//! Whether one thread of a daemon is full, or is kept waiting for a core.

use std::collections::HashMap;
use std::fs;

use serde::{Deserialize, Serialize};

/// What one thread has done with its time.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ThreadTimes {
    pub(super) name: String,
    pub(super) running_seconds: f64,
    /// It could have run, and had no core.
    pub(super) in_line_seconds: f64,
}

/// The threads of one process at one moment, by their ids.
#[derive(Default)]
pub(super) struct Threads(HashMap<String, ThreadTimes>);

impl Threads {
    /// It leaves out whatever the kernel does not tell.
    pub(super) fn of(pid: i32) -> Self {
        let read = |thread: fs::DirEntry| {
            let text = |file| fs::read_to_string(thread.path().join(file)).ok();
            let (name, nanoseconds) = (text("comm")?.trim().to_owned(), text("schedstat")?);
            let mut seconds = nanoseconds.split(' ').map(|it| Some(it.parse::<f64>().ok()? / 1e9));
            let (running_seconds, in_line_seconds) = (seconds.next()??, seconds.next()??);
            let id = thread.file_name().into_string().ok()?;
            Some((id, ThreadTimes { name, running_seconds, in_line_seconds }))
        };
        let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        Self(threads.filter_map(read).collect())
    }

    /// For each name, the thread that has run the most since `before`.
    pub(super) fn busiest_since(self, before: &Self) -> Vec<ThreadTimes> {
        let since = |(id, mut times): (String, ThreadTimes)| {
            if let Some(before) = before.0.get(&id) {
                times.running_seconds -= before.running_seconds;
                times.in_line_seconds -= before.in_line_seconds;
            }
            times
        };
        let mut threads = Vec::from_iter(self.0.into_iter().map(since));
        threads.sort_by(|a, b| {
            a.name.cmp(&b.name).then(b.running_seconds.total_cmp(&a.running_seconds))
        });
        threads.dedup_by(|next, first| next.name == first.name);
        threads
    }
}
