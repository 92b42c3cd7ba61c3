//! `tarn fsmonitor`: git's hook for asking which paths it need look at.
//!
//! Git trusts whatever the hook does not name. Most hooks answer from a history of changes. This one
//! keeps none: it reads what git's index says about each path that git would trust, and has the daemon
//! look at all those paths in bulk. So it is exactly as fresh as `lstat`, on any mount, however long
//! the volume was paused. `journal/fsmonitor.md` has the reasons.

mod git_index;
mod refusal;

use std::env;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use tarn_fuse::bulk_stat;

use self::git_index::{Trusted, TrustedPath, join};
use crate::failure::Failure;

/// The answer that makes git look at every path itself.
const EVERYTHING: &[u8] = b"/";
/// Git lists a directory again when it is told of any name in it, whether or not that exists.
const ANY_NAME: &[u8] = b".tarn-fsmonitor";
/// `git mv` and `git rm` rewrite this and stage it, after they have asked the hook.
const SUBMODULES: &[u8] = b".gitmodules";

#[derive(clap::Args)]
#[command(after_help = "\
Git runs this itself, in a work tree that is on Tarn. Anywhere else it has git look at everything.
Give it to `git status` alone. With any such hook, `git am` and a few other commands can overwrite
an edit that is made while they work, so this one ends them before they begin.

Example:
  git -c core.fsmonitor='tarn fsmonitor' status")]
// It spares `git status` an `lstat` of each tracked file. Nothing turns it on by itself, since git would
// trust it in every command. Turn it on for `git status` in a large repository. See `journal/fsmonitor.md`.
pub(crate) struct Args {
    /// The version of git's interface, which must be 2
    version: u8,
    /// The token that git's index holds
    #[arg(allow_hyphen_values = true)]
    token: OsString,
}

pub(crate) fn run(Args { version, token }: Args) -> Result<(), Failure> {
    // Git trusts a hook that fails just as far, so this comes first.
    if refusal::refuse_stepwise_git()? {
        return Ok(());
    } else if version != 2 {
        return Err(Failure::new("the hook has only version 2 of git's interface"));
    }
    let paths = changed_paths(token.as_bytes()).unwrap_or_else(|error| {
        tracing::info!("git must look at everything: {error}");
        vec![EVERYTHING.to_vec()]
    });
    // Git stores the token in its index. It serves only to recognise that index the next time.
    let mut answer = format!("tarn-{:016x}\0", RandomState::new().hash_one(token)).into_bytes();
    answer.extend(paths.iter().flat_map(|path| path.iter().chain(b"\0")));
    let mut output = io::stdout().lock();
    Ok(output.write_all(&answer).and_then(|()| output.flush())?)
}

/// What to tell a git that has read the index which holds `token`. The work tree is our directory.
fn changed_paths(token: &[u8]) -> io::Result<Vec<Vec<u8>>> {
    let Trusted { files, directories, unlisted } = read_index(token)?;
    let (work_tree, covered) = (File::open(".")?, mount_points_below()?);
    let mut changed = changed_among(files, &work_tree, &covered)?;
    for directory in changed_among(directories, &work_tree, &covered)? {
        changed.push(join(&directory, ANY_NAME));
    }
    changed.extend(unlisted);
    Ok(changed)
}

/// The paths that are not as git recorded them, or that lie at or below one of those `covered`.
fn changed_among(
    trusted: Vec<TrustedPath>,
    work_tree: &File,
    covered: &[PathBuf],
) -> io::Result<Vec<Vec<u8>>> {
    let paths: Vec<_> = trusted.iter().map(|it| &it.path[..]).collect();
    let stamps = bulk_stat(work_tree.as_fd(), &paths)?;
    let changed =
        trusted.into_iter().zip(stamps).filter(|(TrustedPath { path, recorded }, stamp)| {
            stamp.is_none_or(|stamp| !recorded.matches(&stamp))
                || path == SUBMODULES
                || covered.iter().any(|point| as_path(path).starts_with(point))
        });
    Ok(changed.map(|(trusted, _)| trusted.path).collect())
}

/// The daemon sees what lies under a mount point, while git sees what is mounted there.
fn mount_points_below() -> io::Result<Vec<PathBuf>> {
    let work_tree = env::current_dir()?;
    let below = |point: PathBuf| Some(point.strip_prefix(&work_tree).ok()?.to_owned());
    let points = tarn_fuse::mount_points()?.into_iter().filter_map(below);
    Ok(points.filter(|point| !point.as_os_str().is_empty()).collect())
}

/// `git commit` reads back the index that it has written but not yet renamed into place.
fn read_index(token: &[u8]) -> io::Result<Trusted> {
    let index = index_path()?;
    let read = |path: &Path| Trusted::parse(&fs::read(path).ok()?, token);
    let trusted = read(&index).or_else(|| read(&index.with_added_extension("lock")));
    trusted.ok_or_else(|| io::Error::other("no index that can be understood holds git's token"))
}

fn index_path() -> io::Result<PathBuf> {
    if let Some(index) = env::var_os("GIT_INDEX_FILE") {
        return Ok(index.into());
    }
    let mut repository = env::var_os("GIT_DIR").map_or(PathBuf::from(".git"), PathBuf::from);
    // In a submodule or a linked work tree, `.git` is a file that names the real directory.
    if repository.is_file() {
        let link = fs::read(&repository)?;
        let target = link.trim_ascii_end().strip_prefix(b"gitdir: ").unwrap_or_default();
        repository.set_file_name(as_path(target));
    }
    Ok(repository.join("index"))
}

fn as_path(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes))
}
