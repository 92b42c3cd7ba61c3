//! Reads a whole volume, a level at a time.

use std::path::Path;
use std::thread;

use parking_lot::Mutex;

use super::calls::Caller;
use crate::history::{Action, EntryKind, Manner, Outcome, Recorder, SIGNS, parent};

const THREADS: usize = 48;
/// A directory that the volume may be created with, to make it large. No history explains its files.
const BALLAST: &str = "ballast";

pub(super) fn walk(mount: &Path, recorder: &Recorder) {
    let mut level = vec![String::new()];
    while !level.is_empty() {
        let (remaining, next) = (Mutex::new(level), Mutex::new(Vec::new()));
        let take = || remaining.lock().pop();
        thread::scope(|scope| {
            for _ in 0..THREADS {
                scope.spawn(|| {
                    let mut caller = Caller::new(mount, recorder);
                    while let Some(path) = take() {
                        let children = visit(&mut caller, mount, &path);
                        next.lock().extend(children);
                    }
                });
            }
        });
        level = next.into_inner();
    }
}

/// Returns the paths directly under `path`.
fn visit(caller: &mut Caller, mount: &Path, path: &str) -> Vec<String> {
    caller.call(path, Action::STAT);
    if path.ends_with("/labelled") {
        caller.call(path, Action::Read(Manner::Label));
    } else if path.ends_with("/nest") {
        caller.call(path, Action::Census);
    }
    match mount.join(path).symlink_metadata() {
        Ok(found) if parent(path).ends_with("/gates") => {
            let kind = if found.is_dir() { EntryKind::Directory } else { EntryKind::File };
            caller.call(path, Action::Knock(kind));
        }
        Ok(_) if let Some((generation, _)) = path.split_once("/aliases/") => {
            caller.call(&format!("{generation}/linked"), Action::Read(Manner::Alias(path.into())));
        }
        Ok(found) if found.is_file() => caller.read_twice(path),
        Ok(found) if found.is_dir() => {
            if let Outcome::Names(names) = caller.call(path, Action::List) {
                let child = |name| format!("{path}/{name}").trim_start_matches('/').to_owned();
                return names
                    .into_iter()
                    .map(child)
                    .filter(|path| path != SIGNS && path != BALLAST)
                    .collect();
            }
        }
        _ => {}
    }
    Vec::new()
}
