//! Giving a paused volume another fast log, or none.

use std::collections::BTreeSet;

use tarn_format::{Encryption, FastLog, Head, HeadError, ObjectId};
use tarn_host::HostRef;
use tarn_store::{Store, StoreError};
use tarn_upkeep::{UpkeepError, history_of, read_timeline};

use crate::abandonment::check_gone;
use crate::first_contact::first_contact;
use crate::head::read_head;
use crate::purge::requests_end_in;
use crate::{VolumeError, retire};

/// What to do if the old log holds commits that have not been checkpointed into the main bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Uncheckpointed {
    /// Fail, and change nothing.
    Refuse,
    /// Go back to the last checkpoint, since the old log has been lost. Confirmed writes may
    /// vanish.
    Abandon,
}

/// What became of the old log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Moved {
    /// Its seals are left where they are, since they may still have writers to stop.
    pub old_log: Option<FastLog>,
    /// Whether it may still hold files' bytes, or come to.
    pub may_hold_data: bool,
    /// Whether the head then names it, so that a purge reaches it.
    pub is_left_to_purge: bool,
    /// How many lanes may have held commits that are now lost.
    pub abandoned_lanes: usize,
}

/// Has a volume that is not mounted keep its lanes under `url`, or else in its own bucket.
pub async fn move_log(
    host: HostRef,
    store: Store,
    url: Option<&str>,
    uncheckpointed: Uncheckpointed,
) -> Result<Moved, VolumeError> {
    let stored = read_head(&store).await?.ok_or(VolumeError::Missing)?;
    let old = match Head::decode(&stored.bytes) {
        Err(HeadError::Retired) if url.is_none() && uncheckpointed == Uncheckpointed::Abandon => {
            return Ok(Moved {
                old_log: retire::give_up_log(&store).await?,
                may_hold_data: true,
                is_left_to_purge: false,
                abandoned_lanes: 0,
            });
        }
        head => head?,
    };
    // The new log has no seals, so every writer's lease must have run out.
    check_gone(&store, &stored, &old.members).await?;
    let abandoned_lanes = old.members.iter().filter(|member| !member.is_checkpointed()).count();
    if abandoned_lanes > 0 && (uncheckpointed == Uncheckpointed::Refuse || old.log.is_none()) {
        return Err(VolumeError::Uncheckpointed);
    }
    if uncheckpointed == Uncheckpointed::Refuse {
        check_none_stranded(&old)?;
    }
    // A log that is down or lost must not stop the move away from it.
    let may_hold_data = old.log.is_some()
        && match delete_spent_segments(&store, &old).await {
            Ok(is_empty) => !is_empty || !requests_end_in(&store, &old, &stored).is_zero(),
            // It has been deleted, or this volume is a copy of another's prefix.
            Err(UpkeepError::Store(StoreError::LogLost(_))) => !store.is_log_probed(),
            Err(_) => true,
        };
    let is_left_to_purge =
        may_hold_data && uncheckpointed == Uncheckpointed::Refuse && !old.level.is_outdated();
    let (chosen, kept) = (store.chosen_encryption(), store.encryption());
    let encryption = Encryption { log: chosen.log.or(kept.log), objects: kept.objects };
    store.anticipate_encryption(encryption.clone());
    let log = match url {
        Some(url) => Some(store.start_log(url).await?),
        None => None,
    };
    let mut next = Head {
        revision: old.revision + 1,
        nonce: host.random(),
        steward: None,
        members: Vec::new(),
        stray_read_lease: false,
        long_read_lease_ms: 0,
        log,
        encryption,
        stranded: BTreeSet::new(),
        ..old.clone()
    };
    if is_left_to_purge {
        next.old_logs.get_or_insert_default().extend(old.log.clone());
    } else if uncheckpointed == Uncheckpointed::Abandon {
        next.old_logs = None;
    }
    if old.members.iter().any(|member| member.may_return()) {
        store.suspect_unanswered();
    }
    store.enter_findings(&mut next);
    // A compaction then looks for the packs that those writers left.
    next.manifest.totals.sealed_lanes += abandoned_lanes as u64;
    // A process that knows the old log must not join the new mounts without reading this head.
    next.secret.as_chunks_mut().0.fill_with(|| host.random().to_le_bytes());
    let found = store.replace(Head::KEY, &stored.version, next.encode()).await?;
    match found.as_ref().map(Head::decode) {
        // If our reply was lost, a mount may have swapped our head before we looked again.
        Some(Ok(found)) if found.secret == next.secret => {
            Ok(Moved { old_log: old.log, may_hold_data, is_left_to_purge, abandoned_lanes })
        }
        _ => Err(VolumeError::Overtaken),
    }
}

/// Deletes the log's segments that nothing needs at `head`, or ever will. Returns whether that was all of them.
async fn delete_spent_segments(store: &Store, head: &Head) -> Result<bool, UpkeepError> {
    let mut segments = first_contact(store, |store| async move { store.list_log().await }).await?;
    // A seal is empty.
    segments.retain(|listed| listed.size > 0);
    if segments.is_empty() {
        return Ok(true);
    }
    let points = read_timeline(store, &head.framing(), &history_of(head)).await?.points;
    let stranded =
        BTreeSet::from_iter(points.iter().flat_map(|it| &it.stranded).chain(&head.stranded));
    let is_spent = |object| {
        let ObjectId::Segment { writer, slot } = object else { return false };
        // The head has yet to be swapped, so a suspended member may have resumed, in later slots.
        writer < head.next_writer
            && head.member(writer).is_none_or(|member| slot <= member.checkpointed_slot)
            && head.members.iter().all(|member| member.is_checkpointed())
            && !stranded.contains(&object)
    };
    let keys = segments.iter().map(|listed| listed.key.clone());
    let spent = &Vec::from_iter(keys.filter(|key| ObjectId::parse(key).is_some_and(is_spent)));
    first_contact(store, |store| async move { store.delete(spent).await }).await?;
    Ok(spent.len() == segments.len())
}

/// Fails if the volume was closed through `store` while some file still depended on its fast log.
pub fn check_at_rest(store: &Store) -> Result<(), VolumeError> {
    match store.last_head_sent().and_then(|bytes| Head::decode(&bytes).ok()) {
        Some(head) if head.log.is_some() && head.steward.is_none() => check_none_stranded(&head),
        _ => Ok(()),
    }
}

fn check_none_stranded(head: &Head) -> Result<(), VolumeError> {
    head.stranded.first().map_or(Ok(()), |segment| Err(VolumeError::Stranded(*segment)))
}
