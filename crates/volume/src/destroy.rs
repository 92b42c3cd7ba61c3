//! Deleting a volume, and nothing else that shares its prefix.

use tarn_format::{Head, HeadError, Phase, Stage, StandIn, WriterId};
use tarn_store::{Object, Store, StoreError};

use crate::abandonment::check_gone;
use crate::deletion::{Destroyed, after, list_doomed};
use crate::head::{read_head, swap_head, writer_of};
use crate::history::volume_of;
use crate::pins::check_no_orphans;
use crate::purge::{await_readers_signs, sweep_log};
use crate::snapshots::free_damaged_name;
use crate::{SnapshotName, VolumeError, list_snapshots, open_snapshot, retire};

/// Deletes a volume that is not mounted, or what an interrupted `create` or `destroy` left.
///
/// The head is first swapped for a marker, so nobody mounts half a volume, or creates a new one among
/// the remains. However long this is paused, it cannot harm a later volume: see [`StandIn`].
pub async fn destroy(store: Store) -> Result<Destroyed, VolumeError> {
    let stored = read_head(&store).await?;
    destroy_as_found(store, stored).await
}

/// The same, but it refuses a volume or a snapshot that is finished, or that is finished while this is paused.
pub async fn destroy_unfinished(store: Store) -> Result<Destroyed, VolumeError> {
    let stored = read_head(&store).await?;
    match stored.as_ref().map(|it| Head::decode(&it.bytes)) {
        Some(Ok(_)) => Err(VolumeError::Exists),
        _ => destroy_as_found(store, stored).await,
    }
}

/// It changes nothing unless the head is still the one that was `stored`, or that was retired already.
async fn destroy_as_found(store: Store, stored: Option<Object>) -> Result<Destroyed, VolumeError> {
    if let Some(stored) = &stored
        && let Ok(head) = Head::decode_in_any_phase(&stored.bytes)
        && (head.kinship.is_some() || head.log.is_some())
    {
        return destroy_by_retiring(&store, head, stored).await;
    }
    if stored.is_none() {
        check_no_orphans(&store).await?;
    }
    destroy_by_marking(&store, stored).await
}

/// For a command that writes objects without a mount, and so does not keep its volume from being destroyed.
/// If that has happened, this deletes what it has written since. Beside a later volume, only its `adopted` directory is surely its own.
pub async fn sweep_after<T>(
    outcome: &Result<T, VolumeError>,
    store: &Store,
    adopted: Option<String>,
) {
    // A store that has failed the command would only hold up its error.
    if outcome.as_ref().is_err_and(|it| {
        !matches!(it, VolumeError::Store(StoreError::Unavailable(_)) | VolumeError::Interrupted)
    }) {
        _ = sweep_if_destroyed(store, adopted).await;
    }
}

async fn sweep_if_destroyed(store: &Store, adopted: Option<String>) -> Result<(), VolumeError> {
    // A store that has read the old head would refuse to show a later volume's.
    let store = &volume_of(store)?;
    let Some(stored) = read_head(store).await? else { return Ok(()) };
    match Head::decode_in_any_phase(&stored.bytes) {
        Err(HeadError::StandIn(found)) if found.stage != Stage::Creating => {
            destroy_by_marking(store, Some(stored)).await.map(drop)
        }
        Ok(head)
            if let Some(adopted) = adopted
                && adopted != head.kinship.clone().unwrap_or_default().adopted_directory() =>
        {
            let listing = store.list(&adopted, None).await?;
            Ok(store.delete(&Vec::from_iter(listing.into_iter().map(|it| it.key))).await?)
        }
        _ => retire::reclaim_with_ancestors(store).await.map(drop),
    }
}

/// It changes nothing unless the head is still the one that was `stored`.
async fn destroy_by_marking(
    store: &Store,
    stored: Option<Object>,
) -> Result<Destroyed, VolumeError> {
    let marker = mark(store, stored).await?;
    let doomed = list_doomed(store).await?;
    // If a rival has finished the job, the listing may be of the next volume.
    let Some(head) = read_head(store).await?.filter(|head| head.bytes == marker.encode()) else {
        return Ok(Destroyed::default());
    };
    let keys: Vec<_> = doomed.iter().map(|listed| listed.key.clone()).collect();
    store.delete(&keys).await?;
    let finished = StandIn { stage: Stage::Destroyed, ..marker };
    swap_head(store, Some(head.version), finished.encode()).await?;
    let mut destroyed = Destroyed::default();
    destroyed.count(&doomed);
    Ok(destroyed)
}

/// Frees a snapshot's name, and deletes whatever none of its forks needs.
pub async fn delete_snapshot(store: Store, name: &SnapshotName) -> Result<Destroyed, VolumeError> {
    match open_snapshot(&store, name).await {
        Err(VolumeError::DamagedName(_)) if free_damaged_name(&store, name).await? => {
            Ok(Destroyed { has_left_snapshot: true, ..Destroyed::default() })
        }
        snapshot => destroy(snapshot?).await,
    }
}

/// Destroys a volume whose head says what a marker could not: who its relatives are, or where its
/// fast log is.
async fn destroy_by_retiring(
    store: &Store,
    head: Head,
    stored: &Object,
) -> Result<Destroyed, VolumeError> {
    if head.phase() == Phase::Retired {
        return finish_beside_readers(store, retire::finish(store).await?).await;
    }
    let head = unmounted(store, head, stored).await?;
    let snapshots = if head.has_pins() { list_snapshots(store).await? } else { Vec::new() };
    if !snapshots.is_empty() {
        let names = snapshots.iter().map(|snapshot| snapshot.name.to_string());
        return Err(VolumeError::HasSnapshots(names.collect()));
    }
    // Change nothing unless the fast log can be deleted too. One that is not there may only be
    // at another endpoint.
    store.check_log().await?;
    for log in head.old_logs.iter().flatten() {
        // Whoever moved away from it may have deleted it since.
        if let Err(error) = sweep_log(store, log).await {
            tracing::warn!("files' bytes may be left in the old fast log at {}: {error}", log.url);
        }
    }
    finish_beside_readers(store, retire::retire(store, head, &stored.version).await?).await
}

/// The last reader to leave finishes the job, so this must if they have all just died.
async fn finish_beside_readers(store: &Store, so_far: Destroyed) -> Result<Destroyed, VolumeError> {
    // A snapshot's volume does that in its next `tarn gc`.
    let is_snapshot = store.url().is_ok_and(|url| url.rsplit('/').nth(1) == Some("snapshot"));
    if so_far.dependants == 0 || is_snapshot || !await_readers_signs(store).await? {
        return Ok(so_far);
    }
    let rest = retire::finish(store).await?;
    Ok(Destroyed {
        objects: so_far.objects + rest.objects,
        bytes: so_far.bytes + rest.bytes,
        ..rest
    })
}

async fn mark(store: &Store, stored: Option<Object>) -> Result<StandIn, VolumeError> {
    let next_writer = match stored.as_ref().map(|it| (Head::decode(&it.bytes), it)) {
        Some((Err(HeadError::StandIn(found)), _)) => match found.stage {
            Stage::Creating => found.next_writer,
            Stage::Destroying => return Ok(found),
            Stage::Destroyed => found.next_writer.max(writer_after_remains(store).await?),
        },
        Some((head, stored)) => unmounted(store, head?, stored).await?.next_writer,
        None => writer_after_remains(store).await?,
    };
    // Even a volume that was never mounted uses an id up, so that no marker is like another.
    let marker = StandIn { stage: Stage::Destroying, next_writer: after(next_writer) };
    let found = swap_head(store, stored.map(|it| it.version), marker.encode()).await?;
    if found == Some(marker.encode()) { Ok(marker) } else { Err(VolumeError::Overtaken) }
}

/// Where there is no volume, an id that none of the objects there has. It fails if there are none.
async fn writer_after_remains(store: &Store) -> Result<WriterId, VolumeError> {
    let remains = list_doomed(store).await?;
    let last = remains.iter().map(|listed| writer_of(&listed.key)).max();
    Ok(last.ok_or(VolumeError::Missing)?.map_or(WriterId(1), after))
}

/// A member whose lane has been sealed is only suspended, and may yet resume.
async fn unmounted(store: &Store, head: Head, stored: &Object) -> Result<Head, VolumeError> {
    let mounts: Vec<_> = head.members.iter().filter(|it| it.may_return()).collect();
    check_gone(store, stored, mounts).await?;
    Ok(head)
}
