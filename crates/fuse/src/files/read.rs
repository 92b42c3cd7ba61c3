//! Reading.

mod calls;
mod foreign_buffers;
mod mapped_buffers;
mod paged_files;
mod replies;
mod room;
mod starting_over;

use std::future::pending;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rustix::param::page_size;
use tarn_format::Ino;
use tarn_fs::{Began, Cause, Errno, Excerpt, Filesystem, Handle, Io, Layout, Result, boxed};
use tarn_linux::notifier::Notifier;
use tarn_linux::own_calls::{OwnCalls, Target};
use tarn_linux::threads::Thread;
use tarn_mirror::Nodes;
use tokio::time::{sleep, timeout};

use self::calls::{
    CallRecord, Earlier, ReadCall, ReadCalls, Sequence, bytes_asked, may_have_sequel,
};
use self::foreign_buffers::ForeignBuffers;
use self::mapped_buffers::{MappedBuffers, Store};
use self::paged_files::PagedFiles;
use self::replies::ReplyRoom;
use self::room::RoomMaker;
use super::logs::Logs;
use crate::kernel_cache::KernelCache;
use crate::open_files::OpenFiles;
use crate::programs::Lmdb;
use crate::timing::{SHRINKING_PATIENCE, SHRINKING_PATIENCE_MAX, WITHHOLDING_STEP};
use crate::write_calls::Proof;

/// A READ request.
#[derive(Clone, Copy)]
pub(crate) struct Read {
    pub(crate) offset: u64,
    pub(crate) length: u32,
    /// The calling thread, if the bytes go straight to its buffer. Otherwise the request fills
    /// cached pages for a mapping or a `splice`, and the kernel keeps those pages locked until we
    /// reply.
    pub(crate) caller: Option<Thread>,
}

impl Read {
    fn bytes(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length.into())
    }
}

/// Answers READ and LSEEK.
pub(crate) struct Reads {
    cache: Arc<KernelCache>,
    filesystem: Arc<Filesystem>,
    nodes: Arc<Nodes>,
    notifier: Arc<Notifier>,
    own_calls: Arc<OwnCalls>,
    files: Arc<OpenFiles>,
    logs: Arc<Logs>,
    buffers: Arc<MappedBuffers>,
    pub(crate) calls: ReadCalls,
    foreign_buffers: Arc<ForeignBuffers>,
    paged_files: PagedFiles,
    room: RoomMaker,
    reply_room: ReplyRoom,
    lmdb: Lmdb,
}

impl Reads {
    pub(crate) fn new(cache: &Arc<KernelCache>, logs: &Arc<Logs>) -> Self {
        Self {
            cache: cache.clone(),
            filesystem: cache.filesystem.clone(),
            nodes: cache.nodes.clone(),
            notifier: cache.notifier.clone(),
            own_calls: cache.own_calls.clone(),
            files: cache.files.clone(),
            logs: logs.clone(),
            buffers: Arc::new(MappedBuffers::new(cache)),
            calls: ReadCalls::new(cache.filesystem.succession.estate().clone()),
            foreign_buffers: ForeignBuffers::new(cache),
            paged_files: PagedFiles::new(cache),
            room: RoomMaker::new(cache),
            reply_room: ReplyRoom::default(),
            lmdb: Lmdb::new(cache),
        }
    }

    /// Notes that a predecessor has left a handle on `ino`. A READ that is sent again may have pinned its pages.
    pub(crate) fn note_inherited(&self, ino: Ino) {
        self.buffers.note_pages_read(ino);
    }

    /// Whether a direct READ may stage bytes or be one of several pieces, and so must not be under way when the daemon is replaced.
    pub(crate) fn must_be_drained(&self, caller: Thread, offset: u64, length: u32) -> bool {
        self.calls.is_awaited(caller, offset, length) || self.buffers.are_any()
    }

    pub(crate) async fn read(&self, handle: Handle, thread: Thread, read: Read) -> Result<Bytes> {
        let Read { offset, length, caller } = read;
        let (ino, access, bypass) =
            self.files.get(handle).map(|file| (file.ino, file.access, file.bypass.clone()))?;
        if let Some(caller) = caller {
            let earlier = self.calls.take(caller);
            let counted = self.reply_room.take(length).await;
            if offset == 0 {
                self.lmdb.admit_start_read(handle, caller, length).await?;
            }
            // Once a `read` has returned new bytes, a mapping of the file must not go on showing
            // old ones.
            if self.nodes.may_be_mapped(ino) {
                self.cache.mirror.drop_old_pages(&self.filesystem.inodes.stat(ino).await?).await;
            }
            let write_calls = self.files.write_calls(ino).ok_or(Errno(libc::EBADF))?;
            write_calls.before_reading(caller, read.bytes()).await;
            let bytes = self.read_piece((handle, ino), read, caller, earlier).await?;
            if write_calls.awaits_sequel() {
                self.filesystem.writes.note_shown(ino, read.bytes());
            }
            self.foreign_buffers.fill(caller, (ino, offset), &bytes).await;
            for store in self.buffers.stores(caller, ino, offset..offset + bytes.len() as u64).await
            {
                boxed(|| self.stage_store(store, &bytes)).await?;
            }
            return Ok(counted(bytes));
        }
        let _holding = self.notifier.holding(ino);
        self.cache.note_pages_missing(ino, read.bytes());
        self.nodes.note_refilling(ino, read.bytes());
        let fill = async {
            // A fault that fails kills its program, so it does not share another request's deadline.
            if matches!(Began::current(), Some(Began::Since(_)))
                && !thread.waiting_call().await.is_some_and(|call| call.sends_pages())
            {
                self.filesystem.begin_waiting().make_current();
            }
            match access.executes() {
                // A failure would kill the program, or make `execve` give ENOEXEC.
                true => Box::pin(self.cache.outlast_silence_for(thread)).await?,
                false => self.cache.await_right_to_pages(ino, thread).await?,
            }
            // A daemon that is stopping waits for these pages, and the kernel asks for each several times.
            if self.cache.is_stopping() {
                Began::LONG_AGO.make_current();
            }
            if self.cache.is_withdrawn() && !access.executes() {
                return Err(Errno(libc::ENOTCONN));
            }
            if !access.executes() {
                self.paged_files.admit(ino).await;
                self.cache.kept_files.note_paged(ino);
            }
            let bytes = self.fill_pages(handle, ino, read).await?;
            if self.buffers.may_be_buffer(ino) {
                self.foreign_buffers.announce(thread, ino);
            }
            self.cache.sentinel.follow_read_lease(|| self.filesystem.read_lease_left());
            Ok(bytes)
        };
        // An earlier write can neither return nor fail while these pages are locked.
        let give_way = async {
            bypass.await_overdue(read.bytes()).await;
            if thread.waiting_call().await.is_some_and(|call| call.sends_pages()) {
                Began::LONG_AGO.make_current();
            }
            pending().await
        };
        let fill = async {
            tokio::select! { biased; never = give_way => never, outcome = fill => outcome }
        };
        self.cache.holding_pages(ino, offset + u64::from(length), Box::pin(fill)).await
    }

    async fn fill_pages(&self, handle: Handle, ino: Ino, read: Read) -> Result<Bytes> {
        let Read { offset, length, .. } = read;
        self.filesystem.handles.admit_fault(handle)?;
        self.room.admit(ino, read.bytes()).await;
        self.nodes.note_pages_made(ino);
        self.filesystem.handles.note_page_fill(ino);
        self.filesystem.handles.mark_mapped(ino).await?;
        let size = self.nodes.copy(ino, |copy| copy.least_size());
        let (mut patience, mut has_size_fallen) = (SHRINKING_PATIENCE, false);
        let (mut has_size_risen, mut has_awaited_call) = (false, false);
        loop {
            if let Some(calls) = self.files.write_calls(ino) {
                calls.before_filling(read.bytes()).await;
            }
            let (mark, discards) = (self.nodes.mark(), self.filesystem.handles.discards(ino));
            let Excerpt { bytes, .. } = self.excerpt(handle, read).await?;
            if self.nodes.may_be_dirty(ino)
                && let Some(calls) = self.files.write_calls(ino)
                && calls.withhold_from(read.bytes(), &mut has_awaited_call).await
            {
                continue;
            }
            self.filesystem.writes.note_shown(ino, read.bytes());
            if self.cache.withholds_pages() && !self.files.get(handle)?.access.executes() {
                if self.cache.is_stopping() {
                    return Err(Errno(libc::ENOTCONN));
                }
                sleep(WITHHOLDING_STEP).await;
                continue;
            }
            // After a pause, this can run before the task that watches the read lease.
            if self.filesystem.is_between_read_leases()
                && !self.files.get(handle)?.access.executes()
            {
                self.nodes.note_stale(ino);
            }
            // Catching up waits for these pages, so a `sendfile` would cut the new bytes off at the old size.
            if self.nodes.is_stale(ino) && !std::mem::replace(&mut has_size_risen, true) {
                self.cache.mirror.raise_size(ino, offset..offset + u64::from(length)).await?;
                continue;
            }
            let end = offset + bytes.len() as u64;
            if bytes.len() < length as usize && !self.cache.mirror.note_short_page(ino, end, mark) {
                continue;
            }
            if bytes.len().next_multiple_of(page_size()) >= length as usize {
                if !self.filesystem.handles.admit_pages(ino, read.bytes(), discards) {
                    self.nodes.note_refilling(ino, read.bytes());
                    continue;
                }
                let twinned = self.files.twins(ino, |twins| twins.note_read(offset, &bytes, size));
                self.room.make_if_crowded();
                twinned.transpose()?;
                self.buffers.note_pages_read(ino);
                self.cache.mirror.note_pages_read(ino, offset, &bytes, size);
                return Ok(bytes);
            }
            self.nodes.note_refilling(ino, read.bytes());
            // The file has shrunk, and after a short reply the kernel would fill the remaining
            // pages with zeros. So we lower the kernel's size and return an error. The kernel then
            // asks for the pages one by one, and gives a mapping SIGBUS. A `sendfile` returns what
            // it has so far, and the next one finds the new end.
            if has_size_fallen || patience > SHRINKING_PATIENCE_MAX {
                return Err(Errno(libc::EINTR));
            }
            // A call that lowers the size goes on to wait for the pages that this request has
            // locked, so it does not return. The next call finds the size already lowered, and does
            // return.
            let refresh = self.own_calls.refresh_attributes(Target::File(ino.into()), None);
            self.nodes.note_awaiting_size(ino, read.bytes());
            has_size_fallen = timeout(patience, refresh).await.is_ok_and(|has| has != Some(false));
            self.nodes.note_size_awaited(ino, read.bytes());
            patience *= 2;
        }
    }

    /// Reads a piece of `caller`'s call, from the same commit as the others. `earlier` is the call that
    /// its last piece left unfinished.
    async fn read_piece(
        &self,
        (handle, ino): (Handle, Ino),
        read: Read,
        caller: Thread,
        earlier: Option<Earlier>,
    ) -> Result<Bytes> {
        let (piece, length) = (read.bytes(), read.length as usize);
        if self.calls.take_break(handle, piece.start) {
            return Err(Io(Cause::Conflict));
        }
        let excerpt = self.excerpt(handle, read).await?;
        let sequence = match &earlier {
            None => Sequence::First,
            Some(Earlier::Own(call)) if call.layout.is_of(excerpt.version) => Sequence::Unchanged,
            Some(_) => Sequence::InDoubt,
        };
        if sequence != Sequence::InDoubt
            && (excerpt.bytes.len() < length || !may_have_sequel(length))
        {
            return Ok(excerpt.bytes);
        }
        let asked = bytes_asked(self.cache.looks(), caller, ino, piece.clone(), sequence).await;
        let mut call = match (asked, earlier) {
            (Some(bytes), _) if bytes.start == piece.start && bytes.end > piece.end => {
                self.calls.forget_ended();
                self.calls.forget_breaks(|handle| self.files.get(handle).is_ok());
                let layout = boxed(|| self.lay_out(handle, bytes.clone(), Some(caller))).await?;
                ReadCall { bytes, layout, is_left: false }
            }
            (Some(bytes), Some(Earlier::Own(call)))
                if bytes.start < piece.start && bytes == call.bytes =>
            {
                call
            }
            (
                Some(asked),
                Some(Earlier::Inherited(CallRecord { bytes, layout: Some(layout), .. })),
            ) if bytes.start < piece.start && bytes == asked => {
                ReadCall { bytes, layout: layout.into(), is_left: false }
            }
            (Some(bytes), Some(Earlier::Inherited(call)))
                if bytes.start < piece.start && bytes == call.bytes =>
            {
                let layout = boxed(|| self.lay_out(handle, bytes.clone(), Some(caller))).await?;
                let layout = match layout.version() == call.version {
                    true => layout,
                    // With none, the call starts over.
                    false if layout.covers(&bytes) => Layout::default(),
                    false => return Err(self.calls.break_off(handle, piece.start)),
                };
                ReadCall { bytes, layout, is_left: false }
            }
            _ => return Ok(excerpt.bytes),
        };
        // After an error the call returns what its earlier pieces have read.
        let bytes = match self.as_laid_out(&call.layout, read, &excerpt).await? {
            None => boxed(|| self.start_over(handle, caller, &mut call, read)).await?,
            bytes => bytes,
        };
        let bytes = match bytes {
            Some(bytes) => bytes,
            // It has been shown nothing yet.
            None if piece.start == call.bytes.start => return Ok(excerpt.bytes),
            None => return Err(self.calls.break_off(handle, piece.start)),
        };
        if bytes.len() == length && piece.end < call.bytes.end {
            self.calls.keep(caller, call);
        }
        Ok(bytes)
    }

    /// The bytes of `read` in the version that `layout` is of, given that `excerpt` has the latest.
    /// `None` if that version cannot be had.
    pub(crate) async fn as_laid_out(
        &self,
        layout: &Layout,
        read: Read,
        excerpt: &Excerpt,
    ) -> Result<Option<Bytes>> {
        if layout.is_of(excerpt.version) {
            return Ok(Some(excerpt.bytes.clone()));
        }
        Box::pin(self.filesystem.reads.read_laid_out(layout, read.bytes())).await
    }

    /// Stages the part of the bytes that have been `read` whose buffer is a mapping.
    async fn stage_store(&self, Store { bytes, ino, offset }: Store, read: &[u8]) -> Result<()> {
        // A mapping's last page reaches beyond the end of its file.
        let size = self.filesystem.inodes.stat(ino).await?.attributes.size;
        let place = offset..size.min(offset + bytes.len() as u64);
        if place.is_empty() {
            return Ok(());
        }
        let bytes = &read[bytes.start..][..(place.end - offset) as usize];
        let (writes, is_stored) = (&self.filesystem.writes, vec![true; bytes.len()]);
        self.nodes.note_stored_to(ino, place.end);
        // Earlier stores to these pages are written back now, and not on top of the new bytes.
        self.notifier.drop_pages_at_once(ino.into(), place.clone()).await;
        loop {
            let Some((handle, file)) = self.files.mappable_for_writing(ino) else { return Ok(()) };
            let stage = async {
                file.write_calls.if_idle(writes.commit_if_crowded(handle)).await?;
                let stage = writes.write_back(handle, offset, bytes, &is_stored, None);
                file.bypass.begin(place.clone(), stage).await
            };
            match stage.await {
                Ok(change) => {
                    self.notifier.drop_pages_at_once(ino.into(), place).await;
                    file.bypass.end(change).await;
                    self.logs.commit_stores(handle, &file).await;
                    return Ok(());
                }
                // That handle has been released meanwhile, but the mapping's own has not.
                Err(Errno(libc::EBADF)) if self.files.get(handle).is_err() => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// The first offset from `offset` that is in a hole (or, if not `hole`, in data).
    pub(crate) async fn seek(&self, handle: Handle, offset: u64, hole: bool) -> Result<u64> {
        let ino = self.files.get(handle)?.ino;
        if !self.nodes.may_be_dirty(ino) {
            return self.filesystem.reads.seek(handle, offset, hole).await;
        }
        // The kernel writes no page back before it asks, so a mapping may have filled any hole.
        match self.filesystem.inodes.stat(ino).await?.attributes.size {
            size if offset >= size => Err(Errno(libc::ENXIO)),
            size => Ok(if hole { size } else { offset }),
        }
    }

    /// Reads from a file. If the range includes staged appends, which another mount's commit could
    /// move, they are committed first.
    pub(crate) async fn excerpt(&self, handle: Handle, read: Read) -> Result<Excerpt> {
        let attempt = || self.filesystem.reads.read(handle, read.offset, read.length);
        match attempt().await? {
            Excerpt { is_floating: true, .. } => {
                // Boxed, or every read's future would be as large as a commit's.
                boxed(|| self.anchored(handle, read.caller, attempt(), |it| it.is_floating)).await
            }
            excerpt => Ok(excerpt),
        }
    }

    /// Notes where `bytes` are, and commits staged appends among them as [`Self::excerpt`] does.
    pub(crate) async fn lay_out(
        &self,
        handle: Handle,
        bytes: Range<u64>,
        caller: Option<Thread>,
    ) -> Result<Layout> {
        let attempt = || self.filesystem.reads.lay_out(handle, bytes.clone());
        match attempt().await? {
            layout if layout.is_floating() => {
                self.anchored(handle, caller, attempt(), Layout::is_floating).await
            }
            layout => Ok(layout),
        }
    }

    /// Commits the file's staged appends, and runs `read` before any more can come.
    async fn anchored<T>(
        &self,
        handle: Handle,
        caller: Option<Thread>,
        read: impl Future<Output = Result<T>>,
        is_floating: fn(&T) -> bool,
    ) -> Result<T> {
        let file = self.files.get(handle)?;
        let proof = caller.map_or(Proof::InTheWay, Proof::Thread);
        let _turn = file.write_calls.between_calls(proof).await;
        let anchored = self.filesystem.commits.anchor_appends(handle).await;
        match read.await? {
            found if is_floating(&found) => Err(anchored.err().unwrap_or(Io(Cause::Conflict))),
            // The commit may have failed because a lapse has lost the appends. Their writer is told
            // of that, and this reader need not be.
            found => Ok(found),
        }
    }
}
