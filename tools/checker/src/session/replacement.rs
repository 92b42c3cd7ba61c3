//! Replacing a session's daemon, while its programs go on.

use std::fs;
use std::process::{Command, ExitStatus};
use std::time::Duration;

use rustix::mount::{UnmountFlags, unmount};
use rustix::process::Signal;

use super::{PATIENCE, Session};
use crate::history::{Fault, FaultKind, now};
use crate::process;

impl Session<'_> {
    pub(crate) fn replace_daemon(&mut self, label: &str, kills: bool) {
        let (mut fault, old) = (self.kill_fault(label, now()), self.daemon_id());
        if kills {
            process::signal(old, Signal::KILL);
            fault.in_force = now();
        } else {
            let mut upgrade = Command::new(&self.machine.volume.tarn);
            upgrade.arg("upgrade").arg(self.machine.mount_point());
            if let Err(error) = process::run(&mut upgrade, PATIENCE) {
                // It may be refused while another fault lasts, so refusals are counted apart. They may have committed files too.
                let (kind, label) = (FaultKind::Nuisance, format!("{label}, refused"));
                self.recorder.fault(Fault { kind, label, ended: now(), ..fault });
                let complaint = format!("{error:#}");
                eprintln!("{complaint}");
                return self.inspect(complaint.contains("The old daemon goes on."), &complaint);
            }
        }
        let heir = || {
            let id = fs::read_to_string(self.machine.pid_file()).ok()?.trim().parse().ok();
            id.filter(|id| *id != old)
        };
        self.inspect(process::wait_until(PATIENCE, || heir().is_some()), "no heir has started");
        self.heir = heir().or(self.heir);
        let kind = if kills { FaultKind::Replacement } else { FaultKind::Nuisance };
        let began = fault.began;
        self.recorder.fault(Fault { kind, ended: now(), ..fault });
        if kills {
            self.outlast_stop(began);
        }
    }

    /// Kills the daemon, and first any sentinel that would replace it.
    pub(super) fn kill_for_good(&mut self) {
        let kills_sentinel = self.machine.mount_flags.iter().any(|flag| flag == "--restart");
        if kills_sentinel {
            let children =
                fs::read_to_string(format!("/proc/{0}/task/{0}/children", self.daemon_id()));
            let children = children.unwrap_or_default();
            children
                .split_whitespace()
                .flat_map(str::parse)
                .for_each(|it| process::signal(it, Signal::KILL));
        }
        self.heir.inspect(|heir| process::signal(*heir, Signal::KILL));
        self.daemon.kill().ok();
        if kills_sentinel {
            // Nobody is left to end the connection, which a thread in a notification can keep open for ever.
            // This aborts it, even if programs keep the mount busy.
            unmount(self.machine.mount_point(), UnmountFlags::FORCE).ok();
        }
    }

    pub(super) fn await_exit(&mut self, limit: Duration) -> Option<ExitStatus> {
        let has_ended = process::wait_until(limit, || self.heir.is_none_or(process::has_ended));
        process::wait(&mut self.daemon, limit).filter(|_| has_ended)
    }
}
