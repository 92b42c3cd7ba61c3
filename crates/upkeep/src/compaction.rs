//! The second pass of a compaction: half-dead and thin packs are emptied, and the index becomes one level.
//!
//! Nothing that a mount may hold a lease on changes its meaning. Dead keys go, and live chunks
//! get new places.

use std::collections::{BTreeMap, BTreeSet};

use tarn_chunks::{ReadError, Reader};
use tarn_format::{FileLock, Head, Ino, Key, Manifest, ObjectId, Part, Purge, Run, Totals};
use tarn_index::stored_bytes;

use crate::chunk::LiveChunk;
use crate::inspection::Inspection;
use crate::liveness::{Fact, Unfinished, decode};
use crate::mentions::mentioned_by;
use crate::moving::{self, Changes};
use crate::policy::{self, GARBAGE_OBJECTS_MAX, LivePack, UPLOADS_MAX};
use crate::walk::{Entry, Walk};
use crate::{Output, Revision, Survey, Upkeep, UpkeepError};

/// What the second pass of a compaction wrote.
pub struct Compacted {
    surveyed: Manifest,
    runs: Vec<Run>,
    totals: Totals,
    garbage: BTreeMap<ObjectId, u64>,
    new_packs: BTreeSet<ObjectId>,
    scrubbed_for: Option<u64>,
    cleared: BTreeSet<ObjectId>,
    output: Output,
}

impl Upkeep {
    /// Rewrites the surveyed runs as one level, without the `condemned` orphans, and repacks.
    pub async fn compact(
        &self,
        mut survey: Survey,
        condemned: &BTreeSet<Ino>,
    ) -> Result<Compacted, UpkeepError> {
        let condemned = survey.condemn(condemned);
        let purging = survey.head.history.as_ref().filter(|it| it.purge == Some(Purge::Scrubbing));
        let scrubbed_for = purging.map(|history| history.purges);
        let tree = survey.locality.tree();
        let (emptied, postponed_packs) = match scrubbed_for {
            Some(_) => (self.packs_to_scrub(&survey, &condemned).await?, 0),
            None => {
                let movable = self.movable_packs(&survey);
                let live = movable.iter().map(|pack| (pack.object, pack.live.bytes)).collect();
                policy::packs_to_empty(movable, &survey.locality.thin_packs(&tree, &live))
            }
        };
        let emptied = BTreeSet::from_iter(emptied);
        let (mut kept, mut dropped): (Vec<_>, Vec<_>) = (survey.packs.iter())
            .partition(|(pack, _)| survey.occupancy.contains_key(pack) && !emptied.contains(pack));
        // A pack that stays in the table with nothing live in it is dropped by the next compaction.
        let surplus = dropped.split_off(dropped.len().min(GARBAGE_OBJECTS_MAX));
        let has_more = !surplus.is_empty()
            || survey.leaks.len() > GARBAGE_OBJECTS_MAX
            || (survey.has_more_orphans && !condemned.is_empty());
        let postponed_packs = postponed_packs.max(has_more.into());
        kept.extend(surplus);
        survey.leaks.truncate(GARBAGE_OBJECTS_MAX);

        let mut changes: Changes =
            dropped.iter().map(|(pack, _)| (Key::pack(**pack), None)).collect();
        changes.extend(survey.recount());
        let mut output = Output::new(&self.destination, UPLOADS_MAX);
        let index = (&survey.head, Unfinished::in_index_of(&survey.head));
        let mut chunks = chunks_in(&self.reader, &emptied, index, &condemned).await?;
        chunks.sort_by_cached_key(|chunk| tree.rank(chunk.directory));
        let hollow = if scrubbed_for.is_some() { LiveChunk::scrub } else { LiveChunk::hollow };
        for load in moving::loads(&chunks) {
            let fetched = moving::fetch_with(&self.reader, load, hollow).await;
            if let Err(ReadError::Missing(pack) | ReadError::Damaged(pack, _)) = fetched {
                self.unreadable.lock().insert(pack);
                // A collection has only one more try, which no other pack must stop.
                self.inspect(&survey, &condemned, |pack| emptied.contains(&pack)).await?;
            }
            moving::pack(fetched?, &mut output, &mut changes).await?;
        }
        let cleared = self.rescue(&survey, &condemned, &mut output, &mut changes).await?;
        changes.extend(output.close_packs().await?);
        let new_packs = moving::packs_in(&changes);
        let (inodes, mentioned) =
            self.rewrite(&survey.head, changes, &condemned, &mut output).await?;
        let runs = output.flush().await?;

        let spared = survey.orphans.values().flatten();
        let inherited = kept.iter().filter(|(pack, _)| survey.head.inherits(**pack));
        let is_fork = survey.head.kinship.as_ref().is_some_and(|it| !it.ancestors.is_empty());
        let totals = Totals {
            inodes,
            inherited_bytes: is_fork.then(|| inherited.map(|(_, size)| **size).sum()),
            live_bytes: survey.occupancy.values().map(|live| live.bytes).sum(),
            stored_bytes: kept.iter().map(|(_, size)| **size).sum::<u64>() + output.packed_bytes(),
            // Closing an orphan writes nothing, so nothing else would bring a compaction back for
            // them.
            freed_bytes: spared.map(|(_, live)| live.bytes).sum(),
            postponed_packs,
            ..Totals::default()
        };
        let replaced =
            survey.head.manifest.runs.iter().map(|run| (run.contents.object, stored_bytes(run)));
        let mut garbage: BTreeMap<_, _> = replaced
            .chain(dropped.iter().map(|(pack, size)| (**pack, **size)))
            .chain(survey.leaks)
            .collect();
        for (object, _) in garbage.extract_if(.., |object, _| mentioned.contains(object)) {
            tracing::error!("keeping object {object}, which was counted as unused but is in use");
        }
        Ok(Compacted {
            surveyed: survey.head.manifest,
            runs,
            totals,
            garbage,
            new_packs,
            // Only the next compaction finds that a cleared segment is a leak.
            scrubbed_for: scrubbed_for.filter(|_| !has_more && cleared.is_empty()),
            cleared,
            output,
        })
    }

    /// The packs that hold any byte which no file uses, and can be emptied. Whoever asked for the purge finds the others.
    async fn packs_to_scrub(
        &self,
        survey: &Survey,
        condemned: &BTreeSet<Ino>,
    ) -> Result<Vec<ObjectId>, UpkeepError> {
        // An ancestor's are among them, or a detach would bring the removed bytes back.
        let is_used = |pack| survey.occupancy.contains_key(&pack);
        Ok(Vec::from_iter(self.inspect(survey, condemned, is_used).await?))
    }

    /// Gives those of the chosen packs that are tainted, and has later compactions avoid those that cannot be read.
    async fn inspect(
        &self,
        survey: &Survey,
        condemned: &BTreeSet<Ino>,
        is_chosen: impl Fn(ObjectId) -> bool,
    ) -> Result<BTreeSet<ObjectId>, UpkeepError> {
        let mut packs = survey.packs.clone();
        packs.retain(|pack, _| is_chosen(*pack));
        let found = Inspection::of(&self.reader, packs, &survey.head, condemned).await?;
        for (pack, error) in found.unreadable {
            tracing::error!("leaving a pack where it is: {error}");
            self.unreadable.lock().insert(pack);
        }
        Ok(found.tainted)
    }

    fn movable_packs(&self, survey: &Survey) -> Vec<LivePack> {
        let unreadable = self.unreadable.lock();
        let live_pack = |(&object, &size)| {
            Some(LivePack { object, size, live: *survey.occupancy.get(&object)? })
        };
        let packs = survey.packs.iter().filter_map(live_pack);
        // Emptying an ancestor's pack would copy its bytes and free none.
        let is_movable = |object| !unreadable.contains(&object) && !survey.head.inherits(object);
        packs.filter(|pack| is_movable(pack.object)).collect()
    }

    /// Writes what is live in the index under `changes`, and gives the number of its inodes and the objects that it mentions.
    async fn rewrite(
        &self,
        head: &Head,
        changes: Changes,
        condemned: &BTreeSet<Ino>,
        output: &mut Output,
    ) -> Result<(u64, BTreeSet<ObjectId>), UpkeepError> {
        let mut walk = Walk::over(&self.reader, head, changes).await?;
        let (mut inodes, mut mentioned) = (0, BTreeSet::new());
        while let Some(Entry { key, value, fact }) = walk.next().await? {
            let dead = condemned.contains(&key.ino())
                || matches!(fact, Fact::Dead)
                || key.part() == Some(Part::Locks)
                    && are_void(head, &decode::<Vec<_>>(&key, &value)?);
            if !dead {
                inodes += u64::from(key.part() == Some(Part::Attributes));
                mentioned.extend(mentioned_by(&key, &value)?);
                output.push_entry(&key, Some(&value)).await?;
            }
        }
        Ok((inodes, mentioned))
    }
}

/// The live chunks in `packs`, in inode order.
pub(crate) async fn chunks_in(
    reader: &Reader,
    packs: &BTreeSet<ObjectId>,
    (head, unfinished): (&Head, Unfinished),
    condemned: &BTreeSet<Ino>,
) -> Result<Vec<LiveChunk>, UpkeepError> {
    if packs.is_empty() {
        return Ok(Vec::new());
    }
    let mut walk = Walk::open(reader, &head.manifest.runs, Changes::new(), unfinished).await?;
    let mut chunks = Vec::new();
    while let Some(Entry { key, fact, .. }) = walk.next().await? {
        if let Fact::LiveChunk(chunk) = fact
            && packs.contains(&chunk.place.object)
            && !condemned.contains(&key.ino())
        {
            chunks.push(chunk);
        }
    }
    Ok(chunks)
}

/// A writer's locks last for as long as it is listed. One that was sealed may rely on them until its read lease ends, too.
fn are_void(head: &Head, locks: &[FileLock]) -> bool {
    !head.stray_read_lease && locks.iter().all(|lock| head.member(lock.writer).is_none())
}

impl Compacted {
    /// Puts the result under the runs that were checkpointed into `current` since the survey.
    pub fn apply(self, current: &Manifest) -> Revision {
        let checkpointed_since = current.runs.strip_prefix(&self.surveyed.runs[..]);
        let checkpointed_since =
            checkpointed_since.expect("checkpoints leave the surveyed runs alone");
        let runs = self.runs.into_iter().chain(checkpointed_since.iter().cloned()).collect();

        let since = |count: fn(&Totals) -> u64| {
            count(&self.totals)
                + count(&current.totals).saturating_sub(count(&self.surveyed.totals))
        };
        let mut totals = Totals {
            stored_bytes: since(|totals| totals.stored_bytes),
            freed_bytes: since(|totals| totals.freed_bytes),
            new_packs: since(|totals| totals.new_packs),
            sealed_lanes: since(|totals| totals.sealed_lanes),
            postponed_packs: since(|totals| totals.postponed_packs),
            ..self.totals
        };
        totals.leave_unweighed(current.totals.unweighed_lanes());
        // A hint that holds more bytes than the volume is mostly copies of deleted files.
        let mut hint = current.hint;
        let outgrown =
            hint.take_if(|table| table.offset > totals.live_bytes || self.scrubbed_for.is_some());
        let garbage = self
            .garbage
            .into_iter()
            .chain(outgrown.map(|table| (table.object, table.range().end)))
            .collect();
        self.output.keep();
        Revision {
            garbage,
            new_packs: self.new_packs,
            scrubbed_for: self.scrubbed_for,
            cleared: self.cleared,
            ..Revision::keeping(Manifest { runs, totals, hint })
        }
    }
}
