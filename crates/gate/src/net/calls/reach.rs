//! A member's call that names a Unix socket by its path. A stream to the outside is relayed, and the rest is refused.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use rustix::io::Errno;
use socket2::Type;

use super::confinement::Rules;
use super::{Supervisor, guise};
use crate::net::call::{Answer, Call, SIGNAL_POLL};
use crate::net::unix::{Place, is_probed};

pub(super) async fn reach(
    supervisor: &Arc<Supervisor>,
    call: &Call,
    paths: Vec<PathBuf>,
) -> io::Result<Answer> {
    for path in paths {
        let (shared, caller, to) = (supervisor.clone(), call.clone(), path.clone());
        let locate = move || {
            let (socket, lookup) = (caller.socket()?, caller.start_of(&to)?);
            match lookup.finish().and_then(|file| shared.unix.locate(&socket, &file)) {
                // The kernel will look these up again, with the caller's rights.
                Ok(place @ (Place::Exempt | Place::Inside { .. })) => Ok(place),
                _ if !guise::may_reach(&caller, &lookup)? => Err(Errno::ACCESS.into()),
                found => found,
            }
        };
        // A path may lead through a filesystem that is slow to answer.
        match tokio::task::spawn_blocking(locate).await?? {
            Place::Exempt => {}
            // A socket that members have closed must not seem open to them.
            Place::Inside { sockets } => supervisor.kept.prune(Some(&sockets)).await?,
            Place::Outside => return connect(supervisor, call, &path).await.map(|()| Answer::Done),
        }
    }
    Ok(Answer::GoAhead)
}

async fn connect(supervisor: &Supervisor, call: &Call, path: &Path) -> io::Result<()> {
    let (Supervisor { sides, unix, .. }, member) = (supervisor, call.socket()?);
    if call.number() != libc::SYS_connect || member.r#type()? != Type::STREAM || is_probed(path) {
        return Err(unix.refuse(path));
    } else if member.peer_addr().is_ok() {
        return Err(Errno::ISCONN.into());
    } else if supervisor.confinement.may_have(call, Rules::SocketPaths) {
        // The keeper would dial, and cannot take on such rules.
        return Err(unix.refuse(path));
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
                return unix
                    .join(&call.socket()?, call.user()?, outside)
                    .map_err(|_| unix.refuse(path));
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
