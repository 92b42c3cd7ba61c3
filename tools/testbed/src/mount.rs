//! One mount, and its daemon.

use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, thread};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open, pidfd_send_signal};
use tempfile::TempDir;

use crate::{Job, Testbed, VOLUME, run_script, succeed, wait_until, without_tracing};

/// A mount of a testbed's volume. Dropping it kills its daemon, as a crash would.
pub struct Mount<'a> {
    testbed: &'a Testbed,
    /// Holds the mount point, the cache, the log and the pid file.
    home: PathBuf,
    path: PathBuf,
    pid: Pid,
    daemon: OwnedFd,
    /// Whether it has `--restart`.
    restarts: bool,
}

/// What is mounted, and what the mount may have in common with another.
#[derive(Clone, Copy)]
pub struct Placement<'a> {
    /// The volume.
    pub url: &'a str,
    /// Where it listens for other mounts.
    pub listen: &'a str,
    /// Its cache, relative to a directory of its own in the testbed's scratch directory.
    pub cache: &'a str,
}

impl Default for Placement<'_> {
    fn default() -> Self {
        Self { url: VOLUME, listen: "127.0.0.1:0", cache: "cache" }
    }
}

impl<'a> Mount<'a> {
    /// Mounts what the placement says, with flags or variables that `adjust` adds to `tarn mount`.
    pub fn start(
        testbed: &'a Testbed,
        Placement { url, listen, cache }: Placement<'_>,
        adjust: impl FnOnce(&mut Command) -> &mut Command,
    ) -> Self {
        let home = TempDir::with_prefix_in("mount-", testbed.scratch()).unwrap().keep();
        let path = home.join("tree");
        fs::create_dir(&path).unwrap();
        let mut command = testbed.tarn();
        command.current_dir(&home).args(["mount", url, "tree", "--listen", listen]);
        command.args(["--cache-dir", cache, "--log-file", "log", "--pid-file", "pid"]);
        succeed(adjust(&mut command));
        let pid = match fs::read_to_string(home.join("pid")).unwrap().trim().parse().unwrap() {
            1 => first_process_logging_to(&home.join("log")),
            pid => pid,
        };
        let pid = Pid::from_raw(pid).unwrap();
        let daemon = pidfd_open(pid, PidfdFlags::empty()).unwrap();
        let restarts = command.get_args().any(|argument| argument == "--restart");
        Self { testbed, home, path, pid, daemon, restarts }
    }

    /// Runs `tarn upgrade`, which must succeed.
    #[track_caller]
    pub fn upgrade(&mut self) {
        succeed(self.testbed.tarn().arg("upgrade").arg(&self.path));
        self.follow_pid_file();
    }

    /// For a mount with `--restart`.
    #[track_caller]
    pub fn kill_and_await_heir(&mut self) {
        self.signal(Signal::KILL);
        self.follow_pid_file();
    }

    /// Waits until that names another process, which is the daemon from then on.
    #[track_caller]
    pub fn follow_pid_file(&mut self) {
        let read = || fs::read_to_string(self.home.join("pid")).unwrap().trim().parse().unwrap();
        wait_until("the daemon has been replaced", || read() != self.pid.as_raw_pid());
        self.pid = Pid::from_raw(read()).unwrap();
        self.daemon = pidfd_open(self.pid, PidfdFlags::empty()).unwrap();
    }

    /// The daemon's sentinel, while both are alive.
    pub fn sentinel(&self) -> Option<Pid> {
        let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", self.pid)).ok()?;
        // Otherwise its id may be another process's by now.
        let is_alive =
            poll(&mut [PollFd::new(&self.daemon, PollFlags::IN)], Some(&Default::default()))
                == Ok(0);
        Pid::from_raw(children.trim().parse().ok()?).filter(|_| is_alive)
    }

    /// The mount point.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A path inside the mount.
    pub fn join(&self, path: impl AsRef<Path>) -> PathBuf {
        self.path.join(path)
    }

    /// The daemon's process id.
    pub fn pid(&self) -> Pid {
        self.pid
    }

    /// What the daemon has logged.
    pub fn log(&self) -> String {
        fs::read_to_string(self.home.join("log")).unwrap_or_default()
    }

    /// Signals the daemon, which must be alive. After `STOP` it answers nothing more.
    pub fn signal(&self, signal: Signal) {
        pidfd_send_signal(&self.daemon, signal).unwrap();
        // The other threads run on until the one that was given the signal gets a processor.
        while signal == Signal::STOP && !self.has_stopped_thread() {
            thread::yield_now();
        }
    }

    fn has_stopped_thread(&self) -> bool {
        let threads = fs::read_dir(format!("/proc/{}/task", self.pid)).unwrap().flatten();
        let mut states = threads.filter_map(|it| fs::read_to_string(it.path().join("status")).ok());
        states.any(|status| status.contains("\nState:\tT"))
    }

    /// The most memory that the daemon has had resident, or `None` if it has died.
    pub fn peak_memory_bytes(&self) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).ok()?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        Some(peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10)
    }

    /// Kills the daemon if it is alive, which fails every call that is waiting for it.
    pub fn kill(&self) {
        let _ = pidfd_send_signal(&self.daemon, Signal::KILL);
    }

    /// Returns once the daemon is gone.
    pub fn wait_for_exit(&self) {
        poll(&mut [PollFd::new(&self.daemon, PollFlags::IN)], None).unwrap();
    }

    /// Kills the daemon, and clears its mount away.
    pub fn crash(self) {
        self.signal(Signal::KILL);
        self.wait_for_exit();
    }

    /// Runs a bash script here. It must succeed, and its output is returned.
    #[track_caller]
    pub fn run(&self, script: &str) -> String {
        run_script(&self.path, script)
    }

    /// Starts a bash script here.
    pub fn spawn(&self, script: &str) -> Job {
        Job::start(&self.path, script)
    }

    /// Runs `tarn umount`, which must succeed.
    pub fn unmount(self) {
        succeed(self.testbed.tarn().arg("umount").arg(&self.path));
    }
}

impl Drop for Mount<'_> {
    fn drop(&mut self) {
        if self.restarts {
            self.sentinel().map(|sentinel| kill_process(sentinel, Signal::KILL));
        }
        self.kill();
        // It clears away a dead mount, and fails harmlessly if there is none.
        let _ = self.testbed.tarn().arg("umount").arg(&self.path).output();
        if thread::panicking() {
            eprintln!("The log of {}:\n{}", self.path.display(), self.log());
        }
    }
}

/// Our id for a daemon that knows itself as process 1.
fn first_process_logging_to(log: &Path) -> i32 {
    let names = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.file_name());
    let mut pids = names.filter_map(|name| name.to_str()?.parse().ok());
    pids.find(|pid| fs::read_link(format!("/proc/{pid}/fd/2")).is_ok_and(|it| it == log)).unwrap()
}

impl Testbed {
    /// Mounts [`VOLUME`] with an empty cache.
    pub fn mount(&self) -> Mount<'_> {
        self.mount_with(|command| command)
    }

    /// Several mounts. On a volume that had none, the first is the steward.
    pub fn mounts<const N: usize>(&self) -> [Mount<'_>; N] {
        std::array::from_fn(|_| self.mount())
    }

    /// Several mounts, none of which may trace its callers. See [`without_tracing`].
    pub fn mounts_without_tracing<const N: usize>(&self) -> [Mount<'_>; N] {
        std::array::from_fn(|_| self.mount_with(without_tracing))
    }

    /// Unmounts `mounts`, checks the store with `tarn fsck --data`, and mounts afresh, so that
    /// whatever is read next can only have come from the store.
    #[track_caller]
    pub fn start_cold<'a>(&self, mounts: impl IntoIterator<Item = Mount<'a>>) -> Mount<'_> {
        mounts.into_iter().for_each(Mount::unmount);
        self.fsck();
        self.mount()
    }

    /// Like [`Self::mount`], with flags or variables that `adjust` adds to `tarn mount`.
    pub fn mount_with(&self, adjust: impl FnOnce(&mut Command) -> &mut Command) -> Mount<'_> {
        Mount::start(self, Placement { url: self.volume, ..Placement::default() }, adjust)
    }

    /// Like [`Self::mount`], for another volume, address or cache.
    pub fn mount_placed(&self, placement: Placement<'_>) -> Mount<'_> {
        Mount::start(self, placement, |command| command)
    }
}
