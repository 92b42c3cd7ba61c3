//! A copy of a volume's prefix is put back while one of its mounts sleeps or stalls.

use std::time::Duration;

use tarn_format::{Kind, TermBlock};
use tarn_fs::{Errno, Error};
use tarn_store::Backend;
use tokio::time::sleep;

use super::{mount, root};
use crate::Plan;
use crate::client::Client;
use crate::history::Call;
use crate::machine::store::Service;
use crate::run::enact;
use crate::world::World;

const UNUSED: Duration = Duration::from_secs(55);

/// Has `count` mounts come in turn, of which some crash.
async fn pass_terms(world: &World, count: u64) {
    for _ in 0..count {
        let node = world.node(mount(world).await.process.id).unwrap();
        sleep(Duration::from_millis(500)).await;
        if world.dice.chance(0.1) { world.kill(&node) } else { world.leave(&node).await }
    }
}

async fn make(client: &Client, name: &str) -> Result<(), Error> {
    client.call(Call::Make(root(name), Kind::File)).await.map(drop)
}

/// The judge is not asked, since it knows of no restores.
#[test]
fn a_sleeper_wakes_after_any_number_of_terms_unless_its_prefix_has_been_restored() {
    let service = Service { lost_reply: 0.01, late: 0.01, throttled: 0.02, ..Plan::calm().service };
    let (plan, mut blocks) = (Plan { service, ..Plan::calm() }, 0);
    for seed in 0..32 {
        let mut has_ended = false;
        enact(Duration::from_secs(36_000), &plan, seed, async |world| {
            let (objects, dice) = (&world.bucket.objects, &world.dice);
            pass_terms(world, dice.pick(&[0, 3, 30])).await;
            let mut backup = objects.snapshot();
            let sleeper = mount(world).await;
            if dice.chance(0.5) {
                // A copy of a mounted volume, in the middle of this very term.
                backup = objects.snapshot();
            }
            make(&sleeper, "lost").await.unwrap();
            pass_terms(world, dice.pick(&[0, 2])).await;
            while !sleeper.filesystem.vitals().is_dormant {
                sleep(UNUSED + Duration::from_secs(1)).await;
                sleeper.try_to_sleep(UNUSED).await;
            }
            pass_terms(world, dice.pick(&[0, 40])).await;
            sleep(UNUSED).await;
            let is_restored = seed % 2 == 0;
            if is_restored {
                // Some tools leave the objects that the copy lacks.
                let spares_terms = dice.chance(0.5);
                let mut keys = Vec::from_iter(objects.snapshot().into_keys());
                keys.retain(|key| !spares_terms || TermBlock::parse(key).is_none());
                objects.delete(&keys).await.unwrap();
                backup.into_iter().for_each(|(key, body)| objects.overwrite(&key, body));
            }
            pass_terms(world, dice.pick(&[0, 5, 70])).await;
            let expected = if is_restored { Err(Errno(libc::EIO)) } else { Ok(()) };
            assert_eq!(make(&sleeper, "new").await, expected, "seed {seed}");
            assert!(world.head().await.terms.unwrap_or_default().len() < 40, "seed {seed}");
            blocks += objects.snapshot().keys().filter_map(|key| TermBlock::parse(key)).count();
            has_ended = true;
        });
        assert!(has_ended, "seed {seed}");
    }
    assert!(blocks > 0);
}
