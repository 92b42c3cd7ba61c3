//! What a purge relies on: the head tells of every PUT of files' bytes that can still land.

use std::collections::BTreeSet;
use std::time::Duration;

use tarn_format::ObjectId;
use tokio::time::sleep;

use super::{make_file, mount, mounts};
use crate::client::{Client, Finish};
use crate::history::{Data, Edit};
use crate::machine::store::{LATENESS_MAX, Outage, Service};
use crate::run::enact;
use crate::world::World;
use crate::{Fault, Plan};

const HOUR: Duration = Duration::from_secs(3600);

fn filled_objects(world: &World) -> BTreeSet<ObjectId> {
    let objects = world.bucket.objects.snapshot().into_iter().filter(|(_, body)| !body.is_empty());
    objects.filter_map(|(key, _)| ObjectId::parse(&key)).collect()
}

async fn save(client: &Client, name: &str) {
    let (ino, edits) = (make_file(client, name).await, vec![Edit::Append(Data("secret".into()))]);
    client.edit(ino, edits, async {}, Finish::Close).await.unwrap();
}

#[test]
fn no_put_lands_in_a_paused_volume_unless_its_head_says_that_one_may() {
    let service = Service { late: 0.03, ..Plan::calm().service };
    let (plan, mut landed, mut quiet) = (Plan { service, ..Plan::calm() }, 0, 0);
    for seed in 0..200 {
        enact(HOUR, &plan, seed, async |world| {
            let mut clients = mounts(world, 3).await;
            for (number, client) in clients.iter().enumerate() {
                save(client, &number.to_string()).await;
            }
            clients.rotate_left(seed as usize % 3);
            for client in &clients {
                let node = world.node(client.process.id).unwrap();
                if world.dice.chance(0.1) { world.kill(&node) } else { world.leave(&node).await }
            }
            world.leave(&world.node(mount(world).await.process.id).unwrap()).await;
            let (head, before) = (world.head().await, filled_objects(world));
            sleep(2 * LATENESS_MAX).await;
            let has_landed = !filled_objects(world).is_subset(&before);
            let may_land = head.unanswered_at.is_some() || !head.members.is_empty();
            assert!(may_land || !has_landed, "seed {seed}");
            landed += u32::from(has_landed);
            quiet += u32::from(!may_land);
        });
    }
    assert!(landed > 10 && quiet > 10, "{landed} and {quiet}");
}

#[test]
fn a_mount_that_wakes_after_its_lease_sends_none_of_its_segments_again() {
    for seed in 0..20 {
        let mut has_ended = false;
        enact(HOUR, &Plan::calm(), seed, async |world| {
            let clients = mounts(world, 2).await;
            let (steward, victim) = (&clients[0], &clients[1]);
            let ino = make_file(victim, "secret").await;
            world.bucket.outages.lock().push((Some(victim.process.id), Outage::Unanswered));
            let edits = vec![Edit::Append(Data("secret".into()))];
            let mut before = BTreeSet::new();
            let stall = async {
                sleep(Duration::from_millis(200)).await;
                let meanwhile = async {
                    sleep(Duration::from_secs(60)).await;
                    world.bucket.outages.lock().clear();
                    world.leave(&world.node(steward.process.id).unwrap()).await;
                    before = filled_objects(world);
                };
                futures::join!(
                    world.stall(victim, Fault::Pause, Duration::from_secs(90)),
                    meanwhile
                );
            };
            let _ = futures::join!(victim.edit(ino, edits, async {}, Finish::Close), stall);
            sleep(Duration::from_secs(10)).await;
            let is_victims =
                |it: &&ObjectId| matches!(it, ObjectId::Segment { writer, .. } if writer.0 == 2);
            assert_eq!(
                filled_objects(world).difference(&before).find(is_victims),
                None,
                "seed {seed}"
            );
            has_ended = true;
        });
        assert!(has_ended, "seed {seed}");
    }
}
