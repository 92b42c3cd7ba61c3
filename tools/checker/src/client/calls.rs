//! The system calls behind each action.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt, symlink};
use std::path::Path;
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{AtFlags, CWD, FallocateFlags, Timespec, Timestamps, XattrFlags};

use super::appending::append;
use super::locking::{Locker, Update};
use super::reading::{LABEL, Reader, read_again};
use super::steps::{
    During, close, finish_names, make_parent, open, unless_absent, unless_exists,
    while_closing_dups, with_parent,
};
use super::{drafts, nests, permissions, program};
use crate::history::content::generate;
use crate::history::{
    Action, Appending, CONTESTED, Commit, EntryKind, OperationId, Outcome, PROGRAMS, Recorder,
    Shrink,
};

/// Keeps a thread from spinning on a dead mount.
const REST_AFTER_FAILURE: Duration = Duration::from_millis(100);
const RUNNABLE: u32 = 0o755;

/// One thread's use of a mount.
pub(super) struct Caller<'a> {
    mount: &'a Path,
    recorder: &'a Recorder,
    /// The last file that was fsynced. It stays open, so that no close can cover for the fsync.
    synced: Option<File>,
    reader: Reader,
    locker: Locker,
    commit_delay: Duration,
}

impl<'a> Caller<'a> {
    pub(super) fn new(mount: &'a Path, recorder: &'a Recorder) -> Self {
        let (synced, reader, locker, commit_delay) = Default::default();
        Self { mount, recorder, synced, reader, locker, commit_delay }
    }

    /// From now on, leaves what it writes to a file uncommitted for this long.
    pub(super) fn delay_commits(&mut self, delay: Duration) {
        self.commit_delay = delay;
    }

    pub(super) fn call(&mut self, path: &str, action: Action) -> Outcome {
        let outcome = self.recorder.operation(path, &action, |id| {
            let performed = self.perform(id, path, &action);
            performed.unwrap_or_else(|error| Outcome::Failed(error.to_string()))
        });
        if matches!(outcome, Outcome::Failed(_)) {
            thread::sleep(REST_AFTER_FAILURE);
        }
        outcome
    }

    /// The judge only calls a mixture of writes a tear if it stays.
    pub(super) fn read_twice(&mut self, path: &str) {
        self.call(path, Action::READ);
        self.call(path, Action::READ);
    }

    fn perform(&mut self, id: OperationId, name: &str, action: &Action) -> io::Result<Outcome> {
        let path = &self.mount.join(name);
        let mut bytes = generate(id, action.size().unwrap_or(0));
        if path.starts_with(self.mount.join(PROGRAMS)) {
            bytes = program::that_prints(&bytes);
        }
        match *action {
            Action::Overwrite { slot, size, commit, closing_dups } => {
                let flags = if commit == Commit::Synchronous { libc::O_DSYNC } else { 0 };
                let file = open(
                    path,
                    options_for(id).write(true).create(true).mode(RUNNABLE).custom_flags(flags),
                )?;
                let write = || file.write_all_at(&bytes, slot * size).during("write");
                if closing_dups { while_closing_dups(&file, write) } else { write() }?;
                self.finish(file, commit)
            }
            Action::Replace { commit, .. } => {
                let staged = path.with_file_name("staging").join(id.0.to_string());
                let mut file =
                    open(&staged, File::options().write(true).create_new(true).mode(RUNNABLE))?;
                file.write_all(&bytes).during("write")?;
                close(file)?;
                fs::rename(&staged, path).during("rename")?;
                finish_names(&[&staged, path], commit)
            }
            Action::Append { commit, style, .. } => {
                let file = append(path, options_for(id), &bytes, style, commit)?;
                let seen = (style == Appending::ReadingBack).then(|| read_again(&file));
                self.finish(file, commit).and_then(|done| seen.unwrap_or(Ok(done)))
            }
            Action::Draft { rest_ms, .. } => {
                drafts::draft(self.mount, name, &bytes, Duration::from_millis(rest_ms))
            }
            Action::Publish { ref from, detours } => drafts::publish(self.mount, from, detours),
            Action::Claim { .. } => self.create_file(path, &bytes, Commit::Close),
            Action::Update { slot, size, lock, mapped, commit } => {
                let update = Update { offset: slot * size, bytes: &bytes, lock, commit };
                if mapped { self.locker.store(path, &update) } else { update.write(path) }
            }
            Action::Rewrite { size, hole, shrink, commit } => {
                let file = rewrite(id, path, size, hole, shrink)?;
                self.finish(file, commit)
            }
            Action::Label { commit: Commit::Bare, .. } => with_file(path, || {
                rustix::fs::setxattr(path, LABEL, &bytes, XattrFlags::empty()).during("setxattr")
            }),
            Action::Label { commit, .. } => {
                let file = open(path, File::options().write(true).create(true))?;
                rustix::fs::fsetxattr(&file, LABEL, &bytes, XattrFlags::empty())
                    .during("fsetxattr")?;
                self.finish(file, commit)
            }
            Action::Stamp { commit: Commit::Bare } => with_file(path, || {
                let time = Timespec::try_from(Duration::from_nanos(id.0)).expect("ids are small");
                let times = Timestamps { last_access: time, last_modification: time };
                rustix::fs::utimensat(CWD, path, &times, AtFlags::empty()).during("utimensat")
            }),
            Action::Stamp { commit } => {
                let file = open(path, File::options().write(true).create(true))?;
                file.set_modified(UNIX_EPOCH + Duration::from_nanos(id.0)).during("futimens")?;
                self.finish(file, commit)
            }
            Action::Permit { kind, gate, admits, commit } => {
                permissions::permit(path, kind, gate, admits, commit)
            }
            Action::Knock(kind) => permissions::knock(path, kind),
            Action::Create { kind: EntryKind::File, commit } => self.create_file(path, &[], commit),
            Action::Create { kind, commit } => {
                let created = with_parent(path, || match kind {
                    EntryKind::Directory => fs::create_dir(path).during("mkdir"),
                    _ => symlink("nowhere", path).during("symlink"),
                });
                unless_exists(created, |()| finish_names(&[path], commit))
            }
            Action::Insert => match File::create_new(path).during("open") {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(Outcome::Absent),
                created => unless_exists(created, |file| self.finish(file, Commit::Close)),
            },
            Action::Link { ref from, commit } => {
                match with_parent(path, || {
                    fs::hard_link(self.mount.join(from), path).during("link")
                }) {
                    Err(error) if error.kind() == ErrorKind::NotFound => Ok(Outcome::Absent),
                    linked => unless_exists(linked, |()| finish_names(&[path], commit)),
                }
            }
            Action::Remove { kind, commit } => {
                let removed = match kind {
                    EntryKind::Directory => fs::remove_dir(path).during("rmdir"),
                    _ => fs::remove_file(path).during("unlink"),
                };
                match removed {
                    Err(error)
                        if error.kind() == ErrorKind::DirectoryNotEmpty
                            && path.starts_with(self.mount.join(CONTESTED)) =>
                    {
                        Ok(Outcome::Exists)
                    }
                    _ => unless_absent(removed, |()| finish_names(&[path], commit)),
                }
            }
            Action::Move { ref to, commit } => {
                let to = self.mount.join(to);
                make_parent(&to)?;
                let moved = fs::rename(path, &to).during("rename");
                // A lapse can undo the mkdir, and then `ENOENT` says nothing about the source.
                if moved.is_err() && !to.parent().is_some_and(Path::is_dir) {
                    return moved.map(|()| Outcome::Done);
                }
                unless_absent(moved, |()| finish_names(&[path, &to], commit))
            }
            Action::BuildNest => nests::build(path, id),
            Action::Nest { moved, into } => nests::move_into(path, moved, into),
            Action::Exchange => nests::exchange(path),
            Action::Census => nests::census(path),
            Action::Read(ref manner) => self.reader.read(self.mount, path, manner),
            Action::Stat(ref manner) => self.reader.stat(path, manner),
            Action::List => unless_absent(fs::read_dir(path).during("opendir"), |entries| {
                let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into()));
                names.collect::<io::Result<_>>().during("readdir").map(Outcome::Names)
            }),
            Action::Probe => {
                let file = match &mut self.synced {
                    Some(file) => file,
                    empty if path == self.mount => empty.insert(File::open(path).during("open")?),
                    empty => empty.insert(open(path, File::options().write(true).create(true))?),
                };
                file.sync_all().during("fsync").map(|()| Outcome::Done)
            }
            Action::Batch | Action::Mark(_) | Action::Mount(_) | Action::Unmount => {
                unreachable!("clients do not manage their mount")
            }
        }
    }

    fn create_file(&mut self, path: &Path, bytes: &[u8], commit: Commit) -> io::Result<Outcome> {
        unless_exists(open(path, File::options().write(true).create_new(true)), |mut file| {
            file.write_all(bytes).during("write")?;
            self.finish(file, commit)
        })
    }

    fn finish(&mut self, file: File, commit: Commit) -> io::Result<Outcome> {
        thread::sleep(self.commit_delay);
        match commit {
            Commit::Fsync => {
                self.synced = None;
                file.sync_all().during("fsync")?;
                self.synced = Some(file);
            }
            Commit::Synchronous => self.synced = Some(file),
            Commit::Close | Commit::Bare => close(file)?,
        }
        Ok(Outcome::Done)
    }
}

/// Every other writer may also read, since the kernel may then send its writes another way.
fn options_for(id: OperationId) -> OpenOptions {
    File::options().read(id.0.is_multiple_of(2)).clone()
}

/// Changes a file by its name, having made the file if it was not there.
fn with_file(path: &Path, change: impl Fn() -> io::Result<()>) -> io::Result<Outcome> {
    match change() {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            close(open(path, File::options().write(true).create(true))?).and_then(|()| change())
        }
        other => other,
    }
    .map(|()| Outcome::Done)
}

/// Unless it starts from nothing it writes too much, so that there are bytes that must not return.
fn rewrite(id: OperationId, path: &Path, size: u64, hole: u64, shrink: Shrink) -> io::Result<File> {
    let on_open = shrink == Shrink::OnOpen;
    // An open that makes the file truncates nothing, so another writer's bytes could rightly stay.
    if on_open && !path.try_exists().during("stat")? {
        close(open(path, File::options().write(true).create(true))?)?;
    }
    let file = open(path, options_for(id).write(true).create(true).truncate(on_open))?;
    let written = shrink.length_written(size, hole);
    file.write_all_at(&generate(id, written), 0).during("write")?;
    match shrink {
        Shrink::OnOpen => {}
        Shrink::Truncate => file.set_len(size).during("ftruncate")?,
        Shrink::Punch => {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            rustix::fs::fallocate(&file, flags, size, written - size).during("fallocate")?;
        }
    }
    if hole > 0 || shrink == Shrink::Punch {
        file.set_len(size + hole).during("ftruncate")?;
    }
    Ok(file)
}
