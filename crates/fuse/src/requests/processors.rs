//! Whether the machine has a processor that nobody wants, without which no thread of ours may spin.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// How long a count of the machine's running threads is believed.
const CENSUS_LIFE: Duration = Duration::from_millis(5);

pub(super) struct Processors {
    /// How many this process may use.
    pub(super) count: usize,
    load: Option<File>,
    census: Mutex<Option<(Instant, bool)>>,
}

impl Processors {
    pub(super) fn new() -> Self {
        let count = thread::available_parallelism().map_or(1, usize::from);
        Self { count, load: File::open("/proc/loadavg").ok(), census: Mutex::default() }
    }

    pub(super) fn has_spare(&self) -> bool {
        let (now, mut census) = (Instant::now(), self.census.lock());
        let recent = census.filter(|(taken, _)| now - *taken < CENSUS_LIFE);
        // This thread is one of them, and so by now is its caller.
        let take = || (now, self.running().is_some_and(|running| running <= self.count));
        census.insert(recent.unwrap_or_else(take)).1
    }

    /// How many threads are on a processor or waiting for one: the 3 in `0.20 0.18 0.12 3/80 11206`.
    fn running(&self) -> Option<usize> {
        let mut line = [0; 128];
        let length = self.load.as_ref()?.read_at(&mut line, 0).ok()?;
        str::from_utf8(&line[..length]).ok()?.split([' ', '/']).nth(3)?.parse().ok()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn no_processor_is_spare_when_threads_are_queueing_or_cannot_be_counted() {
        let has_spare = |load: &str| {
            let mut file = tempfile::tempfile().unwrap();
            file.write_all(load.as_bytes()).unwrap();
            Processors { count: 8, load: Some(file), census: Mutex::default() }.has_spare()
        };
        assert!(has_spare("31.20 9.18 0.12 8/800 11206\n"));
        assert!(!has_spare("0.20 0.18 0.12 9/800 11206\n"));
        assert!(!has_spare(""));
    }
}
