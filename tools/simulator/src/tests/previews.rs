//! A mount with watches hears of changes before they are durable, and never comes to believe what is not so.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use tarn_format::{Batch, Ino, Kind, WriterId};
use tarn_fs::{Changes, EntryTable, Fed, Feed, Filesystem, Interest, Link, Timing};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::{assert_sound, harm, mounts, root, seeds};
use crate::client::Client;
use crate::history::Call;
use crate::run::{audit, end_mounts, simulate, work_under_faults};
use crate::workload::Role;
use crate::{Fault, Plan, chronicle};

/// Follows the names as the daemon does for inotify.
pub(super) struct Follower {
    filesystem: Arc<Filesystem>,
    feed: Feed,
    table: EntryTable,
    sequences: BTreeMap<WriterId, u64>,
    _interest: Interest,
}

impl Follower {
    pub(super) async fn begin(filesystem: Arc<Filesystem>) -> Self {
        let changes = &filesystem.changes;
        let (_interest, feed) = (changes.take_interest().await, changes.feed());
        let table = read_table(changes).await;
        changes.note_followed(Some(changes.feed_position()));
        Self { filesystem, feed, table, sequences: BTreeMap::new(), _interest }
    }

    async fn take(&mut self, fed: Option<Fed>) {
        match fed {
            Some(Fed::Batch(batch, _)) => self.apply(&batch),
            Some(Fed::Pause | Fed::Resumption { gap: None }) => {}
            Some(Fed::Resumption { gap: Some(_) }) | None => {
                tracing::debug!("following afresh");
                *self = Box::pin(Self::begin(self.filesystem.clone())).await;
            }
        }
    }

    fn apply(&mut self, batch: &Batch) {
        let last = self.sequences.insert(batch.id.writer, batch.id.sequence);
        if last.is_some_and(|last| last + 1 != batch.id.sequence) {
            chronicle::violation(format!("feed: {:?} follows {last:?}", batch.id));
        }
        self.table.apply(batch);
    }

    /// Takes in what has come.
    pub(super) async fn drain(&mut self) {
        while let Some(fed) = tokio::task::unconstrained(self.feed.receive()).now_or_never() {
            self.take(fed).await;
        }
    }

    pub(super) fn count_names(&self) -> usize {
        self.table.descendants(Ino::ROOT).count()
    }

    fn has(&self, name: &str) -> bool {
        self.table.get(&Link { directory: Ino::ROOT, name: name.into() }).is_some()
    }

    /// Returns whether it could compare what it believes with the volume, once that `is_calm`.
    async fn follow_until(mut self, mut is_calm: watch::Receiver<bool>) -> bool {
        loop {
            let fed = tokio::select! {
                biased;
                _ = is_calm.wait_for(|it| *it) => break,
                fed = self.feed.receive() => fed,
            };
            self.take(fed).await;
        }
        if self.filesystem.changes.gather().await.is_err() {
            return false;
        }
        self.drain().await;
        let mut truth = read_table(&self.filesystem.changes).await;
        truth.keep_nameless(|_| false);
        self.table.keep_nameless(|_| false);
        let differences = truth.since(&self.table);
        if !differences.is_empty() {
            chronicle::violation(format!("feed: a follower has not heard of {differences:?}"));
        }
        true
    }
}

async fn read_table(changes: &Changes) -> EntryTable {
    loop {
        match changes.entry_table().await {
            Ok(table) => return table,
            Err(_) => sleep(Duration::from_secs(1)).await,
        }
    }
}

pub(super) async fn follow(client: &Client) -> Follower {
    let follower = client.process.run(Follower::begin(client.filesystem.clone())).await.unwrap();
    sleep(Duration::from_millis(100)).await;
    follower
}

pub(super) async fn gather(client: &Client) {
    let filesystem = client.filesystem.clone();
    client.process.run(async move { filesystem.changes.gather().await }).await.unwrap().unwrap();
}

#[test]
fn a_change_is_heard_of_within_a_few_trips_between_mounts_whichever_is_steward() {
    for (maker, watcher) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 1)] {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let clients = mounts(world, 3).await;
            let mut follower = follow(&clients[watcher]).await;
            for name in ["first", "second", "third"] {
                clients[maker].call(Call::Make(root(name), Kind::Directory)).await.unwrap();
                sleep(Duration::from_millis(10)).await;
                follower.drain().await;
                assert!(follower.has(name), "{name}, from {maker} to {watcher}");
                sleep(Duration::from_millis(400)).await;
            }
            end_mounts(world).await;
        });
        assert_sound(&outcome);
    }
}

#[test]
fn gathering_brings_the_changes_of_a_mount_that_has_stalled_or_died() {
    for seed in 0..12 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let clients = mounts(world, 4).await;
            clients.iter().for_each(harm);
            let (maker, watcher) = (&clients[seed as usize % 2], &clients[3]);
            maker.call(Call::Make(root("new"), Kind::Directory)).await.unwrap();
            let (node, began) = (world.node(maker.process.id).unwrap(), Instant::now());
            let strike = async {
                match seed % 3 {
                    0 => world.kill(&node),
                    1 => world.inflict(&node, Fault::Pause, Timing::LEASE / 2).await,
                    _ => {}
                }
            };
            let look = async {
                gather(watcher).await;
                assert!(began.elapsed() < Duration::from_secs(5), "seed {seed}");
                let table = read_table(&watcher.filesystem.changes).await;
                assert_eq!(table.list(Ino::ROOT).count(), 1, "seed {seed}");
            };
            join(strike, look).await;
        });
        assert_sound(&outcome);
    }
}

#[test]
fn among_random_faults_a_follower_ends_with_the_true_names() {
    let (mut compared, mut gaps) = (0, 0);
    for seed in seeds("TARN_PREVIEW_SEEDS", 0..40) {
        let plan = match seed % 4 {
            0 => Plan::with_fast_log_from_seed(seed),
            1 => Plan::from_seed(seed).with_sleep_from_seed(seed),
            _ => Plan::from_seed(seed),
        };
        let outcome = simulate(&plan, seed, async |world| {
            let (is_calm, mut met, mut followers) =
                (watch::Sender::new(false), BTreeSet::new(), vec![]);
            let recruit = async {
                loop {
                    let writers = world.living().into_iter().filter(|it| it.role == Role::Writer);
                    for Client { process, filesystem, .. } in writers.filter_map(|it| it.client()) {
                        if met.insert(process.id) && world.dice.between(0, 2) > 0 {
                            let is_calm = is_calm.subscribe();
                            let follow = async move {
                                Follower::begin(filesystem).await.follow_until(is_calm).await
                            };
                            followers.push(tokio::spawn(async move { process.run(follow).await }));
                        }
                    }
                    sleep(world.dice.millis(50, 900)).await;
                }
            };
            tokio::select! { biased; () = work_under_faults(world) => {}, () = recruit => {} }
            join_all(world.living().iter().map(|node| node.stop_programs())).await;
            sleep(2 * Timing::LEASE).await;
            is_calm.send_replace(true);
            for follower in followers {
                let ended = tokio::time::timeout(Timing::LEASE, follower).await;
                compared += u64::from(matches!(ended, Ok(Ok(Some(true)))));
            }
            end_mounts(world).await;
            audit(world).await;
        });
        assert!(outcome.violations.is_empty(), "seed {seed}: {:#?}", outcome.violations);
        gaps += outcome.mentions("following afresh");
    }
    assert!(compared >= 40 && gaps >= 20, "{compared} compared, {gaps} gaps");
}
