//! The index and the history of a volume that is put back as it was.

use tarn_chunks::Reader;
use tarn_format::{
    Accounts, CHUNK_BYTES_MAX, Epoch, Head, History, Horizon, Ino, Manifest, Part, Place, Point,
    QuotaKey, Timeline,
};
use tarn_index::Merge;

use crate::chunk::{LiveChunk, Used};
use crate::history::history_of;
use crate::liveness::decode;
use crate::moving::{self, Changes};
use crate::pins::packs_of;
use crate::policy::UPLOADS_MAX;
use crate::survey::read_index;
use crate::{Output, Upkeep, UpkeepError};

impl Upkeep {
    /// The index of `target`, which `reader` reads, as one that the volume of `present` can hold.
    ///
    /// It copies what a snapshot has under its own prefix. The quota is no part of the tree, and stays as it is.
    pub async fn index_after_rollback(
        &self,
        present: &Head,
        target: &Head,
        reader: &Reader,
    ) -> Result<Manifest, UpkeepError> {
        let is_foreign = |object| target.fork_id() != present.fork_id() && !target.inherits(object);
        let (mut manifest, now, then) = futures::try_join!(
            self.adopt(target, reader),
            accounts(&self.reader, &present.manifest),
            accounts(reader, &target.manifest)
        )?;
        let foreign: Vec<_> =
            manifest.runs.extract_if(.., |run| is_foreign(run.contents.object)).collect();
        let mut merge = Merge::open(reader, &foreign, Changes::new()).await?;
        let (mut changes, mut chunks) = (Changes::new(), Vec::new());
        while let Some((key, value)) = merge.next_change().await? {
            match (key.part(), &value) {
                (Some(Part::Pack(pack)), _) if is_foreign(pack) => continue,
                (Some(Part::Chunk(id)), Some(value)) => {
                    let (place, used) =
                        (decode::<Place>(&key, value)?, Used::from_elem(0..CHUNK_BYTES_MAX, 1));
                    chunks.extend(is_foreign(place.object).then_some(LiveChunk {
                        ino: key.ino(),
                        directory: tarn_format::Ino::ROOT,
                        id,
                        place,
                        used,
                    }));
                }
                _ => {}
            }
            changes.insert(key, value);
        }
        if now.quota != then.quota {
            changes
                .insert(QuotaKey::Limits.key(), now.quota.as_ref().map(tarn_format::Value::encode));
        }
        if now.request_cap != then.request_cap {
            let cap = now.request_cap.as_ref().map(tarn_format::Value::encode);
            changes.insert(QuotaKey::Requests.key(), cap);
        }
        if now.quota.is_some() && then.usage().is_none() {
            changes.extend([read_index(reader, target).await?.count()]);
        }
        if !changes.is_empty() {
            let mut output = Output::new(&self.destination, UPLOADS_MAX);
            for load in moving::loads(&chunks) {
                moving::pack(moving::fetch(reader, load).await?, &mut output, &mut changes).await?;
            }
            let frozen_runs = manifest.runs.len();
            manifest = self.add_run(manifest, changes, output, frozen_runs).await?.manifest;
        }
        // A hint tells hollowed chunks apart only within one line of descent.
        manifest.hint = None;
        // This makes a compaction due, which finds what only the earlier points now need.
        manifest.totals.postponed_packs += 1;
        Ok(manifest)
    }

    /// The history of `present`, with its index as one more point, once it has been put back to `target`, which `reader` reads.
    pub async fn history_after_rollback(
        &self,
        present: &Head,
        target: &Head,
        reader: &Reader,
    ) -> Result<History, UpkeepError> {
        let (history, then) = (history_of(present), history_of(target));
        let point =
            history.latest(&present.manifest, &present.stranded, self.destination.store.clock());
        let (number, time) = (point.number + 1, point.until);
        let mut timeline = self.timeline(&history).await?;
        let is_point = target.fork_id() == present.fork_id();
        let changes = timeline.changes_between(then.number, history.number).filter(|_| is_point);
        let next = changes.map(|inodes| (number, inodes));
        timeline.points.push(Point { next, is_before_rollback: true, ..point });
        let mut used_again = packs_of(reader, &target.manifest.runs).await?;
        used_again.extend(target.manifest.runs.iter().map(|run| run.contents.object));
        // What a snapshot has under its own prefix is copied, and its name may be that of another object here.
        used_again.retain(|object| is_point || target.inherits(*object));
        timeline.retained.retain(|retained| !used_again.contains(&retained.object));
        let (archive, archived_bytes) = self.archive(&timeline).await?;
        let horizon = Horizon::before(Epoch(self.destination.epoch.0 + 1), present.next_writer);
        Ok(History {
            number,
            time,
            horizon,
            recent: Timeline::default(),
            archive,
            archived_bytes,
            // Its last step would take the undo.
            purge: None,
            ..history
        })
    }
}

async fn accounts(reader: &Reader, manifest: &Manifest) -> Result<Accounts, UpkeepError> {
    let mut runs = manifest.runs.clone();
    runs.retain(|run| run.first < QuotaKey::all().end);
    let (mut merge, mut accounts) =
        (Merge::open(reader, &runs, Changes::new()).await?, Accounts::default());
    while let Some((key, value)) = merge.next_live().await?.filter(|(key, _)| key.ino() == Ino(0)) {
        accounts.read(&key, &value).map_err(|_| UpkeepError::Value(key))?;
    }
    Ok(accounts)
}
