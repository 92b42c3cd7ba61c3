//! `accept` on a member's Unix socket. Outsiders can connect to its path, so the keeper makes the call, and screens what comes.

use std::io;
use std::time::Instant;

use rustix::event::epoll;
use rustix::fs::fstat;
use rustix::io::Errno;
use socket2::SockAddr;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::net::call::{Answer, Call, SIGNAL_POLL};
use crate::net::unix::UnixSockets;

pub(super) async fn accept(call: &Call, unix: &UnixSockets) -> io::Result<Answer> {
    let [_, address_at, length_at, flags, ..] = call.arguments();
    let flags = if call.number() == libc::SYS_accept4 { flags as i32 } else { 0 };
    let (began, first) = (Instant::now(), fstat(call.socket()?)?.st_ino);
    loop {
        let listener = call.socket()?;
        // Another thread has closed it, and its number now belongs to another socket.
        if fstat(&listener)?.st_ino != first {
            return Err(Errno::BADF.into());
        }
        let reserve = |placeholder: &_| call.give(placeholder, None, flags & libc::SOCK_CLOEXEC);
        if let Some((number, client)) = unix.accept(&listener, call.user()?, reserve)? {
            let (socket, peer) = client.unzip();
            if let Some(socket) = socket {
                socket.set_nonblocking(flags & libc::SOCK_NONBLOCK != 0)?;
                call.give(&socket, Some(number), flags & libc::SOCK_CLOEXEC)?;
            }
            let peer = peer.map_or_else(|| SockAddr::unix(""), Ok)?;
            if address_at != 0 {
                let mut room = [0; 4];
                call.read(length_at, &mut room)?;
                let length = peer.len().min(u32::from_ne_bytes(room)) as usize;
                // SAFETY: the address has at least that many bytes.
                call.write(address_at, unsafe {
                    std::slice::from_raw_parts(peer.as_ptr().cast(), length)
                })?;
                call.write(length_at, &peer.len().to_ne_bytes())?;
            }
            return Ok(Answer::Descriptor(number));
        } else if listener.nonblocking()?
            || listener.read_timeout()?.is_some_and(|limit| began.elapsed() >= limit)
        {
            return Err(Errno::AGAIN.into());
        }
        // An epoll watches the listener without keeping it open, so it closes at once if the caller is killed.
        let watch = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        epoll::add(&watch, listener, epoll::EventData::new_u64(0), epoll::EventFlags::IN)?;
        // SAFETY: an `OwnedFd` owns its descriptor.
        let watch = unsafe { AsyncFd::register_with_interest(watch, Interest::READABLE) }?;
        if tokio::time::timeout(SIGNAL_POLL, watch.readable()).await.is_err() {
            call.yield_to_signal()?;
        }
    }
}
