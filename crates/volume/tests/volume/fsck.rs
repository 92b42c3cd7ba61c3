//! Each kind of damage, and what `fsck` says of it.

use bytes::Bytes;
use tarn_format::*;
use tarn_volume::Depth;

use crate::fixture::{FILE, Fixture, INNER, LINK, OUTER, batch, put};

const CHUNK: ChunkId = ChunkId { writer: WriterId(0), number: 1 };

async fn problems_after(changes: Vec<Change>) -> Vec<String> {
    let fixture = Fixture::sample().await;
    let writer = fixture.register();
    let batch = batch(writer, 1, 1, changes).into();
    fixture.append(writer, 1, &[LooseBatch { batch, frames: Vec::new(), is_marked: false }]);
    fixture.problems(Depth::Data).await
}

async fn edit(ino: Ino, edit: impl FnOnce(&mut Attributes)) -> Change {
    let mut attributes = Fixture::sample().await.value(ino, Part::Attributes).await;
    edit(&mut attributes);
    put(ino, Part::Attributes, &attributes)
}

fn name(directory: Ino, name: &str, ino: Ino, kind: Kind) -> Change {
    put(directory, Part::Entry(name.as_bytes()), &Entry { ino, kind })
}

fn delete(ino: Ino, part: Part<'_>) -> Change {
    (Key::new(ino, part), None)
}

fn tally(directory: Ino, subdirectories: i64) -> Change {
    put(directory, Part::Tally(Seat(1)), &Tally { subdirectories, ..Tally::default() })
}

fn extent(end: u64, length: u32, skip: u32) -> Change {
    put(FILE, Part::Extent(end), &Extent { length, chunk: CHUNK, skip })
}

#[tokio::test]
async fn a_moved_directory_and_a_ragged_orphan_are_sound() {
    let moved = vec![
        delete(OUTER, Part::Entry(b"inner")),
        name(Ino::ROOT, "moved", INNER, Kind::Directory),
        edit(INNER, |it| it.parent = Ino::ROOT).await,
        tally(OUTER, -1),
        tally(Ino::ROOT, 1),
    ];
    let orphan = vec![
        delete(Ino::ROOT, Part::Entry(b"file")),
        edit(FILE, |it| it.links = 0).await,
        delete(FILE, Part::Chunk(CHUNK)),
    ];
    assert_eq!(problems_after([moved, orphan].concat()).await, [""; 0]);
}

#[tokio::test]
async fn every_fault_in_the_metadata_is_found() {
    let cycle = vec![
        delete(Ino::ROOT, Part::Entry(b"outer")),
        tally(Ino::ROOT, -1),
        name(INNER, "outer", OUTER, Kind::Directory),
        tally(INNER, 1),
        edit(OUTER, |it| it.parent = INNER).await,
    ];
    let twice = vec![name(Ino::ROOT, "again", INNER, Kind::Directory), tally(Ino::ROOT, 1)];
    let garbled = (Key::new(FILE, Part::Locks), Some(Bytes::from_static(&[9])));
    let cases = [
        (cycle, "inode 4 cannot be reached from the root"),
        (twice, "inode 5 has 4 for its parent and is in [1, 4]"),
        (
            vec![edit(INNER, |it| it.parent = Ino::ROOT).await],
            "inode 5 has 1 for its parent and is in [4]",
        ),
        (vec![delete(Ino::ROOT, Part::Attributes)], "inode 1 should be the root directory"),
        (vec![delete(Ino::ROOT, Part::Entry(b"file"))], "inode 2 cannot be reached from the root"),
        (vec![name(OUTER, "x", Ino(99), Kind::File)], "inode 4 names inode 99, which is gone"),
        (vec![edit(FILE, |it| it.links = 0).await], "inode 1 names inode 2, which is gone"),
        (vec![name(OUTER, "x", FILE, Kind::File)], "inode 2 counts 1 links and has 2"),
        (vec![tally(OUTER, 1)], "inode 4 counts 4 links and has 3"),
        (vec![name(Ino::ROOT, "file", FILE, Kind::Fifo)], "inode 2 is a File listed as a Fifo"),
        (vec![tally(FILE, 0)], "inode 2 is a File with directory entries"),
        (vec![name(OUTER, "../x", FILE, Kind::File)], "the index entry 4/\"../x\" does not decode"),
        (vec![garbled], "the index entry 2/Locks does not decode"),
        (vec![delete(LINK, Part::Target)], "inode 3 is a symbolic link with no target"),
        (vec![edit(LINK, |it| it.size = 9).await], "inode 3 has a size of 9 and a target of 4"),
        (vec![extent(4, 4, 0)], "inode 2 has an empty or overlapping extent that ends at 8"),
        (vec![extent(9, 1, 0)], "inode 2 has a size of 8 and extents up to 9"),
        (vec![extent(8, 4, 0)], "inode 2 has 8 bytes allocated and 4 in extents"),
        (vec![extent(8, 8, 1)], "inode 2 has an extent that is longer than its chunk"),
        (
            vec![delete(FILE, Part::Chunk(CHUNK))],
            "inode 2 has no place for the chunk of the extent that ends at 8",
        ),
    ];
    for (changes, expected) in cases {
        assert_eq!(problems_after(changes).await.first().map(String::as_str), Some(expected));
    }
}

#[tokio::test]
async fn every_missing_truncated_swapped_or_flipped_object_is_named() {
    let fixture = Fixture::sample().await;
    let writer = fixture.register();
    fixture.append(
        writer,
        1,
        &[LooseBatch {
            batch: batch(writer, 1, 1, vec![]).into(),
            frames: vec![],
            is_marked: false,
        }],
    );
    fixture.append(writer, 2, &[]);
    let sound = fixture.backend.memory.snapshot();
    let last_segment = ObjectId::Segment { writer, slot: 2 }.to_string();
    for (key, body) in sound.iter().filter(|(key, _)| **key != last_segment && *key != Head::KEY) {
        let flipped =
            (0..body.len()).map(|at| [&body[..at], &[body[at] ^ 1], &body[at + 1..]].concat());
        let others = [body.slice(..body.len() - 1), sound[&last_segment].clone(), Bytes::new()];
        for damaged in flipped.map(Bytes::from).chain(others).map(Some).chain([None]) {
            fixture.backend.reset(&sound).await;
            match damaged {
                Some(body) => fixture.put(key, body),
                None => fixture.store.delete(std::slice::from_ref(key)).await.unwrap(),
            }
            let problems = fixture.problems(Depth::Data).await;
            assert!(problems.iter().any(|it| it.contains(key)), "{key}: {problems:?}");
        }
    }
}

#[tokio::test]
async fn live_objects_on_the_garbage_list_and_missing_seals_are_found() {
    let fixture = Fixture::sample().await;
    let seal = ObjectId::Segment { writer: fixture.register(), slot: 1 };
    let run = fixture.head().manifest.runs[0].contents.object;
    fixture.edit_head(|head| {
        head.garbage.objects.push(run);
        head.members[0].end = Some(LaneEnd { last_slot: 0, sealed: true });
    });
    let expected = [
        format!("object {seal} is missing"),
        format!("object {run} is both in use and on the garbage list"),
    ];
    assert_eq!(fixture.problems(Depth::Metadata).await, expected);
}
