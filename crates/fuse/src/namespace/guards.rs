//! Guarding a node that is opened beside its rival (see [`tarn_mirror::Claim`]).
//!
//! Such a node has usually lost its name. A daemon that may neither open it by number nor see its caller
//! lends it a made-up one, for as long as it takes to open it.

use std::sync::Arc;

use tarn_fs::{Errno, Result};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::own_calls::{Guard, GuardPermit};
use tarn_linux::threads::Thread;
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

use super::Namespace;
use super::moves::{Obstacle, Outcome, Route};
use crate::caller::Caller;
use crate::timing::{LENDING_PATIENCE, LOOK_INTERVAL};

/// A try fails if a move, or another open, takes a name away meanwhile.
const TRIES_MAX: usize = 32;
/// Positions that are out of date can make a loop.
const LOANS_MAX: usize = 16;

impl Namespace {
    /// Whether any node is guarded. An heir would let the guard go, and a waiter would get a lock that is held.
    pub(crate) fn has_guard(&self) -> bool {
        self.nodes.has_guard(OnceCell::<Guard>::initialized)
    }

    /// Sees to it that `place` has a guard for `directory`. If none can be had, this fails, or the lock could get two holders.
    pub(super) async fn guard(
        self: &Arc<Self>,
        caller: Caller,
        directory: NodeId,
        place: &OnceCell<Guard>,
    ) -> Result<()> {
        let guard = async || {
            let permit = self
                .guard_permits
                .try_take(caller.thread, caller.user)
                .ok_or(Errno(libc::ENFILE))?;
            // A name that has been lent must be taken back whoever is waiting.
            let this = self.clone();
            let make = async move { this.make_guard(caller.thread, directory, permit).await };
            let made = tokio::spawn(make).await;
            made.ok().flatten().ok_or(Errno(libc::ESTALE))
        };
        let Err(error) = place.get_or_try_init(guard).await else { return Ok(()) };
        self.nodes.rival_of(directory).map_or(Ok(()), |_| Err(error))
    }

    async fn make_guard(
        self: &Arc<Self>,
        caller: Thread,
        directory: NodeId,
        permit: GuardPermit,
    ) -> Option<Guard> {
        let try_guard =
            || self.own_calls.guard(self.cache.mirror.driver.target(directory), caller, &permit);
        let mut guard = try_guard().await;
        for _ in 0..TRIES_MAX {
            if guard.is_some() || self.nodes.rival_of(directory).is_none() {
                break;
            }
            let mut loans = Vec::new();
            let lent =
                timeout(LENDING_PATIENCE, self.lend_names(caller, directory, &mut loans)).await;
            if lent == Ok(Ok(())) {
                guard = try_guard().await;
            }
            for (node, dentry) in loans.into_iter().rev() {
                self.nodes.displace(node, &dentry);
                let _ = self.show(caller, &dentry).await;
            }
            match (&guard, lent) {
                (None, Ok(_)) => sleep(LOOK_INTERVAL).await,
                _ => break,
            }
        }
        guard
    }

    /// Gives a name to each node on the way to `directory` that has none, in the parent that it has or in that one's limbo.
    async fn lend_names(
        self: &Arc<Self>,
        caller: Thread,
        directory: NodeId,
        loans: &mut Vec<(NodeId, Dentry)>,
    ) -> Outcome {
        let (mut nameless, mut node) = (Vec::new(), self.nodes.top_of(directory));
        while node != NodeId::ROOT && nameless.len() < LOANS_MAX {
            let since = Some(self.nodes.standing(node));
            let parent = self.nodes.position(node).ok_or(Obstacle::Overtaken)?.parent;
            nameless.push((node, parent, since));
            node = self.nodes.top_of(parent);
        }
        for (node, parent, since) in nameless.into_iter().rev() {
            let limbo = match self.may_wait_in(parent) {
                true => None,
                false => Some(self.open_limbo(caller, parent).await?),
            };
            let (parent, name) = (limbo.as_ref().map_or(parent, |it| it.0), self.make_up_name());
            loans.push((node, Dentry { directory: parent, name: name.clone() }));
            let route = Route { parent, arrival: Some(name.clone()), goal: Some(name), since };
            self.bring(caller, node, route).await?;
        }
        Ok(())
    }
}
