//! Opening and creating files, and choosing how each handle uses the page cache.

mod close;

use std::future::ready;

use tarn_format::{Attributes, Ino, Kind};
use tarn_fs::{Errno, Filesystem, Handle, NewNode, OpenMode, Result, Stat};

use super::ioctls::batch_tag;
use super::locks::Locks;
use super::open_files::{OpenFile, OpenFiles};
use super::set_id::SetId;
use crate::caller::Caller;
use crate::dentry::Dentry;
use crate::kernel_cache::KernelCache;
use crate::namespace::Namespace;
use crate::nodes::{Access, Nodes, Unconditional};
use crate::own_calls::{FileLock, OwnCalls};
use crate::replay::Replay;
use crate::threads::Thread;
use crate::write_calls::{Proof, WriteCalls};

/// The flag that the kernel sets when `execve` opens a file.
const EXECUTES: i32 = 0x20;

/// What an OPEN or a CREATE asks for.
#[derive(Clone, Copy)]
pub(crate) struct Open {
    pub(crate) caller: Caller,
    /// The `O_` flags.
    pub(crate) flags: i32,
    /// A truncation must clear the set-id bits.
    pub(crate) drop_privileges: bool,
}

/// The answer to an open.
pub(crate) struct Opened {
    pub(crate) handle: Handle,
    /// The handle's reads and writes bypass the kernel's page cache.
    pub(crate) is_direct: bool,
    pub(crate) stat: Stat,
}

/// Answers the requests that open and close a file.
pub(crate) struct Handles {
    cache: &'static KernelCache,
    filesystem: &'static Filesystem,
    nodes: &'static Nodes,
    own_calls: &'static OwnCalls,
    namespace: &'static Namespace,
    replay: &'static Replay,
    files: &'static OpenFiles,
    locks: &'static Locks,
    set_id: &'static SetId,
}

impl Handles {
    pub(super) fn new(
        cache: &'static KernelCache,
        namespace: &'static Namespace,
        replay: &'static Replay,
        files: &'static OpenFiles,
        locks: &'static Locks,
        set_id: &'static SetId,
    ) -> Self {
        let KernelCache { filesystem, nodes, own_calls, .. } = cache;
        Self { cache, filesystem, nodes, own_calls, namespace, replay, files, locks, set_id }
    }

    pub(crate) async fn open(&'static self, ino: Ino, open: Open) -> Result<Opened> {
        let opened =
            self.open_file(ino, open, |writer| self.own_calls.lock(ino.into(), writer)).await?;
        // The file may have changed since its lookup. Alerts are heeded only for open files, so the
        // kernel has not been told of such a change.
        if open.reads()
            && !open.truncates()
            && let Err(error) = self.cache.catch_up(ino.into(), Some(open.caller.thread)).await
        {
            self.release(opened.handle).await;
            return Err(error);
        }
        if open.flags & EXECUTES != 0 {
            self.replay.outlast_writing(ino).await;
        }
        Ok(opened)
    }

    pub(crate) async fn create(
        &self,
        dentry: Dentry,
        node: NewNode,
        open: Open,
    ) -> Result<Unconditional<Opened>> {
        let _changing = self.namespace.changing(dentry.directory);
        let (found, open) = self.make_or_find(&dentry, &node, open).await?;
        let (node, unsent) = self.namespace.begin_naming(open.caller.thread, &dentry, &found);
        // This cannot take the file's lock by a call of our own: that call could need the
        // directory's lock, which this request's caller holds.
        let opened = self.open_file(found.ino, open, |_| ready(None)).await;
        let opened = opened.inspect_err(|_| self.nodes.forget(node, 1))?;
        self.nodes.tell_by(node, &unsent, &opened.stat);
        Ok(Unconditional(opened, unsent))
    }

    /// Returns the file for a CREATE, and how to open it.
    async fn make_or_find(
        &self,
        Dentry { directory, name }: &Dentry,
        node: &NewNode,
        open: Open,
    ) -> Result<(Stat, Open)> {
        let directory = self.nodes.ino(*directory);
        loop {
            match self.filesystem.names.make(directory, name, node).await {
                Ok(made) => {
                    return Ok((made, Open { flags: open.flags & !libc::O_TRUNC, ..open }));
                }
                Err(Errno(libc::EEXIST)) if open.flags & libc::O_EXCL == 0 => {}
                Err(error) => return Err(error),
            }
            // Another mount took the name after the kernel looked. The kernel checks no permission
            // on what it thinks it created, so in doubt ESTALE makes it start again.
            match self.filesystem.names.lookup(directory, name).await {
                Ok(found) if open.is_surely_allowed(&found.attributes, node.uid) => {
                    return Ok((found, open));
                }
                Ok(_) => return Err(Errno(libc::ESTALE)),
                Err(Errno(libc::ENOENT)) => {}
                Err(error) => return Err(error),
            }
        }
    }

    async fn open_handle<F: Future<Output = Option<FileLock>>>(
        &self,
        ino: Ino,
        open: Open,
        write_calls: &WriteCalls,
        lock: impl FnOnce(Thread) -> F,
    ) -> Result<(Handle, Stat)> {
        let mode = OpenMode { write: open.writes(), truncate: open.truncates() };
        if !mode.truncate {
            return self.filesystem.handles.open(ino, mode).await;
        }
        if open.drop_privileges {
            self.set_id.drop_privileges(open.caller, ino).await?;
        }
        let _turn = write_calls.between_calls(Proof::Nothing, lock).await;
        let opened = self.filesystem.handles.open(ino, mode).await?;
        self.nodes.copy(ino, |copy| copy.resize(|_| 0));
        Ok(opened)
    }

    async fn open_file<F: Future<Output = Option<FileLock>>>(
        &self,
        ino: Ino,
        open: Open,
        lock: impl FnOnce(Thread) -> F,
    ) -> Result<Opened> {
        let is_direct = open.writes_directly() || open.can_call_read();
        let access = Access { reads: open.reads(), writes: open.writes(), is_direct };
        // The node counts as open before its attributes are read, so that another mount's commit is
        // either in `stat` or heeded as an alert.
        let (write_calls, bypass) = self.nodes.open(ino, access);
        let opened = self.open_handle(ino, open, &write_calls, lock).await;
        let (handle, stat) =
            opened.inspect_err(|_| self.nodes.release(ino, access, &write_calls))?;
        let (lock_owners, plain_end, has_written, is_commit_due) = Default::default();
        let file = OpenFile {
            ino,
            lock_owners,
            access,
            is_synchronous: open.flags & libc::O_DSYNC != 0,
            plain_end,
            has_written,
            is_commit_due,
            write_calls,
            bypass,
        };
        self.files.insert(handle, file)?;
        if access.writes {
            self.filesystem.batches.note_open(handle, || batch_tag(open.caller.thread));
        }
        self.cache.drop_old_pages(&stat).await;
        Ok(Opened { handle, is_direct, stat })
    }
}

impl Open {
    fn reads(self) -> bool {
        self.flags & libc::O_ACCMODE != libc::O_WRONLY
    }

    /// Whether the descriptor can be passed to `read`, and so must bypass the page cache. A `read`
    /// from the cache races with a change of size, and can return the zeros that pad the last page.
    /// A program that is opened to be run is only mapped, so it keeps its cached pages.
    fn can_call_read(self) -> bool {
        self.reads() && self.flags & EXECUTES == 0
    }

    /// Whether writes must bypass the page cache. Nearly all must, since any descriptor can be
    /// switched to `O_APPEND`, and the kernel would cache those bytes where it believes that the
    /// file ends. The exception is a synchronous descriptor that does not append. Only for a write
    /// through the cache does the kernel follow the call with an FSYNC, which lets us commit a call
    /// of any size whole.
    fn writes_directly(self) -> bool {
        self.writes() && self.flags & (libc::O_APPEND | libc::O_DSYNC) != libc::O_DSYNC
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
