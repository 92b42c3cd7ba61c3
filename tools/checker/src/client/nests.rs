//! A few directories that every mount moves into one another.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::steps::{During, finish_names, unless_absent, unless_exists};
use crate::history::{Commit, NESTED, OperationId, Outcome};

pub(super) fn build(nest: &Path, id: OperationId) -> io::Result<Outcome> {
    let draft = nest.with_file_name("drafts").join(id.0.to_string());
    for name in (0..NESTED).map(|number| number.to_string()).chain(["left".into(), "right".into()])
    {
        fs::create_dir_all(draft.join(name)).during("mkdir")?;
    }
    for side in ["left", "right"] {
        symlink(side, draft.join(side).join("marker")).during("symlink")?;
    }
    let placed = renameat_with(CWD, &draft, CWD, nest, RenameFlags::NOREPLACE).during("rename");
    unless_exists(placed, |()| finish_names(&[nest], Commit::Fsync))
}

/// Changes nothing if either directory has moved on meanwhile, if the move would make a loop, or if it is there already.
pub(super) fn move_into(nest: &Path, moved: u8, into: Option<u8>) -> io::Result<Outcome> {
    let found = descendants(nest, 0)?;
    let find = |number: u8| found.iter().find(|path| path.ends_with(number.to_string()));
    let parent = into.map_or(Some(nest), |into| find(into).map(PathBuf::as_path));
    let (Some(from), Some(parent)) = (find(moved), parent) else { return Ok(Outcome::Absent) };
    match fs::rename(from, parent.join(moved.to_string())).during("rename") {
        Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(Outcome::Absent),
        // The kernel answers that by itself.
        Ok(()) if from.parent() == Some(parent) => Ok(Outcome::Absent),
        renamed => unless_absent(renamed, |()| Ok(Outcome::Done)),
    }
}

pub(super) fn exchange(nest: &Path) -> io::Result<Outcome> {
    let swapped =
        renameat_with(CWD, nest.join("left"), CWD, nest.join("right"), RenameFlags::EXCHANGE);
    unless_absent(swapped.during("rename"), |()| Ok(Outcome::Done))
}

pub(super) fn census(nest: &Path) -> io::Result<Outcome> {
    let found = descendants(nest, 0)?;
    let names = found.iter().filter_map(|path| Some(path.file_name()?.to_string_lossy().into()));
    Ok(Outcome::Names(names.collect()))
}

fn descendants(directory: &Path, depth: u8) -> io::Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.during("opendir")?,
    };
    let mut found = Vec::new();
    for entry in entries {
        let path = entry.during("readdir")?.path();
        if !path.ends_with("left") && !path.ends_with("right") && depth <= NESTED {
            found.extend(descendants(&path, depth + 1)?);
            found.push(path);
        }
    }
    Ok(found)
}
