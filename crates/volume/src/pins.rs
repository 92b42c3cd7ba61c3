//! Checking that what a fork has inherited is kept for it.
//!
//! A copy of a fork's prefix has the fork's head, but the pin is the original's, and goes with that.

use tarn_format::{Head, HeadError, Kinship, Pin, PinKey};
use tarn_store::{Store, StoreError};
use tarn_upkeep::list_pins;

use crate::VolumeError;
use crate::head::read_head;

/// The URL of the fork that a pin is for, if the pin is there and can be read.
pub(crate) async fn holder_of(store: &Store, key: PinKey) -> Result<Option<String>, StoreError> {
    let stored = store.read_if_present(&key.to_string()).await?;
    Ok(stored.and_then(|stored| Pin::decode(key, &stored.bytes).ok()).map(|pin| pin.fork))
}

/// The URL of the parent of the volume in `store`, if that has no pin for it.
pub(crate) async fn lacks_pin(store: &Store, head: &Head) -> Result<Option<String>, StoreError> {
    let Some(Kinship { id, ancestors, pin, adopted: None, .. }) = head.kinship.as_deref() else {
        return Ok(None);
    };
    let Some((parent, digest)) = ancestors.last().zip(*pin) else { return Ok(None) };
    match holder_of(&store.relative(&parent.url)?, PinKey { digest, fork: *id }).await {
        Ok(holder) => Ok((holder.as_deref() != Some(store.url()?)).then(|| parent.url.clone())),
        // A fork's own keys need not be able to read its pin.
        Err(StoreError::Refused(_)) => Ok(None),
        Err(error) => Err(error),
    }
}

/// The URL of the nearest ancestor at which the chain of pins is broken, as far as these keys see.
pub(crate) async fn unpinned_ancestor(
    store: &Store,
    head: &Head,
) -> Result<Option<String>, StoreError> {
    if let Some(parent) = lacks_pin(store, head).await? {
        return Ok(Some(parent));
    }
    let attached = head.kinship.iter().filter(|kinship| kinship.adopted.is_none());
    // The oldest is no fork, and so needs no pin.
    for ancestor in attached.flat_map(|it| it.ancestors.iter().skip(1).rev()) {
        let store = store.relative(&ancestor.url)?;
        let stored = match read_head(&store).await {
            Err(StoreError::Refused(_)) => continue,
            stored => stored?,
        };
        let head = match stored.map(|stored| Head::decode_in_any_phase(&stored.bytes)) {
            Some(Err(error)) if error.may_be_sound() => continue,
            head => head.and_then(Result::ok),
        };
        let Some(head) = head.filter(|head| head.fork_id() == ancestor.id) else {
            return Ok(Some(ancestor.url.clone()));
        };
        if let Some(parent) = lacks_pin(&store, &head).await? {
            return Ok(Some(parent));
        }
    }
    Ok(None)
}

/// Fails if forks or snapshots still need the objects in `store`, which has no volume's head.
pub(crate) async fn check_no_orphans(store: &Store) -> Result<(), VolumeError> {
    let mut orphans = Vec::new();
    for key in list_pins(store).await? {
        if let Some(url) = holder_of(store, key).await?
            && url != store.url()?
        {
            match is_orphan(&store.relative(&url)?, key).await {
                Ok(false) => {}
                Ok(true) | Err(StoreError::Refused(_)) => orphans.push(url),
                Err(error) => return Err(error.into()),
            }
        }
    }
    if orphans.is_empty() { Ok(()) } else { Err(VolumeError::HasOrphans(orphans)) }
}

async fn is_orphan(fork: &Store, key: PinKey) -> Result<bool, StoreError> {
    let head = match read_head(fork).await?.map(|it| Head::decode_in_any_phase(&it.bytes)) {
        None => return Ok(!list_pins(fork).await?.is_empty()),
        Some(Err(error)) => return Ok(!matches!(error, HeadError::StandIn(_))),
        Some(Ok(head)) => head,
    };
    let kinship = head.kinship.filter(|kinship| kinship.id == key.fork);
    let Some(parent) = kinship.and_then(|mut it| it.ancestors.pop()) else { return Ok(false) };
    // The pin may have been copied here from a parent that is well.
    let stored = read_head(&fork.relative(&parent.url)?).await?;
    Ok(stored.is_none_or(|it| Head::decode_in_any_phase(&it.bytes).is_err()))
}
