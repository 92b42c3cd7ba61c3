//! Which requests have already waited, in the kernel, behind one whose time has run out.
//!
//! The kernel holds a file's lock throughout an `fsync` or a `write`, a directory's throughout a change of
//! its names, and one for the whole mount throughout a move between directories. A call that needs the same
//! lock sends nothing until then, and its request does not say when it began. If each had a deadline of its
//! own, the tenth would wait ten times as long. So a request that arrives just after such a failure, and
//! could have been held up by it, shares its deadline. But no call is older than its thread, or than that
//! thread's last failure. Otherwise a script's commands would each fail the next, for the rest of the outage.
//!
//! A call with a path asks for a directory's attributes before it waits for any lock. So a thread that asks for
//! some, and has sent nothing since the outage began, is only just beginning its call.
//!
//! The kernel's locks are not fair: a thread that is running takes one ahead of a waiter that has been woken for it.
//! So a thread whose time has run out begins its next call only once those waiters have run.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tarn_fs::{Began, Timing};
use tarn_linux::dentry::NodeId;
use tarn_linux::threads::Thread;
use tokio::time::sleep;

use super::heading::{Detail, Heading};
use super::table::{Effect, KernelLocks};
use crate::timing::{GIVING_WAY_INTERVAL, GIVING_WAY_MAX, HEAD_START, SECOND_TRY_MAX, SUCCESSION};

const SLOTS: usize = 4096;

pub(super) struct Queues {
    /// Each thread's id, above the time of its last request in seconds. Threads that share a slot count as one.
    last_heard: Box<[AtomicU64]>,
    failures: Mutex<Failures>,
    /// Whether any failure is fresh. It spares every other request the lock.
    has_failures: AtomicBool,
}

/// The requests that an outage has failed.
#[derive(Default)]
struct Failures {
    /// Those that have only just failed, oldest first.
    fresh: VecDeque<(Instant, Heading)>,
    last_of: HashMap<Thread, Instant>,
    /// The reads of pages that have lately failed after their full time. Their calls may try again.
    first_tries: Vec<(Instant, Heading)>,
    /// When the earliest of them arrived.
    first_arrival: Duration,
}

impl Default for Queues {
    fn default() -> Self {
        let (failures, has_failures) = Default::default();
        Self { last_heard: (0..SLOTS).map(|_| AtomicU64::new(0)).collect(), failures, has_failures }
    }
}

impl Queues {
    /// Call this before the reply is sent.
    pub(super) fn note_failure(&self, request: Heading, arrival: Began, had_full_time: bool) {
        let (mut failures, now) = (self.failures.lock(), Instant::now());
        let is_first =
            failures.last_of.values().all(|at| now - *at > 2 * Timing::OPERATION_DEADLINE);
        if is_first || arrival.moment().0 < failures.first_arrival {
            failures.first_arrival = arrival.moment().0;
        }
        failures.fresh.push_back((now, request));
        failures.first_tries.retain(|(at, _)| now - *at < SECOND_TRY_MAX);
        if request.fills_pages() && had_full_time {
            failures.first_tries.push((now, request));
        }
        failures.last_of.retain(|_, at| now - *at < Timing::OPERATION_DEADLINE);
        failures.last_of.insert(request.thread, now);
        self.has_failures.store(true, Ordering::Relaxed);
    }

    /// When the call that has sent `request` began, given its `arrival`.
    pub(super) fn start_of(
        &self,
        request: Heading,
        arrival: Began,
        is_directory: impl FnOnce(NodeId) -> bool,
    ) -> Began {
        let slot = &self.last_heard[request.thread.0 as usize % SLOTS];
        let heard = u64::from(request.thread.0) << 32 | arrival.moment().0.as_secs();
        let last_heard = slot.swap(heard, Ordering::Relaxed) as u32;
        if !self.has_failures.load(Ordering::Relaxed) {
            return arrival;
        }
        let mut failures = self.failures.lock();
        while failures.fresh.pop_front_if(|(at, _)| at.elapsed() > SUCCESSION).is_some() {}
        self.has_failures.store(!failures.fresh.is_empty(), Ordering::Relaxed);
        if failures
            .fresh
            .iter()
            .any(|(_, failed)| repeats(request, *failed) || goes_on(request, *failed))
        {
            return Began::LONG_AGO;
        }
        if !failures.fresh.iter().any(|(_, failed)| may_have_awaited(request, *failed)) {
            return arrival;
        }
        let has_been_quiet =
            Duration::from_secs(last_heard.into()) + HEAD_START < failures.first_arrival;
        // If a queue is older than it seems, only one of its calls may get a second deadline.
        let is_first_round =
            arrival.moment().0 < failures.first_arrival + 2 * Timing::OPERATION_DEADLINE;
        if has_been_quiet
            && is_first_round
            && request.effect == Effect::ShowsAttributes
            && is_directory(request.node)
        {
            return arrival;
        }
        let since_failure = failures.last_of.get(&request.thread).map(Instant::elapsed);
        drop(failures);
        // A close may be part of an `exec`, during which a look at its thread would wait for us.
        let age = || (request.effect != Effect::Closes).then(|| request.thread.age())?;
        since_failure.or_else(age).map_or(Began::LONG_AGO, |age| arrival.queued_for(age))
    }

    /// The threads whose time has run out over the page that `request` has locked, just after a failure to read it.
    pub(super) fn overdue_for_page_of(&self, request: Heading) -> Vec<Thread> {
        if !request.fills_pages() || !self.has_failures.load(Ordering::Relaxed) {
            return Vec::new();
        }
        let failures = self.failures.lock();
        let follows_failure = failures.fresh.iter().any(|(_, it)| fill_same_page(request, *it));
        let is_overdue = |(at, it): &&(Instant, Heading)| {
            follows_failure && at.elapsed() < SECOND_TRY_MAX && fill_same_page(request, *it)
        };
        failures.first_tries.iter().filter(is_overdue).map(|(_, it)| it.thread).collect()
    }

    /// The threads that may have just been woken for a directory's lock, if `request` begins the next call of the
    /// thread whose time ran out under that lock.
    pub(super) fn waiters_ahead_of(&self, request: Heading) -> Vec<Thread> {
        if !self.has_failures.load(Ordering::Relaxed) || request.effect != Effect::ShowsAttributes {
            return Vec::new();
        }
        let failures = self.failures.lock();
        let may_have_held = |it: Heading| it.effect.changes_names() || is_on_path(it);
        if !failures.fresh.iter().any(|(_, it)| it.thread == request.thread && may_have_held(*it)) {
            return Vec::new();
        }
        let since = failures.first_arrival.saturating_sub(HEAD_START).as_secs() as u32;
        let heard = self.last_heard.iter().map(|slot| slot.load(Ordering::Relaxed));
        let threads = heard.filter(|it| *it as u32 >= since).map(|it| Thread((it >> 32) as u32));
        threads.filter(|it| it.is_visible() && *it != request.thread).collect()
    }
}

/// Waits until none of `waiters` is still in line for a processor.
pub(super) async fn give_way_to(waiters: Vec<Thread>) {
    let end = Instant::now() + GIVING_WAY_MAX;
    let mut woken =
        Vec::from_iter(waiters.iter().filter_map(|it| Some((it, it.time_if_runnable()?))));
    while !woken.is_empty() && Instant::now() < end {
        sleep(GIVING_WAY_INTERVAL).await;
        woken.retain(|(thread, used)| thread.time_if_runnable() == Some(*used));
    }
}

/// Leaves the running read of a page no time, if one of the `overdue` threads is its `reader`, or is waiting for the page.
///
/// The kernel tries a page several times for one call, and the threads that need it take their turns in any order. How
/// often depends on the kernel and on the call, so this goes by what the threads are doing.
pub(super) async fn hurry_for(overdue: Vec<Thread>, reader: Thread) {
    let end = Instant::now() + GIVING_WAY_MAX;
    while !overdue.iter().any(|it| *it == reader || it.is_held_up()) {
        if overdue.iter().all(|it| it.has_run()) || Instant::now() >= end {
            return;
        }
        sleep(GIVING_WAY_INTERVAL).await;
    }
    Began::LONG_AGO.make_current();
}

/// Whether it is the kernel's second try within one call, and not its program's next call.
fn repeats(request: Heading, failed: Heading) -> bool {
    (request.thread, request.node, request.effect) == (failed.thread, failed.node, failed.effect)
        && match request.detail {
            Detail::FillsPages(_) => true,
            Detail::LooksUp(_) => request.detail == failed.detail,
            _ => false,
        }
}

/// Whether both read into the kernel's pages, beginning with the same one.
fn fill_same_page(a: Heading, b: Heading) -> bool {
    a.fills_pages() && (a.node, a.detail) == (b.node, b.detail)
}

/// Whether it is the request with which a call goes on, since the kernel has ignored the failure of the last.
fn goes_on(request: Heading, failed: Heading) -> bool {
    (request.thread, request.subject()) == (failed.thread, failed.node)
        && match request.effect {
            // A create outlives its check of permissions. A new call would have had to pass such a check first.
            Effect::FindsName => failed.effect == Effect::ShowsAttributes,
            // A file whose capabilities cannot be read is taken to have none to remove.
            Effect::SetsAttributes | Effect::Writes | Effect::Copies => {
                failed.detail == Detail::SeeksCapabilities
            }
            _ => false,
        }
}

fn may_have_awaited(request: Heading, failed: Heading) -> bool {
    request.thread != failed.thread
        && (request.node == failed.node || (follows_directory_lock(request) && is_on_path(failed)))
}

/// Whether it may be the first that a call sends after waiting for a directory's lock.
fn follows_directory_lock(request: Heading) -> bool {
    is_on_path(request) || request.locks == KernelLocks::Listing
}

/// Whether a call that holds directories' locks may send it. It does not say which those are.
fn is_on_path(request: Heading) -> bool {
    matches!(request.locks, KernelLocks::OnPath | KernelLocks::Rename(_))
}
