//! The directory that a command names, and whatever is mounted there.

use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{self, Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::io::Errno;
use tarn_fuse::{MountEntry, MountLock, Place, Unmount};

use crate::control::Daemon;
use crate::failure::Failure;

/// A daemon answers `statfs` from memory, so one that takes this long is paused or worse.
const PATIENCE: Duration = Duration::from_secs(2);
const LINKS_MAX: u32 = 8;
const BUSY_RETRIES: usize = 200;
const BUSY_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Resolves a directory to mount on, and clears away what killed mounts left there. It stays free
/// for as long as the lock is held.
pub(crate) fn prepare(directory: &Path) -> Result<(PathBuf, MountLock), Failure> {
    let resolved = tarn_fuse::resolve(directory).map_err(|error| {
        Failure::at(directory, error).hint("The mount point must be an existing directory.")
    })?;
    let lock = lock(&resolved)?;
    while let Some(entry) = MountEntry::at(&resolved)? {
        if !is_dead(&entry) {
            return Err(Failure::new(format!("{} is mounted there already", entry.source))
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

fn lock(resolved: &Path) -> Result<MountLock, Failure> {
    MountLock::take(resolved).map_err(|error| Failure::at(resolved, error))
}

/// The mount on `directory`.
pub(crate) fn find(directory: &Path) -> Result<MountEntry, Failure> {
    find_within(directory, 1)
}

/// The mount that `directory` is in.
pub(crate) fn find_around(directory: &Path) -> Result<MountEntry, Failure> {
    find_within(directory, usize::MAX)
}

fn find_within(directory: &Path, levels: usize) -> Result<MountEntry, Failure> {
    let resolved = tarn_fuse::resolve(directory).map_err(|error| Failure::at(directory, error))?;
    let found = resolved.ancestors().take(levels).find_map(|it| MountEntry::at(it).transpose());
    found.transpose()?.ok_or_else(|| {
        Failure::new(format!("no volume is mounted at {}", directory.display()))
            .hint("`findmnt -t fuse.tarn` lists the mounts.")
    })
}

/// The kernel can keep a mount busy for a moment after a program with several threads has exited.
///
/// The directory's lock is `held` for each try, and is free for others in between.
pub(crate) fn unmount_when_idle(
    entry: &MountEntry,
    mut held: MountLock,
    is_used: fn(&MountEntry) -> bool,
) -> Result<(), Failure> {
    let id = mount_id(&entry.directory);
    for _ in 0..=BUSY_RETRIES {
        let busy = || Err(ErrorKind::ResourceBusy.into());
        match if is_used(entry) { busy() } else { entry.unmount(Unmount::IfIdle) } {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                drop(held);
                thread::sleep(BUSY_RETRY_INTERVAL);
                held = lock(&entry.directory)?;
                // A later mount of the volume can have the same device number.
                if mount_id(&entry.directory) != id {
                    let directory = entry.directory.display();
                    let message = format!("{directory}: the volume is no longer the mount there");
                    return Err(Failure::new(message));
                }
            }
            outcome => return outcome.map_err(|error| Failure::at(&entry.directory, error)),
        }
    }
    Err(Failure::new(format!("{} is in use", entry.directory.display()))
        .hint("Stop the programs that use it (`fuser -m` lists them), or send its daemon SIGTERM."))
}

/// Whether a program has a file open or works in the volume, through any copy of the mount. The kernel
/// itself refuses an unmount only for those that use this one, and a container has its own.
pub(crate) fn is_used_anywhere(entry: &MountEntry) -> bool {
    Daemon::connect(entry).is_ok_and(Daemon::has_open_files) || entry.has_occupants()
}

/// The id of the mount at `directory`, without asking its daemon. Since Linux 6.8 it is never reused.
fn mount_id(directory: &Path) -> Option<u64> {
    let unique = StatxFlags::from_bits_retain(libc::STATX_MNT_ID_UNIQUE);
    Some(statx(CWD, directory, AtFlags::STATX_DONT_SYNC, unique).ok()?.stx_mnt_id)
}

/// The daemon's part in `tarn umount`, which has removed a mount from `unmounted` in its own namespace.
///
/// It succeeds only once nobody can be saving a file, through whatever copies of the mount are left.
pub(crate) fn vacate(
    place: &Place,
    unmounted: &str,
    close_if_idle: impl Fn() -> bool,
) -> Result<(), Failure> {
    follow_unmount(place, unmounted)?;
    for _ in 0..=BUSY_RETRIES {
        if !place.is_connected() || close_if_idle() {
            return Ok(());
        }
        thread::sleep(BUSY_RETRY_INTERVAL);
    }
    Err(Failure::new(format!(
        "{unmounted} has gone from here, but is in use through another mount"
    ))
    .hint("The daemon serves on until that has gone too, or until it gets SIGTERM."))
}

/// If the daemon's mount has not gone with the one on `unmounted`, it follows only if it is idle, and is on that directory.
fn follow_unmount(place: &Place, unmounted: &str) -> Result<(), Failure> {
    let Some(entry) = &place.find(unmounted)? else { return Ok(()) };
    let held = lock(&entry.directory)?;
    // Its number may have gone to another mount during that wait.
    let Some(entry) = &place.find(unmounted)? else { return Ok(()) };
    let own = entry.directory.to_string_lossy();
    let vacated = if own == unmounted && MountEntry::at(&entry.directory)?.as_ref() == Some(entry) {
        unmount_when_idle(entry, held, |_| false)
    } else {
        Err(Failure::new(format!("the volume is still mounted at {own}")))
    };
    vacated.map_err(|failure| {
        failure
            .during(format!("{unmounted} has gone from here, but in the daemon's mount namespace"))
            .hint("To stop the daemon, run `tarn umount` in that namespace.")
    })
}

/// Opens a directory, through which to ask something of the mount that it is in.
pub(crate) fn open_directory(path: &Path) -> Result<File, Failure> {
    let opened = File::options().read(true).custom_flags(libc::O_DIRECTORY).open(path);
    opened.map_err(|error| Failure::at(path, error))
}

pub(crate) fn not_in_a_mount(path: &Path) -> Failure {
    Failure::new(format!("{} is not inside a mounted volume", path.display()))
        .hint("`findmnt -t fuse.tarn` lists the mounts.")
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
    if let Some(was_killed) = Daemon::connect(entry).ok().and_then(|daemon| daemon.was_killed()) {
        return was_killed;
    }
    let (answer, answered) = mpsc::channel();
    let directory = entry.directory.clone();
    let ask = move || answer.send(rustix::fs::statfs(directory).err());
    let Ok(asking) = thread::Builder::new().spawn(ask) else { return false };
    answered.recv_timeout(PATIENCE).is_ok_and(|error| {
        asking.join().is_ok() && matches!(error, Some(Errno::NOTCONN | Errno::CONNABORTED))
    })
}
