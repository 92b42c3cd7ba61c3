//! The directory that a command names, and whatever is mounted there.

use std::fs::File;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{self, Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use tarn_api::Kind;
use tarn_format::Ino;
use tarn_fuse::{MountEntry, MountLock, Unmount};

use crate::control::Daemon;
use crate::failure::Failure;
use crate::unmounting::lock;

/// A daemon answers `statfs` from memory, so one that takes this long is paused or worse.
const PATIENCE: Duration = Duration::from_secs(2);
const HEIR_PATIENCE: Duration = Duration::from_secs(1);
const LINKS_MAX: u32 = 8;

/// Resolves a directory to mount on, and clears away what killed mounts left there. It stays free
/// for as long as the lock is held.
pub(crate) fn prepare(directory: &Path) -> Result<(PathBuf, MountLock), Failure> {
    let resolved = tarn_fuse::resolve(directory).map_err(|error| {
        Failure::at(directory, error).hint("The mount point must be an existing directory.")
    })?;
    let lock = lock(&resolved)?;
    while let Some(entry) = MountEntry::at(&resolved)? {
        if !is_dead(&entry) {
            return Err(Failure::of(
                Kind::Exists,
                format!("{} is mounted there already", entry.source),
            )
            .hint(format!("Run `tarn umount {}` first.", directory.display())));
        }
        entry.unmount(Unmount::Abort).map_err(|error| Failure::at(directory, error))?;
    }
    Ok((resolved, lock))
}

/// The mount on `directory`, which stays there for as long as the lock is held.
pub(crate) fn seize(directory: &Path) -> Result<(MountEntry, MountLock), Failure> {
    let lock = lock(&find(directory)?.directory)?;
    Ok((find(directory)?, lock))
}

/// The mount on `directory`.
pub(crate) fn find(directory: &Path) -> Result<MountEntry, Failure> {
    find_within(directory, 1)
}

/// The mount that `directory` is in.
pub(crate) fn find_around(directory: &Path) -> Result<MountEntry, Failure> {
    find_within(directory, usize::MAX)
}

/// The same, if the mount's own directory is its volume's root, so that paths in it are the volume's.
pub(crate) fn find_whole_around(directory: &Path) -> Result<MountEntry, Failure> {
    let mount = find_around(directory)?;
    let root = mount.directory.metadata()?;
    if (root.ino(), root.dev()) != (Ino::ROOT.0, directory.metadata()?.dev()) {
        return Err(Failure::new("it is not in a mount of a whole volume")
            .hint("Give its path under the directory that `tarn mount` was given."));
    }
    Ok(mount)
}

fn find_within(directory: &Path, levels: usize) -> Result<MountEntry, Failure> {
    let resolved = tarn_fuse::resolve(directory).map_err(|error| Failure::at(directory, error))?;
    let found = resolved.ancestors().take(levels).find_map(|it| MountEntry::at(it).transpose());
    found.transpose()?.ok_or_else(|| nothing_mounted(directory))
}

pub(crate) fn nothing_mounted(directory: &Path) -> Failure {
    Failure::of(Kind::Absent, format!("no volume is mounted at {}", directory.display()))
        .hint("`findmnt -t fuse.tarn,fuseblk.tarn` lists the mounts.")
}

/// The path by which the agent is to know `directory`, which it may have yet to make.
pub(crate) fn for_agent(directory: &Path) -> Result<PathBuf, Failure> {
    let path = path::absolute(directory).map_err(|error| Failure::at(directory, error))?;
    let in_parent = || Some(tarn_fuse::resolve(path.parent()?).ok()?.join(path.file_name()?));
    Ok(tarn_fuse::resolve(&path).ok().or_else(in_parent).unwrap_or(path))
}

/// Whether a program has a file open or works in the volume, through any copy of the mount. The kernel
/// itself refuses an unmount only for those that use this one, and a container has its own.
///
/// A daemon that has `been_silent` is not waited for again.
pub(crate) fn is_used_anywhere(entry: &MountEntry, been_silent: &mut bool) -> bool {
    let answer = (!*been_silent).then(|| Daemon::connect(entry).ok()?.has_open_files()).flatten();
    *been_silent = answer.is_none();
    answer == Some(true) || entry.has_occupants()
}

/// Opens a directory, through which to ask something of the mount that it is in.
pub(crate) fn open_directory(path: &Path) -> Result<File, Failure> {
    let opened = File::options().read(true).custom_flags(libc::O_DIRECTORY).open(path);
    opened.map_err(|error| Failure::at(path, error))
}

pub(crate) fn not_in_a_mount(path: &Path) -> Failure {
    Failure::of(Kind::Absent, format!("{} is not inside a mounted volume", path.display()))
        .hint("`findmnt -t fuse.tarn,fuseblk.tarn` lists the mounts.")
}

/// Makes `path` absolute, and checks that a mount on `mount_point` would not cover it. A daemon
/// that used a file in its own mount would wait for itself, and could not even be killed.
pub(crate) fn outside(mount_point: &Path, path: &Path) -> Result<PathBuf, Failure> {
    let path = path::absolute(path).map_err(|error| Failure::at(path, error))?;
    if leads_into(mount_point, &path, LINKS_MAX) {
        return Err(Failure::new(format!("{} would be inside the mount", path.display()))
            .hint("Keep the cache, the pid file and the AWS files outside the mount point."));
    }
    Ok(path)
}

/// A link may dangle until the mount is there, so those that do are followed by hand.
fn leads_into(mount_point: &Path, path: &Path, links_left: u32) -> bool {
    path.ancestors().any(|part| match (part.canonicalize(), part.read_link()) {
        (Ok(real), _) => real.starts_with(mount_point),
        (_, Ok(target)) if links_left > 0 => {
            leads_into(mount_point, &part.with_file_name(target), links_left - 1)
        }
        _ => false,
    })
}

/// Whether the mount's daemon is surely gone, and not just slow or paused.
pub(crate) fn is_dead(entry: &MountEntry) -> bool {
    // A call that a paused daemon leaves waiting would keep the mount busy.
    let began = Instant::now();
    while let Some(was_killed) = Daemon::connect(entry).ok().and_then(|daemon| daemon.was_killed())
    {
        // The socket outlasts a killed daemon if a thread of that is stuck, or if an heir is about to listen.
        if !was_killed || began.elapsed() > HEIR_PATIENCE {
            return was_killed;
        }
        thread::sleep(HEIR_PATIENCE / 100);
    }
    let (answer, answered) = mpsc::channel();
    let directory = entry.directory.clone();
    let ask = move || answer.send(rustix::fs::statfs(directory).err());
    let Ok(asking) = thread::Builder::new().spawn(ask) else { return false };
    answered.recv_timeout(PATIENCE).is_ok_and(|error| {
        asking.join().is_ok() && matches!(error, Some(Errno::NOTCONN | Errno::CONNABORTED))
    })
}
