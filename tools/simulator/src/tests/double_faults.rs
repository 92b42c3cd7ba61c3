//! Two faults together may lapse a mount. They never give a wrong answer, or lose what was confirmed.

use std::time::Duration;

use futures::future::join;
use tarn_format::{Ino, Kind};
use tarn_fs::{Errno, Error, Timing};
use tokio::time::{Instant, sleep, timeout};

use super::copies::{names, rename};
use super::{assert_sound, harm, make_file, mount, mounts, root};
use crate::client::{Client, Finish};
use crate::dice::Dice;
use crate::history::{Call, Data, Edit, Fact};
use crate::machine::network::{Cut, CutKind};
use crate::machine::store::Outage;
use crate::run::{OVERTAKEN, audit, simulate};
use crate::world::World;
use crate::{Activity, Fault, Plan, Strike, Target, chronicle, run, workload};

const EIO: Error = Errno(libc::EIO);

/// Mounts five, of which the first two store nothing. They are the steward and its deputy.
pub(super) async fn maker_and_keeper(world: &World) -> (Vec<Client>, Ino) {
    let clients = mounts(world, 5).await;
    let bait = make_file(&clients[1], "bait").await;
    for client in &clients[..2] {
        harm(client);
        world.bucket.outages.lock().push((Some(client.process.id), Outage::Laneless));
    }
    (clients, bait)
}

/// Nobody else has the file when its maker and its opener are both suspended. The opener's fsync succeeds
/// only if one of them has brought the file back, which they cannot once another mount has looked for it.
#[test]
fn an_fsync_of_a_file_that_another_mount_made_succeeds_only_if_the_file_survives() {
    for (maker_is_first, maker_dies, is_missed) in
        [(false, false, false), (true, false, false), (false, true, false), (false, false, true)]
    {
        let survives = !maker_dies && !is_missed;
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let (clients, bait) = maker_and_keeper(world).await;
            let [maker, opener, other, ..] = &clients[..] else { unreachable!() };
            maker.call(Call::Make(root("file"), Kind::File)).await.unwrap();
            let ino = opener.find(Call::Lookup(root("file"))).await.unwrap();
            let file = opener.open(ino, true).await.unwrap();
            let stall = async {
                sleep(Duration::from_millis(10)).await;
                [maker, opener].iter().for_each(|client| client.process.pause());
                other.call(Call::Stat(bait)).await.unwrap();
                if is_missed {
                    other.call(Call::Lookup(root("file"))).await.unwrap_err();
                }
                sleep(Duration::from_secs(3)).await;
                world.bucket.outages.lock().clear();
                if maker_is_first {
                    maker.process.resume();
                    workload::sync(maker).await.unwrap();
                }
                opener.process.resume();
                if maker_dies {
                    world.crash(maker);
                } else if !maker_is_first {
                    sleep(Duration::from_secs(20)).await;
                    maker.process.resume();
                    assert_eq!(workload::sync(maker).await.is_ok(), survives);
                }
            };
            let synced = join(opener.sync(file, 0), stall).await.0;
            assert_eq!(synced, if survives { Ok(()) } else { Err(EIO) });
            assert_eq!((opener.sync(file, 0).await, opener.has_lapsed()), (synced, !survives));
            assert_eq!(other.call(Call::Lookup(root("file"))).await.is_ok(), survives);
        });
        assert_sound(&outcome);
    }
}

/// The maker is back first, and has used its void batch's number again. Or it has been dismissed.
#[test]
fn a_mount_that_carried_a_void_batch_lapses() {
    for maker_dies in [false, true] {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let (clients, bait) = maker_and_keeper(world).await;
            let [carrier, maker, other, ..] = &clients[..] else { unreachable!() };
            // With nothing to lose, it would start afresh instead.
            carrier.open(make_file(other, "log").await, true).await.unwrap();
            // The steward's mount carries whatever is on offer, and the maker's call is never answered.
            let deaf = Cut { process: maker.process.id, kind: CutKind::Deaf };
            world.switch.cut(deaf);
            let stall = async {
                sleep(Duration::from_millis(1100)).await;
                [maker, carrier].iter().for_each(|client| client.process.pause());
                other.call(Call::Stat(bait)).await.unwrap();
                world.bucket.outages.lock().clear();
                world.switch.break_connections(maker.process.id, 1.0);
                world.switch.mend(deaf);
                if maker_dies {
                    world.crash(maker)
                } else {
                    maker.process.resume()
                }
                sleep(Duration::from_secs(5)).await;
                if !maker_dies {
                    for name in ["one", "two", "three"] {
                        make_file(maker, name).await;
                    }
                }
                other.call(Call::CollectGarbage).await.unwrap();
                carrier.process.resume();
                assert_eq!(workload::sync(carrier).await, Err(EIO));
            };
            let _ = join(maker.call(Call::SetMode(bait, 0o600)), stall).await;
        });
        assert_sound(&outcome);
        assert!(outcome.lines_of(1, "that it was carrying has been lost") > 0);
    }
}

/// The steward that knows whether the keys have been used dies, or hands over.
#[test]
fn a_lost_burst_does_not_come_back_without_an_unbroken_record_of_grants() {
    for (is_killed, used_in, refusal) in [
        (true, 0, Some("no steward can tell")),
        (false, 0, None),
        (false, 1, Some(OVERTAKEN)),
        (false, 2, Some(OVERTAKEN)),
    ] {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let [steward, victim, other] = &mounts(world, 3).await[..] else { unreachable!() };
            let bait = make_file(victim, "bait").await;
            make_file(victim, "old").await;
            world.lose_rename(victim).await;
            let meddle = async |term| {
                if term == used_in {
                    other.call(Call::Lookup(root("old"))).await.unwrap();
                }
            };
            other.call(Call::SetMode(bait, 0o600)).await.unwrap();
            meddle(1).await;
            if is_killed {
                world.crash(steward)
            } else {
                world.send_away(steward).await
            }
            other.call(Call::SetMode(bait, 0o640)).await.unwrap();
            meddle(2).await;
            world.reconnect(victim);
            assert_eq!(workload::sync(victim).await.err(), refusal.map(|_| EIO));
            world.living().iter().for_each(|node| world.kill(node));
            audit(world).await;
        });
        assert_sound(&outcome);
        assert!(refusal.is_none_or(|why| outcome.lines_of(2, why) > 0));
    }
}

/// The steward has had a second in which to store its copy.
#[test]
fn a_move_survives_though_its_maker_stalls_and_the_steward_then_dies_unheard() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let [steward, victim, other, _] = &mounts(world, 4).await[..] else { unreachable!() };
        make_file(victim, "old").await;
        victim.call(rename("old", "new")).await.unwrap();
        [steward, victim].into_iter().for_each(harm);
        victim.process.pause();
        sleep(Duration::from_millis(1500)).await;
        world.switch.cut(Cut { process: steward.process.id, kind: CutKind::Both });
        world.crash(steward);
        assert_eq!(names(other, Ino::ROOT).await, ["new"]);
        victim.process.resume();
        assert_eq!(timeout(Duration::from_secs(5), workload::sync(victim)).await, Ok(Ok(())));
    });
    assert_sound(&outcome);
}

/// A mount is cut off just after a removal, and late in that time the steward's machine vanishes.
#[test]
fn a_cut_of_twenty_seconds_fails_no_call_though_the_steward_has_vanished() {
    for cut_seconds in [3, 20] {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let [steward, victim, other, _] = &mounts(world, 4).await[..] else { unreachable!() };
            make_file(victim, "file").await;
            victim.call(Call::Unlink(root("file"))).await.unwrap();
            harm(steward);
            world.isolate(victim);
            let began = Instant::now();
            let mishaps = async {
                other.call(Call::Lookup(root("file"))).await.unwrap_err();
                sleep(Duration::from_secs(cut_seconds) - began.elapsed()).await;
                world.switch.cut(Cut { process: steward.process.id, kind: CutKind::Both });
                world.crash(steward);
                other.call(Call::Make(root("unrelated"), Kind::File)).await.unwrap();
                world.reconnect(victim);
            };
            join(workload::sync(victim), mishaps).await.0.unwrap();
            assert!(began.elapsed() < Timing::OPERATION_DEADLINE);
            sleep(Duration::from_secs(2)).await;
        });
        assert_sound(&outcome);
    }
}

#[test]
fn a_mount_that_a_firewall_rejects_for_ten_seconds_outlasts_a_collection() {
    let mut synced = Ok(());
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (steward, victim, _spare) =
            (mount(world).await, mount(world).await, mount(world).await);
        victim.call(Call::Make(root("file"), Kind::File)).await.unwrap();
        harm(&victim);
        let cut = Cut { process: victim.process.id, kind: CutKind::Refusing };
        world.switch.cut(cut);
        victim.process.pause();
        steward.call(Call::CollectGarbage).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        world.switch.mend(cut);
        victim.process.resume();
        synced = workload::sync(&victim).await;
        sleep(Duration::from_secs(2)).await;
    });
    assert_sound(&outcome);
    synced.expect("the mount lapsed");
}

/// The maker has stored its change, has changed the file again, and has been struck from the head.
#[test]
fn a_commit_is_not_refused_over_a_stored_change_whose_maker_has_left() {
    commit_after_maker_has_left(async |_, _| {});
}

#[test]
fn a_commit_is_not_refused_over_a_stored_change_whose_maker_left_under_an_earlier_steward() {
    commit_after_maker_has_left(async |world, steward| {
        world.leave(&world.node(steward.process.id).unwrap()).await;
        mount(world).await;
    });
}

#[test]
fn a_commit_is_not_refused_over_a_stored_change_whose_maker_left_before_the_steward_died() {
    commit_after_maker_has_left(async |world, steward| {
        let newcomer = mount(world).await;
        sleep(Duration::from_secs(1)).await;
        world.kill(&world.node(steward.process.id).unwrap());
        newcomer.call(Call::List(Ino::ROOT)).await.unwrap();
    });
}

/// Nobody is left who knew how far the maker's batches went.
#[test]
fn a_commit_is_not_refused_over_a_stored_change_whose_maker_left_before_all_the_others_died() {
    commit_after_maker_has_left(async |world, steward| {
        world.kill(&world.node(steward.process.id).unwrap());
    });
}

fn commit_after_maker_has_left(then: impl AsyncFn(&World, &Client)) {
    let mut committed = Ok(());
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (steward, maker, writer) = (mount(world).await, mount(world).await, mount(world).await);
        let (ino, bait) = (make_file(&steward, "file").await, make_file(&writer, "bait").await);
        let stall = async {
            chronicle::record(writer.process.id, Fact::Harmed);
            maker.call(Call::SetMode(ino, 0o600)).await.unwrap();
            writer.call(Call::Stat(ino)).await.unwrap();
            let cut = Cut { process: writer.process.id, kind: CutKind::Both };
            world.switch.cut(cut);
            world.bucket.outages.lock().push((Some(writer.process.id), Outage::Silent));
            writer.process.pause();
            steward.call(Call::SetMode(bait, 0o600)).await.unwrap();
            maker.call(Call::SetMode(ino, 0o400)).await.unwrap();
            world.leave(&world.node(maker.process.id).unwrap()).await;
            sleep(Duration::from_secs(15)).await;
            assert_eq!(world.head().await.members.len(), 2);
            then(world, &steward).await;
            world.bucket.outages.lock().clear();
            world.switch.break_connections(writer.process.id, 1.0);
            world.switch.mend(cut);
            writer.process.resume();
        };
        let edits = vec![Edit::Append(Data("entry".into()))];
        committed = writer.edit(ino, edits, stall, Finish::Close).await;
        sleep(Duration::from_secs(2)).await;
    });
    committed.expect("the commit was refused");
    assert_sound(&outcome);
}

/// The steward and another mount stall together again and again amid random work on few names, so that
/// each has built on changes of the other's that are stored nowhere.
#[test]
fn random_work_survives_two_stalls_at_once() {
    let mut resumed = 0;
    for seed in 0..150 {
        let mut plan =
            Plan { mounts: 3 + seed % 3, rejoins: true, has_bursts: seed % 5 != 0, ..Plan::calm() };
        (plan.workload.names, plan.workload.rest_max_ms) = ([2, 4, 12][seed as usize / 3 % 3], 600);
        plan.workload.activities.retain(|it| seed % 2 == 0 || *it != Activity::Locked);
        for turn in 0..3 {
            let at = Duration::from_millis(500 + turn * (2000 + seed % 100 * 17));
            let fault = [Fault::Pause, Fault::Isolate][((seed / 2 + turn) % 2) as usize];
            for (target, seconds) in [(Target::Steward, 3 + seed % 4), (Target::Member, 4)] {
                plan.strikes.push(Strike {
                    at,
                    target,
                    fault,
                    duration: Duration::from_secs(seconds),
                });
            }
        }
        let outcome = run(&plan, seed);
        assert!(outcome.violations.is_empty(), "seed {seed}: {:#?}", outcome.violations);
        resumed += outcome.mentions("resuming after");
    }
    assert!(resumed > 200, "{resumed}");
}

#[test]
fn a_lost_change_never_comes_back_over_a_conflict_whatever_becomes_of_the_stewards() {
    // On one machine a newcomer often waits, so that no conflict arises.
    let verdicts =
        Vec::from_iter(stalls_amid_changes(true, 1).chain(stalls_amid_changes(true, 64)));
    assert!(!verdicts.contains(&Some((true, false))));
    assert!(verdicts.iter().filter(|it| **it == Some((true, true))).count() > 100);
}

#[test]
fn no_change_of_steward_lapses_a_mount_whose_changes_were_kept() {
    for (seed, verdict) in stalls_amid_changes(false, 1).enumerate() {
        assert!(verdict.is_none_or(|(_, has_lapsed)| !has_lapsed), "seed {seed}");
    }
}

fn stalls_amid_changes(
    is_rough: bool,
    machines: usize,
) -> impl Iterator<Item = Option<(bool, bool)>> {
    (0..300).map(move |seed| {
        let mut verdict = None;
        let outcome = simulate(&Plan { machines, ..Plan::calm() }, seed, async |world| {
            verdict = stall_amid_changes(world, &Dice::new(seed), is_rough).await;
        });
        assert_sound(&outcome);
        verdict
    })
}

/// A mount stalls just after a rename. Others come, go, stall and die, and one may use the new name. If it
/// `is_rough`, the rename is lost, the mount wakes for moments, and the others can take what they know with them.
/// Gives whether there was a conflict, and whether the mount lapsed, unless either is left open.
async fn stall_amid_changes(world: &World, dice: &Dice, is_rough: bool) -> Option<(bool, bool)> {
    let join = async || {
        let client = mount(world).await;
        harm(&client);
        client
    };
    let mut others = Vec::new();
    for _ in 0..dice.between(1, 4) {
        others.push(join().await);
    }
    make_file(&others[0], "old").await;
    let victim = others.remove(dice.between(0, others.len() as u64 - 1) as usize);
    while !is_rough && others.len() < 3 {
        others.push(join().await);
    }
    if is_rough {
        world.lose_rename(&victim).await;
        victim.process.pause();
        sleep(Duration::from_millis(10)).await;
        if others.is_empty() {
            // A newcomer would wait for a lone mount whose machine answers.
            others.push(join().await);
        }
        world.reconnect(&victim);
    } else {
        victim.call(rename("old", "new")).await.unwrap();
        victim.process.pause();
        sleep(Duration::from_millis(1500)).await;
    }

    let (began, turn, deed) = (Instant::now(), dice.between(0, 3), dice.between(0, 3));
    let mut has_conflict = Some(false);
    for step in 0..8 {
        if began.elapsed() > Duration::from_secs(14) {
            break;
        }
        if is_rough && dice.chance(0.2) {
            victim.process.resume();
            sleep(dice.millis(0, 200)).await;
            victim.process.pause();
        }
        while others.len() < if is_rough { 1 } else { 3 } || dice.chance(0.2) {
            others.push(join().await);
        }
        let steward = world.steward().await.map(|node| node.process.id);
        let at = others.iter().position(|it| Some(it.process.id) == steward && dice.chance(0.8));
        let at = at.unwrap_or(dice.between(0, others.len() as u64 - 1) as usize);
        let actor = others[at].clone();
        let kind = dice.pick(&[CutKind::Both, CutKind::Refusing, CutKind::Partial]);
        let cut = Cut { process: actor.process.id, kind };
        let (is_cut_off, deed) =
            (is_rough && dice.chance(0.4), if step == turn { deed } else { 0 });
        let name = if deed == 0 { root(&format!("{step}")) } else { root("new") };
        let is_unmoved = deed != 0 && actor.call(Call::Lookup(root("old"))).await.is_ok();
        let calls = [Call::Make(name.clone(), Kind::File), Call::Unlink(name)];
        let act = async {
            for call in calls {
                actor.call(call).await?;
            }
            workload::sync(&actor).await
        };
        if is_cut_off {
            world.switch.cut(cut);
        }
        let patience = Duration::from_millis(if is_cut_off { 1200 } else { 5000 });
        let is_done = timeout(patience, act).await == Ok(Ok(()));
        if deed != 0 {
            has_conflict = (is_done && is_unmoved).then_some(true);
        }
        if !is_rough {
            sleep(Duration::from_millis(500)).await;
        }
        let node = world.node(actor.process.id).unwrap();
        match dice.between(0, 4) {
            0 | 1 => world.kill(&node),
            2 => actor.process.pause(),
            _ => {}
        }
        sleep(Duration::from_millis(dice.pick(&[0, 300, 2500]))).await;
        if is_cut_off {
            world.switch.mend(cut);
        }
        if node.process.is_dead() || node.process.is_paused() && dice.chance(0.5) {
            others.remove(at);
            continue;
        }
        if actor.process.is_paused() {
            actor.process.resume();
        }
        match dice.between(0, 2) {
            0 => _ = timeout(Duration::from_secs(3), actor.call(Call::CollectGarbage)).await,
            1 => {
                world.leave(&node).await;
                others.remove(at);
            }
            _ => {}
        }
    }
    victim.process.resume();
    let is_in_time = began.elapsed() < Duration::from_secs(28);
    let comeback = async {
        sleep(dice.millis(0, 4000)).await;
        world
            .living()
            .iter()
            .filter(|it| it.process.is_paused())
            .for_each(|node| node.process.resume());
    };
    let has_lapsed = futures::join!(workload::sync(&victim), comeback).0.is_err();
    sleep(Duration::from_secs(5)).await;
    has_conflict.filter(|_| is_in_time).map(|has_conflict| (has_conflict, has_lapsed))
}
