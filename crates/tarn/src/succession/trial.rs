//! Finding out that a new program could serve a mount, before its daemon gives anything up.

use std::io::Write;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, io};

use tarn_fuse::MountEntry;
use tokio::time::timeout;

use crate::failure::Failure;
use crate::runtime;
use crate::volume::Volume;

/// Has `tarn mount` do no more than reach the volume whose URL this holds.
const VARIABLE: &str = "TARN_TRIAL";
/// What a program that has passed prints. The number is of the estate, and rises if a build cannot read its predecessors'.
const PASSED: &str = "inherits 1";
const PATIENCE: Duration = Duration::from_secs(25);

/// Runs `command`, which is the new program with the daemon's arguments.
pub(super) async fn run(mut command: Command, mount: &MountEntry) -> Result<(), Failure> {
    command.env(VARIABLE, &mount.source).stdout(Stdio::piped()).stderr(Stdio::piped());
    let fails = |failure: Failure| failure.during("the new daemon does not start");
    let output =
        timeout(PATIENCE, tokio::process::Command::from(command).kill_on_drop(true).output());
    let output = output.await.map_err(io::Error::from).flatten().map_err(|it| fails(it.into()))?;
    if output.stdout.split(|byte| *byte == b'\n').any(|line| line == PASSED.as_bytes()) {
        return Ok(());
    }
    Err(fails(match String::from_utf8_lossy(&output.stderr).trim() {
        "" if output.status.success() => Failure::new("it cannot carry on from this release"),
        "" => Failure::new(output.status),
        words => Failure::relayed(words),
    }))
}

/// The outcome, if this process has been started for a trial.
pub(crate) fn undergo_if_asked() -> Option<Result<(), Failure>> {
    let url = env::var(VARIABLE).ok()?;
    Some(runtime::on_few_cores(async {
        // That fails unless this build speaks the volume's level.
        Volume::again(&url).await?.head().await?;
        Ok(writeln!(io::stdout(), "{PASSED}")?)
    }))
}
