//! Does the operator's part for a mount whose log asks for it.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::process::Command;
use std::thread;
use std::time::Duration;

use super::{PATIENCE, Session};
use crate::history::{Fault, FaultKind, Time, now};
use crate::process;

/// What the daemons of a session have said.
pub(super) struct Log {
    unread: BufReader<File>,
    /// A line that has no end yet.
    line: String,
    is_lapsed: bool,
    is_stopped: bool,
    needs_rejoin: bool,
    lapses: u32,
}

impl Log {
    pub(super) fn new(file: File) -> Self {
        let (line, is_lapsed, is_stopped, needs_rejoin, lapses) = Default::default();
        Self { unread: BufReader::new(file), line, is_lapsed, is_stopped, needs_rejoin, lapses }
    }

    fn read(&mut self) -> &Self {
        while self.unread.read_line(&mut self.line).is_ok() && self.line.ends_with('\n') {
            let line = std::mem::take(&mut self.line);
            if line.contains("this mount writes again") {
                (self.is_lapsed, self.is_stopped, self.needs_rejoin) = (false, false, false);
            } else if line.contains("this mount has lapsed") {
                (self.is_lapsed, self.lapses) = (true, self.lapses + 1);
            }
            self.is_stopped |= line.contains("this mount has stopped");
            self.needs_rejoin |= line.contains("needs `tarn rejoin`");
        }
        self
    }
}

impl Session<'_> {
    /// For a mount with `--rejoin` that says that it cannot rejoin by itself.
    pub(crate) fn rejoin_if_needed(&mut self) {
        if self.machine.mode().rejoin && self.log.read().needs_rejoin {
            let began = now();
            self.rejoin();
            self.record_rejoin(began);
        }
    }

    /// Returns once the heir of a daemon that was killed at `killed` writes again, if it has stopped and has not lapsed.
    pub(super) fn outlast_stop(&mut self, killed: Time) {
        let has_only_stopped = |log: &Log| log.is_stopped && !log.is_lapsed;
        // One that needs no operator may have gone on already.
        if !has_only_stopped(self.log.read()) {
            return;
        }
        let (needs_rejoin, lapses) = (self.log.needs_rejoin, self.log.lapses);
        let fault =
            self.kill_fault(if needs_rejoin { Fault::STOP } else { Fault::BRIEF_STOP }, killed);
        if needs_rejoin {
            thread::sleep(Duration::from_micros(Fault::STOP_TRIAL as u64));
        }
        let mut rejoined_at = None;
        let has_ended = process::wait_until(PATIENCE, || {
            if needs_rejoin && has_only_stopped(self.log.read()) {
                rejoined_at = Some(now());
                self.rejoin();
            }
            !has_only_stopped(self.log.read())
        });
        self.inspect(has_ended, "its mount has stayed stopped");
        self.recorder.fault(Fault { kind: FaultKind::Stop, ended: now(), ..fault });
        // The command may have ended a lapse too.
        if let Some(began) = rejoined_at.filter(|_| self.log.lapses > lapses) {
            self.record_rejoin(began);
        }
    }

    fn rejoin(&self) {
        let mut command = Command::new(&self.machine.volume.tarn);
        process::run(command.arg("rejoin").arg(self.machine.mount_point()), PATIENCE).ok();
    }

    fn record_rejoin(&self, began: Time) {
        let fault = self.kill_fault(Fault::REJOIN, began);
        self.recorder.fault(Fault { kind: FaultKind::Nuisance, in_force: began, ..fault });
    }
}
