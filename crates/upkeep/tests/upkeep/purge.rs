//! What a purge removes, what it must keep, and what it says that it has left.

use std::collections::{BTreeMap, BTreeSet};

use tarn_format::{ChunkId, Extent, History, Ino, Key, ObjectId, Purge, Value};
use tarn_upkeep::{Difference, Pins, Residue, find_residue};

use crate::world::{WRITER, World, attributes, reader};

const FILE: Ino = Ino(2);

async fn purge(world: &mut World) -> Vec<Residue> {
    let history = History { purges: 1, purge: Some(Purge::Scrubbing), ..History::default() };
    world.head.history = Some(Box::new(history));
    world.compact().await;
    residue(world).await
}

async fn residue(world: &World) -> Vec<Residue> {
    let reader = reader(&world.host, &world.store);
    let pins = Pins::new(world.store.clone(), reader.clone());
    find_residue(&world.store, &reader, &world.head, &pins).await.unwrap()
}

fn is_stored(world: &World, secret: &[u8]) -> bool {
    world.backend.snapshot().values().any(|body| body.windows(secret.len()).any(|it| it == secret))
}

fn packs(world: &World) -> Vec<ObjectId> {
    world.objects().into_keys().filter(|it| matches!(it, ObjectId::Pack { .. })).collect()
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_generation_stays_only_while_its_writer_is_listed() {
    let mut world = World::new();
    world.write(FILE, 0, 1000);
    world.checkpoint().await;
    let secret = world.files[&FILE].content.clone();
    let (unfinished, extent) =
        (Key::extent(FILE, 1, 1000), world.index().await.remove(&Key::extent(FILE, 0, 1000)));
    world.commit_metadata(vec![(unfinished.clone(), extent)]);
    world.write(FILE, 0, 1000);
    world.checkpoint().await;
    world.head.members[0].checkpointed_sequence = 3;
    purge(&mut world).await;
    assert!(world.index().await.contains_key(&unfinished) && is_stored(&world, &secret));

    world.head.members.clear();
    assert!(purge(&mut world).await.is_empty());
    assert!(!is_stored(&world, &secret));
    assert!(world.verify().await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_pack_that_was_never_handed_over_is_scrubbed_too() {
    let mut world = World::new();
    world.write(FILE, 0, 100_000);
    let secret = world.files[&FILE].content[..100].to_vec();
    world.commit_metadata(vec![(Key::pack(packs(&world)[0]), None)]);
    world.write(FILE, 0, 100);
    world.checkpoint().await;
    world.head.members.clear();
    assert!(matches!(residue(&world).await[..], [Residue::Tainted(_)]));
    assert!(purge(&mut world).await.is_empty());
    assert!(!is_stored(&world, &secret));
    assert!(world.verify().await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn damaged_packs_stop_only_one_compaction_and_a_purge_names_them_all() {
    let mut world = World::new();
    (2..7).for_each(|ino| world.write(Ino(ino), 0, 100_000));
    let secret = world.files[&Ino(6)].content[..100].to_vec();
    world.write(Ino(6), 0, 100);
    world.checkpoint().await;
    let damaged = BTreeSet::from_iter(packs(&world).into_iter().take(3));
    for pack in &damaged {
        world.backend.overwrite(&pack.to_string(), vec![1; world.objects()[pack] as usize].into());
    }
    assert!(world.start_compaction(|_| false).await.is_err());
    world.compact().await;

    world.restart();
    let named = purge(&mut world).await.into_iter().map(|residue| match residue {
        Residue::Unreadable(tarn_chunks::ReadError::Damaged(pack, _)) => pack,
        other => panic!("{other}"),
    });
    assert_eq!(BTreeSet::from_iter(named), damaged);
    assert!(!is_stored(&world, &secret));
}

#[tokio::test(start_paused = true)]
async fn a_file_with_more_extents_than_fit_in_memory_is_copied_and_purged() {
    const FRAGMENTS: u64 = 530_000;
    let mut world = World::new();
    world.write(FILE, 0, 1);
    world.write(FILE, 1, 1000);
    world.write(FILE, 1001, 1000);
    world.write(Ino(3), 0, 1000);
    world.checkpoint().await;
    let content = world.files[&FILE].content.clone();
    // The oldest chunk has so many extents that all the others are beyond the first reading.
    let first = ChunkId { writer: WRITER, number: 1 };
    let extent = Extent { length: 1, chunk: first, skip: 0 }.encode();
    let fragment = |end| (Key::extent(FILE, 0, end), Some(extent.clone()));
    world.commit_metadata(
        (2002..2002 + FRAGMENTS).map(fragment).chain([attributes(FILE, 1)]).collect(),
    );
    world.files.get_mut(&FILE).unwrap().content.resize(2001 + FRAGMENTS as usize, content[0]);
    world.write(FILE, 1, 1100);
    world.checkpoint().await;

    let reader = reader(&world.host, &world.store);
    let whole =
        BTreeMap::from_iter(world.index().await.into_iter().map(|(key, it)| (key, Some(it))));
    let stored = (&reader, &world.head.manifest.runs[..]);
    let mut difference = Difference::between((&reader, &[]), whole, stored).await.unwrap();
    while let Some(step) = difference.next(u64::MAX).await.unwrap() {
        assert_eq!(step.bytes, 0, "a copy that has every chunk is sent one again");
    }

    assert!(purge(&mut world).await.is_empty());
    assert!(!is_stored(&world, &content[1..101]) && !is_stored(&world, &content[1001..1101]));
    assert!(world.verify().await.is_empty());
}
