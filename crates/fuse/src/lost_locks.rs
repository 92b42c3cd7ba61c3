//! Keeping a program from changing anything, after a rejoin, while it believes that it holds a lock.
//!
//! A lock may guard any other file, and its holder may leave the work to a child. The kernel does not say
//! which processes share a locked descriptor. So a process is refused if it, or an ancestor, has the
//! locked file open at all, or if that cannot be seen.

use std::collections::BTreeSet;
use std::iter::successors;
use std::time::Duration;

use tarn_format::Ino;
use tarn_fs::{Errno, Result};
use tarn_host::blocking;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::mount_table::MountEntry;
use crate::threads::{Thread, field};

/// A look at a process waits while that is in `exec`, which may in turn be waiting for the caller.
const PATIENCE: Duration = Duration::from_secs(10);

/// The threads that may be looking at once.
static LOOKS: Semaphore = Semaphore::const_new(4);

/// Fails if `caller` may be relying on a lock on one of the files `lost`, which are on `mount`.
pub(crate) async fn require_none_held(
    caller: Thread,
    lost: BTreeSet<Ino>,
    mount: &'static MountEntry,
) -> Result<()> {
    let look = async {
        let permit = LOOKS.acquire().await;
        let look = move || (is_clear(caller, &lost, mount), permit).0;
        blocking::Thread::wait_for_one().await.run(look).await
    };
    if timeout(PATIENCE, look).await == Ok(true) { Ok(()) } else { Err(Errno(libc::EIO)) }
}

/// A daemon without root cannot look at ancestors such as `sshd`, which cannot use its mount either.
fn is_clear(caller: Thread, lost: &BTreeSet<Ino>, mount: &MountEntry) -> bool {
    has_open(caller, lost, mount) == Some(false)
        && successors(caller.parent(), |it| it.parent())
            .all(|ancestor| has_open(ancestor, lost, mount) != Some(true))
}

fn has_open(thread: Thread, files: &BTreeSet<Ino>, mount: &MountEntry) -> Option<bool> {
    let is_among_files = |info: String| {
        let ino = Ino(field(&info, "ino:")?.parse().ok()?);
        let id = field(&info, "mnt_id:").filter(|_| files.contains(&ino))?;
        Some(mount.may_have_id(id, thread.read("mountinfo").unwrap_or_default().as_bytes()))
    };
    Some(thread.descriptor_infos()?.filter_map(is_among_files).any(|is_among| is_among))
}
