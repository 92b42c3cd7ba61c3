//! What a thread does inside the kernel for each call on the file: its locks, its request, and its use of the reply.

use std::ops::Deref;

use futures::FutureExt;
use tarn_format::Attributes;
use tarn_fs::{Handle, Result};
use tarn_linux::threads::Thread;
use tarn_mirror::{Access, Driver, HeldLock, Unsent};

use super::daemon::{self, Change};
use super::{Mount, World};
use crate::kernel::{PAGE_BYTES, PAGES};
use crate::volume::{FILE, revision_of};

pub(crate) struct Caller {
    pub(crate) mount: Mount,
    pub(crate) thread: Thread,
}

/// Keeps the inode from being evicted.
pub(crate) struct InUse(Mount);

impl Caller {
    pub(crate) fn new(mount: &Mount) -> Self {
        Self { mount: mount.clone(), thread: mount.driver.machine.start_thread() }
    }

    /// Gets hold of the inode: by a path, or by a descriptor or a file handle if it is cached.
    pub(crate) async fn reach(&self) -> InUse {
        if self.machine.below(2) == 0
            && self.kernel(|kernel| kernel.inode.as_mut().map(|it| it.users += 1)).is_some()
        {
            return InUse(self.mount.clone());
        }
        let asked_at = self.kernel(|kernel| kernel.clock);
        let shown = self.ask_watched("LOOKUP", daemon::lookup(&self.mount, self.thread)).await;
        self.take_entry(Some(asked_at), shown).await
    }

    /// Whatever follows goes by the kernel's copy, whether or not that has taken this reply.
    pub(crate) async fn getattr(&self) -> Result<Attributes> {
        let revision = self.revision_due();
        let (asked_at, shown) =
            self.ask("GETATTR", daemon::getattr(&self.mount, self.thread)).await;
        self.take(Some(asked_at), shown.as_ref().map_err(|errno| *errno)?).await;
        if self.own_call_of(self.thread).is_none() {
            self.promise(revision, false);
        }
        shown
    }

    /// A check of permissions under the file's lock, as in `setxattr`.
    pub(crate) async fn check_under_lock(&self) {
        let _lock = self.machine.block(self.thread, self.locks.file.lock()).await;
        self.locks.held.lock().insert(self.thread, HeldLock::Inode);
        let _ = self.getattr().await;
        self.locks.held.lock().remove(&self.thread);
    }

    pub(crate) async fn setattr(&self, change: Change) {
        let _lock = self.machine.block(self.thread, self.locks.file.lock()).await;
        self.kernel(|kernel| kernel.inode().is_size_unstable = matches!(change, Change::Size(_)));
        let answer = daemon::setattr(&self.mount, self.thread, change);
        let shown = self.ask_watched(&format!("SETATTR {change:?}"), answer).await;
        self.log(format!("{:?} takes {}", self.thread, describe(&shown)));
        let old_size =
            self.kernel(|kernel| (kernel.inode().attributes.size, kernel.take(&shown)).0);
        if old_size != shown.size {
            self.machine.block(self.thread, self.drop_pages(0, u64::MAX)).await;
        }
        self.kernel(|kernel| kernel.inode().is_size_unstable = false);
    }

    pub(crate) async fn link(&self) {
        let locks = async { (self.locks.root.write().await, self.locks.file.lock().await) };
        let _locks = self.machine.block(self.thread, locks).await;
        let shown = self.ask_watched("LINK", daemon::link(&self.mount, self.thread)).await;
        self.take_entry(None, shown).await;
    }

    pub(crate) async fn create(&self) {
        let _lock = self.machine.block(self.thread, self.locks.root.write()).await;
        let shown = self.ask_watched("CREATE", daemon::create(&self.mount, self.thread)).await;
        // Making an inode can wait for memory.
        self.machine.block(self.thread, self.machine.delay()).await;
        self.take_entry(None, shown).await;
    }

    /// Opens and maps the file, and touches its pages for a while.
    pub(crate) async fn map(&self) {
        let access = Access { reads: true, writes: self.machine.below(2) == 0, is_direct: true };
        let revision = self.revision_due();
        let (_, Ok(since)) = self.ask("OPEN", daemon::open(&self.mount, self.thread, access)).await
        else {
            return;
        };
        let handle = self.machine.below(u64::MAX);
        self.kernel(|kernel| kernel.handles.insert(handle));
        self.promise(revision, true);
        for _ in 0..self.machine.below(12) {
            self.fault(self.machine.below(PAGES as u64) as usize).await;
            self.machine.idle(self.thread).await;
        }
        self.kernel(|kernel| kernel.handles.remove(&handle));
        self.mount.nodes.note_released(FILE, Handle(handle));
        // A RELEASE keeps the inode until it is answered, but nobody waits for the rest of its work.
        let mount = self.mount.clone();
        tokio::spawn(async move {
            mount.driver.machine.delay().await;
            mount.nodes.release(FILE, access, since);
        });
    }

    async fn fault(&self, index: usize) {
        let start = index as u64 * PAGE_BYTES;
        let _page = self.machine.block(self.thread, self.locks.pages[index].lock()).await;
        if self
            .kernel(|it| it.inode().pages[index].is_some() || it.inode().attributes.size <= start)
        {
            return;
        }
        let (asked_at, read) = self.ask("READ", daemon::read(&self.mount, start)).await;
        let read = read.expect("the store is in reach");
        self.log(format!("{:?} fills page {index} from {}", self.thread, describe(&read)));
        self.kernel(|kernel| {
            kernel.inode().pages[index] = Some(read.version);
            // A short reply means that the file ends there.
            let end = read.size.max(start);
            if end < kernel.inode().attributes.size.min(start + PAGE_BYTES)
                && kernel.heeds(Some(asked_at))
            {
                kernel.inode().attributes.size = end;
                kernel.inode().is_size_partway = read.size < end;
                kernel.touch();
            }
        });
    }

    /// Evicts the inode, as the kernel does when memory is short.
    pub(crate) async fn evict(&self) {
        if let Some(inode) = self.kernel(|kernel| kernel.inode.take_if(|it| it.users == 0)) {
            self.log("the inode is evicted".into());
            self.machine.delay().await;
            self.log(format!("FORGET {}", inode.lookups));
            self.mount.nodes.forget(FILE.into(), inode.lookups);
        }
    }

    /// The revision that a call which begins now must see.
    pub(crate) fn revision_due(&self) -> usize {
        self.volume.lock().revision()
    }

    /// Holds the mirror to its word that the kernel has nothing older than `revision`.
    pub(crate) fn promise(&self, revision: usize, covers_pages: bool) {
        self.log(format!(
            "{:?} relies on {}",
            self.thread,
            describe(&self.volume.lock().history[revision])
        ));
        self.kernel(|kernel| {
            let promised = &mut kernel.inode().promised;
            promised.attributes = promised.attributes.max(revision);
            if covers_pages {
                promised.pages = promised.pages.max(revision);
            }
        });
    }

    async fn ask<T>(&self, kind: &str, answer: impl Future<Output = T>) -> (u64, T) {
        self.log(format!("{:?} sends {kind}", self.thread));
        let asked_at = self.kernel(|kernel| kernel.clock);
        let answer =
            answer.inspect(|_| self.log(format!("{:?} has its answer computed", self.thread)));
        (asked_at, self.machine.request(self.thread, answer.map(|it| (it, None))).await)
    }

    /// Like [`Self::ask`], for a reply whose sending the mirror watches.
    async fn ask_watched(
        &self,
        kind: &str,
        answer: impl Future<Output = Result<(Attributes, Unsent)>>,
    ) -> Attributes {
        self.log(format!("{:?} sends {kind}", self.thread));
        let answer = answer.map(|answer| {
            self.log(format!("{:?} has its answer computed", self.thread));
            answer.map(|(shown, unsent)| (shown, Some(unsent))).expect("the store is in reach")
        });
        self.machine.request(self.thread, answer).await
    }

    async fn take_entry(&self, asked_at: Option<u64>, shown: Attributes) -> InUse {
        self.kernel(|kernel| kernel.find(&shown));
        let inode = InUse(self.mount.clone());
        self.take(asked_at, &shown).await;
        inode
    }

    async fn take(&self, asked_at: Option<u64>, shown: &Attributes) {
        let heeds = self.kernel(|kernel| kernel.heeds(asked_at));
        self.log(format!(
            "{:?} {} {}",
            self.thread,
            if heeds { "takes" } else { "discards" },
            describe(shown)
        ));
        if heeds && self.kernel(|kernel| kernel.take(shown)) {
            self.machine.block(self.thread, self.drop_pages(0, u64::MAX)).await;
        }
    }
}

pub(crate) fn describe(it @ Attributes { mode, size, version, .. }: &Attributes) -> String {
    format!("revision {} (mode {mode}, size {size}, version {version})", revision_of(it))
}

impl Deref for Caller {
    type Target = World;

    fn deref(&self) -> &World {
        &self.mount.driver
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.machine.end_thread(self.thread);
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        self.0.driver.kernel(|kernel| kernel.inode().users -= 1);
    }
}
