//! Removing a mount once nothing uses it, for `tarn umount` and for the daemon that it asks.

use std::io::ErrorKind;
use std::path::Path;
use std::thread;
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use tarn_api::Kind;
use tarn_fuse::{MountEntry, MountLock, Place, Unmount};

use crate::failure::Failure;

const BUSY_RETRIES: usize = 200;
const BUSY_RETRY_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) fn lock(resolved: &Path) -> Result<MountLock, Failure> {
    MountLock::take(resolved).map_err(|error| Failure::at(resolved, error))
}

/// The kernel can keep a mount busy for a moment after a program with several threads has exited.
///
/// The directory's lock is `held` for each try, and is free for others in between.
pub(crate) fn unmount_when_idle(
    entry: &MountEntry,
    mut held: MountLock,
    mut is_used: impl FnMut(&MountEntry) -> bool,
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
    Err(Failure::of(Kind::Busy, format!("{} is in use", entry.directory.display()))
        .hint("Stop the programs that use it (`fuser -m` lists them), or send its daemon SIGTERM."))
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
    Err(Failure::of(
        Kind::Busy,
        format!("{unmounted} has gone from here, but is in use through another mount"),
    )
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
        Err(Failure::of(Kind::Busy, format!("the volume is still mounted at {own}")))
    };
    vacated.map_err(|failure| {
        failure
            .during(format!("{unmounted} has gone from here, but in the daemon's mount namespace"))
            .hint("To stop the daemon, run `tarn umount` in that namespace.")
    })
}
