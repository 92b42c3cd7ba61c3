//! Freeing a paused fork from its ancestors, in place. See `journal/copy-and-detach.md`.
//!
//! 1. Copy every inherited object that its index, its points or its snapshots use, unchanged, into a directory of its own.
//! 2. Mark those as *adopted* in its head. Whoever reads that head looks for them there from then on.
//! 3. Point its snapshots' heads there too, and check that nobody else who has pinned it still relies on the ancestors.
//! 4. Take its pin off its parent, and then its ancestors out of its head.
//!
//! It is whole after each step, and another run goes on from there.

mod adoption;
mod dependants;

use tarn_format::{Head, Kinship};
use tarn_store::{Store, StoreError};

use self::adoption::{adopt, suspect_rivals};
use self::dependants::{check_dependants, redirect_snapshots};
use crate::destroy::sweep_after;
use crate::head::{check_paused, check_same_volume, enter_findings, read_head};
use crate::stored_view::current_head;
use crate::{OnProgress, VolumeError, retire};

/// What detaching did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Detached {
    /// The volume that it was a fork of, unless it stood alone already.
    pub parent: Option<String>,
    /// The size of the objects that were copied.
    pub sent_bytes: u64,
    /// Whether its pin is still on its parent, which these keys may not change.
    pub has_left_pin: bool,
}

/// Has a volume that is not mounted need nothing of any other.
pub async fn detach(store: Store, progress: OnProgress<'_>) -> Result<Detached, VolumeError> {
    let head = current_head(&store).await?;
    let outcome = free(&store, head.clone(), progress).await;
    sweep_after(&outcome, &store, head.kinship.map(|it| it.adopted_directory())).await;
    outcome
}

async fn free(
    store: &Store,
    head: Head,
    progress: OnProgress<'_>,
) -> Result<Detached, VolumeError> {
    let kinship = head.kinship.clone().unwrap_or_default();
    let Some(parent) = kinship.ancestors.last().cloned() else { return Ok(Detached::default()) };
    let is_adopted = kinship.adopted.is_some();
    let kinship = Kinship { adopted: Some((parent.last_epoch, parent.next_writer)), ..*kinship };
    let mut detached = Detached { parent: Some(parent.url), ..Detached::default() };
    check_paused(&head)?;
    let snapshots = check_dependants(store, &kinship).await?;
    if !is_adopted {
        detached.sent_bytes = adopt(store, &head, &snapshots, progress).await?;
        amend(store, &head, |next| {
            // To delete these did nothing until now, so the history has not held them back.
            next.garbage.objects.retain(|object| !head.inherits(*object));
            // This makes a compaction due, which finds those that only the history needs.
            let has_points = next.history.as_ref().is_some_and(|it| it.has_earlier_points());
            next.manifest.totals.postponed_packs += u64::from(has_points);
            next.manifest.totals.inherited_bytes = None;
            next.kinship.get_or_insert_default().adopted = kinship.adopted;
        })
        .await?;
    }
    suspect_rivals(store, &kinship.adopted_directory()).await?;
    redirect_snapshots(store, &kinship).await?;
    match retire::release(store, &kinship).await {
        Ok(Some(parent)) => {
            retire::reclaim_with_ancestors(&parent).await.or_else(unless_refused)?;
        }
        Ok(None) => {}
        Err(StoreError::Refused(_)) => detached.has_left_pin = true,
        Err(error) => return Err(error.into()),
    }
    let forget_ancestors = |next: &mut Head| {
        let kinship = next.kinship.get_or_insert_default();
        (kinship.ancestors, kinship.pin) = (Vec::new(), None);
    };
    amend(store, &head, forget_ancestors).await.map(|()| detached)
}

/// A fork's keys need not be able to finish destroying its parent.
fn unless_refused<T: Default>(error: VolumeError) -> Result<T, VolumeError> {
    if matches!(error, VolumeError::Store(StoreError::Refused(_))) {
        Ok(T::default())
    } else {
        Err(error)
    }
}

/// Changes the head of the volume that once had `earlier`, which may have been mounted since but must not be now.
async fn amend(
    store: &Store,
    earlier: &Head,
    change: impl FnOnce(&mut Head),
) -> Result<(), VolumeError> {
    let stored = read_head(store).await?.ok_or(VolumeError::Missing)?;
    let mut next = Head::decode(&stored.bytes)?;
    check_same_volume(earlier, &next)?;
    check_paused(&next)?;
    (next.revision, next.nonce) = (next.revision + 1, store.host().random());
    change(&mut next);
    enter_findings(store, &mut next).await;
    match store.replace(Head::KEY, &stored.version, next.encode()).await?.as_ref().map(Head::decode)
    {
        // If our reply was lost, a mount may have swapped our head before we looked again.
        Some(Ok(found)) if found.kinship == next.kinship => Ok(()),
        _ => Err(VolumeError::Overtaken),
    }
}
