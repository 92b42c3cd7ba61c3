//! What each call guarantees across real mounts, as `docs/semantics.md` states it.

mod access;
mod directories;
mod kinds;
mod limits;
mod locks;
mod logs;
mod options;
mod permissions;
mod random;
mod read_only_mounts;
mod renames;
mod scale;
mod shared_files;
mod sparse;
mod turns;

use std::fmt::Debug;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::io::Errno;
use tarn_testbed::Testbed;

const TARN: &str = env!("CARGO_BIN_EXE_tarn");

fn testbed() -> Testbed {
    Testbed::without_history(TARN)
}

/// Opens a file for reading and writing, creating it if need be.
fn open(path: impl AsRef<Path>) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

/// All of an open file, whatever its position.
fn content(file: &File) -> Vec<u8> {
    let mut bytes = vec![0; file.metadata().unwrap().len() as usize];
    file.read_exact_at(&mut bytes, 0).unwrap();
    bytes
}

/// A directory's names, sorted.
fn names(directory: impl AsRef<Path>) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    let mut names: Vec<_> =
        entries.map(|it| it.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

#[track_caller]
fn errno<T: Debug>(outcome: io::Result<T>) -> Errno {
    Errno::from_io_error(&outcome.unwrap_err()).unwrap()
}
