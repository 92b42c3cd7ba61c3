//! Copying between the inside and the outside.

mod copy;
mod end;
mod ending;
mod sockets;

pub(crate) use ending::Ending;

use std::io::{self, ErrorKind};
use std::os::fd::{OwnedFd, RawFd};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::fs::{FileType, fstat};
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::TaskTracker;

use crate::gate::Gate;
use copy::{Flushes, Stop};
pub(crate) use end::is_deserted;
use end::{Blocking, End, deserted};
pub(crate) use sockets::relay;

/// All that is held must still scroll past after an interrupt.
const TERMINAL_AHEAD_BYTES: usize = 1 << 20;

/// The keeper's end of what the command has in the place of `outside`.
pub(crate) struct Channel {
    pub(crate) kind: Kind,
    pub(crate) inside: OwnedFd,
    pub(crate) outside: OwnedFd,
}

#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Terminal,
    Socket,
    /// A pipe or a file, which the command has under this number.
    Output(RawFd),
}

/// The relays of the descriptors that the command inherits.
#[derive(Default)]
pub(crate) struct Relays {
    tasks: TaskTracker,
    flushes: Vec<(Kind, mpsc::UnboundedSender<oneshot::Sender<()>>)>,
    unwritten: Arc<Mutex<Option<(RawFd, io::Error)>>>,
}

impl Relays {
    pub(crate) fn start(gate: &Gate, channels: Vec<Channel>) -> io::Result<Self> {
        let mut relays = Self::default();
        for channel in channels {
            let (flush, flushes) = mpsc::unbounded_channel();
            relays.flushes.push((channel.kind, flush));
            relays.add(gate.clone(), channel, flushes)?;
        }
        relays.tasks.close();
        Ok(relays)
    }

    fn add(&self, gate: Gate, channel: Channel, mut flushes: Flushes) -> io::Result<()> {
        let Channel { kind, inside, outside } = channel;
        let ahead_bytes = match kind {
            Kind::Terminal => TERMINAL_AHEAD_BYTES,
            Kind::Output(_) => sockets::AHEAD_BYTES,
            Kind::Socket => {
                let (inside, outside) = (End::socket(inside)?, End::socket(outside)?);
                self.tasks.spawn(async move {
                    sockets::relay_inherited(&gate, &inside, &outside, flushes).await
                });
                return Ok(());
            }
        };
        // A file takes a write of any length whole.
        let is_file = FileType::from_raw_mode(fstat(&outside)?.st_mode).is_file();
        let inside = End::own(inside, matches!(kind, Kind::Output(_)) && !is_file)?;
        let outside = Blocking::new(outside, matches!(kind, Kind::Terminal), is_file);
        let unwritten = self.unwritten.clone();
        self.tasks.spawn(async move {
            // Closing the inside gives members the broken pipe, or the hang-up.
            let stop = tokio::select! {
                stop = copy::outward(&gate, &inside, &outside, ahead_bytes, Some(&mut flushes)) => stop,
                () = deserted(&outside.descriptor) => return,
            };
            if let (Kind::Output(number), Stop::Unwritable(error)) = (kind, stop)
                && !matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset)
            {
                unwritten.lock().get_or_insert((number, error));
            }
        });
        Ok(())
    }

    /// Waits until all that members have written so far has left, or never can.
    pub(crate) async fn flush(&self) {
        self.flush_those(|_| true).await;
    }

    /// The same for the terminal alone. When a job is stopped, so are the readers of its pipes.
    pub(crate) async fn flush_terminal(&self) {
        self.flush_those(|kind| matches!(kind, Kind::Terminal)).await;
    }

    async fn flush_those(&self, is_chosen: fn(Kind) -> bool) {
        let mut asked = Vec::new();
        for (_, relay) in self.flushes.iter().filter(|(kind, _)| is_chosen(*kind)) {
            let (flush, flushed) = oneshot::channel();
            _ = relay.send(flush);
            asked.push((flushed, relay));
        }
        for (flushed, relay) in asked {
            // A flush that is sent just as its relay ends can stay in the queue, neither answered nor dropped.
            tokio::select! {
                Ok(()) = flushed => {}
                () = relay.closed() => {}
            }
        }
    }

    /// Whether a copy of any was still open inside at the last flush.
    pub(crate) fn is_any_open(&self) -> bool {
        self.flushes.iter().any(|(_, relay)| !relay.is_closed())
    }

    /// Waits until every copy of the descriptors has been closed inside, and all has left.
    pub(crate) async fn finish(&self) {
        self.tasks.wait().await;
    }

    /// A descriptor whose file refused bytes that a member believes it has written, as a full disk does.
    pub(crate) fn take_unwritten(&self) -> Option<(RawFd, io::Error)> {
        self.unwritten.lock().take()
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    #[test]
    fn a_flush_that_is_stranded_in_an_ended_relays_queue_returns() {
        let (flush, mut queue) = mpsc::unbounded_channel();
        let relays = Relays { flushes: vec![(Kind::Output(1), flush)], ..Relays::default() };
        let (mut flushing, mut context) =
            (pin!(relays.flush()), Context::from_waker(Waker::noop()));
        assert!(flushing.as_mut().poll(&mut context).is_pending());
        queue.close();
        assert!(flushing.poll(&mut context).is_ready());
    }
}
