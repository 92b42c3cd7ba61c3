//! Finding out whether a fork can still read what it has inherited.
//!
//! A fork names its ancestors by URL, so a copy in another bucket, or one whose keys were given too
//! little, would otherwise fail only at each read. Its keys need not be able to read an ancestor's
//! head, so the objects themselves are asked for.

use std::collections::BTreeMap;

use futures::future::{join_all, try_join};
use tarn_chunks::{ReadError, Reader};
use tarn_format::{Head, Ino, Kinship, Manifest, ObjectId, Part};
use tarn_index::Merge;
use tarn_store::{Store, StoreError, Urgency};

use crate::moving::Changes;

/// One lost object is damage, with which the rest of a volume can still be used.
const SAMPLES_MAX: usize = 3;

/// An ancestor that gives none of the objects that a fork has asked it for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is a fork, and cannot read the objects that it shares with {url}: {why}")]
pub struct LostAncestor {
    /// Where the fork's head says that it is.
    pub url: String,
    /// What the store said.
    pub why: String,
}

/// Fails if the store says that an ancestor which `head` needs is gone, or is closed to these keys.
pub async fn check_ancestors(
    store: &Store,
    reader: &Reader,
    head: &Head,
) -> Result<(), LostAncestor> {
    let Some(kinship) = head.kinship.as_deref().filter(|it| !it.ancestors.is_empty()) else {
        return Ok(());
    };
    let runs = by_holder(kinship, head.manifest.runs.iter().map(|run| run.contents.object));
    let of_packs = async {
        // An index that cannot be read is for the other half to explain.
        let mut packs =
            by_holder(kinship, pack_table(reader, &head.manifest).await.unwrap_or_default());
        packs.retain(|holder, _| !runs.contains_key(holder));
        sample(store, kinship, &packs).await
    };
    try_join(sample(store, kinship, &runs), of_packs).await.map(drop)
}

type Samples = BTreeMap<usize, Vec<ObjectId>>;

fn by_holder(kinship: &Kinship, objects: impl IntoIterator<Item = ObjectId>) -> Samples {
    let mut samples = Samples::new();
    for object in objects {
        if let Some(holder) = kinship.holder_of(object) {
            samples.entry(holder).or_default().push(object);
        }
    }
    samples
}

/// The packs that an index lists. It reads only the first few blocks.
pub async fn pack_table(reader: &Reader, manifest: &Manifest) -> Result<Vec<ObjectId>, ReadError> {
    Ok(pack_sizes(reader, manifest).await?.into_iter().map(|(pack, _)| pack).collect())
}

/// The same, each with its size if that can be read.
pub(crate) async fn pack_sizes(
    reader: &Reader,
    manifest: &Manifest,
) -> Result<Vec<(ObjectId, u64)>, ReadError> {
    let mut merge = Merge::open(reader, &manifest.runs, Changes::new()).await?;
    let mut packs = Vec::new();
    while let Some((key, value)) = merge.next_live().await?.filter(|(key, _)| key.ino() == Ino(0)) {
        if let Some(Part::Pack(object)) = key.part() {
            packs.push((object, tarn_format::Value::decode(&value).unwrap_or(0)));
        }
    }
    Ok(packs)
}

async fn sample(store: &Store, kinship: &Kinship, samples: &Samples) -> Result<(), LostAncestor> {
    let asked = samples.iter().map(|(holder, objects)| async {
        let mut why = String::new();
        for object in objects.iter().take(SAMPLES_MAX) {
            match store.read(&object.to_string(), Some(0..1), Urgency::Foreground).await {
                Err(error @ (StoreError::NotFound(_) | StoreError::Refused(_))) => {
                    why = error.to_string()
                }
                _ => return Ok(()),
            }
        }
        Err(LostAncestor { url: kinship.ancestors[*holder].url.clone(), why })
    });
    join_all(asked.collect::<Vec<_>>()).await.into_iter().collect()
}
