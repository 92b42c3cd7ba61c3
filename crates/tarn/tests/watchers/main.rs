//! Other mounts' changes, as inotify reports them.

mod bystanders;
mod events;
mod load;
mod programs;

use std::fs::File;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use tarn_testbed::{Job, Mount};

const TARN: &str = env!("CARGO_BIN_EXE_tarn");
const CHANGES: &str = "create,delete,delete_self,move,move_self,modify,attrib,close_write";

/// `inotifywait`, on a mount whose volume has a directory called `marks`.
struct Inotifywait<'a> {
    job: Job,
    /// Where the changes are made.
    there: &'a Mount<'a>,
}

impl<'a> Inotifywait<'a> {
    fn start(here: &Mount<'_>, there: &'a Mount<'a>, arguments: &str) -> Self {
        let command = format!("inotifywait -m -e {CHANGES} --format '%e %w%f' marks {arguments}");
        let mut job = here.spawn(&format!("exec {command} 2>&1"));
        while job.line().expect("inotifywait has ended") != "Watches established." {}
        Self { job, there }
    }

    /// The events of all the changes so far, since this was last called.
    fn events(&mut self) -> Vec<String> {
        // No name is used twice, since a new watch may hear of an earlier one's marks being removed.
        static MARKS: AtomicU32 = AtomicU32::new(0);
        let mark = format!("marks/{}-{}", std::process::id(), MARKS.fetch_add(1, Relaxed));
        // The mark gets a batch of its own, so that its event comes last.
        sync(self.there);
        self.there.run(&format!("ln -s . {mark}"));
        sync(self.there);
        let lines = std::iter::repeat_with(|| self.job.line().expect("inotifywait has ended"));
        let events = lines.take_while(|line| !line.ends_with(&mark));
        events.filter(|line| !line.contains(" marks/")).map(|it| it.replace(" ./", " ")).collect()
    }

    /// Waits until the daemon has read the names, after which it reports every change exactly.
    fn settled(mut self) -> Self {
        self.events();
        self
    }

    #[track_caller]
    fn expect(&mut self, script: &str, expected: &[&str]) {
        self.there.run(script);
        let mut events = self.events();
        // A slow script's change can be split between two batches.
        let mut seen = std::collections::HashSet::new();
        events.retain(|event| seen.insert(event.clone()));
        assert_eq!(events, expected, "after `{script}`");
    }
}

/// Makes all of a mount's changes durable.
fn sync(mount: &Mount<'_>) {
    File::open(mount.path()).unwrap().sync_all().unwrap();
}
