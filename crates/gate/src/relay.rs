//! Copying between the inside and the outside.

use std::io::{self, Read};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::time::Duration;

use socket2::Socket;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::gate::Gate;

/// Joins two connected stream sockets until both directions have ended. Bytes, an end of file and
/// a reset go inward at once, and outward after passing the gate.
pub async fn relay(gate: &Gate, inside: OwnedFd, outside: OwnedFd) -> io::Result<()> {
    let register = |socket: Socket| {
        socket.set_nonblocking(true)?;
        // SAFETY: a `Socket` owns its descriptor.
        io::Result::Ok(unsafe { AsyncFd::register(socket) }?)
    };
    let (inside, outside) = (register(inside.into())?, register(outside.into())?);
    let copied =
        tokio::try_join!(copy(&inside, &outside, Some(gate)), copy(&outside, &inside, None));
    if copied.is_err() {
        inside.into_inner().set_linger(Some(Duration::ZERO))?;
        outside.get_ref().set_linger(Some(Duration::ZERO))?;
        _ = gate.pass().await;
    }
    copied.map(drop)
}

async fn copy(from: &AsyncFd<Socket>, to: &AsyncFd<Socket>, gate: Option<&Gate>) -> io::Result<()> {
    let mut buffer = vec![0; 256 << 10];
    loop {
        let length = from.async_io(Interest::READABLE, |mut from| from.read(&mut buffer)).await?;
        if let Some(gate) = gate {
            gate.pass().await.map_err(|_| io::ErrorKind::ConnectionAborted)?;
        }
        if length == 0 {
            return to.get_ref().shutdown(Shutdown::Write);
        }
        let mut rest = &buffer[..length];
        while !rest.is_empty() {
            let send = |to: &Socket| to.send_with_flags(rest, libc::MSG_NOSIGNAL);
            rest = &rest[to.async_io(Interest::WRITABLE, send).await?..];
        }
    }
}
