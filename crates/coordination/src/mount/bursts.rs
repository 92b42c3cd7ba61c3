//! Which calls need not wait for their second copies.
//!
//! Waiting a round trip at every change would make `tar` or `rm -rf` several times slower. A thread that pauses between
//! its changes hardly notices it. So each thread has a leaky bucket, and waits unless that is full.
//!
//! A wait for the store empties it, so a thread that saves file after file waits for every name and lock. But `tar` then
//! gives each new file its bytes, times, owner and mode, and those count as a burst if the thread has made no pause of its own.
//!
//! The kernel makes threads take turns at changing one directory's names, and at renaming between directories. Their waits
//! then add up as one thread's do, so each such *queue* has a bucket too, which the waits themselves fill.

use std::collections::BTreeMap;
use std::time::Duration;

use tarn_format::{Ino, Part};
use tarn_host::Moment;

use super::call_context::CallerId;
use crate::lease::{Lease, Mode};
use crate::timing::{BURST_GAP, BURST_LEAD};

/// So many changes in a row always wait. That covers the few steps in which programs replace a file or a link.
const CHANGES_BEFORE_BURST: u32 = 4;
/// The threads that have stopped are forgotten once this many are known.
const CALLERS_MAX: usize = 256;

/// A queue spends at most one part in so many of its time waiting for the keeper.
const QUEUE_PARTS: u32 = 8;
/// A longer wait is a stall, which must not make the changes after it a burst.
const ROUND_TRIP_MAX: Duration = BURST_LEAD.checked_div(4).unwrap();
/// So the first eight changes in a queue always wait.
const QUEUE_CAPACITY: Duration = ROUND_TRIP_MAX.saturating_mul(8 * QUEUE_PARTS);

/// What a change is to.
#[derive(Clone, Copy)]
pub(super) enum Subject {
    /// It makes this inode.
    New(Ino),
    /// Only this inode's bytes or attributes.
    Contents(Ino),
    Other,
}

/// The kernel's lock under which a change of names is made.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Queue {
    Directory(Ino),
    Renames,
}

#[derive(Default)]
pub(super) struct Bursts {
    callers: BTreeMap<CallerId, Caller>,
    /// When each one's bucket will be empty, and whose turn it last was.
    queues: BTreeMap<Queue, (Moment, CallerId)>,
    /// The last wait for the keeper.
    round_trip: Duration,
    /// When any thread last made a change, or ended its wait for one.
    last_busy: Moment,
    /// How long after that the latest change came.
    pause: Duration,
}

#[derive(Default)]
struct Caller {
    bucket: Bucket,
    /// This one does not leak while the thread waits for the store.
    bucket_between_closes: Bucket,
    /// The inode that it has made since it last waited for the store.
    made: Option<Ino>,
}

#[derive(Default)]
struct Bucket {
    empty_at: Moment,
    excused_until: Moment,
}

impl Subject {
    /// That of a change under `leases`, which may have `made` an inode.
    pub(super) fn of(made: Option<Ino>, leases: &[Lease]) -> Self {
        let written = leases.iter().filter(|lease| lease.mode == Mode::Exclusive);
        let mut inodes = written.map(|lease| &lease.range.start).map(|key| match key.part() {
            Some(Part::Entry(_) | Part::Locks) => None,
            _ => Some(key.ino()),
        });
        match (made, inodes.next().flatten()) {
            (Some(made), _) => Self::New(made),
            (None, Some(ino)) if inodes.all(|other| other == Some(ino)) => Self::Contents(ino),
            _ => Self::Other,
        }
    }
}

impl Queue {
    pub(super) fn of(leases: &[Lease]) -> Option<Self> {
        let written = leases.iter().filter(|lease| lease.mode == Mode::Exclusive);
        let names = written.filter(|it| matches!(it.range.start.part(), Some(Part::Entry(_))));
        let mut directories = names.map(|lease| lease.range.start.ino());
        let first = directories.next()?;
        Some(if directories.all(|it| it == first) { Self::Directory(first) } else { Self::Renames })
    }
}

impl Bursts {
    /// Whether `queue` has waited for all the time that it may, and the mount has made no pause. If not, this counts one more wait.
    pub(super) fn is_crowded(&mut self, now: Moment, queue: Option<Queue>) -> bool {
        let Some((queue, caller)) = queue.zip(CallerId::current()) else { return false };
        if self.queues.len() >= CALLERS_MAX {
            self.queues.retain(|_, (empty_at, _)| *empty_at > now);
        }
        let (empty_at, last) = self.queues.entry(queue).or_insert((now, caller));
        if std::mem::replace(last, caller) == caller {
            return false;
        }
        let level = *empty_at - now + self.round_trip * QUEUE_PARTS;
        if level <= QUEUE_CAPACITY {
            *empty_at = now + level;
        }
        level > QUEUE_CAPACITY && self.pause <= BURST_GAP
    }

    /// Counts a change by the present caller, and returns whether it is one of a burst.
    pub(super) fn count(&mut self, now: Moment, subject: Subject) -> bool {
        let Some(caller) = CallerId::current() else { return false };
        self.pause = now - std::mem::replace(&mut self.last_busy, now);
        if self.callers.len() >= CALLERS_MAX {
            self.callers.retain(|_, caller| caller.bucket_between_closes.empty_at > now);
        }
        let caller = self.callers.entry(caller).or_default();
        let (is_burst, is_series) =
            (caller.bucket.fill(now), caller.bucket_between_closes.fill(now));
        match subject {
            Subject::Contents(ino) if caller.made == Some(ino) => return is_series,
            Subject::New(ino) => caller.made = Some(ino),
            _ => {}
        }
        is_burst
    }

    /// The present caller's wait for its keeper is no pause of its own.
    pub(super) fn excuse_keeper(&mut self, began: Moment, now: Moment) {
        self.round_trip = (now - began).min(ROUND_TRIP_MAX);
        self.last_busy = now;
        if let Some(caller) = self.present() {
            caller.bucket.excuse(began, now);
            caller.bucket_between_closes.excuse(began, now);
        }
    }

    /// Nor is its wait for the store, as far as the contents of its next new file go.
    pub(super) fn excuse_store(&mut self, began: Moment, now: Moment) {
        if let Some(caller) = self.present() {
            caller.bucket_between_closes.excuse(began, now);
            caller.made = None;
        }
    }

    fn present(&mut self) -> Option<&mut Caller> {
        self.callers.get_mut(&CallerId::current()?)
    }
}

impl Bucket {
    const CAPACITY: Duration = BURST_GAP.saturating_mul(CHANGES_BEFORE_BURST);

    /// Adds a change, and returns whether that overflows.
    fn fill(&mut self, now: Moment) -> bool {
        let level = self.empty_at - now + BURST_GAP;
        self.empty_at = now + level.min(Self::CAPACITY);
        level > Self::CAPACITY
    }

    /// A call may have several waits at once, whose time counts once.
    fn excuse(&mut self, began: Moment, now: Moment) {
        let began = began.max(std::mem::replace(&mut self.excused_until, now));
        self.empty_at = self.empty_at + (now - began);
    }
}

#[cfg(test)]
mod tests {
    use super::super::call_context::CallContext;
    use super::*;

    fn as_caller<T>(caller: CallerId, work: impl FnOnce() -> T) -> T {
        CallContext { caller: Some(caller), ..CallContext::NONE }.enter(work)
    }

    #[test]
    fn only_a_thread_that_keeps_changing_things_without_a_pause_is_in_a_burst() {
        let mut bursts = Bursts::default();
        let mut count = |caller, micros| {
            let now = Moment(Duration::from_micros(micros));
            as_caller(CallerId(caller), || bursts.count(now, Subject::Other))
        };
        let series = [0, 100, 200, 300, 400, 500].map(|at| count(1, at));
        assert_eq!(series, [false, false, false, false, true, true]);
        assert!(!count(2, 600), "another thread's burst does not count");
        assert!(!count(1, 2600), "it has paused");
        assert!((0..100).all(|step| !count(3, step * 2000)));
    }

    #[test]
    fn threads_that_queue_for_one_lock_wait_for_a_bounded_part_of_the_time() {
        let waits_of_1000 = |gap_ms, queue: fn(u64) -> Queue| {
            let mut bursts = Bursts { round_trip: Duration::from_millis(1), ..Bursts::default() };
            let waits = |turn: &u64| {
                let now = Moment(Duration::from_millis(turn * gap_ms));
                as_caller(CallerId(*turn as u32), || {
                    !bursts.count(now, Subject::Other)
                        && !bursts.is_crowded(now, Some(queue(*turn)))
                })
            };
            (0..1000).filter(waits).count()
        };
        assert_eq!(waits_of_1000(8, |_| Queue::Renames), 1000);
        assert_eq!(waits_of_1000(2, |turn| Queue::Directory(Ino(turn % 4))), 1000);
        assert!((250..300).contains(&waits_of_1000(2, |_| Queue::Renames)));
    }

    #[test]
    fn a_distant_keeper_makes_no_burst_of_changes_that_are_far_apart() {
        let mut bursts = Bursts::default();
        for now in (1..1000).map(|turn| Moment(Duration::from_millis(turn * 20))) {
            as_caller(CallerId(1), || {
                assert!(!bursts.count(now, Subject::Other));
                assert!(!bursts.is_crowded(now, Some(Queue::Renames)));
                bursts.excuse_keeper(now, now + ROUND_TRIP_MAX);
            });
        }
    }

    #[test]
    fn between_durable_closes_only_the_contents_of_a_new_file_are_in_a_burst() {
        use Subject::{Contents, New, Other};
        let (mut bursts, mut now) = (Bursts::default(), Moment::default());
        let mut save = |pause_ms, changes: [Subject; 4]| {
            now = now + Duration::from_millis(pause_ms);
            as_caller(CallerId(1), || {
                let (began, outcomes) = (now, changes.map(|it| bursts.count(now, it)));
                now = now + Duration::from_millis(40);
                // A close waits for its file and for its path.
                (0..2).for_each(|_| bursts.excuse_store(began, now));
                outcomes
            })
        };
        let file = |ino| [New(Ino(ino)), Contents(Ino(ino)), Contents(Ino(ino)), Other];
        assert_eq!(save(0, file(1)), [false; 4]);
        assert_eq!(save(1, file(2)), [false, true, true, false]);
        assert_eq!(save(0, [Contents(Ino(2)); 4]), [false; 4], "it has been saved before");
        assert_eq!(save(10, file(3)), [false; 4], "it has paused");
    }
}
