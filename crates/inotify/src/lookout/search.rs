//! Reading the watches of one user's processes from `/proc`.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tarn_format::Ino;
use tarn_host::blocking;
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

/// After a search we rest for this many times the processor time that it took,
pub(super) const REST_FACTOR: u32 = 100;
/// but for no longer than this.
const REST_MAX: Duration = Duration::from_secs(3);
/// A watch appears only when its thread has run again after our answer, so one search is not enough.
const SEARCHES_MIN: u32 = 2;
/// A thread that is runnable may not have run yet, so it is looked at up to this many times.
const SEARCHES_MAX: u32 = 50;
/// How long a process may hold up its user's others. Reading its entry blocks while it is in `exec`,
/// and that may be waiting for any filesystem.
pub(super) const PROCESS_PATIENCE: Duration = Duration::from_millis(500);
/// How many such processes of one user are left to be read in the background.
pub(super) const STRAGGLERS_MAX: usize = 4;
/// How many threads may be reading `/proc`, for all users together.
pub(super) const THREADS_MAX: usize = 32;

pub(super) type Found = HashSet<(Ino, NodeId)>;

/// What a sweep has come to so far.
#[derive(Default)]
pub(super) struct Toll {
    pub(super) cost: Duration,
    /// Whether a watch may have been on its way from one process to another.
    pub(super) has_met_recipient: bool,
}

/// What all searches share.
pub(super) struct Searching {
    /// How a line of `fdinfo` names this mount.
    pub(super) device: String,
    /// Where each process that has a watch is noted.
    pub(super) watchers: Arc<Mutex<HashSet<Thread>>>,
    pub(super) threads: Semaphore,
}

/// What is known of one user's processes.
#[derive(Default)]
pub(super) struct Processes {
    /// Recent callers, each with its leader and the number of searches since it last asked.
    suspects: HashMap<Thread, (Thread, u32)>,
    /// The processes that had watches at the last search.
    watchers: HashSet<Thread>,
    /// Whether one of those from the search before had none left.
    pub(super) has_lost_watcher: bool,
    /// What their part in a sweep has come to, until the lookout takes it.
    pub(super) toll: Toll,
    stragglers: HashMap<Thread, Straggler>,
    /// It is replaced only if it changes.
    watches: Arc<Found>,
    /// How old the watches that the last search added can be.
    since: Option<Instant>,
    rests_until: Option<Instant>,
}

/// The earliest changes that a watch which the last search missed can have missed.
#[derive(Clone, Copy)]
pub(super) struct Since {
    /// If its process has made a request, and so is taken to have added it.
    pub(super) added: Instant,
    pub(super) received: Instant,
}

#[derive(Default)]
struct Reading {
    found: Found,
    is_recipient: bool,
}

struct Straggler {
    reading: JoinHandle<(Reading, Duration)>,
    /// Its user's watches as they were, of which any may be its own.
    watches: Arc<Found>,
    since: Instant,
}

impl Processes {
    pub(super) fn has_suspects(&self) -> bool {
        self.has_callers() || !self.stragglers.is_empty()
    }

    pub(super) fn has_callers(&self) -> bool {
        !self.suspects.is_empty()
    }

    pub(super) fn is_resting(&self) -> bool {
        self.rests_until.is_some_and(|until| Instant::now() < until)
    }

    pub(super) fn found(&self) -> (Arc<Found>, Option<Instant>) {
        (self.watches.clone(), self.since)
    }

    /// Reads the watches of the `suspects`' processes, the `newcomers` and the known watchers. Each newcomer comes with
    /// whether a census has seen it watch this mount.
    pub(super) async fn search(
        &mut self,
        searching: &Arc<Searching>,
        suspects: HashMap<Thread, Thread>,
        newcomers: HashMap<Thread, bool>,
        since: Since,
        is_sweep: bool,
    ) {
        self.suspects.extend(suspects.into_iter().map(|(thread, leader)| (thread, (leader, 0))));
        let watchers = std::mem::take(&mut self.watchers);
        let mut regulars = watchers.clone();
        regulars.extend(self.suspects.values().map(|(leader, _)| *leader));
        regulars.extend(self.stragglers.keys());
        let mut cost = self.age_suspects().await;

        let (mut watches, mut oldest) = (Found::new(), since.added);
        self.has_lost_watcher = false;
        for process in &regulars | &HashSet::from_iter(newcomers.keys().copied()) {
            let earlier = self.stragglers.remove(&process);
            let patience = if earlier.is_some() { Duration::ZERO } else { PROCESS_PATIENCE };
            let is_regular = regulars.contains(&process);
            let mut straggler = earlier.unwrap_or_else(|| Straggler {
                reading: tokio::spawn(read(searching.clone(), process, is_sweep)),
                watches: self.watches.clone(),
                since: if is_regular { since.added } else { since.received },
            });
            let outcome = match self.stragglers.len() < STRAGGLERS_MAX {
                true => timeout(patience, &mut straggler.reading).await,
                false => Ok((&mut straggler.reading).await),
            };
            let Ok(outcome) = outcome else {
                watches.extend(straggler.watches.iter());
                self.stragglers.insert(process, straggler);
                continue;
            };
            let (Reading { found, is_recipient }, took) = outcome.unwrap_or_default();
            self.toll.has_met_recipient |=
                is_recipient || found.is_empty() && newcomers.get(&process) == Some(&true);
            self.toll.cost += if is_sweep && !is_regular { took } else { Duration::ZERO };
            // A newcomer is read only once, and most have nothing to do with this mount.
            cost += if is_regular { took } else { took / REST_FACTOR };
            if !found.is_empty() {
                self.watchers.insert(process);
                oldest = oldest.min(straggler.since);
                watches.extend(found);
            } else if watchers.contains(&process) {
                // It may have left an heir since the processes were listed, which takes another look.
                self.suspects.entry(process).or_insert((process, SEARCHES_MAX));
                self.has_lost_watcher = true;
            }
        }
        if watches != *self.watches {
            self.watches = Arc::new(watches);
        }
        (self.since, self.rests_until) = (Some(oldest), Some(Instant::now() + rest_after(cost)));
    }

    /// Drops the suspects whose watches, if any, the coming search is sure to find.
    async fn age_suspects(&mut self) -> Duration {
        let mut suspects = std::mem::take(&mut self.suspects);
        let cost;
        (self.suspects, cost) = timed(move || {
            suspects.retain(|thread, (_, searches)| {
                *searches += 1;
                *searches < SEARCHES_MIN
                    || *searches < SEARCHES_MAX && thread.time_if_runnable().is_some()
            });
            suspects
        })
        .await;
        cost
    }
}

pub(crate) fn rest_after(cost: Duration) -> Duration {
    (cost * REST_FACTOR).min(REST_MAX)
}

/// Runs `work` where it may block, and also returns the processor time that it took.
pub(crate) async fn timed<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> (T, Duration) {
    let timed = move || {
        let before = processor_time();
        (work(), processor_time().saturating_sub(before))
    };
    blocking::Thread::wait_for_one().await.run(timed).await
}

/// How much the calling thread has had.
pub(super) fn processor_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

async fn read(
    searching: Arc<Searching>,
    process: Thread,
    may_be_recipient: bool,
) -> (Reading, Duration) {
    let (_permit, searching) = (searching.threads.acquire().await, searching.clone());
    timed(move || {
        // This comes first, so that a descriptor which is received meanwhile is seen in one place or the other.
        let is_recipient = may_be_recipient && process.is_being_sent_descriptors();
        let found = Found::from_iter(watches_of(process, &searching.device).map(|(it, _)| it));
        if !found.is_empty() {
            searching.watchers.lock().insert(process);
        }
        Reading { found, is_recipient }
    })
    .await
}

/// How a line of `fdinfo` names the mount whose device is `major:minor`.
pub(crate) fn device_field(device: &str) -> String {
    format!(" sdev:{:x} ", device_number(device))
}

/// The kernel's own number for the device `major:minor`.
pub(crate) fn device_number(device: &str) -> u32 {
    let numbers = device.split(':').filter_map(|number| number.parse::<u32>().ok());
    numbers.fold(0, |major, minor| major << 20 | minor)
}

/// The [`device_number`] in a line of `fdinfo`.
pub(super) fn device_of(line: &str) -> Option<u32> {
    u32::from_str_radix(line.split(' ').find_map(|field| field.strip_prefix("sdev:"))?, 16).ok()
}

/// The watches that `process` has on the mount with this [`device_field`], each with its mask. It may block.
pub(crate) fn watches_of(
    process: Thread,
    device: &str,
) -> impl Iterator<Item = ((Ino, NodeId), u32)> {
    let lines = process.inotify_tables().flatten();
    lines.filter(move |line| line.contains(device)).filter_map(|line| parse(&line))
}

/// A line gives the inode's number, and a file handle that begins with the halves of its node id.
fn parse(line: &str) -> Option<((Ino, NodeId), u32)> {
    let field = |name| line.split(' ').find_map(|field| field.strip_prefix(name));
    let ino = Ino(u64::from_str_radix(field("ino:")?, 16).ok()?);
    let half = |at: usize| {
        let bytes = u32::from_str_radix(field("f_handle:")?.get(at..at + 8)?, 16).ok()?;
        Some(u64::from(u32::from_ne_bytes(bytes.to_be_bytes())))
    };
    let node = half(0).zip(half(8)).map_or(ino.into(), |(high, low)| NodeId(high << 32 | low));
    let mask = field("mask:").and_then(|mask| u32::from_str_radix(mask, 16).ok());
    Some(((ino, node), mask.unwrap_or(u32::MAX)))
}
