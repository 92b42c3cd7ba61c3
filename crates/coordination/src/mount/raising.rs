//! Making sure that a volume of an outdated level has no mount left, before this build's first swap raises it.
//!
//! Taking over too early usually costs a live mount only time. But these mounts cannot read the head that this build
//! writes, so they could never resume, and would lose all that they had not stored. So their write leases are waited out
//! first. The usual recovery then seals their lanes, and keeps all that those hold.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use tarn_format::{Head, Levels};
use tarn_host::Channel;
use tarn_store::Version;
use tokio::time::{sleep, timeout};

use crate::head::{self, Versioned};
use crate::message::{Greeting, split};
use crate::status::StatusReply;
use crate::timing::{GRACE, LEASE, RESPITE};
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
        let (head, age) = (&current.head, age.map(|age| setup.store.least_age(age)));
        if !head.level.is_outdated() || !setup.may_store {
            return Ok((current, age));
        }
        if seen.replace(current.version.clone()).as_ref() != Some(&current.version) {
            (stood, versions) = (Duration::ZERO, versions + 1);
        }
        let addresses = addresses_of_mounts(head);
        if addresses.is_empty() || stood >= STALL_MAX {
            tracing::info!(
                "raising the volume to level {}, which the release that wrote it cannot read",
                head.raised_level()
            );
            return Ok((current, age));
        }
        // One renewal proves nothing: a steward may die with a swap on its way.
        if versions > 2 {
            return Err(in_use(head));
        }
        let next_look = sleep(RESPITE);
        setup.network.trust(&head.secret);
        try_join_all(Vec::from_iter(addresses.iter().map(|it| check_silent(setup, it)))).await?;
        if stood.is_zero() {
            tracing::warn!(
                "an earlier release did not unmount this volume, so waiting {} s to be sure that it has gone",
                STALL_MAX.as_secs() + 1
            );
        }
        next_look.await;
        stood += RESPITE;
    }
}

/// Fails if an earlier release has mounted the volume since its head was found `usable`.
pub(super) fn check_still_usable(
    setup: &Setup,
    current: &Versioned,
    usable: &Version,
) -> Result<(), MountError> {
    let head = &current.head;
    let is_unchecked = setup.may_store && head.level.is_outdated() && current.version != *usable;
    if is_unchecked && !addresses_of_mounts(head).is_empty() { Err(in_use(head)) } else { Ok(()) }
}

fn addresses_of_mounts(head: &Head) -> BTreeSet<&str> {
    let may_return = head.members.iter().filter(|member| member.may_return());
    let steward = head.steward.iter().map(|steward| &*steward.address);
    may_return.map(|member| &*member.address).chain(steward).collect()
}

fn in_use(head: &Head) -> MountError {
    MountError::OtherProtocol(Levels { lowest: head.level, highest: head.level })
}

/// Fails if an earlier release answers. A closed port shortens no wait, since it may be a firewall's.
async fn check_silent(setup: &Setup, address: &str) -> Result<(), MountError> {
    let call = async {
        let (sender, mut receiver) =
            split(setup.network.dial(address, Channel::Control).await.ok()?);
        sender.send(&Greeting::Status);
        receiver.next::<StatusReply>().await;
        receiver.mismatch()
    };
    match timeout(RESPITE, call).await {
        Ok(Some(theirs)) => Err(MountError::OtherProtocol(theirs)),
        _ => Ok(()),
    }
}
