//! Asking the steward to keep more or less history (`steward/chores/thinning.rs`).

use tarn_format::History;
use tokio::time::sleep;

use super::shared::Mount;
use crate::message::{Retention, ToSteward};
use crate::timing::{LEASE, TRIP};
use crate::{MountError, head};

impl Mount {
    /// Returns once the head shows `retention`.
    pub async fn retain(&self, retention: Retention) -> Result<(), MountError> {
        let setup = &self.shared.setup;
        let is_shown = |it: &History| {
            (it.keep_seconds, it.bytes_max) == retention.settings_for(it)
                && it.purges >= retention.purges
        };
        let began = setup.host.now();
        while setup.host.now() - began < 2 * LEASE {
            self.shared.with_state(|state| state.send(&ToSteward::Retain(retention)));
            sleep(setup.backed_off(4 * TRIP)).await;
            if head::read_patiently(setup).await?.0.head.history.as_deref().is_some_and(is_shown) {
                return Ok(());
            }
        }
        Err(MountError::Stuck("its steward has not changed its history".into()))
    }
}

impl Retention {
    /// The window and the limit that `history` is to have.
    pub(crate) fn settings_for(self, history: &History) -> (u64, Option<u64>) {
        let (spares_window, spares_limit) = self.spared.unwrap_or_default();
        let window = if spares_window { history.keep_seconds } else { self.keep_seconds };
        (window, if spares_limit { history.bytes_max } else { self.bytes_max })
    }
}
