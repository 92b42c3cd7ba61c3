//! Making up for the changes that a predecessor was keeping for watches that it had yet to find.

use std::time::SystemTime;

use tarn_host::blocking;
use tokio::time::Instant;

use super::Follower;
use super::new_watches::REACTION_TIME;
use crate::lookout::{Discovery, Lookout};

#[derive(Clone, Copy)]
pub(super) struct Inherited {
    /// No such change was made before this.
    pub(super) since: SystemTime,
    /// When they count as having arrived, which is before anything else did.
    pub(super) at: Instant,
}

impl Follower {
    /// Records for an heir what is kept, or would be if it came during a replacement.
    pub(super) fn note_kept(&mut self, lookout: &Lookout) {
        let told_until = lookout.told_until();
        let is_watched = self.table.is_some();
        self.inherited
            .take_if(|it| it.at < told_until && (!is_watched || it.at.elapsed() > REACTION_TIME));
        let unheard = self.is_feed_paused || self.batches.has_gap_since(told_until);
        let has_others = unheard || self.batches.iter().any(|(_, is_own)| !is_own);
        let own = self.raised.start_after(self.inherited.map(|it| it.at));
        let arrived = own.into_iter().chain(has_others.then_some(told_until)).min();
        let arrived = arrived.or(lookout.has_suspects().then(Instant::now));
        let arrived = arrived.map(|at| SystemTime::now() - at.elapsed());
        self.replay.told.lock().note_kept(arrived, self.inherited.map(|it| it.since));
    }

    /// Call it with a first table. Whatever has changed lately in that is kept as if it had just been made, and is raised
    /// on the watches that the predecessor did not know, which were added after `since`.
    pub(super) async fn take_inherited(&mut self, since: Instant) {
        let Some((inherited, table)) = self.inherited.zip(self.table.clone()) else { return };
        let search = move || table.lock().changed_since(inherited.since);
        for change in blocking::Thread::wait_for_one().await.run(search).await {
            self.raised.push(inherited.at, 1, change);
        }
        // Nothing shows what has been removed, so those watches are told to look.
        self.raised.note_gap(inherited.at);
        let (earlier, watches) = {
            let told = self.replay.told.lock();
            self.watches.partition(|ino| told.has(ino))
        };
        self.catch_up(Discovery { watches, since }, &earlier).await;
    }
}
