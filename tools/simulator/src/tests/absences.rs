//! What others do while a mount's changes are missing, and what becomes of those who had seen them.

use std::time::Duration;

use tarn_format::{Ino, Kind};
use tarn_fs::RenameMode;
use tokio::time::sleep;

use super::{assert_sound, make_file, mount};
use crate::client::{Client, Finish};
use crate::history::{Call, Data, Edit, Fact, Name};
use crate::machine::network::{Cut, CutKind};
use crate::machine::store::Outage;
use crate::run::simulate;
use crate::world::World;
use crate::{Activity, Fault, Plan, Strike, Target, chronicle, run, workload};

fn root(name: &str) -> Name {
    (Ino::ROOT, name.into())
}

/// The file is only opened, so no key shows that it is in use.
#[test]
fn a_name_is_not_taken_again_from_a_file_that_has_been_opened_for_writing() {
    for case in 0..8 {
        let [writes, moves_directory, steward_leaves] = [1, 2, 4].map(|bit| case & bit != 0);
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let (steward, victim, other) =
                (mount(world).await, mount(world).await, mount(world).await);
            let outer = victim.find(Call::Make(root("outer"), Kind::Directory)).await.unwrap();
            let inner = Call::Make((outer, "inner".into()), Kind::Directory);
            let name = (victim.find(inner).await.unwrap(), "file".to_owned());
            victim.call(Call::Make(name.clone(), Kind::File)).await.unwrap();
            make_file(&victim, "bait").await;
            let change = match moves_directory {
                true => Call::Rename(root("outer"), root("moved"), RenameMode::Replace),
                false => Call::Unlink(name.clone()),
            };
            victim.call(change).await.unwrap();
            chronicle::record(victim.process.id, Fact::Harmed);
            victim.process.pause();

            other.call(Call::Lookup(root("outer"))).await.unwrap();
            let ino = other.find(Call::Lookup(name)).await.unwrap();
            let _file = other.open(ino, writes).await.unwrap();
            if steward_leaves {
                world.leave(&world.node(steward.process.id).unwrap()).await;
            }
            victim.process.resume();
            assert_eq!(workload::sync(&victim).await.is_err(), writes, "case {case}");
            sleep(Duration::from_secs(2)).await;
        });
        assert_sound(&outcome);
    }
}

/// The mount that does something is the steward, and it has gone before the stalled mount is back. So has
/// its successor, in some cases, and then only a newcomer is left.
#[test]
fn what_happens_during_an_absence_is_remembered_through_changes_of_steward() {
    for case in 0..24 {
        let [is_killed, all_leave] = [1, 2].map(|bit| case & bit != 0);
        let (below, name) = [(true, "new"), (false, "lock"), (false, "unrelated")][case / 4 % 3];
        let idles = Duration::from_secs(if case < 12 { 1 } else { 12 });
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let (steward, victim, other) =
                (mount(world).await, mount(world).await, mount(world).await);
            let outer = victim.find(Call::Make(root("outer"), Kind::Directory)).await.unwrap();
            workload::sync(&victim).await.unwrap();
            let rename = Call::Rename(root("outer"), root("moved"), RenameMode::Replace);
            victim.call(rename).await.unwrap();
            victim.call(Call::Make(root("lock"), Kind::File)).await.unwrap();
            chronicle::record(victim.process.id, Fact::Harmed);
            victim.process.pause();

            steward.call(Call::Lookup(root("outer"))).await.unwrap();
            let name = (if below { outer } else { Ino::ROOT }, name.to_owned());
            steward.call(Call::Make(name.clone(), Kind::File)).await.unwrap();
            steward.call(Call::Unlink(name)).await.unwrap();
            workload::sync(&steward).await.unwrap();
            sleep(idles).await;
            let node = world.node(steward.process.id).unwrap();
            match is_killed {
                true => world.kill(&node),
                false => world.leave(&node).await,
            }
            other.call(Call::List(Ino::ROOT)).await.unwrap();
            if all_leave {
                mount(world).await;
                world.leave(&world.node(other.process.id).unwrap()).await;
            }
            victim.process.resume();
            assert_eq!(workload::sync(&victim).await.is_ok(), case / 4 % 3 == 2, "case {case}");
            sleep(Duration::from_secs(2)).await;
        });
        assert_sound(&outcome);
    }
}

/// Nobody is left but the head to say what the visitor did.
#[test]
fn a_mount_that_comes_and_goes_during_a_stall_leaves_word_of_what_it_did() {
    for (case, name) in ["unrelated", "lock", "below"].into_iter().enumerate() {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let victim = mount(world).await;
            let outer = victim.find(Call::Make(root("outer"), Kind::Directory)).await.unwrap();
            workload::sync(&victim).await.unwrap();
            let rename = Call::Rename(root("outer"), root("moved"), RenameMode::Replace);
            victim.call(rename).await.unwrap();
            victim.call(Call::Make(root("lock"), Kind::File)).await.unwrap();
            chronicle::record(victim.process.id, Fact::Harmed);
            victim.process.pause();

            let visitor = mount(world).await;
            let name = (if name == "below" { outer } else { Ino::ROOT }, name.to_owned());
            visitor.call(Call::Make(name.clone(), Kind::File)).await.unwrap();
            visitor.call(Call::Unlink(name)).await.unwrap();
            world.leave(&world.node(visitor.process.id).unwrap()).await;
            world.leave(&world.node(mount(world).await.process.id).unwrap()).await;
            victim.process.resume();
            assert_eq!(workload::sync(&victim).await.is_ok(), case == 0, "case {case}");
            sleep(Duration::from_secs(2)).await;
            assert!(world.head().await.testimony.is_empty());
        });
        assert_sound(&outcome);
    }
}

#[test]
fn a_move_is_not_made_again_over_writes_that_no_witness_has_heard_of() {
    assert!(!moves_after_unheard_write(true, false) && !moves_after_unheard_write(true, true));
    assert!(moves_after_unheard_write(false, true));
}

#[test]
#[should_panic(expected = "the mount lapsed")]
fn a_move_is_made_again_though_a_steward_that_wrote_elsewhere_has_died_unheard() {
    assert!(moves_after_unheard_write(false, false), "the mount lapsed");
}

/// The steward writes when nobody hears it any more, so only it can tell whether that `is_below` the
/// directory which a stalled mount has moved, and only if it `returns`. Gives whether the move is saved.
fn moves_after_unheard_write(is_below: bool, returns: bool) -> bool {
    let mut has_synced = false;
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (steward, victim, other) = (mount(world).await, mount(world).await, mount(world).await);
        let _spare = mount(world).await;
        let outer = victim.find(Call::Make(root("outer"), Kind::Directory)).await.unwrap();
        workload::sync(&victim).await.unwrap();
        let rename = Call::Rename(root("outer"), root("moved"), RenameMode::Replace);
        victim.call(rename).await.unwrap();
        chronicle::record(victim.process.id, Fact::Harmed);
        victim.process.pause();

        steward.call(Call::Lookup(root("outer"))).await.unwrap();
        let own = steward.find(Call::Make(root("own"), Kind::Directory)).await.unwrap();
        let name = (if is_below { outer } else { own }, "file".to_owned());
        steward.call(Call::Lookup(name.clone())).await.unwrap_err();
        workload::sync(&steward).await.unwrap();
        chronicle::record(steward.process.id, Fact::Harmed);
        let cut = Cut { process: steward.process.id, kind: CutKind::Both };
        world.switch.cut(cut);
        steward.call(Call::Make(name, Kind::File)).await.unwrap();
        sleep(Duration::from_millis(900)).await;
        steward.process.pause();
        other.call(Call::List(Ino::ROOT)).await.unwrap();
        victim.process.resume();
        let comeback = async {
            sleep(Duration::from_secs(5)).await;
            world.switch.mend(cut);
            match returns {
                true => steward.process.resume(),
                false => world.kill(&world.node(steward.process.id).unwrap()),
            }
        };
        has_synced = futures::join!(workload::sync(&victim), comeback).0.is_ok();
        sleep(Duration::from_secs(2)).await;
    });
    assert_sound(&outcome);
    has_synced
}

/// Everybody else has left, so the blocks that the redo needs are only in the store.
#[test]
fn a_redo_outlasts_an_outage_of_the_store() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (other, victim) = (mount(world).await, mount(world).await);
        let ino = make_file(&victim, "file").await;
        victim.call(Call::SetMode(ino, 0o600)).await.unwrap();
        chronicle::record(victim.process.id, Fact::Harmed);
        victim.process.pause();
        other.call(Call::Stat(ino)).await.unwrap();
        make_file(&other, "unrelated").await;
        world.leave(&world.node(other.process.id).unwrap()).await;
        victim.process.resume();
        chronicle::next_mention("resuming after the batches").await;
        world.outage((None, Outage::Failing), Duration::from_secs(60)).await;
        workload::sync(&victim).await.unwrap();
    });
    assert_sound(&outcome);
    assert_eq!(outcome.mentions("has made again all"), 1);
}

/// The first suspension loses nothing. In the second, no mount is left to say which names were removed.
#[test]
fn a_redo_does_not_compare_a_directory_with_what_it_was_at_an_earlier_suspension() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (other, victim) = (mount(world).await, mount(world).await);
        let directory = victim.find(Call::Make(root("own"), Kind::Directory)).await.unwrap();
        let make = |name: &str| Call::Make((directory, name.into()), Kind::File);
        workload::sync(&victim).await.unwrap();
        chronicle::record(victim.process.id, Fact::Harmed);
        world.bucket.outages.lock().push((Some(victim.process.id), Outage::Unanswered));
        victim.call(make("stored")).await.unwrap();
        sleep(Duration::from_millis(900)).await;
        victim.process.pause();
        other.call(Call::List(directory)).await.unwrap();
        world.bucket.outages.lock().clear();
        victim.process.resume();
        workload::sync(&victim).await.unwrap();
        other.call(make("between")).await.unwrap();
        workload::sync(&other).await.unwrap();
        sleep(Duration::from_secs(2)).await;

        victim.call(make("lost")).await.unwrap();
        victim.process.pause();
        other.call(Call::List(directory)).await.unwrap();
        make_file(&other, "unrelated").await;
        sleep(Duration::from_secs(12)).await;
        world.kill(&world.node(other.process.id).unwrap());
        victim.process.resume();
        workload::sync(&victim).await.unwrap();
    });
    assert_sound(&outcome);
    assert_eq!(outcome.mentions("resuming after the batches"), 2);
    assert_eq!(outcome.mentions("has made again all"), 1);
}

/// A compaction removes the list of locks that the stalled mount had found, and the next holder leaves
/// one just like it. The steward that knew better has gone.
#[test]
fn an_unsaved_lock_is_not_taken_again_over_a_list_that_has_started_afresh() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (steward, victim, other) = (mount(world).await, mount(world).await, mount(world).await);
        let ino = make_file(&other, "file").await;
        let use_lock = async || {
            other.call(Call::Lock(ino, 2)).await.unwrap();
            other.call(Call::Unlock(ino, 2)).await.unwrap();
            workload::sync(&other).await.unwrap();
        };
        use_lock().await;
        chronicle::record(victim.process.id, Fact::Harmed);
        world.bucket.outages.lock().push((Some(victim.process.id), Outage::Laneless));
        victim.call(Call::Lock(ino, 1)).await.unwrap();
        let collection = other.call(Call::CollectGarbage);
        let stall = async {
            sleep(Duration::from_millis(500)).await;
            victim.process.pause();
        };
        futures::join!(collection, stall).0.unwrap();
        use_lock().await;
        world.leave(&world.node(steward.process.id).unwrap()).await;
        world.bucket.outages.lock().clear();
        victim.process.resume();
        workload::sync(&victim).await.unwrap_err();
        sleep(Duration::from_secs(2)).await;
    });
    assert_sound(&outcome);
}

/// The lost change came with a lease on another file, so no program here has seen it.
#[test]
fn a_commit_is_not_refused_over_a_lost_change_that_no_program_was_shown() {
    let mut committed = Ok(());
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let mut clients = Vec::new();
        for _ in 0..5 {
            clients.push(mount(world).await);
        }
        let [maker, writer, other, ..] = &clients[..] else { unreachable!() };
        let (ino, bait) = (make_file(other, "file").await, make_file(writer, "bait").await);
        let stall = async {
            for client in [maker, writer] {
                chronicle::record(client.process.id, Fact::Harmed);
                world.bucket.outages.lock().push((Some(client.process.id), Outage::Laneless));
            }
            maker.call(Call::SetMode(ino, 0o600)).await.unwrap();
            maker.call(Call::Make(root("unrelated"), Kind::File)).await.unwrap();
            writer.call(Call::Lookup(root("unrelated"))).await.unwrap();
            [maker, writer].iter().for_each(|client| client.process.pause());
            other.call(Call::Stat(bait)).await.unwrap();
            sleep(Duration::from_secs(3)).await;
            world.kill(&world.node(maker.process.id).unwrap());
            world.bucket.outages.lock().clear();
            writer.process.resume();
        };
        let edits = vec![Edit::Append(Data("entry".into()))];
        committed = writer.edit(ino, edits, stall, Finish::Close).await;
        sleep(Duration::from_secs(2)).await;
    });
    assert_sound(&outcome);
    committed.expect("the commit was refused");
}

/// The maker has stored its change, has changed the file again, and has been struck from the head.
#[test]
fn a_commit_is_not_refused_over_a_stored_change_whose_maker_has_left() {
    commit_after_maker_has_left(async |_, _| {});
}

/// The steward that dismissed the maker leaves its list in the head.
#[test]
fn a_commit_is_not_refused_over_a_stored_change_whose_maker_left_under_an_earlier_steward() {
    commit_after_maker_has_left(async |world, steward| {
        world.leave(&world.node(steward.process.id).unwrap()).await;
        mount(world).await;
    });
}

#[test]
fn a_witness_tells_the_next_steward_of_a_maker_that_has_left() {
    commit_after_maker_has_left(async |world, steward| {
        let witness = mount(world).await;
        sleep(Duration::from_secs(1)).await;
        world.kill(&world.node(steward.process.id).unwrap());
        witness.call(Call::List(Ino::ROOT)).await.unwrap();
    });
}

/// Nobody is left who knew how far the maker's batches went.
#[test]
#[should_panic(expected = "the commit was refused")]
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
            maker.call(Call::SetMode(ino, 0o640)).await.unwrap();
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
    let mut redone = 0;
    for seed in 0..150 {
        let mut plan = Plan { mounts: 3 + seed % 3, rejoins: true, ..Plan::calm() };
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
        redone += outcome.mentions("has made again all");
    }
    assert!(redone > 20, "{redone}");
}
