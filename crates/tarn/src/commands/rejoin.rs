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
A mount that has stopped for lost writes counts as lapsed.
What the lapse has lost stays lost, and this lists the paths whose changes that may be. First end the
programs that made or saw those changes, since they would go on as if nothing were lost. A descriptor works again
if its file has lost neither a change nor a lock, and a program that has lost a lock can change nothing
until it gives that up. A mount that has not lapsed is left as it is. Only root or the mount's owner may
do this.

Examples:
  tarn rejoin /mnt/ws-42")]
pub(crate) struct Args {
    /// Where the volume is mounted
    dir: PathBuf,
    #[command(flatten)]
    format: Format,
}

pub(crate) fn run(Args { dir, format }: Args) -> Result<(), Failure> {
    let (had_lapsed, lost) = rejoin(&dir)
        .map_err(|failure| failure.during(format!("cannot rejoin {}", dir.display())))?;
    let state = if had_lapsed { "writes again" } else { "has not lapsed" };
    let mut text = vec![format!("{} {state}.", dir.display())];
    match &lost {
        Some(paths) if paths.is_empty() => {}
        Some(paths) => {
            text.push("The last changes to these paths may be lost:".into());
            text.extend(paths.iter().map(|path| format!("  {path:?}")));
        }
        None => {
            text.push("Its last changes may be lost, and their paths could not be read.".into())
        }
    }
    let directory = dir.to_string_lossy();
    format.report(json!({ "directory": directory, "had_lapsed": had_lapsed, "lost": lost }), text)
}

/// Whether the mount had lapsed, and the paths whose changes that may have lost, if they are known.
fn rejoin(dir: &Path) -> Result<(bool, Option<Vec<String>>), Failure> {
    let entry = mount_point::find(dir)?;
    let had_lapsed =
        Daemon::connect(&entry)?.ask::<Option<bool>>(Question::Rejoin)?.ok_or_else(|| {
            Failure::of(Kind::Unreachable, "the mount has not reached its volume in time")
                .hint("`tarn status DIR` shows whether it has rejoined since. If not, try again.")
        })?;
    let lost = || Daemon::connect(&entry).ok()?.ask(Question::LostPaths).ok()?;
    Ok((had_lapsed, if had_lapsed { lost() } else { Some(Vec::new()) }))
}
