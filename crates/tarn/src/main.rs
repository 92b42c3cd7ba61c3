//! The `tarn` command.

mod access;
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
mod keys;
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
mod snapshot_ids;
mod succession;
mod unmounting;
mod volume;
mod when;
mod will;
mod wrapping;

use std::process::ExitCode;
use std::sync::LazyLock;

use clap::{Args, CommandFactory, FromArgMatches, Parser};
use git_version::git_version;
use tarn_format::{FORMAT_VERSION, Levels};

use crate::failure::Failure;
use crate::keys::KeyArgs;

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
An encrypted volume's key comes from --key-file, --key-command, TARN_KEY_FILE, TARN_KEY_COMMAND or TARN_KEY.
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

/// The services get a key with each request. Any other command takes one, even if it turns out to need none.
fn takes_keys(command: &str) -> bool {
    !["agent", "csi", "store", "completions"].contains(&command)
}

fn grammar() -> clap::Command {
    let with_keys = |it: clap::Command| match takes_keys(it.get_name()) {
        true => KeyArgs::augment_args(it),
        false => it,
    };
    Tarn::command().mut_subcommands(with_keys)
}

fn run() -> Result<(), Failure> {
    if mount_helper::is_called_for() {
        return mount_helper::run();
    }
    let matches = grammar().get_matches();
    let command = Tarn::from_arg_matches(&matches).unwrap_or_else(|error| error.exit()).command;
    if let Some((_, matches)) = matches.subcommand().filter(|(name, _)| takes_keys(name)) {
        KeyArgs::from_arg_matches(matches).unwrap_or_else(|error| error.exit()).install();
    }
    logging::start(command.log_level());
    command.run(grammar)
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
