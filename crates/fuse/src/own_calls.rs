//! Calls that the daemon makes on its own mount, for what no notification can do: take the
//! kernel's lock on a file, and make it take new attributes and see that it has.
//!
//! They reach a file through a name in the root that is too long for any real file. A directory can
//! have only one name, so it is opened by its number, or without that privilege by its path. Their
//! requests come back to us like anybody's, and are known by the thread that made them.

use std::collections::HashMap;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::path::Path;
use std::sync::OnceLock;

use parking_lot::Mutex;
use rustix::fs::{
    AtFlags, Mode, OFlags, ResolveFlags, StatxFlags, chownat, open, openat, openat2, statx,
};
use tarn_format::Ino;
use tokio::sync::oneshot::{self, Receiver, Sender};

use crate::threads::Thread;
use crate::{MountEntry, device};

pub(crate) const NAME_BYTES: usize = 256;
/// The type of the kernel's file handles for FUSE, which hold a node id and a generation.
const FILEID_INO64_GEN: u32 = 0x81;
const PLACE_ONLY: OFlags = OFlags::PATH.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);
const ITSELF: AtFlags = AtFlags::EMPTY_PATH;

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
}

/// What a call is made on.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Target {
    File(Ino),
    /// With the names that lead to it from the root, if they are known.
    Directory(Ino, Option<Vec<Vec<u8>>>),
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

    /// If the mount is out of the tree, it reaches the file through a descriptor of its `writer`.
    pub(crate) async fn lock(&'static self, ino: Ino, writer: Thread) -> Option<FileLock> {
        let (locked, has_lock) = oneshot::channel();
        let call = self.start(Target::File(ino), Some((locked, writer)), touch);
        Some(FileLock { unlock: has_lock.await.ok()?, call })
    }

    /// Has the kernel send a SETATTR, whose reply it never discards. That needs the inode's lock.
    pub(crate) async fn impose_attributes(&'static self, target: Target) {
        let _ = self.start(target, None, touch).await;
    }

    /// Has the kernel ask for the attributes, and returns whether it then has them. Either way, no
    /// LOOKUP or GETATTR from before can change them any more.
    pub(crate) async fn refresh_attributes(&'static self, target: Target) -> Option<bool> {
        let call = self.start(target, None, |inode| {
            let look = |how| {
                let seen = statx(inode, "", ITSELF | how, StatxFlags::BASIC_STATS).ok()?;
                Some((seen.stx_mode, seen.stx_uid, seen.stx_gid, seen.stx_size))
            };
            Some(look(AtFlags::STATX_FORCE_SYNC)? == look(AtFlags::STATX_DONT_SYNC)?)
        });
        call.await.ok()
    }

    /// The inode that `thread` is making a call on, if it is ours.
    pub(crate) fn inode_of(&self, thread: Thread) -> Option<Ino> {
        self.running.lock().get(&thread).map(|call| call.ino)
    }

    /// If a SETATTR from one of our threads is for the lock, waits until that has been given up.
    pub(crate) async fn lend_lock(&self, thread: Thread) -> bool {
        let locked = self.running.lock().get_mut(&thread).and_then(|call| call.locked.take());
        let (Some(locked), (unlock, unlocked)) = (locked, oneshot::channel()) else { return false };
        drop(locked.send(unlock));
        let _ = unlocked.await;
        true
    }

    /// Has a new thread `make` a call on `target`.
    fn start<T: Send + 'static>(
        &'static self,
        target: Target,
        locking: Option<(Sender<Unlock>, Thread)>,
        make: impl FnOnce(BorrowedFd<'_>) -> Option<T> + Send + 'static,
    ) -> Receiver<T> {
        device::without(self.devices, "own-call", move || {
            let (locked, writer) = locking.unzip();
            let call = Call { ino: target.ino(), locked };
            self.running.lock().insert(Thread::current(), call);
            let inode = match self.held_root.get() {
                Some(root) => target.open(root.as_fd()),
                None => self.open_root().and_then(|root| target.open(root.as_fd())),
            };
            let inode = inode.or_else(|| {
                writer?.descriptors().find_map(|path| self.open_as(&path, target.ino()))
            });
            let outcome = inode.and_then(|inode| make(inode.as_fd()));
            self.running.lock().remove(&Thread::current());
            outcome
        })
    }

    fn open_root(&self) -> Option<OwnedFd> {
        self.open_as(&self.mount.directory, Ino::ROOT)
    }

    /// Opens `path` if that is `ino` of this mount, and asks no filesystem about it.
    fn open_as(&self, path: &Path, ino: Ino) -> Option<OwnedFd> {
        let opened = open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let flags = ITSELF | AtFlags::STATX_DONT_SYNC;
        let found = statx(&opened, "", flags, StatxFlags::empty()).ok()?;
        let device = format!("{}:{}", found.stx_dev_major, found.stx_dev_minor);
        (device == self.mount.device && found.stx_ino == ino.0).then_some(opened)
    }
}

impl Target {
    fn ino(&self) -> Ino {
        let (Self::File(ino) | Self::Directory(ino, _)) = self;
        *ino
    }

    fn open(&self, root: BorrowedFd<'_>) -> Option<OwnedFd> {
        match self {
            Self::File(Ino(number)) => {
                openat(root, format!("{number:0NAME_BYTES$}"), PLACE_ONLY, Mode::empty()).ok()
            }
            Self::Directory(Ino::ROOT, _) => root.try_clone_to_owned().ok(),
            Self::Directory(ino, path) => open_by_number(root, *ino).or_else(|| {
                let start = root.try_clone_to_owned().ok()?;
                let end =
                    path.as_ref()?.iter().try_fold(start, |at, name| step(at.as_fd(), name))?;
                let flags = ITSELF | AtFlags::STATX_DONT_SYNC;
                (statx(&end, "", flags, StatxFlags::empty()).ok()?.stx_ino == ino.0).then_some(end)
            }),
        }
    }
}

fn step(directory: BorrowedFd<'_>, name: &[u8]) -> Option<OwnedFd> {
    openat2(directory, name, PLACE_ONLY, Mode::empty(), ResolveFlags::NO_XDEV).ok()
}

/// It needs `CAP_DAC_READ_SEARCH`.
fn open_by_number(root: BorrowedFd<'_>, Ino(number): Ino) -> Option<OwnedFd> {
    let root = openat(root, ".", OFlags::CLOEXEC, Mode::empty()).ok()?;
    let handle = [12, FILEID_INO64_GEN, (number >> 32) as u32, number as u32, 0];
    let flags = (OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC).bits();
    // SAFETY: `handle` is a `struct file_handle` of 12 bytes, and the descriptor is a new one.
    unsafe {
        let opened =
            libc::syscall(libc::SYS_open_by_handle_at, root.as_raw_fd(), &raw const handle, flags);
        (opened >= 0).then(|| OwnedFd::from_raw_fd(opened as RawFd))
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
fn touch(inode: BorrowedFd<'_>) -> Option<()> {
    chownat(inode, "", None, None, ITSELF).ok()
}
