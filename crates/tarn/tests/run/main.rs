//! `tarn run`, as its users meet it.

mod descriptors;
mod faults;
mod git;
mod processes;
mod pty;
mod terminal;
mod users;

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use tarn_testbed::{Job, Mount, Testbed};

const TARN: &str = env!("CARGO_BIN_EXE_tarn");

/// A testbed whose scripts find `tarn` in their path, and its scratch directory in `$local`.
struct Rig {
    testbed: Testbed,
}

impl Rig {
    fn new() -> Self {
        let testbed = Testbed::with_volume(TARN);
        let tarn = testbed.scratch().join("tarn");
        fs::hard_link(TARN, &tarn).or_else(|_| fs::copy(TARN, &tarn).map(drop)).unwrap();
        fs::set_permissions(testbed.scratch(), Permissions::from_mode(0o755)).unwrap();
        Self { testbed }
    }

    /// `await NAME` waits for a local file. Other filesystems are not gated, so a test can see into a run by them.
    fn preamble(&self) -> String {
        let scratch = self.testbed.scratch().display();
        format!(
            "export local={scratch} PATH={scratch}:$PATH
             await() {{ until [ -e $local/$1 ] || [ ! -d $local ]; do sleep 0.01; done; }}; export -f await"
        )
    }

    /// Returns what the script printed, on either stream.
    #[track_caller]
    fn run(&self, mount: &Mount<'_>, script: &str) -> String {
        mount.run(&format!("{}; exec 2>&1\n{script}", self.preamble()))
    }

    fn spawn(&self, mount: &Mount<'_>, script: &str) -> Job {
        mount.spawn(&format!("{}\n{script}", self.preamble()))
    }

    /// A run of `script`.
    fn command(&self, mount: &Mount<'_>, script: &str) -> Command {
        let mut command = self.testbed.tarn();
        command.current_dir(mount.path()).args(["run", ".", "--", "bash", "-c"]);
        command.arg(format!("{}\n{script}", self.preamble()));
        // The tests may be run from a terminal, which the run would take for its own.
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        command
    }

    fn local(&self, name: &str) -> PathBuf {
        self.testbed.scratch().join(name)
    }

    fn touch(&self, name: &str) {
        fs::write(self.local(name), "").unwrap();
    }

    /// Waits for a local file to hold a whole line.
    #[track_caller]
    fn line_in(&self, name: &str) -> String {
        let read = || fs::read_to_string(self.local(name)).unwrap_or_default();
        tarn_testbed::wait_until(name, || read().ends_with('\n'));
        read().trim_end().to_owned()
    }
}

/// The letter of a process's state, with `Z` also for one that has gone.
fn state_of(pid: &str) -> char {
    match fs::read_to_string(format!("/proc/{}/stat", pid.parse::<u32>().unwrap())) {
        Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)) => 'Z',
        stat => stat.unwrap().rsplit_once(") ").unwrap().1.chars().next().unwrap(),
    }
}
