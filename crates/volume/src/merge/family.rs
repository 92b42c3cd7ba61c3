//! Finding what release 0.2.0 has merged along a [pair](super::pair)'s way. It left no marks, so every relative is asked.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use futures::future::try_join;
use tarn_format::{ForkId, Head, MergeKey};
use tarn_store::{Store, StoreError};
use tarn_upkeep::list_pins;

use super::pair::{Location, Pair, relative};
use crate::VolumeError;
use crate::lookup::each;
use crate::pins::holder_of;

/// The paths that other pairs have merged into or out of the branch of a fork on the way.
pub(super) async fn unmarked_detours(pair: &Pair) -> Result<BTreeSet<PathBuf>, VolumeError> {
    let way = Vec::from_iter(pair.way.iter().filter_map(|(_, head)| head.kinship.as_deref()));
    let Some(oldest) = way.first().and_then(|it| it.ancestors.first()) else {
        return Ok(BTreeSet::new());
    };
    let members = members(&pair.stores[1], (oldest.url.clone(), oldest.id)).await?;
    let is_in_branch = |id: ForkId, top: ForkId| {
        let kinship = members.get(&id).and_then(|((_, head), _)| head.kinship.as_deref());
        id == top || kinship.is_some_and(|it| it.ancestors.iter().any(|it| it.id == top))
    };
    let crosses = |key: &MergeKey| match *key {
        MergeKey::Record(from, to) if !pair.keys().contains(key) => {
            way.iter().any(|it| is_in_branch(from, it.id) != is_in_branch(to, it.id))
        }
        _ => false,
    };
    let locations = members.values().flat_map(|(keeper, keys)| {
        keys.iter().copied().filter(crosses).map(move |key| Location { keeper, key })
    });
    let records = each(locations, async |it| it.read().await).await?;
    let paths = records.into_iter().flat_map(|(record, _)| record.paths);
    Ok(paths.map(|(path, _)| OsString::from_vec(path).into()).collect())
}

/// The volumes that descend from `oldest`, as far as these keys see, each with the names of its records.
async fn members(
    store: &Store,
    oldest: (String, ForkId),
) -> Result<BTreeMap<ForkId, ((Store, Head), Vec<MergeKey>)>, VolumeError> {
    let read = async |url: &str, id| {
        let (store, head) = relative(store, url, id).await?;
        let listing = async { store.list(MergeKey::PREFIX, None).await };
        let (pins, listing) = try_join(list_pins(&store), listing).await?;
        let urls = each(&pins, |pin| holder_of(&store, *pin)).await?;
        let forks = urls.into_iter().zip(pins).filter_map(|(url, pin)| Some((url?, pin.fork)));
        let keys = listing.iter().filter_map(|it| MergeKey::parse(&it.key)).collect();
        Ok::<_, VolumeError>((((store.clone(), head), keys), Vec::from_iter(forks)))
    };
    let read = async |(url, id): (String, ForkId)| match read(&url, id).await {
        Ok(found) => Ok(Some((id, found))),
        Err(VolumeError::Store(error)) if !matches!(error, StoreError::Refused(_)) => Err(error),
        // A relative that is damaged, half made or out of these keys' reach holds up no merge.
        Err(why) => {
            tracing::info!("cannot see what release 0.2.0 may have merged from {url}: {why}");
            Ok(None)
        }
    };
    let (mut members, mut generation) = (BTreeMap::new(), BTreeSet::from([oldest]));
    while !generation.is_empty() {
        let found = each(std::mem::take(&mut generation), read).await?;
        for (id, (member, forks)) in found.into_iter().flatten() {
            members.insert(id, member);
            generation.extend(forks);
        }
        generation.retain(|(_, id)| !members.contains_key(id));
    }
    Ok(members)
}
