//! What is known of an absence, as it passes from one steward to the next.

use std::time::Duration;

use tarn_format::{Ino, Kind};
use tarn_fs::{Errno, RenameMode, Timing};
use tokio::time::{Instant, sleep, timeout};

use super::{assert_sound, make_file, mount};
use crate::client::Client;
use crate::dice::Dice;
use crate::history::{Call, Fact, Name};
use crate::machine::network::{Cut, CutKind};
use crate::machine::store::Outage;
use crate::run::simulate;
use crate::world::World;
use crate::{Plan, chronicle, workload};

fn root(name: &str) -> Name {
    (Ino::ROOT, name.into())
}

fn harm(client: &Client) {
    chronicle::record(client.process.id, Fact::Harmed);
}

/// Has `victim` make a directory with a file in it, move that, and stall. Gives the directory.
async fn stall_after_move(victim: &Client) -> Ino {
    let outer = victim.find(Call::Make(root("outer"), Kind::Directory)).await.unwrap();
    victim.call(Call::Make((outer, "old".into()), Kind::File)).await.unwrap();
    workload::sync(victim).await.unwrap();
    victim.call(Call::Rename(root("outer"), root("moved"), RenameMode::Replace)).await.unwrap();
    harm(victim);
    victim.process.pause();
    outer
}

/// The second steward strikes the dead one from the head, and leaves. The third has never heard of it.
#[test]
fn a_writer_stays_unheard_after_it_has_left_the_head() {
    for has_successor in [false, true] {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let (steward, victim, other) =
                (mount(world).await, mount(world).await, mount(world).await);
            let outer = stall_after_move(&victim).await;
            steward.call(Call::Lookup(root("outer"))).await.unwrap();
            let name = (outer, "new".to_owned());
            steward.call(Call::Lookup(name.clone())).await.unwrap_err();
            make_file(&steward, "unrelated").await;
            sleep(Duration::from_secs(1)).await;
            harm(&steward);
            world.switch.cut(Cut { process: steward.process.id, kind: CutKind::Refusing });
            steward.call(Call::Make(name.clone(), Kind::File)).await.unwrap();
            sleep(Duration::from_millis(900)).await;
            world.kill(&world.node(steward.process.id).unwrap());
            other.call(Call::Lookup(name)).await.unwrap();
            other.call(Call::CollectGarbage).await.unwrap();
            sleep(Duration::from_secs(3)).await;
            if has_successor {
                mount(world).await;
            }
            world.leave(&world.node(other.process.id).unwrap()).await;
            victim.process.resume();
            workload::sync(&victim).await.unwrap_err();
            sleep(Duration::from_secs(2)).await;
        });
        assert_sound(&outcome);
    }
}

/// An open stores nothing, so no lane shows that the steward has more to tell.
#[test]
fn a_move_waits_for_a_stalled_steward_that_may_have_opened_a_file_below_it() {
    for writes in [true, false] {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let (steward, victim, other) =
                (mount(world).await, mount(world).await, mount(world).await);
            let _spare = mount(world).await;
            let outer = stall_after_move(&victim).await;
            steward.call(Call::Lookup(root("outer"))).await.unwrap();
            let ino = steward.find(Call::Lookup((outer, "old".into()))).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            harm(&steward);
            let cut = Cut { process: steward.process.id, kind: CutKind::Both };
            world.switch.cut(cut);
            let _file = steward.open(ino, writes).await.unwrap();
            steward.process.pause();
            other.call(Call::List(Ino::ROOT)).await.unwrap();
            sleep(Duration::from_secs(3)).await;
            victim.process.resume();
            let comeback = async {
                sleep(Duration::from_secs(5)).await;
                world.switch.mend(cut);
                steward.process.resume();
            };
            assert_eq!(futures::join!(workload::sync(&victim), comeback).0.is_err(), writes);
            sleep(Duration::from_secs(2)).await;
        });
        assert_sound(&outcome);
    }
}

/// A steward hears of its own opens at once, so the removal must wait for it to tell its successor.
#[test]
fn a_removal_spares_a_file_that_a_mount_opened_for_writing_as_it_was_cut_off() {
    assert!(!removes_file_that_steward_opened(CutKind::Both), "the file was removed");
}

/// A steward whose port refuses connections is taken for dead, but its lane shows that it had more to tell.
#[test]
fn a_removal_spares_a_file_that_a_steward_opened_as_a_firewall_began_to_reject_it() {
    assert!(!removes_file_that_steward_opened(CutKind::Refusing), "the file was removed");
}

fn removes_file_that_steward_opened(kind: CutKind) -> bool {
    let mut synced = Ok(());
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (steward, victim, other) = (mount(world).await, mount(world).await, mount(world).await);
        let ino = make_file(&victim, "file").await;
        victim.call(Call::Unlink(root("file"))).await.unwrap();
        [&steward, &victim].into_iter().for_each(harm);
        victim.process.pause();
        steward.call(Call::Lookup(root("file"))).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let cut = Cut { process: steward.process.id, kind };
        world.switch.cut(cut);
        let _file = steward.open(ino, true).await.unwrap();
        steward.process.pause();
        other.call(Call::List(Ino::ROOT)).await.unwrap();
        victim.process.resume();
        let comeback = async {
            sleep(Duration::from_secs(5)).await;
            world.switch.mend(cut);
            steward.process.resume();
        };
        synced = futures::join!(workload::sync(&victim), comeback).0;
        sleep(Duration::from_secs(2)).await;
    });
    assert_sound(&outcome);
    synced.is_ok()
}

/// The firewall comes before the open or just after it, and in some runs the successor leaves too.
#[test]
fn a_rejected_stewards_open_is_known_to_every_later_steward() {
    for seed in 0..180 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let (steward, victim) = (mount(world).await, mount(world).await);
            let mut others = Vec::new();
            for _ in 0..seed % 4 {
                others.push(mount(world).await);
            }
            let ino = make_file(&victim, "file").await;
            victim.call(Call::Unlink(root("file"))).await.unwrap();
            [&steward, &victim].into_iter().chain(&others).for_each(harm);
            victim.process.pause();
            steward.call(Call::Lookup(root("file"))).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            let cut = Cut { process: steward.process.id, kind: CutKind::Refusing };
            let firewall = async {
                sleep(Duration::from_millis(seed / 4 % 5 * 15)).await;
                world.switch.cut(cut);
            };
            let _file = futures::join!(firewall, steward.open(ino, true)).1.unwrap();
            // Given time, it suspends its only peer and checkpoints the marker.
            sleep(Duration::from_secs([0, 1, 12][seed as usize / 20 % 3])).await;
            steward.process.pause();
            for other in &others {
                other.call(Call::List(Ino::ROOT)).await.unwrap();
            }
            for other in others.iter().take(seed as usize / 60) {
                world.leave(&world.node(other.process.id).unwrap()).await;
            }
            victim.process.resume();
            let comeback = async {
                sleep(Duration::from_secs(10)).await;
                world.switch.mend(cut);
                steward.process.resume();
            };
            let synced = futures::join!(workload::sync(&victim), comeback).0;
            assert!(synced.is_err(), "seed {seed}: the file was removed");
            sleep(Duration::from_secs(2)).await;
        });
        assert_sound(&outcome);
    }
}

/// The steward dies at any moment from the start of the open until the others have been told of it. In some
/// runs the opener first joins a second steward, which dies in the same way.
#[test]
fn a_removal_spares_a_file_that_a_rejected_mount_opened_as_the_steward_crashed() {
    for seed in 0..240 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let mut clients = Vec::new();
            for _ in 0..7 {
                clients.push(mount(world).await);
            }
            clients.iter().for_each(harm);
            let [_, victim, opener, ..] = &clients[..] else { unreachable!() };
            let ino = make_file(victim, "file").await;
            victim.call(Call::Unlink(root("file"))).await.unwrap();
            victim.process.pause();
            opener.call(Call::Lookup(root("file"))).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            // The steward has just sent news, and so holds back the next.
            make_file(&clients[3], "news").await;
            sleep(Duration::from_millis(20)).await;
            let cut = Cut { process: opener.process.id, kind: CutKind::Refusing };
            let mishap = async || {
                let steward = world.steward().await.unwrap();
                world.switch.cut(cut);
                if steward.process.id != opener.process.id {
                    world.kill(&steward);
                }
                opener.process.pause();
                sleep(Duration::from_millis(100)).await;
                let mut others = clients[3..].iter().filter(|it| !it.process.is_dead());
                others.next().unwrap().call(Call::List(Ino::ROOT)).await.unwrap();
            };
            let mend = || (world.switch.mend(cut), opener.process.resume());
            let mut open = std::pin::pin!(opener.open(ino, true));
            let mut opened =
                timeout(Duration::from_millis(1 + seed % 40 * 5), &mut open).await.ok();
            if opened.is_none() && seed >= 120 {
                let lanes = (Some(opener.process.id), Outage::Laneless);
                world.bucket.outages.lock().push(lanes);
                mishap().await;
                world.bucket.outages.lock().clear();
                mend();
                opened = Some((&mut open).await);
            }
            mishap().await;
            victim.process.resume();
            let comeback = async {
                sleep(Duration::from_secs(5)).await;
                mend();
                match opened {
                    Some(opened) => opened,
                    None => open.await,
                }
            };
            let (synced, opened) = futures::join!(workload::sync(victim), comeback);
            assert!(synced.is_err() || opened.is_err(), "seed {seed}: the open file was removed");
            sleep(Duration::from_secs(2)).await;
        });
        assert_sound(&outcome);
    }
}

/// The other mounts have heard of all its opens, so its closed port is believed, whatever else it has stored.
#[test]
fn a_removal_does_not_wait_for_a_crashed_steward_whose_opens_are_known() {
    for seed in 0..40 {
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            let (steward, victim, other) =
                (mount(world).await, mount(world).await, mount(world).await);
            let unrelated = make_file(&other, "unrelated").await;
            make_file(&victim, "file").await;
            victim.call(Call::Unlink(root("file"))).await.unwrap();
            [&steward, &victim].into_iter().for_each(harm);
            victim.process.pause();
            steward.call(Call::Lookup(root("file"))).await.unwrap();
            let _file = steward.open(unrelated, true).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            make_file(&steward, "last").await;
            world.kill(&world.node(steward.process.id).unwrap());
            other.call(Call::List(Ino::ROOT)).await.unwrap();
            victim.process.resume();
            let synced = timeout(Duration::from_secs(5), workload::sync(&victim)).await;
            assert_eq!(synced, Ok(Ok(())), "seed {seed}");
            sleep(Duration::from_secs(2)).await;
        });
        assert_sound(&outcome);
    }
}

/// A mount is cut off with an unsaved removal, and late in that time the steward's machine vanishes.
/// Gives the outcome of an fsync that began with the cut, how long that took, and the outcome of the next.
fn syncs_beside_vanished_steward(cut_seconds: u64) -> (bool, Duration, bool) {
    let mut found = Default::default();
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (steward, victim, other) = (mount(world).await, mount(world).await, mount(world).await);
        let _spare = mount(world).await;
        make_file(&victim, "file").await;
        victim.call(Call::Unlink(root("file"))).await.unwrap();
        [&steward, &victim].into_iter().for_each(harm);
        let cut = Cut { process: victim.process.id, kind: CutKind::Both };
        world.switch.cut(cut);
        world.bucket.outages.lock().push((Some(victim.process.id), Outage::Silent));
        let began = Instant::now();
        let sync = async { (workload::sync(&victim).await.is_ok(), began.elapsed()) };
        let mishaps = async {
            other.call(Call::Lookup(root("file"))).await.unwrap();
            sleep(Duration::from_secs(cut_seconds) - began.elapsed()).await;
            world.switch.cut(Cut { process: steward.process.id, kind: CutKind::Both });
            world.kill(&world.node(steward.process.id).unwrap());
            other.call(Call::Make(root("unrelated"), Kind::File)).await.unwrap();
            world.bucket.outages.lock().clear();
            world.switch.mend(cut);
        };
        let (first, took) = futures::join!(sync, mishaps).0;
        found = (first, took, workload::sync(&victim).await.is_ok());
        other.call(Call::Lookup(root("file"))).await.unwrap_err();
    });
    assert_sound(&outcome);
    found
}

/// The redo's wait counts towards the call's deadline, and loses nothing if that passes.
#[test]
fn a_removal_outwaits_a_steward_that_never_comes_back_and_no_call_outwaits_its_deadline() {
    for cut_seconds in [3, 20] {
        let (first, took, second) = syncs_beside_vanished_steward(cut_seconds);
        assert!(took <= Timing::OPERATION_DEADLINE + Duration::from_secs(1), "{took:?}");
        assert!((first || cut_seconds == 20) && second);
    }
}

/// Nobody can tell whether the vanished steward had the file open.
#[test]
#[should_panic(expected = "the fsync failed")]
fn a_cut_of_twenty_seconds_fails_no_call_though_the_steward_has_vanished() {
    assert!(syncs_beside_vanished_steward(20).0, "the fsync failed");
}

/// Its port is all that the steward has to go by.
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

/// Word of the open is lost on its way, so the open must not succeed if the file is removed after all.
#[test]
fn an_open_for_writing_that_the_steward_never_heard_of_does_not_outlive_a_late_removal() {
    for is_remover_first in [true, false] {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let (steward, victim, opener) =
                (mount(world).await, mount(world).await, mount(world).await);
            let _spare = mount(world).await;
            let ino = make_file(&victim, "file").await;
            victim.call(Call::Unlink(root("file"))).await.unwrap();
            [&opener, &victim].into_iter().for_each(harm);
            victim.process.pause();
            opener.call(Call::Lookup(root("file"))).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            let cut = Cut { process: opener.process.id, kind: CutKind::Both };
            world.switch.cut(cut);
            let comebacks = async {
                sleep(Duration::from_secs(3)).await;
                if !is_remover_first {
                    world.switch.mend(cut);
                    sleep(Duration::from_secs(5)).await;
                }
                victim.process.resume();
                let synced = workload::sync(&victim).await;
                if is_remover_first {
                    world.switch.mend(cut);
                }
                synced
            };
            let (opened, synced) = futures::join!(opener.open(ino, true), comebacks);
            assert_eq!(opened.err(), is_remover_first.then_some(Errno(libc::ESTALE)));
            assert_eq!(synced.is_ok(), is_remover_first);
            assert_eq!(steward.call(Call::Lookup(root("file"))).await.is_err(), is_remover_first);
            sleep(Duration::from_secs(2)).await;
        });
        assert_sound(&outcome);
    }
}

/// The maker is back, but its own redo waits for the holder. That is no sign of a conflict.
#[test]
fn a_change_outwaits_a_maker_that_is_waiting_for_a_third_mount() {
    outwait_waiting_maker(0);
}

/// With some seeds the third mount is the next steward, so that its death is a second change of steward.
#[test]
fn a_change_outwaits_a_waiting_maker_whichever_mount_takes_over() {
    (0..150).for_each(outwait_waiting_maker);
}

fn outwait_waiting_maker(seed: u64) {
    let outcome = simulate(&Plan::calm(), seed, async |world| {
        let mut clients = Vec::new();
        for _ in 0..7 {
            clients.push(mount(world).await);
        }
        let [maker, builder, holder, other, ..] = &clients[..] else { unreachable!() };
        let lock = make_file(maker, "lock").await;
        let baits = [make_file(builder, "one").await, make_file(holder, "two").await];
        [maker, builder, holder].into_iter().for_each(harm);
        for client in [maker, builder] {
            world.bucket.outages.lock().push((Some(client.process.id), Outage::Laneless));
        }
        maker.call(Call::Unlink(root("lock"))).await.unwrap();
        maker.call(Call::Make(root("file"), Kind::File)).await.unwrap();
        builder.call(Call::Rename(root("file"), root("built"), RenameMode::Replace)).await.unwrap();
        [maker, builder].iter().for_each(|client| client.process.pause());
        other.call(Call::SetMode(baits[0], 0o600)).await.unwrap();
        holder.call(Call::Lookup(root("lock"))).await.unwrap();
        holder.call(Call::Lock(lock, 2)).await.unwrap();
        workload::sync(holder).await.unwrap();
        world.kill(&world.node(holder.process.id).unwrap());
        other.call(Call::SetMode(baits[1], 0o600)).await.unwrap();
        world.bucket.outages.lock().clear();
        [maker, builder].iter().for_each(|client| client.process.resume());
        assert_eq!(
            futures::join!(workload::sync(maker), workload::sync(builder)),
            (Ok(()), Ok(())),
            "a mount lapsed"
        );
        other.call(Call::Lookup(root("built"))).await.unwrap();
        sleep(Duration::from_secs(2)).await;
    });
    assert_sound(&outcome);
}

/// The holder keeps its lock if it comes back, and then the file must still be at its path.
#[test]
fn a_removal_waits_for_a_stalled_mount_that_has_locked_the_file() {
    for returns in [true, false] {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let (steward, victim, holder) =
                (mount(world).await, mount(world).await, mount(world).await);
            let (ino, bait) = (make_file(&victim, "lock").await, make_file(&holder, "bait").await);
            victim.call(Call::Unlink(root("lock"))).await.unwrap();
            [&victim, &holder].into_iter().for_each(harm);
            victim.process.pause();
            holder.call(Call::Lookup(root("lock"))).await.unwrap();
            holder.call(Call::Lock(ino, 2)).await.unwrap();
            workload::sync(&holder).await.unwrap();
            holder.process.pause();
            steward.call(Call::SetMode(bait, 0o600)).await.unwrap();
            victim.process.resume();
            let comeback = async {
                sleep(Duration::from_secs(5)).await;
                match returns {
                    true => holder.process.resume(),
                    false => world.kill(&world.node(holder.process.id).unwrap()),
                }
            };
            assert_eq!(futures::join!(workload::sync(&victim), comeback).0.is_err(), returns);
            sleep(Duration::from_secs(2)).await;
        });
        assert_sound(&outcome);
    }
}

/// Unmounting gives up on nothing while the redo waits.
#[test]
fn an_unmount_keeps_the_changes_that_wait_for_a_dead_holder() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (steward, victim, holder) =
            (mount(world).await, mount(world).await, mount(world).await);
        let (ino, bait) = (make_file(&victim, "lock").await, make_file(&holder, "bait").await);
        victim.call(Call::Unlink(root("lock"))).await.unwrap();
        victim.call(Call::Make(root("work"), Kind::File)).await.unwrap();
        [&victim, &holder].into_iter().for_each(harm);
        victim.process.pause();
        holder.call(Call::Lookup(root("lock"))).await.unwrap();
        holder.call(Call::Lock(ino, 2)).await.unwrap();
        workload::sync(&holder).await.unwrap();
        world.kill(&world.node(holder.process.id).unwrap());
        steward.call(Call::SetMode(bait, 0o600)).await.unwrap();
        victim.process.resume();
        sleep(Duration::from_secs(1)).await;
        world.leave(&world.node(victim.process.id).unwrap()).await;
        steward.call(Call::Lookup(root("work"))).await.unwrap();
    });
    assert_sound(&outcome);
}

/// The stalled mount's first lock clears the list of old traces, and that is lost along with the rest.
#[test]
fn a_lock_from_an_earlier_absence_is_no_conflict() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (other, victim) = (mount(world).await, mount(world).await);
        let (ino, bait) = (make_file(&other, "file").await, make_file(&victim, "bait").await);
        harm(&victim);
        victim.process.pause();
        other.call(Call::SetMode(bait, 0o600)).await.unwrap();
        other.call(Call::Lock(ino, 2)).await.unwrap();
        other.call(Call::Unlock(ino, 2)).await.unwrap();
        workload::sync(&other).await.unwrap();
        victim.process.resume();
        workload::sync(&victim).await.unwrap();
        sleep(Duration::from_secs(2)).await;

        for call in [Call::Lock(ino, 1), Call::Unlock(ino, 1), Call::Lock(ino, 1)] {
            victim.call(call).await.unwrap();
        }
        victim.process.pause();
        other.call(Call::Stat(ino)).await.unwrap();
        other.call(Call::CollectGarbage).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        victim.process.resume();
        workload::sync(&victim).await.unwrap();
    });
    assert_sound(&outcome);
    assert_eq!(outcome.mentions("resuming after the batches"), 2);
}

/// The steward gives the stalled mount up, and dies before the head says so. Its successor takes it back.
#[test]
fn a_passing_lock_is_a_conflict_though_the_mount_had_been_given_up() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (steward, victim) = (mount(world).await, mount(world).await);
        let ino = make_file(&steward, "file").await;
        victim.call(Call::Lock(ino, 1)).await.unwrap();
        [&steward, &victim].into_iter().for_each(harm);
        let cut = Cut { process: victim.process.id, kind: CutKind::Both };
        world.switch.cut(cut);
        world.bucket.outages.lock().push((Some(victim.process.id), Outage::Silent));
        chronicle::next_mention("has not come back").await;
        steward.call(Call::Lock(ino, 2)).await.unwrap();
        steward.call(Call::Unlock(ino, 2)).await.unwrap();
        workload::sync(&steward).await.unwrap();
        world.kill(&world.node(steward.process.id).unwrap());
        world.switch.mend(cut);
        world.bucket.outages.lock().clear();
        workload::sync(&victim).await.unwrap_err();
        sleep(Duration::from_secs(2)).await;
    });
    assert_sound(&outcome);
}

#[test]
fn a_conflict_is_never_forgotten_whatever_becomes_of_the_stewards() {
    let verdicts = stalls_amid_changes(true);
    assert!(verdicts.filter(|it| *it == Some((true, true))).count() > 100);
}

#[test]
fn no_change_of_steward_lapses_a_mount_while_witnesses_are_left() {
    for (seed, verdict) in stalls_amid_changes(false).enumerate() {
        assert_ne!(verdict, Some((false, true)), "seed {seed}");
    }
}

fn stalls_amid_changes(is_rough: bool) -> impl Iterator<Item = Option<(bool, bool)>> {
    (0..300).map(move |seed| {
        let mut verdict = None;
        let outcome = simulate(&Plan::calm(), seed, async |world| {
            verdict = stall_amid_changes(world, &Dice::new(seed), is_rough).await;
        });
        assert_sound(&outcome);
        assert_ne!(verdict, Some((true, false)), "seed {seed}");
        verdict
    })
}

/// A mount stalls with an unsaved move, create and lock, and wakes for moments. Others come, go, stall and
/// die, and one may do something that conflicts. If it `is_rough`, they can take what they know with them.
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
    let file = make_file(&others[0], "file").await;
    let victim = others.remove(dice.between(0, others.len() as u64 - 1) as usize);
    let outer = victim.find(Call::Make(root("outer"), Kind::Directory)).await.unwrap();
    workload::sync(&victim).await.unwrap();
    victim.call(Call::Rename(root("outer"), root("moved"), RenameMode::Replace)).await.unwrap();
    victim.call(Call::Make(root("lock"), Kind::File)).await.unwrap();
    victim.call(Call::Lock(file, 1)).await.unwrap();
    victim.process.pause();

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
        let name = [root(&format!("{step}")), root("lock"), (outer, "new".into())];
        let name = name[deed as usize % 3].clone();
        let is_unmoved = actor.call(Call::Lookup(root("outer"))).await.is_ok();
        let _ = actor.call(Call::Lookup(name.clone())).await;
        let calls = match deed {
            3 => [Call::Lock(file, 2), Call::Unlock(file, 2)],
            _ => [Call::Make(name.clone(), Kind::File), Call::Unlink(name)],
        };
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
