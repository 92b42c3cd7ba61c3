//! Mounts that start while their steward is in trouble.

use std::time::Duration;

use futures::future::{join, join_all};
use tarn_format::{Ino, Seat};
use tarn_fs::{Errno, MountError};
use tokio::time::{Instant, sleep};

use super::{assert_sound, make_file, mount};
use crate::fault::Side;
use crate::history::{Call, Fact};
use crate::machine::network::{Cut, CutKind};
use crate::machine::store::Outage;
use crate::run::simulate;
use crate::workload::Role;
use crate::{Plan, chronicle, workload};

#[test]
fn a_steward_that_has_stopped_renewing_is_replaced_though_it_was_seen_alive() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let steward = mount(world).await;
        chronicle::record(steward.process.id, Fact::Harmed);
        world.switch.cut(Cut { process: steward.process.id, kind: CutKind::Both });
        let last_work = async {
            for _ in 0..6 {
                steward.call(Call::List(Ino::ROOT)).await.unwrap();
                sleep(Duration::from_millis(500)).await;
            }
            steward.process.pause();
        };
        join(mount(world), last_work).await;
    });
    assert_sound(&outcome);
    assert_eq!(outcome.lines_of(2, "this mount is now the steward"), 1);
}

/// Either way the steward's port refuses the newcomer.
#[test]
fn a_newcomer_on_another_machine_replaces_a_steward_that_has_died_but_not_one_behind_a_firewall() {
    for (has_died, idles) in [true, false].into_iter().flat_map(|it| (0..14).map(move |s| (it, s)))
    {
        let outcome = simulate(&Plan::calm(), idles, async |world| {
            let steward = mount(world).await;
            make_file(&steward, "file").await;
            sleep(Duration::from_secs(idles)).await;
            let node = world.add_node(Role::Writer, Some("elsewhere:1".into()));
            match has_died {
                true => world.kill(&world.node(steward.process.id).unwrap()),
                false => {
                    chronicle::record(node.process.id, Fact::Harmed);
                    world.switch.cut(Cut { process: node.process.id, kind: CutKind::Refusing });
                }
            }
            assert_eq!(world.mount(&node).await.unwrap().is_ok(), has_died);
        });
        assert_sound(&outcome);
    }
}

#[test]
fn a_newcomer_that_is_refused_by_a_living_steward_on_its_own_machine_fails_and_harms_nobody() {
    for idles in 0..14 {
        let outcome = simulate(&Plan::calm(), idles, async |world| {
            let steward = mount(world).await;
            make_file(&steward, "file").await;
            sleep(Duration::from_secs(idles)).await;
            let node = world.add_node(Role::Writer, None);
            chronicle::record(node.process.id, Fact::Harmed);
            world.switch.cut(Cut { process: node.process.id, kind: CutKind::Refusing });
            let mounted = world.mount(&node).await.unwrap();
            assert!(matches!(mounted, Err(MountError::StewardUnreachable(_))));
            make_file(&steward, "another").await;
        });
        assert_sound(&outcome);
        assert_eq!(outcome.mentions("is now the steward"), 1);
    }
}

/// The volume is idle, so its head stands for longer than a newcomer that has asked to join will watch it.
#[test]
fn newcomers_beyond_the_last_seat_are_refused_at_once_and_depose_nobody() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let _steward = mount(world).await;
        join_all((1..Seat::COUNT).map(|_| mount(world))).await;
        sleep(Duration::from_secs(5)).await;
        let began = Instant::now();
        let surplus = (0..12).map(async |_| {
            let node = world.add_node(Role::Writer, None);
            chronicle::record(node.process.id, Fact::Harmed);
            assert!(matches!(world.mount(&node).await, Some(Err(MountError::Full))));
        });
        join_all(surplus).await;
        assert!(began.elapsed() < Duration::from_secs(1));

        // This one has to wait until the seat of the mount that has died is free.
        world.kill(&world.node(2).unwrap());
        sleep(Duration::from_millis(100)).await;
        make_file(&mount(world).await, "file").await;
        sleep(Duration::from_secs(1)).await;
    });
    assert_sound(&outcome);
    assert_eq!(outcome.mentions("is now the steward"), 1);
}

/// The newcomer may take over before the others do. It cannot tell for how long the head has stood, but they can.
#[test]
fn a_steward_that_is_killed_and_mounted_again_holds_the_others_up_for_no_longer() {
    for seed in 0..60 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let (steward, other) = (mount(world).await, mount(world).await);
            let ino = make_file(&steward, "file").await;
            other.call(Call::Stat(ino)).await.unwrap();
            world.kill(&world.node(steward.process.id).unwrap());
            let restart = async {
                sleep(Duration::from_millis(seed * 25)).await;
                mount(world).await
            };
            let change = async {
                let began = Instant::now();
                other.call(Call::SetMode(ino, 0o600)).await.unwrap();
                began.elapsed()
            };
            let (_, waited) = join(restart, change).await;
            sleep(Duration::from_secs(2)).await;
            assert!(
                waited.as_millis() <= 2500,
                "seed {seed}: the other mount waited for {waited:?}"
            );
        });
        assert_sound(&outcome);
    }
}

/// The steward never gets to list the id, so its successor hands that out again.
#[test]
fn no_seal_is_made_under_an_id_that_the_head_does_not_list() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (steward, _successor) = (mount(world).await, mount(world).await);
        chronicle::record(steward.process.id, Fact::Harmed);
        world.bucket.outages.lock().push((Some(steward.process.id), Outage::Headless));
        let reset = async {
            chronicle::next_mention("registering a newcomer").await;
            world.switch.break_connections(3, 1.0);
        };
        workload::leave_mark(&join(mount(world), reset).await.0).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    });
    assert_sound(&outcome);
    assert_eq!(outcome.lines_of(1, "a mount's link broke writer=3"), 1, "{}", outcome.transcript());
    assert_eq!(outcome.lines_of(3, "joined the volume epoch=2 writer=3"), 1);
}

/// The steward gets the store back, and shows that it is alive, a little before it gets its peers.
#[test]
fn a_steward_that_has_just_come_back_gets_the_time_that_a_call_takes() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let steward = mount(world).await;
        chronicle::record(steward.process.id, Fact::Harmed);
        // One that was at work would be taken for a machine that has vanished.
        sleep(Duration::from_millis(4500)).await;
        let cut = Cut { process: steward.process.id, kind: CutKind::Both };
        world.switch.cut(cut);
        let outage =
            world.outage((Some(steward.process.id), Outage::Silent), Duration::from_secs(5));
        let comeback = async {
            outage.await;
            steward.call(Call::List(Ino::ROOT)).await.unwrap();
            sleep(Duration::from_millis(1800)).await;
            world.switch.mend(cut);
        };
        join(mount(world), comeback).await;
    });
    assert_sound(&outcome);
    assert_eq!(outcome.lines_of(2, "joined the volume epoch=1"), 1);
}

/// Either way the newcomer finds an old head, and a writer that does not answer for some seconds.
#[test]
fn a_newcomer_refuses_a_writer_that_was_cut_off_but_not_one_that_stalls_as_an_outage_ends() {
    for is_cut_off in [true, false] {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let writer = mount(world).await;
            make_file(&writer, "file").await;
            chronicle::record(writer.process.id, Fact::Harmed);
            let cut = Cut { process: writer.process.id, kind: CutKind::Both };
            let victim = is_cut_off.then_some(writer.process.id);
            world.bucket.outages.lock().push((victim, Outage::Silent));
            if is_cut_off {
                world.switch.cut(cut);
            }
            sleep(Duration::from_secs(35)).await;
            if !is_cut_off {
                writer.process.pause();
                world.bucket.outages.lock().clear();
            }
            make_file(&mount(world).await, "other").await;
            sleep(Duration::from_secs(5)).await;
            world.bucket.outages.lock().clear();
            match is_cut_off {
                true => world.switch.mend(cut),
                false => writer.process.resume(),
            }
            assert_eq!(workload::sync(&writer).await.is_err(), is_cut_off);
            sleep(Duration::from_secs(2)).await;
        });
        assert_sound(&outcome);
    }
}

/// The newcomer sees just what it would if the writer had been cut off all along. Its lease has gone
/// unrenewed for 35 s, so it may be given up, and must then never report success.
#[test]
fn a_writer_that_is_briefly_cut_off_as_an_outage_ends_lapses_and_says_so() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let writer = mount(world).await;
        let ino = make_file(&writer, "file").await;
        chronicle::record(writer.process.id, Fact::Harmed);
        world.bucket.outages.lock().push((None, Outage::Silent));
        sleep(Duration::from_secs(35)).await;
        let cut = Cut { process: writer.process.id, kind: CutKind::Both };
        world.switch.cut(cut);
        *world.bucket.outages.lock() = vec![(Some(writer.process.id), Outage::Silent)];
        let newcomer = mount(world).await;
        make_file(&newcomer, "other").await;
        sleep(Duration::from_secs(5)).await;
        world.bucket.outages.lock().clear();
        world.switch.mend(cut);
        for _ in 0..3 {
            assert_eq!(workload::sync(&writer).await, Err(Errno(libc::EIO)));
            sleep(Duration::from_secs(2)).await;
        }
        assert!(writer.has_lapsed());
        assert_eq!(newcomer.find(Call::Lookup((Ino::ROOT, "file".into()))).await, Ok(ino));
    });
    assert_sound(&outcome);
}

#[test]
fn a_mount_that_has_queued_for_the_store_outlasts_a_read_that_times_out() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        chronicle::record(1, Fact::Harmed);
        world.bucket.service.lock().throttled = 1.0;
        let troubles = async {
            sleep(Duration::from_secs(6)).await;
            world.bucket.service.lock().throttled = 0.0;
            world.outage((None, Outage::Silent), Duration::from_secs(15)).await;
        };
        join(mount(world), troubles).await;
    });
    assert_sound(&outcome);
}

/// The newcomer's welcome is held up until a successor has asked after its id, and sealed that.
#[test]
fn a_newcomer_that_has_denied_an_id_does_not_take_it_from_a_late_welcome() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (steward, _successor) = (mount(world).await, mount(world).await);
        chronicle::record(steward.process.id, Fact::Harmed);
        let cut = Cut { process: steward.process.id, kind: CutKind::Mute };
        let takeover = async {
            chronicle::next_mention("registering a newcomer").await;
            world.switch.cut(cut);
            world.bucket.outages.lock().push((Some(3), Outage::Headless));
            chronicle::next_mention("suspending a mount: it is gone").await;
            world.switch.mend(cut);
            sleep(Duration::from_millis(300)).await;
            world.bucket.outages.lock().clear();
        };
        join(mount(world), takeover).await;
    });
    assert_sound(&outcome);
    assert_eq!(outcome.lines_of(3, "joined the volume epoch=1"), 0, "{}", outcome.transcript());
}

/// It cannot read the head, so only a summons can bring it back, and the first may come too soon.
#[test]
fn a_mount_whose_link_is_reset_is_summoned_until_it_comes() {
    let plan = Plan { network_delay_max_ms: 10, ..Plan::calm() };
    for seed in 0..200 {
        let outcome = simulate(&plan, seed, async |world| {
            let (_steward, member) = (mount(world).await, mount(world).await);
            world.bucket.outages.lock().push((Some(member.process.id), Outage::Headless));
            for _ in 0..10 {
                world.switch.break_connections(member.process.id, 1.0);
                sleep(Duration::from_secs(4)).await;
            }
        });
        assert_sound(&outcome);
        assert_eq!(outcome.mentions("suspending a mount"), 0, "{}", outcome.transcript());
    }
}

#[test]
fn a_mount_whose_first_read_was_lost_still_backs_off() {
    let mut throttled = 0;
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        chronicle::record(1, Fact::Harmed);
        world.bucket.service.lock().throttled = 1.0;
        let troubles = async {
            world.outage((None, Outage::Silent), Duration::from_millis(200)).await;
            sleep(Duration::from_secs(20)).await;
            world.bucket.service.lock().throttled = 0.0;
        };
        throttled = join(mount(world), troubles).await.0.filesystem.vitals().store.throttled;
    });
    assert_sound(&outcome);
    assert!((1..12).contains(&throttled), "{throttled}");
}

/// It has backed off as far as it will, and its first request afterwards is turned away too.
#[test]
fn a_mount_that_has_backed_off_starts_soon_after_the_store_has_recovered() {
    for seed in 0..16 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            world.bucket.service.lock().throttled = 1.0;
            let troubles = async {
                sleep(Duration::from_secs(30)).await;
                chronicle::record(chronicle::NOBODY, Fact::Disturbed);
                let refused = *world.bucket.refusals.lock();
                while *world.bucket.refusals.lock() == refused {
                    sleep(Duration::from_millis(10)).await;
                }
                world.bucket.service.lock().throttled = 0.0;
            };
            join(mount(world), troubles).await;
        });
        assert_sound(&outcome);
    }
}

/// The steward has nobody to name as its successor, since nobody is welcomed during a recovery.
#[test]
fn a_newcomer_replaces_a_recovering_steward_that_is_cut_off_from_the_fast_log_alone() {
    let plan = Plan { fast_log: Some(Side::Log), ..Plan::calm() };
    let outages = [Outage::Silent, Outage::Failing, Outage::Stalled, Outage::Unanswered];
    for (seed, outage) in (0..16).flat_map(|seed| outages.map(|outage| (seed, outage))) {
        let outcome = simulate(&plan, seed, async |world| {
            make_file(&mount(world).await, "file").await;
            world.kill(&world.node(1).unwrap());
            chronicle::record(2, Fact::Harmed);
            let stuck = world.add_node(Role::Writer, None);
            let newcomer = async {
                chronicle::next_mention("this mount is now the steward").await;
                world.log_bucket.outages.lock().push((Some(2), outage));
                sleep(Duration::from_millis(seed * seed * 100)).await;
                make_file(&mount(world).await, "another").await;
                world.kill(&stuck);
            };
            join(world.mount(&stuck), newcomer).await;
        });
        assert_sound(&outcome);
    }
}
