//! Changing a file's bytes.

mod copy;
mod meaning;
mod write_back;

use std::sync::Arc;

use bytes::Bytes;
use rustix::thread::CapabilitySet;
use tarn_format::Ino;
use tarn_fs::{Errno, Filesystem, Handle, Position, Result};

use self::meaning::Meaning;
use super::logs::Logs;
use super::open_files::{OpenFile, OpenFiles};
use super::read::Reads;
use super::set_id::SetId;
use crate::caller::Caller;
use crate::kernel_cache::KernelCache;
use crate::nodes::Nodes;
use crate::notifier::Notifier;
use crate::threads::Thread;
use crate::write_calls::Turn;

/// A WRITE request.
pub(crate) struct Write {
    pub(crate) caller: Caller,
    pub(crate) offset: u64,
    pub(crate) data: Bytes,
    /// The bytes are dirty pages of a shared mapping, and so belong to no `write()` call.
    pub(crate) is_from_mapping: bool,
    /// The bytes are part of a `copy_file_range`, which cannot append.
    pub(crate) is_copied: bool,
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
}

impl Writes {
    pub(super) fn new(
        cache: &'static KernelCache,
        files: &'static OpenFiles,
        reads: &'static Reads,
        logs: &'static Logs,
        set_id: &'static SetId,
    ) -> Self {
        let KernelCache { filesystem, nodes, notifier, .. } = cache;
        Self { cache, filesystem, nodes, notifier, files, reads, logs, set_id }
    }

    /// Returns how much was written.
    pub(crate) async fn write(&self, handle: Handle, write: Write) -> Result<u32> {
        let file = self.files.get(handle)?;
        let _holding = self.notifier.holding(file.ino);
        if self.filesystem.writes.is_full(handle) {
            // Sequential writes all look like one call, which would leave no moment for a commit.
            file.write_calls.cut();
        }
        if write.is_from_mapping {
            let Write { offset, data, .. } = write;
            let length = data.len() as u32;
            return self.write_back((handle, &file), offset, data).await.map(|()| length);
        }
        let outcome = self.write_piece((handle, &file), write).await;
        if outcome.is_err() {
            file.write_calls.note_refusal().await;
        }
        outcome
    }

    async fn write_piece(&self, (handle, file): (Handle, &OpenFile), write: Write) -> Result<u32> {
        let (ino, thread) = (file.ino, write.caller.thread);
        let Meaning { piece, position, call_length, needs_sync } =
            self.meaning_of((handle, file), &write).await;
        let Write { caller, offset, mut data, drops_privileges, .. } = write;
        if !file.access.is_direct {
            self.nodes.note_pages_made(ino);
            self.nodes
                .padding(ino, |padding| padding.note_written(offset..offset + data.len() as u64));
        }
        let (end, appends) = (piece.bytes().end, matches!(position, Position::End));
        data.truncate((end - offset) as usize);
        let length = data.len() as u32;
        let make_room = self.filesystem.writes.commit_if_crowded(handle);
        let turn = file.write_calls.admit(piece, make_room).await?;
        if let Some(call_length) = call_length {
            self.filesystem.writes.set_savepoint(ino, position, call_length);
        }
        let lost = self.set_id.drop_known_bits(caller, ino, drops_privileges).await?;
        self.filesystem.writes.drop_privileges(handle, lost)?;
        if file.access.is_direct && !appends {
            self.write_around_pages(file, handle, (position, offset, data), turn).await?;
        } else {
            self.filesystem.writes.write(handle, position, data).await?;
            drop(turn);
        }
        self.note_written_to(thread, ino, end);
        if appends {
            self.logs.note_append(handle, file);
        }
        if needs_sync {
            self.sync(handle).await?;
            if piece.may_have_sequel() {
                Box::pin(file.write_calls.cut_synced(piece, &self.cache.own_calls, ino.into()))
                    .await;
            }
        }
        Ok(length)
    }

    pub(crate) async fn sync(&self, handle: Handle) -> Result<()> {
        let file = self.files.get(handle)?;
        drop(file.write_calls.while_locked().await);
        self.nodes.copy(file.ino, |copy| {
            copy.note_lock_taken(file.ino.into());
            copy.note_writers_excluded();
        });
        self.filesystem.handles.sync(handle).await
    }

    pub(crate) async fn allocate(
        &self,
        caller: Caller,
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
        let _turn = file.write_calls.while_locked().await;
        if mode & zeroing != 0 {
            self.filesystem.writes.commit_if_crowded(handle).await?;
        }
        let must_drop = !caller.has_everywhere(CapabilitySet::FSETID);
        let lost = self.set_id.drop_known_bits(caller, file.ino, must_drop).await?;
        self.filesystem.writes.drop_privileges(handle, lost)?;
        if mode & zeroing != 0 {
            self.filesystem.writes.punch_hole(handle, offset, length).await?;
        }
        if mode & libc::FALLOC_FL_KEEP_SIZE == 0 {
            self.filesystem.writes.grow(handle, offset + length).await?;
            self.note_written_to(caller.thread, file.ino, offset + length);
        }
        Ok(())
    }

    async fn write_around_pages(
        &self,
        file: &OpenFile,
        handle: Handle,
        (position, offset, data): (Position, u64, Bytes),
        turn: Turn<'_>,
    ) -> Result<()> {
        let bytes = offset..offset + data.len() as u64;
        let bypassing = file.bypass.begin(offset, data.clone()).await;
        let outcome = self.filesystem.writes.write(handle, position, data).await;
        // Dropping the pages waits for whoever has one locked, who may in turn be waiting for
        // either of these guards.
        drop((bypassing, turn));
        if self.nodes.may_be_mapped(file.ino) {
            self.notifier.drop_pages_at_once(file.ino.into(), bytes).await;
        }
        file.bypass.end().await;
        outcome
    }

    /// Notes a write that ended at `end`. Its caller holds the file's lock, and the kernel raises
    /// its own copy of the size to cover what was written.
    fn note_written_to(&self, thread: Thread, ino: Ino, end: u64) {
        self.nodes.copy(ino, |copy| {
            copy.note_request(thread);
            copy.note_lock_taken(ino.into());
            copy.note_writers_excluded();
            copy.resize(|size| size.max(end));
        });
    }
}
