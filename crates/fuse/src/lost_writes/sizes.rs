//! The sizes that uncommitted writes have given their files, which outlast the loss of those writes.

use std::sync::Arc;

use tarn_estate::{Estate, Id, Section, Unreadable};
use tarn_format::Ino;
use tarn_fs::Filesystem;
use tarn_linux::sharded::{Sharded, sharded};

pub(crate) struct WrittenSizes {
    filesystem: Arc<Filesystem>,
    sizes: Sharded<Ino, u64>,
    /// The committed versions that those writes were made over. An earlier release leaves none.
    versions: Sharded<Ino, u64>,
}

impl WrittenSizes {
    pub(crate) fn new(filesystem: Arc<Filesystem>) -> Self {
        Self { filesystem, sizes: sharded(), versions: sharded() }
    }

    /// Call it after a request that can have changed the size of `ino`, and before it is answered.
    pub(crate) fn note_change(&self, ino: Ino) {
        let handles = &self.filesystem.handles;
        let (earlier, Some((size, version))) = (self.of(ino), handles.staged_size(ino)) else {
            return self.forget_if(ino, || true);
        };
        if earlier.is_none_or(|it| it < size || it > size && !handles.lacks_writes(ino)) {
            self.sizes.insert(ino, size);
            self.estate().put(Section::WrittenSize, ino.0, || size);
        }
        if self.versions.insert(ino, version) != Some(version) {
            self.estate().put(Section::WrittenOver, ino.0, || version);
        }
    }

    pub(crate) fn of(&self, ino: Ino) -> Option<u64> {
        self.sizes.get(&ino).map(|size| *size)
    }

    pub(crate) fn version_under(&self, ino: Ino) -> Option<u64> {
        self.versions.get(&ino).map(|version| *version)
    }

    /// Forgets the size of `ino` if it `is_unused`, and lacks no writes.
    pub(crate) fn forget_if(&self, ino: Ino, is_unused: impl FnOnce() -> bool) {
        if self.of(ino).is_some() && is_unused() && !self.filesystem.handles.lacks_writes(ino) {
            self.sizes.remove(&ino);
            self.estate().remove(Section::WrittenSize, ino.0);
            self.versions.remove(&ino);
            self.estate().remove(Section::WrittenOver, ino.0);
        }
    }

    pub(crate) fn bequeath(&self) {
        for size in &self.sizes {
            self.estate().put(Section::WrittenSize, size.key().0, || *size);
        }
        for version in &self.versions {
            self.estate().put(Section::WrittenOver, version.key().0, || *version);
        }
    }

    pub(crate) fn inherit(&self) -> Result<(), Unreadable> {
        for (Id(ino, _), version) in self.estate().take(Section::WrittenOver)? {
            self.versions.insert(Ino(ino), version);
        }
        for (Id(ino, _), size) in self.estate().take(Section::WrittenSize)? {
            self.sizes.insert(Ino(ino), size);
            self.forget_if(Ino(ino), || true);
        }
        Ok(())
    }

    fn estate(&self) -> &Estate {
        self.filesystem.succession.estate()
    }
}
