//! Making, moving and removing names.

use tarn_format::Ino;
use tarn_fs::{NewNode, RenameMode, Result};

use super::{Adapter, Decreed, Entry};
use crate::notifier::Holding;
use crate::place::{NodeId, Place};
use crate::threads::Thread;

impl Adapter {
    pub(crate) async fn make(
        &self,
        thread: Thread,
        place: Place,
        node: NewNode,
    ) -> Result<Decreed<Entry>> {
        let _changing = self.changing(place.directory);
        let made =
            self.filesystem.make(self.nodes.ino(place.directory), &place.name, &node).await?;
        let (node, decree) = self.begin_naming(thread, &place, &made);
        let stat = self.filesystem.stat(made.ino).await.unwrap_or(made);
        self.nodes.tell_by(node, &decree, &stat);
        Ok(Decreed(Entry { node, stat }, decree))
    }

    pub(crate) async fn link(
        &self,
        thread: Thread,
        ino: Ino,
        place: Place,
    ) -> Result<Decreed<Entry>> {
        let _changing = self.changing(place.directory);
        let node = NodeId::from(ino);
        let decree = self.nodes.copy(node, |copy| copy.begin_decree(thread, node));
        let stat = self.filesystem.link(ino, self.nodes.ino(place.directory), &place.name).await?;
        self.nodes.introduce(&place, &stat, self.nodes.mark());
        self.nodes.tell_by(node, &decree, &stat);
        Ok(Decreed(Entry { node, stat }, decree))
    }

    pub(crate) async fn unlink(&self, place: Place) -> Result<()> {
        let _changing = self.changing(place.directory);
        self.filesystem.unlink(self.nodes.ino(place.directory), &place.name).await?;
        self.sightings.note_removed(&place);
        Ok(())
    }

    pub(crate) async fn remove_directory(&self, place: Place) -> Result<()> {
        let _changing = self.changing(place.directory);
        self.filesystem.remove_directory(self.nodes.ino(place.directory), &place.name).await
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
        let [source, target] =
            [&from, &to].map(|place| (self.nodes.ino(place.directory), &*place.name));
        // A file that has taken the name since the kernel looked may be in the middle of a write.
        self.filesystem.rename(source, target, mode, |ino| locked.contains(&Some(ino))).await?;
        [&from, &to].into_iter().for_each(|place| self.sightings.note_removed(place));
        self.nodes.note_renamed(from, to, mode);
        Ok(())
    }

    /// Notes a request whose caller has `directory`'s lock to itself.
    pub(super) fn changing(&self, directory: NodeId) -> Holding<'_> {
        self.sightings.note_change_in(directory);
        self.nodes.copy(directory, |copy| copy.note_lock_taken(directory));
        self.notifier.holding(directory)
    }
}
