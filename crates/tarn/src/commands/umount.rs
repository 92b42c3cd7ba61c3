//! `tarn umount`

use std::path::{Path, PathBuf};

use serde_json::json;
use tarn_api::Agent;
use tarn_fuse::Unmount;

use crate::control::Daemon;
use crate::failure::Failure;
use crate::output::Format;
use crate::{mount_point, unmounting};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tarn umount /mnt/ws-42")]
pub(crate) struct Args {
    /// Where the volume is mounted
    dir: PathBuf,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(Args { dir, format }: Args) -> Result<(), Failure> {
    let had_died = match Agent::from_env() {
        Some(agent) => {
            agent.unmount(mount_point::for_agent(&dir)?).map_err(Failure)?.daemon_had_died
        }
        None => {
            let daemon = detach(&dir).map_err(|failure| failure.during("cannot unmount"))?;
            daemon.map(Daemon::wait_for_exit).transpose()?.is_none()
        }
    };
    let text = had_died
        .then(|| format!("The daemon had died. Removed what it left at {}.", dir.display()));
    format.confirm(json!({ "directory": dir.to_string_lossy(), "daemon_had_died": had_died }), text)
}

fn detach(directory: &Path) -> Result<Option<Daemon>, Failure> {
    let (entry, lock) = mount_point::seize(directory)?;
    let remove_it = format!("`umount {}` removes only that.", directory.display());
    // Whoever may write a volume's root can mount something of their own on it.
    if entry.beneath()?.is_some_and(|hidden| hidden.owner != entry.owner) {
        let (user, directory) = (entry.owner, directory.display());
        let message = format!("user {user} has put another mount over the one at {directory}");
        return Err(Failure::new(message).hint(remove_it));
    }
    if mount_point::is_dead(&entry) {
        entry.unmount(Unmount::Abort).map_err(|error| Failure::at(directory, error))?;
        return Ok(None);
    }
    let daemon = Daemon::connect(&entry);
    // Programs may be using the daemon's own mount, however idle this one is.
    if entry.is_bind_mount(daemon.as_ref().ok().and_then(Daemon::pid))? {
        return Err(Failure::new(format!("{} is a bind mount", directory.display()))
            .hint(remove_it)
            .hint("To stop the daemon, name the directory that it was started on."));
    }
    let (daemon, to_ask) = (daemon?.watch_for_exit()?, Daemon::connect(&entry)?);
    let mut been_silent = false;
    let is_used = |entry: &_| mount_point::is_used_anywhere(entry, &mut been_silent);
    unmounting::unmount_when_idle(&entry, lock, is_used)?;
    // In another mount namespace, that may have been only a copy or a bind mount.
    to_ask.vacate(&entry.directory)?;
    Ok(Some(daemon))
}
