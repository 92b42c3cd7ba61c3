//! The head of a copy, as it is claimed, given drafts, and given its new tree.
//!
//! A copy has its source's volume id, which the chunks' checksums cover, and a fork id of its own. It names its objects
//! after its own epochs. So no name is ever used twice, and whoever is still deleting under its prefix does no harm.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::once;

use tarn_chunks::Reader;
use tarn_format::{
    Epoch, ForkId, Head, HeadError, History, Horizon, KeyError, Kinship, Manifest, NoPolling,
    ObjectId, Origin, Phase,
};
use tarn_index::stored_bytes;
use tarn_store::{Store, Version};
use tarn_upkeep::{Changed, Revision, Upkeep, history_of, record, thinning_is_due};

use crate::VolumeError;
use crate::create::check_vacant;
use crate::fork::{Source, new_id};
use crate::head::{enter_findings, new_keys, new_secret, read_head, swap_head};
use crate::history::volume_of;
use crate::recovery::Stalled;
use crate::stored_view::reader_of;

pub(super) struct Target {
    store: Store,
    head: Head,
    version: Option<Version>,
    is_claimed: bool,
    /// Whether an earlier run left it unfinished.
    is_resumed: bool,
    /// What this run's steps have changed, and the runs that they have merged away.
    changed: Option<Changed>,
    merged: BTreeSet<ObjectId>,
}

/// What a copy of `source` records. A snapshot lies under its volume, and counts as that.
fn origin_of(Source { store, head, .. }: &Source) -> Result<Origin, VolumeError> {
    let (url, id) = (store.url()?, head.fork_id());
    let parent = head.kinship.as_ref().and_then(|it| Some(it.ancestors.last()?.id));
    let (url, id) =
        url.strip_suffix(&format!("/snapshot/{:016x}", id.0)).zip(parent).unwrap_or((url, id));
    Ok(Origin { url: url.to_owned(), id, point: 0, draft: None })
}

impl Target {
    /// Fails unless `store` is free, or has a paused and unchanged copy of `source`. It writes nothing.
    pub(super) async fn find(store: Store, source: &Source) -> Result<Self, VolumeError> {
        let (origin, volume) = (origin_of(source)?, source.head.volume);
        let (changed, merged) = Default::default();
        let stored = read_head(&store).await?;
        let head = stored.as_ref().map(|it| Head::decode_in_any_phase(&it.bytes));
        // It may well be a copy of this source.
        if let Some(Err(error @ HeadError::Key(KeyError::Wrong))) = head {
            return Err(VolumeError::Taken(error));
        }
        if let Some((stored, Ok(head))) = stored.zip(head)
            && let Some(found) = &head.origin
        {
            if (head.volume, &found.url, found.id) != (volume, &origin.url, origin.id) {
                return Err(VolumeError::CopyOfAnother(found.url.clone()));
            }
            if history_of(&head).number != found.point {
                return Err(VolumeError::CopyChanged);
            }
            Stalled::Outwait.check_unmounted(&head)?;
            let (version, is_resumed) = (Some(stored.version), found.draft.is_some());
            if is_resumed {
                store.suspect_unanswered();
            }
            return Ok(Self {
                store,
                head,
                version,
                is_claimed: true,
                is_resumed,
                changed,
                merged,
            });
        }
        let (found, next_writer) = check_vacant(&store).await?;
        let kinship = Kinship {
            id: new_id(&store),
            phase: Phase::Forking,
            has_pins: true,
            ..Kinship::default()
        };
        let head = Head {
            level: source.head.raised_level(),
            next_writer,
            no_polling: source.head.no_polling.and(Some(NoPolling::Settled)),
            encryption: store.encryption(),
            kinship: Some(Box::new(kinship)),
            origin: Some(Box::new(origin)),
            keys: new_keys(&store, Some(&source.head))?,
            ..Head::new(volume, new_secret(&store), Manifest::default())
        };
        let version = found.map(|found| found.version);
        Ok(Self { store, head, version, is_claimed: false, is_resumed: false, changed, merged })
    }

    pub(super) async fn claim(&mut self) -> Result<(), VolumeError> {
        if !self.is_claimed {
            self.store.check_conditional_writes().await?;
            self.commit().await?;
        }
        Ok(())
    }

    pub(super) fn id(&self) -> ForkId {
        self.head.fork_id()
    }

    /// One with an empty cache.
    pub(super) fn reader(&self) -> Reader {
        reader_of(&self.store, &self.head)
    }

    pub(super) fn is_unfinished(&self) -> bool {
        self.is_resumed || self.head.phase() == Phase::Forking
    }

    pub(super) fn needs_cleanup(&self) -> bool {
        Upkeep::compaction_is_due(&self.head.manifest) || thinning_is_due(&history_of(&self.head))
    }

    /// The index from which to go on.
    pub(super) fn draft(&self) -> Manifest {
        match self.head.origin.as_ref().and_then(|origin| origin.draft.as_ref()) {
            Some((epoch, draft)) if *epoch == self.head.epoch => draft.clone(),
            _ => self.head.manifest.clone(),
        }
    }

    /// After this every swap of an earlier run fails.
    pub(super) async fn begin_epoch(&mut self) -> Result<Upkeep, VolumeError> {
        let draft = self.draft();
        self.head.epoch.0 += 1;
        self.save(Revision::keeping(draft)).await?;
        Ok(Upkeep::new(
            self.store.host().clone(),
            self.store.clone(),
            self.reader(),
            self.head.epoch,
        ))
    }

    /// Records the result of a step as the draft, and returns that.
    pub(super) async fn save(&mut self, step: Revision) -> Result<Manifest, VolumeError> {
        self.changed = self.changed.take().into_iter().chain(step.changed).reduce(Changed::and);
        self.merged.extend(step.garbage.into_keys());
        self.origin().draft = Some((self.head.epoch, step.manifest.clone()));
        self.commit().await.map(|()| step.manifest)
    }

    /// Makes `manifest`, which has the tree of `source`, the index. To mounts that is as a rollback is.
    pub(super) async fn publish(
        &mut self,
        mut manifest: Manifest,
        source: &Head,
        upkeep: &Upkeep,
    ) -> Result<(), VolumeError> {
        // A hint tells hollowed chunks apart only within one line of descent.
        let hint = manifest.hint.take().map(|place| place.object);
        // This makes a compaction due, which finds what the run that died had not yet recorded.
        manifest.totals.postponed_packs += u64::from(self.is_resumed);
        let (mut history, Revision { manifest, garbage, .. }) = self.history_with(manifest);
        (self.origin().point, self.origin().draft) = (history.number, None);
        let head = &mut self.head;
        // Inode numbers follow from writers' ids.
        head.next_writer = head.next_writer.max(source.next_writer);
        history.horizon = Horizon::before(Epoch(head.epoch.0 + 1), head.next_writer);
        (head.manifest, head.history) = (manifest, Some(Box::new(history)));
        (head.level, head.secret) =
            (head.level.max(source.raised_level()), new_secret(&self.store));
        (head.members, head.testimony, head.rolled_back_in) = (Vec::new(), None, Some(head.epoch));
        head.kinship.get_or_insert_default().phase = Phase::Live;
        let garbage =
            Vec::from_iter(garbage.into_keys().chain(hint).chain(self.merged.iter().copied()));
        let mut doomed = std::mem::replace(&mut head.garbage.objects, garbage.clone());
        doomed.extend(garbage);
        enter_findings(&self.store, &mut self.head).await;
        // A store that has read the old head would refuse to show the new one.
        self.store = volume_of(&self.store)?;
        match self.swap().await? {
            // If our reply was lost, a mount may have swapped our head before we looked again.
            Some(found) if found.secret == self.head.secret => {}
            _ => return Err(VolumeError::Overtaken),
        }
        Ok(upkeep.delete(&self.head, doomed).await.map(drop)?)
    }

    /// The history in which `manifest` is the latest point, and what that does not keep of the present index.
    fn history_with(&mut self, mut manifest: Manifest) -> (History, Revision) {
        let (old, at) = (&self.head, self.store.clock());
        if old.phase() == Phase::Forking {
            // They are full and in inode order, as a compaction would leave them.
            manifest.totals.new_packs = 0;
            return (
                History::new(History::DEFAULT_WINDOW, at, Horizon::default()),
                Revision::keeping(manifest),
            );
        }
        let replaced = old.manifest.runs.iter().filter(|run| !manifest.runs.contains(run));
        let garbage =
            BTreeMap::from_iter(replaced.map(|run| (run.contents.object, stored_bytes(run))));
        self.merged.retain(|run| !garbage.contains_key(run));
        let changed = match self.is_resumed {
            // Nothing says which inodes the earlier run changed.
            true => Some(Changed { at, inodes: once(1..u64::MAX).collect() }),
            false => self.changed.take().map(|changed| Changed { at, ..changed }),
        };
        let (mut history, mut revision) =
            (history_of(old), Revision { garbage, changed, ..Revision::keeping(manifest) });
        record(&mut history, old, (&old.manifest, &old.stranded), &mut revision);
        (history, revision)
    }

    fn origin(&mut self) -> &mut Origin {
        self.head.origin.as_mut().expect("it is a copy")
    }

    async fn commit(&mut self) -> Result<(), VolumeError> {
        self.swap().await?;
        let stored = read_head(&self.store).await?.filter(|it| it.bytes == self.head.encode());
        self.version = Some(stored.ok_or(VolumeError::Overtaken)?.version);
        Ok(())
    }

    /// Gives the head that is there afterwards.
    async fn swap(&mut self) -> Result<Option<Head>, VolumeError> {
        enter_findings(&self.store, &mut self.head).await;
        (self.head.revision, self.head.nonce) =
            (self.head.revision + 1, self.store.host().random());
        let found = swap_head(&self.store, self.version.take(), self.head.encode()).await?;
        Ok(found.and_then(|found| Head::decode(&found).ok()))
    }
}
