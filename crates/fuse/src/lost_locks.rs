//! Keeping a program from changing anything, after a rejoin, while it believes that it holds a lock.
//!
//! A lock may guard any other file, and its holder may leave the work to a child. The kernel does not say
//! which processes share a locked descriptor. So a process is refused if it, or an ancestor, has the
//! locked file open at all. If that cannot be seen, its user id must stand in for it.

use std::collections::BTreeSet;
use std::iter::successors;
use std::time::Duration;

use tarn_format::Ino;
use tarn_fs::{Errno, Result};
use tarn_host::blocking;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::caller::Caller;
use crate::mount_table::MountEntry;
use crate::threads::{Thread, field};

/// A look at a process waits while that is in `exec`, which may in turn be waiting for the caller.
const PATIENCE: Duration = Duration::from_secs(10);

/// The threads that may be looking at once.
static LOOKS: Semaphore = Semaphore::const_new(4);

/// Fails if `caller` may be relying on a lock on one of the files `lost`, which are on `mount`, and which
/// the users `openers` have open.
pub(crate) async fn require_none_held(
    caller: Caller,
    lost: BTreeSet<Ino>,
    openers: BTreeSet<u32>,
    mount: &'static MountEntry,
) -> Result<()> {
    let look = async {
        let permit = LOOKS.acquire().await;
        let look = move || (is_clear(caller.thread, &lost, mount), permit).0;
        blocking::Thread::wait_for_one().await.run(look).await
    };
    let seen = timeout(PATIENCE, look).await.ok().flatten();
    let is_clear = seen.unwrap_or_else(|| openers.iter().all(|it| are_strangers(*it, caller.user)));
    if is_clear { Ok(()) } else { Err(Errno(libc::EIO)) }
}

/// A child has its parent's user id, unless one of the two is root.
fn are_strangers(one: u32, other: u32) -> bool {
    one != other && one != 0 && other != 0
}

/// `None` if `caller` cannot be inspected. A daemon without root cannot look at ancestors such as `sshd`,
/// which cannot use its mount either.
fn is_clear(caller: Thread, lost: &BTreeSet<Ino>, mount: &MountEntry) -> Option<bool> {
    let mut ancestors = successors(caller.parent(), |it| it.parent());
    Some(
        !has_open(caller, lost, mount)?
            && ancestors.all(|ancestor| has_open(ancestor, lost, mount) != Some(true)),
    )
}

fn has_open(thread: Thread, files: &BTreeSet<Ino>, mount: &MountEntry) -> Option<bool> {
    let is_among_files = |info: String| {
        let ino = Ino(field(&info, "ino:")?.parse().ok()?);
        let id = field(&info, "mnt_id:").filter(|_| files.contains(&ino))?;
        Some(mount.may_have_id(id, thread.read("mountinfo").unwrap_or_default().as_bytes()))
    };
    Some(thread.descriptor_infos()?.filter_map(is_among_files).any(|is_among| is_among))
}
