//! Opening and creating files, and choosing how each handle uses the page cache.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::FopenFlags;
use parking_lot::Mutex;
use tarn_format::{Attributes, Ino, Kind};
use tarn_fs::{Errno, Handle, NewNode, OpenMode, Result, Stat};

use super::Adapter;
use super::lock_owners::LastLocker;
use crate::nodes::Access;
use crate::own_calls::FileLock;
use crate::place::Place;
use crate::threads::Thread;
use crate::write_calls::{Proof, WriteCalls};

/// What an OPEN or a CREATE asks for.
#[derive(Clone, Copy)]
pub(crate) struct Open {
    pub(crate) thread: Thread,
    /// The `O_` flags.
    pub(crate) flags: i32,
    /// A truncation must clear the set-id bits.
    pub(crate) drop_privileges: bool,
}

pub(super) struct OpenFile {
    pub(super) ino: Ino,
    /// Who has locked through this handle, and whether with `flock`.
    pub(super) lock_owners: Mutex<BTreeMap<(u64, bool), Arc<LastLocker>>>,
    pub(super) access: Access,
    /// The version whose arrival made this open drop the kernel's pages.
    pub(super) dropped_pages_at: Mutex<Option<u64>>,
    pub(super) write_calls: Arc<WriteCalls>,
}

/// The answer to an open.
pub(crate) struct Opened {
    pub(crate) handle: Handle,
    pub(crate) flags: FopenFlags,
    pub(crate) stat: Stat,
}

impl Adapter {
    pub(crate) async fn open(&'static self, ino: Ino, open: Open) -> Result<Opened> {
        let (handle, stat) = self.open_handle(ino, open, self.own_calls.lock(ino)).await?;
        self.register(handle, stat, open)
    }

    pub(crate) async fn create(&self, place: Place, node: NewNode, open: Open) -> Result<Opened> {
        let _changing = self.changing(place.directory);
        let (ino, open) = self.make_or_find(&place, &node, open).await?;
        // A call of our own could need the directory's lock, which this caller holds.
        let (handle, stat) = self.open_handle(ino, open, ready(None)).await?;
        self.catch_up_if(self.nodes.introduce(&stat), &stat).await;
        self.register(handle, stat, open)
    }

    pub(super) fn file(&self, handle: Handle) -> Result<Arc<OpenFile>> {
        self.files.lock().get(&handle).cloned().ok_or(Errno(libc::EBADF))
    }

    /// Returns the file for a CREATE, and how to open it.
    async fn make_or_find(
        &self,
        Place { directory, name }: &Place,
        node: &NewNode,
        open: Open,
    ) -> Result<(Ino, Open)> {
        loop {
            match self.filesystem.make(*directory, name, node).await {
                Ok(made) => {
                    return Ok((made.ino, Open { flags: open.flags & !libc::O_TRUNC, ..open }));
                }
                Err(Errno(libc::EEXIST)) if open.flags & libc::O_EXCL == 0 => {}
                Err(error) => return Err(error),
            }
            // Another mount took the name after the kernel looked. The kernel checks no permission
            // on what it thinks it created, so in doubt ESTALE makes it start again.
            match self.filesystem.lookup(*directory, name).await {
                Ok(found) if open.is_surely_allowed(&found.attributes, node.uid) => {
                    return Ok((found.ino, open));
                }
                Ok(_) => return Err(Errno(libc::ESTALE)),
                Err(Errno(libc::ENOENT)) => {}
                Err(error) => return Err(error),
            }
        }
    }

    async fn open_handle(
        &self,
        ino: Ino,
        open: Open,
        lock: impl Future<Output = Option<FileLock>>,
    ) -> Result<(Handle, Stat)> {
        let mode = OpenMode { write: open.writes(), truncate: open.truncates() };
        if !mode.truncate {
            return self.filesystem.open(ino, mode).await;
        }
        if open.drop_privileges && self.nodes.is_set_id(ino) {
            self.drop_privileges(ino).await?;
        }
        let write_calls = self.nodes.write_calls(ino);
        let _turn = write_calls.between_calls(Proof::Nothing, lock).await;
        self.filesystem.open(ino, mode).await
    }

    fn register(&self, handle: Handle, stat: Stat, open: Open) -> Result<Opened> {
        let wanted = Access {
            reads: open.reads(),
            writes: open.writes(),
            // The cache would put appended bytes where the kernel wrongly thinks the file ends.
            is_direct: open.flags & (libc::O_APPEND | libc::O_DSYNC) == libc::O_APPEND,
        };
        let (access, write_calls) = self.nodes.open(&stat, wanted, self.cache.serves(open.thread));
        let keep_pages = self.nodes.pages_are_current(&stat);
        let file = OpenFile {
            ino: stat.ino,
            lock_owners: Mutex::default(),
            access,
            dropped_pages_at: Mutex::new((!keep_pages).then_some(stat.attributes.version)),
            write_calls,
        };
        self.files.lock().insert(handle, Arc::new(file));
        if self.is_stopping.load(Ordering::Relaxed) {
            return Err(Errno(libc::ENOTCONN));
        }
        let mut flags = FopenFlags::empty();
        flags.set(FopenFlags::FOPEN_KEEP_CACHE, keep_pages);
        flags.set(FopenFlags::FOPEN_DIRECT_IO, access.is_direct);
        Ok(Opened { handle, flags, stat })
    }
}

impl Open {
    fn reads(self) -> bool {
        self.flags & libc::O_ACCMODE != libc::O_WRONLY
    }

    fn writes(self) -> bool {
        self.flags & libc::O_ACCMODE != libc::O_RDONLY || self.truncates()
    }

    fn truncates(self) -> bool {
        self.flags & libc::O_TRUNC != 0
    }

    /// Whether `user` may open this as a regular file, whichever groups they are in.
    fn is_surely_allowed(self, attributes: &Attributes, user: u32) -> bool {
        let access = u16::from(self.reads()) << 2 | u16::from(self.writes()) << 1;
        let needed = if user == attributes.uid { access << 6 } else { access << 3 | access };
        attributes.kind == Kind::File && (user == 0 || attributes.mode & needed == needed)
    }
}
