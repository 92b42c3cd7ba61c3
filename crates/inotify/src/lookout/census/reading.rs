//! Reading a census's processes in turn, without letting any user hold it up for long.
//!
//! Those that are passed over are left to each daemon's own search, which keeps users apart.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tarn_linux::threads::{Process, Thread};
use tokio::time::timeout;

use super::{CLAIM_LIFE, Sighting, Stamp};
use crate::lookout::search::{
    PROCESS_PATIENCE, STRAGGLERS_MAX, THREADS_MAX, device_of, processor_time, timed,
};

/// A usual process takes a tenth of this to read.
const PROCESS_ALLOWANCE: Duration = Duration::from_millis(2);
/// What one user's processes may take beyond their allowances.
const USER_ALLOWANCE: Duration = Duration::from_millis(500);

/// The processes on which a thread of ours is still blocked, each with its user.
pub(super) type Stuck = Arc<Mutex<HashMap<Thread, u32>>>;

#[derive(Default)]
pub(super) struct Findings {
    pub(super) sightings: Vec<Sighting>,
    pub(super) has_met_recipient: bool,
    pub(super) cost: Duration,
}

#[derive(Default)]
struct Work {
    queue: VecDeque<Thread>,
    /// The one that is being read, and since when.
    current: Option<(Process, Instant)>,
    /// What each user has taken of [`USER_ALLOWANCE`].
    excess: HashMap<u32, Duration>,
    findings: Findings,
}

/// Reads `processes` for the census that began `at`, and calls `renew` meanwhile, well within each [`CLAIM_LIFE`].
pub(super) async fn read(
    processes: VecDeque<Thread>,
    at: Stamp,
    is_sweep: bool,
    stuck: &Stuck,
    renew: impl Fn(),
) -> Findings {
    let work = Arc::new(Mutex::new(Work { queue: processes, ..Work::default() }));
    while !work.lock().queue.is_empty() {
        let (shared, threads_stuck) = (work.clone(), stuck.clone());
        let mut reading = pin!(timed(move || work_off(&shared, at, is_sweep, &threads_stuck)));
        while timeout(CLAIM_LIFE / 4, &mut reading).await.is_err() {
            renew();
            let mut work = work.lock();
            if let Some((process, _)) = work.current.take_if(|it| it.1.elapsed() > PROCESS_PATIENCE)
            {
                stuck.lock().insert(process.leader, process.user);
                work.note(process, at, None);
                break;
            }
        }
    }
    std::mem::take(&mut work.lock().findings)
}

/// Returns when the queue is empty, or when this thread has been given up.
fn work_off(work: &Mutex<Work>, at: Stamp, is_sweep: bool, stuck: &Stuck) {
    let next = || work.lock().queue.pop_front();
    let mut used = processor_time();
    for process in std::iter::from_fn(next).filter_map(Thread::process) {
        let Process { leader, user } = process;
        {
            let (mut work, stuck) = (work.lock(), stuck.lock());
            let is_blocked = stuck.contains_key(&leader)
                || stuck.len() >= THREADS_MAX
                || stuck.values().filter(|it| **it == user).count() >= STRAGGLERS_MAX;
            if is_blocked || work.excess.get(&user).is_some_and(|it| *it > USER_ALLOWANCE) {
                work.note(process, at, None);
                continue;
            }
            work.current = Some((process, Instant::now()));
        }
        // This comes first, so that a descriptor which is received meanwhile is seen in one place or the other.
        let is_recipient = is_sweep && leader.is_being_sent_descriptors();
        let lines = leader.inotify_tables().flatten();
        let devices: BTreeSet<_> = lines.fold(BTreeSet::new(), |mut all, line| {
            all.extend(device_of(&line));
            all
        });
        let before = std::mem::replace(&mut used, processor_time());
        let (cost, mut work) = (used.saturating_sub(before), work.lock());
        if work.current.take_if(|(current, _)| current.leader == leader).is_none() {
            stuck.lock().remove(&leader);
            return;
        }
        *work.excess.entry(user).or_default() += cost.saturating_sub(PROCESS_ALLOWANCE);
        work.findings.cost += cost;
        work.findings.has_met_recipient |= is_recipient;
        if !devices.is_empty() {
            work.note(process, at, Some(Vec::from_iter(devices)));
        }
    }
}

impl Work {
    fn note(&mut self, Process { leader, user }: Process, at: Stamp, devices: Option<Vec<u32>>) {
        self.findings.sightings.push(Sighting { leader: leader.0, user, at, devices });
    }
}
