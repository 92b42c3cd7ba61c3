//! Making, moving and removing names.

use futures::FutureExt;
use tarn_format::{Ino, Kind};
use tarn_fs::{NewNode, RenameMode, Result, Stat};
use tarn_mirror::{Receipt, Unconditional, Unlinking, Unsent};

use super::moves::RENAME_LOCK;
use super::{Entry, Namespace};
use crate::dentry::{Dentry, NodeId};
use crate::notifier::Holding;
use crate::permissions::Check;
use crate::threads::Thread;

/// How git, and many programs like it, name a file or directory whose existence is a lock.
pub(crate) const LOCK_FILE_SUFFIX: &[u8] = b".lock";

impl Namespace {
    pub(crate) async fn make(
        &self,
        check: &Check,
        dentry: Dentry,
        node: NewNode,
    ) -> Result<Unconditional<Entry>> {
        let _changing = self.changing(dentry.directory);
        let made = self
            .filesystem
            .names
            .make(check, self.nodes.ino(dentry.directory), &dentry.name, &node)
            .await?;
        let (node, unsent) = self.begin_naming(check.caller.thread, &dentry, &made);
        self.nodes.copy(node, |copy| copy.note_made_by(&unsent));
        let stat = self.filesystem.inodes.stat(made.ino).await.unwrap_or(made);
        self.nodes.tell_by(node, &unsent, &stat);
        Ok(Unconditional(Entry { node, stat }, unsent))
    }

    pub(crate) async fn link(
        &self,
        check: &Check,
        ino: Ino,
        dentry: Dentry,
    ) -> Result<Unconditional<Entry>> {
        let _changing = self.changing(dentry.directory);
        let node = NodeId::from(ino);
        self.cache.end_write_call(ino).await;
        self.cache.write_back_whole(ino).await?;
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
        Ok(Unconditional(Entry { node, stat }, unsent))
    }

    pub(crate) async fn unlink(&self, check: &Check, dentry: Dentry) -> Result<()> {
        let _changing = self.changing(dentry.directory);
        let lock_file = self.own_lock_file(check.caller.thread, &dentry).await;
        let mut unlinking = self.begin_unlinking(&dentry).await;
        self.filesystem.names.unlink(check, self.nodes.ino(dentry.directory), &dentry.name).await?;
        self.note_unlinked(check.caller.thread, &mut unlinking);
        self.store_change_of(lock_file).await;
        Ok(())
    }

    /// If the directory is a lock, `hand_over` commits the file that it guards, and returns that file.
    pub(crate) async fn remove_directory(
        &self,
        check: &Check,
        dentry: Dentry,
        hand_over: impl Future<Output = Result<Option<Ino>>>,
    ) -> Result<Option<Unsent>> {
        let _changing = self.changing(dentry.directory);
        let doomed = self.nodes.directory_found_at(&dentry);
        let guarded = Box::pin(hand_over).await?;
        self.filesystem
            .names
            .remove_directory(check, self.nodes.ino(dentry.directory), &dentry.name)
            .await?;
        self.retire_if_alive(doomed).await;
        // An earlier wait would store the lock without its removal.
        self.store_change_of(guarded).await;
        Ok(self.cached_names.note_moves(check.caller.thread, &[(&dentry, None)]).await)
    }

    pub(crate) async fn rename(
        &self,
        check: &Check,
        from: &Dentry,
        to: &Dentry,
        mode: RenameMode,
    ) -> Result<Option<Unsent>> {
        let thread = check.caller.thread;
        let locked = self.sightings.note_rename(thread, [from, to]);
        let _changing = [from, to].map(|dentry| self.changing(dentry.directory));
        let _moving = (from.directory != to.directory).then(|| self.notifier.holding(RENAME_LOCK));
        let doomed = self.nodes.directory_found_at(to).filter(|_| mode == RenameMode::Replace);
        let [source, target] =
            [from, to].map(|dentry| (self.nodes.ino(dentry.directory), &*dentry.name));
        // A file that has taken the name since the kernel looked may be in the middle of a write.
        let is_locked = |ino| locked.contains(&Some(ino));
        let moving = if mode == RenameMode::Exchange { &locked[..] } else { &locked[..1] };
        for ino in moving.iter().flatten() {
            self.cache.end_write_call(*ino).await;
            self.cache.write_back_whole(*ino).await?;
        }
        let may_move = |at_source, at_target: Option<Ino>| {
            self.cached_names.may_move(from, at_source)
                & at_target.is_none_or(|ino| self.cached_names.may_move(to, ino))
        };
        let lock_file = self.own_lock_file(thread, from).await;
        let mut unlinking = match mode {
            RenameMode::Replace => self.begin_unlinking(to).await,
            _ => None,
        };
        let names = &self.filesystem.names;
        while !names.rename_if(check, source, target, mode, is_locked, may_move).await? {
            self.cached_names.await_receipts([from, to]).await?;
        }
        self.note_unlinked(thread, &mut unlinking);
        self.retire_if_alive(doomed).await;
        self.nodes.note_renamed(from, to, mode);
        for (ino, dentry) in moving.iter().zip([to, from]) {
            ino.inspect(|ino| self.nodes.note_moved(*ino, dentry));
        }
        self.store_change_of(lock_file).await;
        let back = (mode == RenameMode::Exchange).then_some(from);
        Ok(self.cached_names.note_moves(thread, &[(from, Some(to)), (to, back)]).await)
    }

    /// Notes that the file at `dentry`, if there is one, is about to lose that name.
    async fn begin_unlinking(&self, dentry: &Dentry) -> Option<Unlinking<'_>> {
        self.nodes.begin_unlinking(&Box::pin(self.find(dentry)).await.ok()?)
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
    /// mount may have moved its directory away since the kernel looked.
    async fn retire_if_alive(&self, doomed: Option<NodeId>) {
        let Some(node) = doomed else { return };
        match Box::pin(self.filesystem.inodes.stat(self.nodes.ino(node))).await {
            Ok(stat) if stat.attributes.links == 0 => {}
            _ => self.nodes.note_dead(node),
        }
    }

    /// The file at `dentry`, if it is named as a lock file and `thread` has written and closed it.
    /// That close has stored its name. If a crash lost its removal, it would be back for good.
    async fn own_lock_file(&self, thread: Thread, dentry: &Dentry) -> Option<Ino> {
        if !dentry.name.ends_with(LOCK_FILE_SUFFIX) {
            return None;
        }
        let found = self.filesystem.names.lookup(self.nodes.ino(dentry.directory), &dentry.name);
        Some(Box::pin(found).await.ok()?.ino).filter(|ino| self.nodes.take_closed_by(*ino, thread))
    }

    /// Waits until the change of a name of `inode` is stored.
    async fn store_change_of(&self, inode: Option<Ino>) {
        if let Some(ino) = inode {
            // The name has gone whatever becomes of this, so the call must not fail.
            let _ = Box::pin(self.filesystem.handles.store_as_close_would(ino)).await;
        }
    }

    /// Registers the reply to a request that has made the name `dentry`, and holds the lock of its
    /// directory. The attributes in that reply must be read after this call.
    pub(crate) fn begin_naming(
        &self,
        thread: Thread,
        dentry: &Dentry,
        named: &Stat,
    ) -> (NodeId, Unsent) {
        let (node, _) = self.nodes.introduce(dentry, named, self.nodes.mark());
        // No other reply can show a new directory's node until the kernel has taken this one.
        if named.attributes.kind == Kind::Directory {
            return (node, Unsent::default());
        }
        (node, self.nodes.begin_unconditional(node, thread, dentry.directory))
    }

    /// Records a request whose caller holds `directory`'s lock exclusively.
    pub(crate) fn changing(&self, directory: NodeId) -> Holding<'_> {
        self.nodes.accept(directory, Receipt::Lock(directory));
        self.nodes.note_used(directory);
        self.notifier.holding(directory)
    }
}
