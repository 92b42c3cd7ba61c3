//! Which programs make the requests, and how long they wait. That is counted only while somebody is looking.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tarn_linux::threads::Thread;

/// Further threads are not counted.
const THREADS_MAX: usize = 16 << 10;

/// What the processes of one name, all inside runs or all outside, have asked of a mount.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Program {
    /// As `ps` shows it.
    pub name: String,
    /// Whether they are members of a run.
    pub is_in_run: bool,
    /// Their ids, the busiest first.
    pub processes: Vec<u32>,
    /// How many requests they have made.
    pub requests: u64,
    /// How long those have taken, summed over their threads.
    pub waited: Duration,
    /// How much of that was in closes.
    pub waited_in_closes: Duration,
}

#[derive(Default)]
pub(crate) struct Callers {
    surveys: Mutex<Vec<Weak<Survey>>>,
    /// How many those are, which spares every request the lock.
    count: AtomicUsize,
}

#[derive(Default)]
struct Survey(Mutex<HashMap<(Thread, bool), Tally>>);

struct Tally {
    process: u32,
    name: String,
    requests: u64,
    /// In closes, and in the rest.
    waited: [Duration; 2],
    /// When each unanswered request began, likewise.
    unanswered: [Vec<Instant>; 2],
}

/// One request, which is counted as waiting until this is dropped.
pub(crate) struct Visit {
    surveys: Vec<Arc<Survey>>,
    caller: (Thread, bool),
    kind: usize,
    began: Instant,
}

impl Callers {
    /// Counts the requests that begin in the next `period`.
    pub(crate) async fn survey(&self, period: Duration) -> Vec<Program> {
        let survey = Arc::<Survey>::default();
        {
            let mut surveys = self.surveys.lock();
            surveys.push(Arc::downgrade(&survey));
            self.count.store(surveys.len(), Relaxed);
        }
        tokio::time::sleep(period).await;
        self.surveys.lock().retain(|it| it.as_ptr() != Arc::as_ptr(&survey));
        survey.programs()
    }

    pub(crate) fn note(
        &self,
        thread: Thread,
        is_in_run: bool,
        is_close: bool,
    ) -> Option<Box<Visit>> {
        if self.count.load(Relaxed) == 0 || thread.is_unseen() {
            return None;
        }
        let surveys = {
            let mut surveys = self.surveys.lock();
            surveys.retain(|it| it.strong_count() > 0);
            self.count.store(surveys.len(), Relaxed);
            surveys.iter().filter_map(Weak::upgrade).collect()
        };
        let visit = Visit {
            surveys,
            caller: (thread, is_in_run),
            kind: usize::from(!is_close),
            began: Instant::now(),
        };
        for survey in &visit.surveys {
            let mut tallies = survey.0.lock();
            if tallies.len() < THREADS_MAX || tallies.contains_key(&visit.caller) {
                let tally = tallies.entry(visit.caller).or_insert_with(|| Tally::of(thread));
                tally.requests += 1;
                tally.unanswered[visit.kind].push(visit.began);
                // A new process closes files under its parent's name, and then runs a program.
                if tally.requests > 1 && tally.requests.is_power_of_two() {
                    tally.name = name_of(Thread(tally.process));
                }
            }
        }
        Some(Box::new(visit))
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        for survey in &self.surveys {
            if let Some(tally) = survey.0.lock().get_mut(&self.caller) {
                let unanswered = &mut tally.unanswered[self.kind];
                unanswered
                    .iter()
                    .position(|it| *it == self.began)
                    .map(|at| unanswered.swap_remove(at));
                tally.waited[self.kind] += self.began.elapsed();
            }
        }
    }
}

impl Tally {
    fn of(thread: Thread) -> Self {
        let (process, (requests, waited, unanswered)) =
            (thread.leader().unwrap_or(thread), Default::default());
        Self { process: process.0, name: name_of(process), requests, waited, unanswered }
    }

    fn waited(&self, kind: usize) -> Duration {
        self.waited[kind] + self.unanswered[kind].iter().map(Instant::elapsed).sum()
    }
}

impl Survey {
    /// Those that have waited longest come first.
    fn programs(&self) -> Vec<Program> {
        let tallies = self.0.lock();
        let (mut busiest, mut programs) = (Vec::from_iter(&*tallies), HashMap::<_, Program>::new());
        busiest.sort_by_key(|(_, tally)| Reverse(tally.requests));
        let mut listed = HashSet::new();
        for (&(_, is_in_run), tally) in busiest {
            let new = || Program { name: tally.name.clone(), is_in_run, ..Program::default() };
            let program = programs.entry((&tally.name, is_in_run)).or_insert_with(new);
            program.processes.extend(
                listed.insert((tally.process, &tally.name, is_in_run)).then_some(tally.process),
            );
            program.requests += tally.requests;
            program.waited += tally.waited(0) + tally.waited(1);
            program.waited_in_closes += tally.waited(0);
        }
        let mut programs = Vec::from_iter(programs.into_values());
        programs.sort_by_key(|it| Reverse(it.waited));
        programs
    }
}

fn name_of(process: Thread) -> String {
    process.read("comm").map_or("?".into(), |name| name.strip_suffix('\n').unwrap_or(&name).into())
}
