//! What the head tells the next steward about the suspended writers.

use std::time::Duration;

use tarn_format::Testimony;

use super::Steward;
use super::peer::Standing;
use super::vacated::Vacated;
use crate::timing;

/// Longer lists of grants are left out of the head, which every mount reads before anything else.
const TAKEN_RANGES_MAX: usize = 1024;

impl Steward {
    /// For the next head.
    pub(super) fn testimony(&self) -> Option<Box<Testimony>> {
        let cut_off = self.peers.iter().filter(|peer| !peer.cutoffs.is_empty());
        let closing = self.peers.iter().filter(|_| self.is_closing_volume());
        let taken = closing.filter_map(|peer| {
            let taken = self.table.vacated.get(&peer.record.seat)?.taken();
            (taken.len() <= TAKEN_RANGES_MAX).then_some((peer.record.writer, taken))
        });
        let silent = self
            .peers
            .iter()
            .filter(|it| it.standing == Standing::Suspended && it.resumption.is_none());
        let testimony = Testimony {
            epoch: self.renewal.head().epoch,
            cutoffs: cut_off.map(|peer| (peer.record.writer, peer.cutoffs.clone())).collect(),
            taken: taken.collect(),
            crashed: self.peers.crashed(),
            silent_ms: silent
                .map(|it| (it.record.writer, self.silence_of(it).as_millis() as u32))
                .collect(),
        };
        let Testimony { cutoffs, taken, crashed, silent_ms, .. } = &testimony;
        let is_empty =
            cutoffs.is_empty() && taken.is_empty() && crashed.is_empty() && silent_ms.is_empty();
        (!is_empty).then(|| Box::new(testimony))
    }

    /// To be called once the head's members are peers.
    pub(super) fn hear_testimony(&mut self) {
        let head = self.renewal.head();
        let Some(testimony) = head.testimony.clone() else { return };
        for (writer, cutoffs) in testimony.cutoffs {
            if let Some(peer) = self.peers.get_mut(writer) {
                peer.cutoffs = cutoffs;
            }
        }
        for (writer, silent_ms) in testimony.silent_ms {
            if let Some(peer) = self.peers.get_mut(writer) {
                peer.earlier_silence = Duration::from_millis(silent_ms.into()).min(timing::LEASE);
            }
        }
        // A steward in between may have granted more, and died before it replaced the head again.
        let is_unbroken = testimony.epoch.0 + 1 == head.epoch.0;
        for (writer, taken) in testimony.taken.into_iter().filter(|_| is_unbroken) {
            let Some(peer) = self.peers.get(writer) else { continue };
            self.table.vacated.insert(peer.record.seat, Vacated::of_everything_but(&taken));
        }
        // This steward does not dial the writers that it has found suspended, unless they are in its way.
        for peer in self.peers.iter_mut().filter(|peer| peer.standing == Standing::Suspended) {
            peer.is_said_gone = testimony.crashed.contains(&peer.record.writer);
        }
    }
}
