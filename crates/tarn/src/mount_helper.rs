//! `mount -t tarn` and fstab: run as `mount.tarn`, this binary becomes `tarn mount`.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::{env, fs};

use clap::Parser;

use crate::failure::Failure;

const NAME: &str = "mount.tarn";
/// Options that are meant for `mount` or systemd, or that ask for no more than every mount does anyway.
const IGNORED: &[&str] = &[
    "defaults",
    "rw",
    "auto",
    "noauto",
    "nofail",
    "_netdev",
    "comment",
    "nouser",
    "user",
    "users",
    "owner",
    "group",
    "relatime",
    "lazytime",
    "exec",
    "async",
    "nosuid",
    "nodev",
    "noatime",
    "nodiratime",
    "allow_other",
    "default_permissions",
];

/// Mount a Tarn volume on behalf of mount(8)
#[derive(Parser)]
#[command(name = NAME)]
struct Args {
    url: OsString,
    dir: OsString,
    /// ro, env-file=FILE, and the flags of `tarn mount` without their dashes
    #[arg(short, value_delimiter = ',')]
    options: Vec<String>,
    /// Do everything but mount
    #[arg(short)]
    fake: bool,
    /// Ignored, as are -s and -v
    #[arg(short = 'n', short_aliases = ['s', 'v'], action = clap::ArgAction::Count)]
    _ignored: u8,
}

pub(crate) fn is_called_for() -> bool {
    env::args_os().next().is_some_and(|program| Path::new(&program).ends_with(NAME))
}

pub(crate) fn run() -> Result<(), Failure> {
    let Args { url, dir, options, fake, .. } = Args::parse();
    let mut tarn = Command::new(env::current_exe()?);
    tarn.arg0("tarn").arg("mount");
    for option in &options {
        let (name, value) = option.split_at(option.find('=').unwrap_or(option.len()));
        if IGNORED.contains(&name) || name.to_ascii_lowercase().starts_with("x-") {
            continue;
        }
        match (&*name.replace('_', "-"), value.strip_prefix('=')) {
            ("ro", None) => tarn.arg("--read-only"),
            ("remount", None) => {
                return Err(Failure::new("a volume cannot be remounted").hint("Unmount it first."));
            }
            ("noexec" | "suid" | "dev" | "sync" | "dirsync" | "atime" | "strictatime", None) => {
                return Err(Failure::new(format!("a volume cannot be mounted with `{name}`")).hint(
                    "Every mount is exec, nosuid, nodev, async and noatime. `user` implies noexec, so put `exec` after it.",
                ));
            }
            ("env-file", Some(path)) => tarn.envs(read_variables(Path::new(path))?),
            (flag, _) => tarn.arg(format!("--{flag}{value}")),
        };
    }
    if fake {
        return Ok(());
    }
    Err(tarn.arg("--").args([url, dir]).exec().into())
}

/// Anybody can read fstab and the list of processes, so keys come from a file of their own.
fn read_variables(path: &Path) -> Result<Vec<(String, String)>, Failure> {
    let text = fs::read_to_string(path).map_err(|error| Failure::at(path, error))?;
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim).zip(1..);
    let lines = lines.filter(|(line, _)| !line.is_empty() && !line.starts_with(['#', ';']));
    // The line is not quoted, since it may hold a secret.
    let malformed = |number: usize| {
        Failure::new(format!("line {number} is not of the form NAME=VALUE")).during(path.display())
    };
    lines.map(|(line, number)| parse_variable(line).ok_or_else(|| malformed(number))).collect()
}

/// As systemd reads it, but for a comment at its end. A shell, or a library for `.env` files, would expand a `$` in a key.
fn parse_variable(line: &str) -> Option<(String, String)> {
    let exported = line.strip_prefix("export").filter(|it| it.starts_with([' ', '\t']));
    let (name, value) = exported.unwrap_or(line).split_once('=')?;
    let name = name.trim();
    let is_end = |rest: &str| {
        rest.is_empty() || rest.starts_with([' ', '\t']) && rest.trim_start().starts_with('#')
    };
    let unquoted = ['"', '\''].iter().find_map(|&quote| {
        let inner = value.trim().strip_prefix(quote)?;
        inner
            .match_indices(quote)
            .find(|(at, _)| is_end(&inner[at + 1..]))
            .map(|(at, _)| &inner[..at])
    });
    let end = value.char_indices().find(|(at, _)| is_end(&value[*at..]));
    let value = end.map_or(value, |(at, _)| &value[..at]).trim();
    let is_name =
        !name.is_empty() && name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_');
    is_name.then(|| (name.to_owned(), unquoted.unwrap_or(value).to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_taken_as_it_is_written() {
        for (line, value) in [
            ("KEY=a$b#c/d+e==", "a$b#c/d+e=="),
            ("KEY=--listen 0.0.0.0:7400", "--listen 0.0.0.0:7400"),
            ("export KEY=\"a b\"", "a b"),
            ("KEY = 'a'", "a"),
            ("KEY=a  # whose it is", "a"),
            ("KEY= # none", ""),
            ("KEY='a # b' # it's quoted", "a # b"),
        ] {
            assert_eq!(parse_variable(line), Some(("KEY".into(), value.into())));
        }
        assert_eq!(parse_variable("KEY: secret=="), None);
    }
}
