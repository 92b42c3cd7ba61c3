//! What is kept and what is dropped.

use std::collections::BTreeSet;

use bytes::Bytes;
use tarn_format::*;
use tarn_upkeep::Upkeep;

use crate::world::{WRITER, World};

/// Makes 40 changes for each checkpoint and compacts when it is due. Returns the most that was ever
/// stored, as a multiple of the bytes in files, and the most objects and runs.
async fn churn(
    world: &mut World,
    checkpoints: usize,
    change: impl Fn(&mut World),
) -> (f64, usize, usize) {
    let (mut ratio, mut objects, mut runs, mut compactions) = (0f64, 0, 0, 0);
    for _ in 0..checkpoints {
        (0..40).for_each(|_| change(world));
        world.checkpoint().await;
        let (sizes, linked) = (world.objects(), world.files.values().filter(|file| !file.unlinked));
        let live: usize = linked.map(|file| file.content.len()).sum();
        ratio = ratio.max(sizes.values().sum::<u64>() as f64 / live as f64);
        (objects, runs) = (objects.max(sizes.len()), runs.max(world.head.manifest.runs.len()));
        if Upkeep::compaction_is_due(&world.head.manifest) {
            world.compact().await;
            compactions += 1;
        }
    }
    println!(
        "{ratio:.2} times live, {objects} objects, {runs} runs, {compactions} compactions, {:?}",
        world.store.usage()
    );
    assert!(world.verify().await.is_empty());
    (ratio, objects, runs)
}

#[tokio::test(start_paused = true)]
async fn rewriting_files_for_ever_keeps_the_store_within_twice_their_size() {
    let mut world = World::new();
    (0..4000).for_each(|file| world.write(Ino(2 + file), 0, 16_000));
    let rewrite = |world: &mut World| world.write(Ino(2 + world.host.random() % 4000), 0, 16_000);
    let (ratio, objects, runs) = churn(&mut world, 500, rewrite).await;
    assert!(ratio < 2.0 && objects < 100 && runs <= 4);
}

#[tokio::test(start_paused = true)]
async fn overwriting_parts_of_a_large_file_does_too() {
    const SIZE: usize = 48 << 20;
    let mut world = World::new();
    (0..SIZE).step_by(1 << 20).for_each(|start| world.write(Ino(2), start, 1 << 20));
    let overwrite = |world: &mut World| {
        world.write(Ino(2), world.host.random() as usize % (SIZE - 32_000), 32_000);
    };
    let (ratio, objects, _) = churn(&mut world, 300, overwrite).await;
    assert!(ratio < 2.0 && objects < 150);
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_leaves_behind_chunks_that_are_dead_already() {
    let mut world = World::new();
    (0..10).for_each(|_| world.write(Ino(2), 0, 1000));
    world.checkpoint().await;
    assert!((1000..1100).contains(&world.head.manifest.totals.stored_bytes));
}

#[tokio::test(start_paused = true)]
async fn only_objects_that_nobody_can_commit_count_as_leaks() {
    let mut world = World::new();
    let (gone, future) = (WriterId(WRITER.0 - 1), WriterId(WRITER.0 + 1));
    let [past, present, next] = [1, 2, 3].map(Epoch);
    let hint = ObjectId::Hint { epoch: past, number: 1 };
    world.head.manifest.hint = Some(Place { object: hint, offset: 0, length: 1 });
    let seal = ObjectId::Segment { writer: gone, slot: 9 };
    let mut kept = BTreeSet::from([hint, seal]);
    let mut leaked = BTreeSet::new();
    for (writer, epoch) in [(gone, past), (WRITER, present), (future, next)] {
        let objects = if writer == gone { &mut leaked } else { &mut kept };
        objects
            .extend([ObjectId::Pack { writer, number: 7 }, ObjectId::Segment { writer, slot: 7 }]);
        objects.extend([ObjectId::Repack { epoch, number: 7 }, ObjectId::Run { epoch, number: 7 }]);
        objects.insert(ObjectId::Hint { epoch, number: 7 });
    }
    for object in kept.union(&leaked) {
        world.backend.overwrite(&object.to_string(), if *object == seal { "" } else { "x" }.into());
    }
    world.compact().await;
    assert_eq!(world.objects().into_keys().collect::<BTreeSet<_>>(), kept);
}

#[tokio::test(start_paused = true)]
async fn a_compaction_drops_void_locks_and_stray_keys_but_never_a_linked_inode() {
    let mut world = World::new();
    let locks = |ino, writer| -> Change {
        let family = LockFamily::Whole;
        let lock =
            FileLock { writer, owner: 1, pid: 1, family, exclusive: true, first: 0, last: 0 };
        (Key::new(ino, Part::Locks), Some(vec![lock].encode()))
    };
    let stray = (Key::new(Ino(4), Part::Tally(Seat(0))), Some(Bytes::new()));
    let changes = vec![locks(Ino(2), WRITER), locks(Ino(3), WriterId(1)), stray];
    [2, 3].into_iter().for_each(|ino| world.write(Ino(ino), 0, 10));
    world.commit(changes.clone(), Vec::new(), 0);
    world.checkpoint().await;

    let survey = world.upkeep.survey(&world.head).await.unwrap();
    assert_eq!(survey.orphans(), [Ino(4)]);
    let compacted = world.upkeep.compact(survey, &[Ino(3), Ino(4)].into()).await.unwrap();
    world.finish_compaction(compacted).await;
    let index = world.index().await;
    let remaining: Vec<_> = changes.iter().map(|(key, _)| index.contains_key(key)).collect();
    assert_eq!(remaining, [true, false, false]);
    assert!(world.verify().await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_compaction_with_too_much_to_move_leaves_the_next_one_due() {
    let mut world = World::new();
    // It is the number of chunks that exhausts a compaction's budget here, not their size.
    for file in 0..140_000 {
        world.write(Ino(2 + file), 0, 1);
        if file % 2000 == 1999 {
            world.checkpoint().await;
        }
    }
    world.compact().await;
    assert!(Upkeep::compaction_is_due(&world.head.manifest));
    assert!(world.objects().len() > 2);
    world.compact().await;
    assert!(!Upkeep::compaction_is_due(&world.head.manifest));
    assert_eq!(world.objects().len(), 2, "one run and one pack");
    assert!(world.verify().await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_hint_goes_when_the_files_that_it_copied_have_gone() {
    let mut world = World::new();
    let object = ObjectId::Hint { epoch: Epoch(1), number: 0 };
    world.backend.overwrite(&object.to_string(), vec![0; 1010].into());
    world.head.manifest.hint = Some(Place { object, offset: 1000, length: 10 });
    world.write(Ino(2), 0, 5000);
    for is_kept in [true, false] {
        world.checkpoint().await;
        world.compact().await;
        assert_eq!(world.objects().contains_key(&object), is_kept);
        assert_eq!(world.head.manifest.hint.is_some(), is_kept);
        world.unlink(Ino(2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_crash_makes_a_compaction_due_only_if_it_leaked_enough() {
    for (leaked, is_due) in [(1 << 20, false), (9 << 20, true)] {
        let mut world = World::new();
        (0..12).for_each(|file| world.write(Ino(2 + file), 0, 1 << 20));
        world.checkpoint().await;
        let pack = ObjectId::Pack { writer: WRITER, number: 999 };
        world.backend.overwrite(&pack.to_string(), vec![0; leaked].into());
        world.head.members.clear();
        world.head.manifest.totals.sealed_lanes = 1;
        assert!(Upkeep::compaction_is_due(&world.head.manifest), "nobody knows what it leaked");

        let weighed = world.upkeep.weigh(&world.head, vec![WRITER]).await.unwrap();
        weighed.apply(&mut world.head.manifest.totals);
        assert_eq!(world.head.manifest.totals.freed_bytes, leaked as u64);
        assert_eq!(Upkeep::compaction_is_due(&world.head.manifest), is_due);
    }
}
