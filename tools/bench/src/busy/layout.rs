//! The tree that the workers share, and what its files hold.
//!
//! Each worker has files and directories of its own, so no name is contended, but half of them are
//! in directories that all workers write. It also appends records to logs, which the others read.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use super::calls;
use super::history::Entry;
use crate::seeded::Seeded;
use crate::{files, parallel};

const SHARED_DIRECTORIES: usize = 32;
const PRIVATE_DIRECTORIES: usize = 4;
const USUAL_LOGS: usize = 4;
/// Enough for 300 fsyncs a second from one mount, with none waiting for another.
const LOGS_PER_WORKER: usize = 64;
/// Enough that a stalled mount still has files to rename and unlink, and the mix stays the same.
const FIRST_FILES: usize = 200;
pub(super) const RECORD_BYTES: usize = 256;

pub(super) const TOP: &str = "busy";
pub(super) const HOT_FILE: &str = "busy/shared0/hot";

pub(super) fn create(root: &Path, workers: usize, hashed_names: bool) -> Result<()> {
    let shared = (0..SHARED_DIRECTORIES).map(shared_directory);
    let private = (0..workers * PRIVATE_DIRECTORIES)
        .map(|index| private_directory(index / PRIVATE_DIRECTORIES, index % PRIVATE_DIRECTORIES));
    shared.chain(private).try_for_each(|directory| fs::create_dir_all(root.join(directory)))?;
    let mut files = vec![(HOT_FILE.to_owned(), record(0))];
    for worker in 0..workers {
        files.extend((0..LOGS_PER_WORKER).map(|index| (log(worker, index), Vec::new())));
        files.extend(
            first_files(worker, hashed_names).iter().map(|file| (file.path(), contents(file))),
        );
    }
    parallel::map(&files, 256, |(path, bytes)| Ok(files::write(&root.join(path), bytes)?)).map(drop)
}

pub(super) fn first_files(worker: usize, hashed_names: bool) -> Vec<Entry> {
    let choices = &mut Seeded::new(worker as u64, "first files");
    (0..FIRST_FILES)
        .map(|index| new_entry(worker, &format!("first{index}"), hashed_names, choices))
        .collect()
}

pub(super) fn new_entry(worker: usize, name: &str, is_hashed: bool, choices: &mut Seeded) -> Entry {
    let parent = choose_directory(choices.below(2) == 0, worker, choices);
    let mut name = format!("{}{name}", owner_mark(worker));
    if is_hashed {
        name = format!("{:08x}-{name}", Seeded::new(0, &name).below(1 << 32));
    }
    Entry { parent, name, mode: None }
}

/// A shared directory for an entry in a private one, and the other way round.
pub(super) fn other_parent(entry: &Entry, worker: usize, choices: &mut Seeded) -> String {
    choose_directory(!entry.parent.contains("shared"), worker, choices)
}

/// What the name of each of a worker's entries contains.
pub(super) fn owner_mark(worker: usize) -> String {
    format!("worker{worker}-")
}

/// One of the worker's usual logs, or if that is `in_use`, the next that is not. If a stall has
/// put them all in use, the least used: a queue on one log would take many seconds to clear.
pub(super) fn choose_log(worker: usize, in_use: &[String], choices: &mut Seeded) -> String {
    let usual = choices.zipf(USUAL_LOGS);
    let logs = || (usual..LOGS_PER_WORKER).map(|index| log(worker, index));
    let users = |log: &String| in_use.iter().filter(|other| *other == log).count();
    let free = logs().find(|log| !in_use.contains(log));
    free.or_else(|| logs().min_by_key(users)).expect("the usual logs are among them")
}

fn choose_directory(shared: bool, worker: usize, choices: &mut Seeded) -> String {
    match shared {
        true => shared_directory(choices.zipf(SHARED_DIRECTORIES)),
        false => private_directory(worker, choices.zipf(PRIVATE_DIRECTORIES)),
    }
}

fn shared_directory(index: usize) -> String {
    format!("{TOP}/shared{index}")
}

fn private_directory(worker: usize, index: usize) -> String {
    format!("{TOP}/private{worker}/{index}")
}

fn log(worker: usize, index: usize) -> String {
    format!("{}/log{worker}-{index}", shared_directory(index % SHARED_DIRECTORIES))
}

pub(super) fn contents(file: &Entry) -> Vec<u8> {
    Seeded::new(0, &file.name).noise(0, 4096)
}

/// Its id, then bytes that follow from the id.
pub(super) fn record(id: u64) -> Vec<u8> {
    [&id.to_le_bytes()[..], &Seeded::new(id, "record").noise(0, RECORD_BYTES - 8)].concat()
}

/// How many records a file holds, and their ids.
pub(super) fn read_records(path: &Path) -> Result<(usize, Vec<u64>)> {
    records_in(calls::tail(path, usize::MAX)?).with_context(|| format!("in {path:?}"))
}

/// How many records a file of `size` holds, and the ids of those in its last `bytes`, each checked as whole.
pub(super) fn records_in((size, bytes): (usize, Vec<u8>)) -> Result<(usize, Vec<u64>)> {
    ensure!(size.is_multiple_of(RECORD_BYTES), "it ends in part of a record, at {size}");
    let ids = bytes.chunks(RECORD_BYTES).map(|found| {
        let id = u64::from_le_bytes(found[..8].try_into()?);
        ensure!(found == record(id), "it holds a damaged record");
        Ok(id)
    });
    Ok((size / RECORD_BYTES, ids.collect::<Result<_>>()?))
}
