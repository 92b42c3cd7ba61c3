//! Calls that the daemon makes on its own mount, for what no notification can do: take the
//! kernel's lock on a file, see or lower the size that it has for it, and make it take a new mode.
//!
//! They reach a file through a name in the root that is too long for any real file. Their requests
//! come back to us like anybody's, and are known by the thread that made them.

use std::collections::HashMap;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::OnceLock;
use std::thread;

use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, chownat, open, statx};
use tarn_format::Ino;
use tarn_fs::Stat;
use tokio::sync::oneshot::{self, Receiver, Sender};

use crate::MountEntry;
use crate::threads::Thread;

const NAME_BYTES: usize = 256;

pub(crate) struct OwnCalls {
    mount: MountEntry,
    /// All our descriptors of the connection to the kernel.
    devices: [RawFd; 2],
    /// Only once we are unmounting, since it keeps the mount busy.
    held_root: OnceLock<OwnedFd>,
    running: Mutex<HashMap<Thread, Call>>,
}

struct Call {
    ino: Ino,
    /// Is told when the call has the file's lock, and sent the means to give it up.
    locked: Option<Sender<Unlock>>,
    /// The attributes that the call is to bring to the kernel.
    expected: Option<Stat>,
}

/// Dropping it lets the request that holds the lock be answered.
type Unlock = Sender<()>;

/// The kernel's lock on a file, which every `write()` holds from its first piece to its last.
pub(crate) struct FileLock {
    unlock: Unlock,
    call: Receiver<()>,
}

impl OwnCalls {
    pub(crate) fn new(mount: MountEntry, devices: [RawFd; 2]) -> Self {
        Self { mount, devices, held_root: OnceLock::new(), running: Mutex::default() }
    }

    /// Keeps the calls working after the mount has been detached. Otherwise they give `None`.
    pub(crate) fn hold_on(&self) {
        self.open_root().map(|root| self.held_root.set(root));
    }

    pub(crate) async fn lock(&'static self, ino: Ino) -> Option<FileLock> {
        let (locked, has_lock) = oneshot::channel();
        let call = self.start(Call { ino, locked: Some(locked), expected: None }, touch);
        Some(FileLock { unlock: has_lock.await.ok()?, call })
    }

    /// Has the kernel send a SETATTR, whose reply it never discards. Returns whether that worked.
    pub(crate) async fn impose_attributes(&'static self, ino: Ino) -> bool {
        self.start(Call { ino, locked: None, expected: None }, touch).await.is_ok()
    }

    /// The size that the kernel has. No reply that is already on its way can change it afterwards.
    pub(crate) async fn cached_size(&'static self, ino: Ino) -> Option<u64> {
        self.size(ino, None, AtFlags::STATX_DONT_SYNC).await
    }

    /// Has the kernel ask for the size. If it takes a new one, it then waits for the file's pages.
    pub(crate) async fn refresh_size(&'static self, expected: Stat) {
        self.size(expected.ino, Some(expected), AtFlags::STATX_FORCE_SYNC).await;
    }

    /// The file that `thread` is making a call on, if it is ours.
    pub(crate) fn file_of(&self, thread: Thread) -> Option<Ino> {
        self.running.lock().get(&thread).map(|call| call.ino)
    }

    pub(crate) fn expects(&self, thread: Thread, stat: &Stat) -> bool {
        self.running.lock().get(&thread).is_some_and(|call| call.expected.as_ref() == Some(stat))
    }

    /// If a SETATTR from one of our threads is for the lock, waits until that has been given up.
    pub(crate) async fn lend_lock(&self, thread: Thread) -> bool {
        let locked = self.running.lock().get_mut(&thread).and_then(|call| call.locked.take());
        let (Some(locked), (unlock, unlocked)) = (locked, oneshot::channel()) else { return false };
        drop(locked.send(unlock));
        let _ = unlocked.await;
        true
    }

    async fn size(&'static self, ino: Ino, expected: Option<Stat>, flags: AtFlags) -> Option<u64> {
        let call = self.start(Call { ino, locked: None, expected }, move |root, name| {
            statx(root, name, flags, StatxFlags::SIZE).ok()
        });
        Some(call.await.ok()?.stx_size)
    }

    /// Has a new thread `make` a call, given the root and the file's name in it.
    fn start<T: Send + 'static>(
        &'static self,
        call: Call,
        make: impl FnOnce(BorrowedFd<'_>, String) -> Option<T> + Send + 'static,
    ) -> Receiver<T> {
        let (end, ended) = oneshot::channel();
        let name = format!("{:0NAME_BYTES$}", call.ino.0);
        let _ = thread::Builder::new().name("own-call".into()).spawn(move || {
            self.let_go_of_devices();
            self.running.lock().insert(Thread::current(), call);
            let outcome = match self.held_root.get() {
                Some(root) => make(root.as_fd(), name),
                None => self.open_root().and_then(|root| make(root.as_fd(), name)),
            };
            self.running.lock().remove(&Thread::current());
            outcome.map(|outcome| end.send(outcome));
        });
        ended
    }

    /// A thread that waits for an answer cannot be killed. If it kept the connection open, it would
    /// wait for ever once the others were dead.
    fn let_go_of_devices(&self) {
        for device in self.devices {
            // SAFETY: this thread first gets a table of its own, and never uses these descriptors.
            unsafe {
                libc::syscall(libc::SYS_close_range, device, device, libc::CLOSE_RANGE_UNSHARE)
            };
        }
    }

    fn open_root(&self) -> Option<OwnedFd> {
        let root =
            open(&self.mount.directory, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let found = statx(&root, "", flags, StatxFlags::empty()).ok()?;
        let device = format!("{}:{}", found.stx_dev_major, found.stx_dev_minor);
        (device == self.mount.device && found.stx_ino == Ino::ROOT.0).then_some(root)
    }
}

impl FileLock {
    /// Returns once the call is over, and so no longer keeps the mount busy.
    pub(crate) async fn unlock(self) {
        drop(self.unlock);
        let _ = self.call.await;
    }
}

/// It changes nothing and needs no permission, but the kernel asks us with the file locked.
fn touch(root: BorrowedFd<'_>, name: String) -> Option<()> {
    chownat(root, name, None, None, AtFlags::SYMLINK_NOFOLLOW).ok()
}
