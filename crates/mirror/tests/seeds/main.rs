//! The mirror against a model of the kernel, under schedules that seeds choose.
//!
//! Threads call into the model (`calls`, `walks`), which asks a skeleton of the daemon (`daemon`), which uses the real mirror.
//! Any of them can lose its processor at any step, while other mounts change the volume. Once the mirror has let a
//! call or another mount's close return, the kernel must never again hold anything older (`Kernel::judge`).
//!
//! `TARN_SEEDS=0..100000` runs other seeds, and a range of one prints all its events.

mod dcache;
mod kernel;
mod machine;
mod places;
mod volume;
mod world;

use std::ops::Range;
use std::time::Duration;

use futures::future::try_join_all;
use tarn_format::Attributes;
use tarn_mirror::Access;

use self::kernel::{PAGE_BYTES, PAGES};
use self::volume::{FILE, NAMES};
use self::world::calls::{Caller, describe};
use self::world::daemon::{self, Change};
use self::world::{Record, World};

const SEEDS: Range<u64> = 0..4000;
/// These have shown races that are rarer than that. Find others if a change to the model alters its schedules.
const RARE_SEEDS: [u64; 4] = [8635, 10292, 11355, 33608];
const CALLS_PER_THREAD: usize = 12;
/// Few, so that a file often returns to a mode that it has had.
const MODES: u64 = 3;
/// On the model's clock. A schedule that lasts longer has hung.
const TIME_MAX: Duration = Duration::from_secs(600);

#[derive(Clone, Copy)]
enum Step {
    Stat,
    CheckUnderLock,
    Chmod,
    Truncate,
    Link,
    Create,
    Map,
    Evict,
    ChmodElsewhere,
    /// Another mount changes the mode, and soon changes it back.
    FlapElsewhere,
    CommitElsewhere,
    Walk,
    Rename,
    RenameAgain,
    RenameElsewhere,
}

use Step::*;

#[test]
fn no_stale_mode() {
    explore(&[Stat, Stat, CheckUnderLock, Chmod, Link, Create, ChmodElsewhere, ChmodElsewhere]);
}

#[test]
fn no_mode_that_has_come_and_gone() {
    explore(&[Stat, Stat, ChmodElsewhere, FlapElsewhere]);
}

#[test]
fn no_stale_size() {
    explore(&[Stat, Stat, Chmod, Truncate, Link, Map, CommitElsewhere, CommitElsewhere]);
}

#[test]
fn no_stale_page() {
    explore(&[Stat, Map, Map, Evict, CommitElsewhere, CommitElsewhere]);
}

#[test]
fn no_stale_name() {
    explore(&[Walk, Walk, Walk, Walk, Rename, RenameElsewhere]);
}

#[test]
fn no_rename_is_turned_back_twice() {
    explore(&[Walk, Walk, Walk, Walk, RenameAgain, RenameElsewhere]);
}

#[test]
fn nothing_stale_after_an_eviction() {
    explore(&[Stat, Stat, Create, Evict, Evict, ChmodElsewhere, CommitElsewhere]);
}

#[test]
fn a_seed_repeats_its_events() {
    let steps = &[Stat, Chmod, Truncate, Link, Create, Map, Evict, CommitElsewhere, Walk, Rename];
    (0..20).for_each(|seed| assert_eq!(run(seed, steps).events, run(seed, steps).events));
}

#[tokio::test]
async fn a_late_release_leaves_the_handles_of_a_node_that_was_forgotten_and_opened_again() {
    let mount = World::mount(0);
    let (nodes, stat) = (&mount.nodes, mount.driver.volume.lock().stat(FILE));
    let access = Access { reads: true, writes: false, is_direct: false };
    let look_up_and_open = || {
        nodes.introduce_again(FILE.into(), &stat, nodes.mark());
        nodes.open(FILE, access)
    };
    let first = look_up_and_open();
    nodes.forget(FILE.into(), 1);
    let second = look_up_and_open();

    nodes.release(FILE, access, first);
    assert!(nodes.is_open_to_read(FILE));
    nodes.release(FILE, access, second);
    assert!(!nodes.is_open_to_read(FILE));
}

#[tokio::test]
async fn a_short_read_is_made_again_if_the_file_has_grown_back() {
    let mount = World::mount(0);
    let (nodes, stat) = (&mount.nodes, mount.driver.volume.lock().stat(FILE));
    let (before, size) = (nodes.mark(), stat.attributes.size);
    nodes.introduce_again(FILE.into(), &stat, before);
    assert!(!mount.note_short_page(FILE, size - 1, before));
    assert!(mount.note_short_page(FILE, size, before));
}

fn explore(steps: &'static [Step]) {
    let seeds = match std::env::var("TARN_SEEDS") {
        Ok(range) => {
            let (start, end) = range.split_once("..").expect("TARN_SEEDS is a range, such as 7..8");
            Vec::from_iter(start.parse().expect("a number")..end.parse().expect("a number"))
        }
        Err(_) => SEEDS.chain(RARE_SEEDS).collect(),
    };
    let failures = Vec::from_iter(seeds.iter().filter_map(|&seed| {
        let Record { events, failure } = run(seed, steps);
        if seeds.len() == 1 {
            println!("{}", events.join("\n"));
        }
        Some((events.len(), seed, failure?))
    }));
    if let Some((_, seed, failure)) = failures.iter().min() {
        panic!("{} seeds fail. The shortest is {seed}, with {failure}", failures.len());
    }
}

fn run(seed: u64, steps: &'static [Step]) -> Record {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("it needs nothing").block_on(async {
        let mount = World::mount(seed);
        let world = &mount.driver;
        let threads = (0..2 + world.machine.below(4))
            .map(|_| tokio::spawn(program(Caller::new(&mount), steps)));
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
        let (mode, size) =
            (machine.below(MODES) as u16, machine.below(PAGES as u64 * PAGE_BYTES + 1));
        let step = steps[machine.below(steps.len() as u64) as usize];
        let [from, to] = [(); 2].map(|()| machine.below(NAMES as u64) as u8);
        let inode = match step {
            Stat | CheckUnderLock | Chmod | Truncate | Link | Map => Some(caller.reach().await),
            _ => None,
        };
        match step {
            Stat => _ = caller.getattr().await,
            CheckUnderLock => caller.check_under_lock().await,
            Chmod => caller.setattr(Change::Mode(mode)).await,
            Truncate => caller.setattr(Change::Size(size)).await,
            Link => caller.link().await,
            Create => caller.create().await,
            // An open checks permissions first.
            Map if caller.getattr().await.is_ok() => caller.map().await,
            Map => {}
            Evict => caller.evict().await,
            ChmodElsewhere => change_elsewhere(&caller, |it| it.mode = mode),
            FlapElsewhere => {
                let former = caller.volume.lock().stat(FILE).attributes.mode;
                change_elsewhere(&caller, |it| it.mode = mode);
                machine.idle(caller.thread).await;
                change_elsewhere(&caller, |it| it.mode = former);
            }
            CommitElsewhere => commit_elsewhere(&caller, size).await,
            Walk => caller.walk(from).await,
            Rename | RenameAgain | RenameElsewhere if from == to => {}
            Rename => _ = caller.rename(from, to).await,
            RenameAgain => caller.rename_again(from, to).await,
            RenameElsewhere => {
                caller.log(format!("another mount renames {from} to {to}"));
                caller.volume.lock().rename(from, to);
            }
        }
        drop(inode);
        machine.idle(caller.thread).await;
    }
}

fn change_elsewhere(world: &World, change: impl FnOnce(&mut Attributes)) {
    let mut volume = world.volume.lock();
    let revision = volume.change(change);
    world.log(format!("another mount makes {}", describe(&volume.history[revision])));
}

/// Another mount's close, which waits until this mount has heeded its alert.
async fn commit_elsewhere(caller: &Caller, size: u64) {
    // The kernel drops pages by itself if the time changes, but a writer can set that back.
    let later = caller.machine.below(2) as i128;
    change_elsewhere(caller, |it| {
        (it.size, it.version, it.modified) = (size, it.version + 1, it.modified + later)
    });
    let revision = caller.revision_due();
    let handles = caller.kernel(|kernel| kernel.handles.clone());
    caller.machine.delay().await;
    daemon::alert(&caller.mount).await;
    if caller.kernel(|kernel| !kernel.handles.is_disjoint(&handles)) {
        caller.promise(revision, true);
    }
}
