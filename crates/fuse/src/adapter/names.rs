//! Names and attributes.

use tarn_format::{Ino, Kind};
use tarn_fs::{AttributeChanges, Errno, Handle, NewNode, RenameMode, Result, Stat};

use super::Adapter;
use crate::cache::Ticket;
use crate::double_vision::Verdict;
use crate::moves::Place;
use crate::nodes::Pages;
use crate::notifier::Holding;
use crate::threads::Thread;

impl Adapter {
    /// With a ticket if the answer may be cached.
    pub(crate) async fn lookup(
        &'static self,
        thread: Thread,
        parent: Ino,
        name: &[u8],
    ) -> Result<(Stat, Option<Ticket>)> {
        let _holding = self.notifier.holding(parent);
        if let Some(ino) = self.own_calls.file_of(thread) {
            let stat = self.filesystem.stat(ino).await?;
            // Taking new attributes could make our thread wait for the file's pages.
            let _ = self.notifier.drop_attributes(ino);
            self.nodes.mention(ino);
            return Ok((stat, None));
        }
        let (ticket, place) = (self.cache.ticket(thread), (parent, name.to_vec()));
        let found = self.filesystem.lookup(parent, name).await;
        let stat = found.inspect_err(|_| self.sightings.note(thread, place.clone(), None))?;
        let mut stale = Vec::new();
        for other in self.sightings.other_names(thread, &place, &stat) {
            if !self.is_hard_link(&other, &stat).await {
                stale.push(other);
            }
        }
        match self.sightings.judge(thread, (parent, &stat), &stale).await {
            Verdict::Answer => {}
            Verdict::Disguise(ino) => {
                self.sightings.note(thread, place, None);
                return Ok((Stat { ino, ..stat }, None));
            }
            Verdict::Refuse => {
                // The call starts again only once, so this must not wait for that second attempt.
                self.moves.name(parent, name, &stat).await;
                return Err(Errno(libc::ESTALE));
            }
        }
        self.sightings.note(thread, place, Some(stat.ino));
        let pages = self.nodes.introduce(&stat);
        self.moves.name(parent, name, &stat).await;
        Ok(self.prepare_answer(stat, pages, ticket).await)
    }

    async fn is_hard_link(&self, (parent, name): &Place, Stat { ino, attributes }: &Stat) -> bool {
        attributes.kind != Kind::Directory
            && attributes.links > 1
            && self.filesystem.lookup(*parent, name).await.is_ok_and(|found| found.ino == *ino)
    }

    pub(crate) fn forget(&self, ino: Ino, lookups: u64) {
        self.cache.evict(ino, lookups, || self.moves.forget(ino));
    }

    pub(crate) async fn stat(&self, thread: Thread, ino: Ino) -> Result<(Stat, Option<Ticket>)> {
        if self.own_calls.file_of(thread) == Some(ino) {
            let stat = self.filesystem.stat(ino).await?;
            self.give_lower_size(thread, &stat);
            return Ok((stat, None));
        }
        self.sightings.note_stat(thread, ino).await;
        self.moves.give_way_in(ino).await;
        let holding = self.notifier.holding(ino);
        let ticket = self.cache.ticket(thread);
        let stat = self.filesystem.stat(ino).await?;
        drop(holding);
        let pages = self.nodes.tell(&stat);
        Ok(self.prepare_answer(stat, pages, ticket).await)
    }

    async fn prepare_answer(
        &self,
        stat: Stat,
        pages: Pages,
        ticket: Option<Ticket>,
    ) -> (Stat, Option<Ticket>) {
        if pages == Pages::Fine {
            let ticket = ticket.filter(|_| !self.sightings.is_refusing_in(stat.ino));
            return (stat, ticket);
        }
        // That makes the kernel discard this reply, so there is nothing to cache.
        self.catch_up(&stat).await;
        (stat, None)
    }

    pub(crate) async fn set_attributes(
        &self,
        ino: Ino,
        handle: Option<Handle>,
        changes: AttributeChanges,
    ) -> Result<Stat> {
        let holding = self.notifier.holding(ino);
        let stat = self.filesystem.set_attributes(ino, handle, changes).await?;
        drop(holding);
        if self.nodes.tell(&stat) == Pages::Behind {
            self.catch_up(&stat).await;
        }
        Ok(stat)
    }

    pub(crate) async fn make(&self, parent: Ino, name: &[u8], node: &NewNode) -> Result<Stat> {
        let _holding = self.changing(parent);
        let stat = self.filesystem.make(parent, name, node).await?;
        self.nodes.introduce(&stat);
        self.moves.name(parent, name, &stat).await;
        Ok(stat)
    }

    pub(crate) async fn link(&self, ino: Ino, parent: Ino, name: &[u8]) -> Result<Stat> {
        let _holding = self.changing(parent);
        let stat = self.filesystem.link(ino, parent, name).await?;
        if self.nodes.introduce(&stat) == Pages::Behind {
            self.catch_up(&stat).await;
        }
        Ok(stat)
    }

    pub(crate) async fn unlink(&self, parent: Ino, name: &[u8]) -> Result<()> {
        let _holding = self.changing(parent);
        self.filesystem.unlink(parent, name).await?;
        self.sightings.note_removed(&(parent, name.to_vec()));
        Ok(())
    }

    pub(crate) async fn remove_directory(&self, parent: Ino, name: &[u8]) -> Result<()> {
        let _holding = self.changing(parent);
        self.filesystem.remove_directory(parent, name).await
    }

    pub(crate) async fn rename(
        &self,
        thread: Thread,
        from: (Ino, &[u8]),
        to: (Ino, &[u8]),
        mode: RenameMode,
    ) -> Result<()> {
        let [source, target] = [from, to].map(|(parent, name)| (parent, name.to_vec()));
        let locked = self.sightings.note_rename(thread, [&source, &target]);
        let _holding = [from.0, to.0].map(|parent| self.changing(parent));
        let _moving = self.cache.moving(from, to);
        // A file that has taken the name since the kernel looked may be in the middle of a write.
        self.filesystem.rename(from, to, mode, |ino| locked.contains(&Some(ino))).await?;
        self.sightings.note_renamed(&source, &target, mode);
        self.moves.renamed(from, to, mode);
        Ok(())
    }

    /// Notes a request whose caller has `directory`'s lock to itself.
    pub(super) fn changing(&self, directory: Ino) -> Holding<'_> {
        self.sightings.note_change_in(directory);
        self.notifier.holding(directory)
    }
}
