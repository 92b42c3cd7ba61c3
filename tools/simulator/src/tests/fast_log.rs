//! A fast log that is emptied while it holds confirmed commits, or that one mount cannot reach.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join;
use tarn_format::{Ino, Kind};
use tarn_fs::Errno;
use tarn_store::Backend;
use tokio::time::{Instant, sleep, timeout};

use super::{assert_sound, harm, make_file, mount, mounts};
use crate::client::{Client, Finish};
use crate::fault::Side;
use crate::history::{Call, Data, Edit, Fact};
use crate::machine::network::{Cut, CutKind};
use crate::machine::store::Outage;
use crate::run::simulate;
use crate::workload::Role;
use crate::world::World;
use crate::{Fault, Plan, chronicle, workload};

const SEEDS: u64 = 200;

fn name(number: u64) -> (Ino, String) {
    (Ino::ROOT, number.to_string())
}

async fn empty_log(world: &World) {
    let keys: Vec<_> = world.log_bucket.objects.snapshot().into_keys().collect();
    world.log_bucket.objects.delete(&keys).await.unwrap();
}

/// Whether `client` claims that a file is not there. It may block or fail instead.
async fn denies(client: &Client, number: u64) -> bool {
    let answer = timeout(Duration::from_secs(60), client.call(Call::Lookup(name(number)))).await;
    matches!(answer, Ok(Err(Errno(libc::ENOENT))))
}

/// The steward makes files until it is killed. The log is emptied before that, or at any step of the
/// recovery. The judge is not asked, since it would rightly find the volume unusable.
#[test]
fn no_mount_passes_off_an_older_state_as_the_present_one() {
    let mut losses_noticed = 0;
    for seed in 0..SEEDS {
        let plan = Plan { fast_log: Some(Side::Log), ..Plan::calm() };
        let (mut denials, confirmed) = (0, Cell::new(None));
        let outcome = simulate(&plan, seed, async |world| {
            let steward = mount(world).await;
            let role = if seed % 2 == 0 { Role::Writer } else { Role::ReadOnlyMount };
            let survivor = world.mount(&world.add_node(role, None)).await.unwrap().unwrap();
            // It hears of no commit, so it must learn of them from the log.
            survivor.process.pause();
            let work = async {
                for number in 0.. {
                    let made = steward.call(Call::Make(name(number), Kind::File)).await;
                    if made.is_ok() && workload::sync(&steward).await.is_ok() {
                        confirmed.set(Some(number));
                    }
                    sleep(Duration::from_millis(20)).await;
                }
            };
            let crash = async {
                let _ = timeout(Duration::from_secs(1), work).await;
                world.kill(&world.node(steward.process.id).unwrap());
                survivor.process.resume();
            };
            let loss = async {
                sleep(world.dice.millis(0, 8000)).await;
                empty_log(world).await;
            };
            let ask = async {
                crash.await;
                let last = confirmed.get().unwrap_or(u64::MAX);
                denials += u32::from(last != u64::MAX && denies(&survivor, last).await);
                if let Some(Ok(newcomer)) = world.mount(&world.add_node(role, None)).await {
                    denials += u32::from(last != u64::MAX && denies(&newcomer, last).await);
                }
            };
            join(loss, ask).await;
        });
        assert_eq!(denials, 0, "{}seed {seed}", outcome.transcript());
        losses_noticed += outcome.mentions("the fast log is missing").min(1);
    }
    assert!(losses_noticed > 0);
}

/// The slot that a commit finds free may have held its writer's seal a moment ago.
#[test]
fn an_emptied_log_confirms_no_further_commit() {
    let plan = Plan { fast_log: Some(Side::Log), ..Plan::calm() };
    for seed in 0..8 {
        simulate(&plan, seed, async |world| {
            let writer = mount(world).await;
            let commit = async |number| {
                writer.call(Call::Make(name(number), Kind::File)).await.is_ok()
                    && workload::sync(&writer).await.is_ok()
            };
            assert!(commit(0).await);
            empty_log(world).await;
            assert_ne!(timeout(Duration::from_secs(2), commit(1)).await, Ok(true));
        });
    }
}

/// Whoever leaves first, the last mount closes the volume without its log.
#[test]
fn unmounts_leave_nothing_that_needs_an_emptied_log() {
    let plan = Plan { fast_log: Some(Side::Log), ..Plan::calm() };
    for seed in 0..24 {
        let mut is_closed = false;
        let outcome = simulate(&plan, seed, async |world| {
            let mut clients = mounts(world, 3).await;
            for (number, client) in clients.iter().enumerate() {
                make_file(client, &number.to_string()).await;
                workload::sync(client).await.unwrap();
            }
            empty_log(world).await;
            clients.rotate_left(seed as usize % 3);
            for client in &clients {
                world.leave(&world.node(client.process.id).unwrap()).await;
            }
            let head = world.head().await;
            is_closed = head.steward.is_none() && head.members.is_empty();
        });
        assert!(is_closed, "{}seed {seed}", outcome.transcript());
    }
}

/// The peer hears from the main store all the while, and so used to say that it was only queueing.
#[test]
fn a_read_does_not_wait_for_a_peer_that_is_cut_off_from_the_log_alone() {
    let plan = Plan { fast_log: Some(Side::Log), cache_bytes: 1, ..Plan::calm() };
    for seed in 0..8 {
        let outcome = simulate(&plan, seed, async |world| {
            let (writer, reader) = (mount(world).await, world.add_node(Role::ReadOnlyMount, None));
            let reader = world.mount(&reader).await.unwrap().unwrap();
            let mut files = Vec::new();
            for name in (0..40).map(|number| number.to_string()) {
                let (ino, edits) =
                    (make_file(&writer, &name).await, vec![Edit::Append(Data("entry".into()))]);
                writer.edit(ino, edits, async {}, Finish::Close).await.unwrap();
                files.push(ino);
            }
            let (node, fault) = (world.node(1).unwrap(), Fault::StoreCut(Outage::Unanswered));
            let cut = world.inflict(&node, fault, Duration::from_secs(25));
            // The steward swaps the head only for as long as a mount is in use.
            let stats = async {
                for _ in 0..25 {
                    reader.call(Call::Stat(Ino::ROOT)).await.unwrap();
                    sleep(Duration::from_secs(1)).await;
                }
            };
            futures::join!(cut, stats, workload::read(&reader, files[0])).2.unwrap();
        });
        assert_sound(&outcome);
    }
}

/// The successor has not used the log lately, and so must try it to find out that its route there is slow.
#[test]
fn a_successor_with_a_slow_route_to_the_log_holds_nobody_up_for_longer() {
    let plan = Plan { fast_log: Some(Side::Log), ..Plan::calm() };
    for seed in 0..40 {
        let mut waited = Duration::ZERO;
        let outcome = simulate(&plan, seed, async |world| {
            let (steward, slow, healthy) =
                (mount(world).await, mount(world).await, mount(world).await);
            let ino = make_file(&steward, "file").await;
            chronicle::record(slow.process.id, Fact::Harmed);
            world.log_bucket.outages.lock().push((Some(slow.process.id), Outage::Crawling));
            world.kill(&world.node(steward.process.id).unwrap());
            let began = Instant::now();
            healthy.call(Call::SetMode(ino, 0o600)).await.unwrap();
            waited = began.elapsed();
            world.log_bucket.outages.lock().clear();
            sleep(Duration::from_secs(5)).await;
        });
        assert_sound(&outcome);
        assert!(waited.as_millis() <= 5000, "seed {seed}: the healthy mount waited for {waited:?}");
    }
}

/// The store is down for most of the time that a mount allows for leaving, and all the others have lost power.
#[test]
fn an_unmount_outlasts_a_takeover_that_comes_late() {
    let plan = Plan { fast_log: Some(Side::Main), ..Plan::calm() };
    let outcome = simulate(&plan, 0, async |world| {
        let mut clients = mounts(world, 4).await;
        let last = clients.pop().unwrap();
        make_file(&last, "file").await;
        for client in &clients {
            harm(client);
            world.switch.cut(Cut { process: client.process.id, kind: CutKind::Both });
            world.crash(client);
        }
        let node = world.node(last.process.id).unwrap();
        let outage = async {
            world.outage((None, Outage::Silent), Duration::from_secs(8)).await;
            chronicle::record(chronicle::NOBODY, Fact::Disturbed);
        };
        futures::join!(outage, world.leave(&node));
    });
    assert_sound(&outcome);
}

/// A recovery takes many requests in turn, and no successor can be named until it has ended.
#[test]
fn a_newcomer_does_not_wait_for_a_recovery_on_a_log_that_crawls_for_the_steward_alone() {
    let plan = Plan { fast_log: Some(Side::Log), ..Plan::calm() };
    for seed in 0..16 {
        let outcome = simulate(&plan, seed, async |world| {
            let [steward, slow] = &mounts(world, 2).await[..] else { unreachable!() };
            make_file(steward, "file").await;
            [steward, slow].into_iter().for_each(harm);
            world.log_bucket.outages.lock().push((Some(slow.process.id), Outage::Crawling));
            world.crash(steward);
            chronicle::next_mention("now the steward").await;
            timeout(Duration::from_secs(8), mount(world)).await.expect("the newcomer stalled");
        });
        assert_sound(&outcome);
    }
}

/// The steward stalls in some runs. The log returns in all, so that a seal which was given up may yet land.
#[test]
fn a_mount_that_stalls_while_the_log_is_down_reads_on() {
    let plan = Plan { fast_log: Some(Side::Log), ..Plan::calm() };
    for seed in 0..24 {
        let outcome = simulate(&plan, seed, async |world| {
            let clients = mounts(world, 3).await;
            clients.iter().for_each(harm);
            let (stalled, healthy) =
                (&clients[seed as usize % 3], &clients[(seed as usize + 1) % 3]);
            let ino = make_file(stalled, "file").await;
            sleep(Duration::from_secs(14)).await;
            let outage = [Outage::Silent, Outage::Unanswered][seed as usize % 2];
            let read = async |client| {
                let read = timeout(Duration::from_secs(20), workload::read(client, ino)).await;
                assert_eq!(read, Ok(Ok(())), "seed {seed}");
            };
            let stall = async {
                let node = world.node(stalled.process.id).unwrap();
                world.inflict(&node, Fault::Pause, Duration::from_secs(6)).await;
                read(stalled).await;
            };
            let outage = world.outage((None, outage), Duration::from_secs(28));
            futures::join!(outage, stall, read(healthy));
            make_file(stalled, "later").await;
            // The judge counts a batch only once the steward has published it.
            sleep(Duration::from_secs(5)).await;
        });
        assert_sound(&outcome);
    }
}

#[test]
fn a_stall_does_not_keep_an_emptied_logs_commits_from_their_checkpoint() {
    let plan = Plan { fast_log: Some(Side::Log), ..Plan::calm() };
    for seed in 0..24 {
        let mut is_saved = false;
        let outcome = simulate(&plan, seed, async |world| {
            let clients = mounts(world, 2 + seed as usize % 2).await;
            for (number, client) in clients.iter().enumerate() {
                save_file(client, &number.to_string()).await;
            }
            empty_log(world).await;
            let first = seed as usize / 2 % 2;
            let node = world.node(clients[first].process.id).unwrap();
            let stall = world.inflict(&node, Fault::Pause, Duration::from_secs(8));
            assert!(!join(stall, denies(&clients[1 - first], first as u64)).await.1);
            sleep(Duration::from_secs(20)).await;
            is_saved =
                world.head().await.members.iter().all(|it| it.checkpointed_sequence >= SAVED);
        });
        assert!(is_saved, "{}seed {seed}", outcome.transcript());
    }
}

async fn save_file(client: &Client, name: &str) {
    let (ino, edits) = (make_file(client, name).await, vec![Edit::Append(Data("entry".into()))]);
    client.edit(ino, edits, async {}, Finish::Close).await.unwrap();
}

/// The batch that has the bytes of a mount's first [`save_file`], after one that makes the file and one that marks it.
const SAVED: u64 = 3;

/// The last mount dies with the log, and the steward stalls. What the others have saved after that mount's last
/// commit may depend on it, and so must stay out of the index.
#[test]
fn a_recovery_that_cannot_end_checkpoints_only_what_needs_no_unread_lane() {
    let plan = Plan { fast_log: Some(Side::Log), ..Plan::calm() };
    for seed in 0..24 {
        let (has_written, mut sequences) = (seed % 3 == 0, Vec::new());
        let outcome = simulate(&plan, seed, async |world| {
            let [steward, other, last] = &mounts(world, 3).await[..] else { unreachable!() };
            if has_written {
                save_file(last, "last").await;
            }
            save_file(steward, "first").await;
            save_file(other, "second").await;
            empty_log(world).await;
            world.crash(last);
            let node = world.node(steward.process.id).unwrap();
            let stall = world.inflict(&node, Fault::Pause, Duration::from_secs(8));
            let _ = join(stall, timeout(Duration::from_secs(30), denies(other, 0))).await;
            sleep(Duration::from_secs(20)).await;
            let members = world.head().await.members;
            sequences.extend(members.iter().map(|it| it.checkpointed_sequence >= SAVED));
        });
        let expected = [!has_written, !has_written, false];
        assert_eq!(sequences, expected, "{}seed {seed}", outcome.transcript());
    }
}

/// The second mount has the only copy of its file's bytes. It dies, or stalls through a checkpoint.
#[test]
fn a_checkpoint_stops_short_of_bytes_that_went_with_the_log() {
    let plan = Plan { fast_log: Some(Side::Log), ..Plan::calm() };
    for seed in 0..16 {
        let (dies, mut found) = (seed % 2 == 0, None);
        let outcome = simulate(&plan, seed, async |world| {
            let [steward, other] = &mounts(world, 2).await[..] else { unreachable!() };
            save_file(steward, "first").await;
            save_file(other, "second").await;
            empty_log(world).await;
            let node = world.node(other.process.id).unwrap();
            match dies {
                true => world.crash(other),
                false => world.inflict(&node, Fault::Pause, Duration::from_secs(20)).await,
            }
            sleep(Duration::from_secs(30)).await;
            let head = world.head().await;
            let saved =
                Vec::from_iter(head.members.iter().map(|it| it.checkpointed_sequence >= SAVED));
            found = Some((saved, head.stranded.len()));
        });
        assert_eq!(found, Some((vec![true, !dies], 0)), "{}seed {seed}", outcome.transcript());
    }
}
