//! Creating a volume. Its head is written last, so until then there is no volume to mount.
//!
//! Meanwhile a claim stands in for the head. `destroy` replaces that before it deletes anything, so
//! no head is ever written over objects that have gone. Rivals share one claim, and the first to
//! finish wins.

use std::path::Path;

use futures::future::try_join3;
use tarn_format::{Epoch, Head, HeadError, ObjectId, VolumeId, WriterId};
use tarn_host::HostRef;
use tarn_store::{Store, Urgency, Version};
use tarn_upkeep::Destination;

use crate::import::import;
use crate::snapshot::read_head;
use crate::source::Source;
use crate::{OnProgress, VolumeError, last_seal};

/// Who owns the root directory of an empty volume.
#[derive(Clone, Copy, Debug)]
pub struct Owner {
    /// The user.
    pub uid: u32,
    /// The group.
    pub gid: u32,
}

/// Creates a volume that holds a copy of the tree at `source`, or nothing but a root directory.
///
/// With no `source` it touches no local file, and so runs in the simulator too.
pub async fn create(
    host: HostRef,
    store: Store,
    source: Option<&Path>,
    owner: Owner,
    progress: OnProgress<'_>,
) -> Result<Head, VolumeError> {
    let read_source = async {
        match source {
            Some(path) => Source::walk(path).await,
            None => Ok(Source::empty(owner, host.wall_clock_ns())),
        }
    };
    let (source, _) = futures::try_join!(read_source, check_vacant(&store))?;
    store.check_conditional_writes().await?;

    let volume = VolumeId(u128::from(host.random()) << 64 | u128::from(host.random()));
    let mut secret = [0; 32];
    secret.as_chunks_mut().0.fill_with(|| host.random().to_le_bytes());
    let _ = store.create(Head::KEY, Head::claim(volume), Urgency::Foreground).await?;
    let (claim, next_writer) = check_vacant(&store).await?;
    let claim = claim.ok_or(VolumeError::Destroyed)?;
    let destination = Destination::new(host, store.clone(), volume, Epoch(0), None);
    let manifest = import(&source, volume, &destination, progress).await?;
    let head = Head { next_writer, ..Head::new(volume, secret, manifest) };
    match store.replace(Head::KEY, &claim, head.encode()).await?.as_ref().map(Head::decode) {
        // If our reply was lost, a mount may have swapped our head before we looked again.
        Some(Ok(found)) if found.volume == volume => Ok(head),
        Some(Ok(_)) => Err(VolumeError::Exists),
        _ => Err(VolumeError::Destroyed),
    }
}

/// Checks that no name which the new volume needs is taken. Gives the claim, if there is one, and
/// the first writer's id.
async fn check_vacant(store: &Store) -> Result<(Option<Version>, WriterId), VolumeError> {
    let no_head = async {
        let Some(stored) = read_head(store).await? else { return Ok(None) };
        match Head::decode(&stored.bytes) {
            Err(HeadError::Unfinished) => Ok(Some(stored.version)),
            _ => Err(VolumeError::Exists),
        }
    };
    let list = async |prefix| Ok(store.list(prefix, None).await?);
    let (claim, segments, packs) = try_join3(no_head, list("log"), list("pack")).await?;
    let first = WriterId(last_seal::find(&segments).map_or(1, |last| last.0.saturating_add(1)));
    let is_in_the_way = |key: &String| match ObjectId::parse(key) {
        Some(ObjectId::Segment { writer, .. } | ObjectId::Pack { writer, .. }) => writer >= first,
        _ => false,
    };
    let mut keys = segments.into_iter().chain(packs).map(|listed| listed.key);
    keys.find(is_in_the_way).map_or(Ok((claim, first)), |key| Err(VolumeError::Remains(key)))
}
