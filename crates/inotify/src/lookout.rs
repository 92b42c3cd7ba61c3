//! Finds the inotify watches on this mount.
//!
//! The kernel does not tell a filesystem about watches. But adding a watch checks a permission,
//! which sends us a GETATTR, and `/proc` lists every watch of a process. So soon after a thread has
//! sent a GETATTR, we look at its process's entry in `/proc`. A process that has made no request can have a
//! watch too. A new one may have inherited it, and a descriptor can be sent to any at all. The machine's `census` names
//! those: the new ones at once, and the others in a *sweep* (`sweeps`). A watcher that ends may have passed its watches
//! on, so they count until the next sweep.
//!
//! A user can make their own entries cost any amount to read. So each user's are searched apart
//! (`search`), and a look does not wait for a search that is slow.

mod census;
pub(crate) mod search;
mod sweeps;

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tarn_format::Ino;
use tarn_linux::dentry::NodeId;
use tarn_linux::sharded::{Sharded, sharded};
use tarn_linux::threads::{Process, Thread};
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use self::census::{Census, Lead, Need, Report};
use self::search::{
    Processes, Searching, Since, THREADS_MAX, device_field, device_number, rest_after, timed,
};
use self::sweeps::Sweeps;

const LOOK_INTERVAL_MIN: Duration = Duration::from_millis(100);
/// The same on a mount that has no watch. Most never will, and only the first one's first events wait.
const UNWATCHED_LOOK_INTERVAL_MIN: Duration = Duration::from_millis(500);
const LOOK_INTERVAL_MAX: Duration = Duration::from_secs(1);
/// How long a look waits for the searches that it has started.
const SEARCH_PATIENCE: Duration = Duration::from_millis(50);

/// The threads that have asked for attributes since the last look.
pub(crate) struct Callers {
    /// Each has the time at which it first did.
    threads: Sharded<Thread, (Option<Process>, Instant)>,
    has_some: Notify,
    /// The living processes that ever have, or that have been found with a watch.
    acquaintances: Arc<Mutex<HashSet<Thread>>>,
}

/// The nodes that are watched, for each inode that has any.
#[derive(Default)]
pub(crate) struct Watches(HashMap<Ino, Vec<NodeId>>);

pub(crate) struct Lookout {
    callers: Arc<Callers>,
    searching: Arc<Searching>,
    census: Consultation,
    /// When the last census that this mount has heard of began.
    listed_at: Option<Instant>,
    /// Processes that had started by then may have inherited a watch, and no census has listed them yet.
    unlisted_until: Option<Instant>,
    users: HashMap<u32, User>,
    watches: Arc<Watches>,
    /// The watches whose holders have ended, each with the time at which that was seen.
    adrift: HashMap<(Ino, NodeId), Instant>,
    sweeps: Sweeps,
    /// When the last look began, or a later time before which nobody can have added a watch.
    looked_at: Instant,
    rests_until: Instant,
}

struct User {
    /// The threads that have come under suspicion since the last search began, each with its leader.
    suspects: HashMap<Thread, Thread>,
    /// The processes that a census has named since then, each with [`Lead::is_watcher`].
    newcomers: HashMap<Thread, bool>,
    /// Whether a sweep has begun since then.
    is_swept: bool,
    /// Every watch of theirs that was added before this moment is in `watches`.
    known_until: Instant,
    watches: Arc<search::Found>,
    state: State,
}

enum Consultation {
    Idle(Box<Census>),
    UnderWay(JoinHandle<(Box<Census>, Report)>),
}

enum State {
    Resting(Box<Processes>),
    Searching { began: Instant, search: JoinHandle<Box<Processes>> },
}

/// The watches that a look has found, and the last one had not.
pub(crate) struct Discovery {
    pub(crate) watches: Watches,
    /// None of them was added before this.
    pub(crate) since: Instant,
}

impl Callers {
    pub(crate) fn new() -> Self {
        Self { threads: sharded(), has_some: Notify::new(), acquaintances: Arc::default() }
    }

    fn is_empty(&self) -> bool {
        self.threads.is_empty()
    }

    /// The thread must still be waiting for its answer, since it may end as soon as it has that.
    pub(crate) fn note(&self, thread: Thread) {
        if !thread.is_unseen() && !self.threads.contains_key(&thread) {
            let process = thread.process();
            self.acquaintances.lock().extend(process.map(|process| process.leader));
            self.threads.insert(thread, (process, Instant::now()));
            self.has_some.notify_one();
        }
    }

    /// For an heir, which does not know who has used the mount.
    pub(crate) fn meet_everybody(&self) {
        self.acquaintances.lock().extend(Thread::leaders());
    }

    pub(super) fn acquaintances(&self) -> Vec<Thread> {
        self.acquaintances.lock().iter().copied().collect()
    }
}

impl Watches {
    pub(crate) fn of(&self, ino: Ino) -> &[NodeId] {
        self.0.get(&ino).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn has(&self, ino: Ino) -> bool {
        self.0.contains_key(&ino)
    }

    pub(crate) fn inodes(&self) -> impl Iterator<Item = Ino> {
        self.0.keys().copied()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those on the inodes that are chosen, and the rest.
    pub(crate) fn partition(&self, is_chosen: impl Fn(Ino) -> bool) -> (Self, Self) {
        let (chosen, rest) = self.0.clone().into_iter().partition(|(ino, _)| is_chosen(*ino));
        (Self(chosen), Self(rest))
    }

    fn add(&mut self, (ino, node): (Ino, NodeId)) {
        let nodes = self.0.entry(ino).or_default();
        if !nodes.contains(&node) {
            nodes.push(node);
        }
    }
}

impl Lookout {
    /// `device` is the mount's `major:minor`, and `folder` is where this user's daemons share their census.
    pub(crate) fn new(callers: Arc<Callers>, device: &str, folder: &Path) -> Self {
        let census = Consultation::Idle(Box::new(Census::new(folder, device_number(device))));
        let (device, watchers) = (device_field(device), callers.acquaintances.clone());
        let searching =
            Arc::new(Searching { device, watchers, threads: Semaphore::new(THREADS_MAX) });
        let (users, watches, adrift, listed_at, unlisted_until) = Default::default();
        let [looked_at, rests_until] = [Instant::now(); 2];
        let sweeps = Sweeps::new(looked_at);
        Self {
            callers,
            searching,
            census,
            listed_at,
            unlisted_until,
            users,
            watches,
            adrift,
            sweeps,
            looked_at,
            rests_until,
        }
    }

    /// Has the first look find the watches that were added under another daemon.
    pub(crate) fn inherit(&mut self) {
        self.sweeps.inherit(self.looked_at);
    }

    /// Whether there could be a watch that the last look did not find.
    pub(crate) fn has_suspects(&self) -> bool {
        self.sweeps.is_owed()
            || self.has_leads()
            || self.unlisted_until.is_some()
            || matches!(self.census, Consultation::UnderWay(_))
    }

    /// The same, without the watches that only a census could find.
    fn has_leads(&self) -> bool {
        !self.callers.is_empty()
            || !self.adrift.is_empty()
            || self.users.values().any(User::is_suspect)
    }

    pub(crate) async fn await_suspects(&self) {
        while !self.has_suspects() {
            self.callers.has_some.notified().await;
        }
    }

    /// The earliest time for the next look.
    pub(crate) fn rests_until(&self) -> Instant {
        self.rests_until
    }

    pub(crate) fn looked_at(&self) -> Instant {
        self.looked_at
    }

    pub(crate) fn watches(&self) -> Arc<Watches> {
        self.watches.clone()
    }

    /// Call this before another mount's change is kept for the watches that are yet to be found.
    pub(crate) fn note_change(&mut self) {
        self.sweeps.note_change(self.has_leads());
    }

    /// No watch that is yet to be found can have missed a change from before this moment.
    pub(crate) fn told_until(&self) -> Instant {
        self.sweeps.owed_since().into_iter().fold(self.known_until(), Instant::min)
    }

    /// Every watch that was added before this moment has been found, if its own process still has it.
    pub(crate) fn known_until(&self) -> Instant {
        self.users.values().map(|user| user.known_until).fold(self.looked_at, Instant::min)
    }

    /// Searches the processes of each user that is not resting, and brings the watches up to date.
    pub(crate) async fn look(&mut self) -> Discovery {
        let began = Instant::now();
        if !self.callers.is_empty() || self.users.values().any(User::has_callers) {
            self.sweeps.note_callers(began);
            self.unlisted_until = Some(began);
        }
        let cost = self.gather_suspects().await;
        // This comes second, so that a caller's heir is listed if the caller is found to have ended.
        let is_sweep = self.consult_census(began).await;
        for user in self.users.values_mut() {
            user.is_swept |= is_sweep;
            user.start_search(&self.searching, began, self.sweeps.owed_since());
        }
        let (deadline, mut since) = (Instant::now() + SEARCH_PATIENCE, None);
        for user in self.users.values_mut() {
            let before = user.watches.clone();
            since = since.into_iter().chain(user.finish_search(deadline).await).min();
            let State::Resting(processes) = &mut user.state else { continue };
            self.sweeps.add_to_toll(std::mem::take(&mut processes.toll));
            let mut lost = before.difference(&user.watches).peekable();
            // A process that keeps other watches may have passed this one on.
            if lost.peek().is_some() {
                self.sweeps.note_callers(Instant::now());
                self.unlisted_until = Some(Instant::now());
            }
            if processes.has_lost_watcher {
                self.adrift.extend(lost.map(|watch| (*watch, Instant::now())));
            }
        }
        self.users.retain(|_, user| user.is_suspect() || !user.watches.is_empty());

        self.looked_at = began;
        let (swept_at, adrift) =
            (self.sweeps.end_if_searched(self.known_until()), self.adrift.len());
        self.adrift.retain(|_, lost_at| Some(*lost_at) >= swept_at);

        let mut added = Watches::default();
        if since.is_some() || self.adrift.len() < adrift {
            let mut all = Watches::default();
            let found = self.users.values().flat_map(|user| user.watches.iter());
            for &(ino, node) in found.chain(self.adrift.keys()) {
                all.add((ino, node));
                if !self.watches.of(ino).contains(&node) {
                    added.add((ino, node));
                }
            }
            self.watches = Arc::new(all);
        }
        let is_unwatched = self.watches.is_empty() && !self.users.values().any(User::is_searching);
        let rest_min = if is_unwatched { UNWATCHED_LOOK_INTERVAL_MIN } else { LOOK_INTERVAL_MIN };
        self.rests_until = Instant::now() + rest_after(cost).clamp(rest_min, LOOK_INTERVAL_MAX);
        Discovery { watches: added, since: since.unwrap_or(began) }
    }

    /// Hands the callers to their users. Returns the processor time that it took.
    async fn gather_suspects(&mut self) -> Duration {
        let (mut callers, mut quiet_until) = (Vec::new(), Instant::now());
        self.callers.threads.retain(|thread, (process, called_at)| {
            callers.extend(process.map(|process| (*thread, process)));
            quiet_until = quiet_until.min(*called_at);
            false
        });
        // The last look may be from before a sleep or a pause of the feed, in which no new watch has missed anything.
        if self.users.is_empty() && self.adrift.is_empty() && !callers.is_empty() {
            let owed_since = self.sweeps.owed_since().unwrap_or(quiet_until);
            self.looked_at = self.looked_at.max(quiet_until.min(owed_since));
        }
        if callers.is_empty() {
            return Duration::ZERO;
        }
        let all = self.callers.clone();
        let ((), cost) = timed(move || {
            for ended in all.acquaintances().into_iter().filter(|process| process.is_gone()) {
                all.acquaintances.lock().remove(&ended);
            }
        })
        .await;
        for (thread, Process { leader, user }) in callers {
            self.user(user).suspects.insert(thread, leader);
        }
        cost
    }

    /// Hands the processes that the census names to their users. Returns whether they are those of a sweep.
    async fn consult_census(&mut self, began: Instant) -> bool {
        let sweep_since = self.sweeps.needed_since(began, self.adrift.values().copied().min());
        let listing_since = if self.users.is_empty() { self.unlisted_until } else { Some(began) };
        let need = listing_since.or(sweep_since).map(|listing_since| Need {
            listing_since,
            sweep_since,
            is_urgent: self.sweeps.is_urgent(),
        });
        let Some(report) = self.census.ask(need).await else { return false };
        self.unlisted_until.take_if(|until| *until < report.listed_at);
        let is_sweep = sweep_since.is_some_and(|since| since < report.swept_at);
        if is_sweep {
            self.sweeps.begin(began, report.swept_at, report.has_met_recipient);
        }
        // Those that a sweep has left unread cost this mount a search only if it needs that sweep.
        let heard_until = self.listed_at.replace(report.listed_at);
        for Lead { process, at, is_watcher } in report.processes {
            if is_sweep || Some(at) > heard_until && (is_watcher || at > report.swept_at) {
                self.user(process.user).newcomers.insert(process.leader, is_watcher);
            }
        }
        is_sweep
    }

    fn user(&mut self, user: u32) -> &mut User {
        self.users.entry(user).or_insert_with(|| {
            let (suspects, newcomers, watches) = Default::default();
            let state = State::Resting(Box::default());
            User {
                suspects,
                newcomers,
                is_swept: false,
                known_until: self.looked_at,
                watches,
                state,
            }
        })
    }
}

impl Consultation {
    /// Asks about `need` unless an earlier question is still open, and waits briefly for the answer.
    async fn ask(&mut self, need: Option<Need>) -> Option<Report> {
        let mut patience = Duration::ZERO;
        if let Self::Idle(idle) = self {
            let (need, mut census) = (need?, std::mem::take(idle));
            let consult = async move {
                let report = census.consult(need).await;
                (census, report)
            };
            (*self, patience) = (Self::UnderWay(tokio::spawn(consult)), SEARCH_PATIENCE);
        }
        let Self::UnderWay(task) = self else { return None };
        let (census, report) = timeout_at(Instant::now() + patience, task).await.ok()?.ok()?;
        *self = Self::Idle(census);
        Some(report)
    }
}

impl User {
    fn is_searching(&self) -> bool {
        matches!(self.state, State::Searching { .. })
    }

    /// Whether a thread of theirs that has made a request may not have added its watch yet.
    fn has_callers(&self) -> bool {
        let State::Resting(processes) = &self.state else { return true };
        processes.has_callers() || !self.suspects.is_empty()
    }

    fn is_suspect(&self) -> bool {
        let State::Resting(processes) = &self.state else { return true };
        processes.has_suspects() || !self.suspects.is_empty() || !self.newcomers.is_empty()
    }

    fn start_search(
        &mut self,
        searching: &Arc<Searching>,
        began: Instant,
        owed_since: Option<Instant>,
    ) {
        let is_suspect = self.is_suspect();
        let State::Resting(processes) = &mut self.state else { return };
        if processes.is_resting() {
            if !is_suspect {
                self.known_until = began;
            }
            return;
        }
        let (mut processes, searching) = (std::mem::take(processes), searching.clone());
        let suspects = std::mem::take(&mut self.suspects);
        let (newcomers, known_until) = (std::mem::take(&mut self.newcomers), self.known_until);
        let is_sweep = std::mem::take(&mut self.is_swept);
        let since = Since {
            added: known_until,
            received: owed_since.unwrap_or(known_until).min(known_until),
        };
        let search = tokio::spawn(async move {
            processes.search(&searching, suspects, newcomers, since, is_sweep).await;
            processes
        });
        self.state = State::Searching { began, search };
    }

    /// If a search ends by `deadline` and has changed the watches, returns how old a new one can be.
    async fn finish_search(&mut self, deadline: Instant) -> Option<Instant> {
        let State::Searching { began, search } = &mut self.state else { return None };
        // A search that an earlier look has waited for is not waited for again.
        let deadline = deadline.min(*began + LOOK_INTERVAL_MIN);
        let processes = timeout_at(deadline, search).await.ok()?.ok()?;
        self.known_until = *began;
        let (watches, since) = processes.found();
        self.state = State::Resting(processes);
        let has_changed = !Arc::ptr_eq(&self.watches, &watches);
        self.watches = watches;
        since.filter(|_| has_changed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_alone_do_not_keep_sweeps_going() {
        let mut lookout = Lookout::new(Arc::new(Callers::new()), "0:1", Path::new("/nowhere"));
        let later = || {
            std::thread::sleep(Duration::from_millis(1));
            Instant::now()
        };
        lookout.sweeps = Sweeps::new(later());
        lookout.sweeps.note_change(true);
        assert!(lookout.sweeps.needed_since(later(), None).is_some());
        lookout.sweeps.begin(later(), later(), false);
        let during = later();
        lookout.note_change();
        lookout.sweeps.end_if_searched(during);
        assert!(!lookout.has_suspects());
    }

    #[tokio::test]
    async fn a_watch_is_no_older_than_the_first_call_since_a_quiet_time() {
        let callers = Arc::new(Callers::new());
        let mut lookout = Lookout::new(callers.clone(), "0:1", Path::new("/nowhere"));
        std::thread::sleep(Duration::from_millis(1));
        let woken_at = Instant::now();
        callers.note(Thread::current());
        let answered_at = Instant::now();
        lookout.note_change();
        lookout.gather_suspects().await;
        assert!((woken_at..=answered_at).contains(&lookout.told_until()));
    }
}
