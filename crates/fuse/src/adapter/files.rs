//! Open files, from open to release.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use fuser::{FallocateFlags, FopenFlags, WriteFlags};
use futures::future::join_all;
use parking_lot::Mutex;
use tarn_format::{Attributes, Ino, Kind};
use tarn_fs::{AttributeChanges, Errno, Handle, NewNode, OpenMode, Position, Result, Stat};

use super::Adapter;
use crate::lock_owners::LastLocker;
use crate::nodes::{Access, Pages};
use crate::own_calls::FileLock;
use crate::threads::Thread;
use crate::write_calls::{Piece, Progress, Proof, WriteCalls};

pub(super) struct OpenFile {
    pub(super) ino: Ino,
    /// Who has locked through this handle, and whether with `flock`.
    pub(super) lock_owners: Mutex<BTreeMap<(u64, bool), Arc<LastLocker>>>,
    access: Access,
    /// The version whose arrival made this open drop the kernel's pages.
    dropped_pages_at: Mutex<Option<u64>>,
    write_calls: Arc<WriteCalls>,
}

/// The answer to an open.
pub(crate) struct Opened {
    pub(crate) handle: Handle,
    pub(crate) flags: FopenFlags,
    pub(crate) stat: Stat,
}

/// A WRITE request.
pub(crate) struct Write {
    pub(crate) thread: Thread,
    pub(crate) offset: u64,
    pub(crate) data: Bytes,
    pub(crate) flags: WriteFlags,
    /// The descriptor's `O_` flags.
    pub(crate) open_flags: i32,
}

impl Adapter {
    pub(crate) async fn open(
        &'static self,
        thread: Thread,
        ino: Ino,
        flags: i32,
        drop_privileges: bool,
    ) -> Result<Opened> {
        let (handle, stat) =
            self.open_handle(ino, flags, drop_privileges, self.own_calls.lock(ino)).await?;
        self.register(thread, handle, stat, flags)
    }

    pub(crate) async fn create(
        &self,
        thread: Thread,
        parent: Ino,
        name: &[u8],
        node: &NewNode,
        flags: i32,
        drop_privileges: bool,
    ) -> Result<Opened> {
        let _holding = self.changing(parent);
        let (handle, stat) = loop {
            match self.filesystem.make(parent, name, node).await {
                Ok(made) => {
                    break self
                        .open_handle(made.ino, flags & !libc::O_TRUNC, false, ready(None))
                        .await?;
                }
                Err(Errno(libc::EEXIST)) if flags & libc::O_EXCL == 0 => {}
                Err(error) => return Err(error),
            }
            // Another mount took the name after the kernel looked. The kernel checks no permission
            // on what it thinks it created, so in doubt ESTALE makes it start again.
            match self.filesystem.lookup(parent, name).await {
                Ok(found) if surely_may_open(&found.attributes, node.uid, flags) => {
                    // A call of our own could need the lock on `parent` that this caller holds.
                    break self.open_handle(found.ino, flags, drop_privileges, ready(None)).await?;
                }
                Ok(_) => return Err(Errno(libc::ESTALE)),
                Err(Errno(libc::ENOENT)) => {}
                Err(error) => return Err(error),
            }
        };
        if self.nodes.introduce(&stat) == Pages::Behind {
            self.catch_up(&stat).await;
        }
        self.register(thread, handle, stat, flags)
    }

    pub(crate) async fn write(&self, handle: Handle, write: Write) -> Result<()> {
        let Write { thread, offset, data, flags, open_flags } = write;
        let file = self.file(handle)?;
        let _holding = self.notifier.holding(file.ino);
        if flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            // Pages of a shared mapping, which belong to no call.
            return self.filesystem.write(handle, Position::At(offset), data).await;
        }
        let end = offset + data.len() as u64;
        let turn = file.write_calls.admit(Piece { thread, handle, start: offset, end }).await?;
        if flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID) && self.nodes.is_set_id(file.ino) {
            self.drop_privileges(file.ino).await?;
        }
        // The kernel's idea of the end is only as new as its last look.
        let appends = open_flags & libc::O_APPEND != 0;
        let position = if appends { Position::End } else { Position::At(offset) };
        self.filesystem.write(handle, position, data).await?;
        self.nodes.sizes(file.ino, |sizes| sizes.note_written_to(end));
        drop(turn);
        // `RWF_DSYNC`, which the kernel honours only for writes through its cache.
        if file.access.is_direct && open_flags & libc::O_DSYNC != 0 {
            self.sync(handle).await?;
        }
        Ok(())
    }

    pub(crate) async fn allocate(
        &self,
        handle: Handle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
    ) -> Result<()> {
        let zeroing = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE;
        if !(zeroing | FallocateFlags::FALLOC_FL_KEEP_SIZE).contains(mode) {
            return Err(Errno(libc::EOPNOTSUPP));
        }
        // The turn keeps a commit from falling between the two halves.
        let file = self.file(handle)?;
        let _turn = file.write_calls.between_calls(Proof::Locked, ready(None)).await;
        if mode.intersects(zeroing) {
            self.filesystem.punch_hole(handle, offset, length).await?;
        }
        if !mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE) {
            self.filesystem.grow(handle, offset + length).await?;
            self.nodes.sizes(file.ino, |sizes| sizes.note_written_to(offset + length));
        }
        Ok(())
    }

    /// `close()`, of one of the handle's descriptors.
    pub(crate) async fn flush(
        &'static self,
        handle: Handle,
        thread: Thread,
        lock_owner: u64,
    ) -> Result<()> {
        let file = self.file(handle)?;
        self.note_pages_dropped(&file);
        let proof = Proof::Thread(thread);
        let committed = match file.access.writes {
            true => self.committing(&file, proof, self.filesystem.commit(handle)).await,
            false => Ok(()),
        };
        let unlocked = self.unlock_at_close(&file, lock_owner, proof).await;
        committed.and(unlocked)?;
        self.filesystem.settle(handle).await
    }

    pub(crate) async fn sync(&self, handle: Handle) -> Result<()> {
        let file = self.file(handle)?;
        drop(file.write_calls.between_calls(Proof::Locked, ready(None)).await);
        let outcome = self.filesystem.sync(handle).await;
        self.cache.changed_here(file.ino);
        outcome
    }

    /// Stores through a mapping arrive after the last close, so this commits too.
    pub(crate) async fn release(&'static self, handle: Handle) {
        let Some(file) = self.files.lock().remove(&handle) else { return };
        let proof = Proof::Released(handle);
        self.unlock_at_release(&file, handle).await;
        match file.access.writes {
            true => self.committing(&file, proof, self.filesystem.release(handle)).await,
            false => self.filesystem.release(handle).await,
        }
        self.nodes.release(file.ino, file.access);
    }

    /// Lets the calls that are under way finish, and fails all later ones.
    pub(crate) async fn stop_writes(&'static self) {
        let files: Vec<_> = {
            let files = self.files.lock();
            self.stopping.store(true, Ordering::Relaxed);
            files.values().cloned().collect()
        };
        let stop = async |file: &Arc<OpenFile>| {
            let lock = self.own_calls.lock(file.ino);
            *file.write_calls.between_calls(Proof::Nothing, lock).await = Progress::Stopped;
        };
        join_all(files.iter().map(stop)).await;
    }

    pub(super) fn file(&self, handle: Handle) -> Result<Arc<OpenFile>> {
        self.files.lock().get(&handle).cloned().ok_or(Errno(libc::EBADF))
    }

    /// Runs something that may commit the file's staged writes.
    pub(super) async fn committing<T>(
        &'static self,
        file: &OpenFile,
        proof: Proof,
        commit: impl Future<Output = T>,
    ) -> T {
        let _turn = file.write_calls.between_calls(proof, self.own_calls.lock(file.ino)).await;
        let outcome = commit.await;
        self.cache.changed_here(file.ino);
        outcome
    }

    /// The caller drops the pages some time after our reply to its open. Only a later request
    /// shows that it has, and until then other opens must not trust them.
    fn note_pages_dropped(&self, file: &OpenFile) {
        if let Some(version) = file.dropped_pages_at.lock().take() {
            self.nodes.pages_dropped(file.ino, version);
        }
    }

    async fn open_handle(
        &self,
        ino: Ino,
        flags: i32,
        drop_privileges: bool,
        lock: impl Future<Output = Option<FileLock>>,
    ) -> Result<(Handle, Stat)> {
        let truncate = flags & libc::O_TRUNC != 0;
        let mode = OpenMode { write: is_writable(flags), truncate };
        if !truncate {
            return self.filesystem.open(ino, mode).await;
        }
        if drop_privileges && self.nodes.is_set_id(ino) {
            self.drop_privileges(ino).await?;
        }
        let write_calls = self.nodes.write_calls(ino);
        let _turn = write_calls.between_calls(Proof::Nothing, lock).await;
        self.filesystem.open(ino, mode).await
    }

    fn register(
        &self,
        thread: Thread,
        handle: Handle,
        stat: Stat,
        open_flags: i32,
    ) -> Result<Opened> {
        let wanted = Access {
            reads: is_readable(open_flags),
            writes: is_writable(open_flags),
            // The cache would put appended bytes where the kernel wrongly thinks the file ends.
            is_direct: open_flags & (libc::O_APPEND | libc::O_DSYNC) == libc::O_APPEND,
        };
        let (access, write_calls) = self.nodes.open(&stat, wanted, self.cache.serves(thread));
        let keep_pages = self.nodes.pages_are_current(&stat);
        let file = OpenFile {
            ino: stat.ino,
            lock_owners: Mutex::default(),
            access,
            dropped_pages_at: Mutex::new((!keep_pages).then_some(stat.attributes.version)),
            write_calls,
        };
        self.files.lock().insert(handle, Arc::new(file));
        if self.stopping.load(Ordering::Relaxed) {
            return Err(Errno(libc::ENOTCONN));
        }
        let mut flags = FopenFlags::empty();
        flags.set(FopenFlags::FOPEN_KEEP_CACHE, keep_pages);
        flags.set(FopenFlags::FOPEN_DIRECT_IO, access.is_direct);
        Ok(Opened { handle, flags, stat })
    }

    async fn drop_privileges(&self, ino: Ino) -> Result<()> {
        let changes = AttributeChanges { drop_privileges: true, ..AttributeChanges::default() };
        // Catching up would wait for the pages that this caller may be writing.
        self.nodes.tell(&self.filesystem.set_attributes(ino, None, changes).await?);
        self.cache.changed_here(ino);
        Ok(())
    }
}

fn is_readable(flags: i32) -> bool {
    flags & libc::O_ACCMODE != libc::O_WRONLY
}

fn is_writable(flags: i32) -> bool {
    flags & libc::O_ACCMODE != libc::O_RDONLY || flags & libc::O_TRUNC != 0
}

/// Whether `user` may open this as a regular file, whichever groups they are in.
fn surely_may_open(attributes: &Attributes, user: u32, flags: i32) -> bool {
    let access = u16::from(is_readable(flags)) << 2 | u16::from(is_writable(flags)) << 1;
    let needed = if user == attributes.uid { access << 6 } else { access << 3 | access };
    attributes.kind == Kind::File && (user == 0 || attributes.mode & needed == needed)
}
