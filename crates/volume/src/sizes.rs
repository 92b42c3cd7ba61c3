//! Counting what a volume holds, and what it takes up in its bucket.
//!
//! The head's totals cannot say that. They are there to time compactions, so they are as old as the
//! last one, and a fork begins with its parent's.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryFutureExt;
use futures::future::try_join;
use serde::{Deserialize, Serialize};
use tarn_chunks::{CacheConfig, ReadError, Reader};
use tarn_format::{Head, Kinship, ObjectId, PinKey, TermBlock};
use tarn_index::Merge;
use tarn_store::{Listed, Store};
use tarn_upkeep::{check_ancestors, reclaimable_bytes};

use crate::inode::Inodes;
use crate::stored_view::current_head;
use crate::{SnapshotName, VolumeError};

const CACHE_BYTES: u64 = 8 << 20;
const ATTEMPTS_MAX: usize = 5;

/// A volume's sizes, as of its last checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sizes {
    /// The files, directories and other inodes that have a name.
    pub inodes: u64,
    /// The bytes in those files, not counting holes.
    pub file_bytes: u64,
    /// The stored bytes of the chunks that they use.
    pub live_bytes: u64,
    /// The part of those that lies under its ancestors' prefixes.
    pub inherited_bytes: u64,
    /// The size of the objects under its own prefix, with its snapshots' and without its fast log.
    pub stored_bytes: u64,
    /// The part of those that is kept for its history.
    #[serde(default)]
    pub history_bytes: u64,
    /// About how many of the stored bytes a collection would free, if no fork needs them.
    #[serde(default)]
    pub reclaimable_bytes: u64,
}

/// Reads the index and lists the prefix. It writes nothing, and the volume may be mounted.
pub async fn count_sizes(store: &Store) -> Result<Sizes, VolumeError> {
    let mut head = current_head(store).await?;
    let cache = CacheConfig { memory_bytes: CACHE_BYTES, disk: None };
    let reader = Reader::new(store.host().clone(), store.clone(), None, head.framing(), cache);
    check_ancestors(store, &reader, &head).await?;
    let of_index = async {
        for _ in 0..ATTEMPTS_MAX {
            let error = match count_index(&reader, &head).await {
                Err(error @ ReadError::Missing(_)) => error,
                outcome => return Ok::<_, VolumeError>(outcome?),
            };
            // A checkpoint may have merged that run away.
            let earlier = std::mem::replace(&mut head, current_head(store).await?);
            if earlier.manifest.runs == head.manifest.runs {
                return Err(error.into());
            }
        }
        Err(VolumeError::Busy)
    };
    let ((sizes, live), listing) = try_join(of_index, store.list("", None).err_into()).await?;
    let reclaimable_bytes = match reclaimable_bytes(store, &reader, &head, &live, &listing).await {
        // A steward has just thinned the history, or a collection could not read it either.
        Err(ReadError::Missing(_) | ReadError::Damaged(..)) => 0,
        outcome => outcome?,
    };
    let history_bytes = head.history.map_or(0, |history| history.bytes());
    Ok(Sizes { stored_bytes: own_bytes(&listing), history_bytes, reclaimable_bytes, ..sizes })
}

/// [`Sizes::stored_bytes`] alone, which even a destroyed volume has while its forks live.
pub async fn count_stored_bytes(store: &Store) -> Result<u64, VolumeError> {
    Ok(own_bytes(&store.list("", None).await?))
}

fn own_bytes(listing: &[Listed]) -> u64 {
    listing.iter().filter(|listed| is_own(&listed.key)).map(|listed| listed.size).sum()
}

/// Also gives the bytes that files use of each object.
async fn count_index(
    reader: &Reader,
    head: &Head,
) -> Result<(Sizes, BTreeMap<ObjectId, u64>), ReadError> {
    let merge = Merge::open(reader, &head.manifest.runs, BTreeMap::new()).await?;
    let (mut inodes, mut sizes) = (Inodes::new(merge).await?, Sizes::default());
    let mut live = BTreeMap::new();
    while let Some(inode) = inodes.next().await? {
        let Some(attributes) = inode.linked() else { continue };
        sizes.inodes += 1;
        sizes.file_bytes = sizes.file_bytes.saturating_add(attributes.allocated);
        let used: BTreeSet<_> = inode.extents.iter().map(|(_, extent)| extent.chunk).collect();
        for place in used.iter().filter_map(|chunk| inode.chunks.get(chunk)) {
            sizes.live_bytes += u64::from(place.length);
            *live.entry(place.object).or_default() += u64::from(place.length);
            if head.inherits(place.object) {
                sizes.inherited_bytes += u64::from(place.length);
            }
        }
    }
    Ok((sizes, live))
}

/// Another volume may be nested under this one's prefix.
fn is_own(key: &str) -> bool {
    let in_snapshot = key.strip_prefix("snapshot/").and_then(|rest| rest.split_once('/'));
    let key = in_snapshot.map_or(key, |(_, key)| key);
    key == Head::KEY
        || ObjectId::parse(key).is_some()
        || Kinship::parse_adopted(key).is_some()
        || TermBlock::parse(key).is_some()
        || PinKey::parse(key).is_some()
        || SnapshotName::of_key(key).is_some()
}
