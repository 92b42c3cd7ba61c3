//! The gate, at which all that would leave the run waits for a barrier.

use std::pin::Pin;
use std::sync::atomic::{
    AtomicBool, AtomicUsize,
    Ordering::{Relaxed, SeqCst},
};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use tokio::sync::{mpsc, oneshot};

/// Once a run's streams hold this much between them, none reads more than one piece ahead.
const HELD_BYTES_MAX: usize = 64 << 20;

/// A barrier has failed, so nothing will ever leave again.
#[derive(Clone, Copy, Debug)]
pub struct Shut;

/// Lets callers share barriers.
#[derive(Clone)]
pub struct Gate {
    waiting: mpsc::UnboundedSender<Box<dyn FnOnce() + Send>>,
    held_bytes: Arc<AtomicUsize>,
    chore: Arc<OnceLock<Chore>>,
    is_shut: Arc<AtomicBool>,
}

struct Chore {
    before: Box<dyn Fn() + Send + Sync>,
    after: Box<dyn Fn() + Send + Sync>,
}

impl Gate {
    /// `barrier` is called on a thread of its own, and may block for as long as it must.
    pub fn new(mut barrier: impl FnMut() -> std::io::Result<()> + Send + 'static) -> Gate {
        let (waiting, mut arrivals) = mpsc::unbounded_channel::<Box<dyn FnOnce() + Send>>();
        let (held_bytes, chore, is_shut) = Default::default();
        let gate = Gate { waiting, held_bytes, chore, is_shut };
        let (chore, is_shut) = (gate.chore.clone(), gate.is_shut.clone());
        std::thread::spawn(move || {
            let mut actions = Vec::new();
            while arrivals.blocking_recv_many(&mut actions, usize::MAX) > 0 {
                chore.get().inspect(|chore| (chore.before)());
                if barrier().is_err() || is_shut.load(SeqCst) {
                    break;
                }
                chore.get().inspect(|chore| (chore.after)());
                actions.drain(..).for_each(|action| action());
            }
        });
        gate
    }

    /// Lets nothing pass that comes after this call.
    pub(crate) fn shut(&self) {
        self.is_shut.store(true, SeqCst);
    }

    /// Sets the one brief chore: what is done `before` each barrier, and `after` it but before anything passes.
    pub(crate) fn around_each_barrier(
        &self,
        before: impl Fn() + Send + Sync + 'static,
        after: impl Fn() + Send + Sync + 'static,
    ) {
        _ = self.chore.set(Chore { before: Box::new(before), after: Box::new(after) });
    }

    /// Resolves after a barrier that began after this call, however late it is first polled.
    pub fn pass(&self) -> Passing {
        let (tell, told) = oneshot::channel();
        self.on_passing(move || _ = tell.send(()));
        Passing(told)
    }

    /// Runs a brief `action` after a barrier that began after this call, and before any later
    /// [`pass`](Self::pass) returns. If the gate is shut, it is dropped instead.
    pub fn on_passing(&self, action: impl FnOnce() + Send + 'static) {
        _ = self.waiting.send(Box::new(action));
    }

    pub(crate) fn has_room(&self) -> bool {
        self.held_bytes.load(Relaxed) < HELD_BYTES_MAX
    }

    pub(crate) fn take_room(&self, bytes: usize) -> Room {
        self.held_bytes.fetch_add(bytes, Relaxed);
        Room { bytes, held_bytes: self.held_bytes.clone() }
    }
}

/// A place in the queue at the gate.
#[must_use]
pub struct Passing(oneshot::Receiver<()>);

impl Future for Passing {
    type Output = Result<(), Shut>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map_err(|_| Shut)
    }
}

/// Memory that counts against the run's bound until this is dropped.
pub(crate) struct Room {
    pub(crate) bytes: usize,
    held_bytes: Arc<AtomicUsize>,
}

impl Drop for Room {
    fn drop(&mut self) {
        self.held_bytes.fetch_sub(self.bytes, Relaxed);
    }
}
