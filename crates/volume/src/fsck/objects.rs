//! Checking what the head and the index refer to against what is in the store.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tarn_format::{ChunkId, Epoch, Framing, Head, Ino, Member, ObjectId, Place};
use tarn_store::{Object, Store, StoreError, Urgency};
use tarn_upkeep::find_leaks;

use super::{Depth, Report, WRONG_SIZE, earlier_data, history};
use crate::groups::Groups;
use crate::inode::Inode;
use crate::stored_view::{StoredView, chunk_in};
use crate::{Problem, VolumeError};

const READS_MAX: usize = 12;

/// The objects that the index refers to.
pub(super) struct References {
    /// The pack table: each pack's size.
    packs: BTreeMap<ObjectId, u64>,
    /// The objects that hold the chunks of linked files.
    holders: BTreeMap<ObjectId, Holder>,
    /// Those chunks, if they are to be read.
    chunks: Option<Groups<UsedChunk>>,
    live_bytes: u64,
}

struct Holder {
    group: u64,
    /// Where the last of its chunks ends.
    end: u64,
}

#[derive(Serialize, Deserialize)]
struct UsedChunk {
    ino: Ino,
    id: ChunkId,
    place: Place,
    /// How far into its content the extents reach.
    bytes_needed: u64,
}

impl References {
    pub(super) fn new(depth: Depth) -> Self {
        let (packs, holders, live_bytes) = Default::default();
        Self { packs, holders, chunks: (depth == Depth::Data).then(Groups::default), live_bytes }
    }

    pub(super) fn add(&mut self, inode: &Inode) -> Result<(), VolumeError> {
        self.packs.extend(inode.packs.iter().copied());
        let mut reach = BTreeMap::new();
        for (_, extent) in inode.extents.iter().filter(|_| inode.linked().is_some()) {
            let needed = reach.entry(extent.chunk).or_insert(0);
            *needed = (u64::from(extent.skip) + u64::from(extent.length)).max(*needed);
        }
        for (id, bytes_needed) in reach {
            let Some(&place) = inode.chunks.get(&id) else { continue };
            let next = Holder { group: self.holders.len() as u64, end: 0 };
            let holder = self.holders.entry(place.object).or_insert(next);
            holder.end = holder.end.max(place.range().end);
            self.live_bytes += u64::from(place.length);
            if let Some(chunks) = &mut self.chunks {
                chunks
                    .push(holder.group, &UsedChunk { ino: inode.ino, id, place, bytes_needed })?;
            }
        }
        Ok(())
    }

    /// Gives the objects that the volume holds and does not use, with their sizes.
    pub(super) async fn check(
        &self,
        store: &Store,
        view: &StoredView,
        report: &mut Report,
    ) -> Result<Vec<(ObjectId, u64)>, VolumeError> {
        let (head, mut listing) = (&view.head, store.list("", None).await?);
        let lanes = match store.list_log().await {
            Ok(lanes) => Some(lanes),
            // A volume that is all checkpointed is whole without its fast log.
            Err(error) if head.is_all_checkpointed() => {
                report.log_trouble = Some(error.to_string());
                None
            }
            Err(error) => return Err(error.into()),
        };
        let members = if lanes.is_some() { &head.members[..] } else { &[] };
        listing.extend(lanes.into_iter().flatten());
        let mut sizes: BTreeMap<_, _> = (listing.iter())
            .filter_map(|listed| Some((ObjectId::parse(&listed.key)?, listed.size)))
            .collect();
        report.objects = sizes.len() as u64;
        report.stored_bytes = sizes.values().sum();
        report.live_bytes = self.live_bytes;

        let garbage: BTreeSet<_> = head.garbage.iter().collect();
        let mut readable = Vec::new();
        let expected_sizes = self.expected_sizes(head, members);
        let inherited = expected_sizes.iter().filter(|(object, _)| head.inherits(**object));
        let inherited: Vec<_> =
            inherited.map(|(object, sizes)| (*object, *sizes.start())).collect();
        let mut measured = stream::iter(inherited)
            .map(|(object, least)| measure(store, object, least))
            .buffered(READS_MAX);
        while let Some(found) = measured.next().await {
            sizes.extend(found?);
        }
        let unused = sizes.iter().filter(|(object, _)| !expected_sizes.contains_key(object));
        let unused = unused.map(|(object, size)| (*object, *size)).collect();
        let hint = head.manifest.hint.map(|table| table.object);
        for (object, expected) in expected_sizes {
            match sizes.get(&object) {
                size if hint == Some(object) && size.is_none_or(|it| !expected.contains(it)) => {
                    report.lost_hint = hint;
                }
                None => report.problems.push(Problem::Missing(object)),
                Some(size) if !expected.contains(size) => {
                    report.problems.push(Problem::Damaged(object, WRONG_SIZE));
                }
                Some(_) if garbage.contains(&object) => {
                    report.problems.push(Problem::Condemned(object))
                }
                Some(_) if self.holders.contains_key(&object) => readable.push(object),
                Some(_) => {}
            }
        }

        // With no steward, the last one's epoch is over as well.
        let epoch = Epoch(head.epoch.0.saturating_add(head.steward.is_none().into()));
        let (points, retained) = history::check(store, view, &sizes, report).await?;
        let in_use = |object: &_| {
            self.packs.contains_key(object)
                || self.holders.contains_key(object)
                || retained.contains(object)
        };
        // A point does not know what the rest of its volume uses.
        if !store.is_head_fixed() {
            report.leaks =
                find_leaks(&Head { epoch, ..head.clone() }, &listing, in_use, &BTreeSet::new());
        }

        self.check_data(store, &head.framing(), readable, &mut report.problems).await?;
        if let Some(chunks) = &self.chunks {
            let checked = |object| {
                let used = self.holders.get(&object).map(|it| chunks.get(it.group)).transpose()?;
                Ok(used.into_iter().flatten().map(|chunk| (chunk.id, chunk.place)).collect())
            };
            for problem in earlier_data::check(store, &view.reader, &points, checked).await? {
                report.note_in_history(problem);
            }
        }
        Ok(unused)
    }

    async fn check_data(
        &self,
        store: &Store,
        framing: &Framing,
        objects: Vec<ObjectId>,
        problems: &mut Vec<Problem>,
    ) -> Result<(), VolumeError> {
        let Some(chunks) = &self.chunks else { return Ok(()) };
        let read = |object: ObjectId| async move {
            (object, store.read_if_present(&object.to_string()).await)
        };
        let mut bodies = stream::iter(objects).map(read).buffered(READS_MAX);
        while let Some((object, body)) = bodies.next().await {
            let chunks = chunks.get(self.holders[&object].group)?.into_iter();
            match body? {
                Some(Object { bytes, .. }) => {
                    problems.extend(chunks.filter_map(|chunk| chunk.check(framing, &bytes)))
                }
                None => problems.push(Problem::Missing(object)),
            }
        }
        Ok(())
    }

    /// Every object that must exist, with the sizes that it may have. Seals are expected only in
    /// the lanes of `members`.
    fn expected_sizes(
        &self,
        head: &Head,
        members: &[Member],
    ) -> BTreeMap<ObjectId, RangeInclusive<u64>> {
        let mut expected = BTreeMap::new();
        expected.extend(self.packs.iter().map(|(&pack, &size)| (pack, size..=size)));
        let frames = head.manifest.runs.iter().map(|run| run.contents).chain(head.manifest.hint);
        let ends = frames.map(|place| (place.object, place.range().end));
        for (object, end) in ends.chain(self.holders.iter().map(|(object, it)| (*object, it.end))) {
            let sizes = expected.entry(object).or_insert(0..=u64::MAX);
            *sizes = end.max(*sizes.start())..=*sizes.end();
        }
        for member in members {
            if let Some(end) = member.end.filter(|end| end.sealed) {
                let slot = end.last_slot.saturating_add(1);
                expected.insert(ObjectId::Segment { writer: member.writer, slot }, 0..=0);
            }
        }
        expected
    }
}

/// The size of an ancestor's object, to within a byte of `least`. A fork's keys need not be able to
/// list it.
async fn measure(
    store: &Store,
    object: ObjectId,
    least: u64,
) -> Result<Option<(ObjectId, u64)>, StoreError> {
    let last = least.saturating_sub(1);
    match store
        .read(&object.to_string(), Some(last..last.saturating_add(2)), Urgency::Foreground)
        .await
    {
        Ok(end) => Ok(Some((object, last + end.bytes.len() as u64))),
        Err(StoreError::NotFound(_)) => Ok(None),
        Err(error) => Err(error),
    }
}

impl UsedChunk {
    fn check(&self, framing: &Framing, body: &Bytes) -> Option<Problem> {
        let object = self.place.object;
        let fault = match chunk_in(body, framing, self.id, self.place) {
            Ok(content) if content.len() as u64 >= self.bytes_needed => return None,
            Ok(_) => "has an extent that is longer than its chunk".into(),
            Err(why) => format!("has a damaged chunk in object {object}: {why}"),
        };
        Some(Problem::Inode(self.ino, fault))
    }
}
