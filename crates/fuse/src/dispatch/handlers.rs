//! Each of the kernel's requests, and which part of the adapter answers it.

use std::future::ready;

use fuse_abi::linux::*;
use futures::TryFutureExt;
use tarn_format::Ino;
use tarn_fs::{Cause, Errno, Filesystem, Handle, Io, NewNode, Result, boxed};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_mirror::is_limbo;

use super::Exchange;
use super::arguments::*;
use super::heading::Heading;
use super::replies::{Page, Reply};
use super::request::{Op, Request};
use super::table::Effect;
use crate::caller::Origin;
use crate::files::{Read, Write};
use crate::ioctls::{AWAIT_FAILURE, BARRIER, BEGIN_RUN, CATCH_UP};
use crate::locks::Locking;
use crate::losers::Way;
use crate::programs::{has_lost_lmdb_lock, require_no_old_lmdb_data};
use crate::write_calls::is_short_piece;

impl<'a> Exchange<'a> {
    /// Returns the reply, if there is one to send now.
    pub(super) fn start(mut self, request: &Request<'_>) -> Result<Option<Reply>> {
        let (adapter, caller) = (&self.scope.get().adapter, self.caller);
        let Heading { node, effect, .. } = self.heading;
        // A file's node id is its inode number. Only a directory can have a node with another id.
        let (file, thread) = (Ino(node.0), caller.thread);
        let (id, owner) = (request.raw.first_id(), request.raw.user_and_group());
        if caller.origin == Origin::Replay && effect.is_part_of_call() {
            return self.start_replayed(request);
        }
        match request.op {
            Op::Undecodable(error) => Err(error),
            // It stands for no directory that a program could mean, and `chmod ..` sends no GETATTR first.
            _ if is_limbo(node) && effect != Effect::Forgets && !caller.is_own() => {
                Err(Errno(libc::ESTALE))
            }
            // A program whose write has been refused must not go on to remove or replace its old copy.
            _ if effect.changes_names() && adapter.cache.is_stopping() => {
                Err(Errno(libc::ENOTCONN))
            }

            // Lookups and attributes.
            Op::Lookup { name } => {
                let dentry = request.dentry(name);
                self.answer(|| async move { adapter.namespace.lookup(caller, &dentry).await })
            }
            Op::Forget { lookups } => {
                self.scope.get().forget(node, lookups);
                Ok(None)
            }
            Op::BatchForget(all) => {
                for one in all {
                    let fuse_forget_one { nodeid, nlookup } = zerocopy::transmute!(*one);
                    self.scope.get().forget(NodeId(nodeid), nlookup);
                }
                Ok(None)
            }
            Op::GetAttr(handle) => {
                let stat = move || adapter.attributes.stat(caller, node, handle);
                let losers = &adapter.losers;
                match handle {
                    Some(it) => self.answer(|| losers.guard(caller, (file, it, Way::Call), stat)),
                    None => self.answer(|| stat().and_then(move |it| losers.screen(caller, it))),
                }
            }
            Op::SetAttr(set) => {
                let handle = self.heading.handle;
                if let Some(handle) = handle.filter(|_| set.valid & FATTR_LOCKOWNER != 0) {
                    adapter.note_writer(handle, set.lock_owner, caller.user);
                }
                let (changes, drops_privileges) =
                    (attribute_changes(&set), set.valid & FATTR_KILL_SUIDGID != 0);
                let check = adapter.check(caller, [node; 2]);
                self.answer(|| async move {
                    let is_truncation = changes.size.is_some();
                    let set = adapter
                        .attributes
                        .set_attributes(&check, node, handle, changes, drops_privileges)
                        .await;
                    is_truncation.then(|| adapter.cache.lost_writes.sizes.note_change(file));
                    set
                })
            }
            Op::ReadLink => self.answer(|| adapter.cache.filesystem.inodes.read_link(file)),
            Op::StatFs => self.answer(|| async move {
                adapter.namespace.note_statfs(caller, node).await?;
                let filesystem = &adapter.cache.filesystem;
                // This first, since it brings a dormant mount's totals up to date too.
                let space = filesystem.quotas.space().await?;
                Ok((filesystem.totals(), space))
            }),

            // Names.
            Op::Make { name, mode, device, target } => {
                let new = NewNode { device, target: target.to_vec(), ..new_node(owner, mode)? };
                let (dentry, check) = (request.dentry(name), adapter.check(caller, [node; 2]));
                self.answer(|| async move { adapter.names.make(&check, dentry, new).await })
            }
            Op::Link { name, linked } => {
                let (dentry, check) = (request.dentry(name), adapter.check(caller, [node, linked]));
                self.answer(
                    || async move { adapter.names.link(&check, Ino(linked.0), dentry).await },
                )
            }
            Op::Unlink { name } => {
                let (dentry, check) = (request.dentry(name), adapter.check(caller, [node; 2]));
                self.heading.files = [adapter.namespace.locked_file(thread, &dentry), None];
                self.answer(|| async move { adapter.names.unlink(&check, dentry).await })
            }
            Op::RmDir { name } => {
                let (dentry, check) = (request.dentry(name), adapter.check(caller, [node; 2]));
                self.heading.directories = [adapter.cache.nodes.directory_found_at(&dentry), None];
                self.answer(|| async move {
                    let hand_over = adapter.sqlite.hand_over_guarded_database(caller, &dentry);
                    adapter.names.remove_directory(&check, dentry.clone(), hand_over).await
                })
            }
            Op::Rename { name, new_directory: directory, new_name, flags } => {
                let (from, to) =
                    (request.dentry(name), Dentry { directory, name: new_name.to_vec() });
                let (mode, check) = (rename_mode(flags)?, adapter.check(caller, [node, directory]));
                self.heading.directories =
                    [&from, &to].map(|it| adapter.cache.nodes.directory_found_at(it));
                let files = [&from, &to].map(|it| adapter.namespace.locked_file(thread, it));
                self.heading.files = files;
                self.answer(|| async move {
                    let renamed = adapter.names.rename(id, &check, &from, &to, files, mode).await;
                    if matches!(renamed, Err(Io(_))) {
                        Box::pin(adapter.note_failed_rename(&from, &to)).await;
                    }
                    renamed
                })
            }

            // Open files.
            Op::Open(_) if caller.is_own() => Ok(Some(Reply::of_own_open())),
            Op::Open(fuse_open_in { flags, open_flags }) => {
                let (how, channel) = (open(caller, flags, open_flags), &self.scope.get().channel);
                self.answer(|| async move {
                    adapter
                        .losers
                        .admit_open(caller, (file, how.flags), channel.catch_up())
                        .await?;
                    let opened = adapter.handles.open(file, how).await;
                    opened.inspect(|opened| adapter.note_opened(opened.handle, id))
                })
            }
            Op::Create(fuse_create_in { flags, mode, open_flags, .. }, name) => {
                let (new, how) = (new_node(owner, mode)?, open(caller, flags, open_flags));
                let (dentry, check) = (request.dentry(name), adapter.check(caller, [node; 2]));
                self.answer(|| async move {
                    let created = adapter.handles.create(&check, dentry, new, how).await?;
                    adapter.note_opened(created.0.handle, id);
                    Ok(Reply::of_created(created))
                })
            }
            Op::Read(fuse_read_in { fh, offset, size, .. })
            | Op::FillPages(fuse_read_in { fh, offset, size, .. }) => {
                let caller = (!self.heading.fills_pages()).then_some(thread);
                if caller.is_some() && offset == 0 {
                    adapter.sqlite.note_start_read(Handle(fh), size);
                }
                let (handle, read) = (Handle(fh), Read { offset, length: size, caller });
                let way = if caller.is_some() { Way::Call } else { Way::Pages };
                let screen = move |bytes| async move {
                    if way == Way::Pages && has_lost_lmdb_lock(&adapter.cache) {
                        Box::pin(require_no_old_lmdb_data(&adapter.cache, handle, file)).await?;
                    }
                    adapter.sqlite.check_read(handle).map(|()| bytes)
                };
                let read = move || adapter.reads.read(handle, thread, read).and_then(screen);
                let work = || adapter.losers.guard(self.caller, (file, handle, way), read);
                self.answer_for_open_file(work)
            }
            Op::Write(write, bytes) | Op::WriteBack(write, bytes) => {
                let fuse_write_in { fh, offset, size, write_flags, lock_owner, flags, .. } = write;
                adapter.note_handle_used(Handle(fh));
                // Such a call is saved whole, and its program would write again what follows a piece that failed.
                let is_synchronous = flags as i32 & libc::O_DSYNC != 0;
                if is_synchronous
                    && !is_short_piece(size as usize, 1)
                    && adapter.cache.filesystem.succession.estate().is_kept()
                {
                    self.scope.get().channel.keep_buffers_resident();
                }
                if write_flags & FUSE_WRITE_LOCKOWNER != 0 {
                    adapter.note_writer(Handle(fh), lock_owner, caller.user);
                }
                let write = Write {
                    caller,
                    offset,
                    data: adapter.cache.filesystem.writes.receive(bytes),
                    is_from_mapping: effect == Effect::WritesBack,
                    is_copied: false,
                    drops_privileges: write_flags & FUSE_WRITE_KILL_SUIDGID != 0,
                    open_flags: flags as i32,
                };
                let work = || adapter.writes.write(Handle(fh), write);
                self.answer_for_write(|| work().map_ok(Reply::of_written))
            }
            Op::Allocate(fuse_fallocate_in { fh, offset, length, mode, .. }) => self
                .answer_for_write(|| {
                    adapter.writes.allocate(caller, Handle(fh), offset, length, mode as i32)
                }),
            Op::Copy(fuse_copy_file_range_in { fh_in, off_in, fh_out, off_out, len, .. }) => {
                let (source, target) = ((Handle(fh_in), off_in), (Handle(fh_out), off_out));
                let copy = move || {
                    adapter.writes.copy(caller, source, target, len.try_into().unwrap_or(u32::MAX))
                };
                let admit =
                    move || ready(adapter.losers.admit(caller, (file, source.0, Way::Call)));
                self.answer_for_write(|| {
                    admit().and_then(move |()| copy()).map_ok(Reply::of_written)
                })
            }
            Op::Seek(fuse_lseek_in { fh, offset, whence, .. }) => {
                let seek = move || {
                    adapter.reads.seek(Handle(fh), offset, whence as i32 == libc::SEEK_HOLE)
                };
                let work = || adapter.losers.guard(caller, (file, Handle(fh), Way::Call), seek);
                self.answer_for_open_file(|| work().map_ok(|offset| Reply::of(&offset)))
            }
            Op::Poll(fuse_poll_in { fh, events, .. }) => {
                let work = || adapter.cache.files.poll(Handle(fh), thread, events);
                self.answer(|| work().map_ok(|ready| Reply::of(&[ready, 0])))
            }
            Op::Flush(fuse_flush_in { fh, lock_owner, .. }) => {
                adapter.note_handle_used(Handle(fh));
                let close = || {
                    adapter.close(Handle(fh), caller, lock_owner).or_else(move |error| async move {
                        Box::pin(adapter.losers.note_failed_close(Handle(fh), thread)).await;
                        Err(error)
                    })
                };
                self.answer_for_open_file(close)
            }
            Op::Fsync(handle) => {
                let sync = || {
                    adapter
                        .writes
                        .sync(handle, caller)
                        .inspect_err(move |_| adapter.losers.note_failed_sync(file, handle))
                };
                self.answer_for_open_file(sync)
            }
            Op::SyncFs => self.answer(|| adapter.handles.sync_all(thread)),
            Op::Release(handle) => {
                self.acknowledge(boxed(|| adapter.release(adapter.note_released(handle))))
            }

            // Open directories.
            Op::OpenDir => self.answer(|| async move {
                let claim = adapter.namespace.claim(caller, node).await?;
                let handle = adapter.listings.open_directory(node, claim).await;
                handle.inspect(|handle| adapter.note_opened(*handle, id))
            }),
            Op::ReadDir(fuse_read_in { fh, offset, size, .. }) => self.answer(|| async move {
                let mut page = Page::new(size);
                adapter
                    .listings
                    .list(node, Handle(fh), offset, |line, next| page.add(line, next))
                    .await?;
                Ok(page)
            }),
            Op::FsyncDir(handle) => {
                let sync = || {
                    adapter.listings.sync_directory(
                        node,
                        handle,
                        adapter.cache.membership.defers_syncs(caller),
                    )
                };
                self.answer(sync)
            }
            Op::Ioctl { directory, command, argument } => {
                if matches!(command, BARRIER | AWAIT_FAILURE | CATCH_UP) {
                    let wait = boxed(|| adapter.ioctls.wait(self.heading.id, directory, command));
                    let channel = &self.scope.get().channel;
                    let wait = async move {
                        // An exit does not wait for the releases that show what it has lost, or save what was kept.
                        let Filesystem { batches, handles, .. } = &*adapter.cache.filesystem;
                        if batches.count_losses() > 0 || handles.has_kept() {
                            channel.catch_up().await;
                        }
                        wait.await
                    };
                    return self.answer_whenever(Box::pin(wait.map_ok(Reply::of_ioctl)));
                }
                if command == BEGIN_RUN && !adapter.cache.filesystem.batches.has_run() {
                    self.scope.get().fifos.forget_members();
                }
                let work = || adapter.ioctls.ioctl(caller, directory, command, argument);
                self.answer(|| work().map_ok(Reply::of_ioctl))
            }
            Op::ReleaseDir(handle) => {
                let handle = adapter.note_released(handle);
                self.acknowledge(boxed(|| adapter.listings.release_directory(handle)))
            }

            // Extended attributes. Before a `chown`, even one of ours that changes nothing, the kernel
            // removes a file's capabilities if it finds any.
            Op::GetXattr { .. } | Op::RemoveXattr { .. } if caller.is_own() => {
                Err(Errno(libc::ENODATA))
            }
            Op::GetXattr { name, room } => {
                let name = name.to_vec();
                let work = || async move {
                    if let Some(wish) = tarn_table::Request::decode(&name) {
                        let answer =
                            adapter.tables.answer(caller, adapter.cache.nodes.ino(node), wish);
                        return Reply::of_xattr(answer.await?, room);
                    }
                    adapter.namespace.note_xattr(caller, node, &name).await?;
                    Reply::of_xattr(adapter.xattrs.get_xattr(node, name).await?, room)
                };
                self.answer(work)
            }
            Op::ListXattr { room } => {
                let work = || async move {
                    Reply::of_xattr(adapter.xattrs.list_xattrs(caller, node).await?, room)
                };
                self.answer(work)
            }
            Op::SetXattr { name, value, flags } => {
                let (name, value, mode) = (name.to_vec(), value.to_vec(), xattr_mode(flags)?);
                let check = adapter.check(caller, [node; 2]);
                self.answer(|| async move {
                    adapter.xattrs.set_xattr(&check, node, name, value, mode).await
                })
            }
            Op::RemoveXattr { name } => {
                let (name, check) = (name.to_vec(), adapter.check(caller, [node; 2]));
                self.answer(|| async move { adapter.xattrs.remove_xattr(&check, node, name).await })
            }

            // Locks.
            Op::GetLock(test) => self.answer(|| adapter.locks.test_lock(file, lock(&test))),
            Op::Lock { lock: set, .. } | Op::Unlock(set) => {
                let locking = match request.op {
                    Op::Lock { waits: true, .. } => Locking::Wait(self.heading.id),
                    Op::Lock { waits: false, .. } => Locking::Try,
                    _ => Locking::Unlock,
                };
                let work = || adapter.locks.set_lock(Handle(set.fh), thread, lock(&set), locking);
                // Its lock must go all the same, but a program takes a successful unlock for a commit.
                let has_failed = self.scope.get().predecessor.has_failed(file, Handle(set.fh));
                let outcome = if has_failed { Err(Io(Cause::Predecessor)) } else { Ok(()) };
                self.answer(|| work().and_then(move |()| std::future::ready(outcome)))
            }
            Op::Interrupt { id } => {
                adapter.locks.interrupt(id);
                adapter.ioctls.waits.interrupt(id);
                Ok(None)
            }

            // The connection ends next, and the daemon then saves what is left.
            Op::Destroy => Ok(Some(().into())),

            // After ENOSYS the kernel stops sending that kind of request. For example, it sends a
            // GETATTR in place of each STATX.
            Op::Unsupported => Err(Errno(libc::ENOSYS)),
        }
    }

    /// Answers a request that can change the size of a file.
    fn answer_for_write<T: Into<Reply> + 'a, F: Future<Output = Result<T>> + Send + 'a>(
        &self,
        make: impl FnOnce() -> F,
    ) -> Result<Option<Reply>> {
        let (sizes, file) =
            (&self.scope.get().adapter.cache.lost_writes.sizes, Ino(self.heading.subject().0));
        self.answer_for_open_file(|| make().inspect_ok(move |_| sizes.note_change(file)))
    }
}
