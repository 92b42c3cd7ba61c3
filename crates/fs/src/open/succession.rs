//! Leaving the open files to an heir.
//!
//! Staged bytes are not in the estate, which would cost every write a copy. It only says whose they are, so that the
//! heir can fail those handles.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use minicbor::{Decode, Encode};
use tarn_coordination::{Life, Mount, Party, Spell};
use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_format::Ino;
use tarn_host::Moment;

use super::{OpenFile, OpenFiles, OpenHandle, Opening, Seen};
use crate::Handle;
use crate::losses::{HandleLosses, Loss};

/// Stands for every handle through which a mapping's pages may have been stored to.
pub(super) const MAPPINGS: Handle = Handle(0);
/// Each heir numbers its handles from a higher multiple of two to this power, since the kernel may send a release twice.
const GENERATION_SHIFT: u32 = 40;
/// Stands for any round under an earlier daemon.
const EARLIER_ROUND: u64 = u64::MAX;

#[derive(Encode, Decode)]
#[rustfmt::skip]
struct HandleRecord {
    #[n(0)] ino: Ino,
    #[n(1)] is_directory: bool,
    #[n(2)] is_writable: bool,
    #[n(3)] opened_in: Life,
    #[n(4)] life: Life,
    /// The spell of the run whose member has opened it.
    #[n(5)] spell: Option<Spell>,
    #[n(6)] losses: HandleLosses,
    #[n(7)] read_unsaved: Option<(u64, Option<u64>)>,
    #[n(8)] has_written: Option<bool>,
    #[n(9)] payer: Option<u32>,
}

/// The handles that a predecessor had.
pub(crate) struct Inherited {
    handles: BTreeMap<Id, HandleRecord>,
}

impl Inherited {
    pub(crate) fn take(estate: &Estate) -> Result<Self, Unreadable> {
        Ok(Self { handles: estate.take(Section::Handle)? })
    }

    pub(crate) fn has_writer(&self) -> bool {
        self.handles.values().any(|record| record.is_writable)
    }
}

impl OpenFile {
    /// Call this once `handle` has staged anything, and before its call returns.
    pub(super) fn record_unsaved(&self, handle: Handle) {
        self.among_written.lock().take();
        if self.estate.is_kept() {
            let mut unsaved = self.unsaved.lock();
            let entry = unsaved.entry(handle).or_default();
            if !entry.is_kept() {
                *entry = self.estate.hold(Section::Unsaved, Id(self.ino.0, handle.0), || ());
            }
        }
    }
}

impl OpenHandle {
    /// Every field is named, so that a new one cannot be forgotten.
    pub(crate) fn record(&self) {
        let Self {
            handle,
            file,
            opened_in,
            is_directory,
            wrote_in,
            synced_in: _,
            read_unsaved,
            losses,
            spell,
            slot,
            // These are recorded as `life` and `is_writable`.
            resumed: _,
            stake: _,
            // The adapter has these set again, by reopening the handle or by releasing it.
            mappable_after: _,
            is_finished: _,
            // They are about staged writes.
            is_tentative: _,
            failed_up_to: _,
            opened_at: _,
            // An heir knows that it does not know.
            opened_by: _,
            // They only save time.
            stream: _,
            whole_in: _,
            // It is taken afresh.
            _in_use: _,
        } = self;
        let (life, losses) = (self.life(), losses.lock());
        file.estate.put(Section::Handle, handle.0, || HandleRecord {
            ino: file.ino,
            is_directory: *is_directory,
            is_writable: self.is_writable(),
            opened_in: *opened_in,
            life,
            spell: *spell,
            losses: losses.clone(),
            read_unsaved: *read_unsaved.lock(),
            has_written: Some(wrote_in.load(Relaxed) != 0),
            payer: slot.payer,
        });
    }
}

impl OpenFiles {
    pub(crate) fn bequeath(&self) {
        self.losses.bequeath(&self.estate);
        self.marks.bequeath();
        for file in self.files() {
            let OpenFile {
                ino,
                staged,
                lost_pages,
                unsaved,
                // They are about staged writes, which are committed first or else fail their handles.
                turn: _,
                round: _,
                written_back: _,
                among_written: _,
                // Without them, a loss needs an operator.
                audience: _,
                scratch: _,
                // A rewrite is given time to end first, and the token that others wait for ends with its daemon.
                rewriter: _,
                // The quota sees to these.
                account: _,
                nameless: _,
                // They are found out again.
                page_fills: _,
                seen: _,
                is_damaged: _,
                has_inherited_writes: _,
                // Without it, the file's losses are only remembered for longer.
                is_removed: _,
                estate: _,
                // Without it, an fsync may wait for a mount that has stalled.
                is_log: _,
            } = &*file;
            file.is_scratch().then(|| file.note_scratch());
            let handles = self.handles_of(*ino);
            handles.iter().for_each(|open| open.record());
            let staged = staged.lock();
            lost_pages.lock().bequeath();
            if staged.is_empty() {
                unsaved.lock().clear();
            } else {
                let owners = handles.iter().filter(|open| open.has_staged());
                owners.for_each(|open| file.record_unsaved(open.handle));
            }
        }
    }

    pub(crate) fn inherit(
        &self,
        mount: &Mount,
        left: Inherited,
        now: Moment,
    ) -> Result<(), Unreadable> {
        self.losses.inherit(&self.estate)?;
        self.marks.inherit()?;
        let unsaved = self.estate.take::<()>(Section::Unsaved)?;
        self.tables.lock().handles_issued = mount.generation() << GENERATION_SHIFT;
        for (Id(number, _), record) in left.handles {
            let HandleRecord {
                ino,
                is_directory,
                is_writable,
                opened_in,
                life,
                spell,
                mut losses,
                read_unsaved,
                has_written,
                payer,
            } = record;
            let stake = |life| is_writable.then(|| mount.inherit_stake(life, None));
            let opening = Opening {
                slot: self.slots.inherit(payer),
                inode: (ino, is_directory),
                seen: Seen::default(),
                opener: spell.map_or(Party::Outsider(None), Party::Member),
                life: opened_in,
                opened_at: now,
                stake: stake(opened_in),
                in_use: mount.keep(ino).expect("an heir has let nothing go"),
            };
            let open = self.add(&mut self.tables.lock(), Handle(number), opening);
            let had_staged = |handle: u64| unsaved.contains_key(&Id(ino.0, handle));
            if had_staged(number) || is_writable && had_staged(MAPPINGS.0) {
                losses.fail_for_good();
            }
            *open.losses.lock() = losses;
            *open.read_unsaved.lock() = read_unsaved;
            if has_written == Some(true) {
                open.wrote_in.store(EARLIER_ROUND, Relaxed);
                open.file.has_inherited_writes.store(true, Relaxed);
            }
            if is_writable {
                open.file.carry_into(life);
            }
            match life == opened_in {
                true => open.record(),
                false => open.resume(life, stake(life).map(Arc::new)),
            }
        }
        for (id @ Id(ino, start), end) in self.estate.take(Section::LostPages)? {
            match self.file(Ino(ino)) {
                Some(file) => file.lost_pages.lock().note_discard(Some(start..end)),
                None => self.estate.remove(Section::LostPages, id),
            }
        }
        let scratch = self.estate.take::<()>(Section::Scratch)?;
        for id @ &Id(ino, _) in scratch.keys() {
            match self.file(Ino(ino)) {
                Some(file) => *file.scratch.lock() = Some(self.estate.adopt(Section::Scratch, *id)),
                None => self.estate.remove(Section::Scratch, *id),
            }
        }
        let of_members = self.estate.take::<()>(Section::MembersWrites)?;
        let mut reasons_to_stop = Vec::new();
        for Id(ino, handle) in unsaved.keys() {
            // Writes that a lapse had lost already have had their stop.
            let life = self.file(Ino(*ino)).map_or(mount.life(), |file| file.life());
            if life == mount.life()
                && !scratch.contains_key(&Id::from(*ino))
                && !(mount.check_lease().is_err() && mount.is_stopped_for(Ino(*ino)))
            {
                reasons_to_stop.push((Ino(*ino), !of_members.contains_key(&Id::from(*ino))));
            }
            tracing::error!("inode {ino} has lost writes with the last daemon");
            self.losses.note(Ino(*ino));
            for open in self.handles_of(Ino(*ino)) {
                open.losses.lock().note(Loss::Discarded, false);
                open.record();
            }
            if let Some(file) = self.file(Ino(*ino)) {
                self.marks.note_discard(file.ino, file.life(), *handle == MAPPINGS.0);
                // The estate does not say where they were.
                file.lost_pages.lock().note_discard(Some(0..u64::MAX));
            }
        }
        mount.stop_for_all(&reasons_to_stop);
        self.losses.record(&self.estate);
        unsaved.into_keys().for_each(|id| self.estate.remove(Section::Unsaved, id));
        of_members.into_keys().for_each(|id| self.estate.remove(Section::MembersWrites, id));
        Ok(())
    }
}
