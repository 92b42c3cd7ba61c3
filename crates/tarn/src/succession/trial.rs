//! Finding out that a new program could serve a mount, before its daemon gives anything up.

use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, io};

use rustix::fs::{MemfdFlags, memfd_create};
use tarn_format::Head;
use tarn_fuse::MountEntry;
use tokio::time::timeout;

use super::particulars::{ESTATE_FORMAT, Particulars};
use crate::failure::Failure;
use crate::runtime;
use crate::volume::Volume;

/// Has `tarn mount` do no more than reach the volume whose URL this holds.
const VARIABLE: &str = "TARN_TRIAL";
/// What a program that has passed prints, followed by its [`ESTATE_FORMAT`].
const PASSED: &str = "inherits";
/// What it prints next, unless it is of release 0.2.0, which does not know that a mount can stop.
const KEEPS_STOPS: &str = "keeps stops";
const PATIENCE: Duration = Duration::from_secs(25);

/// Runs `command`, which is the new program with the daemon's arguments. Its input is the `particulars` that an heir would get.
/// Returns whether it [keeps stops](KEEPS_STOPS).
pub(super) async fn run(
    mut command: Command,
    mount: &MountEntry,
    particulars: &[u8],
) -> Result<bool, Failure> {
    let input =
        File::from(memfd_create("particulars", MemfdFlags::CLOEXEC).map_err(io::Error::from)?);
    input.write_all_at(particulars, 0)?;
    command.stdin(input);
    command.env(VARIABLE, &mount.source).stdout(Stdio::piped()).stderr(Stdio::piped());
    let fails = |failure: Failure| failure.during("the new daemon does not start");
    let output =
        timeout(PATIENCE, tokio::process::Command::from(command).kill_on_drop(true).output());
    let output = output.await.map_err(io::Error::from).flatten().map_err(|it| fails(it.into()))?;
    let says = |line: &str| String::from_utf8_lossy(&output.stdout).lines().any(|it| it == line);
    if says(&format!("{PASSED} {ESTATE_FORMAT}")) {
        return Ok(says(KEEPS_STOPS));
    }
    Err(fails(match String::from_utf8_lossy(&output.stderr).trim() {
        "" if output.status.success() => Failure::new("it cannot carry on from this release"),
        "" => Failure::new(output.status),
        words => Failure::relayed(words),
    }))
}

async fn volume_of_heir() -> Result<Volume, Failure> {
    let mut input = Vec::new();
    io::stdin().read_to_end(&mut input)?;
    let volume = Particulars::inherit(&input)?.volume().await?;
    if volume.is_snapshot {
        // Its head has come without a request, so nothing else would show that this build reaches the store.
        tarn_volume::read_first(&volume.store.relative(volume.store.url()?)?, Head::KEY).await?;
    }
    Ok(volume)
}

/// The outcome, if this process has been started for a trial.
pub(crate) fn undergo_if_asked() -> Option<Result<(), Failure>> {
    env::var_os(VARIABLE)?;
    Some(runtime::on_few_cores(async {
        // That fails unless this build speaks the volume's level.
        let volume = volume_of_heir().await?;
        // The old daemon may have the only copy of a lost log.
        if !volume.head().await?.is_all_checkpointed() {
            volume.store.check_log().await?;
        }
        Ok(writeln!(io::stdout(), "{PASSED} {ESTATE_FORMAT}\n{KEEPS_STOPS}")?)
    }))
}
