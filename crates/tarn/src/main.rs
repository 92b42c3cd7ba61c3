//! The `tarn` command.

mod agent;
mod commands;
mod consent;
mod control;
mod daemon;
mod differences;
mod earlier;
mod failure;
mod idle;
mod interruption;
mod logging;
mod metrics;
mod mount_helper;
mod mount_point;
mod observer;
mod output;
mod pid_file;
mod ports;
mod preloading;
mod progress;
mod runtime;
mod succession;
mod unmounting;
mod volume;
mod when;
mod will;
mod wrapping;

use std::process::ExitCode;
use std::sync::LazyLock;

use clap::{CommandFactory, Parser};
use git_version::git_version;
use tarn_format::{FORMAT_VERSION, Levels};

use crate::failure::Failure;

/// A shared POSIX filesystem that lives in an object store
#[derive(Parser)]
#[command(version = VERSION.as_str(), after_help = AFTER_HELP)]
struct Tarn {
    #[command(subcommand)]
    command: commands::Command,
}

const AFTER_HELP: &str = "\
Keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, AWS_PROFILE, or the machine's role. The
store is chosen by AWS_REGION and AWS_ENDPOINT_URL, and trusted by AWS_CA_BUNDLE or AWS_ALLOW_HTTP.
A new volume remembers the encryption that AWS_SSE_KMS_KEY_ID or AWS_SERVER_SIDE_ENCRYPTION gives it.
For az://CONTAINER/VOLUME, set AZURE_STORAGE_CONNECTION_STRING, or AZURE_STORAGE_ACCOUNT with
AZURE_STORAGE_KEY, AZURE_STORAGE_SAS_TOKEN, a service principal, or the machine's identity.
For a volume's fast log, each TARN_LOG_X takes the place of AWS_X, as in TARN_LOG_ENDPOINT_URL.
For the target of `tarn copy`, each TARN_TARGET_X does.
TARN_AGENT names the socket of an agent to mount and unmount through. RUST_LOG sets how much is logged.

Examples:
  tarn create s3://workspaces/ws-42 --from ~/project
  tarn mount s3://workspaces/ws-42 /mnt/ws-42
  tarn run /mnt/ws-42 -- bash
  tarn status /mnt/ws-42
  tarn umount /mnt/ws-42";

static VERSION: LazyLock<String> = LazyLock::new(|| {
    let commit =
        git_version!(args = ["--always", "--abbrev=8", "--exclude=*"], fallback = "unknown");
    let (release, levels) = (env!("CARGO_PKG_VERSION"), Levels::SPOKEN);
    format!("{release} (commit {commit}, protocol {levels}, format {FORMAT_VERSION})")
});

fn run() -> Result<(), Failure> {
    if mount_helper::is_called_for() {
        return mount_helper::run();
    }
    let command = Tarn::parse().command;
    logging::start(command.log_level());
    command.run(Tarn::command)
}

fn main() -> ExitCode {
    tarn_fuse::serve_if_sentinel(will::execute);
    match run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(failure) => {
            eprintln!("{failure}");
            ExitCode::from(failure.0.kind as u8)
        }
    }
}
