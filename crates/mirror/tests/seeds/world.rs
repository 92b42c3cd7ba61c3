//! All that surrounds the mirror, and the driver that connects it to that.

pub(crate) mod calls;
pub(crate) mod daemon;
mod walks;

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tarn_format::{Ino, Time};
use tarn_fs::{Result, Stat, Tenure};
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;
use tarn_mirror::{Action, Driver, HeldLock, Mirror, Nodes, Observer, Refresh, Settings};

use self::calls::Caller;
use self::daemon::Change;
use crate::dcache::Dcache;
use crate::kernel::{Kernel, PAGE_BYTES, PAGES};
use crate::machine::Machine;
use crate::volume::{NAMES, Volume};

pub(crate) type Mount = Arc<Mirror<World>>;

pub(crate) struct World {
    pub(crate) machine: Arc<Machine>,
    pub(crate) volume: Mutex<Volume>,
    pub(crate) locks: Locks,
    kernel: Mutex<Kernel>,
    dcache: Mutex<Dcache>,
    pub(crate) record: Mutex<Record>,
    own_calls: Mutex<HashMap<Thread, NodeId>>,
    holders: Mutex<HashMap<NodeId, Arc<()>>>,
    mount: OnceLock<Weak<Mirror<Self>>>,
}

#[derive(Default)]
pub(crate) struct Locks {
    pub(crate) root: tokio::sync::RwLock<()>,
    pub(crate) file: tokio::sync::Mutex<()>,
    pub(crate) pages: [tokio::sync::Mutex<()>; PAGES],
    /// One thread at a time looks up a name that is not cached.
    new_names: [tokio::sync::Mutex<()>; NAMES],
    /// The threads whose calls check permissions under a lock.
    pub(crate) held: Mutex<HashMap<Thread, HeldLock>>,
    /// The threads whose calls the kernel would not start again.
    pub(crate) second_tries: Mutex<HashSet<Thread>>,
    /// The daemon has one thread wait for the file's lock, however many requests do.
    imposing: Arc<tokio::sync::Mutex<()>>,
}

/// What has happened, up to the first broken promise.
#[derive(Default)]
pub(crate) struct Record {
    pub(crate) events: Vec<String>,
    pub(crate) failure: Option<String>,
}

impl World {
    pub(crate) fn mount(seed: u64) -> Mount {
        let machine = Arc::new(Machine::new(seed));
        let settings = Settings {
            needs_names: false,
            keeps_last_names: false,
            keeps_name: |_| false,
            estate: Default::default(),
        };
        let nodes = Arc::new(Nodes::new(settings, machine.clone()));
        let (locks, kernel, dcache, record, own_calls, holders, mount) = Default::default();
        let volume = Mutex::new(Volume::new(PAGE_BYTES + 1));
        let mount = Mirror::new(
            nodes,
            Self { machine, volume, locks, kernel, dcache, record, own_calls, holders, mount },
        );
        mount.driver.mount.get_or_init(|| Arc::downgrade(&mount));
        mount
    }

    pub(crate) fn log(&self, event: String) {
        let mut record = self.record.lock();
        if record.failure.is_none() {
            record.events.push(format!("{:>6} ms  {event}", self.machine.now().as_millis()));
        }
    }

    pub(crate) fn fail(&self, failure: String) {
        self.record.lock().failure.get_or_insert(failure);
    }

    /// Runs one step of the kernel, and judges what that leaves.
    pub(crate) fn kernel<T>(&self, step: impl FnOnce(&mut Kernel) -> T) -> T {
        let mut kernel = self.kernel.lock();
        let outcome = step(&mut kernel);
        kernel.judge(&self.volume.lock().history).unwrap_or_else(|failure| self.fail(failure));
        outcome
    }

    /// Pages go in order, and each waits for whoever is filling it.
    pub(crate) async fn drop_pages(&self, first_byte: u64, end: u64) {
        for index in
            (first_byte / PAGE_BYTES) as usize..PAGES.min(end.div_ceil(PAGE_BYTES) as usize)
        {
            self.machine.delay().await;
            let _page = self.locks.pages[index].lock().await;
            self.kernel(|kernel| kernel.inode.as_mut().map(|inode| inode.pages[index] = None));
        }
    }

    /// Starts a thread of the daemon's own, which goes on whether or not anybody waits for it.
    async fn own_thread<T, Work>(&self, node: NodeId, work: impl FnOnce(Caller) -> Work) -> T
    where
        T: Send + 'static,
        Work: Future<Output = T> + Send + 'static,
    {
        let caller = Caller::new(&self.mount.get().and_then(Weak::upgrade).expect("it is in use"));
        self.own_calls.lock().insert(caller.thread, node);
        let (machine, work) = (self.machine.clone(), work(caller));
        let outcome = tokio::spawn(async move { (machine.delay().await, work.await).1 }).await;
        self.machine.delay().await;
        outcome.expect("the thread does not panic")
    }

    async fn invalidate(&self, node: NodeId, first_byte: u64, end: u64) {
        let notify = async move |own: Caller| {
            own.void_replies(node);
            own.drop_pages(first_byte, end).await;
            own.log(format!("pages from byte {first_byte} have been dropped"));
        };
        self.own_thread(node, notify).await
    }
}

impl Driver for World {
    fn carry_out(&self, action: Action) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            match action {
                Action::DropPages(node) => self.invalidate(node, 0, u64::MAX).await,
                Action::DropPagesAtOnce(node, bytes) => {
                    self.invalidate(node, bytes.start, bytes.end).await
                }
                Action::RaiseSize(node, sizes) => {
                    let notify = async move |own: Caller| {
                        own.log(format!("the size is raised to {}", sizes.end));
                        own.kernel(|kernel| kernel.raise(sizes.end));
                    };
                    self.own_thread(node, notify).await
                }
                Action::Impose(locking) | Action::ImposeAsPrecaution(locking) => {
                    let turn = self.locks.imposing.clone().lock_owned().await;
                    let touch = async move |own: Caller| {
                        let (_turn, _inode) = (turn, own.reach().await);
                        own.setattr(Change::Nothing).await
                    };
                    self.own_thread(locking.node, touch).await
                }
                Action::PassDirectoryLock(_) => drop(self.locks.root.write().await),
                Action::PassFileLock(_) => drop(self.locks.file.lock().await),
                Action::DropName(dentry) => {
                    let notify = async move |own: Caller| {
                        let _lock = own.locks.root.write().await;
                        own.log(format!("name {} is dropped", dentry.name[0]));
                        own.dcache.lock().names.remove(&dentry.name[0]);
                    };
                    self.own_thread(NodeId::ROOT, notify).await
                }
                Action::Prune(_) => unreachable!("nothing here is unlinked"),
            }
        })
    }

    fn void_replies(&self, _: NodeId) {
        self.log("replies are voided".into());
        self.kernel(Kernel::touch);
    }

    fn refresh(&self, node: NodeId, _: Option<Thread>) -> BoxFuture<'_, Refresh> {
        Box::pin(self.own_thread(node, async |own: Caller| {
            let _inode = own.reach().await;
            let shown = own.getattr().await.expect("our own call is answered");
            own.machine.delay().await;
            let kept = own.kernel(|kernel| kernel.inode().attributes.clone());
            let is_taken = (shown.mode, shown.size) == (kept.mode, kept.size);
            own.log(format!("{:?} has refreshed: {is_taken}", own.thread));
            if is_taken { Refresh::Taken } else { Refresh::Discarded }
        }))
    }

    fn change_time(&self, node: NodeId, _: Option<Thread>) -> BoxFuture<'_, Option<Time>> {
        Box::pin(self.own_thread(node, async |own: Caller| {
            let _inode = own.reach().await;
            let time = own.kernel(|kernel| kernel.inode().attributes.changed);
            own.log(format!("{:?} looks for a stamp, and sees {time}", own.thread));
            Some(time)
        }))
    }

    fn holding(&self, node: NodeId) -> impl Send {
        self.holders.lock().entry(node).or_default().clone()
    }

    fn is_held(&self, node: NodeId) -> bool {
        self.holders.lock().get(&node).is_some_and(|it| Arc::strong_count(it) > 1)
    }

    fn own_call_of(&self, thread: Thread) -> Option<NodeId> {
        self.own_calls.lock().get(&thread).copied()
    }

    async fn lock_held_by(&self, thread: Thread) -> Option<HeldLock> {
        self.locks.held.lock().get(&thread).copied()
    }

    async fn has_started_again(&self, thread: Thread) -> bool {
        self.locks.second_tries.lock().contains(&thread)
    }

    fn time_if_runnable(&self, _: Thread) -> Option<Duration> {
        None
    }

    /// Its caller can lose the processor between reading the attributes and noting them.
    async fn stat(&self, ino: Ino) -> Result<Stat> {
        self.machine.delay().await;
        let stat = self.volume.lock().stat(ino);
        self.machine.delay().await;
        Ok(stat)
    }

    async fn resolve(&self, _: Ino, name: &[u8]) -> Result<Option<Ino>> {
        // Usually the mount has the lease already.
        if self.machine.below(4) == 0 {
            self.machine.delay().await;
        }
        Ok(self.volume.lock().resolve(name[0]))
    }

    async fn glimpse(&self, directory: Ino, name: &[u8]) -> Result<Option<Ino>> {
        self.resolve(directory, name).await
    }

    async fn tenure(&self) -> Result<Option<Tenure>> {
        let tenure = self.volume.lock().tenure;
        self.machine.delay().await;
        Ok(Some(tenure))
    }

    fn is_read_lease_ending(&self) -> bool {
        false
    }

    fn is_between_read_leases(&self) -> bool {
        false
    }

    fn is_alerting(&self, _: Ino) -> bool {
        false
    }

    fn after(&self, time: Duration) -> impl Future<Output = ()> + Send {
        tokio::time::sleep(time)
    }

    fn detach(&self, work: BoxFuture<'static, ()>) -> impl Future<Output = ()> + Send {
        tokio::spawn(work).map(|outcome| outcome.expect("the mirror does not panic"))
    }
}
