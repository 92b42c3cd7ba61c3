//! Running other programs, and watching those that stay.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};

use crate::leftovers::{self, Leftover};

/// Runs a command to its end, and returns what it printed if it succeeded.
pub(crate) fn output(command: &mut Command) -> Result<String> {
    let result = command.stdin(Stdio::null()).output();
    // Not the command's own `Debug`, which would print the keys in its environment.
    let words = [command.get_program()].into_iter().chain(command.get_args().take(8));
    let name = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    let result = result.with_context(|| format!("cannot run `{name}`"))?;
    let complaint = String::from_utf8_lossy(&result.stderr);
    ensure!(result.status.success(), "`{name}` failed ({}): {}", result.status, complaint.trim());
    Ok(String::from_utf8_lossy(&result.stdout).into_owned())
}

/// Runs a command to its end, and returns the most memory that it held if it succeeded.
pub(crate) fn peak_resident_mb(command: &mut Command) -> Result<f64> {
    let child = command.stdin(Stdio::null()).stdout(Stdio::null()).spawn()?;
    let (pid, mut status) = (child.id() as i32, 0);
    // SAFETY: zeros are a valid `rusage`, and both pointers are to live values.
    let (reaped, usage) = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        (libc::wait4(pid, &raw mut status, 0, &raw mut usage), usage)
    };
    ensure!((reaped, status) == (pid, 0), "{:?} failed", Vec::from_iter(command.get_args()));
    Ok(usage.ru_maxrss as f64 * 1024.0 / 1e6)
}

/// Polls `ready` every millisecond, for up to a minute.
pub(crate) fn wait_until(what: &str, mut ready: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !ready()? {
        ensure!(start.elapsed() < Duration::from_secs(60), "gave up waiting until {what}");
        sleep(Duration::from_millis(1));
    }
    Ok(())
}

/// A long-lived process that the benchmark started. Dropping it kills it.
pub(crate) struct Daemon {
    pid: Pid,
    child: Option<Child>,
}

impl Daemon {
    pub(crate) fn spawn(command: &mut Command) -> Result<Self> {
        let child = command.stdin(Stdio::null()).spawn();
        let child = child.with_context(|| format!("cannot run {:?}", command.get_program()))?;
        let mut daemon = Self::adopt(child.id() as i32)?;
        daemon.child = Some(child);
        Ok(daemon)
    }

    /// Takes charge of a process that one of our commands left in the background.
    pub(crate) fn adopt(pid: i32) -> Result<Self> {
        let pid = Pid::from_raw(pid).context("not a process id")?;
        leftovers::add(Leftover::Process(pid));
        Ok(Self { pid, child: None })
    }

    pub(crate) fn pid(&self) -> i32 {
        self.pid.as_raw_nonzero().get()
    }

    pub(crate) fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(self.pid, signal)?)
    }

    pub(crate) fn is_running(&self) -> bool {
        status_fields(self.pid).is_ok_and(|fields| fields[0] != "Z")
    }

    pub(crate) fn cpu_seconds(&self) -> Result<f64> {
        cpu_seconds(self.pid)
    }

    pub(crate) fn resident_mb(&self) -> Result<f64> {
        self.memory_mb("status", "VmRSS:")
    }

    /// Resident memory, with each page divided among the processes that share it.
    pub(crate) fn proportional_mb(&self) -> Result<f64> {
        self.memory_mb("smaps_rollup", "Pss:")
    }

    pub(crate) fn peak_resident_mb(&self) -> Result<f64> {
        self.memory_mb("status", "VmHWM:")
    }

    /// The sum of a `field` of `/proc/PID/file` over this process and its children.
    pub(crate) fn family_mb(&self, file: &str, field: &str) -> Result<f64> {
        let pid = self.pid();
        let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"))?;
        let of_children = children.split_whitespace().map(|it| memory_mb(it.parse()?, file, field));
        of_children.chain([self.memory_mb(file, field)]).sum()
    }

    fn memory_mb(&self, file: &str, field: &str) -> Result<f64> {
        memory_mb(self.pid(), file, field)
    }
}

fn memory_mb(pid: i32, file: &str, field: &str) -> Result<f64> {
    let status = fs::read_to_string(format!("/proc/{pid}/{file}"))?;
    let mut words = status.split_whitespace().skip_while(|&word| word != field);
    Ok(words.nth(1).context("the process has exited")?.parse::<f64>()? * 1024.0 / 1e6)
}

impl Drop for Daemon {
    fn drop(&mut self) {
        if self.is_running() {
            _ = self.signal(Signal::KILL);
        }
        leftovers::forget(&Leftover::Process(self.pid));
        if let Some(child) = &mut self.child {
            _ = child.wait();
        }
    }
}

/// The processor time that a process has used, without its children's.
pub(crate) fn cpu_seconds(pid: Pid) -> Result<f64> {
    seconds_in(&status_fields(pid)?[11..])
}

/// The processor time of the commands that this program has run to their end.
pub(crate) fn children_cpu_seconds() -> Result<f64> {
    seconds_in(&status_fields(rustix::process::getpid())?[13..])
}

/// The sum of the first two fields, which count ticks in user space and in the kernel.
fn seconds_in(fields: &[String]) -> Result<f64> {
    let ticks = fields[0].parse::<f64>()? + fields[1].parse::<f64>()?;
    Ok(ticks / rustix::param::clock_ticks_per_second() as f64)
}

/// The processor time that the whole machine has used.
pub(crate) fn machine_cpu_seconds() -> Result<f64> {
    let totals = fs::read_to_string("/proc/stat")?;
    let ticks: Vec<f64> =
        totals.split_whitespace().skip(1).map_while(|it| it.parse().ok()).collect();
    let [user, nice, system, _idle, _waiting, interrupts, soft_interrupts, ..] = ticks[..] else {
        bail!("unreadable processor times");
    };
    let busy = user + nice + system + interrupts + soft_interrupts;
    Ok(busy / rustix::param::clock_ticks_per_second() as f64)
}

/// How many threads the whole machine has.
pub(crate) fn machine_threads() -> Result<usize> {
    let load = fs::read_to_string("/proc/loadavg")?;
    Ok(load.split([' ', '/']).nth(4).context("unreadable load average")?.parse()?)
}

/// The fields of `/proc/PID/stat` that follow the program's name.
fn status_fields(pid: Pid) -> Result<Vec<String>> {
    let line = fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero()))?;
    let (_, fields) = line.rsplit_once(')').context("unreadable process status")?;
    Ok(fields.split_whitespace().map(String::from).collect())
}
