//! One direction of a relay.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::end::{Chunk, End, PIECE_BYTES, Sink};
use crate::gate::{Gate, Passing, Room};

/// What a piece costs besides its bytes, so that a stream of single bytes meets the run's bound too.
const PIECE_OVERHEAD_BYTES: usize = 256;
/// The kernel drops what a closed TCP socket has yet to send, once that has waited for some five minutes.
const LOOK_FOR_ORPHAN: Duration = Duration::from_secs(30);

/// Why a copy has stopped. All that came before has been written, unless it says otherwise.
pub(super) enum Stop {
    Ended,
    Reset,
    Unwritable(io::Error),
    Shut,
}

/// Each is answered once all that had been written inside, when it was sent, has left.
pub(super) type Flushes = mpsc::UnboundedReceiver<oneshot::Sender<()>>;

pub(super) async fn inward(from: &End, to: &End) -> Stop {
    loop {
        let read = from.read().await;
        let is_bulk = read.as_ref().is_ok_and(|chunk| chunk.bytes.len() == PIECE_BYTES);
        if let Some(stop) = deliver(read, to).await {
            return stop;
        } else if is_bulk && let Err(error) = to.splice_from(from).await {
            return Stop::Unwritable(error);
        }
    }
}

/// Reads, passes the gate, and writes. It reads up to `ahead_bytes` while it waits at the gate, so that
/// barriers do not cap its throughput, but nothing while it waits for `to`, so a slow reader is felt inside.
pub(super) async fn outward(
    gate: &Gate,
    from: &End,
    to: &impl Sink,
    ahead_bytes: usize,
    mut flushes: Option<&mut Flushes>,
) -> Stop {
    let mut held = Held { gate, pieces: VecDeque::new(), bytes: 0, is_complete: false };
    let mut orphan = Orphan { from, next_look: Some(Instant::now() + LOOK_FOR_ORPHAN) };
    loop {
        let has_room = held.pieces.is_empty() || held.bytes < ahead_bytes && gate.has_room();
        tokio::select! {
            biased;
            Some(flush) = async { flushes.as_mut()?.recv().await } => {
                held.take_all_from(from);
                held.push(Piece::Flush(flush));
            }
            Some(passed) = async { Some((&mut held.pieces.front_mut()?.0).await) } => {
                let (Ok(()), Some((_, piece, room))) = (passed, held.pieces.pop_front()) else {
                    return Stop::Shut;
                };
                held.bytes -= room.bytes - PIECE_OVERHEAD_BYTES;
                match piece {
                    Piece::Flush(flush) => match to.confirm().await {
                        Ok(()) => _ = flush.send(()),
                        Err(error) => return Stop::Unwritable(error),
                    },
                    Piece::Read(read) => {
                        let mut delivery = pin!(deliver(read, to));
                        loop {
                            tokio::select! {
                                biased;
                                stop = &mut delivery => match stop {
                                    Some(stop) => return stop,
                                    None => break,
                                },
                                read = orphan.read(), if !held.is_complete => held.push(Piece::Read(read)),
                            }
                        }
                    }
                }
            }
            read = from.read(), if has_room && !held.is_complete => held.push(Piece::Read(read)),
            read = orphan.read(), if !has_room && !held.is_complete => held.push(Piece::Read(read)),
        }
    }
}

/// Reads a stream that there is no room for, once its member has closed it. The socket's buffers bound what is left.
struct Orphan<'a> {
    from: &'a End,
    next_look: Option<Instant>,
}

impl Orphan<'_> {
    async fn read(&mut self) -> io::Result<Chunk> {
        while let Some(next_look) = self.next_look {
            sleep_until(next_look).await;
            self.next_look = (!(self.from.has_left)()).then(|| Instant::now() + LOOK_FOR_ORPHAN);
        }
        self.from.read().await
    }
}

async fn deliver(read: io::Result<Chunk>, to: &impl Sink) -> Option<Stop> {
    match read {
        Ok(chunk) if chunk.bytes.is_empty() => {
            Some(to.confirm().await.map_or_else(Stop::Unwritable, |()| Stop::Ended))
        }
        Ok(chunk) => to.write(chunk).await.err().map(Stop::Unwritable),
        Err(_) => Some(Stop::Reset),
    }
}

enum Piece {
    Read(io::Result<Chunk>),
    Flush(oneshot::Sender<()>),
}

/// What one stream has waiting at the gate.
struct Held<'a> {
    gate: &'a Gate,
    pieces: VecDeque<(Passing, Piece, Room)>,
    bytes: usize,
    /// The stream's end is among the pieces.
    is_complete: bool,
}

impl Held<'_> {
    fn push(&mut self, piece: Piece) {
        let mut bytes = PIECE_OVERHEAD_BYTES;
        match &piece {
            Piece::Read(Ok(read)) if !read.bytes.is_empty() => bytes += read.bytes.len(),
            Piece::Read(_) => self.is_complete = true,
            Piece::Flush(_) => {}
        }
        self.bytes += bytes - PIECE_OVERHEAD_BYTES;
        self.pieces.push_back((self.gate.pass(), piece, self.gate.take_room(bytes)));
    }

    /// Takes all that the kernel has now, but does not chase a program that goes on writing.
    fn take_all_from(&mut self, from: &End) {
        // A terminal counts only its first 4 KiB.
        let mut left = rustix::io::ioctl_fionread(from).unwrap_or(0) as usize + PIECE_BYTES;
        while left > 0 && !self.is_complete {
            let read = from.read_now();
            match &read {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                read => left = left.saturating_sub(read.as_ref().map_or(0, |it| it.bytes.len())),
            }
            self.push(Piece::Read(read));
        }
    }
}
