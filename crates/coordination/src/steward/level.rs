//! Keeping the volume at a level that every member speaks.

use tarn_format::Level;

use super::Steward;
use super::job::Applicant;
use crate::message::ToMount;

impl Steward {
    /// A suspended member counts, since it may resume with changes that exist nowhere else. The steward's
    /// own build counts through its mount.
    pub(super) fn raise_level(&mut self, level: Level) {
        let is_spoken = self.peers.host.is_some()
            && self.peers.iter().all(|peer| peer.record.levels.contains(level));
        // A member may come back from the recovery as another build.
        if level > self.level && is_spoken && self.recovery.is_none() {
            tracing::info!(%level, "raising the volume's level");
            self.level = level;
            self.lobby.retain(|applicant| admits(level, applicant));
            self.renewal.record_promptly();
        }
    }
}

/// Whether `applicant` speaks `level`. If not, it read the head before the level rose, and is told.
pub(super) fn admits(level: Level, applicant: &Applicant) -> bool {
    let is_spoken = applicant.join.levels.contains(level);
    if !is_spoken {
        applicant.sender.send(&ToMount::UnspokenLevel(level));
    }
    is_spoken
}
