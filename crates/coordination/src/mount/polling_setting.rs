//! Asking the steward to allow polling, or to end it (`steward/unknown_readers.rs`).

use tarn_format::NoPolling;
use tokio::time::sleep;

use super::shared::Mount;
use crate::message::ToSteward;
use crate::timing::{EXCHANGE, OPERATION_DEADLINE};
use crate::{MountError, head};

impl Mount {
    /// Sets whether mounts with read-only keys may use the volume while it has no steward, and returns once that holds.
    pub async fn allow_polling(&self, is_allowed: bool) -> Result<(), MountError> {
        let setup = &self.shared.setup;
        let (began, wanted) = (setup.host.now(), (!is_allowed).then_some(NoPolling::Settled));
        while head::read_patiently(setup).await?.0.head.no_polling != wanted {
            if setup.host.now() - began > OPERATION_DEADLINE {
                return Err(MountError::Stuck("its steward has not recorded the setting".into()));
            }
            self.shared.with_state(|state| state.send(&ToSteward::AllowPolling(is_allowed)));
            sleep(setup.backed_off(EXCHANGE)).await;
        }
        Ok(())
    }
}
