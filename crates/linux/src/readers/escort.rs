//! The thread that keeps followers from doing harm.
//!
//! It starts them, and brings one that has stalled back to the normal class, which needs `CAP_SYS_NICE`. While
//! they are getting through the requests it keeps the readers from being woken in vain. On a machine so busy that
//! stalls cost more than following saves, it has them rest. It waits for no lock, since a follower could hold any.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::io::Errno;
use rustix::process::Pid;
use rustix::thread::futex;

use super::post::{Post, state};
use super::scheduling::{hurry_wake_ups, reset_scheduling, restore, time_used};
use super::{Readers, SPARE_LIFE, Server};

/// A stall, or a request that no follower is there to take, waits for one or two of these.
const TICK: Duration = Duration::from_micros(200);
/// A follower has stalled if it is needed at this many ticks in a row, and in between takes no request and hardly runs.
const STALL_TICKS: u32 = 2;
/// A follower is dismissed once its caller has computed for this many ticks, so that the escort can sleep.
const QUIET_TICKS_MAX: u32 = 16;
/// A stall costs what following saves on this many requests, for each caller that it may hold up.
const STALL_COST: i64 = 32;
const CREDIT_MAX: i64 = 32 * STALL_COST;
/// How long the followers rest when the credit has run out. Every try on a busy machine holds some requests
/// up, so each rest is twice as long as the last, until the followers have earned the full credit again.
const REST_MIN: Duration = Duration::from_millis(50);
const REST_MAX: Duration = Duration::from_millis(800);
const FRESH_CREDIT: i64 = 2 * STALL_COST;

const ABSENT: u32 = 0;
const ASLEEP: u32 = 1;
const WATCHING: u32 = 2;

#[derive(Default)]
pub(super) struct Escort {
    state: AtomicU32,
    is_resting: AtomicBool,
}

/// What the escort knows of one post.
struct Charge<'a> {
    post: &'a Post,
    thread: Option<JoinHandle<()>>,
    taken: u64,
    /// Since it last took a request: the ticks in all, and those in a row at which it was needed.
    quiet_ticks: u32,
    needed_ticks: u32,
    /// The processor time that its follower had used at the last of those.
    used: Option<Duration>,
}

impl Escort {
    pub(super) fn is_resting(&self) -> bool {
        self.is_resting.load(Relaxed)
    }

    /// Has the escort watch, now that a post is awake or wanted.
    pub(super) fn alert(&self, readers: &Arc<Readers<impl Server>>) {
        match self.state.swap(WATCHING, SeqCst) {
            WATCHING => {}
            ASLEEP => _ = futex::wake(&self.state, futex::Flags::PRIVATE, 1),
            _ => {
                let shared = readers.clone();
                if thread::Builder::new()
                    .name("escort".into())
                    .spawn(move || shared.followers.escort.run(&shared))
                    .is_err()
                {
                    // No follower exists either, so the readers simply carry on.
                    readers
                        .followers
                        .posts
                        .iter()
                        .for_each(|it| _ = it.change_state(state::WANTED, state::VACANT));
                    self.state.store(ABSENT, SeqCst);
                }
            }
        }
    }

    fn run(&self, readers: &Arc<Readers<impl Server>>) {
        reset_scheduling();
        hurry_wake_ups();
        let mut charges: Vec<_> = readers.followers.posts.iter().map(Charge::new).collect();
        let (mut credit, mut rest) = (FRESH_CREDIT, REST_MIN);
        loop {
            while charges.iter().any(Charge::is_active) {
                let (mut served, mut stalls) = (0, 0);
                let awake = charges.iter().filter(|charge| charge.post.is_awake()).count() as i64;
                for charge in &mut charges {
                    charge.staff(readers);
                    served += charge.note_progress();
                    stalls += i64::from(charge.dismiss_if_stuck(credit < 0));
                }
                credit = if credit < 0 {
                    credit
                } else {
                    CREDIT_MAX.min(credit + served - stalls * awake.max(1) * STALL_COST)
                };
                if credit == CREDIT_MAX {
                    rest = REST_MIN;
                }
                self.is_resting.store(credit < 0, Relaxed);
                if let Some(mut pool) = readers.pool.try_lock() {
                    let is_any_awake = charges.iter().any(|charge| charge.post.is_awake());
                    pool.set_paused(served > 0 && is_any_awake, readers.device());
                }
                thread::sleep(TICK);
            }
            readers.pool.lock().set_paused(false, readers.device());
            if credit < 0 && !self.sleep(&charges, rest) {
                (credit, rest) = (FRESH_CREDIT, REST_MAX.min(2 * rest));
                self.is_resting.store(false, Relaxed);
            }
            if credit >= 0 && !self.sleep(&charges, SPARE_LIFE) && self.retire(&mut charges) {
                return;
            }
        }
    }

    /// Returns true if there is something to watch, and false once `limit` has passed without.
    fn sleep(&self, charges: &[Charge], limit: Duration) -> bool {
        self.state.store(ASLEEP, SeqCst);
        let limit = limit.try_into().ok();
        let wait = || futex::wait(&self.state, futex::Flags::PRIVATE, ASLEEP, limit.as_ref());
        let is_alerted = charges.iter().any(Charge::is_active) || wait() != Err(Errno::TIMEDOUT);
        self.state.swap(WATCHING, SeqCst) == WATCHING || is_alerted
    }

    /// Ends the followers' threads. Returns false if one was summoned meanwhile.
    fn retire(&self, charges: &mut [Charge]) -> bool {
        self.is_resting.store(true, Relaxed);
        charges.iter_mut().for_each(Charge::retire);
        self.is_resting.store(false, Relaxed);
        self.state.store(ASLEEP, SeqCst);
        let is_over = !charges.iter().any(|charge| charge.is_active() || charge.thread.is_some())
            && self.state.compare_exchange(ASLEEP, ABSENT, SeqCst, SeqCst).is_ok();
        if !is_over {
            self.state.store(WATCHING, SeqCst);
        }
        is_over
    }
}

impl<'a> Charge<'a> {
    fn new(post: &'a Post) -> Self {
        Self {
            post,
            thread: None,
            taken: post.taken.load(Relaxed),
            quiet_ticks: 0,
            needed_ticks: 0,
            used: None,
        }
    }

    fn is_active(&self) -> bool {
        !matches!(self.post.state.load(SeqCst), state::VACANT | state::ASLEEP)
            || self.post.is_needed()
    }

    /// Starts the post's thread, if one is wanted.
    fn staff(&mut self, readers: &Arc<Readers<impl Server>>) {
        let post = self.post;
        if post.state.load(SeqCst) == state::WANTED {
            // Nothing may be forwarded to it until its thread is sure to come.
            let (readers, processor) = (readers.clone(), post.processor);
            let follow = move || {
                let post = readers.followers.post_on(processor).expect("it has this post");
                post.change_state(state::WANTED, state::SUMMONED);
                readers.follow(post);
            };
            if self.thread.is_none() {
                self.thread = thread::Builder::new().name("follower".into()).spawn(follow).ok();
            }
            if self.thread.is_none() {
                post.change_state(state::WANTED, state::VACANT);
            }
        }
    }

    /// Returns how many requests it has taken since the last tick.
    fn note_progress(&mut self) -> i64 {
        let taken = self.post.taken.load(Relaxed);
        let served = taken - std::mem::replace(&mut self.taken, taken);
        let is_quiet = served == 0 && self.is_active();
        self.quiet_ticks = if is_quiet { self.quiet_ticks + 1 } else { 0 };
        self.needed_ticks =
            if is_quiet && self.post.is_needed() { self.needed_ticks + 1 } else { 0 };
        let used =
            (self.needed_ticks > 0).then(|| self.thread.as_ref().and_then(time_used)).flatten();
        if let Some((before, now)) = std::mem::replace(&mut self.used, used).zip(used)
            && now.saturating_sub(before) >= TICK / 2
        {
            // It is busy with one long request.
            (self.quiet_ticks, self.needed_ticks) = (1, 1);
        }
        served as i64
    }

    /// Returns whether it has just been found to have stalled, or to have had no room to start.
    fn dismiss_if_stuck(&mut self, must_rest: bool) -> bool {
        let has_stalled = self.needed_ticks >= STALL_TICKS;
        if has_stalled || self.quiet_ticks >= QUIET_TICKS_MAX || (must_rest && self.is_active()) {
            // This is repeated until it sleeps, since it may have been entering the idle class just then.
            let was_awake = self.post.change_state(state::AWAKE, state::DISMISSED);
            let never_ran = self.post.change_state(state::SUMMONED, state::DISMISSED);
            self.restore();
            return (has_stalled && was_awake) || never_ran;
        }
        false
    }

    fn retire(&mut self) {
        if self.thread.is_some() {
            self.restore();
        }
        if self.post.change_state(state::ASLEEP, state::VACANT) {
            self.post.thread.store(0, SeqCst);
            self.thread.take().map(JoinHandle::join);
        }
    }

    fn restore(&self) {
        if let Some(thread) = Pid::from_raw(self.post.thread.load(SeqCst)) {
            restore(thread);
            self.post.is_restored.store(true, SeqCst);
        }
    }
}
