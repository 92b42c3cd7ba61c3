//! The processes that have been shown a file's uncommitted writes, and so rely on them as their writer does.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_format::Ino;
use tarn_fs::{Filesystem, Unsaved};
use tarn_linux::threads::{Acquaintance, Thread};

use super::ids_of;

/// So many are noted before any is weeded out.
const WEEDING_SLACK: usize = 64;

pub(super) struct Witnesses {
    filesystem: Arc<Filesystem>,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// By the inode and the process.
    processes: BTreeMap<Id, Acquaintance>,
    /// The threads that have been noted since the last weeding.
    noted: HashSet<(Ino, Thread)>,
    kept_at_weeding: usize,
}

impl Witnesses {
    pub(super) fn new(filesystem: Arc<Filesystem>) -> Self {
        Self { filesystem, table: Mutex::default() }
    }

    /// Call it before `thread` is shown those writes.
    pub(super) fn note(&self, Unsaved { ino, .. }: Unsaved, thread: Thread) {
        if self.table.lock().noted.contains(&(ino, thread)) {
            return;
        }
        let Some(process) = thread.acquaintance() else { return };
        let (id, mut table) = (Id(ino.0, process.id().into()), self.table.lock());
        if table.noted.len() > 2 * table.kept_at_weeding + WEEDING_SLACK {
            self.weed(&mut table);
        }
        self.estate().put(Section::Witness, id, || process);
        table.processes.insert(id, process);
        table.noted.insert((ino, thread));
    }

    pub(super) fn of(&self, ino: Ino) -> Vec<Acquaintance> {
        self.table.lock().processes.range(ids_of(ino)).map(|(_, process)| *process).collect()
    }

    fn weed(&self, table: &mut Table) {
        let Filesystem { handles, succession, .. } = &*self.filesystem;
        let is_saved = |ino| succession.unsaved_of(ino).is_none() && !handles.lacks_writes(ino);
        for (id, _) in table.processes.extract_if(.., |id, it| is_saved(Ino(id.0)) || it.is_gone())
        {
            self.estate().remove(Section::Witness, id);
        }
        table.noted.clear();
        table.kept_at_weeding = table.processes.len();
    }

    pub(super) fn bequeath(&self) {
        for (id, process) in &self.table.lock().processes {
            self.estate().put(Section::Witness, *id, || process);
        }
    }

    pub(super) fn inherit(&self) -> Result<(), Unreadable> {
        let mut table = self.table.lock();
        table.processes = self.estate().take(Section::Witness)?;
        self.weed(&mut table);
        Ok(())
    }

    fn estate(&self) -> &Estate {
        self.filesystem.succession.estate()
    }
}
