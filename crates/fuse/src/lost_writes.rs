//! What is known of the writes that files have lost: their sizes, and which descriptors have yet to hear of them.

mod closes;
mod sizes;

use std::sync::Arc;

use tarn_format::Ino;
use tarn_fs::{Filesystem, Handle, Stat};

use self::closes::FailedCloses;
use self::sizes::WrittenSizes;
use crate::open_files::OpenFiles;

pub(crate) struct LostWrites {
    filesystem: Arc<Filesystem>,
    files: Arc<OpenFiles>,
    pub(crate) closes: Arc<FailedCloses>,
    pub(crate) sizes: WrittenSizes,
}

impl LostWrites {
    pub(crate) fn new(filesystem: &Arc<Filesystem>, files: &Arc<OpenFiles>) -> Self {
        Self {
            filesystem: filesystem.clone(),
            files: files.clone(),
            closes: FailedCloses::new(filesystem.clone()),
            sizes: WrittenSizes::new(filesystem.clone()),
        }
    }

    /// The open handles on `ino` whose writes have been thrown away, and whose programs have not been told.
    pub(crate) fn unheard(&self, ino: Ino) -> Vec<Handle> {
        let mut handles = self.filesystem.handles.with_discarded(ino);
        // A release that is under way has been noted already.
        handles.retain(|it| !self.closes.was_heard(ino, *it) && self.files.get(*it).is_ok());
        handles
    }

    /// What the kernel is to be told of a file. While nobody may read that, it keeps the size of its lost writes, since
    /// `sendfile` and its like would end at a smaller one without asking.
    pub(crate) fn for_kernel(&self, mut stat: Stat) -> Stat {
        let (handles, ino) = (&self.filesystem.handles, stat.ino);
        if let Some(size) = self.sizes.of(ino).filter(|it| *it > stat.attributes.size)
            && handles.lacks_writes(ino)
            && (self.filesystem.rejoining.is_hiding(ino)
                || self.unheard(ino).into_iter().any(|it| handles.has_lost_for_good(it)))
        {
            stat.attributes.size = size;
            stat.attributes.allocated = stat.attributes.allocated.max(size);
        }
        stat
    }
}
