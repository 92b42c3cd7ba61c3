//! How the keeper starts the command: its namespaces, its session, its descriptors and its user.

use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::{fs, io};

use nix::sched::{CloneFlags, setns, unshare};
use nix::unistd::{Pid, getegid, geteuid, getpid, setsid, tcsetpgrp};
use rustix::process::{Resource, Rlimit, ioctl_tiocsctty, setrlimit};

use crate::gate::Gate;
use crate::inherited::{Inherited, StandIns};
use crate::joining::Guest;
use crate::members;
use crate::net::{Network, NetworkOptions};
use crate::plan::{Account, Failure, Plan};
use crate::relay::{Channel, Relays};
use crate::signals::{Blocked, heed_keyboard_stops};

/// A child can report only an error number. This is added to those of entering the run, to tell them from `exec`'s.
const NOT_ENTERED: i32 = 1 << 16;

/// The session of a command that has a terminal. The keeper leads it, since the kernel would not let ^Z
/// stop a command that led its own.
pub(crate) struct Session {
    pub(crate) terminal: OwnedFd,
    pub(crate) in_foreground: bool,
    /// The keyboard could be had, and is left alone until the command reads it.
    pub(crate) may_ask_for_keyboard: bool,
    /// Whether the front leads the caller's session, as the command would have.
    pub(crate) is_login: bool,
}

pub(crate) struct Launch {
    pub(crate) plan: Plan,
    pub(crate) inherited: Inherited,
    pub(crate) stand_ins: StandIns,
    /// The caller's limit on descriptors.
    pub(crate) files: Rlimit,
    pub(crate) blocked: Blocked,
    pub(crate) session: Option<Session>,
    /// The output of the session's terminal.
    pub(crate) screen: Option<Channel>,
}

pub(crate) struct Launched {
    pub(crate) command: Pid,
    pub(crate) session: Option<Session>,
    pub(crate) relays: Relays,
    /// A guest has none of its own.
    pub(crate) network: Option<Network>,
}

/// Without root, only a user namespace allows the others. This process must have one thread.
pub(crate) fn gain_privilege(guest: Option<&Guest>) -> Result<(), Failure> {
    let (user, group) = (geteuid(), getegid());
    let enter = || {
        if let Some(guest) = guest {
            let enter = |it| setns(it, CloneFlags::CLONE_NEWUSER);
            return Ok(guest.user_namespace.iter().try_for_each(enter)?);
        }
        unshare(CloneFlags::CLONE_NEWUSER)?;
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
        fs::write("/proc/self/gid_map", format!("{group} {group} 1"))
    };
    if user.is_root() {
        return Ok(());
    }
    enter().map_err(|error| Failure::Unprivileged(format!("cannot make a user namespace: {error}")))
}

impl Launch {
    pub(crate) async fn start(
        self,
        gate: &Gate,
        guest: Option<&Guest>,
        on_refusal: Box<dyn Fn(&Path) + Send + Sync>,
    ) -> Result<Launched, Failure> {
        let Self { plan, inherited, stand_ins, files, blocked, session, screen } = self;
        let Plan { mut command, account, exempt_sockets, .. } = plan;
        let user = account.as_ref().map(|account| account.user);
        members::become_keeper()?;
        let options = NetworkOptions { exempt_sockets, user, on_refusal };
        let (network, entrance): (_, Box<dyn Fn() -> _ + Send + Sync>) = match guest
            .map(|it| it.entrance.clone())
        {
            Some(entrance) => (None, Box::new(move || entrance.enter())),
            None => {
                let network = Network::start(gate.clone(), options).await.map_err(not_entered)?;
                let entrance = Box::new(network.entrance());
                (Some(network), entrance)
            }
        };
        let mut channels = stand_ins.install()?;
        channels.extend(screen);
        if let Some(session) = &session {
            session.begin(&mut command)?;
        }

        let may_ask = session.as_ref().is_some_and(|session| session.may_ask_for_keyboard);
        let enter = move || {
            entrance()?;
            account.iter().try_for_each(Account::assume)?;
            setrlimit(Resource::Nofile, files)?;
            blocked.restore()?;
            if may_ask { heed_keyboard_stops() } else { Ok(()) }
        };
        let mark = |error: io::Error| {
            io::Error::from_raw_os_error(NOT_ENTERED + error.raw_os_error().unwrap_or(libc::EINVAL))
        };
        // SAFETY: it only makes system calls.
        let spawned = unsafe { command.pre_exec(move || enter().map_err(mark)) }.spawn();
        inherited.close_all();
        let child = spawned.map_err(|error| match error.raw_os_error() {
            Some(code @ NOT_ENTERED..) => {
                not_entered(io::Error::from_raw_os_error(code - NOT_ENTERED))
            }
            Some(code) => Failure::Exec(code),
            None => error.into(),
        })?;
        // Only now, so that a command which does not start leaves the caller's sockets untouched.
        let relays = Relays::start(gate, channels)?;
        if session.is_none() {
            // With no parent in its session, the command's group is orphaned, and so ignores the keyboard's stops.
            _ = setsid();
        }
        _ = std::env::set_current_dir("/");
        Ok(Launched { command: Pid::from_raw(child.id() as i32), session, relays, network })
    }
}

impl Session {
    fn begin(&self, command: &mut Command) -> io::Result<()> {
        setsid()?;
        ioctl_tiocsctty(&self.terminal)?;
        command.process_group(0);
        if self.in_foreground {
            let terminal = self.terminal.try_clone()?;
            // SAFETY: it makes two system calls.
            unsafe { command.pre_exec(move || Ok(tcsetpgrp(&terminal, getpid())?)) };
        }
        Ok(())
    }
}

fn not_entered(error: io::Error) -> Failure {
    match error.kind() {
        io::ErrorKind::ResourceBusy => Failure::Supervised,
        io::ErrorKind::PermissionDenied => Failure::Unprivileged(error.to_string()),
        _ => error.into(),
    }
}
