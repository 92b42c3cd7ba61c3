//! Making, moving and removing names.

use tarn_format::Ino;
use tarn_fs::{NewNode, RenameMode, Result, Stat};

use super::Adapter;
use crate::cache::Cache;
use crate::notifier::Holding;
use crate::place::Place;
use crate::threads::Thread;

/// A change to a directory's names, from when it begins until just before its reply.
#[must_use]
pub(super) struct Changing<'a> {
    cache: &'a Cache,
    directory: Ino,
    _holding: Holding<'a>,
}

impl Adapter {
    pub(crate) async fn make(&self, place: Place, node: NewNode) -> Result<Stat> {
        let _changing = self.changing(place.directory);
        let stat = self.filesystem.make(place.directory, &place.name, &node).await?;
        self.nodes.introduce(&stat);
        self.moves.name(&place, &stat).await;
        Ok(stat)
    }

    pub(crate) async fn link(&self, ino: Ino, place: Place) -> Result<Stat> {
        let _changing = self.changing(place.directory);
        let stat = self.filesystem.link(ino, place.directory, &place.name).await?;
        self.catch_up_if(self.nodes.introduce(&stat), &stat).await;
        Ok(stat)
    }

    pub(crate) async fn unlink(&self, place: Place) -> Result<()> {
        let _changing = self.changing(place.directory);
        self.filesystem.unlink(place.directory, &place.name).await?;
        self.sightings.note_removed(&place);
        Ok(())
    }

    pub(crate) async fn remove_directory(&self, place: Place) -> Result<()> {
        let _changing = self.changing(place.directory);
        self.filesystem.remove_directory(place.directory, &place.name).await
    }

    pub(crate) async fn rename(
        &self,
        thread: Thread,
        from: Place,
        to: Place,
        mode: RenameMode,
    ) -> Result<()> {
        let locked = self.sightings.note_rename(thread, [&from, &to]);
        let _changing = [&from, &to].map(|place| self.changing(place.directory));
        let _moving = self.cache.moving(&from, &to);
        let [source, target] = [&from, &to].map(|place| (place.directory, &*place.name));
        // A file that has taken the name since the kernel looked may be in the middle of a write.
        self.filesystem.rename(source, target, mode, |ino| locked.contains(&Some(ino))).await?;
        locked.into_iter().flatten().for_each(|ino| self.cache.changed_here(ino));
        self.sightings.note_renamed(&from, &to, mode);
        self.moves.renamed(from, to, mode);
        Ok(())
    }

    /// Notes a request whose caller has `directory`'s lock to itself.
    pub(super) fn changing(&self, directory: Ino) -> Changing<'_> {
        self.sightings.note_change_in(directory);
        Changing { cache: &self.cache, directory, _holding: self.notifier.holding(directory) }
    }
}

impl Drop for Changing<'_> {
    fn drop(&mut self) {
        self.cache.changed_here(self.directory);
    }
}
