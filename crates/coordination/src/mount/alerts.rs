//! Telling a mount's kernel that another mount has changed a file.
//!
//! Leases keep every answer that we give fresh. But the kernel serves `sendfile` and mappings from
//! its pages without asking us. So a close also waits until every mount that has the file open has
//! brought its kernel up to date.
//!
//! Only those mounts are alerted. To open a file takes a lease on it, and the writer must recall that. So a mount tells
//! the steward that it has a file open just before it gives that lease up (`in_use.rs`), and an `open` costs nothing.
//!
//! To heed an alert, a mount must take a lease on the file. So while the writer keeps its exclusive
//! lease, no other kernel can have the file's new bytes, and later closes need no alert. Such a
//! file is called *private*.
//!
//! The kernel also checks `fchmod` and the like by the owner that it has cached, so a change of
//! owner waits in the same way. Only an inode that no other mount can ever have opened is exempt.
//! A new mode, a file's smaller size and its other attributes travel as a new owner does, but only a later close or sync waits for them.
//!
//! No close waits for a silent mount beyond its read lease, unless that has registered many pages which could be dirty. So a mount keeps a read lease while its
//! kernel has pages of an open file, and takes them away before that lease runs out. For a mount that
//! polls, each look stands in for a read lease.

use std::time::Duration;

use tarn_format::Ino;
use tokio::sync::{mpsc, oneshot};

use super::listeners::Alert;
use super::polling::has_looked;
use super::shared::Mount;
use super::state::State;

/// The listener's end.
pub type Alerts = mpsc::UnboundedReceiver<Alert>;

impl Mount {
    /// The alerts from now on, or all of an heir's. There is one listener at a time.
    pub fn alerts(&self) -> Alerts {
        self.shared.with_state(|state| {
            state.early_alerts.take().unwrap_or_else(|| {
                let (sender, alerts) = mpsc::unbounded_channel();
                state.alerts = Some(sender);
                alerts
            })
        })
    }

    /// Tells the listener that writes to `ino` have been thrown away.
    pub fn alert_to_loss(&self, ino: Ino) {
        self.shared.state.read().alert_to_loss(Some(vec![ino]));
    }

    /// For how much longer other mounts' closes would wait, if this mount fell silent now.
    pub fn read_lease_left(&self) -> Duration {
        self.shared.liveness.lock().pages_term_end() - self.shared.setup.host.now()
    }

    /// Whether this mount polls, and must give its kernel no page yet, since a new steward would not wait for it.
    /// It takes `margin` to take pages away.
    pub fn withholds_pages(&self, margin: Duration) -> bool {
        let is_polling = self.shared.state.read().polling.is_some();
        is_polling && !self.shared.setup.store.is_head_fixed() && self.read_lease_left() <= margin
    }

    /// Has the read lease renewed for the next few seconds, as an operation does.
    pub fn keep_read_lease(&self) {
        self.shared.note_use(self.shared.setup.host.now());
    }

    /// Ends once the read lease is longer than it is at this call. It does not ask for that.
    pub fn next_renewal(&self) -> impl Future<Output = ()> {
        let end = || self.shared.liveness.lock().pages_term_end();
        let known = end();
        self.shared.until(move |_| (end() > known).then_some(()))
    }

    /// Waits, for however long it takes, until this mount can read.
    pub async fn outlast_silence(&self) {
        let mut look = None;
        let mut is_over = |state: &mut State| {
            let has_term = || state.now < self.shared.liveness.lock().pages_term_end();
            state.has_read_lease() || state.polling.is_some() && has_term() || {
                let look = *look.get_or_insert(state.next_look());
                has_looked(&self.shared, state, look)
            }
        };
        if !self.shared.with_state(&mut is_over) {
            let _waiting = self.shared.waiting();
            self.shared.until(|state| is_over(state).then_some(())).await;
        }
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
        let alert = Alert { files, given_away, is_loss: false, _heeded };
        self.alerts.as_ref()?.send(alert).ok().map(|()| heeded)
    }

    pub(super) fn alert_to_loss(&self, files: Option<Vec<Ino>>) {
        let (given_away, (_heeded, _)) = (Vec::new(), oneshot::channel());
        if let Some(alerts) = &self.alerts {
            let _ = alerts.send(Alert { files, given_away, is_loss: true, _heeded });
        }
    }
}
