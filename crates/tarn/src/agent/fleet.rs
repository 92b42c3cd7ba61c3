//! Watching the agent's mounts. Each has a thread, so that a daemon which is paused hides no other's lapse.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tarn_api::{Change, Event, Mounted, State};
use tarn_fuse::MountEntry;
use tokio::sync::mpsc::{Receiver, Sender, channel};

use super::policy::Caller;
use super::records::{Claim, Record, Records};
use crate::control::Daemon;
use crate::failure::Failure;
use crate::metrics::Reading;
use crate::observer::{Question, Sample};
use crate::{mount_point, output};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const SILENCE_MIN: Duration = Duration::from_secs(5);
/// A caller that falls further behind is cut off, and learns the state afresh when it asks again.
const BACKLOG_MAX: usize = 1024;

pub(super) struct Fleet {
    records: Arc<Records>,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    mounts: BTreeMap<PathBuf, Watched>,
    subscribers: Vec<(Caller, Sender<Event>)>,
}

struct Watched {
    /// Its thread holds the same one, and so can tell this mount from a later one on the directory.
    record: Arc<Record>,
    sample: Option<Arc<Sample>>,
    heard_at: Instant,
    is_dead: bool,
}

impl Fleet {
    pub(super) fn new(records: Arc<Records>) -> Self {
        Self { records, known: Mutex::default() }
    }

    /// Takes over what an earlier agent has left.
    pub(super) fn find_mounts(self: &Arc<Self>) -> Result<(), Failure> {
        for record in self.records.all()? {
            if record.mount()?.is_some() {
                self.adopt(record)?;
                continue;
            }
            // That agent's `tarn mount` may still be at work.
            let fleet = self.clone();
            thread::Builder::new().spawn(move || {
                if let Err(failure) = fleet.settle(&record.directory) {
                    tracing::warn!(directory = ?record.directory, "cannot look for a mount: {failure}");
                }
            })?;
        }
        Ok(())
    }

    fn settle(self: &Arc<Self>, directory: &Path) -> Result<(), Failure> {
        let claim = self.records.claim(directory)?;
        match claim.read() {
            _ if self.record_of(directory).is_some() => {}
            Some(record) if record.mount()?.is_some() => self.adopt(record)?,
            _ => claim.remove(),
        }
        Ok(())
    }

    /// Watches a mount until it has gone.
    pub(super) fn adopt(self: &Arc<Self>, record: Record) -> Result<(), Failure> {
        let (fleet, record) = (self.clone(), Arc::new(record));
        let watched = Watched {
            record: record.clone(),
            sample: None,
            heard_at: Instant::now(),
            is_dead: false,
        };
        let mut known = self.known.lock();
        known.remove(&record.directory);
        known.announce(Change::Mounted, watched.describe());
        known.mounts.insert(record.directory.clone(), watched);
        let watching = thread::Builder::new().spawn(move || fleet.watch(&record));
        watching
            .map(drop)
            .map_err(|error| Failure::from(error).during("the agent cannot watch the mount"))
    }

    /// Drops a mount that has gone, and its record.
    pub(super) fn forget(&self, directory: &Path, claim: Claim) {
        self.known.lock().remove(directory);
        claim.remove();
    }

    pub(super) fn record_of(&self, directory: &Path) -> Option<Arc<Record>> {
        Some(self.known.lock().mounts.get(directory)?.record.clone())
    }

    pub(super) fn list(&self, caller: Caller) -> Vec<Mounted> {
        self.known.lock().list(caller)
    }

    pub(super) fn readings(&self) -> Vec<Reading> {
        let read = |watched: &Watched| Reading {
            labels: vec![
                ("volume", watched.record.url.clone()),
                ("directory", watched.record.directory.display().to_string()),
            ],
            sample: watched
                .sample
                .clone()
                .filter(|_| matches!(watched.describe().state, State::Serving | State::Lapsed)),
        };
        self.known.lock().mounts.values().map(read).collect()
    }

    /// The events begin with the present state, so that a caller misses no lasting lapse by having been away.
    pub(super) fn subscribe(&self, caller: Caller) -> Receiver<Event> {
        let (mut known, mut opening) = (self.known.lock(), Vec::new());
        for mount in known.list(caller) {
            let lapsed = mount.lapse.is_some().then_some(Change::Lapsed);
            let changes = [
                Some(Change::Mounted),
                lapsed,
                (mount.state == State::Dead).then_some(Change::Died),
            ];
            opening.extend(changes.into_iter().flatten().map(|it| event(it, Some(mount.clone()))));
        }
        opening.push(event(Change::Ready, None));
        let (sender, events) = channel(opening.len() + BACKLOG_MAX);
        opening.into_iter().for_each(|event| sender.try_send(event).expect("there is room"));
        known.subscribers.retain(|(_, events)| !events.is_closed());
        known.subscribers.push((caller, sender));
        events
    }

    fn watch(&self, record: &Arc<Record>) {
        let (mut entry, mut last_pid) = (record.mount().ok().flatten(), None);
        while self.is_watched(record) {
            let daemon = entry.as_ref().and_then(|entry| Daemon::connect(entry).ok());
            let pid = daemon.as_ref().and_then(Daemon::pid);
            // The mount table is slow to read, and has no news for as long as the same process listens.
            let is_ours = (pid.is_some() && pid == last_pid) || {
                let earlier = std::mem::replace(&mut entry, self.look_for(record));
                earlier == entry
            };
            last_pid = pid.filter(|_| is_ours);
            // With no deadline, since each new connection would add to a paused daemon's backlog.
            let ask = |daemon: Daemon| daemon.follow(Question::Sample).next();
            if let Some(sample) = daemon.filter(|_| is_ours).and_then(ask) {
                self.update(record, |watched| watched.hear(sample));
            } else if entry.as_ref().is_some_and(mount_point::is_dead) {
                self.update(record, Watched::die);
            }
            thread::sleep(SAMPLE_INTERVAL);
        }
    }

    /// Finds the mount in the table, and forgets it if it has surely gone.
    fn look_for(&self, record: &Arc<Record>) -> Option<MountEntry> {
        let claim = self.records.claim(&record.directory).ok()?;
        let found = record.mount().ok()?;
        // A claim on a directory that has been forgotten meanwhile has made an empty record.
        if found.is_none() && (self.is_watched(record) || claim.read().is_none()) {
            self.forget(&record.directory, claim);
        }
        found
    }

    fn is_watched(&self, record: &Arc<Record>) -> bool {
        self.record_of(&record.directory).is_some_and(|current| Arc::ptr_eq(&current, record))
    }

    fn update(&self, record: &Arc<Record>, change: impl FnOnce(&mut Watched) -> Vec<Change>) {
        let mut known = self.known.lock();
        let watched = known.mounts.get_mut(&record.directory);
        let Some(watched) = watched.filter(|it| Arc::ptr_eq(&it.record, record)) else { return };
        let (changes, mount) = (change(watched), watched.describe());
        changes.into_iter().for_each(|change| known.announce(change, mount.clone()));
    }
}

impl Known {
    fn list(&self, caller: Caller) -> Vec<Mounted> {
        self.mounts
            .values()
            .filter(|it| caller.may_use(Some(it.record.user)))
            .map(Watched::describe)
            .collect()
    }

    fn remove(&mut self, directory: &Path) {
        if let Some(watched) = self.mounts.remove(directory) {
            self.announce(Change::Unmounted, watched.describe());
        }
    }

    fn announce(&mut self, change: Change, mount: Mounted) {
        let Mounted { url, directory, user, lapse, .. } = &mount;
        tracing::info!(volume = %url, ?directory, user, lapse, "{change:?}");
        let (user, event) = (*user, event(change, Some(mount)));
        self.subscribers.retain(|(caller, events)| {
            !caller.may_use(Some(user)) || events.try_send(event.clone()).is_ok()
        });
    }
}

impl Watched {
    fn describe(&self) -> Mounted {
        let Record { url, directory, user, .. } = Record::clone(&self.record);
        let lapse = self.sample.as_ref().and_then(|sample| sample.vitals.lapse.clone());
        let state = match lapse {
            _ if self.is_dead => State::Dead,
            _ if self.heard_at.elapsed() > SILENCE_MIN => State::Silent,
            Some(_) => State::Lapsed,
            None => State::Serving,
        };
        Mounted { url, directory, user, state, lapse }
    }

    /// Lapses and rejoins alternate, so their count shows even those that came and went between two samples.
    fn hear(&mut self, sample: Sample) -> Vec<Change> {
        let count = |it: &Sample| 2 * it.vitals.revivals + u64::from(it.vitals.lapse.is_some());
        let (before, now) = (self.sample.as_deref().map_or(0, count), count(&sample));
        (self.sample, self.heard_at, self.is_dead) =
            (Some(Arc::new(sample)), Instant::now(), false);
        // A daemon's successor counts from the start.
        let first = if now < before { before % 2 } else { before };
        (first..now).map(|at| if at % 2 == 0 { Change::Lapsed } else { Change::Rejoined }).collect()
    }

    fn die(&mut self) -> Vec<Change> {
        let was_dead = std::mem::replace(&mut self.is_dead, true);
        Vec::from_iter((!was_dead).then_some(Change::Died))
    }
}

fn event(event: Change, mount: Option<Mounted>) -> Event {
    Event { time: output::time(SystemTime::now()).unwrap_or_default(), event, mount }
}
