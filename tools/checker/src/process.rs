//! Child processes that are never waited for without a limit, since a hung mount hangs its callers.

use std::fs::File;
use std::io::{Read, Seek};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Pid, Signal, kill_process};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns `None` if the child is still running after `limit`.
pub(crate) fn wait(child: &mut Child, limit: Duration) -> Option<ExitStatus> {
    let deadline = Instant::now() + limit;
    loop {
        match child.try_wait() {
            Ok(None) if Instant::now() < deadline => thread::sleep(POLL_INTERVAL),
            status => return status.ok().flatten(),
        }
    }
}

/// Returns whether `is_over` came true within `limit`.
pub(crate) fn wait_until(limit: Duration, mut is_over: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + limit;
    while !is_over() {
        if Instant::now() > deadline {
            return false;
        }
        thread::sleep(POLL_INTERVAL);
    }
    true
}

/// For a process that is not a child.
pub(crate) fn has_ended(id: u32) -> bool {
    std::fs::read_link(format!("/proc/{id}/exe")).is_err()
}

/// A process that has ended meanwhile needs no signal.
pub(crate) fn signal(id: u32, signal: Signal) {
    Pid::from_raw(id as i32).map(|pid| kill_process(pid, signal));
}

/// Runs a command to success and returns its stdout. An error carries all that it printed.
pub(crate) fn run(command: &mut Command, limit: Duration) -> Result<String> {
    let scratch = || memfd_create("output", MemfdFlags::CLOEXEC).map(File::from);
    let (stdout, stderr) = (scratch()?, scratch()?);
    command.stdin(Stdio::null()).stdout(stdout.try_clone()?).stderr(stderr.try_clone()?);
    let words = [command.get_program()].into_iter().chain(command.get_args());
    let name = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    let mut child = command.spawn().with_context(|| format!("cannot run {name}"))?;
    let Some(status) = wait(&mut child, limit) else {
        child.kill()?;
        bail!("{name} took over {limit:?}\n{}", contents(stderr)?);
    };
    let printed = contents(stdout)?;
    ensure!(status.success(), "{name} failed ({status})\n{printed}{}", contents(stderr)?);
    Ok(printed)
}

fn contents(mut file: File) -> Result<String> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into())
}
