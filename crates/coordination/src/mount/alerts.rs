//! Telling a mount's kernel that another mount has changed a file.
//!
//! A lease protects whatever asks us. But for `sendfile` and mappings the kernel does not ask, so a
//! close also waits until every mount that has the file open has brought its kernel up to date. That
//! takes a lease. So once is enough for as long as the writer keeps its own: the file is *private*.

use std::sync::Arc;

use futures::FutureExt;
use tarn_format::Ino;
use tokio::sync::{mpsc, oneshot};

use super::listeners::Alert;
use super::state::State;
use super::{Mount, Shared};
use crate::message::ToSteward;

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

impl Shared {
    /// Answers a round once its `files` have been seen to.
    pub(super) fn answer_round(self: &Arc<Self>, state: &State, round: u64, files: Vec<Ino>) {
        let answer = ToSteward::Previewed { round };
        let heeded = (!files.is_empty()).then(|| state.alert(Some(files))).flatten();
        let Some(heeded) = heeded else { return state.send(&answer) };
        let (shared, link_number) = (self.clone(), state.link_number);
        let wait = async move {
            let _ = heeded.await;
            shared.with_state(|state| state.send_on(link_number, &answer));
        };
        self.setup.host.spawn(wait.boxed());
    }
}

impl State {
    /// Returns what ends when the alert has been heeded, if anybody is listening.
    pub(super) fn alert(&self, files: Option<Vec<Ino>>) -> Option<oneshot::Receiver<()>> {
        let (_heeded, heeded) = oneshot::channel();
        self.alerts.as_ref()?.send(Alert { files, _heeded }).ok().map(|()| heeded)
    }
}
