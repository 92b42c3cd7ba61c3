//! Those who reach a fork's ancestors through its pin: its snapshots, its own forks, and readers of its past.
//!
//! Whoever pins a volume then reads its head again, and whoever detaches it swaps the head and then lists the pins. So one sees the other.

use tarn_format::{Head, HeadError, Kinship};
use tarn_store::{Store, StoreError, Version};
use tarn_upkeep::list_pins;

use crate::head::read_head;
use crate::pins::holder_of;
use crate::{VolumeError, release_stale_pins};

pub(super) struct Snapshot {
    pub(super) store: Store,
    pub(super) head: Head,
    version: Version,
}

/// Gives the snapshots of the fork that is to have `kinship`. It fails if anybody else needs that fork's ancestors.
pub(super) async fn check_dependants(
    store: &Store,
    kinship: &Kinship,
) -> Result<Vec<Snapshot>, VolumeError> {
    let adopted = kinship.ancestors_to_pass_on(store.url()?);
    let (mut unvisited, mut snapshots, mut others) = (vec![store.clone()], Vec::new(), Vec::new());
    while let Some(pinned) = unvisited.pop() {
        release_stale_pins(&pinned).await?;
        for key in list_pins(&pinned).await? {
            let url = holder_of(&pinned, key).await?;
            let Some(url) = url.filter(|url| pinned.url().is_ok_and(|own| own != url)) else {
                others.push(format!("a reader of {}", pinned.url()?));
                continue;
            };
            let is_snapshot = url == format!("{}/snapshot/{:016x}", pinned.url()?, key.fork.0);
            let store = store.relative(&url)?;
            let stored = match read_head(&store).await {
                Err(StoreError::Refused(_)) => None,
                stored => stored?,
            };
            let is_free = |head: &Head| {
                head.kinship.as_ref().is_some_and(|it| it.ancestors.starts_with(&adopted))
            };
            match stored.map(|it| Ok::<_, HeadError>((Head::decode(&it.bytes)?, it.version))) {
                Some(Ok((head, version))) if is_snapshot => {
                    unvisited.push(store.clone());
                    snapshots.push(Snapshot { store, head, version });
                }
                Some(Ok((head, _))) if is_free(&head) => {}
                _ => others.push(url),
            }
        }
    }
    if others.is_empty() { Ok(snapshots) } else { Err(VolumeError::HasDependants(others)) }
}

/// Has every snapshot use the adopted objects. It succeeds only after a check that found nothing left to do.
pub(super) async fn redirect_snapshots(
    store: &Store,
    kinship: &Kinship,
) -> Result<(), VolumeError> {
    const ATTEMPTS_MAX: usize = 10;
    let adopted = kinship.ancestors_to_pass_on(store.url()?);
    for _ in 0..ATTEMPTS_MAX {
        let mut is_done = true;
        for Snapshot { store, mut head, version } in check_dependants(store, kinship).await? {
            let ancestors = &mut head.kinship.get_or_insert_default().ancestors;
            if !ancestors.starts_with(&adopted) {
                ancestors.splice(..kinship.ancestors.len().min(ancestors.len()), adopted.clone());
                head.revision += 1;
                store.replace(Head::KEY, &version, head.encode()).await?;
                is_done = false;
            }
        }
        if is_done {
            return Ok(());
        }
    }
    Err(VolumeError::Busy)
}
