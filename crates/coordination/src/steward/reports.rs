//! The latest *reports* of what reads have shown, for mounts that were away when they were sent.
//!
//! `mount/shown.rs` says what they are for.

use std::collections::VecDeque;

use bytes::Bytes;
use tarn_format::{Epoch, Key, WriterId};
use tarn_host::Moment;

use super::Steward;
use super::peer::{Peer, Standing};
use super::peers::Peers;
use crate::message::{Message, ReportId, ToMount};
use crate::timing::{FLUSH, MOMENT, POLLING_PATIENCE, READ_LEASE};

/// Enough for a lease's length of a thousand reports a second.
const KEPT_BYTES_MAX: usize = 512 << 10;

pub(super) struct Reports {
    /// The oldest that is kept.
    first: ReportId,
    kept: VecDeque<Bytes>,
    kept_bytes: usize,
    poller: Option<Poller>,
}

/// A mount that may poll before the first swap after a pause.
struct Poller {
    writer: WriterId,
    /// It cannot have been waiting for a renewal before this.
    wanting_since: Moment,
    /// When the pause ended.
    woke_at: Moment,
}

impl Reports {
    pub(super) fn new(epoch: Epoch) -> Self {
        Self {
            first: ReportId { epoch, number: 0 },
            kept: VecDeque::new(),
            kept_bytes: 0,
            poller: None,
        }
    }

    /// Sends `report` to every mount that is present, ahead of its next grant.
    pub(super) fn send(&mut self, report: &ToMount, peers: &mut Peers) {
        let report = report.encode();
        peers.iter_mut().for_each(|peer| peer.defer(report.clone()));
        self.kept_bytes += report.len();
        self.kept.push_back(report);
        while let Some(oldest) = self.kept.pop_front_if(|_| self.kept_bytes > KEPT_BYTES_MAX) {
            self.kept_bytes -= oldest.len();
            self.first.number += 1;
        }
    }

    /// Where the reports go on for a mount that awaits `wanted`, and those from there. If that one is
    /// of an earlier term, they go on with the first of this one. If it is not kept, with the next to be sent.
    pub(super) fn since(&self, wanted: Option<ReportId>) -> (ReportId, Vec<Bytes>) {
        let (ReportId { epoch, number: first }, count) = (self.first, self.kept.len() as u64);
        let is_kept =
            |it: &ReportId| it.epoch == epoch && (first..first + count).contains(&it.number);
        let wanted =
            wanted.map(|it| if it.epoch < epoch { ReportId { epoch, number: 0 } } else { it });
        let next = wanted.filter(is_kept).unwrap_or(ReportId { epoch, number: first + count });
        (next, self.kept.range((next.number - first) as usize..).cloned().collect())
    }
}

impl Steward {
    /// After a pause: a mount with read-only keys may have given up on this steward meanwhile, and read any file
    /// by polling. It may never come back to say which.
    pub(super) fn note_possible_poller(&mut self) {
        let is_silent = |peer: &&Peer| !peer.may_store && self.now - peer.heard_at > READ_LEASE;
        let silent = self.peers.iter().filter(is_silent).map(|peer| {
            let was_idle = peer.standing == Standing::Present && !peer.is_in_use();
            let wanting_since = if was_idle { peer.heard_at } else { Moment::default() };
            Poller { writer: peer.record.writer, wanting_since, woke_at: self.now }
        });
        let first = silent.chain(self.reports.poller.take()).min_by_key(|it| it.wanting_since);
        if let Some(first) = first {
            self.reports.poller = Some(Poller { woke_at: self.now, ..first });
            self.renewal.record_promptly();
        }
    }

    /// Reports such a mount once the head has stood for long enough that it can have polled, unless a swap
    /// has ended that first. Call it before taking in the outcome of a swap.
    pub(super) fn report_polling(&mut self) {
        let renewed_at = self.renewal.renewed_at();
        self.reports.poller.take_if(|it| renewed_at >= it.woke_at);
        // As in `Watch::nobody_took_over`, but the last heartbeat took time to arrive.
        let has_waited = |it: &mut Poller| {
            self.now - renewed_at > READ_LEASE + FLUSH
                && self.now - it.wanting_since + MOMENT > POLLING_PATIENCE
        };
        if let Some(Poller { writer, .. }) = self.reports.poller.take_if(has_waited) {
            let keys = vec![Key::everything()];
            let report = ToMount::Unheard { writer, keys, may_have_polled: true };
            self.reports.send(&report, &mut self.peers);
        }
    }
}

#[cfg(test)]
mod tests {
    use tarn_format::Ino;

    use super::*;

    #[test]
    fn a_mount_gets_all_that_it_has_missed_or_sees_a_gap() {
        let id = |number| ReportId { epoch: Epoch(1), number };
        let (mut reports, mut sent) = (Reports::new(Epoch(1)), Vec::new());
        // The longest is too long to be kept at all.
        for length in [1, 9_000, 9_000, 0, 9_000, 9_000, 100_000, 1, 1] {
            let keys = (0..length).map(|ino| Key::first_of(Ino(ino)).alone()).collect();
            let report = ToMount::Unheard { writer: WriterId(1), keys, may_have_polled: false };
            reports.send(&report, &mut Peers::new(None));
            sent.push(report.encode());
            assert!(reports.kept_bytes <= KEPT_BYTES_MAX);
            let end = sent.len() as u64;
            for wanted in 0..=end {
                let missed = &sent[wanted as usize..];
                let expected = match missed.iter().map(Bytes::len).sum::<usize>() {
                    ..=KEPT_BYTES_MAX => (id(wanted), missed.to_vec()),
                    _ => (id(end), Vec::new()),
                };
                assert!(reports.since(Some(id(wanted))) == expected, "from {wanted} of {end}");
            }
        }
    }
}
