//! `tarn watch`

use std::fmt::Write as _;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::status::require_not_left_behind;
use crate::control::Daemon;
use crate::failure::Failure;
use crate::mount_point;
use crate::observer::{Notice, Question, Sample, Subject};

const RECONNECTION_PAUSE: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
#[command(after_help = "\
Each line is `created`, `modified` or `removed` and a path within the mount, or else:
  ready    every change from now on will be reported, so look at the tree now
  rescan   the same, but changes have been missed, so look at the tree again
A rename is a removal and a creation. A directory stands for all that is under it.

Examples:
  tarn watch /mnt/ws-42
  tarn watch /mnt/ws-42 --json | jq -r --unbuffered 'select(.event == \"modified\").path'")]
pub(crate) struct Args {
    /// Where the volume is mounted
    dir: PathBuf,
    /// Print a JSON object for each line
    #[arg(long)]
    json: bool,
}

pub(crate) fn run(Args { dir, json }: Args) -> Result<(), Failure> {
    watch(&dir, json).map_err(|failure| failure.during(format!("cannot watch {}", dir.display())))
}

fn watch(directory: &Path, json: bool) -> Result<(), Failure> {
    let mount = mount_point::find(directory)?;
    let check = || match Daemon::connect(&mount).and_then(|it| it.ask(Question::Sample)) {
        Ok(Sample { vitals, .. }) => require_not_left_behind(&vitals),
        Err(_) => Ok(()),
    };
    // A daemon that hangs up may only have been replaced.
    let heirs = std::iter::from_fn(|| {
        std::thread::sleep(RECONNECTION_PAUSE);
        mount_point::find(directory).ok().filter(|present| *present == mount)?;
        check().ok()?;
        Some(Daemon::connect(&mount).ok()?.follow(Question::Watch))
    });
    let later =
        heirs.flatten().map(|it| if matches!(it, Notice::Ready) { Notice::Rescan } else { it });
    for notice in Daemon::connect(&mount)?.follow(Question::Watch).chain(later) {
        let line = match json {
            true => serde_json::to_string(&notice).expect("a notice serialises"),
            false => describe(&notice),
        };
        if writeln!(io::stdout(), "{line}").is_err() {
            // Whoever was reading has seen enough.
            return Ok(());
        }
    }
    check()?;
    Err(Failure::new("the mount has ended"))
}

fn describe(notice: &Notice) -> String {
    let (event, Subject { path, bytes, directory }) = match notice {
        Notice::Ready => return "ready".into(),
        Notice::Rescan => return "rescan".into(),
        Notice::Created(subject) => ("created", subject),
        Notice::Modified(subject) => ("modified", subject),
        Notice::Removed(subject) => ("removed", subject),
    };
    let path = escape(bytes.as_deref().unwrap_or(path.as_bytes()));
    format!("{event} {path}{}", if *directory { "/" } else { "" })
}

/// So that no name can forge a line, or command the terminal. `printf %b` undoes it.
fn escape(path: &[u8]) -> String {
    let mut shown = String::new();
    for chunk in path.utf8_chunks() {
        for character in chunk.valid().chars() {
            if character.is_control() || character == '\\' {
                let _ = write!(shown, "{}", character.to_string().as_bytes().escape_ascii());
            } else {
                shown.push(character);
            }
        }
        let _ = write!(shown, "{}", chunk.invalid().escape_ascii());
    }
    shown
}
