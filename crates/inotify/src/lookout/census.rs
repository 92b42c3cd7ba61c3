//! Reading the processes that have made no request, once for all the daemons of a machine.
//!
//! A *census* lists the processes, and reads each one that is new or, in a *sweep*, every one. Whichever daemon needs it first
//! takes it, and leaves the [`Record`] in a file for the others. A record only says which processes to search.
//! So two daemons that take one at once, or one that stops half-way, cost only time. See `journal/one-census.md`.

mod reading;

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use minicbor::{Decode, Encode};
use rustix::time::{ClockId, clock_gettime};
use tarn_linux::threads::{Process, Thread, field};
use tokio::time::Instant;

use self::reading::{Findings, Stuck};
use super::search::{REST_FACTOR, timed};

const LISTING_INTERVAL_MIN: Duration = Duration::from_millis(100);
const LISTING_INTERVAL_MAX: Duration = Duration::from_millis(500);
const SWEEP_INTERVAL_MIN: Duration = Duration::from_secs(2);
/// Sweeps take a twentieth of one core, for the whole machine.
const SWEEP_REST_FACTOR: u32 = 20;
/// A daemon that has not renewed its claim for this long has stalled or died.
const CLAIM_LIFE: Duration = Duration::from_secs(1);

/// One daemon's way to its machine's records.
#[derive(Default)]
pub(super) struct Census {
    path: PathBuf,
    device: u32,
    /// The last record, if it could not be stored.
    unshared: Record,
    stuck: Stuck,
}

/// What a daemon needs to know.
#[derive(Clone, Copy)]
pub(super) struct Need {
    /// The processes that had started by then.
    pub(super) listing_since: Instant,
    pub(super) sweep_since: Option<Instant>,
    /// Whether that sweep is to begin even if the last is recent.
    pub(super) is_urgent: bool,
}

/// What is known so far, which may be less than was needed.
pub(super) struct Report {
    pub(super) listed_at: Instant,
    pub(super) swept_at: Instant,
    /// Whether that sweep met descriptors on their way to a process.
    pub(super) has_met_recipient: bool,
    /// Those that may watch this mount.
    pub(super) processes: Vec<Lead>,
}

/// A process that is to be searched.
pub(super) struct Lead {
    pub(super) process: Process,
    /// When the census that named it began.
    pub(super) at: Instant,
    /// Whether it was seen to watch this mount. Otherwise it was not read.
    pub(super) is_watcher: bool,
}

/// Nanoseconds on the monotonic clock.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
struct Stamp(#[n(0)] u64);

#[derive(Default, Encode, Decode)]
#[rustfmt::skip]
struct Record {
    /// When the last census began, and the last that was a sweep.
    #[n(0)] listed_at: Stamp,
    #[n(1)] swept_at: Stamp,
    #[n(2)] next_listing_at: Stamp,
    #[n(3)] next_sweep_at: Stamp,
    #[n(4)] has_met_recipient: bool,
    #[n(5)] sightings: Vec<Sighting>,
    /// As in [`Thread::births`], in order.
    #[n(6)] processes: Vec<(u32, u64)>,
}

/// A process that has watches, or may have.
#[derive(Encode, Decode)]
#[rustfmt::skip]
struct Sighting {
    #[n(0)] leader: u32,
    #[n(1)] user: u32,
    /// When its census began.
    #[n(2)] at: Stamp,
    /// Where its watches are. `None` if it was too slow or costly to read.
    #[n(3)] devices: Option<Vec<u32>>,
}

impl Census {
    /// Only this user may write in `folder`.
    pub(super) fn new(folder: &Path, device: u32) -> Self {
        let path = folder.join(format!("census-{:016x}", viewpoint()));
        Self { path, device, ..Self::default() }
    }

    /// Takes a census if the last does not meet the `need`, its rest is over, and nobody else is taking one.
    pub(super) async fn consult(&mut self, need: Need) -> Report {
        let (path, unshared) = (self.path.clone(), std::mem::take(&mut self.unshared));
        let prepare = move || {
            let stored = fs::read(&path).ok().and_then(|it| minicbor::decode::<Record>(&it).ok());
            let stored = stored.filter(|it| it.listed_at >= unshared.listed_at);
            let is_shared = stored.is_some();
            let record = stored.unwrap_or(unshared);
            let is_sweep = record.next_census(need).filter(|_| claim(&path));
            (record, is_shared, is_sweep)
        };
        let ((mut record, mut is_shared, is_sweep), _) = timed(prepare).await;
        if let Some(is_sweep) = is_sweep {
            (record, is_shared) = self.take(record, is_sweep).await;
        }
        let report = self.report(&record);
        if !is_shared {
            self.unshared = record;
        }
        report
    }

    /// Also returns whether the new record has been stored.
    async fn take(&self, mut record: Record, is_sweep: bool) -> (Record, bool) {
        let began = Stamp::now();
        let list = || Vec::from_iter(Thread::births().map(|(Thread(id), number)| (id, number)));
        let (mut present, listing_cost) = timed(list).await;
        present.sort_unstable();
        let is_known = |it: &(u32, u64)| !is_sweep && record.processes.binary_search(it).is_ok();
        let unknown = present.iter().filter(|it| !is_known(it)).map(|(id, _)| Thread(*id));
        let renew = || write_claim(&self.path, Stamp::now());
        let Findings { sightings, has_met_recipient, cost } =
            reading::read(unknown.collect(), began, is_sweep, &self.stuck, renew).await;
        record.sightings.retain(|sighting| {
            let index = present.binary_search_by_key(&sighting.leader, |(id, _)| *id);
            index.is_ok_and(|index| is_known(&present[index]))
        });
        record.sightings.extend(sightings);
        let rest = (listing_cost + cost) * REST_FACTOR;
        record.next_listing_at =
            began.after(rest.clamp(LISTING_INTERVAL_MIN, LISTING_INTERVAL_MAX));
        (record.listed_at, record.processes) = (began, present);
        if is_sweep {
            (record.swept_at, record.has_met_recipient) = (began, has_met_recipient);
            record.next_sweep_at = began.after((cost * SWEEP_REST_FACTOR).max(SWEEP_INTERVAL_MIN));
        }
        let path = self.path.clone();
        let publish = move || {
            let draft = path.with_extension(Thread::current().0.to_string());
            let bytes = minicbor::to_vec(&record).expect("a vector takes any bytes");
            let stored = fs::write(&draft, bytes).and_then(|()| fs::rename(&draft, &path));
            let is_shared = stored.inspect_err(|_| _ = fs::remove_file(&draft)).is_ok();
            write_claim(&path, Stamp::default());
            (record, is_shared)
        };
        timed(publish).await.0
    }

    fn report(&self, record: &Record) -> Report {
        let may_watch =
            |it: &&Sighting| it.devices.as_ref().is_none_or(|all| all.contains(&self.device));
        let lead = |it: &Sighting| Lead {
            process: Process { leader: Thread(it.leader), user: it.user },
            at: it.at.into(),
            is_watcher: it.devices.is_some(),
        };
        Report {
            listed_at: record.listed_at.into(),
            swept_at: record.swept_at.into(),
            has_met_recipient: record.has_met_recipient,
            processes: record.sightings.iter().filter(may_watch).map(lead).collect(),
        }
    }
}

impl Record {
    /// If one is due for this `need`, whether it is a sweep. The first always is.
    fn next_census(&self, need: Need) -> Option<bool> {
        let now = Stamp::now();
        let lacks_sweep = need.sweep_since.is_some_and(|since| since >= self.swept_at.into());
        let is_sweep = self.listed_at == Stamp::default()
            || lacks_sweep && (need.is_urgent || now >= self.next_sweep_at);
        let lacks_listing = need.listing_since >= self.listed_at.into();
        (is_sweep || lacks_listing && now >= self.next_listing_at).then_some(is_sweep)
    }
}

impl Stamp {
    fn now() -> Self {
        Self(0).after(Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default())
    }

    fn after(self, time: Duration) -> Self {
        Self(self.0.saturating_add(time.as_nanos() as u64))
    }
}

impl From<Stamp> for Instant {
    /// It errs on the early side.
    fn from(stamp: Stamp) -> Self {
        static ZERO: LazyLock<Instant> = LazyLock::new(|| {
            let zero = || Instant::now() - Duration::from_nanos(Stamp::now().0);
            zero().max(zero()).max(zero())
        });
        *ZERO + Duration::from_nanos(stamp.0)
    }
}

/// A digest of all that decides what this process can see in `/proc`, and how it tells the time.
fn viewpoint() -> u64 {
    let (mut digest, this) = (DefaultHasher::new(), Thread::current());
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    ["Uid:", "Gid:", "Groups:", "CapEff:", "NoNewPrivs:"]
        .map(|it| field(&status, it))
        .hash(&mut digest);
    ["pid", "user", "time"].map(|kind| this.namespace(kind)).hash(&mut digest);
    ["/proc/self/attr/current", "/proc/sys/kernel/random/boot_id"]
        .map(|it| fs::read(it).ok())
        .hash(&mut digest);
    fs::metadata("/proc").map(|it| it.dev()).ok().hash(&mut digest);
    digest.finish()
}

/// Whether this daemon is to take the next census. A lock would stay with one that has been stopped.
fn claim(path: &Path) -> bool {
    let stored = fs::read(path.with_extension("claim")).ok().and_then(|it| it.try_into().ok());
    let is_free =
        stored.is_none_or(|it| Stamp(u64::from_ne_bytes(it)).after(CLAIM_LIFE) < Stamp::now());
    if is_free {
        write_claim(path, Stamp::now());
    }
    is_free
}

fn write_claim(path: &Path, stamp: Stamp) {
    let file =
        File::options().write(true).create(true).truncate(false).open(path.with_extension("claim"));
    let _ = file.and_then(|file| file.write_all_at(&stamp.0.to_ne_bytes(), 0));
}

#[cfg(test)]
mod tests {
    use std::os::fd::OwnedFd;

    use rustix::fs::inotify;

    use super::*;

    /// Has this process watch `folder`.
    fn watch(folder: &Path) -> (OwnedFd, u32) {
        let instance = inotify::init(inotify::CreateFlags::CLOEXEC).unwrap();
        inotify::add_watch(&instance, folder, inotify::WatchFlags::CREATE).unwrap();
        let device = fs::metadata(folder).unwrap().dev();
        (instance, rustix::fs::major(device) << 20 | rustix::fs::minor(device))
    }

    fn sweep_since(since: Instant) -> Need {
        Need { listing_since: since, sweep_since: Some(since), is_urgent: true }
    }

    fn names_this_process(report: &Report) -> bool {
        report.processes.iter().any(|it| it.process.leader.0 == std::process::id())
    }

    #[tokio::test]
    async fn one_sweep_serves_every_daemon() {
        let folder = tempfile::tempdir().unwrap();
        let ((_instance, device), need) =
            (watch(folder.path()), sweep_since(Instant::now() - CLAIM_LIFE));
        let first = Census::new(folder.path(), device).consult(need).await;
        let second = Census::new(folder.path(), device).consult(need).await;
        assert!(names_this_process(&first) && names_this_process(&second));
        assert_eq!((first.listed_at, first.swept_at), (second.listed_at, second.swept_at));
        let elsewhere = Census::new(folder.path(), u32::MAX).consult(need).await;
        assert!(elsewhere.processes.iter().all(|it| !it.is_watcher));
    }

    #[tokio::test]
    async fn a_stalled_daemons_claim_and_a_damaged_record_are_passed_over() {
        let folder = tempfile::tempdir().unwrap();
        let (_instance, device) = watch(folder.path());
        let (mut census, need) = (Census::new(folder.path(), device), sweep_since(Instant::now()));
        fs::write(&census.path, "damage").unwrap();
        write_claim(&census.path, Stamp::now().after(Duration::from_secs(3600)));
        assert!(census.consult(need).await.swept_at < need.listing_since);
        write_claim(&census.path, Stamp::now());
        tokio::time::sleep(CLAIM_LIFE).await;
        assert!(names_this_process(&census.consult(need).await));
    }

    #[tokio::test]
    async fn a_daemon_that_can_store_no_record_keeps_its_own() {
        let folder = tempfile::tempdir().unwrap();
        let ((_instance, device), need) =
            (watch(folder.path()), sweep_since(Instant::now() - CLAIM_LIFE));
        let mut census = Census::new(&folder.path().join("missing"), device);
        let first = census.consult(need).await;
        assert!(names_this_process(&first));
        assert_eq!(census.consult(need).await.swept_at, first.swept_at);
    }
}
