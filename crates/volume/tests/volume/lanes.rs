//! Which uncheckpointed batches count, and reading a volume that changes meanwhile.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::sync::OnceLock;

use bytes::Bytes;
use tarn_format::{DurableBatch, Epoch, LaneEnd, ObjectId, WriterId};
use tarn_upkeep::Upkeep;
use tarn_volume::{Depth, export};
use tempfile::TempDir;

use crate::fixture::{FILE, Fixture};

/// The content of `/file`, in a volume that must be sound.
async fn content(fixture: &Fixture) -> String {
    let (copy, exported) = fixture.export().await;
    assert_eq!(exported.problems, []);
    assert_eq!(fixture.problems(Depth::Data).await, [""; 0]);
    fs::read_to_string(copy.path().join("file")).unwrap()
}

#[tokio::test]
async fn batches_apply_once_each_in_the_order_of_their_stamps() {
    let fixture = Fixture::sample().await;
    let (one, two) = (fixture.register(), fixture.register());
    let earlier = fixture.overwrite(two, 1, 1, b"earlier ");
    fixture.append(two, 1, std::slice::from_ref(&earlier));
    fixture.append(one, 1, &[fixture.overwrite(one, 1, 2, b"later   ")]);
    fixture.append(one, 2, &[earlier]);
    assert_eq!(content(&fixture).await, "later   ");
}

#[tokio::test]
async fn batches_that_are_checkpointed_or_whose_writer_is_unlisted_do_not_count() {
    let fixture = Fixture::sample().await;
    let writer = fixture.register();
    fixture.edit_head(|head| head.members[0].checkpointed_sequence = 1);
    let unlisted = fixture.overwrite(WriterId(9), 1, 2, b"unlisted");
    fixture.append(writer, 1, &[fixture.overwrite(writer, 1, 1, b"indexed "), unlisted]);
    assert_eq!(content(&fixture).await, "imported");
}

#[tokio::test]
async fn a_lane_stops_at_a_hole_a_seal_or_its_recorded_end() {
    let fixture = Fixture::sample().await;
    let writer = fixture.register();
    fixture.append(writer, 1, &[fixture.overwrite(writer, 1, 1, b"first   ")]);
    fixture.append_early(writer, 3, 1, &[fixture.overwrite(writer, 3, 3, b"third   ")]);
    assert_eq!(content(&fixture).await, "first   ");
    fixture.put(ObjectId::Segment { writer, slot: 2 }, "");
    assert_eq!(content(&fixture).await, "first   ");
    fixture.append(writer, 2, &[fixture.overwrite(writer, 2, 2, b"second  ")]);
    assert_eq!(content(&fixture).await, "third   ");
    fixture.edit_head(|head| head.members[0].end = Some(LaneEnd { last_slot: 2, sealed: false }));
    assert_eq!(content(&fixture).await, "second  ");
}

#[tokio::test]
async fn a_batch_that_is_in_no_lane_is_a_problem() {
    let fixture = Fixture::sample().await;
    let writer = fixture.register();
    fixture.append(writer, 1, &[fixture.overwrite(writer, 2, 2, b"second  ")]);
    assert_eq!(fixture.problems(Depth::Metadata).await, ["batch 1 of writer 1 is in no lane"]);
}

/// The store as it would be once `batches`, the first slot of the only lane, were checkpointed and
/// compacted.
async fn after_upkeep(fixture: &Fixture, batches: &[DurableBatch]) -> BTreeMap<String, Bytes> {
    let before = fixture.backend.memory.snapshot();
    let upkeep =
        Upkeep::new(fixture.host.clone(), fixture.store.clone(), fixture.reader(), Epoch(1));
    let mut head = fixture.head();
    head.manifest = upkeep.checkpoint(&head.manifest, batches, 0).await.unwrap().manifest;
    (head.members[0].checkpointed_slot, head.members[0].checkpointed_sequence) = (1, 1);
    let survey = upkeep.survey(&head).await.unwrap();
    let compacted = upkeep.compact(survey, &[].into()).await.unwrap().apply(&head.manifest);
    fixture
        .edit_head(|stored| (stored.manifest, stored.members) = (compacted.manifest, head.members));

    let mut after = fixture.backend.memory.snapshot();
    for object in compacted.garbage.keys().chain([&batches[0].segment]) {
        after.remove(&object.to_string()).unwrap();
    }
    fixture.backend.reset(&before).await;
    after
}

#[tokio::test]
async fn upkeep_in_the_middle_of_a_job_makes_it_start_again() {
    for moment in ["log/00000001", "log/00000001/", "index/"] {
        let fixture = Fixture::sample().await;
        let writer = fixture.register();
        let batches = fixture.append(writer, 1, &[fixture.overwrite(writer, 1, 1, b"synced  ")]);
        let (before, after) =
            (fixture.backend.memory.snapshot(), after_upkeep(&fixture, &batches).await);

        *fixture.backend.trap.lock() = Some((moment.into(), after.clone()));
        assert_eq!(content(&fixture).await, "synced  ");
        fixture.backend.reset(&before).await;
        assert!(fixture.backend.trap.lock().replace((moment.into(), after)).is_none());
        assert_eq!(fixture.problems(Depth::Data).await, [""; 0]);
    }
}

/// A busy volume deletes its segments within seconds, so starting again might never end.
#[tokio::test]
async fn an_export_outlasts_the_segments_that_it_began_with() {
    let fixture = Fixture::sample().await;
    let writer = fixture.register();
    let batches = fixture.append(writer, 1, &[fixture.overwrite(writer, 1, 1, b"synced  ")]);
    let before = fixture.backend.memory.snapshot();
    fixture.backend.reset(&after_upkeep(&fixture, &batches).await).await;
    fixture.append(writer, 2, &[fixture.overwrite(writer, 2, 2, b"changed ")]);
    let mut later = fixture.backend.memory.snapshot();
    later.extend(before.clone().into_iter().filter(|(key, _)| key.starts_with("index/")));
    fixture.backend.reset(&before).await;
    *fixture.backend.trap.lock() = Some(("index/".into(), later));

    let (copy, _) = fixture.export().await;
    assert!(!fixture.keys().contains(&batches[0].segment.to_string()));
    assert_eq!(fs::read_to_string(copy.path().join("file")).unwrap(), "synced  ");
}

#[tokio::test]
async fn an_export_that_starts_again_keeps_just_the_files_that_are_still_right() {
    for is_overwritten in [false, true] {
        let (fixture, source) = (Fixture::empty(), TempDir::new().unwrap());
        for name in ["file", "other"] {
            fs::write(source.path().join(name), "imported").unwrap();
        }
        fixture.create(Some(source.path())).await.unwrap();
        let writer = fixture.register();
        let batches = fixture.append(writer, 1, &[fixture.overwrite(writer, 1, 1, b"synced  ")]);
        let before = fixture.backend.memory.snapshot();
        fixture.backend.reset(&after_upkeep(&fixture, &batches).await).await;
        if is_overwritten {
            fixture.append(writer, 2, &[fixture.overwrite(writer, 2, 2, b"changed ")]);
        }
        *fixture.backend.trap.lock() = Some(("repack/".into(), fixture.backend.memory.snapshot()));
        fixture.backend.reset(&before).await;

        let (target, first_copy) = (TempDir::new().unwrap(), OnceLock::new());
        let path = target.path().join("file");
        let staging = || fs::read_dir(target.path()).unwrap().next().unwrap().unwrap().path();
        let open_staged = || File::open(staging().join(FILE.to_string())).unwrap();
        let hold = |_| _ = first_copy.get_or_init(open_staged);
        let exported = export(fixture.host.clone(), fixture.store.clone(), target.path(), &hold);
        assert_eq!(exported.await.unwrap().progress.bytes_done, 16);
        let expected = if is_overwritten { "changed " } else { "synced  " };
        assert_eq!(fs::read_to_string(&path).unwrap(), expected);
        assert_eq!(fs::read_to_string(target.path().join("other")).unwrap(), "imported");
        assert_eq!(fs::read_dir(target.path()).unwrap().count(), 2);
        let links = first_copy.get().unwrap().metadata().unwrap().nlink();
        assert_eq!(links, u64::from(!is_overwritten));
    }
}
