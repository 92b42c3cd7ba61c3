//! Who has let go of a handle whose writes were not saved, and whether anybody has heard of that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{RangeBounds, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_format::Ino;
use tarn_fs::{Filesystem, Handle, Life};
use tarn_linux::threads::Family;
use tokio::time::sleep;

use super::ids_of;

/// How often kept writes are looked at, to see whether they have been committed.
const KEPT_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct FailedCloses {
    filesystem: Arc<Filesystem>,
    /// By the inode and the handle. Each outlasts its handle.
    table: Mutex<BTreeMap<Id, Closes>>,
    /// Those of them through which a `write` has failed, or whose file has no name.
    excused: Mutex<BTreeSet<Id>>,
}

/// What the closes of one handle have shown.
#[derive(Encode, Decode)]
#[rustfmt::skip]
enum Closes {
    /// It has lost writes for good. These have let go of it, as by an exit, and have learnt nothing.
    #[n(0)] Unheard(#[n(0)] BTreeSet<Family>),
    #[n(1)] Heard,
    /// The same, while its writes could still be saved. They are lost for good if that life ends first.
    #[n(2)] Kept(#[n(0)] BTreeSet<Family>, #[n(1)] Life),
}

impl FailedCloses {
    pub(super) fn new(filesystem: Arc<Filesystem>) -> Arc<Self> {
        Arc::new(Self { filesystem, table: Mutex::default(), excused: Mutex::default() })
    }

    /// Notes that the program which has written through `handle` has been told that its close has failed.
    pub(super) fn note_heard(&self, ino: Ino, handle: Handle) {
        let is_for_good = self.filesystem.handles.has_lost_for_good(handle);
        self.update(Id(ino.0, handle.0), |_| is_for_good.then_some(Closes::Heard));
    }

    /// Notes a failed close by `closer` that has told it nothing.
    pub(super) fn note_unheard(self: &Arc<Self>, ino: Ino, handle: Handle, closer: Option<Family>) {
        let handles = &self.filesystem.handles;
        let kept_in = handles.life_of(handle).filter(|_| !handles.has_lost_for_good(handle));
        self.update(Id(ino.0, handle.0), |closes| {
            let mut closers = match closes {
                Some(Closes::Heard) => return closes,
                Some(Closes::Unheard(closers) | Closes::Kept(closers, _)) => closers,
                None => {
                    kept_in.map(|_| tokio::spawn(self.clone().forget_once_saved(ino, handle)));
                    BTreeSet::new()
                }
            };
            closers.extend(closer);
            Some(match kept_in {
                Some(life) => Closes::Kept(closers, life),
                None => Closes::Unheard(closers),
            })
        });
    }

    async fn forget_once_saved(self: Arc<Self>, ino: Ino, handle: Handle) {
        let Filesystem { handles, succession, .. } = &*self.filesystem;
        let kept = succession.unsaved_of(ino);
        while !handles.lacks_writes(ino) {
            let is_staged = kept.is_some() && succession.unsaved_of(ino) == kept;
            if !is_staged && handles.await_complete(ino).await {
                return self.update(Id(ino.0, handle.0), |_| None);
            }
            sleep(KEPT_INTERVAL).await;
        }
    }

    fn update(&self, id: Id, change: impl FnOnce(Option<Closes>) -> Option<Closes>) {
        let mut table = self.table.lock();
        let count = table.len();
        let Some(closes) = change(table.remove(&id)) else {
            return self.forget(id);
        };
        if table.len() == count && count.is_power_of_two() {
            self.forget_mended(&mut table);
        }
        self.estate().put(Section::Losers, id, || &closes);
        table.insert(id, closes);
    }

    fn forget_mended(&self, table: &mut BTreeMap<Id, Closes>) {
        let Filesystem { handles, succession, .. } = &*self.filesystem;
        let is_mended = |ino| succession.unsaved_of(ino).is_none() && !handles.lacks_writes(ino);
        if !self.filesystem.is_in_outage() {
            for (id, _) in table.extract_if(.., |id, _| is_mended(Ino(id.0))) {
                self.forget(id);
            }
        }
    }

    fn forget(&self, id: Id) {
        self.excused.lock().remove(&id);
        self.estate().remove(Section::Losers, id);
    }

    pub(super) fn was_heard(&self, ino: Ino, handle: Handle) -> bool {
        matches!(self.table.lock().get(&Id(ino.0, handle.0)), Some(Closes::Heard))
    }

    /// Those that have closed `ino`, and do not know that a kill or a lapse has taken their writes.
    pub(super) fn unaware_of(&self, ino: Ino) -> BTreeSet<Family> {
        let mut families = BTreeSet::new();
        for (_, closes) in self.table.lock().range(ids_of(ino)) {
            match closes {
                Closes::Kept(_, life) if !self.filesystem.handles.has_ended(*life) => {}
                Closes::Unheard(closers) | Closes::Kept(closers, _) => families.extend(closers),
                Closes::Heard => {}
            }
        }
        families
    }

    /// The files that lack writes, though no call has told anybody so.
    pub(super) fn untold(&self) -> BTreeSet<Ino> {
        self.untold_among(..)
    }

    /// The same, for the losses of some handles.
    pub(super) fn untold_among(&self, ids: impl RangeBounds<Id>) -> BTreeSet<Ino> {
        let (table, excused) = (self.table.lock(), self.excused.lock());
        let unheard = table
            .range(ids)
            .filter(|(id, it)| !matches!(it, Closes::Heard) && !excused.contains(id));
        self.filesystem.handles.with_unreported_losses(unheard.map(|(id, _)| Ino(id.0)))
    }

    /// Takes these out of [`Self::untold`].
    pub(super) fn excuse(&self, ids: RangeInclusive<Id>) {
        let table = self.table.lock();
        self.excused.lock().extend(table.range(ids).map(|(id, _)| *id));
    }

    pub(super) fn bequeath(&self) {
        self.table
            .lock()
            .iter()
            .for_each(|(id, it)| self.estate().put(Section::Losers, *id, || it));
    }

    pub(super) fn inherit(&self) -> Result<(), Unreadable> {
        for (id, closes) in self.estate().take(Section::Losers)? {
            let closes = match closes {
                // An upgrade has saved what was kept, and a kill has lost it.
                Closes::Kept(closers, _) => Closes::Unheard(closers),
                closes => closes,
            };
            let is_needed = self.filesystem.handles.lacks_writes(Ino(id.0));
            self.update(id, |_| is_needed.then_some(closes));
        }
        Ok(())
    }

    fn estate(&self) -> &Estate {
        self.filesystem.succession.estate()
    }
}
