//! Finding the inherited objects that a fork still needs, and copying them.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tarn_chunks::Reader;
use tarn_format::{Epoch, Head, Manifest, ObjectId};
use tarn_store::{Store, StoreError};
use tarn_upkeep::{history_of, packs_of};

use super::dependants::Snapshot;
use crate::chunk_check::{Chunks, blame};
use crate::head::swap;
use crate::lease::unless_overtaken;
use crate::stored_view::reader_of;
use crate::{OnProgress, Points, Problem, Progress, VolumeError};

/// Each is in memory twice, and most are packs of 8 MiB.
const OBJECTS_AT_ONCE: usize = 16;
const ATTEMPTS_MAX: usize = 4;

/// Copies what the fork with this `head` and these `snapshots` has inherited, and gives the number of bytes sent.
pub(super) async fn adopt(
    store: &Store,
    head: &Head,
    snapshots: &[Snapshot],
    show: OnProgress<'_>,
) -> Result<u64, VolumeError> {
    let mut objects = used_objects(store, head, snapshots).await?;
    objects.retain(|object| head.inherits(*object));
    check_chunks(store, head, snapshots).await?;
    let directory = head.kinship.clone().unwrap_or_default().adopted_directory();
    // An earlier detach did not end, and so could not tell the head of its last PUTs.
    if !store.list(&directory, None).await?.is_empty() {
        store.suspect_unanswered();
    }
    // A purge fails if it finds any copy. So this empty one warns those that are to come, and the head shows the others.
    let notice = format!("{directory}/{}", ObjectId::hint(Epoch(0), store.host().random()));
    swap(store, &notice, None, Bytes::new()).await?;
    let is_current = |now: &Head| {
        history_of(now).purges == history_of(head).purges
            && now.kinship.as_ref().is_some_and(|it| it.adopted.is_none())
    };
    let copies = copy_all(store, objects, &directory, show);
    let outcome = unless_overtaken(store, is_current, copies).await;
    // One that stays is an unused hint once the copies have been adopted.
    let is_in_doubt = outcome.is_err() && store.unanswered_at().is_some();
    if !is_in_doubt && !matches!(outcome, Err(VolumeError::Store(StoreError::Unavailable(_)))) {
        _ = store.delete(&[notice]).await;
    }
    outcome
}

/// Call it once the head shows the adoption. A detach whose notice still stands may have had its lease until then.
pub(super) async fn suspect_rivals(store: &Store, directory: &str) -> Result<(), StoreError> {
    if store.list(directory, None).await?.iter().any(|listed| listed.size == 0) {
        store.suspect_unanswered();
    }
    Ok(())
}

async fn copy_all(
    store: &Store,
    objects: BTreeSet<ObjectId>,
    directory: &str,
    show: OnProgress<'_>,
) -> Result<u64, VolumeError> {
    let count = objects.len() as u64;
    let mut copies = stream::iter(objects)
        .map(|it| copy(store, it, directory))
        .buffer_unordered(OBJECTS_AT_ONCE);
    let (mut progress, mut done, mut sent_bytes) = (Progress::default(), 0, 0);
    while let Some((size, sent)) = copies.try_next().await? {
        (done, sent_bytes, progress.bytes_done) =
            (done + 1, sent_bytes + sent, progress.bytes_done + size);
        // A fork's keys need not be able to list its ancestors, so the total is an estimate.
        show(Progress {
            bytes_total: progress.bytes_done + progress.bytes_done / done * (count - done),
            ..progress
        });
    }
    Ok(sent_bytes)
}

/// They include every inherited object that the volume can ever use again.
async fn used_objects(
    store: &Store,
    head: &Head,
    snapshots: &[Snapshot],
) -> Result<BTreeSet<ObjectId>, VolumeError> {
    let (reader, mut objects) = (reader_of(store, head), BTreeSet::new());
    let mut add = async |reader: &Reader,
                         Manifest { runs, hint, .. }: &Manifest,
                         may_have_other_packs: bool| {
        objects.extend(runs.iter().map(|run| run.contents).chain(*hint).map(|place| place.object));
        if may_have_other_packs {
            objects.extend(packs_of(reader, runs).await?);
        }
        Ok::<_, VolumeError>(())
    };
    // Only a rollback gives a point an inherited pack that the point before it lacks.
    let mut may_follow_rollback = true;
    for point in Points::read(store).await?.timeline.points {
        add(&reader, &point.manifest, may_follow_rollback).await?;
        may_follow_rollback = Some(point.horizon.next_repack.0) <= head.rolled_back_in;
    }
    add(&reader, &head.manifest, true).await?;
    // A snapshot may have runs under its own prefix.
    for snapshot in snapshots {
        add(&reader_of(&snapshot.store, head), &snapshot.head.manifest, true).await?;
    }
    Ok(objects)
}

/// Fails if a file needs an inherited chunk that is damaged. The ancestor's owner may yet mend that, but not its copy.
async fn check_chunks(
    store: &Store,
    head: &Head,
    snapshots: &[Snapshot],
) -> Result<(), VolumeError> {
    let (reader, points) = (reader_of(store, head), Points::read(store).await?);
    let own = points.timeline.points.iter().map(|it| &it.manifest).chain([&head.manifest]);
    let of_snapshots = snapshots.iter().map(|it| (&it.store, &it.head.manifest));
    let indexes = Vec::from_iter(own.map(|manifest| (store, manifest)).chain(of_snapshots));
    let (mut chunks, mut seen) = (Chunks::default(), BTreeSet::new());
    for (holder, manifest) in &indexes {
        let reader = reader_of(holder, head);
        for run in &manifest.runs {
            // Two snapshots can each have a run of their own under one name.
            let object = run.contents.object;
            let owner = holder.full_name_of_holder(head.volume, object);
            if seen.insert((owner.unwrap_or_else(|| holder.full_name(head.volume)), object)) {
                chunks.add(&reader, run).await?;
            }
        }
    }
    let inherited = |object, all| Ok(if head.inherits(object) { all } else { BTreeSet::new() });
    let (mut bad, mut problems) = (chunks.find_bad(store, &reader, inherited).await?, Vec::new());
    for (holder, manifest) in indexes {
        if !bad.is_empty() {
            let reader = reader_of(holder, head);
            blame(&reader, &manifest.runs, &mut bad, &mut problems).await?;
        }
    }
    problems.pop().map_or(Ok(()), |problem| Err(VolumeError::Damaged(problem)))
}

/// Gives the object's size, and how many bytes were sent.
///
/// The original may soon be deleted, so it is read anew to check the copy: a reply that was damaged would match its own copy.
async fn copy(store: &Store, object: ObjectId, directory: &str) -> Result<(u64, u64), VolumeError> {
    let (name, key, mut sent) = (object.to_string(), format!("{directory}/{object}"), 0);
    for _ in 0..ATTEMPTS_MAX {
        match futures::try_join!(store.read_if_present(&name), store.read_if_present(&key))? {
            (Some(original), Some(copy)) if original.bytes == copy.bytes => {
                return Ok((copy.bytes.len() as u64, sent));
            }
            (Some(original), copy) => {
                sent += original.bytes.len() as u64;
                swap(store, &key, copy.map(|copy| copy.version), original.bytes).await?;
            }
            // Nothing depends on a hint.
            (None, _) if matches!(object, ObjectId::Hint { .. }) => return Ok((0, sent)),
            (None, _) => return Err(VolumeError::Damaged(Problem::Missing(object))),
        }
    }
    Err(VolumeError::Unfaithful(format!("object {key}")))
}
