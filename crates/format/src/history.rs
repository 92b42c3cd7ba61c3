//! A volume's history: its earlier indexes, and the objects that only those need.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use minicbor::{Decode, Encode};

use crate::{Damaged, Epoch, Framing, Identity, InodeRanges, Manifest, ObjectId, WriterId, tagged};

/// Milliseconds since 1970, by the store's clock. Before level 2 it was by the clock of whoever wrote them.
pub type Millis = u64;

/// The part of the head that says what the volume was before. Its manifest is the latest point.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct History {
    /// For how long a point is kept once the volume has moved on from it. With 0, none is made.
    #[n(0)] pub keep_seconds: u64,
    /// The most that the points may keep, if not the default.
    #[n(1)] pub bytes_max: Option<u64>,
    /// The number of the latest point.
    #[n(2)] pub number: u64,
    /// The time of the latest point, or [`Self::UNDATED`].
    #[n(3)] pub time: Millis,
    /// The packs that the index may have used by now.
    #[n(4)] pub horizon: Horizon,
    /// What has been added since the last thinning.
    #[n(5)] pub recent: Timeline,
    /// The object that holds the rest.
    #[n(6)] pub archive: Option<ObjectId>,
    /// The size of that object and of those that it keeps.
    #[n(7)] pub archived_bytes: u64,
    /// When the points were last thinned.
    #[n(8)] pub thinned_at: Millis,
    /// When a point was last dropped for want of room.
    #[n(9)] pub crowded_at: Option<Millis>,
    /// How many purges have been asked for.
    #[n(10)] pub purges: u64,
    /// What the last of them has yet to do.
    #[n(11)] pub purge: Option<Purge>,
}

/// A purge passes through these in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
#[rustfmt::skip]
pub enum Purge {
    /// A compaction is to empty every pack that holds a dead chunk.
    #[n(0)] Scrubbing,
    /// Every earlier point is to be dropped.
    #[n(1)] Dropping,
}

/// Earlier points, and what is kept for them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Timeline {
    /// In order of number.
    #[n(0)] pub points: Vec<Point>,
    /// What would be garbage but for those.
    #[n(1)] pub retained: Vec<Retained>,
}

/// The volume as it was between two checkpoints.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Point {
    /// Rises with every point. Times may not, since a clock can be set back.
    #[n(0)] pub number: u64,
    /// It has no change from after this.
    #[n(1)] pub time: Millis,
    /// The time of the point that replaced it.
    #[n(2)] pub until: Millis,
    /// Its index, with no hint.
    #[n(3)] pub manifest: Manifest,
    /// As in the head.
    #[n(4)] pub stranded: BTreeSet<ObjectId>,
    /// The packs that it may use.
    #[n(5)] pub horizon: Horizon,
    /// The number of a later point, and the inodes in which that may differ.
    #[n(6)] pub next: Option<(u64, InodeRanges)>,
    /// Whether a rollback replaced it. It is then kept for a day at least, and not thinned for its age.
    #[n(7)] pub is_before_rollback: bool,
}

/// An object that the index no longer uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Retained {
    /// Its name.
    #[n(0)] pub object: ObjectId,
    /// Its size.
    #[n(1)] pub bytes: u64,
    /// No point from this number on uses it.
    #[n(2)] pub unused_from: u64,
}

/// Tells by its name alone that a pack is newer than an index. A later horizon covers all that an earlier one does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Horizon {
    /// It covers the repacks before this epoch and number.
    #[n(0)] pub next_repack: (Epoch, u64),
    /// It covers the packs of the writers before this one,
    #[n(1)] pub next_writer: WriterId,
    /// except, for each of these, the packs from this number on.
    #[n(2)] pub next_packs: BTreeMap<WriterId, u64>,
}

impl History {
    /// What a new volume keeps.
    pub const DEFAULT_WINDOW: Duration = Duration::from_secs(24 * 3600);

    /// In place of the time of an index that is not known to show one moment, and so is no point.
    pub const UNDATED: Millis = 0;

    /// Makes an undated index the point of `time`, and returns whether it was one.
    pub fn date(&mut self, time: Millis) -> bool {
        let is_undated = self.time == Self::UNDATED;
        self.time = if is_undated { time } else { self.time };
        is_undated
    }

    /// One that begins at `time`.
    pub fn new(keep: Duration, time: Millis, horizon: Horizon) -> Self {
        Self { keep_seconds: keep.as_secs(), time, thinned_at: time, horizon, ..Self::default() }
    }

    /// The latest point, given what the head has of it, as one that is replaced at `until`.
    pub fn latest(
        &self,
        manifest: &Manifest,
        stranded: &BTreeSet<ObjectId>,
        until: Millis,
    ) -> Point {
        Point {
            number: self.number,
            time: self.time,
            // A point is known by its time.
            until: until + u64::from(until == self.time),
            manifest: Manifest { hint: None, ..manifest.clone() },
            stranded: stranded.clone(),
            horizon: self.horizon.clone(),
            next: None,
            is_before_rollback: false,
        }
    }

    /// Whether there is any point but the latest.
    pub fn has_earlier_points(&self) -> bool {
        self.archive.is_some() || !self.recent.points.is_empty()
    }

    /// The size of what is kept for those.
    pub fn bytes(&self) -> u64 {
        self.recent
            .retained
            .iter()
            .map(|it| it.bytes)
            .fold(self.archived_bytes, u64::saturating_add)
    }
}

impl Timeline {
    /// The stored form of the archive `object`.
    pub fn encode(&self, framing: &Framing, object: ObjectId) -> Bytes {
        framing.encode(Identity::Block(object, 0), &tagged::encode(self))
    }

    /// The archive with this stored form.
    pub fn decode(framing: &Framing, object: ObjectId, bytes: &Bytes) -> Result<Self, Damaged> {
        let content = framing.decode(Identity::Block(object, 0), bytes)?;
        tagged::decode(&content).ok_or(Damaged("it does not decode"))
    }

    /// The inodes in which two points may differ, if all that happened between them is on record.
    pub fn changes_between(&self, one: u64, other: u64) -> Option<InodeRanges> {
        let (mut number, mut steps) = (one.min(other), Vec::new());
        for point in &self.points {
            if point.number == number && number < one.max(other) {
                let (next, inodes) = point.next.as_ref()?;
                number = *next;
                steps.extend(inodes.iter());
            }
        }
        (number == one.max(other)).then(|| steps.into_iter().collect())
    }
}

impl Horizon {
    /// One that covers every pack of earlier epochs and earlier writers.
    pub fn before(epoch: Epoch, next_writer: WriterId) -> Self {
        Self { next_repack: (epoch, 0), next_writer, next_packs: BTreeMap::new() }
    }

    /// Whether `object` is a pack that the index may use.
    pub fn covers(&self, object: ObjectId) -> bool {
        match object {
            ObjectId::Repack { epoch, number } => (epoch, number) < self.next_repack,
            ObjectId::Pack { writer, number } => {
                writer < self.next_writer
                    && self.next_packs.get(&writer).is_none_or(|next| number < *next)
            }
            _ => false,
        }
    }

    /// Widens it to cover `pack`.
    pub fn cover(&mut self, pack: ObjectId) {
        match pack {
            ObjectId::Repack { epoch, number } => {
                self.next_repack = self.next_repack.max((epoch, number.saturating_add(1)));
            }
            ObjectId::Pack { writer, number } => {
                self.next_writer.0 = self.next_writer.0.max(writer.0.saturating_add(1));
                if let Some(next) = self.next_packs.get_mut(&writer) {
                    *next = number.saturating_add(1).max(*next);
                }
            }
            _ => {}
        }
    }

    /// From now on, tells the packs of these `members` apart, and no other writer's.
    pub fn follow(&mut self, members: &BTreeSet<WriterId>, next_writer: WriterId) {
        self.next_packs.retain(|writer, _| members.contains(writer));
        self.next_packs.extend(members.range(self.next_writer..).map(|writer| (*writer, 0)));
        self.next_writer = self.next_writer.max(next_writer);
    }
}
