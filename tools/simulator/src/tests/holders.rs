//! A quota counts a removed file once, on every mount, for as long as any mount holds it.

use std::time::Duration;

use tarn_format::{Ino, Quota};
use tarn_host::Host;
use tokio::time::sleep;

use super::{assert_sound, make_file, mount};
use crate::client::{Client, Finish};
use crate::dice::Dice;
use crate::history::{Call, Data, Edit, Fact};
use crate::run::simulate;
use crate::world::World;
use crate::{Plan, chronicle, workload};

const BYTES: u64 = 10_000;

/// The adapter starts this task on a real mount.
async fn mount_and_follow(world: &World) -> Client {
    let client = mount(world).await;
    let filesystem = client.filesystem.clone();
    client.process.spawn(Box::pin(async move { filesystem.quotas.follow_changes().await }));
    client
}

async fn counted_by(client: &Client) -> u64 {
    let filesystem = client.filesystem.clone();
    let space = client.process.run(async move { filesystem.quotas.space().await }).await;
    space.expect("it is alive").unwrap().expect("there is a quota").bytes
}

/// Stalls a mount or breaks its links, or replaces it unless it is to be `spared`.
async fn disturb(world: &World, dice: &Dice, client: &mut Client, spared: bool) {
    let (id, node) = (client.process.id, world.node(client.process.id).unwrap());
    chronicle::record(id, Fact::Harmed);
    match dice.between(0, if spared { 1 } else { 3 }) {
        0 => return world.switch.break_connections(id, 1.0),
        1 => {
            client.process.pause();
            sleep(dice.millis(0, 6000)).await;
            return client.process.resume();
        }
        2 => world.kill(&node),
        _ => world.leave(&node).await,
    }
    *client = mount_and_follow(world).await;
}

#[test]
fn a_removed_file_counts_once_until_its_last_holder_lets_go_whatever_fails() {
    let plan = Plan { quota: Some(Quota { bytes: Some(1 << 30), inodes: None }), ..Plan::calm() };
    for seed in 0..100 {
        let outcome = simulate(&plan, seed, async |world| {
            let dice = Dice::new(!seed);
            let mut clients = Vec::new();
            for _ in 0..4 {
                clients.push(mount_and_follow(world).await);
            }
            let ino = make_file(&clients[0], "file").await;
            let edits = vec![Edit::Append(Data(vec![1; BYTES as usize].into()))];
            clients[0].edit(ino, edits, async {}, Finish::Sync).await.unwrap();
            let mut held = Vec::new();
            for holder in [seed % 4, seed / 4 % 4].map(|it| it as usize) {
                held.push((holder, clients[holder].open(ino, false).await.unwrap()));
            }
            clients[3].call(Call::Unlink((Ino::ROOT, "file".into()))).await.unwrap();
            workload::sync(&clients[3]).await.unwrap();
            loop {
                for _ in 0..dice.between(0, 3) {
                    let victim = dice.between(0, 3) as usize;
                    let spared = held.iter().any(|(holder, _)| *holder == victim);
                    disturb(world, &dice, &mut clients[victim], spared).await;
                    sleep(dice.millis(0, 300)).await;
                }
                // A steward that was suspended could not say what it had let go of.
                let (expected, seconds) = if held.is_empty() { (0, 40) } else { (BYTES, 5) };
                sleep(Duration::from_secs(seconds)).await;
                for client in &clients {
                    let (id, counted) = (client.process.id, counted_by(client).await);
                    if counted != expected {
                        chronicle::violation(format!("quota: process {id} counts {counted} bytes"));
                    }
                }
                let Some((holder, file)) = held.pop() else { break };
                clients[holder].release(file).await;
            }
        });
        assert_sound(&outcome);
    }
}
