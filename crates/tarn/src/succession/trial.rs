//! Finding out that a new program could serve a mount, before its daemon gives anything up.

use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, io};

use rustix::fs::{MemfdFlags, memfd_create};
use tarn_format::{Head, tagged};
use tarn_fuse::MountEntry;
use tokio::time::timeout;

use super::particulars::Particulars;
use crate::failure::Failure;
use crate::runtime;
use crate::volume::Volume;

/// Has `tarn mount` do no more than reach the volume whose URL this holds.
const VARIABLE: &str = "TARN_TRIAL";
/// What a program that has passed prints. The number is of the estate, and rises if a build cannot read its predecessors'.
const PASSED: &str = "inherits 1";
/// What it prints too if it can serve a mount with [`Particulars::splits_truncating_opens`].
const JOINS_OPENS: &str = "joins truncating opens";
const PATIENCE: Duration = Duration::from_secs(25);

/// Runs `command`, which is the new program with the daemon's arguments. Its input is the `particulars` that an heir would get.
pub(super) async fn run(
    mut command: Command,
    mount: &MountEntry,
    particulars: &[u8],
) -> Result<(), Failure> {
    let input =
        File::from(memfd_create("particulars", MemfdFlags::CLOEXEC).map_err(io::Error::from)?);
    input.write_all_at(particulars, 0)?;
    command.stdin(input);
    command.env(VARIABLE, &mount.source).stdout(Stdio::piped()).stderr(Stdio::piped());
    let fails = |failure: Failure| failure.during("the new daemon does not start");
    let output =
        timeout(PATIENCE, tokio::process::Command::from(command).kill_on_drop(true).output());
    let output = output.await.map_err(io::Error::from).flatten().map_err(|it| fails(it.into()))?;
    let says =
        |words: &str| output.stdout.split(|it| *it == b'\n').any(|it| it == words.as_bytes());
    let splits_opens = tagged::decode::<Particulars>(particulars)
        .is_some_and(|it| it.splits_truncating_opens == Some(true));
    if says(PASSED) && (says(JOINS_OPENS) || !splits_opens) {
        return Ok(());
    }
    Err(fails(match String::from_utf8_lossy(&output.stderr).trim() {
        "" if output.status.success() => Failure::new("it cannot carry on from this release"),
        "" => Failure::new(output.status),
        words => Failure::relayed(words),
    }))
}

async fn volume_of_heir(url: &str) -> Result<Volume, Failure> {
    let mut input = Vec::new();
    io::stdin().read_to_end(&mut input)?;
    // A daemon of the last release gives only the URL.
    let Some(particulars) = tagged::decode::<Particulars>(&input) else {
        return Volume::again(url).await;
    };
    let volume = particulars.volume().await?;
    if volume.is_snapshot {
        // Its head has come without a request, so nothing else would show that this build reaches the store.
        tarn_volume::read_first(&volume.store.relative(volume.store.url()?)?, Head::KEY).await?;
    }
    Ok(volume)
}

/// The outcome, if this process has been started for a trial.
pub(crate) fn undergo_if_asked() -> Option<Result<(), Failure>> {
    let url = env::var(VARIABLE).ok()?;
    Some(runtime::on_few_cores(async {
        // That fails unless this build speaks the volume's level.
        let volume = volume_of_heir(&url).await?;
        // A daemon of the last release hands over without a checkpoint, and may have the only copy of a lost log.
        if !volume.head().await?.is_all_checkpointed() {
            volume.store.check_log().await?;
        }
        Ok(writeln!(io::stdout(), "{PASSED}\n{JOINS_OPENS}")?)
    }))
}
