//! Has each `read()` call show one commit.
//!
//! The kernel splits a large call into pieces, as it does a `write()`, and another mount's commit can
//! fall between two. So the file's layout is kept from a call's first piece to its last. Only the calling
//! thread shows which those are, and a new call must not be given an old layout.
//!
//! An upgrade waits for such a call, or leaves its layout to the heir, as a kill does. If there was no room, that has only its version,
//! and [starts over](super::starting_over) if the file has had a commit since.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_format::Ino;
use tarn_fs::{Cause, Error, Handle, Io, Layout, LayoutRecord, Timing};
use tarn_linux::threads::{Buffers, Looks, Thread};
use tokio::time::{Instant, sleep};

use crate::write_calls::is_short_piece;

/// A call that sends no piece for so long has probably met a bad address, and returned.
const SEQUEL_PATIENCE: Duration = Duration::from_secs(3);
/// A layout stays recorded for so long after a piece, in which time the next has been answered or has failed.
const RECORD_LIFE: Duration = Timing::OPERATION_DEADLINE.saturating_add(SEQUEL_PATIENCE);
/// What the layouts that are recorded in case of a kill may take between them.
const RECORDED_BYTES_MAX: usize = 16 << 20;

/// The calls that have more pieces to send. One that fails stays until its thread reads again, or has ended.
pub(crate) struct ReadCalls {
    estate: Estate,
    table: Arc<Mutex<Table>>,
    /// Whether a drain has given up waiting for the calls that an heir can finish.
    are_left_to_heir: AtomicBool,
}

#[derive(Default)]
struct Table {
    /// With the time of each one's last piece.
    calls: HashMap<Thread, (ReadCall, Instant)>,
    inherited: HashMap<Thread, CallRecord>,
    /// Where each handle's last call has been [broken off](ReadCalls::break_off). Another thread may carry on.
    broken: BTreeMap<Handle, u64>,
    /// Each outlasts its call, since the last reply may yet be lost.
    recorded: HashMap<Thread, CallRecord>,
    /// How many there were when those that have ended were last weeded out.
    recorded_kept: usize,
    /// For each of them that has a layout, the time of its last piece and the size of that layout.
    layouts: HashMap<Thread, (Instant, usize)>,
    is_expiring: bool,
}

pub(crate) struct ReadCall {
    pub(crate) bytes: Range<u64>,
    pub(crate) layout: Layout,
    /// Whether there has been a try at recording its layout.
    pub(crate) is_left: bool,
}

/// The call that a thread's last piece has left unfinished.
pub(crate) enum Earlier {
    Own(ReadCall),
    /// It may have ended under the last daemon.
    Inherited(CallRecord),
}

#[derive(Clone, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct CallRecord {
    #[n(0)] pub(crate) bytes: Range<u64>,
    #[n(1)] pub(crate) version: Option<u64>,
    #[n(2)] pub(crate) layout: Option<LayoutRecord>,
}

impl Table {
    fn has_recorded_layout(&self, thread: Thread) -> bool {
        self.recorded.get(&thread).is_some_and(|it| it.layout.is_some())
    }

    /// Takes the oldest layouts out of the records, until none has expired and the rest take at most `bytes_max`.
    fn trim_layouts(&mut self, estate: &Estate, bytes_max: usize) {
        let mut total: usize = self.layouts.values().map(|(_, bytes)| bytes).sum();
        while let Some((&thread, &(since, bytes))) = self.layouts.iter().min_by_key(|(_, it)| it.0)
            && (total > bytes_max || since.elapsed() >= RECORD_LIFE)
        {
            self.layouts.remove(&thread);
            total -= bytes;
            if let Some(record) = self.recorded.get_mut(&thread) {
                record.layout = None;
                estate.put(Section::ReadCall, u64::from(thread.0), || &*record);
            }
        }
    }
}

impl ReadCalls {
    pub(crate) fn new(estate: Estate) -> Self {
        Self { estate, table: Arc::default(), are_left_to_heir: false.into() }
    }

    pub(crate) fn inherit(&self) -> Result<(), Unreadable> {
        let mut table = self.table.lock();
        for (Id(thread, _), record) in self.estate.take::<CallRecord>(Section::ReadCall)? {
            let thread = Thread(thread as u32);
            table.layouts.extend(record.layout.as_ref().map(|_| (thread, (Instant::now(), 0))));
            table.inherited.insert(thread, record.clone());
            table.recorded.insert(thread, record);
        }
        self.expire_layouts(&mut table);
        Ok(())
    }

    pub(crate) fn bequeath(&self) {
        for (thread, record) in &self.table.lock().recorded {
            self.estate.put(Section::ReadCall, u64::from(thread.0), || record);
        }
    }

    pub(crate) fn leave_to_heir(&self, are_left: bool) {
        self.are_left_to_heir.store(are_left, SeqCst);
    }

    /// Whether a drain waits for this piece, as one of several.
    pub(crate) fn is_awaited(&self, thread: Thread, offset: u64, length: u32) -> bool {
        match self.are_left_to_heir.load(SeqCst) {
            true => {
                let table = self.table.lock();
                table.calls.contains_key(&thread) && !table.has_recorded_layout(thread)
            }
            false => may_have_sequel(length as usize) || self.is_continued_by(thread, offset),
        }
    }

    /// Call it for every piece, before anything can fail.
    pub(crate) fn take(&self, thread: Thread) -> Option<Earlier> {
        let mut table = self.table.lock();
        let own = table.calls.remove(&thread).map(|(call, _)| Earlier::Own(call));
        own.or_else(|| table.inherited.remove(&thread).map(Earlier::Inherited))
    }

    /// Whether a piece at `offset` carries on from where a call has been broken off. That is said once.
    pub(crate) fn take_break(&self, handle: Handle, offset: u64) -> bool {
        let broken = &mut self.table.lock().broken;
        broken.get(&handle) == Some(&offset) && broken.remove(&handle).is_some()
    }

    /// Forgets the breaks of the handles that are no longer open.
    pub(crate) fn forget_breaks(&self, is_open: impl Fn(Handle) -> bool) {
        self.table.lock().broken.retain(|handle, _| is_open(*handle));
    }

    /// Fails the piece at `offset` of a call that cannot keep its commit. The kernel makes a short count of that, which
    /// could pass for the end of the file. So the read that carries on from there fails too.
    pub(crate) fn break_off(&self, handle: Handle, offset: u64) -> Error {
        tracing::warn!(
            "a large read could not keep the commit that it began with: read the file again"
        );
        self.table.lock().broken.insert(handle, offset);
        Io(Cause::Conflict)
    }

    pub(crate) fn keep(&self, thread: Thread, mut call: ReadCall) {
        let mut table = self.table.lock();
        let is_wanted = self.are_left_to_heir.load(SeqCst);
        // A call that has started over has another layout.
        let is_recorded = call.is_left
            && table.recorded.get(&thread).is_some_and(|it| it.version == call.layout.version());
        match table.layouts.get_mut(&thread) {
            Some((since, _)) if is_recorded => *since = Instant::now(),
            None if is_recorded && !is_wanted => {}
            _ => self.record(&mut table, thread, &call, is_wanted),
        }
        call.is_left = true;
        table.calls.insert(thread, (call, Instant::now()));
    }

    /// A layout that a drain `is_waiting` for is recorded whatever its size.
    fn record(&self, table: &mut Table, thread: Thread, call: &ReadCall, is_waiting: bool) {
        let size = if is_waiting { 0 } else { call.layout.memory_bytes() };
        let room = self.estate.room_bytes().map(|room| RECORDED_BYTES_MAX.min(room / 8));
        let rest = room.and_then(|room| room.checked_sub(size));
        let layout = (is_waiting || rest.is_some()).then(|| call.layout.to_record()).flatten();
        table.layouts.remove(&thread);
        if layout.is_some() {
            table.trim_layouts(&self.estate, rest.unwrap_or(usize::MAX));
            table.layouts.insert(thread, (Instant::now(), size));
            self.expire_layouts(table);
        }
        let record =
            CallRecord { bytes: call.bytes.clone(), version: call.layout.version(), layout };
        self.estate.put(Section::ReadCall, u64::from(thread.0), || &record);
        table.recorded.insert(thread, record);
    }

    fn expire_layouts(&self, table: &mut Table) {
        if table.layouts.is_empty() || std::mem::replace(&mut table.is_expiring, true) {
            return;
        }
        let (table, estate) = (self.table.clone(), self.estate.clone());
        tokio::spawn(async move {
            loop {
                sleep(RECORD_LIFE).await;
                let mut table = table.lock();
                table.trim_layouts(&estate, usize::MAX);
                table.is_expiring = !table.layouts.is_empty();
                if !table.is_expiring {
                    break;
                }
            }
        });
    }

    /// Whether `thread` has a call that a piece at `offset` may continue.
    pub(crate) fn is_continued_by(&self, thread: Thread, offset: u64) -> bool {
        let table = self.table.lock();
        let bytes = table.calls.get(&thread).map(|(call, _)| &call.bytes);
        bytes.is_some_and(|bytes| bytes.start < offset && offset < bytes.end)
    }

    pub(crate) fn await_any_sequel(&self) -> bool {
        let (table, are_left) = (self.table.lock(), self.are_left_to_heir.load(SeqCst));
        table.calls.iter().any(|(thread, (_, since))| {
            since.elapsed() < SEQUEL_PATIENCE && !(are_left && table.has_recorded_layout(*thread))
        })
    }

    /// Frees the layouts of calls whose threads were killed.
    pub(crate) fn forget_ended(&self) {
        let mut table = self.table.lock();
        table.calls.retain(|thread, _| !thread.is_gone());
        if table.recorded.len() > 2 * table.recorded_kept {
            for (Thread(ended), _) in table.recorded.extract_if(|thread, _| thread.is_gone()) {
                self.estate.remove(Section::ReadCall, u64::from(ended));
            }
            table.recorded_kept = table.recorded.len();
        }
    }
}

/// Whether a piece of this length can be followed by another, whatever its call.
pub(crate) fn may_have_sequel(length: usize) -> bool {
    !is_short_piece(length, usize::MAX)
}

/// What came before a piece, from the same thread.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sequence {
    /// No call is unfinished.
    First,
    /// One is, but the file has had no commit since it began. So the piece has the same bytes whether or not it is of that call.
    Unchanged,
    /// It must be told from a new call.
    InDoubt,
}

/// All the bytes of `ino` that `thread`'s call asks for, unless it cannot be seen. This may also give
/// nothing for a call's last `piece`, unless that is in doubt.
pub(crate) async fn bytes_asked(
    looks: &Looks,
    thread: Thread,
    ino: Ino,
    piece: Range<u64>,
    sequence: Sequence,
) -> Option<Range<u64>> {
    let length = piece.end - piece.start;
    match thread.waiting_call().await?.read_buffers()? {
        Buffers::One { length: asked, .. } if asked == length => return None,
        buffers
            if sequence != Sequence::InDoubt
                && is_short_piece(length as usize, buffers.count()) =>
        {
            return None;
        }
        // This spares most large calls a look by another thread, which takes as long as the read. Should the call be
        // of another file, its layout is never used, since a piece in doubt gets that look.
        Buffers::One { length: asked, .. } if sequence == Sequence::First => {
            return Some(piece.start..piece.start.saturating_add(asked));
        }
        _ => {}
    }
    let call = looks.at(thread, move || thread.reading(ino.0)).await?;
    let asked = call.buffers.iter().map(|it| it.end - it.start).fold(0, u64::saturating_add);
    Some(call.offset..call.offset.saturating_add(asked))
}
