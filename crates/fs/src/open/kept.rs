//! The handles whose close an outage has failed unheard. Their programs take their writes to be saved.
//!
//! The release commits those, so whatever would tell of them waits for it. An heir needs no list: an upgrade
//! saves such writes first, and a kill loses them.

use std::sync::atomic::Ordering;
use std::time::Duration;

use super::{OpenFiles, OpenHandle};
use crate::Handle;

/// How often a call that waits for them looks again.
pub(crate) const KEPT_INTERVAL: Duration = Duration::from_millis(50);

impl OpenFiles {
    pub(crate) fn note_kept(&self, handle: Handle) {
        let tables = &mut *self.tables.lock();
        tables.kept.extend(tables.handles.contains_key(&handle).then_some(handle));
    }

    pub(crate) fn has_kept(&self) -> bool {
        !self.tables.lock().kept.is_empty()
    }

    pub(crate) fn is_being_saved(&self, open: &OpenHandle) -> bool {
        self.tables.lock().kept.contains(&open.handle) && open.is_finished.load(Ordering::Relaxed)
    }

    /// Those whose release has begun. One that a program still has may never be committed.
    pub(crate) fn being_saved(&self) -> Vec<Handle> {
        let tables = self.tables.lock();
        let open = tables.kept.iter().filter_map(|handle| tables.handles.get(handle));
        open.filter(|it| it.is_finished.load(Ordering::Relaxed)).map(|it| it.handle).collect()
    }
}
