//! Asking the steward to raise the volume's level (`steward/level.rs`).

use tarn_format::Level;
use tokio::time::sleep;

use super::shared::Mount;
use crate::message::ToSteward;
use crate::timing::{EXCHANGE, GRACE, LEASE};
use crate::{MountError, head};

impl Mount {
    /// Returns once the volume is at `level` or above. It fails if a member does not speak that, though it waits
    /// to see whether one that has gone silent comes back.
    pub async fn raise_level(&self, level: Level) -> Result<(), MountError> {
        let setup = &self.shared.setup;
        let began = setup.host.now();
        loop {
            self.shared.with_state(|state| state.send(&ToSteward::RaiseLevel(level)));
            sleep(setup.backed_off(EXCHANGE)).await;
            let head = head::read_patiently(setup).await?.0.head;
            if head.level >= level {
                return Ok(());
            }
            let mut behind = head.members;
            behind.retain(|member| !member.levels.contains(level));
            // One that has died stays listed as at work until somebody misses it.
            behind.iter().for_each(|member| self.suspect(member.writer));
            let is_at_work = behind.iter().any(|member| member.end.is_none());
            if setup.host.now() - began > if is_at_work { 3 * GRACE } else { 2 * LEASE } {
                return Err(match behind.is_empty() {
                    true => MountError::Stuck("its steward has not raised it".into()),
                    false => {
                        MountError::MembersBehind(behind.into_iter().map(|it| it.address).collect())
                    }
                });
            }
        }
    }
}
