//! The clock, the dice, and threads that run when they please.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tarn_linux::threads::Thread;
use tarn_mirror::{Observer, Unsent};
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_millis(4);

pub(crate) struct Machine {
    dice: Mutex<fastrand::Rng>,
    /// One delay in this many is long. It differs by seed, since some races need a calm machine and some a crowded one.
    calm: u64,
    /// Pauses between calls last up to two to the power of this many milliseconds.
    leisure: u64,
    booted: Instant,
    threads: Mutex<HashMap<Thread, State>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Runnable,
    Asleep,
    /// In a deep sleep, as for a lock or for memory.
    Blocked,
    Gone,
}

impl Machine {
    pub(crate) fn new(seed: u64) -> Self {
        let mut dice = fastrand::Rng::with_seed(seed);
        let (calm, leisure) = (4 << dice.u32(0..5), dice.u64(2..9));
        Self { dice: dice.into(), calm, leisure, booted: Instant::now(), threads: Mutex::default() }
    }

    pub(crate) fn below(&self, end: u64) -> u64 {
        self.dice.lock().u64(0..end)
    }

    /// Loses the processor: usually not at all, and now and then for longer than any patience lasts.
    pub(crate) async fn delay(&self) {
        let milliseconds = match (self.below(self.calm), self.below(8)) {
            (0, 0) => self.below(600),
            (0, _) => self.below(40),
            (_, 0..3) => return,
            (_, 3..6) => return tokio::task::yield_now().await,
            _ => 1,
        };
        sleep(Duration::from_millis(milliseconds)).await;
    }

    pub(crate) fn start_thread(&self) -> Thread {
        let mut threads = self.threads.lock();
        let thread = Thread(threads.len() as u32 + 1);
        threads.insert(thread, State::Runnable);
        thread
    }

    pub(crate) fn end_thread(&self, thread: Thread) {
        self.threads.lock().insert(thread, State::Gone);
    }

    /// Passes the time between two calls. A thread that computes meanwhile gives no receipt.
    pub(crate) async fn idle(&self, thread: Thread) {
        let pause = sleep(Duration::from_millis(self.below(1 << self.below(self.leisure))));
        let state = if self.below(2) == 0 { State::Asleep } else { State::Runnable };
        self.while_in(state, thread, pause).await;
    }

    pub(crate) async fn block<T>(&self, thread: Thread, wait: impl Future<Output = T>) -> T {
        self.while_in(State::Blocked, thread, wait).await
    }

    /// Has the daemon `answer` a request. It returns when `thread` next runs, which is when it takes the reply.
    pub(crate) async fn request<T>(
        &self,
        thread: Thread,
        answer: impl Future<Output = (T, Option<Unsent>)>,
    ) -> T {
        let exchange = async {
            self.delay().await;
            let reply = answer.await;
            self.delay().await;
            reply
        };
        let (reply, unsent) = self.while_in(State::Asleep, thread, Box::pin(exchange)).await;
        drop(unsent);
        self.delay().await;
        reply
    }

    async fn while_in<T>(&self, state: State, thread: Thread, wait: impl Future<Output = T>) -> T {
        self.threads.lock().insert(thread, state);
        let outcome = wait.await;
        self.threads.lock().insert(thread, State::Runnable);
        outcome
    }
}

impl Observer for Machine {
    fn now(&self) -> Duration {
        self.booted.elapsed()
    }

    fn last_tick(&self) -> Duration {
        TICK * (self.now().as_nanos() / TICK.as_nanos()) as u32
    }

    fn tick(&self) -> Duration {
        TICK
    }

    fn can_see(&self, _: Thread) -> bool {
        true
    }

    fn is_blocked(&self, thread: Thread) -> bool {
        matches!(self.threads.lock()[&thread], State::Asleep | State::Blocked)
    }

    fn has_run(&self, thread: Thread) -> bool {
        matches!(self.threads.lock()[&thread], State::Asleep | State::Gone)
    }

    fn is_gone(&self, thread: Thread) -> bool {
        self.threads.lock()[&thread] == State::Gone
    }
}
