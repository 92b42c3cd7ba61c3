//! Giving up the mounts that a control plane has said are gone.
//!
//! Its word may be wrong, so unlike a sentinel's it ends no read lease. It only ends the write lease, and with that the locks.

use tarn_format::{Expulsion, WriterId};

use super::Steward;
use super::job::Applicant;
use super::peer::Standing;
use crate::expulsion;
use crate::message::ToMount;

impl Steward {
    pub(super) fn handle_expulsion(&mut self, expulsion: Expulsion) {
        if !expulsion::includes(&self.expulsions, &expulsion) {
            tracing::info!("the mounts at {} are said to be gone", expulsion.address);
            expulsion::add(&mut self.expulsions, expulsion);
            self.renewal.record_promptly();
            self.enforce_expulsions();
        }
    }

    pub(super) fn enforce_expulsions(&mut self) {
        let expulsions = &self.expulsions;
        self.lobby.retain(|applicant| admits(expulsions, applicant));
        let host = self.peers.host;
        for peer in self.peers.iter_mut().filter(|peer| peer.standing != Standing::Ended) {
            let first = peer.first_writer.unwrap_or(peer.record.writer);
            if is_expelled(expulsions, &peer.record.address, first) {
                peer.send(&ToMount::Expelled);
                peer.resumption.take().inspect(|it| it.sender.send(&ToMount::Expelled));
                // This steward's own mount lapses, and its successor seals it.
                peer.is_dead |= Some(peer.record.writer) != host;
            }
        }
    }
}

/// Whether no expulsion is for `applicant`. If one is, it is told, and comes again as a new mount that has lapsed.
pub(super) fn admits(expulsions: &[Expulsion], Applicant { join, sender, .. }: &Applicant) -> bool {
    let first = join.first_writer.or(join.writer);
    let is_expelled = first.is_some_and(|first| is_expelled(expulsions, &join.address, first));
    if is_expelled {
        sender.send(&ToMount::Expelled);
    }
    !is_expelled
}

fn is_expelled(expulsions: &[Expulsion], address: &str, first: WriterId) -> bool {
    expulsions.iter().any(|expulsion| expulsion::covers(expulsion, address, first))
}
