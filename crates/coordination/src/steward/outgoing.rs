//! What the steward sends on one link, some of which can wait.
//!
//! Most durable batches matter to a mount only once it is granted their keys. Waking
//! every mount for each would make a commit cost as much as there are mounts. So those messages are
//! deferred, and leave ahead of the next urgent one. The order of the link is unchanged, so the
//! receiver cannot tell this from a slow network.

use bytes::Bytes;

use crate::message::{Sender, ToMount, WeakSender};

/// Deferred messages are sent once they hold this much. More would noticeably delay a grant that
/// has to follow them.
const DEFERRED_BYTES_MAX: usize = 32 << 10;

pub(super) struct Outgoing {
    sender: Sender,
    deferred: Vec<Bytes>,
    deferred_bytes: usize,
}

impl Outgoing {
    pub(super) fn new(sender: Sender) -> Self {
        Self { sender, deferred: Vec::new(), deferred_bytes: 0 }
    }

    pub(super) fn send(&mut self, message: Bytes) {
        self.flush();
        self.sender.send_encoded(message);
    }

    /// Sends a message that a call is waiting for, and that need not come after the deferred ones. The link's
    /// task writes it, since the steward's is one for all mounts and has no time for system calls.
    pub(super) fn answer(&self, message: &ToMount) {
        self.sender.send(message);
    }

    pub(super) fn downgrade(&self) -> WeakSender {
        self.sender.downgrade()
    }

    pub(super) fn defer(&mut self, message: Bytes) {
        self.deferred_bytes += message.len();
        self.deferred.push(message);
        if self.deferred_bytes > DEFERRED_BYTES_MAX {
            self.flush();
        }
    }

    /// Sends what has been deferred. False if nothing has.
    pub(super) fn flush(&mut self) -> bool {
        self.deferred.drain(..).for_each(|message| self.sender.send_encoded(message));
        std::mem::take(&mut self.deferred_bytes) > 0
    }
}
