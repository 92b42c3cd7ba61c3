//! Reading and setting attributes.

use tarn_format::Ino;
use tarn_fs::{AttributeChanges, Errno, Handle, Result, Stat};

use super::Adapter;
use crate::cache::{Answer, Ticket};
use crate::nodes::Pages;
use crate::threads::Thread;

impl Adapter {
    /// The kernel also asks at the start of a `read` through its cache.
    pub(crate) async fn stat(
        &self,
        thread: Thread,
        ino: Ino,
        may_be_reading: bool,
    ) -> Result<Answer> {
        if self.own_calls.file_of(thread) == Some(ino) {
            let stat = self.filesystem.stat(ino).await?;
            self.give_lower_size(thread, &stat);
            return Ok(Answer::uncacheable(stat));
        }
        self.sightings.note_stat(thread, ino).await;
        self.moves.give_way_in(ino).await;
        let holding = self.notifier.holding(ino);
        let ticket = self.cache.ticket(thread);
        let stat = self.filesystem.stat(ino).await?;
        drop(holding);
        let pages = self.nodes.tell(&stat);
        let answer = self.prepare_answer(stat, pages, ticket).await;
        if may_be_reading {
            self.note_reader(ino, thread);
        }
        Ok(answer)
    }

    pub(crate) async fn set_attributes(
        &self,
        thread: Thread,
        ino: Ino,
        handle: Option<Handle>,
        changes: AttributeChanges,
    ) -> Result<Stat> {
        if self.own_calls.file_of(thread).is_some() {
            self.own_calls.lend_lock(thread).await;
            return Err(Errno(libc::ECANCELED));
        }
        let holding = self.notifier.holding(ino);
        let stat = self.filesystem.set_attributes(ino, handle, changes).await?;
        drop(holding);
        self.catch_up_if(self.nodes.tell(&stat), &stat).await;
        Ok(stat)
    }

    pub(super) async fn drop_privileges(&self, ino: Ino) -> Result<()> {
        let changes = AttributeChanges { drop_privileges: true, ..AttributeChanges::default() };
        // Catching up would wait for the pages that this caller may be writing.
        self.nodes.tell(&self.filesystem.set_attributes(ino, None, changes).await?);
        self.cache.changed_here(ino);
        Ok(())
    }

    pub(super) async fn prepare_answer(
        &self,
        stat: Stat,
        pages: Pages,
        ticket: Option<Ticket>,
    ) -> Answer {
        self.catch_up_if(pages, &stat).await;
        // Catching up makes the kernel discard this reply, so then there is nothing to cache.
        let ticket =
            ticket.filter(|_| pages == Pages::Fine && !self.sightings.is_refusing_in(stat.ino));
        Answer { stat, ticket }
    }
}
