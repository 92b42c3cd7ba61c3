//! Checkpointing: durable batches become a run, and the bytes that travelled with them a pack.

use std::collections::BTreeSet;

use bytes::Bytes;
use tarn_format::{DurableBatch, Ino, Key, Manifest, ObjectId, Part, Place, Totals, Value};
use tarn_index::{Index, Merge, stored_bytes};
use tokio::task::coop::consume_budget;
use tokio::time::sleep;

use crate::chunk::LiveChunk;
use crate::liveness::{Fact, Liveness};
use crate::moving::{self, Changes};
use crate::policy::{self, REREAD_PAUSES, UPLOADS_MAX};
use crate::{Changed, Output, Revision, Upkeep, UpkeepError};

impl Upkeep {
    /// Adds `batches`, in order, to the index, and moves their chunks out of their segments.
    /// The first `frozen_runs` runs are being compacted, and stay as they are.
    pub async fn checkpoint(
        &self,
        manifest: &Manifest,
        batches: &[DurableBatch],
        frozen_runs: usize,
    ) -> Result<Revision, UpkeepError> {
        let (mut manifest, began) = (manifest.clone(), self.destination.store.clock());
        let mut changes = Changes::new();
        for durable in batches {
            changes.extend(durable.changes());
            let freed_bytes = &mut manifest.totals.freed_bytes;
            *freed_bytes = freed_bytes.saturating_add(durable.batch.freed_bytes);
            // Here and below nothing else may wait, and the leases' messages share the thread.
            consume_budget().await;
        }
        if changes.is_empty() {
            return Ok(Revision::keeping(manifest));
        }

        self.drop_unchanged_root(&manifest, &mut changes).await?;
        let changed = Changed::by(&changes, began);
        let mut output = Output::new(&self.destination, UPLOADS_MAX);
        let inline = sift(&mut changes, &mut manifest.totals)?;
        let stranded = self.move_inline(inline, &mut output, &mut changes).await?;
        self.note_written(batches, &changes);
        // This makes a compaction due, which tries them again.
        manifest.totals.postponed_packs += stranded.len() as u64;
        Ok(Revision {
            stranded,
            changed,
            ..self.add_run(manifest, changes, output, frozen_runs).await?
        })
    }

    /// A change of the quota rewrites the root as it is, which must make no point.
    async fn drop_unchanged_root(
        &self,
        manifest: &Manifest,
        changes: &mut Changes,
    ) -> Result<(), UpkeepError> {
        let root = Key::first_of(Ino::ROOT);
        if changes.len() > 1 && changes.last_key_value().is_some_and(|(last, _)| *last == root) {
            let (index, mut loaded) = (Index::new(self.reader.clone(), &manifest.runs), Vec::new());
            let old = loop {
                match index.get(&root) {
                    Ok(old) => break old,
                    Err(miss) => loaded.push(index.load(miss).await?),
                }
            };
            changes.retain(|key, value| *key != root || *value != old);
        }
        Ok(())
    }

    /// Tells the resume hint of the chunks of `batches`, whose checkpoint it need not wait for.
    pub(crate) fn note_tail(&self, batches: &[DurableBatch]) {
        let mut changes = batches.iter().flat_map(DurableBatch::changes).collect();
        if sift(&mut changes, &mut Totals::default()).is_ok() {
            self.note_written(batches, &changes);
        }
    }

    /// Tells it of those that have a place among the sifted `changes`.
    fn note_written(&self, batches: &[DurableBatch], changes: &Changes) {
        let newest_first = batches.iter().flat_map(|durable| &durable.batch.chunks).rev();
        self.reader.note_written(newest_first.filter_map(|chunk| {
            let place = changes.get(&Key::new(chunk.ino, Part::Chunk(chunk.id)))?.as_ref()?;
            Some((chunk.id, Place::decode(place).ok()?))
        }));
    }

    /// Puts `changes`, and the packs of `output`, on top of the index.
    pub(crate) async fn add_run(
        &self,
        mut manifest: Manifest,
        mut changes: Changes,
        mut output: Output,
        frozen_runs: usize,
    ) -> Result<Revision, UpkeepError> {
        let packs = output.close_packs().await?;
        manifest.totals.new_packs += packs.len() as u64;
        manifest.totals.stored_bytes += output.packed_bytes();
        changes.extend(packs);
        let new_packs = moving::packs_in(&changes);

        let size = |(key, value): (&Key, &Option<Bytes>)| {
            (key.as_bytes().len() + value.as_ref().map_or(0, Bytes::len)) as u64
        };
        let kept =
            policy::runs_to_keep(&manifest.runs, frozen_runs, changes.iter().map(size).sum());
        let merged = manifest.runs.split_off(kept);
        let mut merge = Merge::open(&self.reader, &merged, changes).await?;
        while let Some((key, value)) = merge.next_change().await? {
            output.push_entry(&key, value.as_deref()).await?;
            consume_budget().await;
        }
        manifest.runs.extend(output.flush().await?);
        output.keep();
        let garbage = merged.iter().map(|run| (run.contents.object, stored_bytes(run))).collect();
        Ok(Revision { garbage, new_packs, ..Revision::keeping(manifest) })
    }

    /// Moves `chunks` into packs, and returns the segments of any that cannot be read.
    ///
    /// Those must not stop all checkpointing, so their places keep pointing at their segments. But
    /// forks and unmounts may have to fail while they do, so they get several tries.
    async fn move_inline(
        &self,
        chunks: Vec<LiveChunk>,
        output: &mut Output,
        changes: &mut Changes,
    ) -> Result<BTreeSet<ObjectId>, UpkeepError> {
        let mut unread = moving::salvage(&self.reader, &chunks, output, changes).await?;
        for pause in REREAD_PAUSES {
            if unread.is_empty() {
                break;
            }
            sleep(pause).await;
            let chunks: Vec<_> = unread.into_iter().map(|(chunk, _)| chunk).collect();
            unread = moving::salvage(&self.reader, &chunks, output, changes).await?;
        }
        self.confirm_loss(&unread).await?;
        for (LiveChunk { ino, .. }, error) in &unread {
            // A successor deletes the segments that it has checkpointed, and this checkpoint then
            // comes to nothing.
            tracing::error!(
                %ino,
                %error,
                "part of a file is lost, unless this steward has just been replaced"
            );
        }
        Ok(unread.iter().map(|(chunk, _)| chunk.place.object).collect())
    }
}

/// Drops the places of dead chunks, counts the writers' packs, and lists the chunks to move.
///
/// A chunk's place comes in the same batch as its first extent. So every extent that ever used a
/// chunk among these changes is among them too, and they alone tell whether it is dead.
fn sift(changes: &mut Changes, totals: &mut Totals) -> Result<Vec<LiveChunk>, UpkeepError> {
    let mut liveness = Liveness::default();
    let (mut inline, mut dead) = (Vec::new(), Vec::new());
    for (key, value) in &*changes {
        let Some(value) = value else { continue };
        match liveness.read(key, value)? {
            Fact::Pack(_, size) => {
                totals.stored_bytes += size;
                totals.new_packs += 1;
            }
            Fact::LiveChunk(chunk) if matches!(chunk.place.object, ObjectId::Segment { .. }) => {
                inline.push(chunk);
            }
            Fact::Dead => dead.push(key.clone()),
            Fact::Inode(..) | Fact::LiveChunk(_) | Fact::Other => {}
        }
    }
    // The tree's order would take reading the index. An import numbers directories in that order.
    inline.sort_by_key(|chunk| chunk.directory);
    for key in &dead {
        changes.remove(key);
    }
    Ok(inline)
}
