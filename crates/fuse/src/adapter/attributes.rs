//! Reading and setting attributes.

use std::time::Duration;

use tarn_format::{Ino, Kind};
use tarn_fs::{AttributeChanges, Errno, Handle, Result, Stat};
use tokio::time::timeout;

use super::Adapter;
use crate::cache::{Answer, Ticket};
use crate::nodes::Pages;
use crate::threads::Thread;

/// Our call needs the file's lock and perhaps the root's, which this very caller may hold.
const IMPOSING_PATIENCE: Duration = Duration::from_secs(1);

impl Adapter {
    /// The kernel also asks at the start of a `read` through its cache.
    pub(crate) async fn stat(
        &'static self,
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
        } else if answer.stat.attributes.kind == Kind::File {
            self.impose_permissions(ino).await;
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
        let is_own = self.own_calls.file_of(thread).is_some();
        if is_own && self.own_calls.lend_lock(thread).await {
            return Err(Errno(libc::ECANCELED));
        }
        let holding = self.notifier.holding(ino);
        let stat = match is_own {
            true => self.filesystem.stat(ino).await?,
            false => self.filesystem.set_attributes(ino, handle, changes).await?,
        };
        drop(holding);
        let pages = self.nodes.tell(&stat);
        let sets_permissions = changes.mode.is_some() || changes.uid.or(changes.gid).is_some();
        if sets_permissions && let Some(change) = self.nodes.doubtful_permissions(ino) {
            self.nodes.permissions_taken(ino, change);
        }
        self.catch_up_if(pages, &stat).await;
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

    /// Each write makes the kernel discard the replies that are on their way, and it then checks
    /// permissions against the mode and owner that it had before.
    async fn impose_permissions(&'static self, ino: Ino) {
        let Some(change) = self.nodes.doubtful_permissions(ino) else { return };
        let imposed = tokio::spawn(async move {
            if self.own_calls.impose_attributes(ino).await {
                self.nodes.permissions_taken(ino, change);
            }
        });
        let _ = timeout(IMPOSING_PATIENCE, imposed).await;
    }
}
