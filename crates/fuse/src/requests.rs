//! Each of the kernel's requests, and which method of the adapter answers it.

mod arguments;
mod capabilities;
mod couriers;
mod dispatcher;
mod lingering;
mod processors;
mod replies;

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use fuser::*;
use tarn_format::{Ino, Kind};
use tarn_fs::{Handle, NewNode};

use self::arguments::*;
pub(crate) use self::dispatcher::Dispatcher;
use self::replies::{Reply, Xattr};
use crate::adapter::{Adapter, Open, Read, Write};
use crate::convert;
use crate::meter::Operation;
use crate::place::NodeId;

pub(crate) struct Requests {
    /// It must be there by the time the session runs.
    pub(crate) dispatcher: Arc<OnceLock<&'static Dispatcher>>,
}

impl Requests {
    fn dispatcher(&self) -> &'static Dispatcher {
        self.dispatcher.wait()
    }

    fn adapter(&self) -> &'static Adapter {
        &self.dispatcher().adapter
    }
}

// With one parameter a line, the many that we ignore would bury the rest.
#[rustfmt::skip]
impl Filesystem for Requests {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        capabilities::negotiate(config)
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        reply.send(Ok(self.adapter().filesystem.totals()));
    }

    // Lookups and attributes.

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let work = self.adapter().lookup(thread(request), place(parent, name));
        self.dispatcher().answer_step(Operation::Lookup, reply, work);
    }

    fn forget(&self, _: &Request, ino: INodeNo, lookups: u64) {
        self.adapter().forget(NodeId(ino.0), lookups);
        self.dispatcher().linger();
    }

    fn batch_forget(&self, _: &Request, nodes: &[Forget]) {
        nodes.iter().for_each(|node| self.adapter().forget(NodeId(node.ino().0), node.nlookup()));
        self.dispatcher().linger();
    }

    fn getattr(
        &self, request: &Request, ino: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr,
    ) {
        let handle = handle.map(|handle| Handle(handle.0));
        let work = self.adapter().stat(thread(request), NodeId(ino.0), handle);
        self.dispatcher().answer_step(Operation::Stat, reply, work);
    }

    /// There is no birth time to add, so this sends the kernel back to `getattr` for good.
    fn statx(
        &self, _: &Request, _: INodeNo, _: Option<FileHandle>, _: StatxMask, reply: ReplyStatx,
    ) {
        reply.error(Errno::ENOSYS);
    }

    fn setattr(
        &self, request: &Request, ino: INodeNo, changes: SetAttr, handle: Option<FileHandle>,
        drop_privileges: bool, reply: ReplyAttr,
    ) {
        let handle = handle.map(|handle| Handle(handle.0));
        let (node, changes) = (NodeId(ino.0), attribute_changes(changes));
        let work = self.adapter().set_attributes(caller(request), node, handle, changes, drop_privileges);
        self.dispatcher().answer(Operation::SetAttr, reply, work);
    }

    fn readlink(&self, _: &Request, ino: INodeNo, reply: ReplyData) {
        let work = self.adapter().filesystem.read_link(Ino(ino.0));
        self.dispatcher().answer(Operation::Read, reply, work);
    }

    // Names.

    fn mknod(
        &self, request: &Request, parent: INodeNo, name: &OsStr, kind: FileType, mode: Mode, _: Mode,
        device: u32, owner: Owner, _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let node = NewNode { device, ..new_node(convert::kind(kind), mode, owner) };
        let work = self.adapter().make(thread(request), place(parent, name), node);
        self.dispatcher().answer(Operation::Create, reply, work);
    }

    fn mkdir(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, _: Mode, owner: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let node = new_node(Kind::Directory, mode, owner);
        let work = self.adapter().make(thread(request), place(parent, name), node);
        self.dispatcher().answer(Operation::Create, reply, work);
    }

    fn symlink(
        &self, request: &Request, parent: INodeNo, name: &OsStr, target: &Path, owner: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let (mode, target) = (Mode::from_bits_retain(0o777), bytes(target.as_os_str()));
        let node = NewNode { target, ..new_node(Kind::Symlink, mode, owner) };
        let work = self.adapter().make(thread(request), place(parent, name), node);
        self.dispatcher().answer(Operation::Create, reply, work);
    }

    fn link(
        &self, request: &Request, ino: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry,
    ) {
        let work = self.adapter().link(thread(request), Ino(ino.0), place(parent, name));
        self.dispatcher().answer(Operation::Create, reply, work);
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let work = self.adapter().unlink(place(parent, name));
        self.dispatcher().answer(Operation::Remove, reply, work);
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let work = self.adapter().remove_directory(place(parent, name));
        self.dispatcher().answer(Operation::Remove, reply, work);
    }

    fn rename(
        &self, request: &Request, parent: INodeNo, name: &OsStr, new_parent: INodeNo,
        new_name: &OsStr, flags: RenameFlags, _: Option<Owner>, reply: ReplyEmpty,
    ) {
        let Some(mode) = rename_mode(flags) else { return reply.error(Errno::EINVAL) };
        let (from, to) = (place(parent, name), place(new_parent, new_name));
        let work = self.adapter().rename(thread(request), from, to, mode);
        self.dispatcher().answer(Operation::Rename, reply, work);
    }

    // Open files.

    fn open(
        &self, request: &Request, ino: INodeNo, OpenFlags(flags): OpenFlags, drop_privileges: bool,
        reply: ReplyOpen,
    ) {
        let open = Open { caller: caller(request), flags, drop_privileges };
        self.dispatcher().answer(Operation::Open, reply, self.adapter().open(Ino(ino.0), open));
    }

    fn create(
        &self, request: &Request, parent: INodeNo, name: &OsStr, mode: Mode, _: Mode,
        OpenFlags(flags): OpenFlags, drop_privileges: bool, owner: Owner,
        _: &[SecurityContext<'_>], reply: ReplyCreate,
    ) {
        let open = Open { caller: caller(request), flags, drop_privileges };
        let node = new_node(Kind::File, mode, owner);
        let work = self.adapter().create(place(parent, name), node, open);
        self.dispatcher().answer(Operation::Create, reply, work);
    }

    fn read(
        &self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, length: u32,
        _: OpenFlags, owner: Option<LockOwner>, reply: ReplyData,
    ) {
        // Only a read that goes straight to its caller says who that is.
        let read = Read { offset, length, caller: owner.map(|_| thread(request)) };
        let work = self.adapter().read(Handle(handle.0), read);
        self.dispatcher().answer(Operation::Read, reply, work);
    }

    fn write(
        &self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, data: &[u8],
        flags: WriteFlags, OpenFlags(open_flags): OpenFlags, _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let data = Bytes::copy_from_slice(data);
        let write = Write { caller: caller(request), offset, data, flags, open_flags };
        let work = self.adapter().write(Handle(handle.0), write);
        self.dispatcher().answer(Operation::Write, reply, work);
    }

    fn fallocate(
        &self, request: &Request, _: INodeNo, handle: FileHandle, offset: u64, length: u64,
        mode: FallocateFlags, reply: ReplyEmpty,
    ) {
        let work = self.adapter().allocate(thread(request), Handle(handle.0), offset, length, mode);
        self.dispatcher().answer(Operation::Write, reply, work);
    }

    fn copy_file_range(
        &self, request: &Request, _: INodeNo, source: FileHandle, from: u64, _: INodeNo,
        target: FileHandle, to: u64, length: u64, _: CopyFileRangeFlags, reply: ReplyCopyFileRange,
    ) {
        let (source, target) = ((Handle(source.0), from), (Handle(target.0), to));
        let length = length.try_into().unwrap_or(u32::MAX);
        let work = self.adapter().copy(caller(request), source, target, length);
        self.dispatcher().answer(Operation::Write, reply, work);
    }

    fn lseek(
        &self, _: &Request, _: INodeNo, handle: FileHandle, offset: u64, whence: Whence,
        reply: ReplyLseek,
    ) {
        let work = self.adapter().filesystem.seek(Handle(handle.0), offset, whence == Whence::Hole);
        self.dispatcher().answer(Operation::Read, reply, work);
    }

    fn flush(
        &self, request: &Request, _: INodeNo, handle: FileHandle, owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        let work = self.adapter().close(Handle(handle.0), thread(request), owner.0);
        self.dispatcher().answer(Operation::Close, reply, work);
    }

    fn fsync(&self, _: &Request, _: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        self.dispatcher().answer(Operation::Fsync, reply, self.adapter().sync(Handle(handle.0)));
    }

    fn release(
        &self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>,
        _: bool, reply: ReplyEmpty,
    ) {
        self.dispatcher().acknowledge(reply, self.adapter().release(Handle(handle.0)));
    }

    // Open directories.

    fn opendir(&self, _: &Request, ino: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        self.dispatcher().answer(Operation::Open, reply, self.adapter().open_directory(NodeId(ino.0)));
    }

    fn readdir(
        &self, _: &Request, ino: INodeNo, handle: FileHandle, offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let adapter = self.adapter();
        self.dispatcher().run(Operation::List, async move {
            let listed = adapter.list(NodeId(ino.0), Handle(handle.0), offset, |line, next| {
                let kind = convert::file_type(line.kind);
                reply.add(INodeNo(line.ino.0), next, kind, OsStr::from_bytes(&line.name))
            });
            let outcome = listed.await;
            reply.send(outcome);
        });
    }

    fn fsyncdir(&self, _: &Request, ino: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        let work = self.adapter().sync_directory(NodeId(ino.0), Handle(handle.0));
        self.dispatcher().answer(Operation::Fsync, reply, work);
    }

    fn releasedir(
        &self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty,
    ) {
        self.dispatcher().acknowledge(reply, self.adapter().release_directory(Handle(handle.0)));
    }

    fn ioctl(
        &self, request: &Request, node: INodeNo, handle: FileHandle, _: IoctlFlags, number: u32,
        argument: &[u8], _: u32, reply: ReplyIoctl,
    ) {
        let (target, argument) = ((NodeId(node.0), Handle(handle.0)), Bytes::copy_from_slice(argument));
        let work = self.adapter().ioctl(caller(request), target, number, argument);
        self.dispatcher().answer(Operation::Stat, reply, work);
    }

    // Extended attributes.

    fn getxattr(&self, _: &Request, ino: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        let work = self.adapter().get_xattr(NodeId(ino.0), bytes(name));
        self.dispatcher().answer(Operation::Xattr, Xattr { reply, room }, work);
    }

    fn listxattr(&self, request: &Request, ino: INodeNo, room: u32, reply: ReplyXattr) {
        let work = self.adapter().list_xattrs(caller(request), NodeId(ino.0));
        self.dispatcher().answer(Operation::Xattr, Xattr { reply, room }, work);
    }

    fn setxattr(
        &self, _: &Request, ino: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, _: u32,
        _: bool, reply: ReplyEmpty,
    ) {
        let Some(mode) = xattr_mode(flags) else { return reply.error(Errno::EINVAL) };
        let work = self.adapter().set_xattr(NodeId(ino.0), bytes(name), value.to_vec(), mode);
        self.dispatcher().answer(Operation::Xattr, reply, work);
    }

    fn removexattr(&self, _: &Request, ino: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let work = self.adapter().remove_xattr(NodeId(ino.0), bytes(name));
        self.dispatcher().answer(Operation::Xattr, reply, work);
    }

    // Locks.

    fn getlk(
        &self, _: &Request, ino: INodeNo, _: FileHandle, owner: LockOwner, first: u64, last: u64,
        lock_type: LockType, reply: ReplyLock,
    ) {
        let lock = lock(owner, 0, lock_type, Some((first, last)));
        let work = self.adapter().test_lock(Ino(ino.0), lock);
        self.dispatcher().answer(Operation::Lock, reply, work);
    }

    fn setlk(
        &self, request: &Request, _: INodeNo, handle: FileHandle, owner: LockOwner, first: u64,
        last: u64, lock_type: LockType, pid: u32, wait: bool, reply: ReplyEmpty,
    ) {
        let lock = lock(owner, pid, lock_type, Some((first, last)));
        let locking = locking(request, lock_type, wait);
        let work = self.adapter().set_lock(Handle(handle.0), thread(request), lock, locking);
        self.dispatcher().answer(Operation::Lock, reply, work);
    }

    fn flock(
        &self, request: &Request, _: INodeNo, handle: FileHandle, owner: LockOwner,
        lock_type: LockType, pid: u32, wait: bool, reply: ReplyEmpty,
    ) {
        let lock = lock(owner, pid, lock_type, None);
        let locking = locking(request, lock_type, wait);
        let work = self.adapter().set_lock(Handle(handle.0), thread(request), lock, locking);
        self.dispatcher().answer(Operation::Lock, reply, work);
    }

    fn interrupt(&self, _: &Request, request: RequestId) -> Result<(), Errno> {
        self.adapter().interrupt(request.0);
        Ok(())
    }
}
