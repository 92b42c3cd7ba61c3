//! Going into the background: the command runs itself again, and hears back through a pipe.

use std::env;
use std::io::{self, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use tarn_cloud::KEY_VARIABLE;
use tarn_volume::guarded_path;

use crate::failure::Failure;
use crate::keys;

/// The hidden flag that tells the second process what it is.
pub(crate) const FLAG: &str = "as-daemon";
const READY: &str = "ready";

/// Starts the daemon, and returns once it is ready or has failed and exited.
pub(crate) fn start(log_file: Option<&Path>) -> Result<(), Failure> {
    let log_path = log_file.map_or_else(default_log_file, Path::to_owned);
    let log = guarded_path::open_to_append(&log_path).map_err(|error| {
        Failure::at(&log_path, error).during("cannot log").hint("Choose another --log-file.")
    })?;
    let (keys, mut to_daemon) = io::pipe()?;
    to_daemon.write_all(keys::as_text()?.unwrap_or_default().as_bytes())?;
    drop(to_daemon);
    withhold_descriptors();
    let mut arguments = env::args_os();
    let mut daemon = Command::new(env::current_exe()?)
        .arg0(arguments.next().unwrap_or_default())
        .args(arguments.next())
        .arg(format!("--{FLAG}"))
        .args(arguments)
        .env_remove(KEY_VARIABLE)
        .stdin(keys)
        .stdout(Stdio::piped())
        .stderr(log)
        .spawn()?;
    let mut report = String::new();
    daemon.stdout.take().expect("it was piped").read_to_string(&mut report)?;
    if report == READY {
        return Ok(());
    }
    let status = daemon.wait()?;
    Err(match &*report {
        "" => Failure::new(format!("the daemon ended as it started ({status})"))
            .hint(format!("See {}.", log_path.display())),
        failure => Failure::relayed(failure),
    })
}

/// Tells of a failure from before any command has begun.
pub(crate) fn report_unstarted(failure: &Failure) {
    let is_daemon = env::args_os().any(|argument| argument == *format!("--{FLAG}"));
    Parent::new(is_daemon).report_failure(failure);
    eprintln!("{failure}");
}

/// The command that started this process, if it is waiting for a report.
pub(crate) struct Parent {
    is_waiting: bool,
}

impl Parent {
    pub(crate) fn new(is_daemon: bool) -> Self {
        Self { is_waiting: is_daemon }
    }

    /// It has read them already, and perhaps from a pipe or a person.
    pub(crate) fn adopt_keys(&self) -> Result<(), Failure> {
        if self.is_waiting { keys::adopt_text(io::read_to_string(io::stdin())?) } else { Ok(()) }
    }

    pub(crate) fn report_ready(&mut self) {
        if self.is_waiting {
            // Away from the terminal and its signals, but no sooner: an automounter knows its own
            // by their process group, and makes anybody else wait for this very mount.
            let _ = rustix::process::setsid();
        }
        self.report(READY);
    }

    pub(crate) fn report_failure(&mut self, failure: &Failure) {
        self.report(&failure.relay());
    }

    fn report(&mut self, report: &str) {
        if std::mem::take(&mut self.is_waiting) {
            // If the parent has been killed, there is nobody to tell.
            let mut pipe = io::stdout();
            let _ = pipe.write_all(report.as_bytes()).and_then(|()| pipe.flush());
            let _ = rustix::stdio::dup2_stdout(io::stderr());
        }
    }
}

/// A daemon that inherited a caller's lock, pipe or open file would hold it until it exits.
fn withhold_descriptors() {
    // SAFETY: it only sets a flag on descriptors. Before Linux 5.11 it fails, and does nothing.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
}

fn default_log_file() -> PathBuf {
    match env::home_dir() {
        Some(home) if !rustix::process::geteuid().is_root() => home.join(".local/state/tarn.log"),
        _ => "/var/log/tarn.log".into(),
    }
}
