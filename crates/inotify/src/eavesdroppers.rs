//! The watches of programs that are in no run, to which the kernel reports the calls of a run's members without asking us.
//!
//! The lookout finds a watch up to seconds late, which is too late for this. So a run begins with a survey of the processes
//! that have used the mount, and while it lasts each new watch is noted before it is added. Working directories are
//! found in the same way, since `getcwd` tells of a move as a watch would. A mark of fanotify counts as a watch.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::RwLock;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use tarn_format::Ino;
use tarn_linux::threads::Thread;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};

use crate::lookout::search::{device_field, device_number, rest_after, timed, watches_of};

/// How long a thread may take to add its watch, once we have answered it.
const SUSPICION: Duration = Duration::from_secs(3);
const SURVEY_INTERVAL_MIN: Duration = Duration::from_secs(1);
/// How long a run waits for its first survey. Until that ends, everything counts as watched.
const SURVEY_PATIENCE: Duration = Duration::from_millis(200);
/// With nothing watched, only this many working directories call for a survey, which drops those that have been left.
const PLACES_BEFORE_SURVEY: usize = 64;
/// The events of calls that change nothing.
const READING: u32 = libc::IN_ACCESS | libc::IN_OPEN | libc::IN_CLOSE_NOWRITE;
/// Those of fanotify's that inotify has no number for.
const ONLY_FANOTIFYS_READING: u64 = libc::FAN_OPEN_EXEC
    | libc::FAN_OPEN_PERM
    | libc::FAN_ACCESS_PERM
    | libc::FAN_OPEN_EXEC_PERM
    | FAN_PRE_ACCESS;
const FAN_PRE_ACCESS: u64 = 0x10_0000;
/// What a mark on a whole mount or filesystem is listed under. No inode has this number.
const EVERYTHING: Ino = Ino(0);

/// What outsiders may be watching.
#[derive(Default)]
pub struct Eavesdroppers {
    known: RwLock<Known>,
    /// It spares the members' requests the lock.
    has_any: AtomicBool,
    is_survey_awaited: Notify,
    has_suspect: Notify,
}

#[derive(Default)]
struct Known {
    /// The events that the last survey found to be watched.
    found: HashMap<Ino, u32>,
    /// Those that no survey is sure to have found, each with the time from which one will.
    suspected: HashMap<Ino, (u32, Option<Instant>)>,
    /// The working directories, each with the time from which a survey is sure to find it.
    places: HashMap<Ino, Instant>,
    /// The runs that are waiting for a survey.
    beginning: Vec<oneshot::Sender<()>>,
}

impl Eavesdroppers {
    /// Whether anything may be watched.
    pub fn has_any(&self) -> bool {
        self.has_any.load(Ordering::SeqCst)
    }

    /// Whether a watch on `ino` may report a call, which `only_reads` or not.
    pub fn may_hear(&self, ino: Ino, only_reads: bool) -> bool {
        let Known { found, suspected, beginning, .. } = &*self.known.read();
        let on = |ino| found.get(&ino).into_iter().chain(suspected.get(&ino).map(|it| &it.0));
        let mut masks = on(ino).chain(on(EVERYTHING));
        !beginning.is_empty() || masks.any(|mask| !only_reads || mask & READING != 0)
    }

    /// Up to `limit` of the directories in which outsiders may be working.
    pub fn working_directories(&self, limit: usize) -> Vec<Ino> {
        self.known.read().places.keys().copied().take(limit).collect()
    }

    /// Call this once a run has begun or been inherited, and before any member is answered.
    pub async fn note_run(&self) {
        let (sender, surveyed) = oneshot::channel();
        self.change(|known| known.beginning.push(sender));
        self.is_survey_awaited.notify_one();
        let _ = timeout(SURVEY_PATIENCE, surveyed).await;
    }

    /// Call this while there is a run, before an outsider's `thread` is told the attributes of `ino`.
    pub async fn note_stat(&self, thread: Thread, mut ino: Ino) {
        let soon = Some(Instant::now() + SUSPICION);
        let (mask, until) =
            match thread.waiting_call().await.filter(|it| !it.is_made || !it.may_be_narrow) {
                Some(call) if call.number == libc::SYS_inotify_add_watch => {
                    (call.arguments[2] as u32, soon)
                }
                Some(call) if call.number == libc::SYS_fanotify_mark => {
                    let whole = libc::FAN_MARK_MOUNT | libc::FAN_MARK_FILESYSTEM;
                    if call.arguments[1] as u32 & whole != 0 {
                        ino = EVERYTHING;
                    }
                    (as_inotifys(call.arguments[2] as u32), soon)
                }
                Some(call) if matches!(call.number, libc::SYS_chdir | libc::SYS_fchdir) => {
                    self.change(|known| known.places.extend(soon.map(|soon| (ino, soon))));
                    return self.has_suspect.notify_one();
                }
                Some(_) => return,
                None => (0, soon.filter(|_| thread.shows_descriptors())),
            };
        self.change(|known| {
            let suspicion = known.suspected.entry(ino).or_insert((mask, until));
            *suspicion = (suspicion.0 | mask, suspicion.1.and(until));
        });
        self.has_suspect.notify_one();
    }

    /// Surveys the processes that `outsiders` lists, for as long as there may be a watch. That gives `None` if there
    /// is no run. `device` is the mount's `major:minor`. The future never ends.
    pub(crate) async fn keep_surveying(
        &self,
        device: &str,
        outsiders: Arc<dyn Fn() -> Option<Vec<Thread>> + Send + Sync>,
    ) {
        let mut rest = SURVEY_INTERVAL_MIN;
        loop {
            let routine = async {
                while !self.has_any() && self.known.read().places.len() < PLACES_BEFORE_SURVEY {
                    self.has_suspect.notified().await;
                }
                tokio::time::sleep(rest).await;
            };
            tokio::select! { () = self.is_survey_awaited.notified() => {}, () = routine => {} }
            let (began, runs) = (Instant::now(), self.known.read().beginning.len());
            let (outsiders, device) = (outsiders.clone(), device.to_owned());
            let (found, cost) = timed(move || Some(survey(outsiders()?, &device))).await;
            rest = rest_after(cost).max(SURVEY_INTERVAL_MIN);
            self.change(|known| {
                known.beginning.drain(..runs);
                let has_run = found.is_some() || !known.beginning.is_empty();
                known
                    .suspected
                    .retain(|_, (_, until)| has_run && until.is_none_or(|it| it > began));
                let (watches, places) = found.unwrap_or_default();
                known.found = watches;
                known.places.retain(|_, until| *until > began);
                places.into_iter().for_each(|ino| _ = known.places.entry(ino).or_insert(began));
            });
        }
    }

    fn change(&self, change: impl FnOnce(&mut Known)) {
        let known = &mut *self.known.write();
        change(known);
        let count = known.found.len() + known.suspected.len() + known.beginning.len();
        self.has_any.store(count > 0, Ordering::SeqCst);
    }
}

/// The watches and the working directories that `processes` have on the mount whose device is `major:minor`.
fn survey(processes: Vec<Thread>, device: &str) -> (HashMap<Ino, u32>, Vec<Ino>) {
    let (mut found, field) = (HashMap::new(), device_field(device));
    for ((ino, _), mask) in processes.iter().flat_map(|it| watches_of(*it, &field)) {
        *found.entry(ino).or_default() |= mask;
    }
    let others = processes.iter().filter(|it| it.0 != std::process::id());
    for (ino, mask) in others.flat_map(|it| it.fanotify_marks((device, device_number(device)))) {
        *found.entry(ino.map_or(EVERYTHING, Ino)).or_default() |= as_inotifys(mask);
    }
    let place_of = |Thread(id)| {
        let link = format!("/proc/{id}/cwd");
        let stat = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
        let is_ours = format!("{}:{}", stat.stx_dev_major, stat.stx_dev_minor) == device;
        is_ours.then_some(Ino(stat.stx_ino))
    };
    (found, processes.into_iter().filter_map(place_of).collect())
}

/// The events of inotify that stand for this `mask` of fanotify's. The two number those that they share alike.
fn as_inotifys(mask: u32) -> u32 {
    if u64::from(mask) & ONLY_FANOTIFYS_READING == 0 { mask } else { mask | READING }
}
