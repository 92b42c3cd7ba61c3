//! Snapshots: forks that lie under their parent's prefix, are known by a name, and are never written.
//!
//! A name is a small object that holds a fork's id. It is in use for as long as that fork lives, and
//! can then be pointed at another, while the old one stays on for the forks that were made of it.
//! Names are never deleted, since a deletion that came late could take a later snapshot's.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, try_join};
use futures::{StreamExt, TryStreamExt, stream};
use tarn_format::{ForkId, Head, HeadError, Phase, WriterId};
use tarn_host::Network;
use tarn_store::{Object, Store, StoreError, Version};

use crate::first_contact::read_first;
use crate::fork::{Claim, Source, new_id};
use crate::head::{read_head, swap};
use crate::snapshot_name::NAMES;
use crate::{SnapshotName, VolumeError};

const READS_MAX: usize = 16;
/// What a damaged name is replaced with, to free it. No fork has this id.
const NOBODY: &str = "0000000000000000";

/// One line of a volume's list of snapshots.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedSnapshot {
    /// Its name.
    pub name: SnapshotName,
    /// How long ago it was taken, if the store says.
    pub age: Option<Duration>,
    /// Whether it can be used.
    pub state: SnapshotState,
}

/// What a snapshot's name leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotState {
    /// A snapshot that can be used.
    Complete,
    /// One that is still being taken, or whose command died.
    Unfinished,
    /// Nothing. A name is written after its snapshot's head, and even a deleted snapshot leaves one.
    Damaged,
}

/// Takes a snapshot of all that was durable when this was called. It uses the `network` as
/// [`fork`](crate::fork()) does.
pub async fn take_snapshot(
    store: Store,
    name: &SnapshotName,
    network: Option<&dyn Network>,
) -> Result<(), VolumeError> {
    let (mut source, old) =
        try_join(Source::read(store.clone()), Named::read(&store, name)).await?;
    if old.as_ref().is_some_and(Named::is_in_use) {
        return Err(VolumeError::NameInUse(name.clone()));
    }
    let id = new_id(&store);
    let mut draft = source.draft(id, WriterId(1))?;
    // Its forks then have nothing to write but a pin each.
    draft.kinship.get_or_insert_default().has_pins = true;
    let claim = async {
        let claim = Claim::stake(snapshot_with_id(&store, id)?, None, draft).await?;
        let (text, version) = (Bytes::from(format!("{:016x}", id.0)), old.map(|old| old.version));
        if swap(&store, &name.key(), version, text.clone()).await? != Some(text) {
            claim.withdraw().await;
            return Err(VolumeError::NameInUse(name.clone()));
        }
        Ok(claim)
    };
    let (claim, tails) = join(claim, source.read_tails(network)).await;
    claim?.complete(source, tails).await.map(drop)
}

/// The way to a snapshot, which can be read or forked like any paused volume.
pub async fn open_snapshot(store: &Store, name: &SnapshotName) -> Result<Store, VolumeError> {
    Ok(find_snapshot(store, name, None).await?.0)
}

/// The same, with the snapshot's head. A right `guess` of its id saves a round trip.
pub async fn find_snapshot(
    store: &Store,
    name: &SnapshotName,
    guess: Option<ForkId>,
) -> Result<(Store, Option<Object>), VolumeError> {
    match Named::read_guessing(store, name, guess).await? {
        Some(named) if named.is_damaged => Err(VolumeError::DamagedName(name.clone())),
        Some(named) if named.is_in_use() => Ok((named.store, named.head)),
        _ => Err(VolumeError::NoSnapshot(name.clone())),
    }
}

/// Frees a name that is damaged, and returns whether it was.
pub(crate) async fn free_damaged_name(
    store: &Store,
    name: &SnapshotName,
) -> Result<bool, VolumeError> {
    let Some(named) = Named::read(store, name).await?.filter(|it| it.is_damaged) else {
        return Ok(false);
    };
    let found = store.replace(&name.key(), &named.version, NOBODY.into()).await?;
    if found.is_some_and(|it| it == NOBODY) { Ok(true) } else { Err(VolumeError::Overtaken) }
}

/// A volume's snapshots, in order of name.
pub async fn list_snapshots(store: &Store) -> Result<Vec<ListedSnapshot>, VolumeError> {
    let listing = store.list(NAMES, None).await?;
    let names: Vec<_> = listing.iter().filter_map(|it| SnapshotName::of_key(&it.key)).collect();
    if names.is_empty() && read_head(store).await?.is_none() {
        return Err(VolumeError::Missing);
    }
    let describe = |name| async move {
        let named = Named::read(store, &name).await?.filter(Named::is_in_use);
        let Some(Named { head, age, .. }) = named else { return Ok(None) };
        let state = match head.as_ref().map(|head| Head::decode(&head.bytes)) {
            None => SnapshotState::Damaged,
            Some(Ok(_)) => SnapshotState::Complete,
            Some(Err(error)) if error.may_be_sound() => {
                return Err(VolumeError::from(error));
            }
            Some(Err(_)) => SnapshotState::Unfinished,
        };
        Ok(Some(ListedSnapshot { name, age, state }))
    };
    let found: Vec<_> = stream::iter(names).map(describe).buffered(READS_MAX).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}

fn snapshot_with_id(store: &Store, id: ForkId) -> Result<Store, VolumeError> {
    Ok(store.relative(&format!("{}/snapshot/{:016x}", store.url()?, id.0))?)
}

/// A name, and the fork that it points at.
struct Named {
    version: Version,
    /// The name's own, since a rekey or a detach rewrites the head.
    age: Option<Duration>,
    store: Store,
    head: Option<Object>,
    is_damaged: bool,
}

impl Named {
    async fn read(store: &Store, name: &SnapshotName) -> Result<Option<Self>, VolumeError> {
        Self::read_guessing(store, name, None).await
    }

    async fn read_guessing(
        store: &Store,
        name: &SnapshotName,
        guess: Option<ForkId>,
    ) -> Result<Option<Self>, VolumeError> {
        let guessed = async {
            let snapshot = snapshot_with_id(store, guess?).ok()?;
            let head = read_head(&snapshot).await.ok()??;
            // A head in any other phase may be older than the name.
            Head::decode(&head.bytes).is_ok().then_some((snapshot, head))
        };
        let (stored, guessed) = join(read_first(store, &name.key()), guessed).await;
        let Some(stored) = stored? else { return Ok(None) };
        let id = str::from_utf8(&stored.bytes).ok().and_then(|it| u64::from_str_radix(it, 16).ok());
        // A damaged name points at nothing.
        let id = ForkId(id.unwrap_or_default());
        let (snapshot, head) = match guessed.filter(|_| guess == Some(id)) {
            Some((snapshot, head)) => (snapshot, Some(head)),
            None => {
                let snapshot = snapshot_with_id(store, id)?;
                let head = read_head(&snapshot).await?;
                (snapshot, head)
            }
        };
        // Even a deleted snapshot leaves a head. Giving the name away on the word of one bad reply
        // would lose the snapshot that has it.
        if head.is_none() {
            let (again, listing) =
                try_join(store.read_if_present(&name.key()), snapshot.list("", None)).await?;
            if again.is_none_or(|again| again.bytes != stored.bytes)
                || listing.iter().any(|listed| listed.key == Head::KEY)
            {
                let why = format!("its answers about the snapshot {name} disagree");
                return Err(StoreError::Unavailable(why).into());
            }
        }
        let is_damaged = head.is_none() && stored.bytes != NOBODY;
        Ok(Some(Self {
            version: stored.version,
            age: stored.age,
            is_damaged,
            head,
            store: snapshot,
        }))
    }

    fn is_in_use(&self) -> bool {
        self.head.as_ref().map_or(self.is_damaged, |head| {
            match Head::decode_in_any_phase(&head.bytes) {
                Ok(head) => head.phase() != Phase::Retired,
                Err(error) => !matches!(error, HeadError::StandIn(_)),
            }
        })
    }
}
