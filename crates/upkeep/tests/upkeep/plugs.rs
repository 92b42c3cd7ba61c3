//! Which slots a purge plugs, and what cleanup makes of the plugs.

use std::collections::BTreeSet;
use std::time::Duration;

use tarn_format::{ObjectId, WriterId};
use tarn_store::REQUEST_LIFE;
use tarn_upkeep::{plug_lanes, plug_objects};
use tokio::time::Instant;

use crate::world::{WRITER, World};

const WINDOW: u64 = 16;
const GONE: WriterId = WriterId(WRITER.0 - 1);

fn slot(writer: WriterId, slot: u64) -> ObjectId {
    ObjectId::Segment { writer, slot }
}

/// What is stored after two purges that began with `empty` objects, and how long they took.
async fn plugged(empty: &[ObjectId]) -> (BTreeSet<ObjectId>, Duration) {
    let (world, began) = (World::new(), Instant::now());
    empty.iter().for_each(|object| world.backend.overwrite(&object.to_string(), "".into()));
    plug_lanes(&world.store, &world.head, WINDOW).await.unwrap();
    let (first, took) = (world.objects(), began.elapsed());
    plug_lanes(&world.store, &world.head, WINDOW).await.unwrap();
    assert_eq!(world.objects(), first, "a second purge added plugs");
    (first.into_keys().collect(), took)
}

#[tokio::test(start_paused = true)]
async fn a_sealed_lane_is_plugged_to_the_end_of_its_window() {
    for seal in [1, 16, 17, 33, 100] {
        let expected = BTreeSet::from_iter((1..=seal + WINDOW).map(|it| slot(GONE, it)));
        assert_eq!(plugged(&[slot(GONE, seal)]).await.0, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn no_slot_of_a_member_or_of_a_later_writer_is_plugged() {
    let ends = [WRITER, WriterId(WRITER.0 + 1)].map(|it| [slot(it, 9), ObjectId::warning(it, 5)]);
    assert_eq!(plugged(&ends.concat()).await.0, BTreeSet::from_iter(ends.concat()));
}

#[tokio::test(start_paused = true)]
async fn a_long_lane_is_waited_out_instead() {
    let warning = ObjectId::warning(GONE, 1 << 40);
    let (stored, took) = plugged(&[warning]).await;
    assert!(stored == BTreeSet::from([warning]) && took >= REQUEST_LIFE);
}

#[tokio::test(start_paused = true)]
async fn a_plug_replaces_nothing_and_outlasts_a_compaction() {
    let mut world = World::new();
    let [free, taken] = [1, 2].map(|number| ObjectId::Pack { writer: GONE, number });
    world.backend.overwrite(&taken.to_string(), "late".into());
    plug_objects(&world.store, &[free, taken].map(|it| it.to_string()).into()).await.unwrap();
    assert_eq!(world.backend.snapshot()[&taken.to_string()], "late");
    world.compact().await;
    assert_eq!(Vec::from_iter(world.objects().into_keys()), [free]);
}
