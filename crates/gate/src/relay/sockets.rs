//! Both directions of a connection, and how each way of ending it is passed on.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::pin::pin;
use std::time::Duration;

use rustix::net::sockopt::{set_socket_keepalive, set_socket_linger, set_tcp_keepidle};
use rustix::net::{Shutdown, shutdown};
use tokio::time::{Instant, sleep};

use super::copy::{self, Flushes, Stop};
use super::end::{End, deserted, is_deserted};
use crate::gate::Gate;

/// A piece waits for at most two barriers, so at 30 ms each this allows over 250 MB a second.
pub(super) const AHEAD_BYTES: usize = 16 << 20;
/// TCP does not say whether a member has closed its socket or only shut it for writing. A probe does.
const PROBE_AFTER: Duration = Duration::from_secs(60);
/// A reset discards what is unsent, so it waits for a peer that reads at least this often.
const RESET_PATIENCE: Duration = Duration::from_secs(2);

/// Joins two connected stream sockets until both directions have ended. Bytes, an end of file and
/// a reset go inward at once, and outward after passing the gate.
/// Once `no_members` resolves, it no longer waits for a peer that never closes.
pub async fn relay(
    gate: &Gate,
    inside: OwnedFd,
    outside: OwnedFd,
    no_members: impl Future<Output = ()>,
) -> io::Result<()> {
    let (inside, outside) = (End::socket(inside)?, End::socket(outside)?);
    let mut joined = pin!(join(gate, &inside, &outside, None));
    tokio::select! {
        outcome = &mut joined => return outcome,
        () = no_members => { _ = shutdown(&outside, Shutdown::Read) }
    }
    joined.await
}

/// Only an inherited socket has `flushes`.
pub(super) async fn join(
    gate: &Gate,
    inside: &End,
    outside: &End,
    flushes: Option<Flushes>,
) -> io::Result<()> {
    let linger = |time| [inside, outside].iter().try_for_each(|end| set_socket_linger(end, time));
    // However this ends, even by the keeper's death, a stream that was cut short must not look whole.
    linger(Some(Duration::ZERO))?;
    let stop = copy_both_ways(gate, inside, outside, flushes).await;
    gate.pass().await.map_err(|_| io::ErrorKind::ConnectionAborted)?;
    if let Stop::Ended = stop {
        return Ok(linger(None)?);
    }
    tokio::join!(sent(inside), sent(outside));
    Err(io::ErrorKind::ConnectionReset.into())
}

async fn copy_both_ways(
    gate: &Gate,
    inside: &End,
    outside: &End,
    flushes: Option<Flushes>,
) -> Stop {
    let is_inherited = flushes.is_some();
    let mut outward = pin!(async {
        let mut flushes = flushes;
        let stop = copy::outward(gate, inside, outside, AHEAD_BYTES, flushes.as_mut()).await;
        // The caller may go on writing to its socket after the command has closed its own copy.
        if matches!(stop, Stop::Ended) && !(is_inherited && is_deserted(inside)) {
            _ = shutdown(outside, Shutdown::Write);
        }
        stop
    });
    let mut inward = pin!(async {
        let stop = copy::inward(outside, inside).await;
        if let Stop::Ended = stop {
            _ = shutdown(inside, Shutdown::Write);
        }
        stop
    });
    tokio::select! {
        stop = &mut outward => match stop {
            Stop::Ended => {
                _ = set_tcp_keepidle(inside, PROBE_AFTER).and(set_socket_keepalive(inside, true));
                tokio::select! {
                    biased;
                    stop = inward => stop,
                    () = deserted(inside) => Stop::Ended,
                }
            }
            Stop::Unwritable(_) => {
                discard_during(inside, inward).await;
                stop
            }
            Stop::Reset | Stop::Shut => stop,
        },
        stop = &mut inward => match stop {
            Stop::Ended => outward.await,
            // The rest of the input is the caller's.
            Stop::Unwritable(_) if is_inherited => outward.await,
            Stop::Unwritable(_) => {
                discard_during(outside, outward).await;
                stop
            }
            Stop::Reset | Stop::Shut => stop,
        },
    }
}

/// A program that is stuck in a write to a peer that has gone would never read that peer's last words.
async fn discard_during(from: &End, last_words: impl Future<Output = Stop>) {
    let discard = async {
        while from.read().await.is_ok_and(|bytes| !bytes.is_empty()) {}
        std::future::pending().await
    };
    tokio::select! {
        _ = last_words => {}
        () = discard => {}
    }
}

async fn sent(socket: &End) {
    let (mut least, mut since) = (libc::c_int::MAX, Instant::now());
    while !is_deserted(socket) && since.elapsed() < RESET_PATIENCE {
        let mut unsent: libc::c_int = 0;
        // SAFETY: it writes one integer. It fails for a Unix socket, which has nothing unsent.
        unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::SIOCOUTQNSD as _, &mut unsent) };
        if unsent == 0 {
            return;
        } else if unsent < least {
            (least, since) = (unsent, Instant::now());
        }
        sleep(Duration::from_millis(5)).await;
    }
}
