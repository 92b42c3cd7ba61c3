//! What `tarn batch` and `tarn run` share: each stands in for a command whose closes do not wait.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{self, Command};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rustix::process::{getpid, set_child_subreaper};
use tarn_fuse::count_losses;
use tarn_gate::foreground;

use crate::failure::Failure;
use crate::mount_point::{not_in_a_mount, open_directory};

/// These follow `env` and `timeout`, so that a script can tell them from the command's own.
const OWN_FAILURE: i32 = 125;
const CANNOT_RUN: i32 = 126;
const NOT_FOUND: i32 = 127;

/// The action for `SIGPIPE` that this program inherited. Rust changes it before `main`, and again for each child.
static ON_BROKEN_PIPE: AtomicUsize = AtomicUsize::new(libc::SIG_DFL);

#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = {
    extern "C" fn note_inherited_action() {
        // SAFETY: it ignores the signal, as Rust is about to.
        ON_BROKEN_PIPE.store(unsafe { libc::signal(libc::SIGPIPE, libc::SIG_IGN) }, Relaxed);
    }
    note_inherited_action
};

pub(crate) struct Wrapper {
    /// "batch", "run" or "preload".
    kind: &'static str,
    pub(crate) path: PathBuf,
    pub(crate) directory: File,
    words: Vec<OsString>,
}

impl Wrapper {
    pub(crate) fn new(kind: &'static str, path: PathBuf, words: Vec<OsString>) -> Self {
        let directory = open_directory(&path).unwrap_or_else(|failure| refuse(kind, failure));
        Self { kind, path, directory, words }
    }

    pub(crate) fn command(&self) -> Command {
        let mut command = Command::new(&self.words[0]);
        command.args(&self.words[1..]);
        let restore = || {
            // SAFETY: an inherited action runs no code.
            unsafe { libc::signal(libc::SIGPIPE, ON_BROKEN_PIPE.load(Relaxed)) };
            Ok(())
        };
        // SAFETY: it makes one system call.
        unsafe { command.pre_exec(restore) };
        command
    }

    /// Asks the mount to defer closes. An error is the reason why it cannot, which only makes the command slower.
    pub(crate) fn begin<T>(&self, ask: fn(File) -> io::Result<T>) -> Result<T, &'static str> {
        self.directory.try_clone().and_then(ask).map_err(|error| match error.raw_os_error() {
            Some(libc::ESRCH) => "the mount's daemon cannot find this process in /proc",
            Some(libc::EAGAIN) => "the mount has too many batches",
            Some(libc::EPERM) => self.refuse(
                Failure::new("programs outside the daemon's pid namespace may only read").hint(
                    "Run the daemon with hostPID or --pid=host, or in a shared process namespace.",
                ),
            ),
            Some(libc::ENOTTY) => self.refuse(not_in_a_mount(&self.path)),
            _ => self.refuse(Failure::at(&self.path, error)),
        })
    }

    /// Exits as the command does, provided that `save` then succeeds.
    pub(crate) fn run_ungated(&self, command: Command, save: impl FnOnce() -> io::Result<()>) -> ! {
        // The daemon knows the command's descendants by their ancestors, so orphans must stay below this process.
        set_child_subreaper(Some(getpid())).unwrap_or_else(|error| self.cannot_run(error.into()));
        let status = foreground::run(command).unwrap_or_else(|error| self.cannot_run(error));
        if let Err(error) = save() {
            let failure =
                Failure::at(&self.path, error).during("some of what the command wrote may be lost");
            fail(failure.hint("Mount the volume again if need be, and repeat the command."));
        }
        foreground::exit_like(status)
    }

    pub(crate) fn run_with_durable_closes(&self, command: Command, reason: &str) -> ! {
        eprintln!("Warning: every close will wait for the store, because {reason}.");
        let losses_before = count_losses(&self.directory)
            .unwrap_or_else(|error| self.refuse(Failure::at(&self.path, error)));
        self.run_ungated(command, || {
            // Each close was durable, but a rename, a removal or an unmapping after the last one need not be yet.
            self.directory.sync_all()?;
            // The daemon cannot tell the command's writes from the rest, so the loss of anybody's fails it.
            match count_losses(&self.directory)? == losses_before {
                true => Ok(()),
                false => Err(io::Error::from_raw_os_error(libc::EIO)),
            }
        })
    }

    pub(crate) fn cannot_run(&self, error: io::Error) -> ! {
        let code = if error.kind() == ErrorKind::NotFound { NOT_FOUND } else { CANNOT_RUN };
        exit(code, Failure::at(Path::new(&self.words[0]), error).during("cannot run the command"))
    }

    pub(crate) fn refuse(&self, failure: Failure) -> ! {
        refuse(self.kind, failure)
    }
}

pub(crate) fn join_before_exec(command: &mut Command, join: impl Fn() + Send + Sync + 'static) {
    let join = move || {
        join();
        Ok(())
    };
    // SAFETY: joining makes one system call.
    unsafe { command.pre_exec(join) };
}

pub(crate) fn fail(failure: Failure) -> ! {
    exit(OWN_FAILURE, failure)
}

fn refuse(kind: &str, failure: Failure) -> ! {
    fail(failure.during(format_args!("cannot begin a {kind}")))
}

fn exit(code: i32, failure: Failure) -> ! {
    // The status matters more than the message, whose reader may have gone.
    _ = writeln!(io::stderr(), "{failure}");
    process::exit(code)
}
