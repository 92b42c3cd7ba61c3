//! Saying that a machine is gone, and hearing that of one's own (`steward/expelling.rs`).

use tarn_format::{Expulsion, Head, Member};
use tokio::time::sleep;

use super::shared::{Mount, Shared};
use super::state::State;
use crate::message::ToSteward;
use crate::timing::{LEASE, TRIP};
use crate::{MountError, expulsion, head};

impl Mount {
    /// Gives up the mounts that had started before this one at `address`, which may lack a port. Returns those that were
    /// listed, once their locks have ended.
    pub async fn expel(&self, address: &str) -> Result<Vec<Member>, MountError> {
        let (shared, setup) = (&self.shared, &self.shared.setup);
        let before = shared.state.read().first_writer;
        let before = before.ok_or(MountError::Stuck("this machine has been expelled".into()))?;
        let expulsion = Expulsion { address: address.into(), before };
        let covered = |head: &Head| {
            let is_covered = |it: &&Member| expulsion::covers(&expulsion, &it.address, it.writer);
            Vec::from_iter(head.members.iter().filter(is_covered).cloned())
        };
        let mut listed = covered(&head::read_patiently(setup).await?.0.head);
        listed.retain(Member::may_return);
        let began = setup.host.now();
        while setup.host.now() - began < 2 * LEASE {
            shared.with_state(|state| state.send(&ToSteward::Expulsion(expulsion.clone())));
            sleep(setup.backed_off(2 * TRIP)).await;
            let head = head::read_patiently(setup).await?.0.head;
            let is_recorded =
                head.expulsions.as_ref().is_some_and(|it| expulsion::includes(it, &expulsion));
            if is_recorded && covered(&head).is_empty() {
                return Ok(listed);
            }
        }
        Err(MountError::Stuck("its steward has not given them up".into()))
    }
}

impl Shared {
    pub(super) fn handle_expulsion(&self, state: &mut State) {
        (state.is_expelled, state.is_revival_asked, state.first_writer) = (true, false, None);
        self.lapse(state, "a control plane has said that it is gone");
    }
}
