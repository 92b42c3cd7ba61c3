//! `tarn batch`

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{self, Command};

use tarn_fuse::{Batch, count_losses};

use crate::failure::Failure;
use crate::foreground;
use crate::mount_point::{not_in_a_mount, open_directory};

/// These follow `env` and `timeout`, so that a script can tell them from the command's own.
const OWN_FAILURE: i32 = 125;
const CANNOT_RUN: i32 = 126;
const NOT_FOUND: i32 = 127;

#[derive(clap::Args)]
#[command(after_help = "\
What the command and its descendants close in that mount is seen on every mount at once, but those
closes do not wait for the store. Once the command has ended and all that it wrote is durable, this
exits with the command's status. If anything may have been lost, it exits with 125.

Examples:
  tarn batch . -- npm ci
  tarn batch /mnt/ws-42 -- git clone https://github.com/django/django /mnt/ws-42/django")]
// In a batch, `git clone` of Django took 4.64 s and not 247 (`docs/benchmarks.md`). No command is
// in one by default, because its files are then durable only once it has succeeded. Use one for
// installs and clones, which can be run again. See `journal/batches.md`.
pub(crate) struct Args {
    /// Any directory in the mount that the command writes to
    dir: PathBuf,
    /// The command, and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

pub(crate) fn run(Args { dir, command: words }: Args) -> ! {
    let batch = begin(&dir).unwrap_or_else(|failure| exit(OWN_FAILURE, failure));
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]);
    if let Some(join) = batch.as_ref().ok().map(Batch::joiner) {
        let join = move || {
            join();
            Ok(())
        };
        // SAFETY: joining makes one system call.
        unsafe { command.pre_exec(join) };
    }
    let status = foreground::run(command).unwrap_or_else(|error| {
        let code = if error.kind() == ErrorKind::NotFound { NOT_FOUND } else { CANNOT_RUN };
        exit(code, Failure::at(Path::new(&words[0]), error).during("cannot run the command"))
    });
    let saved = match batch {
        Ok(batch) => batch.end(),
        Err(unbatched) => unbatched.end(),
    };
    if let Err(error) = saved {
        let failure = Failure::at(&dir, error).during("some of what the command wrote may be lost");
        exit(
            OWN_FAILURE,
            failure.hint("Mount the volume again if need be, and repeat the command."),
        );
    }
    foreground::exit_like(status)
}

/// A directory in a mount that cannot run a batch. The command is then only slower.
struct Unbatched {
    directory: File,
    losses_before: u64,
}

impl Unbatched {
    /// The daemon cannot tell the command's writes from the rest, so the loss of anybody's fails it.
    fn end(self) -> io::Result<()> {
        // Each close was durable, but a rename, a removal or an unmapping after the last one need not be yet.
        self.directory.sync_all()?;
        match count_losses(&self.directory)? == self.losses_before {
            true => Ok(()),
            false => Err(io::Error::from_raw_os_error(libc::EIO)),
        }
    }
}

fn begin(path: &Path) -> Result<Result<Batch, Unbatched>, Failure> {
    let cannot_begin = |failure: Failure| failure.during("cannot begin a batch");
    let directory = open_directory(path).map_err(cannot_begin)?;
    let error: io::Error = match Batch::begin(directory.try_clone()?) {
        Ok(batch) => return Ok(Ok(batch)),
        Err(error) => error,
    };
    let reason = match error.raw_os_error() {
        Some(libc::ESRCH) => "the mount's daemon cannot read this process's limits",
        Some(libc::EAGAIN) => "the mount has too many batches",
        Some(libc::EPERM) => {
            let failure = Failure::new("programs outside the daemon's pid namespace may only read");
            let remedy =
                "Run the daemon with hostPID or --pid=host, or in a shared process namespace.";
            return Err(cannot_begin(failure.hint(remedy)));
        }
        Some(libc::ENOTTY) => return Err(cannot_begin(not_in_a_mount(path))),
        _ => return Err(cannot_begin(Failure::at(path, error))),
    };
    eprintln!("Warning: every close will wait for the store, because {reason}.");
    let losses_before =
        count_losses(&directory).map_err(|it| cannot_begin(Failure::at(path, it)))?;
    Ok(Err(Unbatched { losses_before, directory }))
}

fn exit(code: i32, failure: Failure) -> ! {
    eprintln!("{failure}");
    process::exit(code)
}
