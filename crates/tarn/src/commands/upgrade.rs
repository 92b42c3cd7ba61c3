//! `tarn upgrade`

use std::path::{Path, PathBuf};

use serde_json::json;

use crate::control::{Daemon, Identity};
use crate::failure::Failure;
use crate::mount_point;
use crate::output::Format;
use crate::succession::{program_identity, this_program};

#[derive(clap::Args)]
#[command(after_help = "\
Open files, locks, mappings, watches and runs carry on. What has been written is first saved, as by a close.
Programs see a short pause. If the new daemon cannot start, the old one goes on. Only root or the mount's
owner may do this.

Examples:
  /opt/tarn-new/tarn upgrade /mnt/ws-42")]
pub(crate) struct Args {
    /// Where the volume is mounted
    dir: PathBuf,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(Args { dir, format }: Args) -> Result<(), Failure> {
    let pid = upgrade(&dir)
        .map_err(|failure| failure.during(format!("cannot upgrade {}", dir.display())))?;
    let text = format!("{} is now served by this build, as process {pid}.", dir.display());
    format.report(json!({ "directory": dir.to_string_lossy(), "pid": pid }), [text])
}

fn upgrade(dir: &Path) -> Result<u32, Failure> {
    let mount = mount_point::find(dir)?;
    Daemon::connect(&mount)?.upgrade(&this_program()?)?;
    // An heir that fails to start hangs up, and the socket goes only with the mount.
    let Identity { pid, program } = loop {
        if let Ok(identity) = Daemon::connect(&mount)?.identify() {
            break identity;
        }
    };
    if program != program_identity() {
        return Err(Failure::new(
            "the new daemon has failed to start, so the old build serves again",
        )
        .hint("The mount's log has the reason."));
    }
    Ok(pid)
}
