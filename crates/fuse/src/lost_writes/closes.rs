//! The handles whose writes were not saved, and whether anybody has heard of that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_format::Ino;
use tarn_fs::{Filesystem, Handle};
use tokio::time::sleep;

/// How often kept writes are looked at, to see whether they have been committed.
const KEPT_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct FailedCloses {
    filesystem: Arc<Filesystem>,
    /// By the inode and the handle. Each outlasts its handle.
    table: Mutex<BTreeMap<Id, Closes>>,
    /// Those of them through which a `write` has failed, or whose file has no name.
    excused: Mutex<BTreeSet<Id>>,
}

/// What the closes of one handle have shown.
#[derive(Clone, Copy, Encode, Decode)]
#[rustfmt::skip]
enum Closes {
    /// The last has failed, and has told nobody, as at an exit. Its writes are lost, or may yet be.
    /// The number is 0, and only an heir of release 0.2.0 needs it.
    #[n(0)] Unheard(#[n(0)] u64),
    /// It has lost writes, and their program has been told.
    #[n(1)] Heard,
}

impl FailedCloses {
    pub(crate) fn new(filesystem: Arc<Filesystem>) -> Arc<Self> {
        Arc::new(Self { filesystem, table: Mutex::default(), excused: Mutex::default() })
    }

    /// Notes that the program which has written through `handle` has been told that its writes are not saved.
    pub(crate) fn note_heard(&self, ino: Ino, handle: Handle, has_lost: bool) {
        self.update(Id(ino.0, handle.0), |_| has_lost.then_some(Closes::Heard));
    }

    /// Notes a failed close that has told it nothing.
    pub(crate) fn note_unheard(self: &Arc<Self>, ino: Ino, handle: Handle) {
        self.update(Id(ino.0, handle.0), |closes| {
            closes.or_else(|| {
                tokio::spawn(self.clone().forget_once_saved(ino, handle));
                Some(Closes::Unheard(0))
            })
        });
    }

    async fn forget_once_saved(self: Arc<Self>, ino: Ino, handle: Handle) {
        let Filesystem { handles, succession, .. } = &*self.filesystem;
        let kept = succession.unsaved_of(ino);
        while !handles.lacks_writes(ino) && !handles.has_lost(handle) {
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
        self.estate().put(Section::FailedClose, id, || &closes);
        table.insert(id, closes);
    }

    fn forget_mended(&self, table: &mut BTreeMap<Id, Closes>) {
        let Filesystem { handles, succession, .. } = &*self.filesystem;
        let is_mended = |Id(ino, handle): Id| {
            succession.unsaved_of(Ino(ino)).is_none()
                && !handles.lacks_writes(Ino(ino))
                && !handles.has_lost(Handle(handle))
        };
        if !self.filesystem.is_in_outage() {
            for (id, _) in table.extract_if(.., |id, _| is_mended(*id)) {
                self.forget(id);
            }
        }
    }

    fn forget(&self, id: Id) {
        self.excused.lock().remove(&id);
        self.estate().remove(Section::FailedClose, id);
    }

    pub(crate) fn was_heard(&self, ino: Ino, handle: Handle) -> bool {
        matches!(self.table.lock().get(&Id(ino.0, handle.0)), Some(Closes::Heard))
    }

    pub(crate) fn knows(&self, ino: Ino, handle: Handle) -> bool {
        self.table.lock().contains_key(&Id(ino.0, handle.0))
    }

    /// Whether any call through `handle` has told its program of its loss.
    pub(crate) fn has_told(&self, ino: Ino, handle: Handle) -> bool {
        self.was_heard(ino, handle) || self.excused.lock().contains(&Id(ino.0, handle.0))
    }

    /// The files that lack writes, though no call has told anybody so.
    pub(crate) fn untold(&self) -> BTreeSet<Ino> {
        let (table, excused) = (self.table.lock(), self.excused.lock());
        let unheard =
            table.iter().filter(|(id, it)| !matches!(it, Closes::Heard) && !excused.contains(id));
        self.filesystem.handles.with_unreported_losses(unheard.map(|(id, _)| Ino(id.0)))
    }

    /// Takes the loss of `handle` out of [`Self::untold`].
    pub(crate) fn excuse_handle(&self, ino: Ino, handle: Handle) {
        self.excuse(Id(ino.0, handle.0)..=Id(ino.0, handle.0));
    }

    /// The same for all those of `ino`.
    pub(crate) fn excuse_file(&self, ino: Ino) {
        self.excuse(ids_of(ino));
    }

    fn excuse(&self, ids: RangeInclusive<Id>) {
        let table = self.table.lock();
        self.excused.lock().extend(table.range(ids).map(|(id, _)| *id));
    }

    pub(crate) fn bequeath(&self) {
        self.table
            .lock()
            .iter()
            .for_each(|(id, it)| self.estate().put(Section::FailedClose, *id, || it));
    }

    pub(crate) fn inherit(&self) -> Result<(), Unreadable> {
        for (id, closes) in self.estate().take(Section::FailedClose)? {
            let handles = &self.filesystem.handles;
            let is_needed = handles.lacks_writes(Ino(id.0)) || handles.has_lost(Handle(id.1));
            self.update(id, |_| is_needed.then_some(closes));
        }
        Ok(())
    }

    fn estate(&self) -> &Estate {
        self.filesystem.succession.estate()
    }
}

fn ids_of(ino: Ino) -> RangeInclusive<Id> {
    Id(ino.0, 0)..=Id(ino.0, u64::MAX)
}
