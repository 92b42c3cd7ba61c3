//! The gate, at which all that would leave the run waits for a barrier.

use tokio::sync::{mpsc, oneshot};

/// A barrier has failed, so nothing will ever leave again.
#[derive(Clone, Copy, Debug)]
pub struct Shut;

/// Lets callers share barriers.
#[derive(Clone)]
pub struct Gate {
    waiting: mpsc::UnboundedSender<Box<dyn FnOnce() + Send>>,
}

impl Gate {
    /// `barrier` is called on a thread of its own, and may block for as long as it must.
    pub fn new(mut barrier: impl FnMut() -> std::io::Result<()> + Send + 'static) -> Gate {
        let (waiting, mut arrivals) = mpsc::unbounded_channel::<Box<dyn FnOnce() + Send>>();
        std::thread::spawn(move || {
            let mut actions = Vec::new();
            while arrivals.blocking_recv_many(&mut actions, usize::MAX) > 0 && barrier().is_ok() {
                actions.drain(..).for_each(|action| action());
            }
        });
        Gate { waiting }
    }

    /// Returns after a barrier that began after this call.
    pub async fn pass(&self) -> Result<(), Shut> {
        let (tell, told) = oneshot::channel();
        self.on_passing(move || _ = tell.send(()));
        told.await.map_err(|_| Shut)
    }

    /// Runs a brief `action` after a barrier that began after this call, and before any later
    /// [`pass`](Self::pass) returns. If the gate is shut, it is dropped instead.
    pub fn on_passing(&self, action: impl FnOnce() + Send + 'static) {
        _ = self.waiting.send(Box::new(action));
    }
}
