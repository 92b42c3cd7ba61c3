//! The sightings of anonymous threads. We cannot tell those threads apart, so any of them may be
//! holding any sighting.
//!
//! A rename holds its directories' locks from before its first lookup until it ends. So a sighting
//! can be forgotten once another thread has held its directory's lock.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tarn_format::Ino;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::dentry::{Dentry, NodeId};
use crate::notifier::Notifier;

const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
const SWEEP_PATIENCE: Duration = Duration::from_millis(1);
/// A user can keep any number of directories locked, and callers need the same threads as a sweep does.
const SWEPT_AT_ONCE: usize = 256;
/// How long a call is held back while a sighting is retired. The wait must end, since that call's
/// caller may itself hold the lock that retiring waits for.
const PATIENCE: Duration = Duration::from_millis(200);

pub(super) struct Common {
    table: Mutex<Table>,
    notifier: Arc<Notifier>,
    has_sightings: Notify,
    has_forgotten: Notify,
    sweeps: Semaphore,
}

#[derive(Default)]
struct Table {
    /// Each sighting has a serial number, so that forgetting it does not remove a later repetition
    /// of it.
    by_dentry: BTreeMap<Sighting, u64>,
    by_inode: BTreeSet<(Ino, Dentry)>,
    noted: u64,
    /// The directories whose lock a sweep is waiting for.
    sweeping: HashSet<NodeId>,
    /// The stale sightings that are being removed because a call was refused over them.
    retiring: HashSet<Sighting>,
}

type Sighting = (Dentry, Ino);

impl Common {
    pub(super) fn new(notifier: Arc<Notifier>) -> Self {
        let (has_sightings, has_forgotten) = Default::default();
        let sweeps = Semaphore::new(SWEPT_AT_ONCE);
        Self { table: Mutex::default(), notifier, has_sightings, has_forgotten, sweeps }
    }

    pub(super) fn note(&self, dentry: Dentry, ino: Ino) {
        let mut table = self.table.lock();
        if table.by_dentry.is_empty() {
            self.has_sightings.notify_one();
        }
        table.insert((dentry, ino));
    }

    pub(super) fn dentries_of(&self, ino: Ino) -> Vec<Dentry> {
        let table = self.table.lock();
        let from = table.by_inode.range((ino, Dentry::first_in(NodeId(0)))..);
        from.take_while(|(found, _)| *found == ino).map(|(_, dentry)| dentry.clone()).collect()
    }

    pub(super) fn has(&self, dentry: &Dentry, ino: Ino) -> bool {
        self.table.lock().by_dentry.contains_key(&(dentry.clone(), ino))
    }

    /// Called for a rename, which holds the directory's lock. Gives the inode that lookups found at
    /// `dentry`, if they all found the same. If they did not, the sightings are cleared so that the
    /// rename's next attempt can succeed.
    pub(super) fn take_only_one_at(&self, dentry: &Dentry) -> Option<Ino> {
        let found = self.table.lock().found_at(dentry);
        if found.len() > 1 {
            self.vacate(dentry);
        }
        found.first().copied().filter(|_| found.len() == 1)
    }

    /// Notes that a request which has `dentry`'s directory to itself has changed what is there.
    pub(super) fn vacate(&self, dentry: &Dentry) {
        let mut table = self.table.lock();
        table.found_at(dentry).into_iter().for_each(|ino| table.remove(&(dentry.clone(), ino)));
    }

    /// Notes a request whose caller has `directory`'s lock to itself.
    pub(super) fn note_lock_taken(&self, directory: NodeId) {
        if self.is_retiring_in(directory) {
            let table = self.table.lock();
            let retiring =
                table.retiring.iter().filter(|(dentry, _)| dentry.directory == directory);
            let sightings = retiring.map(|it| (it.clone(), table.by_dentry[it])).collect();
            drop(table);
            self.forget(sightings);
        }
    }

    /// Starts removing a sighting that is out of date. It goes once its directory's lock has
    /// changed hands.
    pub(super) fn retire(&'static self, dentry: &Dentry, ino: Ino) {
        let (sighting, mut table) = ((dentry.clone(), ino), self.table.lock());
        if let Some(&number) = table.by_dentry.get(&sighting)
            && table.retiring.insert(sighting.clone())
        {
            drop(table);
            let directory = dentry.directory;
            tokio::spawn(async move {
                self.notifier.outlast_holders(directory).await;
                self.table.lock().retiring.remove(&sighting);
                self.forget(vec![(sighting, number)]);
            });
        }
    }

    fn is_retiring_in(&self, directory: NodeId) -> bool {
        self.table.lock().retiring.iter().any(|(dentry, _)| dentry.directory == directory)
    }

    /// Holds back a call that might take `directory`'s lock, while a sighting there is retired.
    pub(super) async fn give_way_in(&self, directory: NodeId) {
        if self.is_retiring_in(directory) {
            let deadline = Instant::now() + PATIENCE;
            while let forgotten = self.has_forgotten.notified()
                && self.is_retiring_in(directory)
                && timeout_at(deadline, forgotten).await.is_ok()
            {}
        }
    }

    pub(super) async fn sweep(&'static self) {
        loop {
            if self.table.lock().by_dentry.is_empty() {
                self.has_sightings.notified().await;
            }
            sleep(SWEEP_INTERVAL).await;
            let directories: BTreeSet<_> =
                self.table.lock().by_dentry.keys().map(|(dentry, _)| dentry.directory).collect();
            for directory in directories {
                let sightings = self.sightings_in(directory);
                if !sightings.is_empty() && self.table.lock().sweeping.insert(directory) {
                    tokio::spawn(async move {
                        let _place = self.sweeps.acquire().await;
                        self.notifier.outlast_holders(directory).await;
                        self.table.lock().sweeping.remove(&directory);
                        self.forget(sightings);
                    });
                    // Waiting briefly for each directory keeps the sweep from starting many threads
                    // at once.
                    let _ = timeout(SWEEP_PATIENCE, self.has_forgotten.notified()).await;
                }
            }
        }
    }

    fn sightings_in(&self, directory: NodeId) -> Vec<(Sighting, u64)> {
        let table = self.table.lock();
        let from = table.by_dentry.range((Dentry::first_in(directory), Ino(0))..);
        from.take_while(|((dentry, _), _)| dentry.directory == directory)
            .map(|(sighting, number)| (sighting.clone(), *number))
            .collect()
    }

    fn forget(&self, sightings: Vec<(Sighting, u64)>) {
        let mut table = self.table.lock();
        for (sighting, number) in sightings {
            if table.by_dentry.get(&sighting) == Some(&number) {
                table.remove(&sighting);
            }
        }
        self.has_forgotten.notify_waiters();
    }
}

impl Table {
    fn insert(&mut self, (dentry, ino): Sighting) {
        self.noted += 1;
        self.by_inode.insert((ino, dentry.clone()));
        self.by_dentry.insert((dentry, ino), self.noted);
    }

    fn remove(&mut self, sighting @ (dentry, ino): &Sighting) {
        self.by_dentry.remove(sighting);
        self.by_inode.remove(&(*ino, dentry.clone()));
        self.retiring.remove(sighting);
    }

    fn found_at(&self, dentry: &Dentry) -> Vec<Ino> {
        let from = self.by_dentry.range((dentry.clone(), Ino(0))..).map(|(sighting, _)| sighting);
        from.take_while(|(at, _)| at == dentry).map(|(_, ino)| *ino).collect()
    }
}
