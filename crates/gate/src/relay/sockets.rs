//! Both directions of a connection, and how each way of ending it is passed on.

use std::future::pending;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::pin;
use std::time::Duration;

use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::SndBufForce;
use rustix::net::sockopt::{
    set_socket_keepalive, set_socket_linger, set_socket_oobinline, set_tcp_keepidle, socket_linger,
    socket_oobinline,
};
use rustix::net::{Shutdown, shutdown};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::copy::{self, Flushes, Stop};
use super::end::{End, deserted, is_deserted};
use super::ending::{Duty, Ending};
use crate::gate::Gate;
use crate::user::User;

/// A piece waits for at most two barriers, so at 30 ms each this allows over 250 MB a second.
pub(super) const AHEAD_BYTES: usize = 16 << 20;
/// More than a relay and the sockets inside can hold.
const REST_BYTES_MAX: usize = 256 << 20;
/// TCP does not say whether a member has closed its socket or only shut it for writing. A probe does.
const PROBE_AFTER: Duration = Duration::from_secs(60);
/// A reset discards what is unsent, so it waits for a peer that reads at least this often.
const RESET_PATIENCE: Duration = Duration::from_secs(2);
/// The end of a run waits for a peer that reads at least this often.
const END_PATIENCE: Duration = Duration::from_secs(5);
/// The kernel does not say when a peer has taken bytes, so the keeper looks, ever less often.
const PAUSES: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(250)];
/// What the end of a stream counts for among the bytes that TCP confirms. A peer is in no hurry to confirm it.
const END_OF_FILE: usize = 1;
/// With this, closing a socket resets it.
const RESETS: Option<Duration> = Some(Duration::ZERO);

/// Joins two connected stream sockets until both directions have ended. Bytes, an end of file and
/// a reset go inward at once, and outward after passing the gate. `has_left` says whether the member has closed its end,
/// and `members_queue` how much that has yet to hand over.
///
/// Once no member is left, it no longer waits for a peer that never closes. If the peer does not read
/// either, it says so to its `duty`, and carries on. A Unix socket's `users` are the member's and the peer's.
pub(crate) async fn relay(
    gate: &Gate,
    [inside, outside]: [OwnedFd; 2],
    has_left: impl Fn() -> bool + Send + Sync + 'static,
    members_queue: impl Fn() -> usize,
    users: Option<[User; 2]>,
    duty: Duty,
) -> io::Result<()> {
    let Ending { command_ended, no_members, holding, .. } = &*duty.ending;
    let (mut inside, mut outside) = (End::socket(inside)?, End::socket(outside)?);
    inside.has_left = Box::new(has_left);
    if let Some([member, peer]) = users {
        outside.speak_for(member);
        inside.speak_for(peer);
    }
    [&mut inside, &mut outside].into_iter().for_each(End::keep_last_byte);
    let (inside, outside) = (&inside, &outside);
    [inside, outside].into_iter().try_for_each(prepare)?;
    let written = CancellationToken::new();
    let on_written = || {
        written.cancel();
        duty.discharge();
    };
    let mut joined = pin!(async {
        let stop = tokio::select! {
            stop = copy_both_ways(gate, inside, outside, None, no_members.cancelled(), on_written) => stop,
            never = follow_refusal(gate, inside, outside) => never,
            never = inside.follow_reader(outside) => never,
            never = outside.follow_reader(inside) => never,
        };
        // Unix sockets that have both been shut for writing can still be closed with bytes unread.
        let (ends, since) = ([inside, outside], Instant::now());
        while ends.iter().all(|end| end.is_unix() && is_deserted(end) && !end.is_reset())
            && ends.iter().any(|end| end.backlog().is_some())
            && !no_members.is_cancelled()
        {
            pause(since).await;
        }
        gate.pass().await.map_err(|_| io::ErrorKind::ConnectionAborted)?;
        if inside.is_unix() {
            inside.drop_last_byte_if_sent(outside);
            if !inside.is_reset() {
                discard_unread(outside);
                outside.drop_last_byte();
            }
            return Ok(());
        } else if let Stop::Ended = stop {
            // Any word from the peer would make a closed socket drop the rest.
            discard_during(outside, confirmed(outside, END_OF_FILE)).await;
            discard_unread(outside);
            return [inside, outside].iter().try_for_each(|end| Ok(set_socket_linger(end, None)?));
        }
        tokio::join!(ready_for_reset(inside), ready_for_reset(outside));
        Ok(set_socket_linger(outside, RESETS)?)
    });
    let stall = async {
        no_members.run_until_cancelled(command_ended.cancelled()).await;
        // A program that is left behind may go on writing for ever.
        if !inside.is_finished() {
            tokio::select! {
                () = no_members.cancelled() => {}
                () = caught_up(inside, outside, members_queue) => duty.discharge(),
                () = stalled(outside, END_PATIENCE) => return duty.note_stall(),
            }
            no_members.cancelled().await;
        }
        stalled(outside, END_PATIENCE).await;
        // The keeper may be killed once the status is told, so the kernel gets the rest, if it lets us force that.
        if setsockopt(outside, SndBufForce, &REST_BYTES_MAX).is_ok() && gate.pass().await.is_ok() {
            written.run_until_cancelled(stalled(outside, END_PATIENCE)).await;
        }
        let _holding = (!written.is_cancelled()).then(|| holding.token());
        duty.note_stall();
        written.cancelled().await;
    };
    tokio::select! {
        outcome = &mut joined => return outcome,
        () = stall => {}
    }
    joined.await
}

/// The same for the caller's socket, which gets its options back unless the gate is shut.
pub(super) async fn relay_inherited(
    gate: &Gate,
    inside: &End,
    outside: &End,
    flushes: Flushes,
) -> io::Result<()> {
    // Another run that shares the socket may have set it to reset, and may end first.
    let linger = socket_linger(outside)?.filter(|time| !time.is_zero());
    let is_inline = socket_oobinline(outside)?;
    [inside, outside].into_iter().try_for_each(prepare)?;
    copy_both_ways(gate, inside, outside, Some(flushes), pending(), || ()).await;
    gate.pass().await.map_err(|_| io::ErrorKind::ConnectionAborted)?;
    Ok(set_socket_linger(outside, linger).and(set_socket_oobinline(outside, is_inline))?)
}

fn prepare(end: &End) -> io::Result<()> {
    // However this ends, even by the keeper's death, a stream that was cut short must not look whole.
    set_socket_linger(end, RESETS)?;
    // Otherwise a read skips an urgent byte.
    Ok(set_socket_oobinline(end, true)?)
}

async fn copy_both_ways(
    gate: &Gate,
    inside: &End,
    outside: &End,
    flushes: Option<Flushes>,
    no_members: impl Future<Output = ()>,
    on_written: impl FnOnce(),
) -> Stop {
    let is_inherited = flushes.is_some();
    let mut outward = pin!(async {
        let mut flushes = flushes;
        let stop = tokio::select! {
            biased;
            stop = copy::outward(gate, inside, outside, AHEAD_BYTES, flushes.as_mut()) => stop,
            () = outside.refuses_writes() => Stop::Unwritable(io::ErrorKind::BrokenPipe.into()),
        };
        // The member's next write fails, as it would have on the peer's own socket.
        if matches!(stop, Stop::Unwritable(_)) && inside.is_unix() {
            _ = shutdown(inside, Shutdown::Read);
        }
        // The caller may go on writing to its socket after the command has closed its own copy.
        if matches!(stop, Stop::Ended) && !(is_inherited && is_deserted(inside)) {
            _ = shutdown(outside, Shutdown::Write);
        }
        // The kernel has the whole stream, and must deliver it even if the keeper is killed.
        if let Stop::Ended = stop {
            _ = set_socket_linger(outside, None);
        }
        on_written();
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
                let is_refused = tokio::select! {
                    biased;
                    stop = inward => match stop {
                        Stop::Unwritable(_) => true,
                        stop => return stop,
                    },
                    is_refused = departure(inside) => is_refused,
                    () = no_members => false,
                };
                // With bytes still unsent, the member might not have ended yet on the host.
                if !is_refused || is_inherited || outside.unsent() > 0 {
                    return Stop::Ended;
                }
                discard_during(outside, confirmed(outside, END_OF_FILE)).await;
                Stop::Reset
            }
            Stop::Unwritable(_) => tokio::select! {
                _ = discard_during(inside, inward) => stop,
                () = deserted(inside) => stop,
            },
            Stop::Reset | Stop::Shut => stop,
        },
        stop = &mut inward => match stop {
            Stop::Ended => outward.await,
            // The rest of the input is the caller's.
            Stop::Unwritable(_) if is_inherited => outward.await,
            Stop::Unwritable(_) => discard_during(outside, outward).await,
            Stop::Reset | Stop::Shut => stop,
        },
    }
}

/// Resolves once the peer's kernel has all that members have written by now, which a reset would then not discard.
async fn caught_up(inside: &End, outside: &End, members_queue: impl Fn() -> usize) {
    let (since, mut written) = (Instant::now(), usize::MAX);
    loop {
        // In this order no byte is missed, and one that is counted twice is not next time.
        written = written.min(members_queue() + inside.arrived_bytes());
        if outside.confirmed_bytes() >= written {
            return;
        }
        pause(since).await;
    }
}

/// Has a peer's writes fail once the member has shut its Unix socket for reading.
async fn follow_refusal<T>(gate: &Gate, inside: &End, outside: &End) -> T {
    if inside.is_unix() {
        inside.refuses_writes().await;
        // A close is passed on after the member's last bytes.
        if !is_deserted(inside) && gate.pass().await.is_ok() {
            _ = shutdown(outside, Shutdown::Read);
        }
    }
    pending().await
}

/// Resolves once a member that has ended its output has also closed its socket. Says whether it has reset it by itself.
async fn departure(inside: &End) -> bool {
    if timeout(PROBE_AFTER, deserted(inside)).await.is_ok() {
        return !inside.is_unix();
    }
    _ = set_tcp_keepidle(inside, PROBE_AFTER).and(set_socket_keepalive(inside, true));
    deserted(inside).await;
    false
}

/// A program that is stuck in a write to a peer that has gone would never read that peer's last words.
async fn discard_during<T>(from: &End, last_words: impl Future<Output = T>) -> T {
    let discard = async {
        while from.read().await.is_ok_and(|chunk| !chunk.bytes.is_empty()) {}
        pending().await
    };
    tokio::select! {
        outcome = last_words => outcome,
        outcome = discard => outcome,
    }
}

/// A socket that is closed with anything unread is reset. This does not chase a peer that goes on writing.
fn discard_unread(from: &End) {
    let mut left = rustix::io::ioctl_fionread(from).unwrap_or(0) as usize;
    while left > 0
        && let Ok(length @ 1..) = from.read_now().map(|chunk| chunk.bytes.len())
    {
        left = left.saturating_sub(length);
    }
}

async fn ready_for_reset(socket: &End) {
    tokio::select! {
        () = confirmed(socket, 0) => {}
        () = stalled(socket, RESET_PATIENCE) => {}
    }
}

/// Resolves once the peer's kernel has all but `spared` of what was written, or nothing more can come from it.
async fn confirmed(socket: &End, spared: usize) {
    let since = Instant::now();
    while socket.unconfirmed() > spared && !is_deserted(socket) {
        pause(since).await;
    }
}

/// Resolves once bytes have waited for the peer, which has taken none, for `patience`.
async fn stalled(socket: &End, patience: Duration) {
    let (began, mut since, mut last) = (Instant::now(), Instant::now(), None);
    while since.elapsed() < patience {
        pause(began).await;
        let backlog = socket.backlog();
        if std::mem::replace(&mut last, backlog) != backlog || backlog.is_none() {
            since = Instant::now();
        }
    }
}

async fn pause(began: Instant) {
    sleep((began.elapsed() / 8).clamp(PAUSES[0], PAUSES[1])).await;
}
