//! The first save after a start, on volumes that do and do not allow polling.

use std::time::Duration;

use futures::future::join;
use tarn_chunks::CacheConfig;
use tarn_coordination::{Mount, MountError, Setup};
use tarn_format::{Ino, NoPolling};
use tarn_fs::{Errno, Timing};
use tokio::time::{Instant, sleep, timeout};

use super::{assert_sound, harm, make_file, mount};
use crate::Plan;
use crate::client::{Client, Finish};
use crate::history::{Answer, Call, Data, Edit};
use crate::run::simulate;
use crate::workload::Role;
use crate::world::World;

fn plan(allows_polling: bool) -> Plan {
    Plan { allows_polling, ..Plan::calm() }
}

/// Whether a change in place waits for readers that nobody knows of.
async fn save_waits(client: &Client, ino: Ino) -> bool {
    let began = Instant::now();
    let edits = vec![Edit::Write(0, Data("text".into()))];
    client.edit(ino, edits, async {}, Finish::Close).await.unwrap();
    began.elapsed() > Timing::READ_LEASE / 4
}

async fn leave(world: &World, client: &Client) {
    world.leave(&world.node(client.process.id).unwrap()).await;
}

async fn errand(world: &World) -> Mount {
    let (host, store) = world.tool();
    let address = format!("errand:{}", world.dice.between(1, 60_000));
    let network = world.switch.plug(host.clone(), address);
    let cache = CacheConfig { memory_bytes: 1 << 24, disk: None };
    let setup = Setup {
        host,
        store,
        may_store: true,
        is_errand: true,
        outwaits_stalls: true,
        network,
        cache,
    };
    Mount::start(setup).await.unwrap()
}

#[test]
fn a_first_save_waits_only_where_polling_is_allowed() {
    for allows_polling in [false, true] {
        assert_sound(&simulate(&plan(allows_polling), 0, async |world| {
            let first = mount(world).await;
            let ino = make_file(&first, "file").await;
            leave(world, &first).await;
            let resumed = mount(world).await;
            assert_eq!(save_waits(&resumed, ino).await, allows_polling, "after a resume");
            sleep(Duration::from_secs(56)).await;
            assert!(resumed.try_to_sleep(Duration::from_secs(55)).await);
            assert_eq!(save_waits(&resumed, ino).await, allows_polling, "after a wake");
        }));
    }
}

#[test]
fn without_polling_a_read_only_mount_answers_only_beside_a_steward() {
    let outcome = simulate(&plan(false), 0, async |world| {
        let writer = mount(world).await;
        let ino = make_file(&writer, "file").await;
        let reader = world.add_node(Role::ReadOnlyMount, None);
        let reader = world.mount(&reader).await.unwrap().unwrap();
        harm(&reader);
        leave(world, &writer).await;
        assert_eq!(reader.call(Call::Stat(ino)).await.err(), Some(Errno(libc::EIO)));
        let newcomer = world.add_node(Role::ReadOnlyMount, None);
        assert!(matches!(world.mount(&newcomer).await, Some(Err(MountError::NoPolling))));
        mount(world).await.call(Call::SetMode(ino, 1)).await.unwrap();
        assert!(matches!(reader.call(Call::Stat(ino)).await, Ok(Answer::Stat { mode: 1, .. })));
    });
    assert_eq!(outcome.mentions("every operation will read"), 0);
    assert!(outcome.violations.iter().all(|it| it.contains("Mount")), "{:#?}", outcome.violations);
}

/// The steward that ends polling is killed at each step of that, and its successor saves at once.
#[test]
fn no_save_overtakes_a_pollers_pages_as_polling_is_ended() {
    let mut stages = Vec::new();
    for step in 0..24 {
        assert_sound(&simulate(&plan(true), step, async |world| {
            let first = mount(world).await;
            let ino = make_file(&first, "file").await;
            leave(world, &first).await;
            let reader = world.add_node(Role::ReadOnlyMount, None);
            let reader = world.mount(&reader).await.unwrap().unwrap();
            reader.call(Call::Stat(ino)).await.unwrap();
            let polled_at = Instant::now();
            harm(&reader);
            world.kill(&world.node(reader.process.id).unwrap());

            let (steward, errand) = (mount(world).await, errand(world).await);
            let kill = async {
                sleep(Duration::from_millis(100 * step)).await;
                harm(&steward);
                world.kill(&world.node(steward.process.id).unwrap());
                stages.push(world.head().await.no_polling);
                save_waits(&mount(world).await, ino).await;
                assert!(polled_at.elapsed() > Timing::READ_LEASE, "step {step}");
            };
            let ending = timeout(Timing::LEASE, errand.allow_polling(false));
            join(ending, kill).await.0.unwrap().unwrap();
            assert!(polled_at.elapsed() > Timing::READ_LEASE);
            errand.allow_polling(true).await.unwrap();
            assert_eq!(world.head().await.no_polling, None);
        }));
    }
    for stage in [None, Some(NoPolling::Begun), Some(NoPolling::Settled)] {
        assert!(stages.contains(&stage), "no kill came at {stage:?}");
    }
}
