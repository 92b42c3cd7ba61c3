//! The first pass of a compaction: what is live, what may be dead, and what has leaked.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryFutureExt;
use futures::future::try_join4;
use tarn_chunks::{ReadError, Reader};
use tarn_format::{Accounts, Change, Head, Ino, ObjectId, QuotaKey, Usage, Value};

use crate::chunk::LiveChunk;
use crate::history::history_of;
use crate::liveness::Fact;
use crate::locality::Locality;
use crate::moving::Changes;
use crate::pins::is_pack;
use crate::policy::{ORPHANS_MAX, Occupancy};
use crate::walk::{Entry, Walk};
use crate::{Upkeep, UpkeepError, find_leaks};

/// What the first pass of a compaction found.
pub struct Survey {
    pub(crate) head: Head,
    /// The pack table: each pack's size.
    pub(crate) packs: BTreeMap<ObjectId, u64>,
    /// What is live in each object that holds a chunk, counting orphans as live.
    pub(crate) occupancy: BTreeMap<ObjectId, Occupancy>,
    /// Each orphan, with what it has in each object.
    pub(crate) orphans: BTreeMap<Ino, Vec<(ObjectId, Occupancy)>>,
    /// Whether there are more orphans than one compaction deals with. The others count as linked.
    pub(crate) has_more_orphans: bool,
    pub(crate) leaks: Vec<(ObjectId, u64)>,
    pub(crate) locality: Locality,
    accounts: Accounts,
    usage: Usage,
}

impl Upkeep {
    /// Reads the whole index of a committed `head`, and lists the store.
    pub async fn survey(&self, head: &Head) -> Result<Survey, UpkeepError> {
        let store = &self.destination.store;
        // What has leaked into a fast log that is down can wait for the next compaction.
        let lanes = async { Ok(store.list_log().await.unwrap_or_default()) };
        let history = history_of(head);
        let timeline = async {
            match self.timeline(&history).await {
                // What the archive keeps is then found as leaks, which are retained again.
                Err(ReadError::Missing(_) | ReadError::Damaged(..)) => Ok(history.recent.clone()),
                outcome => Ok(outcome?),
            }
        };
        let (mut survey, mut listing, lanes, timeline) = try_join4(
            read_index(&self.reader, head),
            store.list("", None).err_into(),
            lanes,
            timeline,
        )
        .await?;
        listing.extend(lanes);
        if history.purge.is_some() {
            // A writer that died may have left chunks in a pack that it never handed over, beside dead ones.
            let is_beside_the_point =
                |object: &ObjectId| !is_pack(object) || !survey.occupancy.contains_key(object);
            let unowned = find_leaks(head, &listing, is_beside_the_point, &BTreeSet::new());
            for (pack, size) in unowned {
                survey.packs.entry(pack).or_insert(size);
            }
        }
        let retained: BTreeSet<_> = timeline.retained.iter().map(|it| it.object).collect();
        let is_kept = |object: &ObjectId| {
            survey.packs.contains_key(object)
                || survey.occupancy.contains_key(object)
                || retained.contains(object)
        };
        let leaks = BTreeMap::from_iter(find_leaks(
            head,
            &listing,
            is_kept,
            &self.destination.abandoned.lock(),
        ));
        let unpinned = self.pins.unpinned(head, leaks.keys().copied().collect()).await?;
        survey.leaks = unpinned.into_iter().map(|object| (object, leaks[&object])).collect();
        Ok(survey)
    }
}

pub(crate) async fn read_index(reader: &Reader, head: &Head) -> Result<Survey, UpkeepError> {
    let (packs, occupancy, orphans, has_more_orphans, leaks, locality, accounts, usage) =
        Default::default();
    let head = head.clone();
    let mut walk = Walk::over(reader, &head, Changes::new()).await?;
    let mut survey = Survey {
        head,
        packs,
        occupancy,
        orphans,
        has_more_orphans,
        leaks,
        locality,
        accounts,
        usage,
    };
    while let Some(Entry { key, value, fact }) = walk.next().await? {
        if walk.in_orphan() {
            survey.note_orphan(key.ino());
        }
        match fact {
            Fact::Pack(object, size) => {
                survey.packs.insert(object, size);
            }
            Fact::LiveChunk(chunk) => survey.note_chunk(&chunk),
            Fact::Inode(usage, parent) => {
                survey.usage += usage;
                parent.into_iter().for_each(|it| survey.locality.note_directory(it, key.ino()));
            }
            Fact::Other => {
                survey.accounts.read(&key, &value).map_err(|_| UpkeepError::Value(key))?;
            }
            Fact::Dead => {}
        }
    }
    Ok(survey)
}

impl Survey {
    /// The inodes that have keys but no links.
    pub fn orphans(&self) -> Vec<Ino> {
        self.orphans.keys().copied().collect()
    }

    /// The change that makes a quota's accounts agree with what was found. It is needed when a quota is
    /// new, and after a build that knows nothing of quotas has changed the volume.
    pub(crate) fn recount(&self) -> Option<Change> {
        if let Some(counted) = self.accounts.usage().filter(|counted| *counted != self.usage) {
            tracing::info!(?counted, found = ?self.usage, "correcting the quota's count");
        }
        self.accounts.quota.map(|_| self.count())
    }

    /// The same, whether or not there is a quota yet.
    pub(crate) fn count(&self) -> Change {
        (QuotaKey::Base.key(), Some((self.usage - self.accounts.tallied).encode()))
    }

    /// Stops counting the `condemned` orphans as live, and returns them. Any other inode among
    /// them is ignored.
    pub(crate) fn condemn(&mut self, condemned: &BTreeSet<Ino>) -> BTreeSet<Ino> {
        let mut dropped = BTreeSet::new();
        for (ino, shares) in self.orphans.extract_if(.., |ino, _| condemned.contains(ino)) {
            dropped.insert(ino);
            for (object, share) in shares {
                self.occupancy.entry(object).and_modify(|live| live.remove(share));
            }
        }
        self.occupancy.retain(|_, live| live.chunks > 0);
        dropped
    }

    fn note_orphan(&mut self, ino: Ino) {
        if self.orphans.len() < ORPHANS_MAX {
            self.orphans.entry(ino).or_default();
        }
        self.has_more_orphans |= !self.orphans.contains_key(&ino);
    }

    fn note_chunk(&mut self, chunk: &LiveChunk) {
        let (object, bytes) = (chunk.place.object, chunk.live_bytes());
        self.occupancy.entry(object).or_default().add(bytes);
        let Some(shares) = self.orphans.get_mut(&chunk.ino) else {
            return self.locality.note_chunk(chunk);
        };
        // A file's chunks come in the order in which they were written, and so pack by pack.
        match shares.last_mut() {
            Some((last, share)) if *last == object => share.add(bytes),
            _ => shares.push((object, Occupancy { bytes, chunks: 1 })),
        }
    }
}
