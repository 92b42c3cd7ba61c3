//! A worker's `tarn agent`, through which a platform starts its mounts.

use std::fs::{self, File};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use anyhow::Result;

use super::{Target, Testbed};
use crate::process::{Daemon, wait_until};

pub(crate) struct WorkersAgent {
    pub(super) socket: PathBuf,
    /// All its mounts share this.
    pub(super) cache: PathBuf,
    _process: Daemon,
}

impl Testbed {
    pub(crate) fn start_agent(&self, target: Target) -> Result<WorkersAgent> {
        let home = self.fresh_path("agent");
        fs::create_dir(&home)?;
        let (socket, mut command) = (home.join("socket"), self.command(target)?);
        command.args(["agent", "--socket"]).arg(&socket).stderr(File::create(home.join("log"))?);
        let _process = Daemon::spawn(&mut command)?;
        wait_until("the agent listens", || Ok(UnixStream::connect(&socket).is_ok()))?;
        Ok(WorkersAgent { socket, cache: home.join("cache"), _process })
    }
}
