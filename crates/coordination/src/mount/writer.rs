//! A mount as the head knows it: an id, a seat and a lane.

use std::collections::VecDeque;

use minicbor::{Decode, Encode};
use tarn_estate::Entry;
use tarn_format::{BatchId, Ino, Key, KeyRange, Seat, WriterId};

use super::flights::InFlight;
use super::holdings::Holdings;
use super::outbox::Outbox;
use super::own_lane::OwnLane;
use crate::election::Identity;
use crate::message::Watermark;
use crate::news::News;

/// The state that belongs to one writer id. A mount starts again with a new id if it lapses, or if
/// the head has stopped listing it.
pub(super) struct Writer {
    pub(super) id: WriterId,
    pub(super) seat: Seat,
    pub(super) inodes_created: u32,
    pub(super) outbox: Outbox,
    pub(super) in_flight: InFlight,
    pub(super) lane: OwnLane,
    /// How far the index holds its batches and its lane.
    pub(super) checkpointed: Watermark,
    /// While the mount has no link: the leases that it held on the last one. They stay good for as
    /// long as the head lists this writer.
    pub(super) retained: Holdings,
    /// The files that the gathered batches change, and that were not private.
    pub(super) changed_files: Vec<Ino>,
    /// The inodes whose owners or modes they change, and that other mounts may have open.
    pub(super) given_away: Vec<Ino>,
    pub(super) has_news_for_all: bool,
    /// The news that not every mount has had, each with the first batch that it is about.
    pub(super) unannounced: VecDeque<(u64, News)>,
    /// The estate's entries for that news and for the gathered changes', each with its batch.
    pub(super) recorded_news: VecDeque<(u64, Entry)>,
    /// The last batch whose call had returned when it was last suspended. Every join must say the same of that.
    pub(super) promised_by_suspension: u64,
    /// The last of its batches on which a program in no run may have acted.
    pub(super) last_told: u64,
    /// A predecessor's last batch, until the heir's first welcome. A suspension can still void those whose calls had not returned.
    pub(super) inherited_through: u64,
    /// Whether the mount knows that its lane is sealed, and has yet to be welcomed back.
    pub(super) is_suspended: bool,
    /// How often it has been suspended.
    pub(super) suspensions: u64,
}

/// The time from a mount's start, or from a revival, until its next revival.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct Life(#[n(0)] pub(super) u64);

/// A stretch in which a mount is one writer, and has not learnt of a suspension.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stint(WriterId, u64);

impl Writer {
    pub(super) fn stint(&self) -> Stint {
        Stint(self.id, self.suspensions)
    }

    pub(super) fn new(id: WriterId, seat: Seat) -> Self {
        Self {
            id,
            seat,
            inodes_created: 0,
            outbox: Outbox::new(BatchId { writer: id, sequence: 1 }),
            in_flight: InFlight::default(),
            lane: OwnLane::default(),
            checkpointed: Watermark { writer: id, sequence: 0, slot: 0 },
            retained: Holdings::default(),
            changed_files: Vec::new(),
            given_away: Vec::new(),
            has_news_for_all: false,
            unannounced: VecDeque::new(),
            recorded_news: VecDeque::new(),
            promised_by_suspension: 0,
            last_told: 0,
            inherited_through: 0,
            is_suspended: false,
            suspensions: 0,
        }
    }

    /// Notes that the call which made the batch `sequence` may return, and whether that `is_told` to a program in no run.
    pub(super) fn note_return(&mut self, sequence: u64, is_told: bool) {
        self.outbox.promised = self.outbox.promised.max(sequence);
        if is_told {
            self.last_told = self.last_told.max(sequence);
        }
    }

    pub(super) fn identity(&self) -> Identity {
        Identity { writer: self.id, is_suspended: self.is_suspended, suspensions: self.suspensions }
    }

    pub(super) fn has_in_index(&self, Watermark { sequence, slot, .. }: Watermark) -> bool {
        sequence <= self.checkpointed.sequence && slot <= self.checkpointed.slot
    }

    /// The number of the inode that this writer creates after `skipped` more.
    pub(super) fn fresh_ino(&self, skipped: u32) -> Option<Ino> {
        Some(self.id.fresh_inodes(self.inodes_created.checked_add(skipped)?)?.start)
    }

    /// The keys of the inodes that this writer creates next.
    pub(super) fn fresh_keys(&self) -> KeyRange {
        let fresh = self.id.fresh_inodes(self.inodes_created).unwrap_or_default();
        Key::first_of(fresh.start)..Key::first_of(fresh.end)
    }
}
