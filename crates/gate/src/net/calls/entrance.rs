//! How a child enters the namespace, and comes under the keeper's supervision.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::thread;

use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use tokio::runtime::Handle;

use super::Supervisor;
use crate::net::call::field;
use crate::net::filter::Program;
use crate::net::policy;

/// A signal then restarts, and does not fail, a call that the keeper has yet to take. Linux 7.3 and earlier reject this.
const SECCOMP_FILTER_FLAG_RESTART_BEFORE_RECV: libc::c_ulong = 1 << 6;

pub(crate) struct Entrance {
    namespace: File,
    program: Program,
    keeper: UnixStream,
}

impl Entrance {
    pub(in crate::net) fn new(supervisor: Arc<Supervisor>) -> io::Result<Entrance> {
        let (namespace, runtime) = (supervisor.sides.namespace.open()?, Handle::current());
        let (keeper, children) = UnixStream::pair()?;
        // On a thread, since whoever spawns the child is blocked until it has entered.
        thread::Builder::new()
            .name("entrance".into())
            .spawn(move || admit(&children, &supervisor, &runtime))?;
        Ok(Entrance { namespace, program: policy::program(), keeper })
    }

    /// What another process needs to have its own children enter.
    pub(in crate::net) fn into_parts(self) -> [OwnedFd; 2] {
        [self.namespace.into(), self.keeper.into()]
    }

    pub(crate) fn from_parts([namespace, keeper]: [OwnedFd; 2]) -> Entrance {
        Entrance { namespace: namespace.into(), program: policy::program(), keeper: keeper.into() }
    }

    /// Runs between `fork` and `exec`, so it makes only system calls.
    pub(crate) fn enter(&self) -> io::Result<()> {
        move_into_link_name_space(self.namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
        let program = libc::sock_fprog {
            len: self.program.len() as u16,
            filter: self.program.as_ptr().cast_mut(),
        };
        // A signal must not restart a call that the keeper has begun to make for the member.
        let flags =
            libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
        let install = |flags: libc::c_ulong| {
            // SAFETY: the kernel only reads `program`, which outlives the call.
            nix::Error::result(unsafe {
                libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program)
            })
        };
        let listener = install(flags | SECCOMP_FILTER_FLAG_RESTART_BEFORE_RECV)
            .or_else(|_| install(flags))? as i32;
        // The keeper fetches the descriptor, since `sendmsg` would now wait for the keeper.
        (&self.keeper).write_all(
            [std::process::id() as i32, listener].map(i32::to_ne_bytes).as_flattened(),
        )?;
        match read_number(&self.keeper)? {
            0 => Ok(()),
            error => Err(io::Error::from_raw_os_error(error)),
        }
    }
}

fn admit(
    mut children: &UnixStream,
    supervisor: &Arc<Supervisor>,
    runtime: &Handle,
) -> io::Result<()> {
    let mut parent = None;
    loop {
        let child = read_number(children)?;
        parent =
            parent.or_else(|| Some(supervisor.sides.keepers.add(field(child, "status", "PPid")?)));
        let (supervisor, runtime) = (supervisor.clone(), runtime.clone());
        let started = fetch(child, read_number(children)?).and_then(|listener| {
            thread::Builder::new().name("supervisor".into()).spawn(move || {
                let _runtime = runtime.enter();
                supervisor.supervise(listener);
            })
        });
        let error = started.err().map_or(0, |error| error.raw_os_error().unwrap_or(libc::EIO));
        children.write_all(&error.to_ne_bytes())?;
    }
}

fn fetch(child: i32, descriptor: i32) -> io::Result<OwnedFd> {
    let child = pidfd_open(Pid::from_raw(child).ok_or(Errno::SRCH)?, PidfdFlags::empty())?;
    Ok(pidfd_getfd(child, descriptor, PidfdGetfdFlags::empty())?)
}

fn read_number(mut stream: &UnixStream) -> io::Result<i32> {
    let mut bytes = [0; 4];
    stream.read_exact(&mut bytes).map(|()| i32::from_ne_bytes(bytes))
}
