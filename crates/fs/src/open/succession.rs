//! Leaving the open files to an heir.
//!
//! Staged bytes are not in the estate, which would cost every write a copy. It only says whose they are, so that the
//! heir can fail those handles.

use std::collections::BTreeMap;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use tarn_coordination::{Life, Mount, Party, Spell};
use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_format::Ino;

use super::{OpenFile, OpenFiles, OpenHandle, Opening, Seen};
use crate::Handle;
use crate::losses::HandleLosses;

/// Stands for every handle through which a mapping's pages may have been stored to.
pub(super) const MAPPINGS: Handle = Handle(0);
/// Each heir numbers its handles from a higher multiple of two to this power, since the kernel may send a release twice.
const GENERATION_SHIFT: u32 = 40;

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
}

/// The handles that a predecessor had.
pub(crate) struct Inherited {
    handles: BTreeMap<Id, HandleRecord>,
    unsaved: BTreeMap<Id, ()>,
}

impl Inherited {
    pub(crate) fn take(estate: &Estate) -> Result<Self, Unreadable> {
        Ok(Self { handles: estate.take(Section::Handle)?, unsaved: estate.take(Section::Unsaved)? })
    }

    pub(crate) fn has_writer(&self) -> bool {
        self.handles.values().any(|record| record.is_writable)
    }
}

impl OpenFile {
    /// Call this once `handle` has staged anything, and before its call returns.
    pub(super) fn record_unsaved(&self, handle: Handle) {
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
    pub(super) fn record(&self) {
        let (life, losses) = (self.life(), self.losses.lock());
        self.file.estate.put(Section::Handle, self.handle.0, || HandleRecord {
            ino: self.file.ino,
            is_directory: self.is_directory,
            is_writable: self.is_writable(),
            opened_in: self.opened_in,
            life,
            spell: self.spell,
            losses: losses.clone(),
        });
    }
}

impl OpenFiles {
    pub(crate) fn bequeath(&self) {
        self.losses.record(&self.estate);
        for file in self.files() {
            let handles = self.handles_of(file.ino);
            handles.iter().for_each(|open| open.record());
            let staged = file.staged.lock();
            if staged.is_empty() {
                file.unsaved.lock().clear();
            } else {
                let owners = handles.iter().filter(|open| open.has_staged());
                owners.for_each(|open| file.record_unsaved(open.handle));
            }
        }
    }

    pub(crate) fn inherit(&self, mount: &Mount, left: Inherited) -> Result<(), Unreadable> {
        self.losses.inherit(&self.estate)?;
        self.tables.lock().handles_issued = mount.generation() << GENERATION_SHIFT;
        for (Id(number, _), record) in left.handles {
            let HandleRecord { ino, is_directory, is_writable, opened_in, life, spell, mut losses } =
                record;
            let stake = |life| is_writable.then(|| mount.inherit_stake(life, None));
            let opening = Opening {
                slot: self.take_slot_anyway(),
                inode: (ino, is_directory),
                seen: Seen::default(),
                opener: spell.map_or(Party::Outsider(None), Party::Member),
                life: opened_in,
                stake: stake(opened_in),
                in_use: mount.keep(ino).expect("an heir has let nothing go"),
            };
            let open = self.add(&mut self.tables.lock(), Handle(number), opening);
            let had_staged = |handle: u64| left.unsaved.contains_key(&Id(ino.0, handle));
            if had_staged(number) || is_writable && had_staged(MAPPINGS.0) {
                losses.fail_for_good();
            }
            *open.losses.lock() = losses;
            if is_writable {
                open.file.carry_into(life);
            }
            match life == opened_in {
                true => open.record(),
                false => open.resume(life, stake(life).map(Arc::new)),
            }
        }
        for Id(ino, _) in left.unsaved.keys() {
            tracing::error!("inode {ino} has lost writes with the last daemon");
            self.losses.note(Ino(*ino));
            if let Some(file) = self.file(Ino(*ino)) {
                // The estate does not say where they were.
                file.lost_pages.lock().note_discard(Some(0..u64::MAX));
            }
        }
        self.losses.record(&self.estate);
        left.unsaved.into_keys().for_each(|id| self.estate.remove(Section::Unsaved, id));
        Ok(())
    }
}
