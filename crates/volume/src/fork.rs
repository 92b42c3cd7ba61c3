//! Making a volume that starts as another was at one moment, and shares its objects.
//!
//! The steps are these. A crash after any of them leaves something that `destroy` can finish.
//!
//! 1. Claim the new URL, with a head that says which volume is about to be pinned. Meanwhile have
//!    the parent's steward checkpoint its lanes, or failing that read them.
//! 2. Mark the parent's head, once in its life, so that whoever deletes from it looks for pins.
//!    A volume that has been mounted has the mark already.
//! 3. Write a pin, and check that the parent's head still uses all that the pin names. If it does
//!    not, repeat this step with the newer head, and take the earlier pins back at the end. If the
//!    parent is a fork, check that it is pinned in its turn. `upkeep/src/pins.rs` has the rule.
//! 4. Checkpoint whatever is still only in the parent's lanes, stranded chunks included, into the
//!    fork's own first runs and packs.
//! 5. Replace the claim with the fork's head.

pub(crate) mod mounted;
mod start;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join, try_join};
use tarn_chunks::Reader;
use tarn_coordination::request_checkpoint;
use tarn_format::{
    Ancestor, Base, Damaged, DurableBatch, Encryption, Epoch, ForkId, Head, History, Horizon,
    Kinship, Level, Manifest, MergeKey, NoPolling, Phase, Pin, PinKey, Pinned, WriterId,
};
use tarn_host::{HostRef, Network};
use tarn_store::{MemoryBackend, Object, Store, Urgency, Version};
use tarn_upkeep::{Revision, Tails, Upkeep, packs_in};

use crate::abandonment::check_gone;
use crate::create::check_vacant;
use crate::head::{check_same_volume, enter_findings, new_keys, new_secret, read_head, swap_head};
use crate::history::{reopen, volume_of};
use crate::lineage::container_of;
use crate::moment::{self, Found, Listed};
use crate::pins::lacks_pin;
use crate::stored_view::{StoredView, reader_of};
use crate::{Problem, VolumeError, retire};

const ATTEMPTS_MAX: usize = 20;

/// Makes `target` a fork of `parent`, with all that was durable there when this was called.
/// It keeps its lanes under `log_url`, if that is given. Without a `network`, or if the parent's
/// steward does not answer, it copies what is only in the parent's lanes.
pub async fn fork(
    parent: Store,
    target: Store,
    log_url: Option<&str>,
    network: Option<&dyn Network>,
) -> Result<Head, VolumeError> {
    let (parent, vacancy) = try_join(Source::read(parent), Vacancy::check(target)).await?;
    fork_into(parent, vacancy, log_url, network).await
}

/// The same, for a caller that has looked at the new URL while it was finding the parent.
pub async fn fork_into(
    mut source: Source,
    vacancy: Vacancy,
    log_url: Option<&str>,
    network: Option<&dyn Network>,
) -> Result<Head, VolumeError> {
    let mut draft = vacancy.draft(&source).await?;
    let Vacancy { store: target, found, .. } = vacancy;
    if let Some(url) = log_url {
        draft.log = Some(target.start_log(url).await?);
    }
    let (claim, tails) = join(Claim::stake(target, found, draft), source.read_tails(network)).await;
    claim?.complete(source, tails).await
}

pub(crate) fn new_id(store: &Store) -> ForkId {
    ForkId(store.host().random().max(1))
}

fn bucket(url: &str) -> Option<&str> {
    url.split('/').nth(2)
}

/// A URL that was free for a new volume.
pub struct Vacancy {
    store: Store,
    found: Option<Object>,
    next_writer: WriterId,
}

impl Vacancy {
    /// Fails if any name that a new volume needs is taken.
    pub async fn check(store: Store) -> Result<Self, VolumeError> {
        let (found, next_writer) = check_vacant(&store).await?;
        Ok(Self { store, found, next_writer })
    }

    /// The new volume gets `encryption`, as far as this process's settings choose none.
    #[must_use]
    pub fn or_choosing(self, encryption: Encryption) -> Self {
        let chosen = self.store.chosen_encryption().or(encryption);
        Self { store: self.store.choosing(chosen), ..self }
    }

    /// The head that claims it for a fork of `source`.
    async fn draft(&self, source: &Source) -> Result<Head, VolumeError> {
        let target = &self.store;
        // It will read its parent by its own way to the store.
        target.relative(source.store.url()?)?;
        let encryption = target.chosen_encryption().or(source.store.encryption());
        target.anticipate_encryption(encryption.clone());
        target.trust_places_of(&source.head);
        if bucket(source.store.url()?) != bucket(target.url()?) {
            target.check_conditional_writes().await?;
        }
        let keys = new_keys(target, Some(&source.head))?;
        Ok(Head { encryption, keys, ..source.draft(new_id(target), self.next_writer)? })
    }
}

/// The volume to be forked, and its head as it was last read.
pub struct Source {
    pub(crate) store: Store,
    pub(crate) head: Head,
    stored: Object,
}

/// All that a volume held at one time.
pub(crate) struct Moment {
    pub(crate) head: Head,
    pub(crate) tails: Tails,
}

impl Moment {
    /// The volume may already have deleted the segments, so they are read from memory, as the volume of `head` would.
    pub(crate) fn segments(&self, host: &HostRef, head: &Head) -> Reader {
        let segments = MemoryBackend::with_opaque_versions();
        for (object, body) in &self.tails.segments {
            segments.overwrite(&object.to_string(), body.clone());
        }
        reader_of(&Store::new(host.clone(), Arc::new(segments)), head)
    }
}

impl Source {
    pub(crate) async fn read(store: Store) -> Result<Self, VolumeError> {
        Self::new(store, None).await
    }

    /// It reads the head, unless the caller has just `seen` that.
    pub async fn new(store: Store, seen: Option<Object>) -> Result<Self, VolumeError> {
        let stored = match seen {
            Some(stored) => stored,
            None => read_head(&store).await?.ok_or(VolumeError::Missing)?,
        };
        Ok(Self { head: Head::decode(&stored.bytes)?, stored, store })
    }

    /// What tells it from its relatives.
    pub fn id(&self) -> ForkId {
        self.head.fork_id()
    }

    /// The head that claims a fork's URL.
    pub(crate) fn draft(&self, id: ForkId, next_writer: WriterId) -> Result<Head, VolumeError> {
        let ancestors = ancestors(self.store.url()?, &self.head);
        let kinship = Kinship { id, phase: Phase::Forking, ancestors, ..Kinship::default() };
        let empty = Head::new(self.head.volume, new_secret(&self.store), Manifest::default());
        let encryption = self.store.encryption();
        let level = self.head.raised_level();
        let (kinship, no_polling) = (Some(Box::new(kinship)), Some(NoPolling::Settled));
        let keys = self.head.keys.clone();
        Ok(Head { level, next_writer, encryption, keys, kinship, no_polling, ..empty })
    }

    /// Reads the head again, and returns the one before.
    pub(crate) async fn refresh(&mut self) -> Result<Head, VolumeError> {
        let store = if self.store.is_head_fixed() {
            reopen(&self.store).await?
        } else {
            self.store.clone()
        };
        let later = Self::read(store).await?;
        check_same_volume(&self.head, &later.head)?;
        Ok(std::mem::replace(self, later).head)
    }

    /// Sees to it that whoever deletes the volume's objects looks for pins.
    pub(crate) async fn mark(&mut self) -> Result<(), VolumeError> {
        if self.store.is_head_fixed() && !self.head.has_pins() {
            return Self::read(volume_of(&self.store)?).await?.mark_head().await;
        }
        self.mark_head().await
    }

    /// Every steward's head has the mark, so this can race only with a first mount, which then sets it.
    async fn mark_head(&mut self) -> Result<(), VolumeError> {
        for _ in 0..ATTEMPTS_MAX {
            if self.head.has_pins() {
                return Ok(());
            }
            // Before level 1 no steward set it, and its mounts could not read the marked head.
            if self.head.level == Level::POSITIONAL {
                let mounts: Vec<_> =
                    self.head.members.iter().filter(|it| it.may_return()).collect();
                check_gone(&self.store, &self.stored, mounts).await?;
            }
            let mut marked = self.head.clone();
            marked.kinship.get_or_insert_default().has_pins = true;
            let body = marked.encode();
            if self.store.replace(Head::KEY, &self.stored.version, body.clone()).await?
                == Some(body)
            {
                self.head = marked;
            } else {
                self.refresh().await?;
            }
        }
        Err(VolumeError::Busy)
    }

    /// Pins it for the fork at `url`, or for a reader if that is its own. Gives the head that is pinned.
    /// If `tails` make no moment with that, it reads others.
    pub(crate) async fn pin(
        &mut self,
        tails: &mut Tails,
        fork: ForkId,
        url: &str,
    ) -> Result<(Head, Pin), VolumeError> {
        self.mark().await?;
        // Two attempts may come to one name, so none is deleted before the last is over.
        let (mut superseded, mut pinned) = (BTreeSet::new(), Err(VolumeError::Busy));
        for _ in 0..ATTEMPTS_MAX {
            if !tails.suit(&self.head) {
                *tails = Box::pin(self.read_tails(None)).await?;
            }
            let pin = Pin { fork: url.to_owned(), base: base(&self.head, tails) };
            let key = PinKey { digest: pin.base.digest(), fork };
            // Nobody else has this fork's id, so the name can be taken only by this very pin.
            let _ = self.store.create(&key.to_string(), pin.encode(), Urgency::Foreground).await?;
            // Only now, since a parent that is pinned keeps its own pin even if it is destroyed.
            let (store, head) = (self.store.clone(), self.head.clone());
            let (refreshed, lacking) = join(self.refresh(), lacks_pin(&store, &head)).await;
            refreshed?;
            let is_as_attached = has_same_ancestors(store.url()?, &head, &self.head);
            if let Some(ancestor) = lacking?
                && is_as_attached
                && url != store.url()?
            {
                return Err(VolumeError::Unpinned(ancestor));
            }
            let (then, now) = (&head.manifest, &self.head.manifest);
            if then.runs == now.runs && then.hint == now.hint && is_as_attached {
                superseded.remove(&key.to_string());
                pinned = Ok((head, pin));
                break;
            }
            superseded.insert(key.to_string());
        }
        self.store.delete(&Vec::from_iter(superseded)).await?;
        pinned
    }

    /// Has the steward date an index with all that is durable by now, and returns whether it has.
    async fn await_checkpoint(&mut self, network: &dyn Network) -> Result<bool, VolumeError> {
        let listed = Listed::now(&self.store, &self.head).await?;
        if !listed.0.is_empty() {
            request_checkpoint(network, &self.head, listed.0.clone()).await;
        }
        self.refresh().await?;
        Ok(listed.are_in(&self.head))
    }

    /// Reads what the index lacks of a moment since this was called.
    pub(crate) async fn read_tails(
        &mut self,
        network: Option<&dyn Network>,
    ) -> Result<Tails, VolumeError> {
        if let Some(network) = network.filter(|_| self.head.steward.is_some())
            && self.await_checkpoint(network).await?
        {
            return Ok(Tails::of(&self.head));
        }
        for _ in 0..ATTEMPTS_MAX {
            if self.head.is_all_checkpointed() {
                return Ok(Tails::of(&self.head));
            }
            let Found { head, tails, last } = moment::find(&self.store, self.head.clone()).await?;
            (self.head, self.stored) = (Head::decode(&last.bytes)?, last);
            let flaw = tails.flaws().next();
            match flaw {
                Some(flaw) if head == self.head => {
                    return Err(VolumeError::Damaged(Problem::from(flaw)));
                }
                Some(_) => {}
                None => return Ok(tails),
            }
        }
        Err(VolumeError::Busy)
    }
}

/// The batches of `tails` that are not in the index of `head`, which may be later than theirs.
pub(crate) fn uncheckpointed<'a>(
    head: &'a Head,
    tails: &'a Tails,
) -> impl Iterator<Item = &'a DurableBatch> {
    tails.batches().filter(|durable| {
        let id = durable.batch.id;
        head.member(id.writer).is_some_and(|member| id.sequence > member.checkpointed_sequence)
    })
}

pub(crate) fn base(head: &Head, tails: &Tails) -> Base {
    let changes = uncheckpointed(head, tails).flat_map(|durable| &durable.batch.changes);
    let mut others = packs_in(changes.map(|(key, value)| (key, value)));
    others.extend(head.manifest.hint.map(|place| place.object));
    Base::new(head, Pinned { runs: head.manifest.runs.clone(), others: Vec::from_iter(others) })
}

/// Whether two heads of the volume or snapshot at `url` look for inherited objects in the same places. If not, a
/// detaching has come between them, and nothing keeps the ancestors that the earlier one names.
pub(crate) fn has_same_ancestors(url: &str, earlier: &Head, later: &Head) -> bool {
    let of = |head: &Head| head.kinship.as_ref().map(|it| it.ancestors_to_pass_on(url));
    of(earlier).unwrap_or_default() == of(later).unwrap_or_default()
}

/// The ancestors of a fork of the volume at `url`.
fn ancestors(url: &str, head: &Head) -> Vec<Ancestor> {
    let parent = Ancestor {
        url: url.to_owned(),
        id: head.fork_id(),
        last_epoch: head.epoch,
        next_writer: head.next_writer,
    };
    head.kinship.iter().flat_map(|it| it.ancestors_to_pass_on(url)).chain([parent]).collect()
}

/// A URL whose head is in the phase of forking.
pub(crate) struct Claim {
    store: Store,
    draft: Head,
}

impl Claim {
    /// Replaces what was `found` there with `draft`.
    pub(crate) async fn stake(
        store: Store,
        found: Option<Object>,
        draft: Head,
    ) -> Result<Self, VolumeError> {
        let stored = swap_head(&store, found.map(|found| found.version), draft.encode()).await?;
        if stored != Some(draft.encode()) {
            return Err(VolumeError::Exists);
        }
        Ok(Self { store, draft })
    }

    /// Makes the fork, or else tries to leave nothing of it.
    pub(crate) async fn complete(
        self,
        source: Source,
        tails: Result<Tails, VolumeError>,
    ) -> Result<Head, VolumeError> {
        let outcome = async { self.build(source, tails?).await }.await;
        if outcome.is_err() {
            self.withdraw().await;
        }
        outcome
    }

    /// A claim that cannot be withdrawn now is left for `destroy` or `gc`.
    pub(crate) async fn withdraw(&self) {
        if let Ok(version) = self.version().await {
            let _ = retire::retire(&self.store, self.draft.clone(), &version).await;
        }
    }

    async fn version(&self) -> Result<Version, VolumeError> {
        let stored = read_head(&self.store).await?.filter(|it| it.bytes == self.draft.encode());
        Ok(stored.ok_or(VolumeError::Destroyed)?.version)
    }

    async fn build(&self, mut source: Source, mut tails: Tails) -> Result<Head, VolumeError> {
        let id = self.draft.fork_id();
        let ((head, _), version) =
            try_join(source.pin(&mut tails, id, self.store.url()?), self.version()).await?;
        let head = self.head_at(&source.store, &Moment { head, tails }).await?;
        self.replace(&version, head.encode()).await.map(|()| head)
    }

    /// The head of a fork that starts at `moment`. It stores whatever else that needs.
    async fn head_at(&self, parent: &Store, moment: &Moment) -> Result<Head, VolumeError> {
        let id = self.draft.fork_id();
        let epoch = Epoch(moment.head.epoch.0 + 1);
        let kinship = Kinship {
            id,
            phase: Phase::Live,
            has_pins: self.draft.has_pins(),
            ancestors: ancestors(parent.url()?, &moment.head),
            pin: Some(base(&moment.head, &moment.tails).digest()),
            adopted: None,
        };
        let (manifest, ()) =
            try_join(self.checkpoint(parent, moment, epoch), self.keep_start(parent, moment))
                .await?;
        let next_writer = self.draft.next_writer.max(moment.head.next_writer);
        let horizon = Horizon::before(Epoch(epoch.0 + 1), next_writer);
        let history = History::new(History::DEFAULT_WINDOW, self.store.clock(), horizon);
        let mut head = Head {
            probed: moment.head.probed.clone(),
            level: moment.head.raised_level(),
            epoch,
            next_writer,
            history: Some(Box::new(history)),
            manifest,
            kinship: Some(Box::new(kinship)),
            steward: None,
            ..self.draft.clone()
        };
        enter_findings(&self.store, &mut head).await;
        Ok(head)
    }

    /// Replaces the claim, which has `version`, with the fork's `head`.
    async fn replace(&self, version: &Version, head: Bytes) -> Result<(), VolumeError> {
        let stored = self.store.replace(Head::KEY, version, head).await?;
        match stored.as_ref().map(Head::decode) {
            // If our reply was lost, a mount may have swapped our head before we looked again.
            Some(Ok(found)) if found.fork_id() == self.draft.fork_id() => Ok(()),
            _ => Err(VolumeError::Destroyed),
        }
    }

    /// A merge takes the fork's start from its pin, which lacks what was only in the parent's lanes. No snapshot is merged so.
    async fn keep_start(
        &self,
        parent: &Store,
        Moment { head, tails }: &Moment,
    ) -> Result<(), VolumeError> {
        let changes =
            BTreeMap::from_iter(uncheckpointed(head, tails).flat_map(DurableBatch::changes));
        let id = self.draft.fork_id();
        if !changes.is_empty() && container_of(self.store.url()?, id).is_none() {
            let (reader, mut in_memory) = (reader_of(parent, head), Tails::of(head));
            in_memory.segments.clone_from(&tails.segments);
            let view = StoredView { head: head.clone(), reader, tails: in_memory };
            let (key, digests) = (MergeKey::Start(id), start::digests(&view, &changes).await);
            // Nobody else has this fork's id.
            let _ = self
                .store
                .create(
                    &key.to_string(),
                    key.encode(&self.draft.framing(), &(Vec::from_iter(changes), digests)),
                    Urgency::Foreground,
                )
                .await?;
        }
        Ok(())
    }

    async fn checkpoint(
        &self,
        parent: &Store,
        moment: &Moment,
        epoch: Epoch,
    ) -> Result<Manifest, VolumeError> {
        let Moment { head, tails, .. } = moment;
        let host = self.store.host();
        let segments = moment.segments(host, &self.draft);
        let upkeep = Upkeep::new(host.clone(), self.store.clone(), segments, epoch);
        let inherited = upkeep.adopt(head, &reader_of(parent, head)).await?;
        let batches: Vec<_> = uncheckpointed(head, tails).cloned().collect();
        let Revision { mut manifest, stranded, .. } =
            upkeep.checkpoint(&inherited, &batches, inherited.runs.len()).await?;
        // A fork inherits no segment, so it would lack those chunks even if the parent does not.
        if let Some(&segment) = stranded.first() {
            let why = Damaged("a chunk in it fails its checksum");
            return Err(VolumeError::Damaged(Problem::Damaged(segment, why)));
        }
        // These would have every fork compact at once, for work that only the parent can do.
        let totals = &mut manifest.totals;
        (totals.sealed_lanes, totals.weighed_lanes) = (0, None);
        (totals.freed_bytes, totals.postponed_packs) = (0, 0);
        totals.inherited_bytes = Some(head.manifest.totals.stored_bytes);
        Ok(manifest)
    }
}
