//! Passing previews of batches (`mount/previewing.rs`) on to the mounts that have inotify watches.

use std::sync::Arc;

use tarn_format::{Batch, WriterId};

use super::Steward;
use super::peer::{Peer, Standing};
use crate::message::{Message, ToMount};

impl Steward {
    pub(super) fn handle_watches(&mut self, writer: WriterId, has_watches: bool) {
        self.peers[writer].has_watches = has_watches;
        if has_watches {
            // Each is asked again, and so begins again with all that is not durable.
            self.peers.iter_mut().for_each(|peer| _ = peer.sends_previews.take_if(|it| *it));
        }
    }

    /// Asks for the previews that another mount can use. A shared lane stores every batch at once, and has no time for them.
    pub(super) fn advance_previews(&mut self) {
        let is_watcher = |peer: &Peer| peer.has_watches && peer.standing == Standing::Present;
        let watchers = self.peers.iter().filter(|peer| is_watcher(peer)).count();
        let is_busy = self.is_busy();
        for peer in self.peers.iter_mut().filter(|peer| peer.standing == Standing::Present) {
            let are_wanted = !is_busy && watchers > usize::from(peer.has_watches);
            if peer.sends_previews.replace(are_wanted) != Some(are_wanted) {
                peer.send(&ToMount::WantsPreviews(are_wanted));
            }
        }
    }

    pub(super) fn relay_previews(&mut self, sender: WriterId, mut batches: Vec<Arc<Batch>>) {
        batches.retain(|batch| !self.ledger.is_published(batch.id));
        let is_at_work = self.peers[sender].standing == Standing::Present;
        if is_at_work && self.recovery.is_none() && !batches.is_empty() {
            let message = ToMount::Previews(batches).encode();
            let others = self.peers.iter_mut().filter(|peer| peer.record.writer != sender);
            others.filter(|it| it.has_watches).for_each(|it| it.send_encoded(message.clone()));
        }
    }
}
