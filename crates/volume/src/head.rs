//! Reading and replacing the head, with no steward.

use std::time::Duration;

use bytes::Bytes;
use tarn_format::{Head, HeadError, KeyError, Keys, ObjectId, SecretKey, WriterId};
use tarn_store::{Created, Object, Store, StoreError, Urgency, Version};

use crate::VolumeError;
use crate::first_contact::read_first;

/// For the spare copies of its PUTs.
const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
const REREADS_MAX: usize = 2;

/// Fails if the volume was destroyed between two reads of its head, and another made in its place.
/// Relatives have one volume id, so that alone does not tell.
pub(crate) fn check_same_volume(earlier: &Head, later: &Head) -> Result<(), VolumeError> {
    let is_same = (earlier.volume, earlier.fork_id()) == (later.volume, later.fork_id());
    if is_same { Ok(()) } else { Err(VolumeError::Overtaken) }
}

/// Fails unless every lane has ended and is in the index.
pub(crate) fn check_paused(head: &Head) -> Result<(), VolumeError> {
    match head.steward.is_none() && head.is_all_checkpointed() {
        true => Ok(()),
        false => {
            Err(VolumeError::Mounted(head.live_members().map(|it| it.address.clone()).collect()))
        }
    }
}

/// Enters in `head` what a command that has stored all its objects has found out about the store.
pub(crate) async fn enter_findings(store: &Store, head: &mut Head) {
    store.await_answers(ANSWER_PATIENCE).await;
    store.enter_findings(head);
}

pub(crate) fn new_secret(store: &Store) -> [u8; 32] {
    let mut secret = [0; 32];
    secret.as_chunks_mut().0.fill_with(|| store.host().random().to_le_bytes());
    secret
}

/// The keys for a new volume in `store` that is to read what `parent` has written, if the user has given any.
pub(crate) fn new_keys(
    store: &Store,
    parent: Option<&Head>,
) -> Result<Option<Box<Keys>>, HeadError> {
    let inherited = parent.map(|head| head.keys.as_deref());
    let keychain = store.keychain();
    if keychain.given().windows(2).any(|pair| pair[0] != pair[1]) {
        return Err(HeadError::Key(KeyError::Several));
    }
    match (keychain.given().first(), inherited) {
        (Some(_), Some(None)) => Err(HeadError::Key(KeyError::Unencrypted)),
        (None, Some(Some(_))) => Err(HeadError::Key(KeyError::Missing)),
        (user, _) => Ok(user.map(|user| {
            Box::new(Keys::new(SecretKey(new_secret(store)), inherited.flatten(), user))
        })),
    }
}

/// A head that seems damaged is read again, since commands take other bytes than they expect for a rival's work.
pub(crate) async fn read_head(store: &Store) -> Result<Option<Object>, StoreError> {
    let mut stored = read_first(store, Head::KEY).await?;
    for _ in 0..REREADS_MAX {
        let decoded = stored.as_ref().map(|it| Head::decode_in_any_phase(&it.bytes));
        let Some(Err(HeadError::Damaged(_))) = decoded else { break };
        stored = read_first(store, Head::KEY).await?;
    }
    Ok(stored)
}

/// Writes `next` if the head is still as it was `found`, and returns what is then there.
pub(crate) async fn swap_head(
    store: &Store,
    found: Option<Version>,
    next: Bytes,
) -> Result<Option<Bytes>, StoreError> {
    swap(store, Head::KEY, found, next).await
}

/// The same for any object.
pub(crate) async fn swap(
    store: &Store,
    key: &str,
    found: Option<Version>,
    next: Bytes,
) -> Result<Option<Bytes>, StoreError> {
    match found {
        Some(version) => store.replace(key, &version, next).await,
        None => Ok(Some(match store.create(key, next.clone(), Urgency::Foreground).await? {
            Created::Won => next,
            Created::Taken(other) => other,
        })),
    }
}

/// Whose object has this key, if it is a writer's.
pub(crate) fn writer_of(key: &str) -> Option<WriterId> {
    match ObjectId::parse(key)? {
        ObjectId::Segment { writer, .. } | ObjectId::Pack { writer, .. } => Some(writer),
        _ => None,
    }
}
