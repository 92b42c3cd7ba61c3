//! Read-only mounts that read the store alone, or are about to.

use std::time::Duration;

use futures::future::{join, join_all};
use tarn_coordination::MountError;
use tarn_format::{Ino, Kind};
use tarn_fs::Errno;
use tokio::time::{sleep, timeout};

use super::{assert_sound, make_file, mount};
use crate::history::{Answer, Call, Fact};
use crate::machine::network::{Cut, CutKind};
use crate::machine::store::Outage;
use crate::run::simulate;
use crate::workload::Role;
use crate::{Fault, Plan, chronicle, workload};

/// The writer can renew nothing, but a commit that it made before is still on its way.
#[test]
fn polling_finds_a_segment_that_lands_under_the_same_head() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let writer = mount(world).await;
        let name = (Ino::ROOT, "file".to_owned());
        chronicle::record(writer.process.id, Fact::Harmed);
        writer.call(Call::Make(name.clone(), Kind::File)).await.unwrap();
        let [headless, laneless] =
            [Outage::Headless, Outage::Laneless].map(|it| (Some(writer.process.id), it));
        *world.bucket.outages.lock() = vec![headless, laneless];
        let node = world.add_node(Role::ReadOnlyMount, None);
        let look = async {
            let read_only_mount = world.mount(&node).await.unwrap().unwrap();
            read_only_mount.call(Call::Lookup(name)).await.unwrap();
        };
        let landing = async {
            sleep(Duration::from_secs(12)).await;
            *world.bucket.outages.lock() = vec![headless];
        };
        join(look, landing).await;
    });
    assert_sound(&outcome);
    assert_eq!(outcome.mentions("will read the lanes"), 1, "{}", outcome.transcript());
}

/// The next writer would find the volume closed, and wait for nobody.
#[test]
fn a_volume_closes_only_once_its_read_only_mounts_read_lease_has_run_out() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let writer = mount(world).await;
        let ino = make_file(&writer, "file").await;
        let node = world.add_node(Role::ReadOnlyMount, None);
        let read_only_mount = world.mount(&node).await.unwrap().unwrap();
        read_only_mount.call(Call::Stat(ino)).await.unwrap();
        chronicle::record(read_only_mount.process.id, Fact::Harmed);
        world.switch.cut(Cut { process: read_only_mount.process.id, kind: CutKind::Both });
        world.bucket.outages.lock().push((Some(read_only_mount.process.id), Outage::Silent));
        world.leave(&world.node(writer.process.id).unwrap()).await;
        let writer = mount(world).await;
        writer.call(Call::SetMode(ino, 0)).await.unwrap();
        workload::sync(&writer).await.unwrap();
        let _ = read_only_mount.call(Call::Stat(ino)).await;
    });
    assert_sound(&outcome);
}

#[test]
fn no_read_only_mount_answers_without_a_change_that_a_paused_lone_writer_has_returned() {
    for seed in 0..8 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let writer = mount(world).await;
            let ino = make_file(&writer, "file").await;
            let nodes = [(); 3].map(|()| world.add_node(Role::ReadOnlyMount, None));
            let readers = join_all(nodes.iter().map(|node| world.mount(node))).await;
            writer.call(Call::SetMode(ino, 1)).await.unwrap();
            let stats = join_all(readers.into_iter().map(async |reader| {
                let stat = reader.unwrap().unwrap().call(Call::Stat(ino)).await;
                assert!(matches!(stat, Ok(Answer::Stat { mode: 1, .. })), "{stat:?}");
            }));
            let node = world.node(writer.process.id).unwrap();
            join(world.inflict(&node, Fault::Pause, Duration::from_secs(20)), stats).await;
        });
        assert_sound(&outcome);
    }
}

/// It carries a change that the steward's mount has made, and that nobody else could store.
#[test]
fn a_read_only_mount_waits_for_the_only_writer_whose_lane_is_held_up() {
    for seed in 0..8 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let writer = mount(world).await;
            let ino = make_file(&writer, "file").await;
            let reader = world.add_node(Role::ReadOnlyMount, None);
            let reader = world.mount(&reader).await.unwrap().unwrap();
            let node = world.node(writer.process.id).unwrap();
            let work = async {
                writer.call(Call::SetMode(ino, 1)).await.unwrap();
                let stat = reader.call(Call::Stat(ino)).await;
                let is_right =
                    matches!(stat, Ok(Answer::Stat { mode: 1, .. }) | Err(Errno(libc::EIO)));
                assert!(is_right, "{stat:?}");
            };
            let fault = Fault::StoreCut(Outage::Laneless);
            join(world.inflict(&node, fault, Duration::from_secs(45)), work).await;
            workload::sync(&writer).await.unwrap();
            reader.call(Call::Stat(ino)).await.unwrap();
        });
        assert_sound(&outcome);
    }
}

/// A look reads the lanes again for as long as it finds more, which it would for ever.
#[test]
fn a_read_only_mount_stops_reading_the_lanes_once_the_steward_is_back() {
    for seed in 0..4 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let writer = mount(world).await;
            let reader = world.add_node(Role::ReadOnlyMount, None);
            let reader = world.mount(&reader).await.unwrap().unwrap();
            chronicle::record(writer.process.id, Fact::Harmed);
            *world.bucket.outages.lock() = vec![(Some(writer.process.id), Outage::Failing)];
            sleep(Duration::from_secs(2)).await;
            reader.call(Call::Stat(Ino::ROOT)).await.unwrap();
            // Its look lasts until the writer is at work again, and no checkpoint deletes what it reads.
            let slowdowns = [(Some(reader.process.id), Outage::Sluggish), (None, Outage::Runless)];
            *world.bucket.outages.lock() = slowdowns.into();
            let work = timeout(Duration::from_secs(25), workload::flood(writer, 0));
            let delay =
                world.outage((Some(reader.process.id), Outage::Stalled), Duration::from_secs(4));
            futures::join!(work, delay, reader.call(Call::Stat(Ino::ROOT))).2.unwrap();
            sleep(Duration::from_secs(1)).await;
        });
        assert_sound(&outcome);
    }
}

/// One that is starting may be refused instead. No wait is long enough to show that a writer is dead.
#[test]
fn a_read_only_mount_waits_for_stalled_writers() {
    let faults = [Fault::Pause, Fault::Isolate, Fault::StoreCut(Outage::Silent)];
    let scenes = faults.into_iter().flat_map(|it| [(it, true), (it, false)]);
    let long = [true, false].map(|is_late| ((Fault::Isolate, is_late), 100));
    for ((fault, is_late), seconds) in scenes.map(|it| (it, 25)).chain(long) {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let writers = super::mounts(world, if is_late { 1 } else { 2 }).await;
            let ino = make_file(&writers[0], "file").await;
            let nodes = world.living();
            let node = world.add_node(Role::ReadOnlyMount, None);
            let early = if is_late { None } else { world.mount(&node).await };
            writers[0].call(Call::SetMode(ino, 1)).await.unwrap();
            let look = async {
                let reader = if is_late { world.mount(&node).await } else { early };
                match reader.unwrap() {
                    Err(MountError::SilentWriter(_)) if is_late => {}
                    reader => match reader.unwrap().call(Call::Stat(ino)).await {
                        Ok(Answer::Stat { mode: 1, .. }) => {}
                        Err(Errno(libc::EIO)) if seconds > 40 => {}
                        stat => panic!("{fault:?} for {seconds} s: {stat:?}"),
                    },
                }
            };
            let stalls =
                nodes.iter().map(|it| world.inflict(it, fault, Duration::from_secs(seconds)));
            join(join_all(stalls), look).await;
            sleep(Duration::from_secs(3)).await;
        });
        assert_sound(&outcome);
    }
}

/// Its maker dies at once, or after the others have been asked, and the mount with its copy cannot store that yet.
#[test]
fn a_read_only_mount_waits_for_a_change_that_has_outlived_its_maker() {
    for seed in 0..32 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let writers = super::mounts(world, 2 + seed as usize / 16).await;
            let (maker, other) = (&writers[seed as usize % 2], &writers[1 - seed as usize % 2]);
            let reader = world.add_node(Role::ReadOnlyMount, None);
            let reader = world.mount(&reader).await.unwrap().unwrap();
            let ino = make_file(maker, "file").await;
            sleep(Duration::from_secs(2)).await;
            maker.call(Call::SetMode(ino, 2)).await.unwrap();
            writers.iter().for_each(|it| chronicle::record(it.process.id, Fact::Harmed));
            *world.bucket.outages.lock() =
                writers.iter().map(|it| (Some(it.process.id), Outage::Failing)).collect();
            maker.call(Call::SetMode(ino, 1)).await.unwrap();
            let faults = async {
                sleep(Duration::from_millis([50, 800, 2500, 8000][seed as usize / 2 % 4])).await;
                world.crash(maker);
                sleep(Duration::from_secs(12)).await;
                world.bucket.outages.lock().clear();
            };
            let (stat, ()) = join(reader.call(Call::Stat(ino)), faults).await;
            for stat in [other.call(Call::Stat(ino)).await, stat] {
                assert!(matches!(stat, Ok(Answer::Stat { mode: 1, .. })), "seed {seed}: {stat:?}");
            }
        });
        assert_sound(&outcome);
    }
}

/// The steward comes back knowing less than the lanes have shown, in the middle of some `stat`.
#[test]
fn a_directorys_time_does_not_go_back_as_polling_ends() {
    for seed in 0..8 {
        let mut times = Vec::new();
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let (steward, writer) = (mount(world).await, mount(world).await);
            let reader = world.add_node(Role::ReadOnlyMount, None);
            let reader = world.mount(&reader).await.unwrap().unwrap();
            for client in [&steward, &writer, &reader] {
                chronicle::record(client.process.id, Fact::Harmed);
            }
            make_file(&writer, "first").await;
            sleep(Duration::from_millis(300)).await;
            let cut = Cut { process: writer.process.id, kind: CutKind::Both };
            world.switch.cut(cut);
            make_file(&writer, "second").await;
            // The reader has the word of each in turn, while the writer cannot tell the steward anything.
            let outages = [&steward, &writer].map(|it| (Some(it.process.id), Outage::Failing));
            *world.bucket.outages.lock() = outages.into();
            let stalls = async {
                sleep(Duration::from_secs(15)).await;
                steward.process.pause();
                world.switch.mend(cut);
            };
            join(stalls, reader.call(Call::Stat(Ino::ROOT))).await.1.unwrap();
            writer.process.pause();
            world.bucket.outages.lock().clear();
            let stat = async || reader.call(Call::Stat(Ino::ROOT)).await.unwrap();
            let polled = stat().await;
            let stats = join_all((0..200).map(async |step| {
                sleep(Duration::from_millis(5 * step)).await;
                stat().await
            }));
            let comeback = async {
                sleep(Duration::from_millis(500)).await;
                steward.process.resume();
            };
            times = join(stats, comeback).await.0;
            times.insert(0, polled);
            writer.process.resume();
            sleep(Duration::from_secs(10)).await;
        });
        times.dedup();
        assert_eq!(times.len(), 1, "seed {seed}: {times:?}");
        assert!(outcome.mentions("will read the lanes") > 0);
        assert_sound(&outcome);
    }
}
