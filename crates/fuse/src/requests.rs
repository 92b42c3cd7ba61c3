//! Decodes each of the kernel's requests, hands it to the adapter and sends the reply.

mod replies;

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use fuser::*;
use tarn_format::{Ino, Kind, LockFamily};
use tarn_fs::{Handle, LockRequest, NewNode, RenameMode, XattrMode};

use self::replies::{Reply, Xattr};
use crate::adapter::{Adapter, Locking, Write};
use crate::cache::Caller;
use crate::convert;
use crate::meter::Operation;
use crate::nodes::Nodes;
use crate::threads::Thread;

/// Without these the kernel would keep locks to itself, or stale pages, or publish a truncation.
const REQUIRED: InitFlags = InitFlags::FUSE_POSIX_LOCKS
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_AUTO_INVAL_DATA)
    .union(InitFlags::FUSE_ATOMIC_O_TRUNC);
const WANTED: InitFlags = InitFlags::FUSE_PARALLEL_DIROPS
    .union(InitFlags::FUSE_HANDLE_KILLPRIV_V2)
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    .union(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
/// The most that the kernel puts in one WRITE.
const PIECE_BYTES_MAX: u32 = 1 << 20;
/// Read-ahead and releases share this allowance, and a cold read holds its place for a whole GET.
const BACKGROUND_REQUESTS_MAX: u16 = 256;

pub(crate) struct Requests {
    /// It must be there by the time the session runs.
    pub(crate) adapter: Arc<OnceLock<&'static Adapter>>,
    pub(crate) nodes: Arc<Nodes>,
}

impl Requests {
    fn adapter(&self) -> &'static Adapter {
        self.adapter.wait()
    }

    fn answer<T, F>(
        &self,
        operation: Operation,
        reply: impl Reply<T>,
        work: impl FnOnce(&'static Adapter) -> F,
    ) where
        F: Future<Output = tarn_fs::Result<T>> + Send + 'static,
    {
        let work = work(self.adapter());
        self.adapter().run(operation, async move { reply.send(work.await) });
    }

    /// Nobody waits for a release, so its reply does not wait for the work.
    fn acknowledge(&self, reply: ReplyEmpty, release: impl Future<Output = ()> + Send + 'static) {
        let _ = self.adapter().start(Operation::Release, release);
        reply.ok();
        self.adapter().linger();
    }

    fn make(&self, parent: INodeNo, name: &OsStr, node: NewNode, reply: ReplyEntry) {
        let name = owned(name);
        self.answer(Operation::Create, reply, |adapter| async move {
            adapter.make(Ino(parent.0), &name, &node).await
        });
    }

    fn set_lock(
        &self,
        request: &Request,
        handle: FileHandle,
        lock: LockRequest,
        lock_type: LockType,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let locking = match lock_type {
            LockType::Unlock => Locking::Unlock,
            _ if wait => Locking::Wait(request.request_id().0),
            _ => Locking::Try,
        };
        self.answer(Operation::Lock, reply, |adapter| {
            adapter.set_lock(Handle(handle.0), Thread(request.pid()), lock, locking)
        });
    }
}

impl Filesystem for Requests {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        config
            .add_capabilities(REQUIRED | WANTED & config.capabilities())
            .map_err(|missing| io::Error::other(format!("this kernel's FUSE lacks {missing:?}")))?;
        if config.capabilities().contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP) {
            self.nodes.allow_bypassing();
        }
        // It would send the pieces of one `O_DIRECT` write side by side, and after it has returned.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
        config.set_max_write(PIECE_BYTES_MAX).expect("within fuser's limits");
        config.set_max_background(BACKGROUND_REQUESTS_MAX).expect("not zero");
        Ok(())
    }

    fn interrupt(&self, _: &Request, request: RequestId) -> Result<(), Errno> {
        self.adapter().interrupt(request.0);
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (adapter, caller) = (self.adapter(), caller(request));
        let (parent, name) = (Ino(parent.0), owned(name));
        adapter.run(Operation::Lookup, async move {
            match adapter.lookup(caller.thread, parent, &name).await {
                Ok((stat, ticket)) => {
                    let note = || adapter.sightings.note_cached((parent, name.clone()), stat.ino);
                    adapter.cache.give_entry((caller, reply), (parent, &name), &stat, ticket, note)
                }
                Err(error) => reply.send(Err(error)),
            }
        });
    }

    fn forget(&self, _: &Request, ino: INodeNo, lookups: u64) {
        self.adapter().forget(Ino(ino.0), lookups);
        self.adapter().linger();
    }

    fn batch_forget(&self, _: &Request, nodes: &[Forget]) {
        nodes.iter().for_each(|node| self.adapter().forget(Ino(node.ino().0), node.nlookup()));
        self.adapter().linger();
    }

    fn getattr(
        &self,
        request: &Request,
        ino: INodeNo,
        handle: Option<FileHandle>,
        reply: ReplyAttr,
    ) {
        let (adapter, caller) = (self.adapter(), caller(request));
        adapter.run(Operation::Stat, async move {
            match adapter.stat(caller.thread, Ino(ino.0)).await {
                Ok((stat, ticket)) => {
                    if handle.is_some() {
                        adapter.note_reader(stat.ino, caller.thread);
                    }
                    adapter.cache.give_attributes((caller, reply), &stat, ticket);
                }
                Err(error) => reply.send(Err(error)),
            }
        });
    }

    /// There is no birth time to add, so this sends the kernel back to `getattr` for good.
    fn statx(
        &self,
        _: &Request,
        _: INodeNo,
        _: Option<FileHandle>,
        _: StatxMask,
        reply: ReplyStatx,
    ) {
        reply.error(Errno::ENOSYS);
    }

    fn setattr(
        &self,
        request: &Request,
        ino: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        drop_privileges: bool,
        reply: ReplyAttr,
    ) {
        let (adapter, thread) = (self.adapter(), Thread(request.pid()));
        if adapter.own_calls.file_of(thread).is_some() {
            return adapter.run(Operation::SetAttr, async move {
                adapter.own_calls.lend_lock(thread).await;
                reply.error(Errno::ECANCELED);
            });
        }
        let handle = handle.map(|handle| Handle(handle.0));
        let changes = convert::attribute_changes(changes, drop_privileges);
        self.answer(Operation::SetAttr, reply, |adapter| {
            adapter.set_attributes(Ino(ino.0), handle, changes)
        });
    }

    fn readlink(&self, _: &Request, ino: INodeNo, reply: ReplyData) {
        self.answer(Operation::Read, reply, |adapter| adapter.filesystem.read_link(Ino(ino.0)));
    }

    fn mknod(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _: Mode,
        device: u32,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let node = NewNode { device, ..new_node(convert::kind(kind), mode, owner) };
        self.make(parent, name, node, reply);
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.make(parent, name, new_node(Kind::Directory, mode, owner), reply);
    }

    fn symlink(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let node = new_node(Kind::Symlink, Mode::from_bits_retain(0o777), owner);
        self.make(parent, name, NewNode { target: owned(target.as_os_str()), ..node }, reply);
    }

    fn link(&self, _: &Request, ino: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = owned(name);
        self.answer(Operation::Create, reply, |adapter| async move {
            adapter.link(Ino(ino.0), Ino(parent.0), &name).await
        });
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = owned(name);
        self.answer(Operation::Remove, reply, |adapter| async move {
            adapter.unlink(Ino(parent.0), &name).await
        });
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = owned(name);
        self.answer(Operation::Remove, reply, |adapter| async move {
            adapter.remove_directory(Ino(parent.0), &name).await
        });
    }

    fn rename(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let mode = match flags.bits() {
            0 => RenameMode::Replace,
            libc::RENAME_NOREPLACE => RenameMode::NoReplace,
            libc::RENAME_EXCHANGE => RenameMode::Exchange,
            _ => return reply.error(Errno::EINVAL),
        };
        let (thread, name, new_name) = (Thread(request.pid()), owned(name), owned(new_name));
        self.answer(Operation::Rename, reply, |adapter| async move {
            adapter
                .rename(thread, (Ino(parent.0), &name), (Ino(new_parent.0), &new_name), mode)
                .await
        });
    }

    fn open(
        &self,
        request: &Request,
        ino: INodeNo,
        flags: OpenFlags,
        drop_privileges: bool,
        reply: ReplyOpen,
    ) {
        self.answer(Operation::Open, reply, |adapter| {
            adapter.open(Thread(request.pid()), Ino(ino.0), flags.0, drop_privileges)
        });
    }

    fn create(
        &self,
        request: &Request,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        flags: OpenFlags,
        drop_privileges: bool,
        owner: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let (name, node) = (owned(name), new_node(Kind::File, mode, owner));
        let thread = Thread(request.pid());
        self.answer(Operation::Create, reply, |adapter| async move {
            adapter.create(thread, Ino(parent.0), &name, &node, flags.0, drop_privileges).await
        });
    }

    fn read(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let thread = Thread(request.pid());
        // Only a read that goes straight to its caller says who that is.
        self.answer(Operation::Read, reply, |adapter| async move {
            match owner {
                Some(_) => adapter.read(Handle(handle.0), offset, length).await,
                None => adapter.read_pages(thread, Handle(handle.0), offset, length).await,
            }
        });
    }

    fn write(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        flags: WriteFlags,
        OpenFlags(open_flags): OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (length, data) = (data.len() as u32, Bytes::copy_from_slice(data));
        let write = Write { thread: Thread(request.pid()), offset, data, flags, open_flags };
        self.answer(Operation::Write, reply, |adapter| async move {
            adapter.write(Handle(handle.0), write).await.map(|()| length)
        });
    }

    fn fallocate(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        self.answer(Operation::Write, reply, |adapter| {
            adapter.allocate(Handle(handle.0), offset, length, mode)
        });
    }

    fn lseek(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        let hole = whence == Whence::Hole;
        self.answer(Operation::Read, reply, |adapter| {
            adapter.filesystem.seek(Handle(handle.0), offset, hole)
        });
    }

    fn flush(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        self.answer(Operation::Close, reply, |adapter| {
            adapter.flush(Handle(handle.0), Thread(request.pid()), owner.0)
        });
    }

    fn fsync(&self, _: &Request, _: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        self.answer(Operation::Fsync, reply, |adapter| adapter.sync(Handle(handle.0)));
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.acknowledge(reply, self.adapter().release(Handle(handle.0)));
    }

    fn opendir(&self, _: &Request, ino: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        self.answer(Operation::Open, reply, |adapter| adapter.open_directory(Ino(ino.0)));
    }

    fn readdir(
        &self,
        _: &Request,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let adapter = self.adapter();
        adapter.run(Operation::List, async move {
            let listed = adapter.list(Ino(ino.0), Handle(handle.0), offset, |line, next| {
                let kind = convert::file_type(line.kind);
                reply.add(INodeNo(line.ino.0), next, kind, OsStr::from_bytes(&line.name))
            });
            let outcome = listed.await;
            reply.send(outcome);
        });
    }

    fn fsyncdir(&self, _: &Request, ino: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        self.answer(Operation::Fsync, reply, |adapter| {
            adapter.sync_directory(Ino(ino.0), Handle(handle.0))
        });
    }

    fn releasedir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.acknowledge(reply, self.adapter().release_directory(Handle(handle.0)));
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        reply.send(Ok(self.adapter().filesystem.totals()));
    }

    fn getxattr(&self, _: &Request, ino: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        let (name, reply) = (owned(name), Xattr { reply, room });
        self.answer(Operation::Xattr, reply, |adapter| async move {
            adapter.get_xattr(Ino(ino.0), &name).await
        });
    }

    fn listxattr(&self, _: &Request, ino: INodeNo, room: u32, reply: ReplyXattr) {
        self.answer(Operation::Xattr, Xattr { reply, room }, |adapter| {
            adapter.list_xattrs(Ino(ino.0))
        });
    }

    fn setxattr(
        &self,
        _: &Request,
        ino: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _: u32,
        _: bool,
        reply: ReplyEmpty,
    ) {
        let mode = match flags.bits() {
            0 => XattrMode::Set,
            libc::XATTR_CREATE => XattrMode::Create,
            libc::XATTR_REPLACE => XattrMode::Replace,
            _ => return reply.error(Errno::EINVAL),
        };
        let (name, value) = (owned(name), value.to_vec());
        self.answer(Operation::Xattr, reply, |adapter| async move {
            adapter.set_xattr(Ino(ino.0), &name, &value, mode).await
        });
    }

    fn removexattr(&self, _: &Request, ino: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = owned(name);
        self.answer(Operation::Xattr, reply, |adapter| async move {
            adapter.remove_xattr(Ino(ino.0), &name).await
        });
    }

    fn getlk(
        &self,
        _: &Request,
        ino: INodeNo,
        _: FileHandle,
        owner: LockOwner,
        first: u64,
        last: u64,
        lock_type: LockType,
        reply: ReplyLock,
    ) {
        let lock =
            LockRequest { first, last, ..whole_file(LockFamily::Range, owner, lock_type, 0) };
        self.answer(Operation::Lock, reply, |adapter| {
            adapter.filesystem.conflicting_lock(Ino(ino.0), lock)
        });
    }

    fn setlk(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        first: u64,
        last: u64,
        lock_type: LockType,
        pid: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let lock =
            LockRequest { first, last, ..whole_file(LockFamily::Range, owner, lock_type, pid) };
        self.set_lock(request, handle, lock, lock_type, wait, reply);
    }

    fn flock(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        lock_type: LockType,
        pid: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let lock = whole_file(LockFamily::Whole, owner, lock_type, pid);
        self.set_lock(request, handle, lock, lock_type, wait, reply);
    }
}

fn caller(request: &Request) -> Caller {
    Caller { request: request.request_id().0, thread: Thread(request.pid()) }
}

fn owned(name: &OsStr) -> Vec<u8> {
    name.as_bytes().to_vec()
}

/// The kernel has already applied the umask.
fn new_node(kind: Kind, mode: Mode, Owner { uid, gid, .. }: Owner) -> NewNode {
    NewNode { kind, mode: mode.bits(), uid, gid, device: 0, target: Vec::new() }
}

fn whole_file(family: LockFamily, owner: LockOwner, lock_type: LockType, pid: u32) -> LockRequest {
    let exclusive = lock_type == LockType::Write;
    LockRequest { owner: owner.0, pid, family, exclusive, first: 0, last: i64::MAX as u64 }
}
