//! What the tools' threads are doing during a phase, by sampling `/proc`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(5);

/// A thread that only waits for another, as `make` does for its jobs, has none.
#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub(super) enum Activity {
    Computing,
    Saving,
    Reading,
    Asking,
    LocalDisk,
}

impl Activity {
    pub(super) const ALL: [(Self, &str); 5] = [
        (Self::Computing, "computing, or ready to"),
        (Self::Saving, "waiting in a close or a sync"),
        (Self::Reading, "waiting in a read or a page fault"),
        (Self::Asking, "waiting in another call"),
        (Self::LocalDisk, "waiting for a local disk"),
    ];

    fn of(thread: &Path) -> Option<Self> {
        let read = |name| fs::read_to_string(thread.join(name)).ok();
        let state = read("stat")?.rsplit_once(") ")?.1.chars().next()?;
        if state == 'R' {
            return Some(Self::Computing);
        }
        let stack = read("stack")?;
        let has = |words: &[&str]| words.iter().any(|word| stack.contains(word));
        match () {
            () if has(&["fuse_flush", "fuse_fsync", "fuse_dir_fsync"]) => Some(Self::Saving),
            () if has(&["read_iter", "filemap_fault"]) && (state == 'D' || has(&["fuse_"])) => {
                Some(Self::Reading)
            }
            () if has(&["fuse_"]) => Some(Self::Asking),
            () if has(&["io_schedule", "jbd2_"]) => Some(Self::LocalDisk),
            () => None,
        }
    }
}

pub(super) struct Sampler {
    running: mpsc::Sender<()>,
    thread: JoinHandle<Vec<(Duration, Activity)>>,
}

impl Sampler {
    pub(super) fn start() -> Self {
        let (running, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            let (began, mut samples) = (Instant::now(), Vec::new());
            let own = fs::read_link("/proc/thread-self").ok();
            let own = own.as_deref().and_then(Path::file_name);
            while stopped.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let others = tool_threads().into_iter().filter(|it| it.file_name() != own);
                samples.extend(others.filter_map(|it| Some((began.elapsed(), Activity::of(&it)?))));
            }
            samples
        });
        Self { running, thread }
    }

    /// Each thread's activity at each look in the first `seconds`.
    pub(super) fn stop(self, seconds: f64) -> Vec<Activity> {
        drop(self.running);
        let samples = self.thread.join().expect("the sampler does not panic").into_iter();
        samples.filter(|(at, _)| at.as_secs_f64() <= seconds).map(|(_, it)| it).collect()
    }
}

/// The threads of this process and its descendants, but for the store's and the gates'.
fn tool_threads() -> Vec<PathBuf> {
    let (mut processes, mut threads) = (vec![std::process::id().to_string()], Vec::new());
    while let Some(process) = processes.pop() {
        let name = fs::read_to_string(format!("/proc/{process}/comm")).unwrap_or_default();
        let is_tool = name == "tarn-bench\n" || !name.starts_with("tarn");
        for thread in fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten()
        {
            let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
            processes.extend(children.split_whitespace().map(String::from));
            threads.extend(is_tool.then(|| thread.path()));
        }
    }
    threads
}
