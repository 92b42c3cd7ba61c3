//! The two volumes of a merge, and where the records that concern them lie.
//!
//! Work can also pass between two volumes by way of a third. Any such way shares a fork with the one that leads from the
//! source to the target through their family tree. So each merge leaves its mark under every fork on that way, and reads
//! the others' marks there.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use futures::future::{try_join, try_join_all};
use tarn_format::{Epoch, ForkId, Head, MergeKey, MergeRecord, Position};
use tarn_store::{Store, Version};

use crate::VolumeError;
use crate::content::digest_of;
use crate::head::{read_head, swap};
use crate::lineage::{Common, Lineage};
use crate::lookup::each;
use crate::state::State;
use crate::stored_view::current_head;

pub(super) struct Pair {
    /// The source's volume as it is now, and the target.
    pub(super) stores: [Store; 2],
    /// What the two have in common.
    pub(super) common: Common,
    /// If the target descends from the source, the source's epoch when they parted.
    pub(super) parted_in: Option<Epoch>,
    /// The forks on the way from one to the other.
    pub(super) way: Vec<(Store, Head)>,
    /// Which of those keep the record of this direction and of the other.
    keepers: [usize; 2],
    ids: (ForkId, ForkId),
}

/// Where the merges in one direction are recorded.
pub(super) struct Location<'a> {
    pub(super) keeper: &'a (Store, Head),
    pub(super) key: MergeKey,
}

impl Pair {
    pub(super) async fn of(
        theirs: &State,
        (target_store, target_head): (&Store, &Head),
    ) -> Result<Self, VolumeError> {
        let (store, target) = (&theirs.store, Lineage::of(target_store.url()?, target_head));
        let (common, volume) = (theirs.lineage.common(&target)?, theirs.lineage.volume());
        let [up, down] = [theirs.lineage.apart_from(&target), target.apart_from(&theirs.lineage)];
        let last = (up.len() + down.len()).checked_sub(1).ok_or(VolumeError::SameVolume)?;
        let source = match theirs.is_present() {
            true => store.clone(),
            false => store.relative(&volume.url)?,
        };
        let way = up.iter().rev().chain(&down).map(async |fork| {
            if theirs.is_present() && fork.url == store.url()? {
                return Ok((store.clone(), theirs.view.head.clone()));
            }
            relative(store, &fork.url, fork.id).await
        });
        let way = try_join_all(way).await?;
        Ok(Self {
            stores: [source, target_store.clone()],
            common,
            parted_in: target.parting_from(volume),
            way,
            // A record lies under its source, unless the target descends from that.
            keepers: [if up.is_empty() { last } else { 0 }, if down.is_empty() { 0 } else { last }],
            ids: (volume.id, target_head.fork_id()),
        })
    }

    /// The fork whose start is the base of a path that no record names. That is the source, unless the target descends from
    /// it, and so has all that it did before they parted.
    pub(super) fn starter(&self) -> &(Store, Head) {
        &self.way[0]
    }

    /// The record of this direction, and that of the other.
    pub(super) fn records(&self) -> [Location<'_>; 2] {
        let keys = self.keys();
        [0, 1].map(|it| Location { keeper: &self.way[self.keepers[it]], key: keys[it] })
    }

    /// Where this direction leaves its mark for other pairs.
    pub(super) fn marks(&self) -> impl Iterator<Item = Location<'_>> {
        let others = self.way.iter().enumerate().filter(|(it, _)| *it != self.keepers[0]);
        others.map(|(_, keeper)| Location { keeper, key: self.keys()[0] })
    }

    pub(super) fn keys(&self) -> [MergeKey; 2] {
        let (from, to) = self.ids;
        [MergeKey::Record(from, to), MergeKey::Record(to, from)]
    }

    /// For each path that other pairs have merged along the same way, a digest that changes with each such merge.
    pub(super) async fn detours(&self) -> Result<BTreeMap<PathBuf, u64>, VolumeError> {
        let list = async |keeper: &(Store, Head)| keeper.0.list(MergeKey::PREFIX, None).await;
        let listings = each(&self.way, list).await?;
        let locations = self.way.iter().zip(listings).flat_map(|(keeper, listing)| {
            let keys = listing.into_iter().filter_map(|it| MergeKey::parse(&it.key));
            keys.filter(|key| matches!(key, MergeKey::Record(..)) && !self.keys().contains(key))
                .map(move |key| Location { keeper, key })
        });
        let read = async |it: Location<'_>| it.read().await.map(|(record, _)| (it.key, record));
        let mut detours = BTreeMap::new();
        for (key, record) in each(locations, read).await? {
            for (path, it) in record.paths {
                let sum: &mut u64 = detours.entry(OsString::from_vec(path).into()).or_default();
                let numbers = (it.standing.merged_in, it.standing.offered_in);
                let digest = digest_of(&(*sum, key.to_string(), numbers, it));
                *sum = u64::from_le_bytes(digest.as_chunks().0[0]);
            }
        }
        Ok(detours)
    }

    /// The heads of the source and the target, as they are now.
    pub(super) async fn heads(&self) -> Result<[Head; 2], VolumeError> {
        Ok(try_join(current_head(&self.stores[0]), current_head(&self.stores[1])).await?.into())
    }

    /// Whether neither volume has been rolled back or restored between `earlier` and `heads`.
    pub(super) async fn follows(
        &self,
        heads: &[Head; 2],
        earlier: [Position; 2],
    ) -> Result<bool, VolumeError> {
        for ((store, head), earlier) in self.stores.iter().zip(heads).zip(earlier) {
            let has_term = match earlier.term {
                Some(term) => store.follows(head, term).await?,
                None => true,
            };
            if !has_term || head.rolled_back_in != earlier.rolled_back_in {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// The volume at `url`, which must have this `id`.
///
/// Nothing is read or written through a store before its head, which says where its ancestors are and how to encrypt.
pub(super) async fn relative(
    store: &Store,
    url: &str,
    id: ForkId,
) -> Result<(Store, Head), VolumeError> {
    let relative = store.relative(url)?;
    let stored = read_head(&relative).await?.ok_or(VolumeError::Missing)?;
    // A fork that has been destroyed keeps all this for as long as it has forks.
    let head = Head::decode_in_any_phase(&stored.bytes)?;
    if head.fork_id() == id { Ok((relative, head)) } else { Err(VolumeError::Unrelated) }
}

pub(super) fn position_of(head: &Head) -> Position {
    Position { rolled_back_in: head.rolled_back_in, term: head.last_term() }
}

impl Location<'_> {
    pub(super) async fn read(&self) -> Result<(MergeRecord, Option<Version>), VolumeError> {
        let (store, head) = self.keeper;
        let Some(stored) = store.read_if_present(&self.key.to_string()).await? else {
            return Ok(Default::default());
        };
        let url = format!("{}/{}", store.url()?, self.key);
        let record = MergeRecord::decode(self.key, &head.framing(), &stored.bytes)
            .map_err(|why| VolumeError::DamagedObject(url, why))?;
        Ok((record, Some(stored.version)))
    }

    /// Returns `false` if the stored record is no longer of that `version`.
    pub(super) async fn replace(
        &self,
        version: Option<Version>,
        record: &MergeRecord,
    ) -> Result<bool, VolumeError> {
        let (store, head) = self.keeper;
        let body = record.encode(self.key, &head.framing());
        Ok(swap(store, &self.key.to_string(), version, body.clone()).await? == Some(body))
    }
}
