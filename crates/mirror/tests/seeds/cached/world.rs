//! All that surrounds the mirror of a cached mount, and the driver that connects it to that.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tarn_format::{Ino, Key, Time};
use tarn_fs::{Result, Stat, Tenure};
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;
use tarn_mirror::timing::ATTRIBUTE_LIFE;
use tarn_mirror::{Action, Driver, HeldLock, Mirror, Nodes, Observer, Refresh, Settings};

use super::kernel::Kernel;
use super::volume::{Change, DIRECTORY, NAMES, Volume, fact_of, ino_of, number_of};
use crate::machine::Machine;
use crate::world::Record;

pub(super) type Mount = Arc<Mirror<World>>;

/// What is left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sabotage {
    /// The notification that invalidates attributes.
    Invalidation,
    /// The one that makes names expire.
    Withdrawal,
    /// The wait for a late reply, which the daemon takes for taken as soon as it has been computed.
    Receipts,
    /// Telling the mirror that a lease is becoming shared.
    Sharing,
    /// Ending all lives with the read lease.
    Refresh,
    /// The hold on replies and on input while a reply is late.
    Hold,
    /// The check that what is to be kept is durable.
    Durability,
}

pub(super) struct World {
    pub(super) machine: Arc<Machine>,
    pub(super) volume: Mutex<Volume>,
    pub(super) kernel: Mutex<Kernel>,
    pub(super) record: Mutex<Record>,
    pub(super) directory_lock: tokio::sync::RwLock<()>,
    /// One thread at a time looks up a name that is not cached.
    pub(super) new_names: [tokio::sync::Mutex<()>; NAMES],
    /// The threads that check permissions under the directory's lock.
    pub(super) have_walked: Mutex<HashSet<Thread>>,
    pub(super) sabotage: Option<Sabotage>,
    mount: OnceLock<Weak<Mirror<Self>>>,
}

impl World {
    pub(super) fn mount(seed: u64, sabotage: Option<Sabotage>) -> Mount {
        let machine = Arc::new(Machine::new(seed));
        let settings = Settings {
            needs_names: false,
            keeps_last_names: false,
            keeps_name: |_| false,
            is_cached: true,
            estate: Default::default(),
        };
        let nodes = Arc::new(Nodes::new(settings, machine.clone()));
        let (record, directory_lock, new_names, have_walked, mount) = Default::default();
        let (volume, kernel) = (Volume::new().into(), Kernel::new().into());
        let world = Self {
            machine,
            volume,
            kernel,
            record,
            directory_lock,
            new_names,
            have_walked,
            sabotage,
            mount,
        };
        let mount = Mirror::new(nodes, world);
        mount.driver.mount.get_or_init(|| Arc::downgrade(&mount));
        mount
    }

    pub(super) fn log(&self, event: String) {
        self.record.lock().log(self.machine.now(), event);
    }

    pub(super) fn fail(&self, failure: String) {
        self.record.lock().failure.get_or_insert(failure);
    }

    /// Gets the lease on a file or on the directory's names. A mount that has been left behind learns of that first.
    pub(super) fn lease(&self, number: usize) {
        if !std::mem::replace(&mut self.volume.lock().has_read_lease, true) {
            self.mirror().void_range(&Key::everything());
        }
        self.volume.lock().leases.insert(number);
    }

    /// What the daemon does before a reply, and when a run's gate asks it.
    pub(super) async fn hold_until_fresh(&self) {
        if self.sabotage != Some(Sabotage::Hold) {
            self.mirror().outlast_late_replies().await;
        }
    }

    pub(super) async fn change_elsewhere(&self, change: Change) {
        let (facts, revision) = self.make_elsewhere(change);
        self.hold_until_fresh().await;
        self.volume.lock().make_known(&facts, revision);
    }

    fn make_elsewhere(&self, change: Change) -> (Vec<usize>, usize) {
        let facts = self.volume.lock().facts_of(change);
        let Some(&number) = facts.first() else { return (facts, 0) };
        if self.volume.lock().leases.remove(&number) {
            self.mirror().void_range(&Key::all_of(ino_of(number)));
        }
        self.log(format!("another mount makes {change:?}"));
        let mut volume = self.volume.lock();
        volume.store();
        (facts, volume.apply(change, false))
    }

    /// Another mount sees all that this one has done, the calls that have yet to return included.
    pub(super) async fn look_elsewhere(&self) {
        self.log("another mount looks".into());
        if self.sabotage != Some(Sabotage::Sharing) {
            self.mirror().share_range(&Key::everything());
        }
        let seen = self.volume.lock().changed;
        self.hold_until_fresh().await;
        for (fact, revision) in seen.into_iter().enumerate() {
            self.volume.lock().make_known(&[fact], revision);
        }
    }

    pub(super) async fn lapse(&self, change: Change) {
        self.log("the read lease runs out".into());
        self.volume.lock().leases.clear();
        self.volume.lock().has_read_lease = false;
        let (facts, revision) = self.make_elsewhere(change);
        if self.sabotage != Some(Sabotage::Refresh) {
            self.mirror().end_all_lives();
        }
        self.hold_until_fresh().await;
        self.volume.lock().make_known(&facts, revision);
    }

    fn mirror(&self) -> Mount {
        self.mount.get().and_then(Weak::upgrade).expect("it is in use")
    }

    fn may_keep(&self, number: usize, fact: usize) -> bool {
        let volume = self.volume.lock();
        volume.leases.contains(&number)
            && (!volume.is_withheld(fact) || self.sabotage == Some(Sabotage::Durability))
    }
}

impl Driver for World {
    fn carry_out(&self, action: Action) -> BoxFuture<'_, ()> {
        let (names, drops) = match action {
            Action::ExpireNames(_, names) => (Vec::from_iter(names.iter().map(|it| it[0])), false),
            Action::DropName(dentry) => (dentry.name, true),
            _ => unreachable!("no mode or size changes here, and nothing is open"),
        };
        Box::pin(async move {
            for name in names.into_iter().map(|it| usize::from(it - b'a')) {
                self.machine.delay().await;
                let _lock = self.directory_lock.write().await;
                self.log(format!("name {name} {}", if drops { "is dropped" } else { "expires" }));
                let names = &mut self.kernel.lock().names;
                match drops {
                    true => _ = names.remove(&name),
                    false if self.sabotage == Some(Sabotage::Withdrawal) => {}
                    false => _ = names.get_mut(&name).map(|it| it.valid_until = None),
                }
            }
            self.machine.delay().await;
        })
    }

    fn void_replies(&self, node: NodeId) {
        self.invalidate(node);
    }

    fn invalidate(&self, node: NodeId) -> bool {
        self.log(format!("{node:?} is invalidated"));
        if self.sabotage != Some(Sabotage::Invalidation) {
            self.kernel.lock().invalidate(number_of(Ino(node.0)));
        }
        self.kernel.lock().inodes[number_of(Ino(node.0))].is_some()
    }

    fn refresh(&self, _: NodeId, _: Option<Thread>) -> BoxFuture<'_, Refresh> {
        unreachable!("no mode or size changes here")
    }

    fn change_time(&self, _: NodeId, _: Option<Thread>) -> BoxFuture<'_, Option<Time>> {
        unreachable!("nothing here has a stamp")
    }

    fn holding(&self, _: NodeId) -> impl Send {}

    /// No wait here may be given up as a deadlock.
    fn is_held(&self, _: NodeId) -> bool {
        true
    }

    fn own_call_of(&self, _: Thread) -> Option<NodeId> {
        None
    }

    async fn lock_held_by(&self, thread: Thread) -> Option<HeldLock> {
        self.have_walked.lock().contains(&thread).then_some(HeldLock::Directory)
    }

    async fn has_walked_path(&self, thread: Thread) -> bool {
        self.have_walked.lock().contains(&thread)
    }

    async fn has_started_again(&self, _: Thread) -> bool {
        false
    }

    fn time_if_runnable(&self, _: Thread) -> Option<Duration> {
        None
    }

    async fn stat(&self, ino: Ino) -> Result<Stat> {
        self.machine.delay().await;
        self.lease(number_of(ino));
        let stat = self.volume.lock().stat(number_of(ino));
        self.machine.delay().await;
        Ok(stat)
    }

    async fn resolve(&self, _: Ino, name: &[u8]) -> Result<Option<Ino>> {
        self.machine.delay().await;
        self.lease(DIRECTORY);
        let file = self.volume.lock().now().names[usize::from(name[0] - b'a')];
        self.machine.delay().await;
        Ok(file.map(ino_of))
    }

    async fn glimpse(&self, directory: Ino, name: &[u8]) -> Result<Option<Ino>> {
        self.resolve(directory, name).await
    }

    fn lease_left_on(&self, stat: &Stat) -> Option<Duration> {
        let number = number_of(stat.ino);
        let is_true = self.volume.lock().stat(number) == *stat;
        (is_true && self.may_keep(number, number)).then_some(2 * ATTRIBUTE_LIFE)
    }

    fn has_lease_on_name(&self, _: Ino, name: &[u8], ino: Option<Ino>) -> bool {
        let name = usize::from(name[0] - b'a');
        let is_true = self.volume.lock().now().names[name].map(ino_of) == ino;
        is_true && self.may_keep(DIRECTORY, fact_of(name))
    }

    async fn tenure(&self) -> Result<Option<Tenure>> {
        Ok(None)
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
