//! Serves a lone caller on that caller's own processor.
//!
//! Most of a request's time goes on waking two idle processors, first the reader's and then the caller's.
//! Two threads that take turns on one processor wake none, and are three or four times as quick. The
//! scheduler keeps a woken caller beside a running thread only if that thread is in the idle class
//! (`SCHED_IDLE`). So the follower is, and each reply hands the processor straight to the caller. When the
//! caller next waits, the follower carries on and finds the request there. Nobody sleeps, and nobody spins.
//!
//! But any other thread can starve an idle one, even while it holds the mount's lock. So the reader that
//! started the follower stays behind as its *escort*. At the first stall the escort raises it to the normal
//! class, which needs `CAP_SYS_NICE`, and hands the requests back to the readers.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::Pid;
use rustix::thread::gettid;

use super::scheduling::{
    enter_idle_class, may_leave_idle_class, move_to, reset_scheduling, restore,
};
use super::{Ended, Readers};
use crate::threads::Thread;

/// How often the escort looks. A stall, or another caller's request, waits for one or two of these.
const WATCH_INTERVAL: Duration = Duration::from_micros(400);
/// Following ends when the caller has made no request for this long.
const LULL: Duration = Duration::from_millis(10);
/// Starting a follower costs what it saves on about this many requests.
const BREAK_EVEN: u32 = 16;
/// Each attempt that does not pay doubles the streak that the next one needs, up to this.
const STREAK_MAX: u32 = 2048;
/// After this many requests in a row that it had to sleep for, the follower looks for its caller.
const STRAYS_MAX: u32 = 3;
/// So many changes of caller among the last 32 requests show that several are at work.
const CROWD: u32 = 6;

/// Counts the requests in a row that have come from one thread.
pub(super) struct Streak {
    caller: AtomicU32,
    length: AtomicU32,
    /// How long it must be before a follower is started. Zero if this daemon may have none.
    needed: AtomicU32,
}

/// What a follower shows its escort.
#[derive(Default)]
struct Progress {
    /// How many requests it has taken.
    taken: AtomicU64,
    /// It has taken one, and not yet begun to send the reply.
    is_working: AtomicBool,
    is_over: AtomicBool,
    /// Its thread's id, from before it enters the idle class.
    thread: AtomicI32,
}

impl Streak {
    pub(super) fn new() -> Self {
        let needed = AtomicU32::new(if may_leave_idle_class() { BREAK_EVEN } else { 0 });
        Self { caller: AtomicU32::new(0), length: AtomicU32::new(0), needed }
    }

    /// Notes a request, and returns whether its caller is worth following. Releases name no caller.
    pub(super) fn extend(&self, caller: Thread) -> bool {
        if caller.is_anonymous() {
            return false;
        }
        let is_same = self.caller.load(Relaxed) == caller.0;
        let length = if is_same { self.length.load(Relaxed).saturating_add(1) } else { 1 };
        self.caller.store(caller.0, Relaxed);
        self.length.store(length, Relaxed);
        (1..=length).contains(&self.needed.load(Relaxed))
    }

    fn note_outcome(&self, requests_served: u64) {
        let has_paid = requests_served > u64::from(4 * BREAK_EVEN);
        let needed = self.needed.load(Relaxed);
        let needed = if has_paid { needed / 4 } else { needed * 2 };
        self.needed.store(needed.clamp(BREAK_EVEN, STREAK_MAX), Relaxed);
        self.length.store(0, Relaxed);
    }
}

/// Has a follower serve the mount for as long as that goes well.
pub(super) fn escort(readers: &'static Readers, caller: Thread) {
    let progress = Arc::new(Progress::default());
    if let Some(processor) = caller.processor()
        && readers.set_paused(true)
    {
        let (shown, escort) = (progress.clone(), thread::current());
        let (_escorting, dismissed) = mpsc::channel::<()>();
        let follower = thread::Builder::new().name("follower".into()).spawn(move || {
            shown.thread.store(gettid().as_raw_pid(), SeqCst);
            let _ = follow(readers, processor, &shown);
            reset_scheduling();
            shown.is_over.store(true, SeqCst);
            escort.unpark();
            // Its id must not pass to another thread while the escort may use it.
            let _ = dismissed.recv();
        });
        if follower.is_ok() {
            watch(readers, &progress);
            if !progress.is_over.swap(true, SeqCst)
                && let Some(follower) = Pid::from_raw(progress.thread.load(SeqCst))
            {
                restore(follower);
            }
        }
        readers.set_paused(false);
    }
    readers.streak.note_outcome(progress.taken.load(Relaxed));
}

/// Returns when the follower has finished, has stalled, or has nothing to do. It takes no lock, since the
/// follower could be holding any.
fn watch(readers: &Readers, progress: &Progress) {
    let (mut seen, mut quiet, mut was_wanted) = (0, Duration::ZERO, false);
    while !progress.is_over.load(SeqCst) && quiet < LULL {
        thread::park_timeout(WATCH_INTERVAL);
        let taken = progress.taken.load(Relaxed);
        if std::mem::replace(&mut seen, taken) != taken {
            (quiet, was_wanted) = (Duration::ZERO, false);
            continue;
        }
        quiet += WATCH_INTERVAL;
        // Between requests it is behind its caller, which may compute for a long time and harms nobody.
        let is_wanted = progress.is_working.load(Relaxed) || has_request(readers, Duration::ZERO);
        if std::mem::replace(&mut was_wanted, is_wanted) && is_wanted {
            return;
        }
    }
}

fn follow(readers: &'static Readers, processor: usize, progress: &Progress) -> Result<(), Ended> {
    let _entered = readers.dispatcher.enter();
    if !move_to(processor) || !enter_idle_class() {
        return Ok(());
    }
    let (mut buffer, mut last_caller, mut changes) = (Vec::new(), Thread(0), 0_u32);
    let (mut misses, mut strays) = (0, 0_u32);
    while !progress.is_over.load(SeqCst) && changes.count_ones() < CROWD {
        let Some(request) = readers.receive(&mut buffer)? else {
            misses += 1;
            // A caller in another scheduling group is queued here without taking the processor from us.
            match misses {
                1 => thread::yield_now(),
                _ if has_request(readers, LULL) => {}
                _ => break,
            }
            continue;
        };
        progress.taken.fetch_add(1, Relaxed);
        progress.is_working.store(true, Relaxed);
        let (caller, has_slept) = (request.caller().thread, std::mem::take(&mut misses) > 1);
        let mut elsewhere = None;
        if !caller.is_anonymous() {
            changes =
                changes << 1 | u32::from(std::mem::replace(&mut last_caller, caller) != caller);
            strays = if has_slept { strays + 1 } else { 0 };
            if strays % STRAYS_MAX == 0 && (strays / STRAYS_MAX).is_power_of_two() {
                elsewhere = caller.processor();
            }
        }
        let answer = readers.dispatcher.dispatch(request);
        progress.is_working.store(false, Relaxed);
        readers.dispatcher.send(answer);
        if elsewhere.is_some_and(|processor| !move_to(processor)) {
            break;
        }
    }
    Ok(())
}

/// Unlike a doorbell, this takes no wake-up from a reader, which a follower that is ending would waste.
fn has_request(readers: &Readers, within: Duration) -> bool {
    let mut device = [PollFd::new(&readers.dispatcher.device, PollFlags::IN)];
    poll(&mut device, within.try_into().ok().as_ref()) != Ok(0)
}
