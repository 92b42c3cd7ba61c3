//! Open files and their handles.

mod audience;
pub(crate) mod kept;
mod reporting;
mod succession;
mod written;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tarn_coordination::{CallerId, Generation, InUse, Life, Party, Spell, Stake};
use tarn_estate::{Entry, Estate, Section};
use tarn_format::{Attributes, Ino, Kind, Time};
use tarn_host::Moment;

use self::audience::Audience;
pub use self::reporting::Syncer;
pub(crate) use self::succession::Inherited;
use self::written::{Place, Written};
use crate::account::Account;
use crate::drafts::Drafts;
use crate::error::require;
use crate::limits::{HANDLES, HANDLES_PER_FILE, HANDLES_PER_SQUEEZE, UNCOUNTED_FILES_MAX};
use crate::losses::{HandleLosses, Losses};
use crate::lost_pages::LostPages;
use crate::openers::Openers;
use crate::own_marks::OwnMarks;
use crate::shares::Shares;
pub(crate) use crate::shares::Slot;
use crate::staged::Staged;
use crate::streams::Stream;
use crate::{Cause, Errno, Handle, Result, Stat};

/// What all of this mount's handles on one inode share.
pub(crate) struct OpenFile {
    pub(crate) ino: Ino,
    /// Read and committed inside transactions, so that no reader sees a write twice or not at all.
    /// Whoever holds it must not use [`OpenFiles`], whose lock comes first.
    pub(crate) staged: Mutex<Staged>,
    /// Held by whoever adds to `staged` or commits it, through any wait.
    pub(crate) turn: tokio::sync::Mutex<()>,
    /// Counts from 1, and rises whenever the staged writes are committed or discarded.
    pub(crate) round: AtomicU64,
    /// How often the kernel has filled pages of the file.
    pub(crate) page_fills: AtomicU64,
    /// The lock of `staged` comes first.
    pub(crate) lost_pages: Mutex<LostPages>,
    /// The round in which pages of a mapping were last staged, and the number of fills by then.
    written_back: Mutex<Option<(u64, u64)>>,
    among_written: Mutex<Place>,
    /// The committed file as this mount last saw it. The lock of `staged` comes first.
    pub(crate) seen: Mutex<Seen>,
    /// A handle that was opened with `O_TRUNC`, until the file's next bytes are committed. The file is being
    /// rewritten even if no truncation is staged, because it is new or a shell has committed its truncation.
    pub(crate) rewriter: Mutex<Option<Handle>>,
    /// What it adds to the volume. The lock of `staged` comes first.
    pub(crate) account: Mutex<Account>,
    pub(crate) nameless: Mutex<Option<Arc<dyn Send + Sync>>>,
    /// Whether a read has found bytes of it damaged or missing.
    pub(crate) is_damaged: AtomicBool,
    /// Whether this mount has taken its last name, so that its losses end with its handles.
    is_removed: AtomicBool,
    estate: Estate,
    /// Its entries for the handles that have staged anything in this round.
    unsaved: Mutex<BTreeMap<Handle, Entry>>,
    audience: Mutex<Audience>,
    scratch: Mutex<Option<Entry>>,
    /// Whether this mount has appended to it, as to a log.
    pub(crate) is_log: AtomicBool,
    /// Whether an earlier daemon has written to it, and this one has yet to look for the mappers that may show the old bytes.
    pub(crate) has_inherited_writes: AtomicBool,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Seen {
    pub(crate) version: u64,
    pub(crate) size: u64,
}

pub(crate) struct OpenHandle {
    pub(crate) handle: Handle,
    pub(crate) file: Arc<OpenFile>,
    /// The mount's life when it was opened.
    pub(crate) opened_in: Life,
    /// When it was opened or inherited.
    pub(crate) opened_at: Moment,
    /// The life in which it was last resumed, and its file's stake in that (`rejoining.rs`).
    resumed: Mutex<Option<(Life, Option<Arc<Stake>>)>>,
    pub(crate) is_directory: bool,
    /// Whether its program has let go of it, and left its writes to the release.
    pub(crate) is_finished: AtomicBool,
    /// Whether it serves one call that has yet to return, and can stage its change again. A conflict clears this.
    pub(crate) is_tentative: AtomicBool,
    /// The time of the last staged write, as of a close that failed them all for good.
    pub(crate) failed_up_to: Mutex<Option<Time>>,
    /// The round in which it last wrote; 0 if it never did.
    pub(crate) wrote_in: AtomicU64,
    /// What that was at its last fsync.
    pub(crate) synced_in: AtomicU64,
    /// If it can be mapped for writing, the number of fills that came before it was opened.
    pub(crate) mappable_after: OnceLock<u64>,
    /// If its last read showed changes that were not durable, how often the mount had lapsed by then,
    /// and the version of the bytes unless some were only staged.
    pub(crate) read_unsaved: Mutex<Option<(u64, Option<u64>)>>,
    pub(crate) losses: Mutex<HandleLosses>,
    pub(crate) stream: Mutex<Stream>,
    /// The last index in which the file, if it is an orphan, was found to have all its extents.
    pub(crate) whole_in: Mutex<Option<Generation>>,
    /// The spell of the run whose member has opened it.
    spell: Option<Spell>,
    /// The thread that has opened it, if that was under this daemon.
    opened_by: Option<CallerId>,
    /// Present if it is open for writing.
    stake: Option<Stake>,
    _in_use: InUse,
    slot: Slot,
}

/// What a handle is made from.
struct Opening {
    /// A create takes it first, so that it cannot fail once it has made its name.
    slot: Slot,
    /// With whether it is a directory.
    inode: (Ino, bool),
    seen: Seen,
    opener: Party,
    life: Life,
    opened_at: Moment,
    stake: Option<Stake>,
    in_use: InUse,
}

#[derive(Default)]
pub(crate) struct OpenFiles {
    pub(crate) estate: Estate,
    pub(crate) marks: OwnMarks,
    pub(crate) drafts: Drafts,
    /// The count of long outages, as of when no other mount was left with [kept] writes.
    pub(crate) outages_made_good: AtomicU64,
    tables: Mutex<Tables>,
    slots: Shares,
    written: Written,
    pub(crate) losses: Losses,
    doomed_entered_in: Mutex<Life>,
    /// Whether a member of a run and an outsider have the same directory open. It spares every request the lock.
    pub(crate) is_any_directory_shared: AtomicBool,
}

#[derive(Default)]
struct Tables {
    handles: BTreeMap<Handle, Arc<OpenHandle>>,
    /// With the handles on each.
    files: BTreeMap<Ino, (Arc<OpenFile>, BTreeSet<Handle>)>,
    /// What some of those count for besides.
    charges: BTreeMap<Ino, Slot>,
    /// See `kept.rs`.
    kept: BTreeSet<Handle>,
    openers: Openers,
    handles_issued: u64,
    /// Whether the mount is ending, and so gives out no more slots.
    is_closed: bool,
}

impl Seen {
    pub(crate) fn of(committed: &Attributes) -> Self {
        Self { version: committed.version, size: committed.size }
    }
}

impl OpenFile {
    /// Whether a commit now might show other mounts an empty file, or half of a new text.
    pub(crate) fn is_being_rewritten(&self) -> bool {
        let staged = self.staged.lock();
        let has_bytes = staged.data_bytes() > 0 || self.seen.lock().size > 0;
        staged.cut == Some(0) && has_bytes || self.rewriter.lock().is_some()
    }

    /// Notes that a program here wants to lock the file. Programs open a lock file with `O_TRUNC`, and keep it
    /// open with nothing to write, so that is no rewrite for other mounts' opens to wait for.
    pub(crate) fn note_locking(&self) {
        let staged = self.staged.lock();
        self.rewriter.lock().take_if(|_| staged.data_bytes() == 0);
    }

    /// The life to which its staged writes belong.
    pub(crate) fn life(&self) -> Life {
        self.staged.lock().life
    }

    /// Has later writes belong to `life`. Returns false if it has some from another.
    pub(crate) fn carry_into(&self, life: Life) -> bool {
        let mut staged = self.staged.lock();
        if staged.life < life && staged.is_empty() {
            *staged = Staged::new(life);
        }
        staged.life == life
    }

    /// Notes that the staged writes have been committed or discarded.
    pub(crate) fn end_round(&self) {
        self.among_written.lock().leave();
        self.round.fetch_add(1, Ordering::Relaxed);
        self.unsaved.lock().clear();
        *self.audience.lock() = Audience::Nobody;
    }

    pub(crate) fn note_write_back(&self) {
        self.record_unsaved(succession::MAPPINGS);
        let round = self.round.load(Ordering::Relaxed);
        *self.written_back.lock() = Some((round, self.page_fills.load(Ordering::Relaxed)));
    }
}

impl OpenHandle {
    /// The mount's life in which it works. In any later one it can at most be read.
    pub(crate) fn life(&self) -> Life {
        self.resumed.lock().as_ref().map_or(self.opened_in, |(life, _)| *life)
    }

    pub(crate) fn resume(&self, life: Life, stake: Option<Arc<Stake>>) {
        *self.resumed.lock() = Some((life, stake.filter(|_| self.is_writable())));
        self.record();
    }

    pub(crate) fn note_write(&self) {
        let round = self.file.round.load(Ordering::Relaxed);
        if self.wrote_in.swap(round, Ordering::Relaxed) == 0 {
            self.record();
        }
        self.file.record_unsaved(self.handle);
    }

    /// Whether a run's member has opened it.
    pub(crate) fn is_members(&self) -> bool {
        self.spell.is_some()
    }

    pub(crate) fn is_writable(&self) -> bool {
        self.stake.is_some()
    }

    /// Whether any of the file's staged writes may be this handle's. The pages of a mapping count
    /// for every handle that can have stored to them, whichever they came through.
    pub(crate) fn has_staged(&self) -> bool {
        let round = self.file.round.load(Ordering::Relaxed);
        let may_have_stored = |(then, fills)| then == round && self.may_have_stored_by(fills);
        self.wrote_in.load(Ordering::Relaxed) == round
            || self.file.written_back.lock().is_some_and(may_have_stored)
    }

    /// Whether it has ever written, or can have stored through a mapping.
    pub(crate) fn may_have_written(&self) -> bool {
        self.wrote_in.load(Ordering::Relaxed) != 0 || self.may_have_stored()
    }

    /// The same, leaving out the writes from before its last fsync.
    pub(crate) fn may_have_unsynced(&self) -> bool {
        self.wrote_in.load(Ordering::Relaxed) != self.synced_in.load(Ordering::Relaxed)
            || self.may_have_stored()
    }

    pub(crate) fn may_have_stored(&self) -> bool {
        self.may_have_stored_by(self.file.page_fills.load(Ordering::Relaxed))
    }

    /// Whether a mapping of this handle can have been stored to by the time of that many `fills`.
    /// The kernel announces no `mmap`, but drops the file's pages at each, so a store needs a later fill.
    fn may_have_stored_by(&self, fills: u64) -> bool {
        self.mappable_after.get().is_some_and(|earlier| *earlier < fills)
    }
}

impl Tables {
    fn is_idle(&self, slots: &Shares) -> bool {
        slots.total() == self.handles.len() + self.charges.len() * HANDLES_PER_FILE as usize
            && self.handles.values().all(|it| it.is_finished.load(Ordering::Relaxed))
    }

    /// Writers of different lives never share a file: the kernel would mix their mapped pages, and
    /// send the lost writes again through the new handle.
    fn prepare_to_write(&self, ino: Ino, life: Life) -> Result<()> {
        let Some((file, handles)) = self.files.get(&ino) else { return Ok(()) };
        let mut staged = file.staged.lock();
        if staged.life != life {
            let writes = |handle| self.handles[handle].is_writable();
            require(staged.life < life && !handles.iter().any(writes), Cause::Lapsed)?;
            *staged = Staged::new(life);
        }
        Ok(())
    }
}

impl OpenFiles {
    pub(crate) fn new(estate: Estate) -> Self {
        Self { marks: OwnMarks::new(estate.clone()), estate, ..Self::default() }
    }

    pub(crate) fn take_slot(&self) -> Result<Slot> {
        // In this order, a mount that is closed meanwhile either counts the slot or refuses it.
        let slot = self.slots.take(HANDLES).ok_or(Errno(libc::ENFILE))?;
        require(!self.tables.lock().is_closed, libc::ENOTCONN).map(|()| slot)
    }

    /// By how much buffers must divide their room, since handles have taken the rest.
    pub(crate) fn squeeze(&self) -> usize {
        1 + self.slots.total() / HANDLES_PER_SQUEEZE
    }

    /// Whether no program has or is opening a handle.
    pub(crate) fn is_idle(&self) -> bool {
        self.tables.lock().is_idle(&self.slots)
    }

    /// The same, and if so, none can be opened from now on.
    pub(crate) fn close_if_idle(&self) -> bool {
        let mut tables = self.tables.lock();
        tables.is_closed |= tables.is_idle(&self.slots);
        tables.is_closed
    }

    pub(crate) fn insert(
        &self,
        slot: Slot,
        stat: &Stat,
        life: Life,
        stake: Option<Stake>,
        in_use: InUse,
        opened_at: Moment,
    ) -> Result<Handle> {
        let (ino, mut tables) = (stat.ino, self.tables.lock());
        if stake.is_some() {
            tables.prepare_to_write(ino, life)?;
        }
        tables.handles_issued += 1;
        let (handle, opener) = (Handle(tables.handles_issued), Party::current());
        let inode = (ino, stat.attributes.kind == Kind::Directory);
        let seen = Seen::of(&stat.attributes);
        let opening = Opening { slot, inode, seen, opener, life, opened_at, stake, in_use };
        self.add(&mut tables, handle, opening).record();
        Ok(handle)
    }

    fn add(&self, tables: &mut Tables, handle: Handle, opening: Opening) -> Arc<OpenHandle> {
        let Opening {
            slot,
            inode: (ino, is_directory),
            seen,
            opener,
            life,
            opened_at,
            stake,
            in_use,
        } = opening;
        let new_file = || {
            Arc::new(OpenFile {
                ino,
                staged: Mutex::new(Staged::new(life)),
                turn: Default::default(),
                round: AtomicU64::new(1),
                page_fills: AtomicU64::new(0),
                lost_pages: Mutex::new(LostPages::new(ino, self.estate.clone())),
                written_back: Mutex::default(),
                among_written: Mutex::new(Place::new(&self.written, (ino, handle))),
                seen: Mutex::new(seen),
                rewriter: Mutex::default(),
                account: Mutex::default(),
                nameless: Mutex::default(),
                is_damaged: AtomicBool::new(false),
                is_removed: AtomicBool::new(false),
                estate: self.estate.clone(),
                unsaved: Mutex::default(),
                audience: Mutex::default(),
                scratch: Mutex::default(),
                is_log: AtomicBool::new(false),
                has_inherited_writes: AtomicBool::new(false),
            })
        };
        if tables.files.len() - tables.charges.len() >= UNCOUNTED_FILES_MAX
            && !tables.files.contains_key(&ino)
        {
            tables.charges.insert(ino, self.slots.charge(slot.payer, HANDLES_PER_FILE));
        }
        let (file, handles) =
            tables.files.entry(ino).or_insert_with(|| (new_file(), BTreeSet::new()));
        handles.insert(handle);
        let open = Arc::new(OpenHandle {
            handle,
            file: file.clone(),
            is_directory,
            spell: if let Party::Member(spell) = opener { Some(spell) } else { None },
            is_finished: AtomicBool::new(false),
            is_tentative: AtomicBool::new(false),
            opened_in: life,
            opened_at,
            opened_by: CallerId::current(),
            resumed: Mutex::default(),
            failed_up_to: Mutex::default(),
            wrote_in: AtomicU64::new(0),
            synced_in: AtomicU64::new(0),
            mappable_after: OnceLock::new(),
            read_unsaved: Mutex::default(),
            losses: Mutex::default(),
            stream: Mutex::default(),
            whole_in: Mutex::default(),
            stake,
            _in_use: in_use,
            slot,
        });
        tables.openers.add(handle, (ino, open.is_directory), opener);
        if !opener.is_member() {
            open.file.note_shown_to_outsider();
        }
        self.note_sharing(&tables.openers);
        tables.handles.insert(handle, open.clone());
        open
    }

    pub(crate) fn remove(&self, handle: Handle) {
        let mut tables = self.tables.lock();
        let Some(open) = tables.handles.remove(&handle) else { return };
        self.estate.remove(Section::Handle, handle.0);
        tables.kept.remove(&handle);
        tables.openers.remove(handle, (open.file.ino, open.is_directory));
        self.note_sharing(&tables.openers);
        open.file.rewriter.lock().take_if(|rewriter| *rewriter == handle);
        let (_, handles) = tables.files.get_mut(&open.file.ino).expect("a handle's file is open");
        handles.remove(&handle);
        if handles.is_empty() {
            tables.files.remove(&open.file.ino);
            tables.charges.remove(&open.file.ino);
            if open.file.is_removed.load(Ordering::Relaxed) {
                self.forget_losses(open.file.ino);
            }
        }
        if open.is_writable() || !tables.files.contains_key(&open.file.ino) {
            self.marks.note_due(open.file.ino);
        }
    }

    pub(crate) fn openers<T>(&self, action: impl FnOnce(&mut Openers) -> T) -> T {
        let openers = &mut self.tables.lock().openers;
        let outcome = action(openers);
        self.note_sharing(openers);
        outcome
    }

    fn note_sharing(&self, openers: &Openers) {
        self.is_any_directory_shared
            .store(!openers.shared_directories.is_empty(), Ordering::SeqCst);
    }

    /// The handles on `ino`.
    pub(crate) fn handles_of(&self, ino: Ino) -> Vec<Arc<OpenHandle>> {
        let tables = self.tables.lock();
        let handles = tables.files.get(&ino).into_iter().flat_map(|(_, handles)| handles);
        handles.map(|handle| tables.handles[handle].clone()).collect()
    }

    pub(crate) fn handle(&self, handle: Handle) -> Result<Arc<OpenHandle>> {
        self.tables.lock().handles.get(&handle).cloned().ok_or(Errno(libc::EBADF))
    }

    pub(crate) fn handles(&self) -> Vec<Handle> {
        self.tables.lock().handles.keys().copied().collect()
    }

    pub(crate) fn writable(&self, handle: Handle) -> Result<Arc<OpenHandle>> {
        let open = self.handle(handle)?;
        require(open.stake.is_some(), libc::EBADF).map(|()| open)
    }

    pub(crate) fn file(&self, ino: Ino) -> Option<Arc<OpenFile>> {
        self.tables.lock().files.get(&ino).map(|(file, _)| file.clone())
    }

    pub(crate) fn files(&self) -> Vec<Arc<OpenFile>> {
        self.tables.lock().files.values().map(|(file, _)| file.clone()).collect()
    }

    /// Whether any handle on `ino` [may have stored](OpenHandle::may_have_stored).
    pub(crate) fn may_have_stores(&self, ino: Ino) -> bool {
        self.handles_of(ino).iter().any(|open| open.may_have_stored())
    }

    pub(crate) fn has_staged(&self, ino: Ino) -> bool {
        self.file(ino).is_some_and(|file| !file.staged.lock().is_empty())
    }
}
