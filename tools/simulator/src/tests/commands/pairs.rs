//! Each command stalls at each of its requests for a head or a pin, while each of some others runs.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tarn_coordination::Retention;
use tokio::time::sleep;

use self::Step::*;
use super::endpoint::{Endpoint, Trap};
use super::operator::{Operator, Outcome, State};
use crate::Plan;
use crate::machine::store::LATENESS_MAX;
use crate::run::enact;
use crate::tests::forks::ROOT;
use crate::world::World;

/// A fork of the root, on which every step works.
const URL: &str = "s3://bucket/workspace";
const CHILD: &str = "s3://bucket/child";

#[derive(Clone, Copy, Debug)]
enum Step {
    Session,
    Collect,
    RollBack(State),
    Fork(State),
    ForkAndMount,
    /// These two are on the fork that the others make.
    ChildSession,
    DestroyChild,
    /// Until a stalled command's claim looks abandoned.
    Wait,
    Snapshot,
    DeleteSnapshot,
    Detach,
    Destroy,
}

impl Step {
    async fn run(self, operator: &Operator) -> Outcome {
        match self {
            Session => operator.session(URL, "file", Duration::ZERO).await,
            Collect => operator.collect(URL).await,
            RollBack(state) => operator.roll_back(URL, state).await.map(drop),
            Fork(state) => operator.fork(URL, state, CHILD).await,
            ForkAndMount => operator.fork_and_mount(URL, State::Snapshot, CHILD).await,
            ChildSession => operator.session(CHILD, "other", Duration::ZERO).await,
            DestroyChild => operator.destroy(CHILD).await,
            Wait => sleep(Duration::from_secs(70)).map(Ok).await,
            Snapshot => operator.snapshot(URL).await,
            DeleteSnapshot => operator.delete_snapshot(URL).await,
            Detach => operator.detach(URL).await,
            Destroy => operator.destroy(URL).await,
        }
    }
}

/// Returns whether the trap was sprung.
async fn race(
    world: &Arc<World>,
    keep_seconds: u64,
    (stalled, trap): (Step, Trap),
    others: &[Step],
) -> Outcome<bool> {
    let endpoint = Endpoint::new(world);
    let (calm, victim) =
        (Operator::new(&endpoint, Trap::default()), Operator::new(&endpoint, trap));
    calm.session(ROOT, "inherited", Duration::ZERO).await?;
    calm.fork(ROOT, State::Present, URL).await?;
    calm.retain(URL, Retention { keep_seconds, bytes_max: None, purges: 0, spared: None }).await?;
    calm.session(URL, "own", Duration::ZERO).await?;
    for step in [Session, Snapshot, Session] {
        Box::pin(step.run(&calm)).await?;
    }

    world.bucket.service.lock().repeated = 0.5;
    let mut command = pin!(stalled.run(&victim));
    tokio::select! {
        biased;
        () = victim.trap.sprung.notified() => victim.process.pause(),
        outcome = &mut command => return outcome.map(|()| false),
    }
    for step in others {
        let _ = Box::pin(step.run(&calm)).await;
    }
    victim.process.resume();
    let _ = command.await;
    sleep(LATENESS_MAX).await;
    calm.destroy(ROOT).await?;
    endpoint.check().await;
    Ok(true)
}

fn stall_everywhere(stalled: Step) {
    let meanwhile: [&[Step]; 6] = [
        &[Collect],
        &[Session, Collect],
        &[Detach],
        &[Fork(State::Snapshot)],
        &[RollBack(State::Snapshot), DeleteSnapshot],
        &[DeleteSnapshot, Destroy],
    ];
    stall_beside(stalled, &meanwhile);
}

fn stall_beside(stalled: Step, meanwhile: &[&[Step]]) {
    let mut seed = 0;
    for others in meanwhile {
        for (keep_seconds, prefix) in [(0, "pin"), (0, "head"), (3600, "pin"), (3600, "head")] {
            let (mut countdown, mut has_sprung) = (0, true);
            while has_sprung {
                let trap =
                    Trap { prefix, countdown: Mutex::new(Some(countdown)), ..Trap::default() };
                let scene =
                    format!("{stalled:?} at {prefix} {countdown}, {others:?}, {keep_seconds} s");
                let chronicle =
                    enact(Duration::from_secs(3600), &Plan::calm(), seed, async |world| {
                        let outcome =
                            Box::pin(race(world, keep_seconds, (stalled, trap), others)).await;
                        has_sprung = outcome.expect(&scene);
                    });
                assert!(chronicle.violations.is_empty(), "{scene}: {:#?}", chronicle.violations);
                (countdown, seed) = (countdown + 1, seed + 1);
            }
            assert!(countdown > 1, "{stalled:?} never stalled");
        }
    }
}

#[test]
fn a_stalled_collection_costs_no_object() {
    stall_everywhere(Collect);
}

#[test]
fn a_stalled_rollback_costs_no_object() {
    [State::Snapshot, State::Point(0), State::Point(1)]
        .into_iter()
        .map(RollBack)
        .for_each(stall_everywhere);
}

#[test]
fn a_stalled_fork_costs_no_object() {
    [State::Present, State::Snapshot, State::Point(1)]
        .into_iter()
        .map(Fork)
        .for_each(stall_everywhere);
}

#[test]
fn a_fork_that_stalls_under_its_mount_confirms_nothing_early_and_costs_no_object() {
    let meanwhile: [&[Step]; 6] = [
        &[Detach],
        &[Fork(State::Snapshot), ChildSession],
        &[ChildSession],
        &[DestroyChild, ForkAndMount],
        &[DeleteSnapshot, Session, Collect, Snapshot],
        &[Wait, DeleteSnapshot, Destroy],
    ];
    stall_beside(ForkAndMount, &meanwhile);
}

#[test]
fn a_stalled_detach_or_deletion_of_a_snapshot_costs_no_object() {
    [Detach, DeleteSnapshot].into_iter().for_each(stall_everywhere);
}
