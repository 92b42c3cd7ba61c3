//! Follows the feed, and decides which changes to replay and when.
//!
//! While nobody watches, a batch is kept only until the `lookout` has shown that nobody had a watch when it
//! came. There is then no table of names, and on a mount that gets no requests there is no timer.
//!
//! However fast others change the volume, what waits here is bounded. More than that counts as a gap in the
//! feed, after which the volume is compared with the table, and that reports each name once.

mod inherited;
mod new_watches;

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tarn_format::{Batch, Entry, Ino, Kind};
use tarn_fs::{EntryChange, EntryEvent, EntryTable, Fed, Feed, Interest, Link};
use tarn_host::blocking;
use tarn_linux::dentry::{Dentry, NodeId};
use tokio::time::{Instant, sleep, sleep_until};

use self::inherited::Inherited;
use self::new_watches::REACTION_TIME;
use crate::calls::Calls;
use crate::lookout::{Lookout, Watches};
use crate::recent::Recent;
use crate::replay::{POLL_INTERVAL, Replay};

/// How long the follower rests while nothing new arrives.
const ROUND_INTERVAL: Duration = Duration::from_millis(50);
/// The least rest between two rounds, since each needs a thread.
const ROUND_INTERVAL_MIN: Duration = Duration::from_millis(5);
/// The most changes for one thread, which keeps copies of the daemon's descriptors while it lives.
const ROUND_CHANGES_MAX: usize = 256;
/// How many times to look for the FORGET requests that follow an eviction.
const EVICTION_POLLS: usize = 40;
/// How far to search a new directory for what to evict.
const DESCENDANTS_MAX: usize = 4096;
/// How often the kernel is asked again to evict a watched file that has no name.
const LINGER_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// No further batch is spelled out once this many changes are waiting, and no more are kept for new watches.
const CHANGES_MAX: usize = 1 << 15;
/// How much of the batches is kept. The feed itself holds half as much.
const BATCH_BYTES_MAX: usize = 8 << 20;
/// Roughly what a change takes in a batch's memory besides its key and value.
const CHANGE_BYTES: usize = 80;

struct Follower {
    replay: Arc<Replay>,
    feed: Feed,
    is_feed_paused: bool,
    /// Held while anything is watched.
    interest: Option<Interest>,
    /// The batches that have arrived and are not yet in the table, each with whether this mount
    /// made it.
    batches: Recent<(Arc<Batch>, bool)>,
    table: Option<Arc<Mutex<EntryTable>>>,
    watches: Arc<Watches>,
    /// Changes that have been raised on the known watches, and may concern one that is yet to be found.
    raised: Recent<EntryChange>,
    inherited: Option<Inherited>,
    /// The names whose last replayed event was out of date when it was raised. If a change by this
    /// mount had overtaken it, that change's event came first. It must be raised again, so that the
    /// last event is the true one.
    overtaken: HashSet<Link>,
    /// The watched files that have lost a name on another mount. The kernel may count a link too many for them.
    unlinked_elsewhere: HashSet<Ino>,
    /// Those of them that have since lost one on this mount, and that have yet to be dealt with.
    unlinked_here_too: HashSet<Ino>,
    /// The watched files that have lost a name anywhere, in the round that is under way.
    unlinked: HashSet<Ino>,
    /// Those that were left with none while they were open.
    orphans: HashSet<Ino>,
    /// Those that the kernel has kept even so. It may count a link too many, or a descriptor with `O_PATH`, whose
    /// close sends no request, may hold an old name. Each has the time at which to correct the count, until that is done.
    lingering: HashMap<Ino, Option<Instant>>,
}

/// Replays other mounts' changes for as long as the daemon lives. `device` is the mount's `major:minor`.
///
/// This user's daemons share what they have found out in `folder`, where nobody else may write.
pub fn follow_changes(
    replay: Arc<Replay>,
    device: &str,
    folder: &Path,
) -> impl Future<Output = ()> + use<> {
    let (table, watches, overtaken, unlinked_elsewhere, unlinked_here_too) = Default::default();
    let (unlinked, orphans, lingering) = Default::default();
    let (mut batches, raised) = (Recent::new(BATCH_BYTES_MAX), Recent::new(CHANGES_MAX));
    let (feed, has_gap) = replay.filesystem.changes.resume_feed();
    let mut lookout = Lookout::new(replay.callers.clone(), device, folder);
    if replay.filesystem.succession.estate().is_inherited() {
        lookout.inherit();
    }
    replay.waiters.are_served.store(true, SeqCst);
    if has_gap {
        batches.note_gap(Instant::now());
    }
    let kept_since = replay.told.lock().kept_since();
    Follower {
        inherited: kept_since.map(|since| Inherited { since, at: lookout.told_until() }),
        replay,
        feed,
        is_feed_paused: false,
        interest: None,
        batches,
        table,
        watches,
        raised,
        overtaken,
        unlinked_elsewhere,
        unlinked_here_too,
        unlinked,
        orphans,
        lingering,
    }
    .run(lookout)
}

impl Follower {
    async fn run(mut self, mut lookout: Lookout) {
        // While there is a table, it has taken in all that arrived before this.
        let mut applied_until = Instant::now();
        let began = applied_until;
        loop {
            self.note_kept(&lookout);
            let (replay, ended_at) = (self.replay.clone(), Instant::now());
            let has_work = !self.raised.is_empty()
                || !self.batches.is_empty()
                || !replay.untold_moves.lock().is_empty();
            if !has_work && replay.waiters.is_empty() {
                tokio::select! {
                    fed = self.feed.receive() => self.receive(fed, &mut lookout),
                    () = lookout.await_suspects() => {}
                    () = replay.waiters.await_more() => {}
                    () = await_close(&self.replay, &self.orphans) => {}
                    () = sleep(LINGER_INTERVAL), if !self.lingering.is_empty() => {}
                }
            }
            if self.is_feed_paused {
                lookout.note_change();
            }
            self.note_kept(&lookout);
            if self.table.is_none() && !lookout.has_suspects() {
                self.batches = Recent::new(BATCH_BYTES_MAX);
                replay.waiters.release(ended_at);
                continue;
            }
            self.rest(&mut lookout, ended_at).await;
            let received_at = Instant::now();
            let mut position = self.replay.filesystem.changes.feed_position();
            self.receive_all(&mut lookout);
            let mut arrived = Instant::now();
            let mut discovered = Vec::new();
            if arrived >= lookout.rests_until() || replay.waiters.has_any_after(lookout.looked_at())
            {
                let told_until = lookout.told_until();
                let discovery = self.backdate(lookout.look().await, told_until);
                discovered.extend(discovery.watches.inodes());
                let earlier = std::mem::replace(&mut self.watches, lookout.watches());
                if !Arc::ptr_eq(&earlier, &self.watches) {
                    self.replay.hook.note_watched(self.watches.inodes().collect());
                }
                match self.table {
                    Some(_) => self.catch_up(discovery, &earlier).await,
                    None => applied_until = discovery.since,
                }
            }
            if self.watches.is_empty() {
                // The table goes, and with it the changes that were spelled out from it.
                self.batches.forget_before(lookout.told_until());
                self.interest = None;
                if self.table.is_some() || lookout.told_until() > began {
                    self.replay.told.lock().clear();
                }
                if self.table.take().is_some() {
                    self.stand_down(lookout.told_until());
                    self.replay.filesystem.changes.note_followed(None);
                }
                replay.waiters.release(lookout.known_until());
                continue;
            }
            if self.interest.is_none() {
                self.interest = Some(self.replay.filesystem.changes.take_interest().await);
                position = self.replay.filesystem.changes.feed_position();
                self.receive_all(&mut lookout);
                arrived = Instant::now();
            }
            let is_first = self.table.is_none();
            let (changes, renamed) = self.take_changes(applied_until, arrived).await;
            applied_until = arrived;
            self.note_nameless(discovered);
            self.note_exchanges(&changes);
            self.raise(changes, self.watches.clone()).await;
            self.tell_moves().await;
            self.finish_deletions().await;
            self.note_told(renamed, arrived, is_first);
            self.replay.filesystem.changes.note_followed(Some(position));
            replay.waiters.release(lookout.known_until().min(received_at));
            let reacted_until = arrived.checked_sub(REACTION_TIME).unwrap_or(arrived);
            self.raised.forget_before(lookout.told_until().min(reacted_until));
        }
    }

    /// Waits until the next round is due, if the last `ended_at` then. What a known watch or a waiter needs comes first.
    async fn rest(&mut self, lookout: &mut Lookout, ended_at: Instant) {
        let (replay, is_watched) = (self.replay.clone(), self.table.is_some());
        let next_look = if is_watched { ended_at } else { lookout.rests_until() };
        let until = next_look.max(Instant::now() + ROUND_INTERVAL);
        let has_news = is_watched && self.batches.iter().any(|(_, is_own)| !is_own);
        let mut is_due = has_news || replay.waiters.has_any_after(lookout.looked_at());
        while !is_due {
            is_due = tokio::select! {
                fed = self.feed.receive(), if is_watched => {
                    let is_own = matches!(&fed, Some(Fed::Batch(it, _)) if self.feed.is_own(it));
                    self.receive(fed, lookout);
                    !is_own
                }
                () = replay.waiters.await_more() => replay.waiters.has_any_after(lookout.looked_at()),
                () = sleep_until(until) => true,
            };
        }
        if ended_at.elapsed() < ROUND_INTERVAL_MIN {
            sleep_until(ended_at + ROUND_INTERVAL_MIN).await;
        }
    }

    fn note_told(&self, renamed: Vec<Link>, arrived: Instant, is_first: bool) {
        let (mut told, Some(table)) = (self.replay.told.lock(), &self.table) else { return };
        if is_first {
            told.clear();
        }
        told.follow(&table.lock(), &self.watches, renamed, SystemTime::now() - arrived.elapsed());
    }

    fn receive_all(&mut self, lookout: &mut Lookout) {
        while let Some(fed) = tokio::task::unconstrained(self.feed.receive()).now_or_never() {
            self.receive(fed, lookout);
        }
    }

    fn receive(&mut self, fed: Option<Fed>, lookout: &mut Lookout) {
        let is_own = matches!(&fed, Some(Fed::Batch(batch, _)) if self.feed.is_own(batch));
        if !is_own {
            lookout.note_change();
        }
        self.is_feed_paused = matches!(fed, Some(Fed::Pause));
        // What was held back from a watch that is known must not pass for older than that watch.
        let (now, is_watched) = (Instant::now(), self.table.is_some());
        let ago = |age| now.checked_sub(age).filter(|_| !is_watched).unwrap_or(now);
        match fed {
            Some(Fed::Batch(batch, age)) => {
                let bytes = batch.metadata_size() + batch.changes.len() * CHANGE_BYTES;
                self.batches.push(ago(age), bytes, (batch, is_own));
            }
            Some(Fed::Resumption { gap: Some(age) }) => self.batches.note_gap(ago(age)),
            Some(Fed::Pause | Fed::Resumption { gap: None }) => {}
            None => {
                self.feed = self.replay.filesystem.changes.feed();
                self.batches.note_gap(now);
            }
        }
    }

    /// Forgets the changes so far. A watch that was added after `known_until` may have missed some.
    fn stand_down(&mut self, known_until: Instant) {
        if self.raised.since(known_until).next().is_some() {
            self.batches.note_gap(Instant::now());
        }
        (self.raised, self.overtaken) = (Recent::new(CHANGES_MAX), HashSet::new());
        self.orphans.clear();
        self.lingering.clear();
        self.replay.untold_moves.lock().clear();
    }

    /// One rename of a cycle comes as a removal and a creation, which say nothing to the inode's own watches.
    fn note_exchanges(&self, changes: &[EntryChange]) {
        let mut removed = HashSet::new();
        for EntryChange { event, entry, .. } in
            changes.iter().filter(|it| self.watches.has(it.entry.ino))
        {
            match event {
                EntryEvent::Removed => _ = removed.insert(entry.ino),
                EntryEvent::Created if removed.remove(&entry.ino) => self.owe_move(entry.ino),
                _ => {}
            }
        }
    }

    fn owe_move(&self, ino: Ino) {
        self.replay.untold_moves.lock().extend(self.watches.of(ino));
    }

    /// Brings the table up to date with what has arrived `since`. Returns the changes to replay, and every name that has changed.
    async fn take_changes(
        &mut self,
        since: Instant,
        arrived: Instant,
    ) -> (Vec<EntryChange>, Vec<Link>) {
        let batches = std::mem::replace(&mut self.batches, Recent::new(BATCH_BYTES_MAX));
        let is_first = self.table.is_none();
        // A predecessor's watches are owed all that has come since.
        let is_inherited = is_first && !self.replay.told.lock().is_empty();
        let since = batches.beginning().filter(|_| is_inherited).map_or(since, |it| it.min(since));
        let mut has_gap = batches.has_gap_since(since);
        if is_first {
            self.table = Some(Arc::new(Mutex::new(self.read_table().await)));
            self.take_inherited(since).await;
        }
        let table = self.table.clone().expect("it has just been read");
        if is_inherited {
            self.replay.told.lock().rewind(&mut table.lock(), has_gap);
        }
        // The events that have yet to be raised can be overtaken too, as can those that are kept.
        let (mut changes, mut pending) = (Vec::new(), HashSet::<Link>::new());
        let (mut kept, mut renamed_links) = (None, Vec::new());
        let mut undo = std::mem::take(&mut table.lock().undo);
        for (batch, is_own) in batches.since(since) {
            if changes.len() >= CHANGES_MAX {
                (self.feed, has_gap) = (self.replay.filesystem.changes.feed(), true);
                break;
            }
            match undo.before(batch).await {
                Some(earlier) => earlier.iter().for_each(|change| table.lock().set(change)),
                None => has_gap |= !is_inherited && !is_own,
            }
            let applied = table.lock().apply(batch);
            for change in applied {
                self.note_unlink(&change, *is_own);
                renamed_links.extend(renamed(&change).cloned());
                let mut has_overtaken = false;
                for link in renamed(&change) {
                    has_overtaken |= self.overtaken.remove(link) || pending.contains(link);
                }
                if has_overtaken || !is_own || self.may_miss_a_watch(&change) {
                    pending.extend(renamed(&change).cloned());
                    self.raised.push(arrived, 1, change.clone());
                    changes.push(change);
                } else if renamed(&change).any(|link| {
                    let links = || self.raised.iter().flat_map(renamed).cloned();
                    kept.get_or_insert_with(|| HashSet::<Link>::from_iter(links())).contains(link)
                }) {
                    self.raised.push(arrived, 1, change);
                }
            }
            tokio::task::consume_budget().await;
        }
        table.lock().undo = undo;
        table.lock().keep_nameless(|ino| self.watches.has(ino));
        if has_gap && is_first {
            // The table is newer than the gap, so it cannot show all that was missed. Every watcher is
            // told to look again.
            self.call(self.watches.clone(), |calls| calls.touch_everything()).await;
            let (replay, table) = (self.replay.clone(), table.clone());
            let search = move || {
                replay.told.lock().missed(&table.lock(), SystemTime::now() - since.elapsed())
            };
            let recent = blocking::Thread::wait_for_one().await.run(search).await;
            recent.iter().for_each(|change| self.raised.push(arrived, 1, change.clone()));
            changes.extend(recent);
        }
        if has_gap {
            // The table may hold previews, and must not be compared with one that lacks them only for now.
            if !is_first && self.replay.filesystem.changes.gather().await.is_ok() {
                self.feed = self.replay.filesystem.changes.feed();
            }
            let mut newer = self.read_table().await;
            // What it holds is among the differences, and a rename must not be raised twice.
            newer.undo = Default::default();
            let older = std::mem::replace(&mut *table.lock(), newer);
            let compare = move || table.lock().since(&older);
            let differences = blocking::Thread::wait_for_one().await.run(compare).await;
            differences.iter().for_each(|change| self.raised.push(arrived, 1, change.clone()));
            renamed_links.extend(differences.iter().flat_map(renamed).cloned());
            changes.extend(differences);
            // This mount's own changes are among the differences.
            self.overtaken.clear();
        }
        (changes, renamed_links)
    }

    /// Whether the kernel may have raised this mount's `change` on another node of its directory than one that is watched.
    fn may_miss_a_watch(&self, change: &EntryChange) -> bool {
        let links = origin_of(change).into_iter().chain([&change.link]);
        let mut watched = links.flat_map(|link| self.watches.of(link.directory));
        watched.any(|node| self.replay.nodes.may_be_bypassed(*node))
    }

    fn note_unlink(&mut self, EntryChange { event, entry, .. }: &EntryChange, is_own: bool) {
        let is_unlink = matches!(event, EntryEvent::Removed | EntryEvent::Replaced);
        if !is_unlink || entry.kind == Kind::Directory || !self.watches.has(entry.ino) {
            return;
        }
        self.unlinked.insert(entry.ino);
        if !is_own {
            self.unlinked_elsewhere.insert(entry.ino);
        } else if self.unlinked_elsewhere.contains(&entry.ino) {
            self.unlinked_here_too.insert(entry.ino);
        }
    }

    /// Notes those of the newly `discovered` files that have lost their last names before anybody knew of their watches.
    fn note_nameless(&mut self, discovered: Vec<Ino>) {
        let Some(table) = self.table.as_ref().map(|table| table.lock()) else { return };
        let is_nameless =
            |ino: &Ino| !table.has_name(*ino) && !self.replay.nodes.is_directory((*ino).into());
        self.unlinked.extend(discovered.into_iter().filter(is_nameless));
    }

    /// Raises the `DELETE_SELF` that the kernel leaves out while it has a dead file's old name cached, or if it has
    /// removed the last name while it counted two. For a file that is open, none is due until the close.
    async fn finish_deletions(&mut self) {
        let nodes = &self.replay.nodes;
        self.orphans.retain(|ino| self.watches.has(*ino));
        let closed = self.orphans.extract_if(|ino| !nodes.may_be_open(*ino));
        let due = Vec::from_iter(self.unlinked.drain().chain(closed));
        self.lingering.retain(|ino, _| self.watches.has(*ino) && nodes.has((*ino).into()));
        let (mut dead, mut miscounted) = (Vec::new(), Vec::new());
        for (&ino, correct_at) in &mut self.lingering {
            dead.push(NodeId::from(ino));
            miscounted
                .extend(correct_at.take_if(|at| *at <= Instant::now()).map(|_| NodeId::from(ino)));
        }
        for ino in due {
            // If the kernel has forgotten the file, it has raised the event and ended the watches.
            if !nodes.has(ino.into()) || !self.is_dead(ino).await {
                continue;
            }
            dead.push(NodeId::from(ino));
            if nodes.may_be_open(ino) {
                self.orphans.insert(ino);
            } else if self.unlinked_here_too.contains(&ino) {
                miscounted.push(NodeId::from(ino));
                self.lingering.insert(ino, None);
            } else {
                self.lingering.insert(ino, Some(Instant::now() + LINGER_INTERVAL));
            }
        }
        self.unlinked_elsewhere.retain(|ino| self.watches.has(*ino));
        self.unlinked_here_too.retain(|ino| self.orphans.contains(ino));
        for round in dead.chunks(ROUND_CHANGES_MAX) {
            self.evict(&[], round.to_vec()).await;
        }
        for round in miscounted.chunks(ROUND_CHANGES_MAX).map(<[_]>::to_vec) {
            self.call(self.watches.clone(), move |calls| {
                round.into_iter().for_each(|node| calls.remove_aside(node, false));
            })
            .await;
        }
    }

    async fn read_table(&self) -> EntryTable {
        loop {
            match self.replay.filesystem.changes.entry_table().await {
                Ok(table) => return table,
                Err(error) => tracing::warn!("cannot read the names for inotify yet: {error}"),
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Raises on `watches` those of `changes` that concern them.
    async fn raise(&mut self, mut changes: Vec<EntryChange>, watches: Arc<Watches>) {
        changes.retain(|change| concerns(change, &watches));
        merge_repeats(&mut changes);
        for round in changes.chunks(ROUND_CHANGES_MAX) {
            self.replay(round.to_vec(), watches.clone()).await;
        }
        self.note_overtaken(&changes).await;
    }

    async fn replay(&mut self, round: Vec<EntryChange>, watches: Arc<Watches>) {
        let (mut obstacles, mut others) = (Vec::new(), Vec::new());
        for change in &round {
            let present = self.glimpse(&change.link).await.unwrap_or_default();
            let Some(present) = present.filter(|it| !self.watches.has(it.ino)) else { continue };
            for &directory in watches.of(change.link.directory) {
                let dentry = Dentry { directory, name: change.link.name.clone() };
                let Some(node) = self.replay.held_node(&dentry, present) else { continue };
                obstacles.push(node);
                if present.kind == Kind::Directory && change.event != EntryEvent::Altered {
                    others.extend(self.held_under(present.ino));
                }
            }
        }
        let is_dead = join_all(round.iter().map(|change| self.is_dead(change.entry.ino))).await;
        // The kernel raises DELETE_SELF only as it drops the last name that it has for a file.
        let dead = round.iter().zip(&is_dead).filter(|(_, is_dead)| **is_dead);
        let dead = dead.map(|(change, _)| change.entry).filter(|it| it.kind != Kind::Directory);
        for entry in dead {
            others.push(entry.ino.into());
            self.unlinked.insert(entry.ino);
        }
        self.evict(&obstacles, others).await;
        self.call(watches, move |calls| {
            round.iter().zip(is_dead).for_each(|(change, is_dead)| calls.raise(change, is_dead));
        })
        .await;
    }

    /// Notes the names of which the last of `changes` is no longer true. This comes after their events, so that any change
    /// which it misses has raised its own later.
    async fn note_overtaken(&mut self, changes: &[EntryChange]) {
        let mut told = HashMap::new();
        for change in changes {
            told.extend(origin_of(change).map(|origin| (origin, None)));
            let has_left = matches!(change.event, EntryEvent::Removed | EntryEvent::Replaced);
            told.insert(&change.link, (!has_left).then_some(change.entry));
        }
        for (link, entry) in told {
            if !link.name.is_empty() && self.glimpse(link).await != Ok(entry) {
                self.overtaken.insert(link.clone());
            }
        }
    }

    /// What `link` refers to now.
    async fn glimpse(&self, link: &Link) -> tarn_fs::Result<Option<Entry>> {
        self.replay.filesystem.changes.glimpse(link.directory, &link.name).await
    }

    /// Whether `ino` is watched and has no name left. This also takes the lease that a call on it will
    /// need, while no directory is locked.
    async fn is_dead(&self, ino: Ino) -> bool {
        self.watches.has(ino)
            && self
                .replay
                .filesystem
                .inodes
                .stat(ino)
                .await
                .is_ok_and(|it| it.attributes.links == 0)
    }

    /// The nodes that keep the kernel from evicting `directory`, children before their parents.
    fn held_under(&self, directory: Ino) -> Vec<NodeId> {
        let Some(table) = self.table.as_ref().map(|table| table.lock()) else { return Vec::new() };
        let nodes = table.descendants(directory).take(DESCENDANTS_MAX).map(NodeId::from);
        let mut held = Vec::from_iter(nodes.filter(|node| self.replay.nodes.has(*node)));
        held.reverse();
        held
    }

    /// Has the kernel drop its names for these nodes, unless they are in use. Phantoms can then stand in
    /// for the `obstacles`, once it has told us that it has forgotten them.
    async fn evict(&self, obstacles: &[NodeId], others: Vec<NodeId>) {
        let nodes = [&others, obstacles].concat();
        if !nodes.is_empty() {
            self.replay.notifier.prune(&nodes).await;
        }
        for _ in 0..EVICTION_POLLS {
            if obstacles.iter().any(|node| self.replay.nodes.has(*node)) {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Runs `make` on a replaying thread. It does nothing if the mount's root cannot be opened.
    async fn call(
        &self,
        watches: Arc<Watches>,
        make: impl FnOnce(&mut Calls<'_>) + Send + 'static,
    ) {
        let Some(table) = self.table.clone() else { return };
        let (replay, listeners) = (self.replay.clone(), self.watches.clone());
        let make =
            move |root| make(&mut Calls::begin(&replay, root, &table.lock(), &watches, &listeners));
        self.replay.own_calls.make_many(make).await;
    }
}

/// Waits until one of `files` is not open.
async fn await_close(replay: &Replay, files: &HashSet<Ino>) {
    if files.is_empty() {
        return std::future::pending().await;
    }
    while files.iter().all(|ino| replay.nodes.may_be_open(*ino)) {
        replay.hook.await_release().await;
        // A busy mount must not pay for a search at every release.
        sleep(ROUND_INTERVAL).await;
    }
}

fn concerns(change: &EntryChange, watches: &Watches) -> bool {
    let origin = origin_of(change).map(|link| link.directory);
    let mut inodes = [change.entry.ino, change.link.directory].into_iter().chain(origin);
    inodes.any(|ino| watches.has(ino))
}

/// Keeps only the last of the writes, and of the alterations, to one inode under one name.
fn merge_repeats(changes: &mut Vec<EntryChange>) {
    let mut seen = HashSet::new();
    changes.reverse();
    changes.retain(|change| {
        let is_written = change.event == EntryEvent::Written;
        renamed(change).next().is_some()
            || seen.insert((change.link.clone(), change.entry.ino, is_written))
    });
    changes.reverse();
}

fn origin_of(change: &EntryChange) -> Option<&Link> {
    match &change.event {
        EntryEvent::MovedFrom(origin) => Some(origin),
        _ => None,
    }
}

/// The names that `change` makes or removes.
fn renamed(change: &EntryChange) -> impl Iterator<Item = &Link> {
    let is_renaming = !matches!(change.event, EntryEvent::Written | EntryEvent::Altered);
    origin_of(change).into_iter().chain(is_renaming.then_some(&change.link))
}
