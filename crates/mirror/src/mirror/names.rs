//! Lets the kernel remember the names of directories, without ever letting it use a stale one.
//!
//! The kernel takes two requests for each step of a path: a GETATTR, to check that the caller may search
//! the directory, and a LOOKUP of the next name. Attributes are never cached, so the GETATTR always comes.
//! That makes it a gate. **The reply to a directory's GETATTR is sent only once every name that the kernel
//! may have cached in that directory has been found true, or has expired.** The LOOKUP can then be left out.
//! A daemon that is stopped or cut off answers no GETATTR, so its kernel cannot reach a cached name at all.
//!
//! A mount that moves a directory waits for nobody. Instead, calls that pass through its parent on another
//! mount wait for about 25 ms, if that mount had only just looked the name up.
//!
//! The kernel counts a name's life from when the caller of the LOOKUP next runs, which may be much later
//! than the reply. So expiry is counted from a *receipt*, which is proof that the caller has run
//! (`expiry.rs`).
//!
//! overlayfs uses a layer's names without passing the gate, so none is cached in a layer.
//!
//! The gate also holds an outsider for the names that a run has made. One that has passed it already may yet meet a
//! new name, so while outsiders use a directory, no name that is withheld is cached there.

use std::future::pending;
use std::sync::Arc;
use std::task::Poll;

use futures::FutureExt;
use tarn_format::Ino;
use tarn_fs::{Error, Result};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::own_calls::NAME_BYTES;
use tarn_linux::threads::Thread;

use super::{Mirror, first};
use crate::driver::{Action, Driver, HeldLock, Observer};
use crate::family::CachedName;
use crate::receipts::Unsent;
use crate::timing::{LOOK_INTERVAL, NAME_LIFE, WITHDRAWAL_PATIENCE};

impl<D: Driver> Mirror<D> {
    /// Decides whether the kernel may cache the directory `node`, which `thread` has just found at `dentry`.
    /// If so, the reply must hold what this returns until it has been sent.
    ///
    /// The name is recorded first and checked afterwards. A gate that has missed the record is therefore
    /// earlier than the check, and the name was true at some moment in the call that passed that gate.
    pub fn admit_name(&self, thread: Thread, dentry: &Dentry, node: NodeId) -> Option<Unsent> {
        // Where directories are being replaced, names would soon be false. The kernel may also have the old
        // one there still. The caller then waits for the parent's lock, and gives no receipt meanwhile.
        if !self.observer().can_see(thread)
            || self.nodes.is_in_layer(dentry.directory)
            || self.nodes.is_unsettled(dentry.directory)
        {
            return None;
        }
        let (receipt, unsent) = self.owed.expect(thread, self.observer());
        let name = Arc::new(CachedName::new(dentry.clone(), node, self.nodes.ino(node), receipt));
        if !self
            .nodes
            .family(dentry.directory, |family| family.try_add(name.clone(), self.observer()))
        {
            self.live_names(dentry.directory);
            return None;
        }
        let is_admitted = !self.barred.lock().contains(dentry)
            && self.nodes.is_at(node, dentry)
&& !self.driver.may_tell_outsider(self.nodes.ino(dentry.directory), &dentry.name)
            // Caching is not worth a wait. One that an outage ended would give the call a second deadline.
            && self.is_true(&name).now_or_never() == Some(Ok(true));
        if !is_admitted {
            name.note_gone();
        }
        is_admitted.then_some(unsent)
    }

    /// The gate. Call it for each GETATTR of `directory`, and reply only if it returns `Ok`.
    ///
    /// Names cannot change during a tenure, so each is checked at most once in each.
    pub async fn confirm_names(&self, thread: Thread, directory: NodeId) -> Result<()> {
        self.owed.note_request(thread, self.observer());
        let Some(confirmed) = self.nodes.confirmation(directory) else { return Ok(()) };
        let tenure = self.driver.tenure().await?;
        if tenure.is_some() && tenure == confirmed {
            return Ok(());
        }
        // Boxed, or the future of every GETATTR would have room for all this.
        Box::pin(async {
            let check_all = async {
                for name in self.live_names(directory) {
                    self.outlast_if_false(thread, &name).await?;
                }
                self.nodes.family(directory, |family| family.note_confirmed(tenure));
                Ok(())
            };
            first(check_all, self.deadlock(directory).map(Err)).await
        })
        .await
    }

    /// Whether a rename may go ahead, given that it has found `ino` at `dentry` and would move it.
    ///
    /// The kernel would carry a false name to the destination, and the rename would have to keep its locks
    /// until that expired. Without a receipt it never expires, and under those locks it cannot be withdrawn.
    pub fn may_move(&self, dentry: &Dentry, ino: Ino) -> bool {
        let mut obstacles = self.names_at(dentry);
        obstacles.retain(|name| name.ino != ino && !name.has_receipt());
        for name in &obstacles {
            name.condemn();
            self.nodes.note_replaced(dentry);
        }
        obstacles.is_empty()
    }

    /// Waits for the receipts that a rename of `dentries` lacked. If one is overdue, ESTALE makes the caller
    /// let go of its locks and start again at the gate, which withdraws the name.
    pub async fn await_receipts(&self, dentries: [&Dentry; 2], is_second_try: bool) -> Result<()> {
        for name in dentries.into_iter().flat_map(|dentry| self.names_at(dentry)) {
            name.note_lock_taken();
            let is_over = || {
                !name.is_condemned() || !name.probe_is_live(self.observer()) || name.has_receipt()
            };
            self.until(|| is_over() || name.is_overdue(self.observer())).await;
            first(self.until(is_over).map(Ok), self.turn_back(is_second_try).map(Err)).await?;
        }
        Ok(())
    }

    /// Follows a rename or a removal by `thread`, which the kernel applies to its own names once it has the
    /// reply. Each of `moves` is a name that has changed, and where the kernel will put what it has there.
    /// The reply must hold what this returns until it has been sent.
    pub async fn note_moves(
        &self,
        thread: Thread,
        moves: &[(&Dentry, Option<&Dentry>)],
    ) -> Option<Unsent> {
        let moved =
            Vec::from_iter(moves.iter().flat_map(|&(from, to)| {
                self.names_at(from).into_iter().map(move |name| (name, to))
            }));
        let (receipt, unsent) =
            (!moved.is_empty()).then(|| self.owed.expect(thread, self.observer()))?;
        for (name, destination) in moved {
            name.note_removal(receipt.clone());
            // The kernel moves a name together with the rest of its life. As in `admit_name`, the record comes first.
            let Some(moved) = destination.map(|to| Arc::new(name.moved_to(to))) else { continue };
            self.nodes.family(moved.dentry.directory, |family| family.add(moved.clone()));
            let is_true = async {
                let Dentry { directory, name } = &moved.dentry;
                if self.driver.may_tell_outsider(self.nodes.ino(*directory), name)
                    || self.is_true(&moved).await != Ok(true)
                {
                    pending().await
                }
            };
            first(is_true, self.expiry(&moved)).await;
        }
        Some(unsent)
    }

    /// Whether a lookup may put `node` at `dentry`, now that it has left `parent`.
    ///
    /// That lookup ends the life of its name, but an earlier reply which is taken late would begin a new one.
    pub async fn may_arrive(&self, node: NodeId, parent: NodeId, dentry: &Dentry) -> bool {
        let mut late = self.live_names(parent);
        late.retain(|name| name.node == node && !name.has_receipt());
        let moved = Vec::from_iter(late.iter().map(|name| Arc::new(name.moved_to(dentry))));
        for name in &moved {
            self.nodes.family(dentry.directory, |family| family.add(name.clone()));
        }
        match moved.first() {
            Some(name) => self.is_true(name).await == Ok(true),
            None => true,
        }
    }

    /// Keeps `dentries` from being cached again, until [`Self::unbar_names`]. Only one thread may use this.
    ///
    /// The result tells whether the kernel now has to look each of them up. It is false if that could take long.
    pub fn bar_names(&self, dentries: &[Dentry]) -> impl FnMut() -> Poll<bool> + use<'_, D> {
        *self.barred.lock() = dentries.to_vec();
        let mut names = Vec::from_iter(dentries.iter().flat_map(|at| self.names_at(at)));
        move || {
            names.retain(|name| name.probe_is_live(self.observer()));
            match names.first() {
                Some(name) if !name.is_overdue(self.observer()) => Poll::Pending,
                overdue => Poll::Ready(overdue.is_none()),
            }
        }
    }

    /// Lets those names be cached again.
    pub fn unbar_names(&self) {
        self.barred.lock().clear();
    }

    /// Returns once no name is cached in `directory` or below it, since overlayfs is about to use that.
    pub async fn become_layer(&self, directory: NodeId) {
        if self.nodes.note_layer(directory) {
            self.driver.after(2 * NAME_LIFE).await;
        }
    }

    async fn outlast_if_false(&self, thread: Thread, name: &CachedName) -> Result<()> {
        // A move has made it up, so it is on no program's path. Its record only waits for the node's next name.
        if name.dentry.name.len() >= NAME_BYTES {
            return Ok(());
        }
        let withdraw_if_false = async {
            if !self.is_true(name).await? || name.is_condemned() {
                self.withdraw_once_overdue(thread, name).await?;
            }
            Ok(())
        };
        // The check may need a lease from a mount that has stalled, and then expiry is quicker.
        first(withdraw_if_false, self.expiry(name).map(Ok)).await
    }

    /// A caller that computes without ever sleeping gives no receipt. The kernel is then told to drop the
    /// name, after which a late reply revives nothing. That needs the directory's lock, so it is the last resort.
    async fn withdraw_once_overdue(&self, thread: Thread, name: &CachedName) -> Result<()> {
        while !name.is_overdue(self.observer()) {
            self.driver.after(LOOK_INTERVAL).await;
        }
        // Showing the node there again would bring the dropped name back.
        self.nodes.displace(name.node, &name.dentry);
        // A call that has to start again must not meet another such name.
        self.nodes.note_replaced(&name.dentry);
        let withdraw = async {
            self.driver.carry_out(Action::DropName(name.dentry.clone())).await;
            name.note_gone();
            Ok(())
        };
        first(withdraw, self.restart_at_gate(thread, name.dentry.directory).map(Err)).await
    }

    /// Returns if `thread`, which waits at the gate, may hold the lock that a withdrawal needs.
    ///
    /// A call that changes a directory checks its permissions again once it has the lock. ESTALE makes it
    /// let go and start again. It then waits at the gate without the lock, so once is enough.
    async fn restart_at_gate(&self, thread: Thread, directory: NodeId) -> Error {
        self.driver.after(WITHDRAWAL_PATIENCE).await;
        let may_hold = self.driver.lock_held_by(thread).await == Some(HeldLock::Directory);
        match may_hold && self.nodes.family(directory, |family| family.note_restart(thread)) {
            true => self.turn_back(self.driver.has_started_again(thread).await).await,
            false => pending().await,
        }
    }

    async fn is_true(&self, name: &CachedName) -> Result<bool> {
        let parent = self.nodes.ino(name.dentry.directory);
        Ok(self.driver.resolve(parent, &name.dentry.name).await? == Some(name.ino))
    }

    /// Looks for receipts that are late, and forgets the names that have expired.
    fn live_names(&self, directory: NodeId) -> Vec<Arc<CachedName>> {
        let mut names =
            self.nodes.family(directory, |family| family.live(self.observer()).to_vec());
        // This can read `/proc`, so it must not hold the lock on the nodes.
        names.retain(|name| name.probe_is_live(self.observer()));
        names
    }

    fn names_at(&self, dentry: &Dentry) -> Vec<Arc<CachedName>> {
        self.nodes.family(dentry.directory, |family| {
            family
                .live(self.observer())
                .iter()
                .filter(|name| name.dentry == *dentry)
                .cloned()
                .collect()
        })
    }

    fn observer(&self) -> &dyn Observer {
        &*self.nodes.observer
    }

    async fn expiry(&self, name: &CachedName) {
        self.until(|| !name.probe_is_live(self.observer())).await;
    }
}
