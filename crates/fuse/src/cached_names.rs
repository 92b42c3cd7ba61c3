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
//! (see [`Owed`]).
//!
//! overlayfs uses a layer's names without passing the gate, so none is cached in a layer.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tarn_format::{Ino, Kind};
use tarn_fs::{Errno, Result};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::Thread;
use tarn_mirror::timing::NAME_LIFE;
use tarn_mirror::{CachedName, Nodes, Observer, Owed, Unsent};
use tokio::time::sleep;

use crate::caller::Caller;
use crate::kernel_cache::KernelCache;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A withdrawal that takes this long is probably waiting for a lock whose holder waits at the gate.
const WITHDRAWAL_PATIENCE: Duration = Duration::from_millis(50);

pub(crate) struct CachedNames {
    cache: Arc<KernelCache>,
    nodes: Arc<Nodes>,
    receipts: Owed,
    /// These must not be cached for the present.
    barred: Mutex<Vec<Dentry>>,
}

impl CachedNames {
    pub(crate) fn new(cache: &Arc<KernelCache>) -> Self {
        Self {
            nodes: cache.nodes.clone(),
            cache: cache.clone(),
            receipts: Owed::default(),
            barred: Mutex::default(),
        }
    }

    /// Call this for each STATFS. overlayfs sends one to every layer as it is mounted.
    pub(crate) async fn note_statfs(&self, caller: Caller, node: NodeId) -> Result<()> {
        match caller.thread.waiting_call().await.is_some_and(|call| call.mounts()) {
            true => Box::pin(self.become_layer(caller, node)).await,
            false => Ok(()),
        }
    }

    /// Call this for each GETXATTR. Since Linux 6.8 overlayfs asks every layer for its own attributes as it
    /// is mounted, which shows even if its caller cannot be seen.
    pub(crate) async fn note_xattr(&self, caller: Caller, node: NodeId, name: &[u8]) -> Result<()> {
        match name.starts_with(b"trusted.overlay.") || name.starts_with(b"user.overlay.") {
            true => Box::pin(self.become_layer(caller, node)).await,
            false => Ok(()),
        }
    }

    /// All who use a layer pay for it, so only root and the directory's owner are taken at their word.
    async fn become_layer(&self, caller: Caller, node: NodeId) -> Result<()> {
        let attributes = self.cache.filesystem.inodes.stat(self.nodes.ino(node)).await?.attributes;
        let has_right = caller.user == 0 || caller.owns(&attributes);
        if attributes.kind == Kind::Directory && has_right && self.nodes.note_layer(node) {
            sleep(2 * NAME_LIFE).await;
        }
        Ok(())
    }

    /// Decides whether the kernel may cache the directory `node`, which `thread` has just found at `dentry`.
    /// If so, the reply must hold what this returns until it has been sent.
    ///
    /// The name is recorded first and checked afterwards. A gate that has missed the record is therefore
    /// earlier than the check, and the name was true at some moment in the call that passed that gate.
    pub(crate) fn admit(&self, thread: Thread, dentry: &Dentry, node: NodeId) -> Option<Unsent> {
        // Where directories are being replaced, names would soon be false. The kernel may also have the old
        // one there still. The caller then waits for the parent's lock, and gives no receipt meanwhile.
        if !thread.is_visible()
            || self.nodes.is_in_layer(dentry.directory)
            || self.nodes.is_unsettled(dentry.directory)
        {
            return None;
        }
        let (receipt, unsent) = self.receipts.expect(thread, self.observer());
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
    pub(crate) async fn confirm(&self, thread: Thread, directory: NodeId) -> Result<()> {
        self.receipts.note_request(thread, self.observer());
        let Some(confirmed) = self.nodes.confirmation(directory) else { return Ok(()) };
        let tenure = self.cache.filesystem.names.tenure().await?;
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
            tokio::select! {
                biased;
                outcome = check_all => outcome,
                errno = self.cache.mirror.deadlock(directory) => Err(errno),
            }
        })
        .await
    }

    /// Whether a rename may go ahead, given that it has found `ino` at `dentry` and would move it.
    ///
    /// The kernel would carry a false name to the destination, and the rename would have to keep its locks
    /// until that expired. Without a receipt it never expires, and under those locks it cannot be withdrawn.
    pub(crate) fn may_move(&self, dentry: &Dentry, ino: Ino) -> bool {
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
    pub(crate) async fn await_receipts(&self, dentries: [&Dentry; 2]) -> Result<()> {
        for name in dentries.into_iter().flat_map(|dentry| self.names_at(dentry)) {
            name.note_lock_taken();
            while name.is_condemned() && name.probe_is_live(self.observer()) && !name.has_receipt()
            {
                if name.is_overdue(self.observer()) {
                    return Err(Errno(libc::ESTALE));
                }
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Follows a rename or a removal by `thread`, which the kernel applies to its own names once it has the
    /// reply. Each of `moves` is a name that has changed, and where the kernel will put what it has there.
    /// The reply must hold what this returns until it has been sent.
    pub(crate) async fn note_moves(
        &self,
        thread: Thread,
        moves: &[(&Dentry, Option<&Dentry>)],
    ) -> Option<Unsent> {
        let moved =
            Vec::from_iter(moves.iter().flat_map(|&(from, to)| {
                self.names_at(from).into_iter().map(move |name| (name, to))
            }));
        let (receipt, unsent) =
            (!moved.is_empty()).then(|| self.receipts.expect(thread, self.observer()))?;
        for (name, destination) in moved {
            name.note_removal(receipt.clone());
            // The kernel moves a name together with the rest of its life. As in `admit`, the record comes first.
            let Some(moved) = destination.map(|to| Arc::new(name.moved_to(to))) else { continue };
            self.nodes.family(moved.dentry.directory, |family| family.add(moved.clone()));
            tokio::select! {
                biased;
                Ok(true) = self.is_true(&moved) => {}
                () = expiry(&moved, self.observer()) => {}
            }
        }
        Some(unsent)
    }

    /// Whether a lookup may put `node` at `dentry`, now that it has left `parent`.
    ///
    /// That lookup ends the life of its name, but an earlier reply which is taken late would begin a new one.
    pub(crate) async fn may_arrive(&self, node: NodeId, parent: NodeId, dentry: &Dentry) -> bool {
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

    /// Makes `call` at a time when the kernel has to look each of `dentries` up. It blocks until then, or
    /// returns nothing if that could take long. Only one thread may use this.
    pub(crate) fn while_uncached<T>(
        &self,
        dentries: &[Dentry],
        call: impl FnOnce() -> T,
    ) -> Option<T> {
        *self.barred.lock() = dentries.to_vec();
        let has_expired = |name: Arc<CachedName>| {
            while name.probe_is_live(self.observer()) && !name.is_overdue(self.observer()) {
                std::thread::sleep(POLL_INTERVAL);
            }
            !name.probe_is_live(self.observer())
        };
        let outcome = dentries.iter().flat_map(|at| self.names_at(at)).all(has_expired).then(call);
        self.barred.lock().clear();
        outcome
    }

    async fn outlast_if_false(&self, thread: Thread, name: &CachedName) -> Result<()> {
        let withdraw_if_false = async {
            if !self.is_true(name).await? || name.is_condemned() {
                self.withdraw_once_overdue(thread, name).await?;
            }
            Ok(())
        };
        // The check may need a lease from a mount that has stalled, and then expiry is quicker.
        tokio::select! { biased; outcome = withdraw_if_false => outcome, () = expiry(name, self.observer()) => Ok(()) }
    }

    /// A caller that computes without ever sleeping gives no receipt. The kernel is then told to drop the
    /// name, after which a late reply revives nothing. That needs the directory's lock, so it is the last resort.
    async fn withdraw_once_overdue(&self, thread: Thread, name: &CachedName) -> Result<()> {
        while !name.is_overdue(self.observer()) {
            sleep(POLL_INTERVAL).await;
        }
        // Showing the node there again would bring the dropped name back.
        self.nodes.displace(name.node, &name.dentry);
        // A call that has to start again must not meet another such name.
        self.nodes.note_replaced(&name.dentry);
        tokio::select! {
            biased;
            () = self.cache.notifier.drop_name(&name.dentry) => name.note_gone(),
            errno = self.restart_if_holding(thread, name.dentry.directory) => return Err(errno),
        }
        Ok(())
    }

    /// Returns if `thread`, which waits at the gate, may hold the lock that a withdrawal needs.
    ///
    /// A call that changes a directory checks its permissions again once it has the lock. ESTALE makes it
    /// let go and start again. It then waits at the gate without the lock, so once is enough.
    async fn restart_if_holding(&self, thread: Thread, directory: NodeId) -> Errno {
        sleep(WITHDRAWAL_PATIENCE).await;
        let may_hold = thread.waiting_call().await.is_some_and(|call| call.changes_names());
        match may_hold && self.nodes.family(directory, |family| family.note_restart(thread)) {
            true => Errno(libc::ESTALE),
            false => pending().await,
        }
    }

    fn observer(&self) -> &dyn Observer {
        &*self.nodes.observer
    }

    async fn is_true(&self, name: &CachedName) -> Result<bool> {
        let parent = self.nodes.ino(name.dentry.directory);
        Ok(self.cache.filesystem.names.resolve(parent, &name.dentry.name).await? == Some(name.ino))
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
}

async fn expiry(name: &CachedName, observer: &dyn Observer) {
    while name.probe_is_live(observer) {
        sleep(POLL_INTERVAL).await;
    }
}
