//! Under load a mount is sent only what it needs, and nobody can tell from its answers.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all, join3};
use tarn_format::{Ino, Kind};
use tarn_fs::{Fed, Feed};
use tokio::time::sleep;

use super::{assert_sound, harm, make_file, mounts, root};
use crate::client::{Client, Finish};
use crate::history::{Answer, Call, Data, Edit};
use crate::run::simulate;
use crate::{Fault, Plan, chronicle, workload};

/// Commits for long enough to make the volume busy.
async fn rush(clients: &[Client]) {
    let programs = (0..24).map(async |program| {
        let client = &clients[program % clients.len()];
        let ino = make_file(client, &format!("rush{program}")).await;
        for _ in 0..120 {
            append(client, ino).await;
            sleep(Duration::from_millis(program as u64)).await;
        }
    });
    join_all(programs).await;
}

async fn append(client: &Client, ino: Ino) {
    let edits = vec![Edit::Append(Data(vec![7; 10].into()))];
    client.edit(ino, edits, async {}, Finish::Sync).await.unwrap();
}

fn drain(feed: &mut Feed) -> Vec<Fed> {
    std::iter::from_fn(|| tokio::task::unconstrained(feed.receive()).now_or_never()?).collect()
}

#[test]
fn a_bystander_is_sent_nothing_until_it_takes_an_interest_and_then_the_last_that_it_missed() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let clients = mounts(world, 8).await;
        let bystander = &clients[7];
        let [mut whole, mut paused] = [0, 7].map(|it| clients[it].filesystem.changes.feed());
        rush(&clients[1..7]).await;
        let before = drain(&mut paused);
        assert!(matches!(before.last(), Some(Fed::Pause)));

        let filesystem = bystander.filesystem.clone();
        let interest = async move { filesystem.changes.take_interest().await };
        let _interest = bystander.process.run(interest).await;
        make_file(&clients[1], "later").await;
        sleep(Duration::from_millis(500)).await;
        let after = drain(&mut paused);
        let Fed::Resumption { gap } = after[0] else { panic!("it has not resumed") };
        let ids = |all: Vec<Fed>| {
            let id = |fed| if let Fed::Batch(batch, _) = fed { Some(batch.id) } else { None };
            Vec::from_iter(all.into_iter().filter_map(id))
        };
        let [before, after, all] = [before, after, drain(&mut whole)].map(ids);
        assert!(all.starts_with(&before) && all.ends_with(&after) && after.len() > 100);
        assert_eq!(gap.is_some(), before.len() + after.len() < all.len());
        workload::survey(bystander).await.unwrap();
    });
    assert_sound(&outcome);
}

#[test]
fn a_selective_mount_reads_every_change_whenever_it_looks_and_whoever_is_steward() {
    for seed in 0..12 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let clients = mounts(world, 8).await;
            rush(&clients[1..7]).await;
            sleep(Duration::from_secs(seed / 2 * 3)).await;
            if seed % 2 == 1 {
                world.kill(&world.steward().await.unwrap());
            }
            workload::survey(&clients[7]).await.unwrap();
        });
        assert_sound(&outcome);
        assert!(outcome.mentions("has become selective") >= 6);
    }
}

#[test]
fn mounts_stay_selective_when_a_busy_volume_loses_its_steward_or_their_links() {
    for seed in 0..9 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let clients = mounts(world, 8).await;
            clients.iter().for_each(harm);
            let strike = async {
                chronicle::next_mention("has become selective").await;
                sleep(world.dice.millis(100, 1500)).await;
                let steward = world.steward().await.unwrap();
                match seed % 3 {
                    0 => world.kill(&steward),
                    1 => world.inflict(&steward, Fault::Pause, Duration::from_secs(4)).await,
                    _ => world.switch.break_connections(steward.process.id, 1.0),
                }
            };
            // Each changes the names in one directory, and reads what the others write.
            let mingle = clients[1..].iter().map(async |client| {
                for turn in 0..60 {
                    let name = root(&format!("{}-{turn}", client.process.id));
                    client.call(Call::Make(name, Kind::Directory)).await.unwrap();
                    let log = root(&format!("rush{}", world.dice.between(0, 23)));
                    if let Ok(ino) = client.find(Call::Lookup(log)).await {
                        client.call(Call::Stat(ino)).await.unwrap();
                    }
                    sleep(world.dice.millis(0, 200)).await;
                }
            });
            join3(rush(&clients[1..7]), join_all(mingle), strike).await;
            workload::survey(&clients[7]).await.unwrap();
            let root = clients[7].call(Call::Stat(Ino::ROOT)).await;
            assert!(matches!(root, Ok(Answer::Stat { links: 422, .. })), "{root:?}");
            sleep(Duration::from_secs(1)).await;
        });
        assert_sound(&outcome);
        assert!(outcome.mentions("joins as a selective one") >= 4, "seed {seed}");
    }
}

#[test]
fn mounts_leave_a_throttling_store_to_their_steward() {
    let mut refusals = 0;
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let clients = mounts(world, 25).await;
        clients.iter().for_each(harm);
        let throttle = async {
            chronicle::next_mention("has become selective").await;
            world.bucket.service.lock().throttled = 0.97;
            sleep(Duration::from_secs(12)).await;
            world.bucket.service.lock().throttled = 0.0;
            refusals = *world.bucket.refusals.lock();
        };
        join(rush(&clients[1..]), throttle).await;
        sleep(Duration::from_secs(1)).await;
    });
    assert_sound(&outcome);
    assert!(refusals < 3500, "{refusals} requests were refused");
}

#[test]
fn two_hundred_and_sixty_mounts_write_in_one_directory() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let first = super::mount(world).await;
        let clients = join_all((1..260).map(|_| super::mount(world))).await;
        join_all(clients.iter().enumerate().map(async |(number, client)| {
            let name = root(&format!("directory{number}"));
            client.call(Call::Make(name, Kind::Directory)).await.unwrap();
            append(client, make_file(client, &format!("file{number}")).await).await;
        }))
        .await;
        workload::survey(&clients[258]).await.unwrap();
        workload::survey(&first).await.unwrap();
    });
    assert_sound(&outcome);
    assert_eq!(outcome.mentions("is now the steward"), 1);
}
