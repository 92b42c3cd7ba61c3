//! Making, moving, removing and listing names.

mod listing;

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_fs::{Filesystem, NewNode, RenameMode, Result};
use tarn_linux::dentry::{Dentry, NodeId};
use tarn_linux::threads::Thread;
use tarn_mirror::{Nodes, Renaming, Unlinking, Unsent};

pub(crate) use self::listing::Listings;
use crate::kernel_cache::KernelCache;
use crate::namespace::{Entry, Namespace};
use crate::permissions::Check;
use crate::programs::git;

/// Answers the requests that change a name.
pub(crate) struct Names {
    cache: Arc<KernelCache>,
    filesystem: Arc<Filesystem>,
    nodes: Arc<Nodes>,
    namespace: Arc<Namespace>,
}

impl Names {
    pub(crate) fn new(cache: &Arc<KernelCache>, namespace: &Arc<Namespace>) -> Self {
        let (filesystem, nodes) = (cache.filesystem.clone(), cache.nodes.clone());
        Self { cache: cache.clone(), filesystem, nodes, namespace: namespace.clone() }
    }

    pub(crate) async fn make(
        &self,
        check: &Check<'_>,
        dentry: Dentry,
        node: NewNode,
    ) -> Result<Entry> {
        let _changing = self.namespace.changing(check.caller.thread, dentry.directory);
        let made = self
            .filesystem
            .names
            .make(check, self.nodes.ino(dentry.directory), &dentry.name, &node)
            .await?;
        let (node, unsent) = self.namespace.begin_naming(check.caller.thread, &dentry, &made);
        self.nodes.copy(node, |copy| copy.note_made_by(&unsent));
        let stat = self.filesystem.inodes.stat(made.ino).await.unwrap_or(made);
        self.nodes.tell_by(node, &unsent, &stat);
        Ok(Entry { node, stat, unsent: Some(unsent) })
    }

    pub(crate) async fn link(&self, check: &Check<'_>, ino: Ino, dentry: Dentry) -> Result<Entry> {
        let _changing = self.namespace.changing(check.caller.thread, dentry.directory);
        let node = NodeId::from(ino);
        self.cache.end_write_call(ino).await;
        self.cache.write_back(ino).await?;
        // This waits for alerts, which wait for every reply that has been registered. So it comes first.
        self.filesystem.commits.publish(ino).await?;
        let unsent = self.nodes.begin_unconditional(node, check.caller.thread, node);
        let stat = self
            .filesystem
            .names
            .link(check, ino, self.nodes.ino(dentry.directory), &dentry.name)
            .await?;
        self.nodes.introduce(&dentry, &stat, self.nodes.mark());
        self.nodes.tell_by(node, &unsent, &stat);
        Ok(Entry { node, stat, unsent: Some(unsent) })
    }

    pub(crate) async fn unlink(&self, check: &Check<'_>, dentry: Dentry) -> Result<()> {
        let _changing = self.namespace.changing(check.caller.thread, dentry.directory);
        self.namespace.sightings.note_removal(check.caller.thread);
        let lock_file = git::own_lock_file(&self.cache, check.caller.thread, &dentry).await;
        let mut unlinking = self.begin_unlinking(&dentry).await;
        self.filesystem.names.unlink(check, self.nodes.ino(dentry.directory), &dentry.name).await?;
        self.note_unlinked(check.caller.thread, &mut unlinking);
        self.store_change_of(lock_file).await
    }

    /// If the directory is a lock, `hand_over` commits the file that it guards, and returns that file.
    pub(crate) async fn remove_directory(
        &self,
        check: &Check<'_>,
        dentry: Dentry,
        hand_over: impl Future<Output = Result<Option<Ino>>>,
    ) -> Result<Option<Unsent>> {
        let _changing = self.namespace.changing(check.caller.thread, dentry.directory);
        let doomed = self.nodes.directory_found_at(&dentry);
        let guarded = Box::pin(hand_over).await?;
        self.filesystem
            .names
            .remove_directory(check, self.nodes.ino(dentry.directory), &dentry.name)
            .await?;
        self.retire_if_alive(doomed).await;
        self.nodes.note_removed(&dentry);
        // An earlier wait would store the lock without its removal.
        self.store_change_of(guarded).await?;
        Ok(self.cache.mirror.note_moves(check.caller.thread, &[(&dentry, None)]).await)
    }

    /// `locked` are the files that the kernel has surely found under those names.
    pub(crate) async fn rename(
        &self,
        request: u64,
        check: &Check<'_>,
        from: &Dentry,
        to: &Dentry,
        locked: [Option<Ino>; 2],
        mode: RenameMode,
    ) -> Result<Option<Unsent>> {
        let thread = check.caller.thread;
        let source = self.namespace.moved_directory(thread, from, to, mode);
        let renaming = Renaming { request: Some(request), source };
        self.namespace.sightings.note_removal(thread);
        // It is let go last, so that the next rename is chosen with both directories free.
        let _moving = (from.directory != to.directory).then(|| self.namespace.moving(thread));
        let _changing = [from, to].map(|dentry| self.namespace.changing(thread, dentry.directory));
        let second_tries = &self.namespace.second_tries;
        let is_second_try = second_tries.has_had_turn(thread).await;
        let doomed = self.nodes.directory_found_at(to).filter(|_| mode == RenameMode::Replace);
        let [source, target] =
            [from, to].map(|dentry| (self.nodes.ino(dentry.directory), &*dentry.name));
        // A file that has taken the name since the kernel looked may be in the middle of a write.
        let is_locked = |ino| locked.contains(&Some(ino));
        let moving = if mode == RenameMode::Exchange { &locked[..] } else { &locked[..1] };
        // The target is locked too, and another mount may be waiting for its commit.
        for ino in locked.iter().flatten() {
            self.cache.end_write_call(*ino).await;
        }
        for ino in moving.iter().flatten() {
            self.cache.write_back(*ino).await?;
        }
        // Only the transaction shows such a file, or one whose lookup went to an earlier daemon.
        let written_back = Mutex::new(Vec::from_iter(moving.iter().flatten().copied()));
        let dirty = Mutex::new(None);
        let may_move = |at_source, at_target: Option<Ino>| {
            let is_dirty =
                |ino: &Ino| self.nodes.may_be_dirty(*ino) && !written_back.lock().contains(ino);
            if let Some(ino) = [at_source].into_iter().chain(at_target).find(is_dirty) {
                *dirty.lock() = Some(ino);
                return false;
            }
            self.nodes.note_moving(at_source, to);
            at_target.inspect(|ino| self.nodes.note_moving(*ino, from));
            self.cache.mirror.may_move(from, at_source)
                & at_target.is_none_or(|ino| self.cache.mirror.may_move(to, ino))
        };
        let lock_file = git::own_lock_file(&self.cache, thread, from).await;
        let mut unlinking = match mode {
            RenameMode::Replace => self.begin_unlinking(to).await,
            _ => None,
        };
        let (names, notifier) = (&self.filesystem.names, &self.cache.notifier);
        let wait = |wait: BoxFuture<'static, _>| async move {
            match is_second_try {
                true => wait.await,
                false => {
                    second_tries.wait_without_locks(notifier, thread, from.directory, wait).await
                }
            }
        };
        while !names.rename_if(check, source, target, mode, is_locked, may_move, wait).await? {
            let dirty = dirty.lock().take();
            match dirty {
                Some(ino) => self.cache.write_back(ino).await?,
                None => self.cache.mirror.await_receipts([from, to], is_second_try).await?,
            }
            written_back.lock().extend(dirty);
        }
        self.note_unlinked(thread, &mut unlinking);
        self.retire_if_alive(doomed).await;
        self.nodes.note_renamed(from, to, mode, renaming);
        if mode == RenameMode::Replace && locked == [None; 2] {
            self.nodes.note_removal_in(to.directory);
        }
        for (ino, dentry) in moving.iter().zip([to, from]) {
            ino.inspect(|ino| self.nodes.note_moved(*ino, dentry));
        }
        self.store_change_of(lock_file).await?;
        let back = (mode == RenameMode::Exchange).then_some(from);
        Ok(self.cache.mirror.note_moves(thread, &[(from, Some(to)), (to, back)]).await)
    }

    /// Notes that the file at `dentry`, if there is one, is about to lose that name.
    async fn begin_unlinking(&self, dentry: &Dentry) -> Option<Unlinking<'_>> {
        self.nodes.begin_unlinking(&Box::pin(self.namespace.find(dentry)).await.ok()?)
    }

    /// Notes that it has lost it. If another mount has taken the file already, the count is not ours to foresee.
    fn note_unlinked(&self, thread: Thread, unlinking: &mut Option<Unlinking<'_>>) {
        if let Some(unlinking) = unlinking {
            let stat = self.filesystem.inodes.stat(unlinking.ino()).now_or_never();
            unlinking.note_done(thread, stat.and_then(Result::ok));
        }
    }

    /// Deals with the directory that the kernel has at a name which a call has removed or replaced.
    ///
    /// The kernel marks that node as dead, and will never list it or make a name in it again. But another
    /// mount may have moved its directory away since the kernel looked. A node that this misses is caught as it is moved.
    async fn retire_if_alive(&self, doomed: Option<NodeId>) {
        let Some(node) = doomed else { return };
        match Box::pin(self.filesystem.inodes.stat(self.nodes.ino(node))).await {
            Ok(stat) if stat.attributes.links == 0 => {}
            _ => self.nodes.note_dead(node),
        }
    }

    /// Waits until the change of a name of `inode` is stored.
    async fn store_change_of(&self, inode: Option<Ino>) -> Result<()> {
        let Some(ino) = inode else { return Ok(()) };
        Box::pin(self.filesystem.handles.store_as_close_would(ino)).await
    }
}
