//! A member's call that names a Unix socket by its path. A stream to the outside is relayed, and the rest is refused.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use socket2::Type;

use super::call::{Answer, Call, SIGNAL_POLL};
use super::{Supervisor, guise};
use crate::net::unix::{UnixSockets, is_probed};

/// The first path that the caller may not reach directly.
pub(super) fn first_outside(
    call: &Call,
    unix: &UnixSockets,
    paths: Vec<PathBuf>,
) -> io::Result<Option<PathBuf>> {
    let member = call.socket()?;
    for path in paths {
        if !unix.is_direct(&member, &call.find(&path)?)? {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

/// Answers a call that names a socket outside.
pub(super) async fn hold(supervisor: Arc<Supervisor>, call: Call, path: PathBuf) {
    let connected = connect(&supervisor, &call, &path).await;
    call.answer(connected.map(|()| Answer::Done));
}

async fn connect(supervisor: &Supervisor, call: &Call, path: &Path) -> io::Result<()> {
    let (Supervisor { sides, unix, .. }, member) = (supervisor, call.socket()?);
    if call.number() != libc::SYS_connect || member.r#type()? != Type::STREAM || is_probed(path) {
        return Err(unix.refuse(path));
    } else if member.peer_addr().is_ok() {
        return Err(rustix::io::Errno::ISCONN.into());
    }
    let (blocks, limit) = (!member.nonblocking()?, member.write_timeout()?);
    drop(member);
    sides.pass().await?;
    let began = Instant::now();
    loop {
        let (caller, to) = (call.clone(), path.to_owned());
        let waits = blocks && limit.is_none_or(|limit| began.elapsed() < limit);
        match tokio::task::spawn_blocking(move || guise::dial(&caller, &to)).await? {
            Ok(Some(outside)) => {
                return unix.join(&call.socket()?, outside).map_err(|_| unix.refuse(path));
            }
            Ok(None) => return Err(unix.refuse(path)),
            // The server's queue is full.
            Err(error) if error.kind() == io::ErrorKind::WouldBlock && waits => {}
            Err(error) => return Err(error),
        }
        tokio::time::sleep(SIGNAL_POLL).await;
        call.yield_to_signal()?;
    }
}
