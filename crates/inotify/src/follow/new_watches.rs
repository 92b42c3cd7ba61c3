//! Allowing for the time between a watch's being wanted and its being found.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tarn_format::Kind;
use tarn_fs::{EntryChange, EntryEvent, Link};
use tokio::time::Instant;

use super::{Follower, ROUND_CHANGES_MAX};
use crate::calls::Calls;
use crate::lookout::{Discovery, Watches};

/// How long a watcher may take to watch a directory that it has been told of.
pub(super) const REACTION_TIME: Duration = Duration::from_secs(5);

impl Follower {
    /// A watch is no newer than the last check of its node, even if the process that has it now has only just got it.
    pub(super) fn backdate(
        &self,
        Discovery { watches, since }: Discovery,
        told_until: Instant,
    ) -> Discovery {
        let nodes = watches.inodes().flat_map(|ino| watches.of(ino));
        let age = nodes.filter_map(|node| self.replay.nodes.time_since_check(*node)).max();
        let checked_at = age.and_then(|age| Instant::now().checked_sub(age));
        Discovery { since: checked_at.map_or(since, |at| at.max(told_until).min(since)), watches }
    }

    /// Raises what new watches may have missed, without repeating it for the `earlier` ones.
    pub(super) async fn catch_up(
        &mut self,
        Discovery { watches, since }: Discovery,
        earlier: &Watches,
    ) {
        if watches.is_empty() {
            return;
        }
        let added = Arc::new(watches);
        if self.raised.has_gap_since(since) {
            self.call(added.clone(), |calls| calls.touch_everything()).await;
        }
        let mut missed = self.sequels_to_arrivals(&added, earlier, since);
        for change in self.raised.since(since) {
            let was_watched = |link: &Link| earlier.has(link.directory);
            match &change.event {
                EntryEvent::MovedFrom(origin)
                    if was_watched(origin) || was_watched(&change.link) =>
                {
                    // The rename itself has been raised, which told both directories, and the inode unless that is a file.
                    if change.entry.kind != Kind::Directory && added.has(change.entry.ino) {
                        self.owe_move(change.entry.ino);
                    }
                    missed.extend(halves(change).filter(|it| added.has(it.link.directory)));
                }
                _ => missed.push(change.clone()),
            }
        }
        self.raise(missed, added).await;
    }

    /// What has happened in the `added` directories `until` then, since they came into a watched one.
    ///
    /// The news of that came late, and with all that had followed. On a local disk, their watches could have been in time.
    fn sequels_to_arrivals(
        &self,
        added: &Watches,
        earlier: &Watches,
        until: Instant,
    ) -> Vec<EntryChange> {
        let mut arrivals = HashMap::new();
        for (at, EntryChange { event, link, entry }) in self.raised.before(until) {
            let has_come = matches!(event, EntryEvent::Created | EntryEvent::MovedFrom(_));
            if has_come && added.has(entry.ino) && earlier.has(link.directory) {
                arrivals.entry(entry.ino).or_insert(at);
            }
        }
        let changes = self.raised.before(until).take_while(|_| !arrivals.is_empty());
        let changes = changes.flat_map(|(at, change)| halves(change).map(move |it| (at, it)));
        let follows = |at, link: &Link| arrivals.get(&link.directory).is_some_and(|it| *it <= at);
        changes.filter(|(at, it)| follows(*at, &it.link)).map(|(_, it)| it).collect()
    }

    /// Raises the `MOVE_SELF` events that are owed.
    pub(super) async fn tell_moves(&self) {
        let due = Vec::from_iter(self.replay.untold_moves.lock().drain());
        for round in due.chunks(ROUND_CHANGES_MAX).map(<[_]>::to_vec) {
            let tell =
                move |calls: &mut Calls<'_>| round.into_iter().for_each(|it| calls.tell_moved(it));
            self.call(self.watches.clone(), tell).await;
        }
    }
}

/// A rename as a removal and a creation, and any other change as it is.
fn halves(change: &EntryChange) -> impl Iterator<Item = EntryChange> {
    let mut last = change.clone();
    let first = super::origin_of(change).map(|origin| {
        last.event = EntryEvent::Created;
        EntryChange { event: EntryEvent::Removed, link: origin.clone(), entry: change.entry }
    });
    first.into_iter().chain([last])
}
