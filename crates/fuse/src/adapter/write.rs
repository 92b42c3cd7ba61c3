//! Changing a file's bytes.

mod copy;
mod write_back;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use tarn_format::Ino;
use tarn_fs::{Errno, Filesystem, Handle, Position, Result};

use super::logs::Logs;
use super::open_files::{OpenFile, OpenFiles};
use super::read::Reads;
use super::set_id::SetId;
use super::xattrs::Xattrs;
use crate::bypass::Change;
use crate::caller::Caller;
use crate::kernel_cache::KernelCache;
use crate::nodes::Nodes;
use crate::notifier::Notifier;
use crate::threads::{SystemCall, Thread};
use crate::write_calls::{PAGE_BYTES, PIECE_PAGES_MAX, WriteRequest, surely_one_piece};

/// A WRITE request.
pub(crate) struct Write {
    pub(crate) caller: Caller,
    pub(crate) offset: u64,
    pub(crate) data: Bytes,
    /// The bytes are dirty pages of a shared mapping, and so belong to no `write()` call.
    pub(crate) is_from_mapping: bool,
    /// The write must clear the set-id bits.
    pub(crate) drops_privileges: bool,
    /// The descriptor's `O_` flags.
    pub(crate) open_flags: i32,
}

/// Answers WRITE, FALLOCATE, COPY_FILE_RANGE and FSYNC.
pub(crate) struct Writes {
    cache: &'static KernelCache,
    filesystem: &'static Filesystem,
    nodes: &'static Nodes,
    notifier: &'static Arc<Notifier>,
    files: &'static OpenFiles,
    reads: &'static Reads,
    logs: &'static Logs,
    set_id: &'static SetId,
    xattrs: &'static Xattrs,
}

impl Writes {
    pub(super) fn new(
        cache: &'static KernelCache,
        files: &'static OpenFiles,
        reads: &'static Reads,
        logs: &'static Logs,
        set_id: &'static SetId,
        xattrs: &'static Xattrs,
    ) -> Self {
        let KernelCache { filesystem, nodes, notifier, .. } = cache;
        Self { cache, filesystem, nodes, notifier, files, reads, logs, set_id, xattrs }
    }

    /// Returns how much was written.
    pub(crate) async fn write(&self, handle: Handle, write: Write) -> Result<u32> {
        let Write { caller, offset, mut data, is_from_mapping, drops_privileges, open_flags } =
            write;
        let thread = caller.thread;
        let file = self.files.get(handle)?;
        let ino = file.ino;
        let _holding = self.notifier.holding(ino);
        if self.filesystem.writes.is_full(handle) {
            // Sequential writes all look like one call, which would leave no moment for a commit.
            file.write_calls.cut();
        }
        if is_from_mapping {
            let length = data.len() as u32;
            return self.write_back((handle, &file), offset, data).await.map(|()| length);
        }
        let make_room = self.filesystem.writes.commit_if_crowded(handle);
        if !file.access.is_direct {
            self.nodes.note_pages_made(ino);
        }
        let call = match open_flags & libc::O_APPEND {
            0 => self.look_at_call((handle, &file), thread, offset, data.len()).await,
            _ => None,
        };
        let appends =
            open_flags & libc::O_APPEND != 0 || call.as_ref().is_some_and(SystemCall::appends);
        // The kernel follows a synchronous write with an FSYNC only if it went through its pages.
        let needs_sync = file.access.is_direct && open_flags & libc::O_DSYNC != 0;
        if needs_sync {
            data.truncate(ending_the_call(thread, data.len()).await);
        }
        let (length, end) = (data.len() as u32, offset + data.len() as u64);
        let is_whole_call = call.is_some_and(|call| call.bytes_written() == Some(length.into()));
        let piece = WriteRequest {
            thread,
            handle,
            start: offset,
            end,
            is_direct: file.access.is_direct,
            is_whole_call,
        };
        let turn = file.write_calls.admit(piece, make_room).await?;
        if drops_privileges {
            self.set_id.drop_privileges(caller, ino).await?;
        }
        if file.access.is_direct && !file.has_written.swap(true, Ordering::Relaxed) {
            self.xattrs.drop_capabilities(ino).await?;
        }
        self.nodes.copy(ino, |copy| copy.note_size_reached(end));
        let position = if appends { Position::End } else { Position::At(offset) };
        let stage = self.filesystem.writes.write(handle, position, data);
        if file.access.is_direct && appends {
            stage.await?;
            drop(turn);
        } else {
            let change = file.bypass.begin(offset..end, stage).await?;
            // Dropping the pages waits for whoever has one locked, who may be waiting for the turn.
            drop(turn);
            let drop_pages = self.drop_pages_before(&file, change);
            match file.access.is_direct || !self.nodes.may_be_mapped(ino) {
                true => drop_pages.await,
                // This request may hold one of them. The FSYNC that follows it waits instead.
                false => drop(tokio::spawn(drop_pages)),
            }
        }
        self.note_written_to(thread, ino, end);
        if appends {
            self.nodes.note_appended(ino);
            self.logs.note_append(handle, &file);
        }
        if needs_sync {
            self.sync(handle, thread).await?;
        }
        Ok(length)
    }

    pub(crate) async fn sync(&self, handle: Handle, thread: Thread) -> Result<()> {
        let file = self.files.get(handle)?;
        file.bypass.outlast_changes().await;
        drop(file.write_calls.while_locked().await);
        *file.plain_end.lock() = None;
        self.nodes.copy(file.ino, |copy| copy.note_lock_taken(file.ino.into()));
        self.filesystem.handles.sync(handle).await?;
        self.cache.correct_size(file.ino, thread).await;
        Ok(())
    }

    pub(crate) async fn allocate(
        &self,
        thread: Thread,
        handle: Handle,
        offset: u64,
        length: u64,
        mode: i32,
    ) -> Result<()> {
        let zeroing = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_ZERO_RANGE;
        if mode & !(zeroing | libc::FALLOC_FL_KEEP_SIZE) != 0 {
            return Err(Errno(libc::EOPNOTSUPP));
        }
        // Holding the turn keeps a commit from falling between the punching and the growing.
        let file = self.files.get(handle)?;
        let _holding = self.notifier.holding(file.ino);
        let turn = file.write_calls.while_locked().await;
        let (mut hole, mut grown) = (None, Ok(()));
        if mode & zeroing != 0 {
            self.filesystem.writes.commit_if_crowded(handle).await?;
            let punch = self.filesystem.writes.punch_hole(handle, offset, length);
            hole = Some(file.bypass.begin(offset..offset.saturating_add(length), punch).await?);
        }
        if mode & libc::FALLOC_FL_KEEP_SIZE == 0 {
            grown = self.filesystem.writes.grow(handle, offset + length).await.inspect(|()| {
                if self.nodes.is_open_to_read(file.ino) {
                    self.nodes.copy(file.ino, |copy| copy.note_extending(offset + length));
                }
                self.note_written_to(thread, file.ino, offset + length);
            });
        }
        drop(turn);
        if let Some(hole) = hole {
            self.drop_pages_before(&file, hole).await;
        }
        grown
    }

    /// Reads from `/proc` the system call that a WRITE is part of, if that call could have
    /// `RWF_APPEND`.
    ///
    /// The kernel sends such a call as a plain write at the end of the file, so only the calling
    /// thread shows the difference. Looking costs as much as the write itself, so it is skipped if
    /// the write continues an uncommitted plain write through the same handle, which has already
    /// claimed that end.
    async fn look_at_call(
        &self,
        (handle, file): (Handle, &OpenFile),
        thread: Thread,
        offset: u64,
        length: usize,
    ) -> Option<SystemCall> {
        // An unlock, another handle or a timer may have committed that write.
        if !self.filesystem.commits.has_staged(handle) {
            *file.plain_end.lock() = None;
        }
        let continues = *file.plain_end.lock() == Some(offset);
        let call = match continues {
            true => None,
            false if self.nodes.copy(file.ino, |copy| copy.may_end_at(offset)) => {
                thread.waiting_call().await
            }
            false => return None,
        };
        if !call.as_ref().is_some_and(SystemCall::appends) {
            *file.plain_end.lock() = Some(offset + length as u64);
        }
        call
    }

    /// Drops the pages that may have been read before `change` was staged, which ends that change.
    fn drop_pages_before(
        &self,
        file: &OpenFile,
        change: Change,
    ) -> impl Future<Output = ()> + use<> {
        let (nodes, notifier, ino, bypass) =
            (self.nodes, self.notifier, file.ino, file.bypass.clone());
        async move {
            if nodes.may_be_mapped(ino) && !change.bytes.is_empty() {
                notifier.drop_pages_at_once(ino.into(), change.bytes.clone()).await;
            }
            bypass.end(change).await;
        }
    }

    /// Notes a write that ended at `end`. Its caller holds the file's lock, and the kernel raises
    /// its own copy of the size to cover what was written.
    fn note_written_to(&self, thread: Thread, ino: Ino, end: u64) {
        self.nodes.copy(ino, |copy| {
            copy.note_request(thread);
            copy.note_lock_taken(ino.into());
            copy.resize(|size| size.max(end));
        });
    }
}

/// How many bytes to accept of a direct, synchronous piece, which is committed at once. If its call
/// may have more pieces, a crash could leave only part of that call stored. So a short count is
/// returned, which ends the call here.
async fn ending_the_call(thread: Thread, length: usize) -> usize {
    if length < PIECE_PAGES_MAX {
        return length;
    }
    let whole = surely_one_piece(thread.buffers_being_written().await.unwrap_or(1));
    match length {
        _ if length <= whole => length,
        ..=PAGE_BYTES => length - 1,
        _ => (length - 1).min(whole.max(PAGE_BYTES)) / PAGE_BYTES * PAGE_BYTES,
    }
}
