//! A silent mount holds up only the calls that need what it held, and a dead one nobody.

use std::time::Duration;

use futures::future::join;
use tarn_format::{Ino, Kind};
use tokio::time::{Instant, sleep};

use super::{assert_sound, harm, make_file, mount, mounts, root};
use crate::client::{Client, Finish};
use crate::history::{Call, Data, Edit};
use crate::machine::network::{Cut, CutKind};
use crate::run::simulate;
use crate::workload::Role;
use crate::world::World;
use crate::{Plan, workload};

const SEEDS: u64 = 16;
/// Less than any read lease has left while it is being renewed.
const BRIEF: Duration = Duration::from_millis(800);

fn play(script: impl AsyncFn(&World)) {
    for seed in 0..SEEDS {
        assert_sound(&simulate(&Plan::calm(), seed, async |world| {
            script(world).await;
            // The judges know of what is durable only once a steward has heard of it.
            sleep(Duration::from_secs(3)).await;
        }));
    }
}

fn kill(world: &World, client: &Client) {
    harm(client);
    world.kill(&world.node(client.process.id).unwrap());
}

fn vanish(world: &World, client: &Client) {
    world.switch.cut(Cut { process: client.process.id, kind: CutKind::Both });
    kill(world, client);
}

async fn timed(work: impl Future) -> Duration {
    let began = Instant::now();
    work.await;
    began.elapsed()
}

async fn append(client: &Client, ino: Ino) {
    let record = vec![Edit::Append(Data("record".into()))];
    client.edit(ino, record, async {}, Finish::Close).await.unwrap();
}

/// By the time that it falls silent, it has no lease on either file.
#[test]
fn a_close_waits_for_a_silent_mount_only_if_that_has_the_file_open() {
    for joins_again in [false, true] {
        play(async |world| {
            let [steward, writer, silent] = &mounts(world, 3).await[..] else { unreachable!() };
            let (open, closed) = (make_file(writer, "a").await, make_file(writer, "b").await);
            let _held = silent.open(open, false).await.unwrap();
            let file = silent.open(closed, false).await.unwrap();
            for (ino, name) in [(open, "c"), (closed, "d")] {
                writer.call(Call::Link(ino, root(name))).await.unwrap();
            }
            silent.release(file).await;
            if joins_again {
                world.switch.break_connections(silent.process.id, 1.0);
            }
            sleep(Duration::from_millis(1500)).await;
            harm(silent);
            world.switch.cut(Cut { process: silent.process.id, kind: CutKind::Both });
            let waits = async {
                append(writer, open).await;
                assert!(silent.filesystem.read_lease_left().is_zero());
            };
            let goes_on = async {
                sleep(Duration::from_millis(50)).await;
                assert!(timed(join(append(writer, closed), append(steward, closed))).await < BRIEF);
            };
            join(waits, goes_on).await;
        });
    }
}

#[test]
fn a_vanished_mount_holds_up_no_new_file_in_a_directory_that_it_used() {
    play(async |world| {
        let [steward, writer, gone] = &mounts(world, 3).await[..] else { unreachable!() };
        for (client, name) in [(steward, "a"), (writer, "b"), (gone, "c")] {
            client.call(Call::Make(root(name), Kind::File)).await.unwrap();
        }
        vanish(world, gone);
        let save = async {
            append(writer, writer.find(Call::Make(root("d"), Kind::File)).await.unwrap()).await
        };
        assert!(timed(save).await < BRIEF);
    });
}

#[test]
fn a_writer_that_waits_for_a_vanished_reader_keeps_no_reader_waiting() {
    play(async |world| {
        let [reader, writer, gone] = &mounts(world, 3).await[..] else { unreachable!() };
        let ino = make_file(writer, "file").await;
        gone.call(Call::Stat(ino)).await.unwrap();
        vanish(world, gone);
        let read = async {
            sleep(Duration::from_millis(50)).await;
            timed(reader.call(Call::Stat(ino))).await
        };
        let (wrote, read) = join(timed(append(writer, ino)), read).await;
        assert!(read < BRIEF && (BRIEF..Duration::from_millis(2500)).contains(&wrote));
    });
}

#[test]
fn nobody_waits_for_the_read_lease_of_a_mount_that_is_certainly_dead() {
    for victim in [0, 2] {
        play(async |world| {
            let clients = mounts(world, 3).await;
            let ino = make_file(&clients[victim], "file").await;
            let _held = clients[victim].open(ino, false).await.unwrap();
            kill(world, &clients[victim]);
            let waited = timed(append(&clients[1], ino)).await;
            assert!(waited < BRIEF, "mount {victim} held it up for {waited:?}");
        });
    }
}

#[test]
fn the_steward_works_on_though_the_vanished_come_to_outnumber_the_living() {
    play(async |world| {
        let living = mounts(world, 4).await;
        let own = living[1].find(Call::Make(root("own"), Kind::Directory)).await.unwrap();
        let ino = living[1].find(Call::Make((own, "file".into()), Kind::File)).await.unwrap();
        for _ in 0..10 {
            vanish(world, &mount(world).await);
            for _ in 0..10 {
                assert!(timed(append(&living[1], ino)).await < BRIEF);
                sleep(Duration::from_millis(200)).await;
            }
        }
    });
}

#[test]
fn a_volume_whose_machines_have_vanished_is_soon_read_on_another() {
    for (delay, limit) in [(0, 3), (35, 1)] {
        play(async |world| {
            let gone = mounts(world, 3).await;
            let ino = make_file(&gone[1], "file").await;
            append(&gone[2], ino).await;
            gone.iter().for_each(|client| vanish(world, client));
            sleep(Duration::from_secs(delay)).await;
            let node = world.add_node(Role::Writer, Some("elsewhere:1".into()));
            let resume = async {
                let client = world.mount(&node).await.unwrap().unwrap();
                workload::read(&client, ino).await.unwrap();
            };
            let waited = timed(resume).await;
            assert!(waited < Duration::from_secs(limit), "{waited:?} after {delay} s");
        });
    }
}

/// Each try rewrites the head, so one that gave up too soon would start the next one's wait afresh.
#[test]
fn a_volume_can_be_mounted_though_every_seat_is_a_vanished_mounts() {
    assert_sound(&simulate(&Plan::calm(), 0, async |world| {
        let steward = mount(world).await;
        let ino = make_file(&steward, "file").await;
        let others = (1..tarn_format::Seat::COUNT).map(|_| mount(world));
        let others = futures::future::join_all(others).await;
        others.iter().chain([&steward]).for_each(|client| vanish(world, client));
        let node = world.add_node(Role::Writer, Some("elsewhere:1".into()));
        // A newcomer without a seat has a longer limit than the judge of progress knows.
        crate::chronicle::record(node.process.id, crate::history::Fact::Harmed);
        let began = Instant::now();
        let client = world.mount(&node).await.unwrap().unwrap();
        workload::read(&client, ino).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(55));
    }));
}

/// Its machine still answers, and it has a change to lose.
#[test]
fn a_newcomer_still_waits_for_a_lone_steward_that_is_only_stopped() {
    play(async |world| {
        let lone = mount(world).await;
        let ino = make_file(&lone, "file").await;
        lone.call(Call::SetMode(ino, 1)).await.unwrap();
        lone.process.pause();
        let wake = async {
            sleep(Duration::from_secs(6)).await;
            lone.process.resume();
        };
        join(wake, async { mount(world).await.call(Call::Stat(ino)).await.unwrap() }).await;
    });
}

#[test]
fn a_vanished_machines_lock_ends_though_stewards_keep_dying() {
    play(async |world| {
        let clients = mounts(world, 16).await;
        let [.., holder, taker] = &clients[..] else { unreachable!() };
        let ino = make_file(holder, "file").await;
        holder.call(Call::Lock(ino, 1)).await.unwrap();
        workload::sync(holder).await.unwrap();
        vanish(world, holder);
        let deaths = async {
            for _ in 0..5 {
                sleep(Duration::from_secs(10)).await;
                kill(world, &world.steward().await.unwrap().client().unwrap());
            }
        };
        let lock = async { taker.call(Call::Lock(ino, 2)).await.unwrap() };
        let (waited, ()) = join(timed(lock), deaths).await;
        assert!((30..40).contains(&waited.as_secs()), "{waited:?}");
    });
}
