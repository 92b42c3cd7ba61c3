//! One mount's part in the run: having its operations made, and meeting its event.

use std::fs::File;
use std::ops::Range;
use std::process::Command;
use std::thread;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::generator::{Orders, Remote};
use super::history::History;
use super::threads::Threads;
use super::{Event, Options};
use crate::process::{Daemon, output};
use crate::testbed::{Mount, Target, Testbed, Volume};
use crate::timeline::Timeline;

pub(super) struct Worker<'a> {
    testbed: &'a Testbed,
    options: &'a Options,
    volume: &'a Volume,
    index: usize,
    mount: Mutex<Option<Mount>>,
    /// In a run, and under `--direct`, another process makes its operations.
    remote: Mutex<Option<Remote>>,
    /// Under `--direct`, that process is all the mount that there is.
    direct: Mutex<Option<Daemon>>,
}

impl<'a> Worker<'a> {
    pub(super) fn attach(
        testbed: &'a Testbed,
        options: &'a Options,
        volume: &'a Volume,
        index: usize,
    ) -> Result<Self> {
        let (mount, remote, direct) = Default::default();
        let worker = Self { testbed, options, volume, index, mount, remote, direct };
        if options.event_of(index) != Some(Event::Join) {
            worker.join()?;
        }
        Ok(worker)
    }

    fn join(&self) -> Result<()> {
        let Self { testbed, volume, .. } = self;
        if self.options.direct {
            let log = File::options().create(true).append(true).open(testbed.tarn_log())?;
            let remote = Remote::start(testbed.join_directly("generator", volume)?.stderr(log))?;
            *self.direct.lock() = Some(Daemon::adopt(remote.pid())?);
            *self.remote.lock() = Some(remote);
            return Ok(());
        }
        let mount = testbed.mount_worker(volume, self.index)?;
        if volume.target.is_gated() {
            let mut run = testbed.this_program(Target::Run, &mount.root)?;
            let remote = Remote::start(run.args(["generator", "--root"]).arg(&mount.root))?;
            *self.remote.lock() = Some(remote);
        }
        *self.mount.lock() = Some(mount);
        Ok(())
    }

    pub(super) fn work(&self, timeline: Timeline, load: f64) -> Result<History> {
        let (event, event_time) = (self.options.event_of(self.index), self.options.event_time());
        let mut active = 0.0..f64::MAX;
        match event {
            Some(Event::Join) => {
                timeline.sleep_until(event_time);
                self.join()?;
                active.start = timeline.now();
            }
            Some(Event::Kill | Event::Leave) => active.end = event_time,
            Some(Event::Pause | Event::Cut | Event::Throttle) | None => {}
        }
        let (cpu_before, threads_before) = (self.cpu_seconds(), self.threads());
        let mut history = thread::scope(|scope| {
            let harm = scope.spawn(|| self.suffer(timeline, event));
            let history = self.follow_schedule(timeline, load, active);
            harm.join().expect("a thread panicked").and(history)
        })?;
        history.cpu_seconds = self.cpu_seconds().zip(cpu_before).map(|(now, before)| now - before);
        history.threads = self.threads().busiest_since(&threads_before);
        if event == Some(Event::Leave) {
            self.detach()?;
        }
        Ok(history)
    }

    pub(super) fn detach(&self) -> Result<()> {
        let finished = self.remote.lock().take().map_or(Ok(()), Remote::finish);
        *self.direct.lock() = None;
        let is_killed = self.options.event_of(self.index) == Some(Event::Kill);
        let mount = self.mount.lock().take().filter(|_| !is_killed);
        let outcome = finished.and(mount.map_or(Ok(()), Mount::unmount));
        if self.options.is_victim(self.index) { Ok(()) } else { outcome }
    }

    fn follow_schedule(
        &self,
        timeline: Timeline,
        load: f64,
        active: Range<f64>,
    ) -> Result<History> {
        let (options, seed) = (self.options.clone(), self.testbed.workspace.seed);
        let orders = Orders { options, worker: self.index, load, seed, timeline, active };
        if let Some(remote) = &mut *self.remote.lock() {
            return remote.follow(&orders);
        }
        let root = self.mount.lock().as_ref().context("not mounted")?.root.clone();
        orders.follow_on_mount(root)
    }

    fn suffer(&self, timeline: Timeline, event: Option<Event>) -> Result<()> {
        let Options { pause, cut_with, mend_with, .. } = self.options;
        let start = self.options.event_time();
        let signal = |moment, signal| {
            timeline.sleep_until(moment);
            self.with_daemon(|it| it.signal(signal))
                .context("this target has no process to signal")?
        };
        match event {
            Some(Event::Kill) => signal(start, Signal::KILL),
            Some(Event::Pause) => {
                signal(start, Signal::STOP).and(signal(start + pause, Signal::CONT))
            }
            Some(Event::Cut) => {
                // One shell, started early: a new process closes its copies of our open files,
                // which waits for as long as the mount is cut off.
                let script = r#"sleep "$1" && sh -c "$2" && sleep "$3" && sh -c "$4""#;
                let mut shell = Command::new("sh");
                shell.args(["-c", script, "cut"]);
                shell.arg((start - timeline.now()).max(0.0).to_string()).args(cut_with);
                output(shell.arg(pause.to_string()).args(mend_with)).map(drop)
            }
            Some(Event::Throttle) => {
                let store = &self.testbed.store;
                let usual = store.settings().context("only a `tarn store` can be limited")?;
                let limits = |writes: &Value, reads: &Value| json!({ "writes_per_second": writes, "reads_per_second": reads });
                timeline.sleep_until(start);
                store.change(&limits(&json!(10), &json!(20)))?;
                timeline.sleep_until(start + pause);
                store.change(&limits(&usual["writes_per_second"], &usual["reads_per_second"]))
            }
            Some(Event::Leave | Event::Join) | None => Ok(()),
        }
    }

    fn cpu_seconds(&self) -> Option<f64> {
        self.with_daemon(Daemon::cpu_seconds)?.ok()
    }

    fn threads(&self) -> Threads {
        self.with_daemon(|daemon| Threads::of(daemon.pid())).unwrap_or_default()
    }

    fn with_daemon<T>(&self, act: impl FnOnce(&Daemon) -> T) -> Option<T> {
        let (mount, direct) = (self.mount.lock(), self.direct.lock());
        mount.as_ref().and_then(|mount| mount.daemon.as_ref()).or(direct.as_ref()).map(act)
    }
}
