//! The mirror of what the kernel has cached, and the waits that tie it to this mount's commits and outages.

mod dirty_pages;
mod kept_files;
mod pinned_pages;
mod revocation;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tarn_format::Ino;
use tarn_fs::Filesystem;
use tarn_linux::notifier::Notifier;
use tarn_linux::own_calls::OwnCalls;
use tarn_linux::sentinel::Sentinel;
use tarn_linux::threads::{Looks, PinFinder, Thread};
use tarn_mirror::{Access, Nodes, ReplyMark};
use tokio::sync::{Notify, SetOnce};

use self::kept_files::KeptFiles;
use crate::driver::{KernelReferences, Linux, Mirror};
use crate::lost_writes::LostWrites;
use crate::membership::Membership;
use crate::open_files::OpenFiles;
use crate::twins::TwinRoom;
use crate::write_calls::Oversight;

/// What the kernel has cached of a filesystem, and the two means of changing that: notifications, and
/// calls on our own mount.
pub(crate) struct KernelCache {
    pub(crate) filesystem: Arc<Filesystem>,
    pub(crate) membership: Arc<Membership>,
    pub(crate) mirror: Arc<Mirror>,
    pub(crate) nodes: Arc<Nodes>,
    pub(crate) oversight: Arc<Oversight>,
    pub(crate) files: Arc<OpenFiles>,
    pub(crate) lost_writes: Arc<LostWrites>,
    pub(crate) notifier: Arc<Notifier>,
    pub(crate) own_calls: Arc<OwnCalls>,
    pub(crate) sentinel: Sentinel,
    pub(crate) kept_files: Arc<KeptFiles>,
    pin_finder: Arc<PinFinder>,
    /// Signalled whenever a file's pages are revoked.
    revocations: Notify,
    stopping: SetOnce<()>,
    /// Set once the kernel is to be given no more pages.
    withdrawal: SetOnce<()>,
}

impl KernelCache {
    pub(crate) fn new(
        filesystem: Arc<Filesystem>,
        nodes: Arc<Nodes>,
        notifier: Arc<Notifier>,
        own_calls: Arc<OwnCalls>,
        sentinel: Sentinel,
        twin_room: TwinRoom,
    ) -> Self {
        let oversight = Arc::new(Oversight::new(
            filesystem.clone(),
            nodes.clone(),
            notifier.clone(),
            own_calls.clone(),
        ));
        let files = Arc::new(OpenFiles::new(oversight.clone(), Arc::new(twin_room)));
        let lost_writes = Arc::new(LostWrites::new(&filesystem, &files));
        let mirror = Linux::mirror(
            filesystem.clone(),
            nodes.clone(),
            notifier.clone(),
            own_calls.clone(),
            files.clone(),
            lost_writes.clone(),
            oversight.looks.clone(),
        );
        filesystem.heed(Arc::new(KernelReferences(Arc::downgrade(&mirror))));
        let (revocations, stopping, withdrawal) = Default::default();
        Self {
            kept_files: Arc::new(KeptFiles::new(&own_calls, &nodes, sentinel.guards_pages())),
            membership: Arc::new(Membership::new(filesystem.batches.clone())),
            filesystem,
            nodes,
            oversight,
            mirror,
            files,
            lost_writes,
            notifier,
            own_calls,
            sentinel,
            pin_finder: Arc::default(),
            revocations,
            stopping,
            withdrawal,
        }
    }

    pub(crate) fn looks(&self) -> &Looks {
        &self.oversight.looks
    }

    /// Ends a handle on a file that has been open `since` then.
    pub(crate) fn release(&self, ino: Ino, access: Access, since: ReplyMark) {
        self.nodes.release(ino, access, since);
        self.files.release(ino, access);
        self.kept_files.note_release(ino);
    }

    /// Notes that the `open` which `thread` may be in is going to fail, so that its release commits no truncation.
    pub(crate) fn fail_opening(&self, ino: Ino, thread: Thread) {
        if let Some(handle) = self.files.being_opened(ino, thread)
            && let Ok(file) = self.files.get(handle)
        {
            file.has_close_failed.store(true, Ordering::Relaxed);
            self.filesystem.handles.note_failed_close(handle);
        }
    }

    /// Returns once every mount's kernel knows of this mount's commits to a file, durable or not.
    pub(crate) async fn show_commits(&self, ino: Ino, caller: Thread) {
        self.filesystem.commits.await_alerts(ino).await;
        self.correct_size(ino, caller).await;
    }

    /// Does the same for a truncation whose caller is waiting for our reply.
    ///
    /// Until that reply, our own kernel takes no size for the file and writes none of its pages back. So this
    /// gives up if that kernel must be told of another mount's commit, whose round may be ahead of ours.
    pub(crate) async fn show_truncation(&self, ino: Ino) {
        tokio::select! {
            biased;
            () = self.filesystem.commits.await_alerts(ino) => {}
            () = self.mirror.await_news(ino) => {}
        }
    }

    /// Corrects the kernel's size after this mount's appends have been committed. The kernel has
    /// counted each from the end that it knew, which another mount may have moved.
    ///
    /// The appends are saved whether or not this succeeds, and the next `stat` would try again.
    pub(crate) async fn correct_size(&self, ino: Ino, caller: Thread) {
        if self.mirror.has_miscounted_appends(ino).await {
            // A close may be part of an `exec`, during which a look at its thread could wait for us.
            let caller = Some(caller).filter(|it| !it.is_between_programs());
            let _ = Box::pin(self.mirror.catch_up(ino.into(), caller)).await;
        }
    }

    /// Deals with the last `write()` call on a file, for a request whose caller has the file's lock
    /// and that may commit it. The call may have been that of a program which is being killed.
    pub(crate) async fn end_write_call(&self, ino: Ino) {
        if let Some(write_calls) = self.files.write_calls(ino) {
            drop(Box::pin(write_calls.while_locked()).await);
        }
    }
}
