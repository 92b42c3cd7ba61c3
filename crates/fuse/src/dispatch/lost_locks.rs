//! Keeping a program from changing anything, after a rejoin, while it believes that it holds a lock.
//!
//! A lock may guard any other file, and its holder may leave the work to a child. The kernel does not say
//! which processes share a locked descriptor. So a process is refused if it, or an ancestor, has the
//! locked file open at all. So is one whose descriptors the daemon may not read, since nothing else shows that
//! it is a stranger.

use std::collections::BTreeSet;
use std::iter::successors;
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_fs::{Cause, Io, Result};
use tarn_host::blocking;
use tarn_linux::mount_table::MountEntry;
use tarn_linux::threads::{Shares, Thread, field};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::caller::Caller;
use crate::timing::LOST_LOCKS_PATIENCE;

pub(crate) struct LostLocks {
    mount: MountEntry,
    /// The threads that may be looking at once. A look takes as long as its caller likes, so each user has a share.
    places: Arc<Semaphore>,
    shares: Shares,
    /// The files that the log has named.
    named: Mutex<BTreeSet<Ino>>,
}

impl LostLocks {
    pub(crate) fn new(mount: MountEntry) -> Self {
        Self {
            mount,
            places: Arc::new(Semaphore::new(64)),
            shares: Shares::of(2),
            named: Mutex::default(),
        }
    }

    /// Fails if `caller` may be relying on a lock on one of the files `lost`.
    pub(crate) async fn require_none_held(
        &self,
        caller: Caller,
        lost: BTreeSet<Ino>,
    ) -> Result<()> {
        let look = async {
            let places =
                (self.shares.take(caller.thread).await, self.places.clone().acquire_owned().await);
            let (lost, mount) = (lost.clone(), self.mount.clone());
            let look = move || (is_clear(caller.thread, &lost, &mount), places).0;
            blocking::Thread::wait_for_one().await.run(look).await
        };
        let is_clear = timeout(LOST_LOCKS_PATIENCE, look).await.ok().flatten();
        if is_clear.is_none() {
            self.name_once(lost);
        }
        if is_clear == Some(true) { Ok(()) } else { Err(Io(Cause::LostLock)) }
    }

    /// Tells the operator which files stand in the way, since the programs that are refused may have nothing to do with them.
    fn name_once(&self, lost: BTreeSet<Ino>) {
        let named = std::mem::replace(&mut *self.named.lock(), lost.clone());
        for ino in lost.difference(&named) {
            tracing::warn!(
                "callers that cannot be inspected can change nothing until the lost lock on inode {ino} is given up"
            );
        }
    }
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
