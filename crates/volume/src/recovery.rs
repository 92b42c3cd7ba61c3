//! Taking over from mounts that have died, so that a command can change their volume.

use tarn_coordination::{Mount, Setup, VolumeStatus};
use tarn_format::Head;
use tarn_store::Object;
use tarn_upkeep::history_of;

use crate::VolumeError;
use crate::abandonment::await_solitude;
use crate::head::{check_paused, read_head};

/// What to do about a silent mount, which may only have stalled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stalled {
    /// Seal its lane, and go on.
    Suspend,
    /// Also wait until its lease has run out.
    Outwait,
}

impl Stalled {
    /// Fails if there is a mount left to deal with.
    pub(crate) fn check_unmounted(self, head: &Head) -> Result<(), VolumeError> {
        check_paused(head)?;
        let awaited = head.members.iter().filter(|it| self == Self::Outwait && it.may_return());
        let addresses = Vec::from_iter(awaited.map(|member| member.address.clone()));
        if addresses.is_empty() { Ok(()) } else { Err(VolumeError::Mounted(addresses)) }
    }
}

/// Pauses a volume whose mounts have died, with all that they saved. It fails if any is alive.
pub async fn recover(setup: Setup, stalled: Stalled) -> Result<(), VolumeError> {
    at_rest(setup, stalled).await.map(drop)
}

/// The head, once every lane has ended and is in the index.
pub(crate) async fn at_rest(setup: Setup, stalled: Stalled) -> Result<(Head, Object), VolumeError> {
    let (store, address) = (setup.store.clone(), setup.network.address());
    let read = async || {
        let stored = read_head(&store).await?.ok_or(VolumeError::Missing)?;
        Ok::<_, VolumeError>((Head::decode(&stored.bytes)?, stored))
    };
    let (mut head, mut stored) = read().await?;
    let is_purging = history_of(&head).purge.is_some();
    let needs_steward = is_purging || stalled.check_unmounted(&head).is_err();
    if needs_steward && !VolumeStatus::take(&setup).await?.steward_answered {
        // It would otherwise wait for a lone mount's lease twice.
        let outwaits_stalls = stalled == Stalled::Suspend;
        let mount = Mount::start(Setup { outwaits_stalls, ..setup }).await?;
        // The head shows whether these have succeeded.
        if stalled == Stalled::Outwait {
            let _ = await_solitude(&store, &address).await;
        }
        // Its last step would otherwise take the points that are made from now on.
        if is_purging {
            let _ = mount.collect_garbage().await;
        }
        let _ = mount.leave().await;
        (head, stored) = read().await?;
    }
    stalled.check_unmounted(&head).map(|()| (head, stored))
}
