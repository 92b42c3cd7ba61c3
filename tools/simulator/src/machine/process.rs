//! A daemon: tasks that can be paused between any two polls or killed, and clocks of its own.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tarn_host::{Host, Moment};
use tokio::sync::oneshot;
use tokio::time::{Instant, Sleep, sleep};

use crate::chronicle;
use crate::dice::Dice;
use crate::history::ProcessId;

/// Work takes no simulated time, so a task that polls a deadline would otherwise stop the clock.
const POLLS_PER_INSTANT_MAX: u32 = 2000;
const WALL_CLOCK_NS: i128 = 1_800_000_000_000_000_000;

/// How far the machines are from ideal.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hardware {
    /// The chance that a task which is ready must wait for a processor.
    pub preemption: f64,
    /// If so, it may have to wait this much longer too, as on a machine with far too much to do.
    pub starvation: Duration,
    /// The most by which a clock runs fast or slow, in parts per million.
    pub drift_ppm: u64,
    /// The most by which a wall clock is wrong.
    pub skew: Duration,
}

pub(crate) struct Process {
    pub(crate) id: ProcessId,
    this: Weak<Self>,
    dice: Dice,
    preemption: f64,
    starvation: Duration,
    started: Instant,
    uptime: Duration,
    /// Its nanoseconds in a true millisecond.
    rate: u64,
    wall_clock_ns: i128,
    tasks: Mutex<Tasks>,
}

#[derive(Default)]
struct Tasks {
    is_dead: bool,
    pauses: u32,
    is_jammed: bool,
    /// The task that took in the last welcome, and so follows the steward.
    follower: Option<u64>,
    wakers: BTreeMap<u64, Waker>,
    spawned: u64,
    /// The time of the last poll, and how many there have been at that time.
    busy: (Duration, u32),
}

impl Process {
    pub(crate) fn new(id: ProcessId, dice: &Dice, hardware: Hardware) -> Arc<Self> {
        let skew = dice.millis(0, hardware.skew.as_millis() as u64) + chronicle::position().1;
        Arc::new_cyclic(|this| Self {
            id,
            this: this.clone(),
            dice: dice.clone(),
            preemption: hardware.preemption,
            starvation: hardware.starvation,
            started: Instant::now(),
            uptime: dice.millis(1000, 100_000_000),
            rate: dice.between(1_000_000 - hardware.drift_ppm, 1_000_000 + hardware.drift_ppm),
            wall_clock_ns: WALL_CLOCK_NS + skew.as_nanos() as i128,
            tasks: Mutex::default(),
        })
    }

    /// Runs `work` in this process. `None` if the process dies first.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let (done, outcome) = oneshot::channel();
        self.spawn(work.map(|value| _ = done.send(value)).boxed());
        outcome.await.ok()
    }

    pub(crate) fn pause(&self) {
        self.tasks.lock().pauses += 1;
    }

    pub(crate) fn resume(&self) {
        self.change(|tasks| tasks.pauses -= 1);
    }

    pub(crate) fn jam(&self, is_jammed: bool) {
        self.change(|tasks| tasks.is_jammed = is_jammed);
    }

    pub(crate) fn kill(&self) {
        self.change(|tasks| tasks.is_dead = true);
    }

    pub(crate) fn is_dead(&self) -> bool {
        self.tasks.lock().is_dead
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.tasks.lock().pauses > 0
    }

    fn is_wedged(&self, task: u64) -> bool {
        let tasks = self.tasks.lock();
        tasks.is_jammed && tasks.follower == Some(task)
    }

    fn change(&self, change: impl FnOnce(&mut Tasks)) {
        let mut tasks = self.tasks.lock();
        change(&mut tasks);
        // Timers and sockets that came due during a pause are noticed in no particular order.
        let mut wakers: Vec<_> = tasks.wakers.values().cloned().collect();
        while !wakers.is_empty() {
            wakers.swap_remove(self.dice.between(1, wakers.len() as u64) as usize - 1).wake();
        }
    }

    /// Whether a task that is ready gets a processor now.
    fn schedule(&self, delay: &mut Option<Pin<Box<Sleep>>>, context: &mut Context<'_>) -> bool {
        let mut tasks = self.tasks.lock();
        let now = self.started.elapsed();
        tasks.busy = (now, if tasks.busy.0 == now { tasks.busy.1 + 1 } else { 0 });
        if delay.is_none() && tasks.busy.1 > POLLS_PER_INSTANT_MAX {
            *delay = Some(Box::pin(sleep(Duration::from_millis(1))));
        } else if delay.is_none() && self.dice.chance(self.preemption) {
            let longest = self.dice.pick(&[1, 1, 1, 4, 30 + self.starvation.as_millis() as u64]);
            *delay = Some(Box::pin(sleep(self.dice.millis(1, longest))));
        }
        delay.take_if(|delay| delay.as_mut().poll(context).is_ready());
        delay.is_none() && tasks.pauses == 0
    }

    fn step(&self, task: &mut BoxFuture<'static, ()>, context: &mut Context<'_>) -> Poll<()> {
        if !chronicle::may_poll() {
            chronicle::violation(format!("progress: process {} is in a busy loop", self.id));
            self.kill();
            return Poll::Ready(());
        }
        let step = || catch_unwind(AssertUnwindSafe(|| task.poll_unpin(context)));
        chronicle::within(self.id, step).unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
            chronicle::violation(format!("panic: process {} panicked: {text}", self.id));
            self.kill();
            Poll::Ready(())
        })
    }

    fn elapsed(&self) -> Duration {
        Duration::from_nanos(self.started.elapsed().as_millis() as u64 * self.rate)
    }
}

impl Host for Process {
    fn spawn(&self, mut task: BoxFuture<'static, ()>) {
        let process = self.this.upgrade().expect("it is being called");
        tokio::spawn(async move {
            let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
            let number = {
                let mut tasks = process.tasks.lock();
                tasks.spawned += 1;
                let number = tasks.spawned;
                tasks.wakers.insert(number, waker);
                number
            };
            let mut delay = None;
            poll_fn(|context| match () {
                () if process.is_dead() => Poll::Ready(()),
                () if process.is_wedged(number) => Poll::Pending,
                () if process.schedule(&mut delay, context) => {
                    let (before, _) = chronicle::position();
                    let outcome = process.step(&mut task, context);
                    if chronicle::has_joined_since(before) {
                        process.tasks.lock().follower = Some(number);
                    }
                    outcome
                }
                () => Poll::Pending,
            })
            .await;
            process.tasks.lock().wakers.remove(&number);
            // A dying process does nothing more, so whatever its destructors say is nobody's.
            drop(task);
        });
    }

    fn now(&self) -> Moment {
        Moment(self.uptime + self.elapsed())
    }

    fn wall_clock_ns(&self) -> i128 {
        self.wall_clock_ns + self.elapsed().as_nanos() as i128
    }

    fn random(&self) -> u64 {
        self.dice.between(0, u64::MAX)
    }
}
