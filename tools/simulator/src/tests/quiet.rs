//! Volumes that are read all the time, and on which nothing changes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tarn_format::Ino;
use tarn_fs::Timing;
use tokio::time::{Instant, sleep};

use super::{assert_sound, harm, make_file, mount, mounts};
use crate::client::{Client, Finish};
use crate::history::{Call, Data, Edit};
use crate::machine::network::{Cut, CutKind};
use crate::machine::store::Outage;
use crate::run::simulate;
use crate::world::World;
use crate::{Fault, Hardware, Plan};

const UNTIL_QUIET: Duration = Duration::from_secs(62);
const POLL: Duration = Duration::from_millis(250);

fn plan() -> Plan {
    let hardware = Hardware { drift_ppm: 5000, ..Hardware::default() };
    Plan { allows_polling: false, hardware, ..Plan::calm() }
}

/// Does `work` while each of `clients` keeps asking for the attributes of `ino`, whose answers the judges check.
async fn beside_reads<T>(
    clients: &[Client],
    ino: Ino,
    interval: Duration,
    work: impl Future<Output = T>,
) -> T {
    let reads = join_all(clients.iter().map(async |client| {
        loop {
            let _ = client.call(Call::Stat(ino)).await;
            sleep(interval).await;
        }
    }));
    tokio::select! { biased; done = work => done, _ = reads => unreachable!() }
}

/// Returns how long it took to change the file's mode and its bytes.
async fn change(client: &Client, ino: Ino) -> Duration {
    let began = Instant::now();
    client.call(Call::SetMode(ino, 1)).await.unwrap();
    client
        .edit(ino, vec![Edit::Write(0, Data("text".into()))], async {}, Finish::Close)
        .await
        .unwrap();
    began.elapsed()
}

fn vanish(world: &World, client: &Client) {
    harm(client);
    world.switch.cut(Cut { process: client.process.id, kind: CutKind::Both });
    world.kill(&world.node(client.process.id).unwrap());
}

#[test]
fn a_quiet_volume_makes_a_request_every_five_seconds_at_most() {
    let intervals = [POLL].into_iter().chain([4, 7, 13, 40].map(Duration::from_secs));
    for (interval, count) in intervals.flat_map(|it| [(it, 1), (it, 3)]) {
        let outcome = simulate(&plan(), 0, async |world| {
            let clients = mounts(world, count).await;
            let ino = make_file(&clients[0], "file").await;
            let requests = || {
                let usages = clients.iter().map(|client| client.filesystem.vitals().store);
                usages.map(|it| it.puts + it.gets + it.background_gets).sum::<u64>()
            };
            let counting = async {
                sleep(UNTIL_QUIET).await;
                let before = requests();
                sleep(Duration::from_secs(200)).await;
                requests() - before
            };
            let made = beside_reads(&clients, ino, interval, counting).await;
            assert!(made <= 40, "{made} by {count} mounts that read every {interval:?}");
        });
        assert_sound(&outcome);
        assert_eq!(outcome.mentions("this mount is now the steward"), 1);
    }
}

#[test]
fn a_change_ends_the_quiet_and_waits_for_no_mount_that_answers() {
    for seed in 0..12 {
        let outcome = simulate(&plan(), seed, async |world| {
            let clients = mounts(world, 3).await;
            let (ino, writer) = (make_file(&clients[0], "file").await, &clients[seed as usize % 2]);
            let script = async {
                sleep(UNTIL_QUIET + 2 * POLL * seed as u32).await;
                assert!(world.head().await.long_read_lease() > Timing::READ_LEASE);
                assert!(change(writer, ino).await < Timing::READ_LEASE / 4);
                sleep(Duration::from_secs(9)).await;
                assert_eq!(world.head().await.long_read_lease_ms, 0);
                vanish(world, &clients[2]);
                assert!(change(writer, ino).await < Duration::from_millis(2500));
                // The judges know of what is durable only once a steward has heard of it.
                sleep(Duration::from_secs(3)).await;
            };
            beside_reads(&clients, ino, POLL, script).await;
        });
        assert_sound(&outcome);
        assert_eq!(outcome.mentions("this mount is now the steward"), 1);
    }
}

/// A victim that is cut off goes on answering for as long as its read lease lasts.
#[test]
fn the_first_writer_outlasts_a_quiet_mounts_read_lease_within_eight_seconds() {
    let faults = [
        Fault::Isolate,
        Fault::Pause,
        Fault::Jam,
        Fault::Cut(CutKind::Both),
        Fault::Cut(CutKind::Mute),
        Fault::StoreCut(Outage::Silent),
    ];
    let mut longest = Duration::ZERO;
    for (fault, seed) in faults.into_iter().flat_map(|it| (0..14).map(move |seed| (it, seed))) {
        assert_sound(&simulate(&plan(), seed, async |world: &Arc<World>| {
            let clients = mounts(world, 3).await;
            let ino = make_file(&clients[0], "file").await;
            let victim = world.node(clients[seed as usize % 2].process.id).unwrap();
            let script = async {
                sleep(UNTIL_QUIET + 2 * POLL * seed as u32).await;
                let strike = world.inflict(&victim, fault, Duration::from_secs(15));
                let ((), took) = futures::join!(strike, change(&clients[2], ino));
                assert!(took < Duration::from_secs(8), "{fault:?}, seed {seed}: {took:?}");
                longest = longest.max(took);
                sleep(Duration::from_secs(5)).await;
            };
            beside_reads(&clients, ino, POLL, script).await;
        }));
    }
    assert!(longest > Duration::from_secs(6), "no read lease was long");
}

/// The first successor vanishes before the old read leases end, and the second must still wait for them.
#[test]
fn a_quiet_stewards_read_leases_are_waited_out_by_newcomers_in_a_row() {
    for seed in 0..12 {
        assert_sound(&simulate(&plan(), seed, async |world: &Arc<World>| {
            let clients = mounts(world, 2).await;
            let ino = make_file(&clients[0], "file").await;
            let steward = world.node(clients[0].process.id).unwrap();
            let successions = async {
                sleep(Duration::from_millis(2500)).await;
                vanish(world, &clients[1]);
                change(&mount(world).await, ino).await;
                assert!(clients[0].filesystem.read_lease_left().is_zero());
            };
            let script = async {
                sleep(UNTIL_QUIET + 2 * POLL * seed as u32).await;
                futures::join!(
                    world.inflict(&steward, Fault::Isolate, Duration::from_secs(25)),
                    successions
                );
                sleep(Duration::from_secs(5)).await;
            };
            beside_reads(&clients, ino, POLL, script).await;
        }));
    }
}
