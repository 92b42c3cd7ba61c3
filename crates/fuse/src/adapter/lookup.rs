//! Looking names up.

use std::time::Duration;

use tarn_format::{Ino, Kind};
use tarn_fs::{Errno, Result, Stat};

use super::Adapter;
use crate::double_vision::Verdict;
use crate::nodes::Mark;
use crate::own_calls::NAME_BYTES;
use crate::place::Place;
use crate::threads::Thread;

/// For the kernel's word of what it has evicted to arrive.
const FORGETTING_TIME: Duration = Duration::from_millis(200);

impl Adapter {
    pub(crate) async fn lookup(&'static self, thread: Thread, place: Place) -> Result<Stat> {
        let _holding = self.notifier.holding(place.directory);
        // A call of our own must find what the kernel has, and not change that.
        let sought = self.own_calls.inode_of(thread).and_then(|ino| match place.name.len() {
            NAME_BYTES => Some(ino),
            _ => self.moves.directory_at(&place),
        });
        match sought {
            Some(ino) => self.look_up_inode(thread, ino).await,
            None => self.look_up_name(thread, &place).await,
        }
    }

    pub(crate) fn forget(&self, ino: Ino, lookups: u64) {
        self.nodes.forget(ino, lookups, || self.moves.forget(ino));
    }

    /// Has the kernel forget the inodes that are not in use, and gives the number that are left.
    pub(crate) async fn shed_inodes(&self) -> usize {
        let mut left = usize::MAX;
        // A directory can go only after all that is in it, which may take another pass.
        loop {
            self.notifier.prune(&self.nodes.all()).await;
            tokio::time::sleep(FORGETTING_TIME).await;
            let before = std::mem::replace(&mut left, self.nodes.shrink());
            if left >= before {
                self.moves.shrink();
                return left;
            }
        }
    }

    async fn look_up_name(&'static self, thread: Thread, place: &Place) -> Result<Stat> {
        let mark = self.nodes.mark();
        let note = |found| self.sightings.note(thread, place.clone(), found);
        let stat = self.find(place).await.inspect_err(|_| note(None))?;
        self.drop_outgrown_pages(&stat).await;
        let stale = self.stale_names(thread, place, &stat).await;
        match self.sightings.judge(thread, place.directory, &stat, &stale).await {
            Verdict::Answer => {
                note(Some(stat.ino));
                self.introduce(&stat, mark);
                self.moves.name(place, &stat).await;
                Ok(stat)
            }
            Verdict::Disguise(ino) => {
                note(None);
                Ok(Stat { ino, ..stat })
            }
            Verdict::Refuse => {
                // The call starts again only once, so this must not wait for that second attempt.
                self.moves.name(place, &stat).await;
                Err(Errno(libc::ESTALE))
            }
        }
    }

    async fn look_up_inode(&self, thread: Thread, ino: Ino) -> Result<Stat> {
        let mark = self.nodes.mark();
        let stat = self.filesystem.stat(ino).await?;
        // Whoever wants the lock may be holding a page.
        if !self.own_calls.is_for_lock(thread) {
            self.drop_outgrown_pages(&stat).await;
        }
        self.introduce(&stat, mark);
        Ok(stat)
    }

    fn introduce(&self, stat: &Stat, mark: Mark) {
        if self.nodes.introduce(stat, mark) {
            // The other reply's caller has been let through, and must not meet older attributes.
            self.notifier.void_replies(stat.ino);
        }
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
