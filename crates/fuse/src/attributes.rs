//! Reading and setting attributes.

mod emptying;
mod truncation;
mod xattrs;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tarn_format::Kind;
use tarn_fs::{AttributeChanges, Errno, Filesystem, Handle, Result, SetTime, Stat, boxed};
use tarn_inotify::Replay;
use tarn_linux::dentry::NodeId;
use tarn_linux::notifier::Notifier;
use tarn_linux::own_calls::OwnCalls;
use tarn_linux::threads::Thread;
use tarn_mirror::{Access, Driver, Nodes, Receipt, Unconditional};

pub(crate) use self::xattrs::Xattrs;
use crate::caller::Caller;
use crate::kernel_cache::KernelCache;
use crate::namespace::Namespace;
use crate::open_files::{OpenFiles, has_no_descriptor};
use crate::permissions::{Check, SET_GROUP, SET_USER, set_id};
use crate::programs::ld;

/// Answers GETATTR and SETATTR.
pub(crate) struct InodeAttributes {
    cache: Arc<KernelCache>,
    filesystem: Arc<Filesystem>,
    nodes: Arc<Nodes>,
    notifier: Arc<Notifier>,
    own_calls: Arc<OwnCalls>,
    namespace: Arc<Namespace>,
    replay: Arc<Replay>,
    files: Arc<OpenFiles>,
    /// Whether the kernel may still have the mode 0 with which it makes a mount's root.
    is_root_blank: AtomicBool,
}

impl InodeAttributes {
    pub(crate) fn new(
        cache: &Arc<KernelCache>,
        namespace: &Arc<Namespace>,
        replay: &Arc<Replay>,
    ) -> Self {
        Self {
            cache: cache.clone(),
            filesystem: cache.filesystem.clone(),
            nodes: cache.nodes.clone(),
            notifier: cache.notifier.clone(),
            own_calls: cache.own_calls.clone(),
            namespace: namespace.clone(),
            replay: replay.clone(),
            files: cache.files.clone(),
            is_root_blank: AtomicBool::new(true),
        }
    }

    /// Answers a GETATTR. The kernel sends one for a `stat`, before each check of permissions, and
    /// for a seek to the end of a file.
    pub(crate) async fn stat(
        &self,
        caller: Caller,
        node: NodeId,
        handle: Option<Handle>,
    ) -> Result<Stat> {
        let thread = caller.thread;
        if caller.is_own() && self.own_calls.is_keeper(thread) {
            // Its open needs no attributes, and new ones would have the file's pages dropped.
            self.cache.notifier.void_replies(node);
            return self.filesystem.inodes.stat(self.nodes.ino(node)).await;
        } else if caller.is_own() {
            self.namespace.refuse_restart(thread)?;
            let stat = self.cache.mirror.answer_own_getattr(thread, node).await?;
            self.own_calls.note_size_told(thread, node, stat.attributes.size);
            return Ok(stat);
        }
        // A GETATTR that names a handle comes from a read through the page cache, or from `lseek`.
        // If this handle makes no such reads it is `lseek`, which holds the file's lock.
        let access = handle.and_then(|handle| self.files.get(handle).ok()).map(|file| file.access);
        let seeks = access.is_some_and(|access| access.is_direct || !access.reads);
        if seeks {
            self.nodes.accept(node, Receipt::Lock(node));
        }
        if access.is_some_and(Access::executes) {
            // `execve` would turn a failure into ENOEXEC, which is untrue of the file.
            Box::pin(self.cache.outlast_silence_for(thread)).await?;
        }
        let created = self.nodes.copy(node, |copy| {
            copy.accept(Receipt::Request(thread));
            copy.take_created(thread)
        });
        self.namespace.second_tries.note_check(thread);
        let prelude = self.namespace.sightings.note_stat(thread, node);
        let is_directory = self.nodes.is_directory(node) || node == NodeId::ROOT;
        if is_directory {
            self.namespace.second_tries.go_on_waiting(thread).await?;
        }
        let count_setbacks = || is_directory.then(|| self.filesystem.names.setbacks());
        let mut setbacks = count_setbacks();
        if is_directory {
            self.catch_up_with_names(thread, node, prelude.is_none()).await?;
        } else {
            self.files.end_opening(self.nodes.ino(node), thread);
        }
        let (mirror, ino) = (&self.cache.mirror, self.nodes.ino(node));
        let has_lock = seeks
            || mirror.has_paged_writer(ino)
                && Box::pin(thread.waiting_call()).await.is_some_and(|it| it.checks_under_lock());
        let mut stat = match has_lock {
            true => Box::pin(mirror.under_lock(ino, mirror.catch_up(node, Some(thread)))).await,
            false => mirror.catch_up(node, Some(thread)).await,
        };
        while stat.is_ok() && setbacks != count_setbacks() {
            setbacks = count_setbacks();
            self.catch_up_with_names(thread, node, false).await?;
            stat = Box::pin(mirror.catch_up(node, Some(thread))).await;
        }
        self.replay.note_caller(thread, node);
        self.replay.outlast_vacancy(thread, node).await;
        if let (Err(_), Some(created)) = (&stat, created) {
            // A failure would leave an empty file. A file's maker needs no permission, so the kernel can discard this.
            self.notifier.void_replies(node);
            return Ok(created);
        }
        let mut stat = stat?;
        self.cache.mirror.keep_stamp(thread, node, &stat);
        if self.files.is_open_in_sandbox(ino) {
            Box::pin(self.files.note_size_shown(ino, thread, stat.attributes.size)).await;
        }
        if self.nodes.may_be_dirty(stat.ino) {
            // A mapping may have filled any hole, and `tar` skips a file that has no blocks.
            stat.attributes.allocated = stat.attributes.allocated.max(stat.attributes.size);
        }
        if stat.attributes.kind == Kind::Directory {
            self.namespace.confirm_parent(thread, node, &stat, prelude).await?;
        }
        if self.filesystem.batches.has_run() && stat.attributes.kind == Kind::Directory {
            self.filesystem.outsiders.note_passage(stat.ino);
        }
        self.cache.mirror.confirm_names(thread, node).await?;
        self.cache.mirror.finish_getattr(thread, node, &stat);
        Ok(stat)
    }

    /// Sees to it that a `stat` of `directory` shows what other mounts have done to its names.
    ///
    /// That recalls the leases of all who write there. So it is not done for the checks of permissions that
    /// every path brings, which ask in the same way, if they can be told apart. If one `is_on_path` to a change, it prepares that.
    async fn catch_up_with_names(
        &self,
        thread: Thread,
        directory: NodeId,
        is_on_path: bool,
    ) -> Result<()> {
        let (names, ino) = (&self.filesystem.names, self.nodes.ino(directory));
        if names.is_caught_up(ino) {
            if is_on_path
                && self.namespace.looks_ahead_in(directory)
                && let Some(call) = Box::pin(thread.waiting_call()).await
            {
                Box::pin(self.namespace.prepare_change(thread, call, directory)).await;
            }
            return Ok(());
        }
        let call = Box::pin(thread.waiting_call()).await;
        if thread.is_checking_permissions_in(call) {
            if let Some(call) = call.filter(|_| is_on_path) {
                Box::pin(self.namespace.prepare_change(thread, call, directory)).await;
            }
            return Ok(());
        }
        let _holding = self.notifier.holding(directory);
        Box::pin(names.catch_up(ino)).await
    }

    pub(crate) async fn set_attributes(
        &self,
        check: &Check<'_>,
        node: NodeId,
        handle: Option<Handle>,
        changes: AttributeChanges,
        drops_privileges: bool,
    ) -> Result<Unconditional<Stat>> {
        let set = pin!(self.set(check, node, handle, changes, drops_privileges));
        self.cache.mirror.under_lock(self.nodes.ino(node), set).await
    }

    async fn set(
        &self,
        check: &Check<'_>,
        node: NodeId,
        handle: Option<Handle>,
        mut changes: AttributeChanges,
        drops_privileges: bool,
    ) -> Result<Unconditional<Stat>> {
        let thread = check.caller.thread;
        let (ino, is_own) = (self.nodes.ino(node), check.caller.is_own());
        self.nodes.accept(node, Receipt::Lock(node));
        if !is_own {
            self.nodes.accept(node, Receipt::Naming);
        }
        if node == NodeId::ROOT && !is_own && self.is_root_blank.swap(false, Ordering::Relaxed) {
            // Other replies are voided while this one is on its way, and their callers are checked by what the kernel has.
            boxed(|| self.cache.mirror.driver.refresh(node, Some(thread))).await;
        }
        let (is_empty, is_truncation) = (changes.is_empty(), changes.size.is_some());
        // These can commit the file.
        if !is_empty && !is_own || is_truncation {
            self.cache.end_write_call(ino).await;
        }
        if !is_empty && !is_own && !is_truncation {
            match changes.modified {
                // Stores are dated by their write-back, which would undo this.
                Some(SetTime::To(_)) => self.cache.write_back(ino).await?,
                // If that grants anything, it commits even a rewrite.
                _ if changes.mode.is_some() || changes.uid.or(changes.gid).is_some() => {
                    self.cache.write_back(ino).await?
                }
                _ => self.cache.write_back_unless_emptied(ino).await?,
            }
        }
        if is_truncation && !is_own {
            self.filesystem.writes.collect_stores(ino, true).await;
        }
        if changes.size == Some(0) {
            self.files.note_writer(ino, Some(thread), true);
        }
        if let Some((handle, size)) = handle.zip(changes.size) {
            changes.size = self.size_meant(thread, handle, size).await?;
        }
        self.nodes.copy(node, |copy| copy.note_writers_excluded());
        if is_own && self.own_calls.lend_lock(thread).await {
            return Err(Errno(libc::ECANCELED));
        }
        // For `chown(-1, -1)`, and before `fallocate` or `copy_file_range`, the kernel asks for the
        // set-id bits to be cleared by sending a SETATTR that changes nothing.
        if !is_own && is_empty {
            set_id::refuse_strangers_chown(&self.cache, check.caller, ino).await?;
        }
        if drops_privileges || is_empty {
            changes.cleared_mode = SET_USER | SET_GROUP;
        }
        if let Some(handle) = handle.filter(|_| is_truncation) {
            let lost =
                set_id::drop_known_bits(&self.cache, check.caller, ino, drops_privileges).await?;
            self.filesystem.writes.drop_privileges(handle, lost)?;
        }
        let set = || {
            let author = self.files.author(ino, thread);
            self.filesystem.inodes.set_attributes(check, author, ino, handle, changes)
        };
        // This waits for alerts, which wait for every reply that has been registered. So it comes first.
        // No close follows a truncation by name or by a direct descriptor, which must therefore wait by itself.
        let is_chown = changes.uid.or(changes.gid).is_some();
        let unattended = match handle.filter(|_| is_truncation && !is_own) {
            Some(handle)
                if has_no_descriptor(
                    self.cache.looks(),
                    &*self.files.get(handle)?,
                    thread,
                    false,
                )
                .await =>
            {
                Some(handle)
            }
            _ => None,
        };
        let may_be_open = changes.size == Some(0) && handle.is_none() && !is_own;
        let opened = may_be_open.then(|| self.files.being_opened(ino, thread)).flatten();
        let is_announced = is_chown
            || is_truncation && handle.or(opened).is_none()
            || unattended.is_some() && changes.size.is_some();
        let mut made = None;
        if let Some(handle) = opened {
            made = Some(boxed(|| self.empty(check.caller, handle, drops_privileges)).await?);
        } else if is_announced {
            let (holding, mark) = (self.notifier.holding(node), self.nodes.mark());
            made = Some((boxed(set).await?, mark));
            drop(holding);
            if let Some(handle) = unattended {
                Box::pin(self.filesystem.commits.commit(handle)).await?;
                Box::pin(self.filesystem.handles.store_as_close_would(ino)).await?;
            }
            let round = async {
                match is_truncation {
                    true => self.cache.show_truncation(ino).await,
                    false => self.filesystem.commits.await_alerts(ino).await,
                }
            };
            Box::pin(round).await;
        }
        let holding = self.notifier.holding(node);
        let unsent = self.nodes.begin_unconditional(node, thread, node);
        let mark = self.nodes.mark();
        let stat = match is_own || made.is_some() || is_truncation && changes.size.is_none() {
            true => self.filesystem.inodes.stat(ino).await,
            false => set().await,
        };
        // A change that has been made must not be said to have failed, though its wait has used up the deadline.
        let (stat, mark) = stat.map(|stat| (stat, mark)).or_else(|error| made.ok_or(error))?;
        if ld::completes_close(&self.nodes, thread, ino, changes.mode) {
            self.filesystem.handles.settle_inode(ino).await?;
        }
        let stat = self.cache.mirror.finish_setattr(node, &unsent, stat, mark).await;
        // The kernel writes no page back during a truncation, so an attempt to drop a dirty page
        // would wait for ever.
        if !is_truncation {
            drop(holding);
            self.cache.mirror.raise_size_first(&stat).await;
        }
        Ok(Unconditional(stat, unsent))
    }
}
