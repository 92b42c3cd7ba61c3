//! The same for a cached mount, with a model of the kernel's lives and of the mount's leases.
//!
//! A call must show nothing older than what any program could know of as it began, and an outsider's nothing that is not
//! durable. Leaving out any one means of ending a life must break that.

mod calls;
mod daemon;
mod kernel;
mod volume;
mod world;

use std::ops::Range;

use futures::future::try_join_all;

use self::calls::Caller;
use self::volume::{Change, FILES, NAMES};
use self::world::{Sabotage, World};
use crate::world::Record;
use crate::{TIME_MAX, explore_with};

const SEEDS: Range<u64> = 0..2000;
const CALLS_PER_THREAD: usize = 24;

#[derive(Clone, Copy)]
enum Step {
    Stat,
    StatDirectory,
    Here,
    /// The same by a member of a run, whose change is not durable until the next [`Step::Store`].
    InRun,
    /// The change takes effect, and then its call fails.
    Failing,
    Elsewhere,
    LookElsewhere,
    /// The read lease runs out, another mount makes a change, and a run's gate then asks for a refresh.
    Lapse,
    Store,
    Evict,
}

use Step::*;

const SHARING: &[Step] = &[Stat, Stat, Stat, Stat, StatDirectory, Here, Elsewhere, Evict];
const LOOKING: &[Step] = &[Stat, Stat, Stat, StatDirectory, Here, Failing, LookElsewhere];
const LAPSING: &[Step] = &[Stat, Stat, Stat, Stat, Stat, StatDirectory, Here, Lapse];
const RUNNING: &[Step] = &[Stat, Stat, Stat, StatDirectory, InRun, Store, Elsewhere];

#[test]
fn nothing_stale_after_another_mounts_change() {
    explore_with(SEEDS, |seed| run(seed, SHARING, None));
}

#[test]
fn nothing_older_than_another_mount_has_seen() {
    explore_with(SEEDS, |seed| run(seed, LOOKING, None));
}

#[test]
fn nothing_stale_after_the_read_lease() {
    explore_with(SEEDS, |seed| run(seed, LAPSING, None));
}

#[test]
fn nothing_early_for_an_outsider() {
    explore_with(SEEDS, |seed| run(seed, RUNNING, None));
}

#[test]
fn each_sabotage_is_noticed() {
    for (sabotage, steps, sign) in [
        (Sabotage::Invalidation, SHARING, "stale"),
        (Sabotage::Withdrawal, SHARING, "a stale name"),
        (Sabotage::Receipts, SHARING, "stale"),
        (Sabotage::Hold, SHARING, "a stale time"),
        (Sabotage::Sharing, LOOKING, "stale"),
        (Sabotage::Refresh, LAPSING, "stale"),
        (Sabotage::Durability, RUNNING, "early"),
    ] {
        let mut failures = SEEDS.filter_map(|seed| run(seed, steps, Some(sabotage)).failure);
        assert!(failures.any(|it| it.contains(sign)), "nothing notices {sabotage:?}");
    }
}

fn run(seed: u64, steps: &'static [Step], sabotage: Option<Sabotage>) -> Record {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("it needs nothing").block_on(async {
        let mount = World::mount(seed, sabotage);
        let (world, withdrawer) = (&mount.driver, mount.clone());
        tokio::spawn(async move { withdrawer.withdraw_doubtful_names().await });
        let threads = (0..2 + world.machine.below(4))
            .map(|number| tokio::spawn(program(Caller::new(&mount, number % 2 == 0), steps)));
        match tokio::time::timeout(TIME_MAX, try_join_all(threads)).await {
            Ok(Ok(_)) => {}
            Ok(Err(panic)) => world.fail(panic.to_string()),
            Err(_) => world.fail("a call that never returns".into()),
        }
        std::mem::take(&mut *world.record.lock())
    })
}

async fn program(caller: Caller, steps: &'static [Step]) {
    let machine = &caller.machine;
    for _ in 0..CALLS_PER_THREAD {
        let [name, other] = [(); 2].map(|()| machine.below(NAMES as u64) as usize);
        let file = machine.below(FILES as u64) as usize;
        let change = match machine.below(4) {
            0 => Change::Touch(file),
            1 => Change::Link(name, file),
            2 => Change::Unlink(name),
            _ => Change::Rename(name, other),
        };
        match steps[machine.below(steps.len() as u64) as usize] {
            Stat => caller.stat(name).await,
            StatDirectory => caller.stat_directory().await,
            Here => caller.change(change, false, true).await,
            // A member's rename is made to start again by the daemon, and not by the mirror.
            InRun if caller.is_member && !matches!(change, Change::Rename(..)) => {
                caller.change(change, true, true).await
            }
            InRun => {}
            Failing => caller.change(change, false, false).await,
            Elsewhere => caller.change_elsewhere(change).await,
            LookElsewhere => caller.look_elsewhere().await,
            Lapse => caller.lapse(change).await,
            Store => caller.volume.lock().store(),
            Evict => caller.evict(file).await,
        }
        machine.idle(caller.thread).await;
        // Names last only in a directory that has been left alone for a while.
        if machine.below(8) == 0 {
            tokio::time::sleep(tarn_mirror::timing::ATTRIBUTE_LIFE).await;
        }
    }
}
