//! What a collection would free, told without writing anything.

use std::collections::{BTreeMap, BTreeSet};

use tarn_chunks::{ReadError, Reader};
use tarn_format::{Head, ObjectId, Retained};
use tarn_store::{Listed, Store};

use super::{history_of, read_timeline, thinning, undo};
use crate::ancestors::pack_sizes;
use crate::holders::Holders;
use crate::leaks::find_leaks;
use crate::policy::is_worth_emptying;

/// About how many bytes a collection would free, if no fork needs them. `live_bytes` are those that files use of each object,
/// and the `listing` is of the volume's prefix.
pub async fn reclaimable_bytes(
    store: &Store,
    reader: &Reader,
    head: &Head,
    live_bytes: &BTreeMap<ObjectId, u64>,
    listing: &[Listed],
) -> Result<u64, ReadError> {
    // A collection would end a copy that is on its way here, and take what that has sent.
    let draft = head.origin.as_ref().and_then(|origin| origin.draft.as_ref());
    if draft.is_some_and(|(epoch, _)| *epoch == head.epoch) {
        return Ok(0);
    }
    let (history, now) = (history_of(head), *store.clocks().start());
    let mut timeline = read_timeline(store, reader.framing(), &history).await?;
    let owed =
        undo::owed(store, &timeline.points, &history, now).await.map_err(ReadError::Store)?;
    thinning::thin(&mut timeline, &history, &head.manifest, &owed, now).await;

    // What a compaction gives up is retained too, for as long as a point may need it.
    let packs = BTreeMap::from_iter(pack_sizes(reader, &head.manifest).await?);
    let own = packs.iter().filter(|(object, _)| !head.inherits(**object));
    let emptied = own.filter_map(|(&object, &size)| {
        let live = live_bytes.get(&object).copied().unwrap_or(0);
        is_worth_emptying(size, live).then_some((object, size.saturating_sub(live)))
    });
    // Nothing records what was spared for a snapshot or a fork, which may have gone since.
    let retained = BTreeSet::from_iter(timeline.retained.iter().map(|it| it.object));
    let is_kept = |it: &ObjectId| {
        packs.contains_key(it) || live_bytes.contains_key(it) || retained.contains(it)
    };
    let given_up = emptied.chain(find_leaks(head, listing, is_kept, &BTreeSet::new()));
    let retain = |(object, bytes)| Retained { object, bytes, unused_from: history.number };
    timeline.retained.extend(given_up.map(retain));
    let holders = Holders::of(&timeline.points);
    let needed = timeline.retained.iter().filter(|it| !holders.needing(it).is_empty());
    let mut counted = BTreeSet::from_iter(needed.map(|it| it.object));
    let freed = timeline.retained.iter().filter(|it| counted.insert(it.object));
    Ok(freed.map(|it| it.bytes).fold(0, u64::saturating_add))
}
