//! Calls that the daemon makes on its own mount, for what no notification can do: take the
//! kernel's lock on a file, and see or lower the size that the kernel has for it.
//!
//! They reach a file through a name in the root that is too long for any real file. Their requests
//! come back to us like anybody's, and are known by the thread that made them.

use std::collections::HashMap;
use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, chownat, open, openat, statx};
use tarn_format::Ino;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::mount_table::MountEntry;
use crate::threads::Thread;

const NAME_BYTES: usize = 256;
const BY_PATH: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);
const AS_CACHED: AtFlags = AtFlags::EMPTY_PATH.union(AtFlags::STATX_DONT_SYNC);

pub(crate) struct OwnCalls {
    mount: MountEntry,
    /// Only once we are unmounting, since it keeps the mount busy.
    held_root: OnceLock<Option<Arc<OwnedFd>>>,
    running: Mutex<HashMap<Thread, Call>>,
}

struct Call {
    ino: Ino,
    /// Is told when the call has the file's lock, and sent the means to give it up.
    locked: Option<oneshot::Sender<Unlock>>,
}

/// Dropping it lets the request that holds the lock be answered.
type Unlock = oneshot::Sender<()>;

/// The kernel's lock on a file, which every `write()` holds from its first piece to its last.
pub(crate) struct FileLock {
    unlock: Unlock,
    call: JoinHandle<Option<()>>,
}

/// The size that the kernel has for a file.
pub(crate) struct KernelSize {
    calls: &'static OwnCalls,
    ino: Ino,
    file: Arc<OwnedFd>,
}

impl OwnCalls {
    pub(crate) fn new(mount: MountEntry) -> Self {
        Self { mount, held_root: OnceLock::new(), running: Mutex::default() }
    }

    /// Keeps the calls working after the mount has been detached. Otherwise they give `None`.
    pub(crate) fn hold_on(&self) {
        let _ = self.held_root.set(self.root());
    }

    pub(crate) async fn lock(&'static self, ino: Ino) -> Option<FileLock> {
        let (locked, has_lock) = oneshot::channel();
        // It changes nothing and needs no permission, but the kernel asks us with the file locked.
        let call = self.start(Call { ino, locked: Some(locked) }, move || {
            chownat(self.root()?, name_of(ino), None, None, AtFlags::SYMLINK_NOFOLLOW).ok()
        });
        Some(FileLock { unlock: has_lock.await.ok()?, call })
    }

    pub(crate) async fn size(&'static self, ino: Ino) -> Option<KernelSize> {
        let reach = move || openat(self.root()?, name_of(ino), BY_PATH, Mode::empty()).ok();
        let file = self.start(Call { ino, locked: None }, reach).await.ok()??;
        Some(KernelSize { calls: self, ino, file: file.into() })
    }

    /// The file that `thread` is making a call on, if it is ours.
    pub(crate) fn file_of(&self, thread: Thread) -> Option<Ino> {
        self.running.lock().get(&thread).map(|call| call.ino)
    }

    /// Answers for a SETATTR from one of our threads, by waiting until the lock is given up.
    pub(crate) async fn lend_lock(&self, thread: Thread) {
        let (unlock, unlocked) = oneshot::channel();
        let locked = self.running.lock().get_mut(&thread).and_then(|call| call.locked.take());
        drop(locked.map(|locked| locked.send(unlock)));
        let _ = unlocked.await;
    }

    fn start<T: Send + 'static>(
        &'static self,
        call: Call,
        make: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        spawn_blocking(move || {
            self.running.lock().insert(Thread::current(), call);
            let outcome = make();
            self.running.lock().remove(&Thread::current());
            outcome
        })
    }

    fn root(&self) -> Option<Arc<OwnedFd>> {
        if let Some(root) = self.held_root.get() {
            return root.clone();
        }
        let root = open(&self.mount.directory, BY_PATH, Mode::empty()).ok()?;
        let found = statx(&root, "", AS_CACHED, StatxFlags::empty()).ok()?;
        let device = format!("{}:{}", found.stx_dev_major, found.stx_dev_minor);
        (device == self.mount.device && found.stx_ino == Ino::ROOT.0).then(|| root.into())
    }
}

impl FileLock {
    /// Returns once the call is over, and so no longer keeps the mount busy.
    pub(crate) async fn unlock(self) {
        drop(self.unlock);
        let _ = self.call.await;
    }
}

impl KernelSize {
    pub(crate) fn get(&self) -> Option<u64> {
        statx(&self.file, "", AS_CACHED, StatxFlags::SIZE).ok().map(|found| found.stx_size)
    }

    /// Has the kernel ask for the size. If it takes a new one, it then waits for the file's pages.
    pub(crate) fn refresh(&self) {
        let (file, flags) = (self.file.clone(), AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC);
        let ask = move || _ = statx(file, "", flags, StatxFlags::SIZE);
        self.calls.start(Call { ino: self.ino, locked: None }, ask);
    }
}

fn name_of(ino: Ino) -> String {
    format!("{:0NAME_BYTES$}", ino.0)
}
