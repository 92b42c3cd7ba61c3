//! `tarn catch-up`

use std::path::PathBuf;

use tarn_api::Kind;
use tarn_fuse::{catch_up, count_losses};

use crate::failure::Failure;
use crate::mount_point::{not_in_a_mount, open_directory};

#[derive(clap::Args)]
#[command(after_help = "\
When it returns, every change that had returned on any mount before it began is in the queue of each inotify
watch here that it concerns. Run it before you ask a build server that trusts its watches, such as Bazel with
--watchfs or Watchman, about a change from another machine. Any user may run it, in a run or a container too.

Examples:
  tarn catch-up /workspace && bazel build //...")]
pub(crate) struct Args {
    /// Any directory in the mount that is watched
    #[arg(default_value = ".")]
    dir: PathBuf,
}

pub(crate) fn run(Args { dir }: Args) -> Result<(), Failure> {
    let directory = open_directory(&dir)?;
    let failure = |error: std::io::Error| match error.raw_os_error() {
        Some(libc::ENOTTY) if count_losses(&directory).is_ok() => {
            Failure::new("the mount's daemon is of an earlier release")
                .hint("Run `tarn upgrade` for it.")
        }
        Some(libc::EPROTONOSUPPORT) => {
            Failure::new("another mount of the volume is of an earlier release")
                .hint("`tarn level URL` shows which. Run `tarn upgrade` for it.")
        }
        Some(libc::ENOTTY | libc::EINVAL | libc::ENOSYS) => not_in_a_mount(&dir),
        Some(libc::EROFS) => Failure::new("a read-only mount raises no events for other mounts")
            .hint("Use `tarn watch`, or mount it for writing."),
        Some(libc::EIO) => {
            Failure::of(Kind::Unreachable, "the store or another mount has not answered in time")
                .hint("`tarn status DIR` shows which. Try again once it is back.")
        }
        _ => Failure::at(&dir, error),
    };
    catch_up(&directory).map_err(|error| failure(error).during("cannot catch up"))
}
