//! Making sure that a volume of formats 1 to 8 has no mount left, before this build takes it over.
//!
//! Taking over too early usually costs a live mount only time. But these mounts cannot read the head that this build
//! writes, so they could never resume, and would lose all that they had not stored.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use tarn_format::{Head, Levels};
use tarn_host::{Channel, DialError};
use tokio::time::{sleep, timeout};

use crate::head::{self, Versioned};
use crate::message::{Greeting, split};
use crate::status::StatusReply;
use crate::timing::{DESERTION, GRACE, LEASE, RESPITE};
use crate::{MountError, Setup};

/// A mount that has stalled for longer has lost its write lease anyway.
const STALL_MAX: Duration = LEASE.saturating_add(GRACE);

/// Reads the head, and returns it once a mount of this build may act on it.
pub(super) async fn read_usable_head(
    setup: &Setup,
) -> Result<(Versioned, Option<Duration>), MountError> {
    // Time is counted in looks, since neither an outage nor the age that it gives the head shows anybody to be dead.
    let (mut seen, mut stood, mut versions) = (None, Duration::ZERO, 0);
    loop {
        let (current, age) = head::read_patiently(setup).await?;
        if !current.head.level.is_outdated() || !setup.may_store {
            return Ok((current, age));
        }
        if seen.replace(current.version.clone()).as_ref() != Some(&current.version) {
            (stood, versions) = (Duration::ZERO, versions + 1);
        }
        // One renewal proves nothing: a steward may die with a swap on its way.
        if versions > 2 {
            let level = current.head.level;
            return Err(MountError::OtherProtocol(Levels { lowest: level, highest: level }));
        }
        let next_look = sleep(RESPITE);
        let needed = silence_needed(setup, &current.head).await?;
        if stood >= needed {
            tracing::info!(
                "converting the volume to level {}, which the release that wrote it cannot read",
                current.head.raised_level()
            );
            return Ok((current, age));
        }
        if stood.is_zero() {
            tracing::warn!(
                "an earlier release did not unmount this volume, so waiting {} s to be sure that it has gone",
                needed.as_secs()
            );
        }
        next_look.await;
        stood += RESPITE;
    }
}

/// For how long `head` must stand to show that its mounts have gone. It fails if one of them answers.
async fn silence_needed(setup: &Setup, head: &Head) -> Result<Duration, MountError> {
    setup.network.trust(&head.secret);
    let may_return = head.members.iter().filter(|member| member.may_return());
    let steward = head.steward.iter().map(|steward| steward.address.clone());
    let addresses: BTreeSet<_> =
        may_return.map(|member| member.address.clone()).chain(steward).collect();
    let calls = addresses.iter().map(|address| async {
        timeout(RESPITE, call(setup, address)).await.unwrap_or(Ok(STALL_MAX))
    });
    Ok(try_join_all(calls.collect::<Vec<_>>()).await?.into_iter().max().unwrap_or_default())
}

async fn call(setup: &Setup, address: &str) -> Result<Duration, MountError> {
    // This mount has been given the port of one that has ended.
    if address == setup.network.address() {
        return Ok(DESERTION);
    }
    let (sender, mut receiver) = match setup.network.dial(address, Channel::Control).await {
        Ok(link) => split(link),
        // A firewall may refuse too, but a mount that runs behind it sees to it that the head is renewed.
        Err(DialError::Refused) => return Ok(DESERTION),
        Err(DialError::Unreachable(_)) => return Ok(STALL_MAX),
    };
    sender.send(&Greeting::Status);
    receiver.next::<StatusReply>().await;
    receiver.mismatch().map_or(Ok(STALL_MAX), |theirs| Err(MountError::OtherProtocol(theirs)))
}
