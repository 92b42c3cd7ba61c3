//! Telling the deputy where the steward's own mount may have changes that have no second copy.
//!
//! A steward knows a silent mount's exclusive leases, and keeps grants narrow only there (`steward/vacated.rs`). Its
//! successor cannot know those of its predecessor's mount. So that mount lets a [burst](super::bursts) run ahead of its
//! deputy only within a *scope* that the deputy has acknowledged, and the deputy brings that to the successor.

use std::collections::VecDeque;

use tarn_format::{Ino, Key, KeyRange};

use super::holdings::Holdings;
use crate::lease::{Lease, Mode};

/// It is sent whole, so its oldest ranges are dropped beyond this. That is safe, since the changes that were made in
/// those are ahead of it on the link.
const RANGES_MAX: usize = 64;

/// The scope, as far as one deputy has been told of it.
#[derive(Default)]
pub(super) struct Scope {
    /// Each with the ticket whose receipt acknowledges it, once it has been sent.
    ranges: VecDeque<(KeyRange, Option<u64>)>,
    is_sent: bool,
}

impl Scope {
    /// Whether a deputy that has `kept` so much knows of all that a change under `leases` writes. If not, it will be told.
    pub(super) fn admits(&mut self, leases: &[Lease], holdings: &Holdings, kept: u64) -> bool {
        let mut is_known = true;
        for Lease { range, .. } in leases.iter().filter(|lease| lease.mode == Mode::Exclusive) {
            let covers = |it: &KeyRange| it.start <= range.start && range.end <= it.end;
            let known = self.ranges.iter().find(|(it, _)| covers(it));
            is_known &= known.is_some_and(|(_, ticket)| ticket.is_some_and(|it| it <= kept));
            if known.is_none() {
                self.ranges.push_back((whole_inodes(&holdings.around(range)), None));
                self.is_sent = false;
            }
        }
        let excess = self.ranges.len().saturating_sub(RANGES_MAX);
        self.ranges.drain(..excess);
        is_known && excess == 0
    }

    /// The ranges, if they have changed. They must go behind the copies of all batches up to `ticket`, which is the last.
    pub(super) fn take_news(&mut self, ticket: u64) -> Option<Vec<KeyRange>> {
        if std::mem::replace(&mut self.is_sent, true) {
            return None;
        }
        self.ranges.iter_mut().for_each(|(_, sent_with)| _ = sent_with.get_or_insert(ticket));
        Some(self.ranges.iter().map(|(range, _)| range.clone()).collect())
    }
}

/// Names that are leased one at a time, as in a directory that several mounts change, then need only one range.
fn whole_inodes(range: &KeyRange) -> KeyRange {
    let last = range.end.ino();
    let end = match last.0.checked_add(1) {
        Some(next) if range.end != Key::first_of(last) => Key::first_of(Ino(next)),
        _ => range.end.clone(),
    };
    Key::first_of(range.start.ino()).min(range.start.clone())..end
}
