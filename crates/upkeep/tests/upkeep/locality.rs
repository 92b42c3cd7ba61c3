//! A subtree stays in few packs while its files are replaced.

use std::collections::BTreeSet;

use tarn_format::{Ino, ObjectId, Part, Place, Value};
use tarn_upkeep::Upkeep;

use crate::world::World;

const PACKAGES: u64 = 20;
const FILE_BYTES: usize = 20_000;

/// Each has two directories, whose numbers are far apart.
fn package_of(directory: Ino) -> u64 {
    directory.0 % 100
}

fn create(world: &mut World, ino: Ino, directory: Ino) {
    world.files.entry(ino).or_default().directory = directory;
    world.write(ino, 0, FILE_BYTES);
}

/// How many stretches of packs hold the files of `package`.
async fn stretches(world: &World, package: u64) -> usize {
    let is_its = |ino| {
        world.files.get(&ino).is_some_and(|it| !it.unlinked && package_of(it.directory) == package)
    };
    let index = world.index().await;
    let chunks = index
        .iter()
        .filter(|(key, _)| matches!(key.part(), Some(Part::Chunk(_))) && is_its(key.ino()));
    let places = BTreeSet::from_iter(chunks.map(|(_, value)| Place::decode(value).unwrap()));
    let is_near = |one: &Place, next: &Place| {
        one.object == next.object && next.offset - one.offset < 512 << 10
    };
    Vec::from_iter(places).chunk_by(is_near).count()
}

fn packs(world: &World) -> BTreeSet<ObjectId> {
    world.objects().into_keys().filter(|it| matches!(it, ObjectId::Repack { .. })).collect()
}

#[tokio::test(start_paused = true)]
async fn the_packs_of_many_visits_are_merged_in_the_order_of_the_tree_and_only_once() {
    let (mut world, mut numbers) = (World::new(), (1000..).map(Ino));
    for package in 0..PACKAGES {
        let [outer, inner] = [100, 200].map(|base| Ino(base + package));
        world.make_directory(outer, Ino::ROOT);
        world.make_directory(inner, outer);
        (0..200)
            .for_each(|file| create(&mut world, numbers.next().unwrap(), [outer, inner][file % 2]));
    }
    world.checkpoint().await;
    let (fresh, original) = (stretches(&world, 7).await, packs(&world));

    // Each visit's pack is too large and too full to be emptied for space.
    for visit in 0..6 {
        for ino in (1000 + visit..5000).step_by(31).map(Ino) {
            let directory = world.files[&ino].directory;
            world.unlink(ino);
            create(&mut world, numbers.next().unwrap(), directory);
        }
        world.checkpoint().await;
    }
    assert!(stretches(&world, 7).await >= fresh + 6);
    world.compact().await;
    assert_eq!(stretches(&world, 7).await, fresh + 1);
    assert!(!Upkeep::compaction_is_due(&world.head.manifest));
    let merged = packs(&world);
    assert!(merged.intersection(&original).count() >= original.len() - 1);
    world.compact().await;
    assert_eq!(packs(&world), merged);
    assert!(world.verify().await.is_empty());
}
