//! Looking names up.

use tarn_format::{Ino, Kind};
use tarn_fs::{Errno, Result, Stat};

use super::Adapter;
use crate::cache::Answer;
use crate::double_vision::Verdict;
use crate::place::Place;
use crate::threads::Thread;

impl Adapter {
    pub(crate) async fn lookup(
        &'static self,
        thread: Thread,
        place: Place,
    ) -> Result<(Place, Answer)> {
        let _holding = self.notifier.holding(place.directory);
        let answer = match self.own_calls.file_of(thread) {
            Some(ino) => self.look_up_own_file(ino).await?,
            None => self.look_up_name(thread, &place).await?,
        };
        Ok((place, answer))
    }

    pub(crate) fn forget(&self, ino: Ino, lookups: u64) {
        self.cache.evict(ino, lookups, || self.moves.forget(ino));
    }

    async fn look_up_name(&'static self, thread: Thread, place: &Place) -> Result<Answer> {
        let ticket = self.cache.ticket(thread);
        let note = |found| self.sightings.note(thread, place.clone(), found);
        let stat = self.find(place).await.inspect_err(|_| note(None))?;
        let stale = self.stale_names(thread, place, &stat).await;
        match self.sightings.judge(thread, place.directory, &stat, &stale).await {
            Verdict::Answer => {
                note(Some(stat.ino));
                let pages = self.nodes.introduce(&stat);
                self.moves.name(place, &stat).await;
                Ok(self.prepare_answer(stat, pages, ticket).await)
            }
            Verdict::Disguise(ino) => {
                note(None);
                Ok(Answer::uncacheable(Stat { ino, ..stat }))
            }
            Verdict::Refuse => {
                // The call starts again only once, so this must not wait for that second attempt.
                self.moves.name(place, &stat).await;
                Err(Errno(libc::ESTALE))
            }
        }
    }

    async fn look_up_own_file(&self, ino: Ino) -> Result<Answer> {
        let stat = self.filesystem.stat(ino).await?;
        // Taking new attributes could make our thread wait for the file's pages.
        let _ = self.notifier.drop_attributes(ino);
        self.nodes.mention(ino);
        Ok(Answer::uncacheable(stat))
    }

    /// The names under which `thread` may be holding what it has `found`, other than its links.
    async fn stale_names(&self, thread: Thread, place: &Place, found: &Stat) -> Vec<Place> {
        let has_links = found.attributes.kind != Kind::Directory && found.attributes.links > 1;
        let mut stale = Vec::new();
        for other in self.sightings.other_names(thread, place, found) {
            if !(has_links && self.find(&other).await.is_ok_and(|there| there.ino == found.ino)) {
                stale.push(other);
            }
        }
        stale
    }

    async fn find(&self, place: &Place) -> Result<Stat> {
        self.filesystem.lookup(place.directory, &place.name).await
    }
}
