//! Telling a mount's kernel that another mount has changed a file.
//!
//! Leases keep every answer that we give fresh. But the kernel serves `sendfile` and mappings from
//! its pages without asking us. So a close also waits until every mount that has the file open has
//! brought its kernel up to date.
//!
//! To do that, a mount must take a lease on the file. So while the writer keeps its exclusive
//! lease, no other kernel can have the file's new bytes, and later closes need no alert. Such a
//! file is called *private*.
//!
//! The kernel also checks `fchmod` and the like by the owner that it has cached, so a change of
//! owner waits in the same way. Only an inode that no other mount can ever have opened is exempt.

use tarn_format::Ino;
use tokio::sync::{mpsc, oneshot};

use super::listeners::Alert;
use super::shared::Mount;
use super::state::State;

/// The listener's end.
pub type Alerts = mpsc::UnboundedReceiver<Alert>;

impl Mount {
    /// The alerts from now on. There is one listener at a time.
    pub fn alerts(&self) -> Alerts {
        let (sender, alerts) = mpsc::unbounded_channel();
        self.shared.with_state(|state| state.alerts = Some(sender));
        alerts
    }
}

impl State {
    /// Passes an alert to the listener, if there is one, and returns a future that ends when the
    /// listener has dealt with it.
    pub(super) fn alert(
        &self,
        files: Option<Vec<Ino>>,
        given_away: Vec<Ino>,
    ) -> Option<oneshot::Receiver<()>> {
        let (_heeded, heeded) = oneshot::channel();
        self.alerts.as_ref()?.send(Alert { files, given_away, _heeded }).ok().map(|()| heeded)
    }
}
