//! The others go on with a stalled mount's changes, and a lost burst comes back unless its keys were used.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use tarn_format::{Ino, Kind};
use tarn_fs::{Errno, Error, RenameMode};
use tokio::time::{Instant, sleep};

use super::{assert_sound, harm, make_file, mount, mounts, root};
use crate::client::{Client, Finish};
use crate::history::{Answer, Call, Data, Edit};
use crate::machine::network::{Cut, CutKind};
use crate::machine::store::Outage;
use crate::run::{OVERTAKEN, audit, simulate};
use crate::world::World;
use crate::{Fault, Plan, workload};

const EIO: Error = Errno(libc::EIO);

pub(super) fn rename(from: &str, to: &str) -> Call {
    Call::Rename(root(from), root(to), RenameMode::Replace)
}

pub(super) async fn names(client: &Client, directory: Ino) -> Vec<String> {
    match client.call(Call::List(directory)).await.unwrap() {
        Answer::Names(names) => names.into_iter().map(|(name, _)| name).collect(),
        other => unreachable!("{other:?} is no listing"),
    }
}

impl World {
    /// Cuts `client` off from its peers and the store.
    pub(super) fn isolate(&self, client: &Client) {
        harm(client);
        self.switch.cut(Cut { process: client.process.id, kind: CutKind::Both });
        self.bucket.outages.lock().push((Some(client.process.id), Outage::Silent));
    }

    /// Whatever it had sent meanwhile is lost.
    pub(super) fn reconnect(&self, client: &Client) {
        let process = client.process.id;
        self.switch.break_connections(process, 1.0);
        self.switch.mend(Cut { process, kind: CutKind::Both });
        self.bucket.outages.lock().retain(|(victim, _)| *victim != Some(process));
    }

    /// Has `victim` rename `old` to `new` at the end of a burst, just after it has been isolated.
    pub(super) async fn lose_rename(&self, victim: &Client) {
        let mut victim = victim.clone();
        victim.has_bursts = true;
        for _ in 0..6 {
            victim.call(rename("old", "new")).await.unwrap();
            victim.call(rename("new", "old")).await.unwrap();
        }
        self.isolate(&victim);
        victim.call(rename("old", "new")).await.unwrap();
    }

    pub(super) async fn send_away(&self, client: &Client) {
        self.leave(&self.node(client.process.id).unwrap()).await;
    }

    pub(super) fn crash(&self, client: &Client) {
        self.kill(&self.node(client.process.id).unwrap());
    }
}

/// One of each kind, which leave `moved` with `new` in it. Returns that directory.
async fn make_changes(victim: &Client) -> Ino {
    let outer = victim.find(Call::Make(root("outer"), Kind::Directory)).await.unwrap();
    let ino = make_file(victim, "file").await;
    make_file(victim, "doomed").await;
    victim.call(Call::Unlink(root("doomed"))).await.unwrap();
    victim.call(Call::SetMode(ino, 0o600)).await.unwrap();
    victim.call(Call::Link(ino, (outer, "new".into()))).await.unwrap();
    victim.call(Call::Unlink(root("file"))).await.unwrap();
    victim.call(rename("outer", "moved")).await.unwrap();
    outer
}

/// Looks at all of [`make_changes`], and then changes the same names.
async fn build_on_changes(other: &Client, outer: Ino) {
    assert_eq!(names(other, Ino::ROOT).await, ["moved"]);
    let ino = other.find(Call::Lookup((outer, "new".into()))).await.unwrap();
    other.call(Call::SetMode(ino, 0o640)).await.unwrap();
    other.call(rename("moved", "outer")).await.unwrap();
    make_file(other, "doomed").await;
}

#[test]
fn whatever_strikes_one_mount_the_others_see_all_that_it_has_returned() {
    use CutKind::{Both, Deaf, HalfOpen, Mute, Refusing};
    let stops = [
        Fault::Pause,
        Fault::Isolate,
        Fault::Kill,
        Fault::PowerLoss,
        Fault::StoreCut(Outage::Silent),
    ];
    let faults = stops.into_iter().chain([Both, Deaf, Mute, Refusing, HalfOpen].map(Fault::Cut));
    for (seed, fault) in (0..).zip(faults) {
        for (count, victim) in [(2, 0), (2, 1), (4, 0), (4, 1)] {
            let outcome = simulate(&Plan::calm(), seed, async |world| {
                let clients = mounts(world, count).await;
                let (victim, other) = (&clients[victim], &clients[(victim + 1) % count]);
                let outer = make_changes(victim).await;
                let node = world.node(victim.process.id).unwrap();
                let strike = world.inflict(&node, fault, Duration::from_secs(15));
                join(strike, build_on_changes(other, outer)).await;
                if !victim.process.is_dead() {
                    workload::sync(victim).await.unwrap();
                    assert_eq!(names(victim, Ino::ROOT).await, ["doomed", "outer"]);
                }
            });
            assert_sound(&outcome);
            assert_eq!(outcome.mentions("has lapsed"), 0, "{fault:?} of {victim} in {count}");
        }
    }
}

/// In a burst nothing is answered, but the kernel of a stopped or killed daemon delivers what was written.
#[test]
fn a_burst_survives_a_pause_or_a_kill() {
    for case in 0..4 {
        let (victim, is_killed) = (case % 2, case >= 2);
        let outcome = simulate(&Plan { has_bursts: true, ..Plan::calm() }, 0, async |world| {
            let clients = mounts(world, 3).await;
            let (victim, other) = (&clients[victim], &clients[2]);
            for number in 0..50 {
                victim.call(Call::Make(root(&number.to_string()), Kind::File)).await.unwrap();
            }
            harm(victim);
            if is_killed {
                world.crash(victim)
            } else {
                victim.process.pause()
            }
            assert_eq!(names(other, Ino::ROOT).await.len(), 50, "case {case}");
            if !is_killed {
                victim.process.resume();
                workload::sync(victim).await.unwrap();
            }
        });
        assert_sound(&outcome);
    }
}

#[test]
fn a_stalled_mount_carries_on_whatever_becomes_of_the_stewards_meanwhile() {
    for case in 0..16 {
        let [is_killed, all_leave, has_newcomer, idles] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let [steward, victim, other] = &mounts(world, 3).await[..] else { unreachable!() };
            let outer = make_changes(victim).await;
            harm(victim);
            victim.process.pause();
            build_on_changes(steward, outer).await;
            sleep(Duration::from_secs(if idles { 12 } else { 1 })).await;
            if is_killed {
                world.crash(steward)
            } else {
                world.send_away(steward).await
            }
            other.call(Call::CollectGarbage).await.unwrap();
            if has_newcomer {
                mount(world).await;
            }
            if all_leave {
                world.send_away(other).await;
            }
            victim.process.resume();
            assert_eq!(workload::sync(victim).await, Ok(()), "case {case}");
            assert_eq!(names(victim, Ino::ROOT).await, ["doomed", "outer"]);
            sleep(Duration::from_secs(2)).await;
            assert!(world.head().await.testimony.is_none());
        });
        assert_sound(&outcome);
    }
}

/// What another mount does while a rename is missing, and whether that uses its keys.
async fn meddle(other: &Client, elsewhere: Ino, deed: usize) -> bool {
    other.call(Call::Make((elsewhere, "work".into()), Kind::File)).await.unwrap();
    match deed {
        0 => {}
        1 => _ = other.call(Call::CollectGarbage).await.unwrap(),
        2 => _ = names(other, Ino::ROOT).await,
        3 => _ = other.call(Call::Lookup(root("new"))).await,
        // It leaves the name as it was, as the user of a lock file does.
        _ => {
            if other.call(Call::Make(root("new"), Kind::File)).await.is_ok() {
                other.call(Call::Unlink(root("new"))).await.unwrap();
            }
        }
    }
    deed >= 2
}

/// Returns a directory for others to work in, for which they will need a lease of the victim's.
async fn set_scene(victim: &Client) -> Ino {
    let elsewhere = victim.find(Call::Make(root("elsewhere"), Kind::Directory)).await.unwrap();
    make_file(victim, "old").await;
    elsewhere
}

async fn expect_fate(world: &Arc<World>, victim: &Client, is_used: bool) {
    assert_eq!(workload::sync(victim).await, if is_used { Err(EIO) } else { Ok(()) });
    assert_eq!(victim.has_lapsed(), is_used);
    if !is_used {
        assert_eq!(names(&mount(world).await, Ino::ROOT).await, ["elsewhere", "new"]);
    }
    world.living().iter().for_each(|node| world.kill(node));
    audit(world).await;
}

#[test]
fn a_lost_burst_comes_back_unless_another_mount_has_used_its_keys() {
    for (victim, deed) in (0..2).flat_map(|victim| (0..5).map(move |deed| (victim, deed))) {
        let mut is_used = false;
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let clients = mounts(world, 3).await;
            let (victim, other) = (&clients[victim], &clients[2]);
            let elsewhere = set_scene(victim).await;
            world.lose_rename(victim).await;
            is_used = meddle(other, elsewhere, deed).await;
            sleep(Duration::from_secs(5)).await;
            world.reconnect(victim);
            expect_fate(world, victim, is_used).await;
        });
        assert_sound(&outcome);
        assert_eq!(outcome.lines_of(victim + 1, OVERTAKEN) > 0, is_used, "{victim}, {deed}");
    }
}

/// If the visitor has left, only the head can say what it used.
#[test]
fn a_lone_mounts_change_comes_back_unless_a_visitor_has_used_its_keys() {
    for (leaves, deed) in
        [false, true].into_iter().flat_map(|it| (0..5).map(move |deed| (it, deed)))
    {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let victim = mount(world).await;
            let elsewhere = set_scene(&victim).await;
            victim.call(rename("old", "new")).await.unwrap();
            world.isolate(&victim);
            victim.process.pause();
            let visitor = mount(world).await;
            let is_used = meddle(&visitor, elsewhere, deed).await;
            if leaves {
                world.send_away(&visitor).await;
            }
            world.reconnect(&victim);
            victim.process.resume();
            expect_fate(world, &victim, is_used).await;
        });
        assert_sound(&outcome);
    }
}

#[test]
fn a_newcomer_gives_a_lone_mount_whose_machine_answers_its_lease_and_no_more() {
    for (stall, is_back) in [(10, true), (28, true), (60, false)] {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let victim = mount(world).await;
            make_file(&victim, "old").await;
            victim.call(rename("old", "new")).await.unwrap();
            let (node, began) = (world.node(victim.process.id).unwrap(), Instant::now());
            let visit = async {
                let found = names(&mount(world).await, Ino::ROOT).await;
                assert_eq!(found, [if is_back { "new" } else { "old" }]);
                assert!(began.elapsed() < Duration::from_secs(stall.min(33) + 2));
            };
            join(world.inflict(&node, Fault::Pause, Duration::from_secs(stall)), visit).await;
            assert_eq!(workload::sync(&victim).await.is_ok(), is_back);
        });
        assert_sound(&outcome);
    }
}

/// The mount loses its request or only the answer, and is suspended. Another then does the same, or nothing.
#[test]
fn a_call_in_flight_takes_effect_once() {
    let mut voided = 0;
    for case in 0..16 {
        let [is_steward, is_heard, is_contested, appends] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let clients = mounts(world, 3).await;
            let (victim, other) = (&clients[usize::from(!is_steward)], &clients[2]);
            let log = make_file(victim, "log").await;
            let act = async |client: &Client| match appends {
                true => {
                    client
                        .edit(log, vec![Edit::Append(Data("x".into()))], async {}, Finish::Sync)
                        .await
                }
                false => client.call(Call::Make(root("lock"), Kind::File)).await.map(drop),
            };
            // This brings the leases.
            act(victim).await.unwrap();
            let _ = victim.call(Call::Unlink(root("lock"))).await;
            workload::sync(victim).await.unwrap();
            harm(victim);
            let cut = Cut {
                process: victim.process.id,
                kind: if is_heard { CutKind::Deaf } else { CutKind::Both },
            };
            world.switch.cut(cut);
            world.bucket.outages.lock().push((Some(victim.process.id), Outage::Silent));
            let meanwhile = async {
                sleep(Duration::from_millis(50)).await;
                other.call(Call::SetMode(log, 0o600)).await.unwrap();
                let rival = if is_contested { act(other).await } else { Err(Errno(libc::EEXIST)) };
                sleep(Duration::from_secs(3)).await;
                world.switch.break_connections(victim.process.id, 1.0);
                world.switch.mend(cut);
                world.bucket.outages.lock().clear();
                rival
            };
            let (own, rival) = join(act(victim), meanwhile).await;
            let successes = u64::from(own.is_ok()) + u64::from(rival.is_ok());
            let Answer::Stat { size, .. } = other.call(Call::Stat(log)).await.unwrap() else {
                unreachable!()
            };
            match appends {
                true => assert_eq!((own, size), (Ok(()), Some(1 + successes)), "case {case}"),
                false => assert_eq!(successes, 1, "case {case}: {own:?} and {rival:?}"),
            }
            workload::sync(victim).await.unwrap();
            world.living().iter().for_each(|node| world.kill(node));
            audit(world).await;
        });
        assert_sound(&outcome);
        voided += outcome.mentions("has voided a change");
    }
    assert!(voided >= 8, "{voided}");
}

/// A mount that hears from nobody cannot tell an outage from a cut, during which another takes the same name or lock.
#[test]
fn a_call_that_runs_out_of_time_in_flight_is_no_second_winner() {
    for (victim, race) in (0..2).flat_map(|victim| (0..4).map(move |race| (victim, race))) {
        let outcome = simulate(&Plan::calm(), 0, async |world| {
            let clients = mounts(world, 3).await;
            let (victim, other) = (&clients[victim], &clients[2]);
            let ino = make_file(victim, "job").await;
            let make = |name| Call::Make(root(name), Kind::Directory);
            let (call, undo) = match race {
                0 => (make("lock"), Call::RemoveDirectory(root("lock"))),
                1 => (rename("job", "taken"), rename("taken", "job")),
                2 => (Call::Link(ino, root("lock")), Call::Unlink(root("lock"))),
                _ => (Call::Lock(ino, 1), Call::Unlock(ino, 1)),
            };
            // This brings the leases.
            victim.call(call.clone()).await.unwrap();
            victim.call(undo).await.unwrap();
            workload::sync(victim).await.unwrap();
            world.isolate(victim);
            let (own, rival) = join(victim.call(call.clone()), other.call(call.clone())).await;
            assert_eq!((own.map(drop), rival.map(drop)), (Err(EIO), Ok(())), "{call:?}");
        });
        assert_sound(&outcome);
    }
}

/// Everybody else has left, so the lost change has only the store to go to.
#[test]
fn a_lost_change_that_has_come_back_outlasts_an_outage_of_the_store() {
    let outcome = simulate(&Plan::calm(), 0, async |world| {
        let (other, victim) = (mount(world).await, mount(world).await);
        let elsewhere = set_scene(&victim).await;
        world.lose_rename(&victim).await;
        meddle(&other, elsewhere, 0).await;
        world.send_away(&other).await;
        world.reconnect(&victim);
        crate::chronicle::next_mention("resuming after the batches").await;
        world.outage((None, Outage::Failing), Duration::from_secs(60)).await;
        expect_fate(world, &victim, false).await;
    });
    assert_sound(&outcome);
}
