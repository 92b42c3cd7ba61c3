//! `tarn rejoin`

use std::path::{Path, PathBuf};

use serde_json::json;
use tarn_api::Kind;

use crate::control::Daemon;
use crate::failure::Failure;
use crate::mount_point;
use crate::observer::Question;
use crate::output::Format;

#[derive(clap::Args)]
#[command(after_help = "\
What the lapse has lost stays lost. A descriptor works again if its file has lost neither a change nor a
lock, and a program that has lost a lock can change nothing until it gives that up. A mount that has not
lapsed is left as it is. Only root or the mount's owner may do this.

Examples:
  tarn rejoin /mnt/ws-42")]
pub(crate) struct Args {
    /// Where the volume is mounted
    dir: PathBuf,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(Args { dir, format }: Args) -> Result<(), Failure> {
    let had_lapsed = rejoin(&dir)
        .map_err(|failure| failure.during(format!("cannot rejoin {}", dir.display())))?;
    let text = format!(
        "{} {}.",
        dir.display(),
        if had_lapsed { "writes again" } else { "has not lapsed" }
    );
    format.report(json!({ "directory": dir.to_string_lossy(), "had_lapsed": had_lapsed }), [text])
}

fn rejoin(dir: &Path) -> Result<bool, Failure> {
    let daemon = Daemon::connect(&mount_point::find(dir)?)?;
    daemon.ask::<Option<bool>>(Question::Rejoin)?.ok_or_else(|| {
        Failure::of(Kind::Unreachable, "the mount has not reached its volume in time")
            .hint("`tarn status DIR` shows whether it has rejoined since. If not, try again.")
    })
}
