//! How a child enters the namespace, and comes under the keeper's supervision.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Weak};
use std::thread;

use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space, set_no_new_privs};
use tokio::runtime::Handle;

use super::Supervisor;
use crate::net::call::{Origin, field};
use crate::net::filter::Program;
use crate::net::policy;

/// A signal then restarts, and does not fail, a call that the keeper has yet to take. Linux 7.3 and earlier reject this.
const SECCOMP_FILTER_FLAG_RESTART_BEFORE_RECV: libc::c_ulong = 1 << 6;

pub(crate) struct Entrance {
    namespace: File,
    /// Entering the namespace takes the right that making it took.
    may_enter: bool,
    program: Program,
    keeper: UnixStream,
    /// The other end of that, if it is in this process.
    children: Weak<UnixStream>,
}

impl Entrance {
    /// One that is for `another_user` takes only that user's processes.
    pub(in crate::net) fn new(
        supervisor: Arc<Supervisor>,
        another_user: Option<u32>,
        origin: Origin,
    ) -> io::Result<Entrance> {
        let (namespace, runtime) = (supervisor.sides.namespace.open()?, Handle::current());
        let (keeper, children) = UnixStream::pair()?;
        let children = Arc::new(children);
        let entrance =
            Entrance::from_parts([namespace.into(), keeper.into()], another_user.is_none());
        let entrance = Entrance { children: Arc::downgrade(&children), ..entrance };
        // On a thread, since whoever spawns the child is blocked until it has entered.
        thread::Builder::new()
            .name("entrance".into())
            .spawn(move || admit(&children, another_user, &origin, &supervisor, &runtime))?;
        Ok(entrance)
    }

    /// What another process needs to have its own children enter.
    pub(in crate::net) fn into_parts(self) -> [OwnedFd; 2] {
        [self.namespace.into(), self.keeper.into()]
    }

    pub(crate) fn from_parts([namespace, keeper]: [OwnedFd; 2], may_enter: bool) -> Entrance {
        let program = policy::program(may_enter);
        Entrance {
            namespace: namespace.into(),
            may_enter,
            program,
            keeper: keeper.into(),
            children: Weak::new(),
        }
    }

    /// Runs between `fork` and `exec`, so it makes only system calls.
    pub(crate) fn enter(&self) -> io::Result<()> {
        // With its copy of that end, the child would wait for ever for a keeper that has been killed.
        let children = self.children.upgrade().map(ManuallyDrop::new);
        if let Some(children) = &children {
            // SAFETY: the thread that owns it is not in this process, and nothing here drops it.
            unsafe { libc::close(children.as_raw_fd()) };
        }
        match self.may_enter {
            true => {
                move_into_link_name_space(self.namespace.as_fd(), Some(LinkNameSpaceType::Network))?
            }
            // Without privilege, a filter takes this.
            false => set_no_new_privs(true)?,
        }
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
        // While the child has this, a call that the filter stops would wait for ever if the keeper has gone.
        // SAFETY: the descriptor is new.
        let _listener = unsafe { OwnedFd::from_raw_fd(listener) };
        // The keeper fetches the descriptor, since `sendmsg` would now wait for the keeper.
        let request = [std::process::id() as i32, listener].map(i32::to_ne_bytes);
        match (&self.keeper)
            .write_all(request.as_flattened())
            .and_then(|()| read_number(&self.keeper))
        {
            Ok(0) => Ok(()),
            Ok(error) => Err(io::Error::from_raw_os_error(error)),
            // Its parent has gone, so an attempt to report that would abort it.
            // SAFETY: it only ends this child.
            Err(_) if children.is_some() => unsafe { libc::_exit(125) },
            Err(error) => Err(error),
        }
    }
}

fn admit(
    mut children: &UnixStream,
    another_user: Option<u32>,
    origin: &Origin,
    supervisor: &Arc<Supervisor>,
    runtime: &Handle,
) -> io::Result<()> {
    let mut parent = None;
    loop {
        let child = read_number(children)?;
        parent =
            parent.or_else(|| Some(supervisor.sides.keepers.add(field(child, "status", "PPid")?)));
        let (supervisor, runtime, origin) = (supervisor.clone(), runtime.clone(), origin.clone());
        let started = fetch(child, read_number(children)?, another_user).and_then(|listener| {
            thread::Builder::new().name("supervisor".into()).spawn(move || {
                let _runtime = runtime.enter();
                supervisor.supervise(listener, origin);
            })
        });
        let error = started.err().map_or(0, |error| error.raw_os_error().unwrap_or(libc::EIO));
        children.write_all(&error.to_ne_bytes())?;
    }
}

fn fetch(child: i32, descriptor: i32, another_user: Option<u32>) -> io::Result<OwnedFd> {
    let process = pidfd_open(Pid::from_raw(child).ok_or(Errno::SRCH)?, PidfdFlags::empty())?;
    // Root's keeper could take any descriptor of any process. This directory is root's if the process has gained a privilege.
    if let Some(user) = another_user
        && fs::metadata(format!("/proc/{child}/fd"))?.uid() != user
    {
        return Err(Errno::PERM.into());
    }
    let listener = pidfd_getfd(process, descriptor, PidfdGetfdFlags::empty())?;
    let kind = fs::read_link(format!("/proc/self/fd/{}", listener.as_raw_fd()))?;
    if kind.as_os_str() == "anon_inode:seccomp notify" {
        Ok(listener)
    } else {
        Err(Errno::BADF.into())
    }
}

fn read_number(mut stream: &UnixStream) -> io::Result<i32> {
    let mut bytes = [0; 4];
    stream.read_exact(&mut bytes).map(|()| i32::from_ne_bytes(bytes))
}
