//! A store that has lost something. That may cost the files concerned, but must not stop upkeep.

use tarn_chunks::ReadError;
use tarn_format::{Ino, ObjectId};
use tarn_upkeep::Upkeep;

use crate::world::World;

#[tokio::test(start_paused = true)]
async fn lost_inline_chunks_do_not_stop_checkpointing() {
    let mut world = World::new();
    let segments = [2, 3, 4, 5].map(|ino| {
        world.write(Ino(ino), 0, 1000);
        world.last_segment()
    });
    world.store.delete(&[segments[1].to_string()]).await.unwrap();
    world.backend.overwrite(&segments[2].to_string(), vec![0; 2000].into());
    world.checkpoint().await;
    world.compact().await;

    let lost = world.verify().await.into_iter().map(|(ino, error)| match error {
        ReadError::Missing(object) => (ino, object),
        error => panic!("{error}"),
    });
    assert_eq!(lost.collect::<Vec<_>>(), [(Ino(3), segments[1]), (Ino(4), segments[2])]);
}

#[tokio::test(start_paused = true)]
async fn a_chunk_that_a_checkpoint_could_not_read_is_moved_once_it_can_be() {
    let mut world = World::new();
    let [_, segment] = [2, 3].map(|ino| {
        world.write(Ino(ino), 0, 1000);
        world.last_segment()
    });
    let original = world.backend.snapshot()[&segment.to_string()].clone();
    world.backend.overwrite(&segment.to_string(), vec![0; original.len()].into());
    world.checkpoint_sparingly().await;
    assert!(Upkeep::compaction_is_due(&world.head.manifest));
    world.head.members.clear();
    world.compact().await;
    assert!(world.objects().contains_key(&segment));

    world.backend.overwrite(&segment.to_string(), original);
    world.compact().await;
    world.compact().await;
    assert!(!world.objects().contains_key(&segment));
    assert!(world.verify().await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_damaged_pack_stops_one_compaction_and_is_then_left_alone() {
    let mut world = World::new();
    (2..5).for_each(|ino| world.write(Ino(ino), 0, 100_000));
    world.checkpoint().await;
    let damaged =
        world.objects().into_keys().find(|it| matches!(it, ObjectId::Pack { .. })).unwrap();
    let original = world.backend.snapshot()[&damaged.to_string()].clone();
    world.backend.overwrite(&damaged.to_string(), original.slice(1..));

    assert!(world.start_compaction(|_| false).await.is_err());
    world.compact().await;
    assert_eq!(world.objects().len(), 3, "the run, the damaged pack, and the other two in one");
    world.backend.overwrite(&damaged.to_string(), original);
    assert!(world.verify().await.is_empty());
}
