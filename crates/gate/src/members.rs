//! A run's members, which stay its keeper's descendants because that is a subreaper.

use std::collections::{HashMap, HashSet};
use std::ffi::CStr;
use std::iter::successors;
use std::time::{Duration, Instant};
use std::{fs, io, process, thread};

use nix::sys::prctl;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, getpid};
use rustix::process::{WaitId, WaitIdOptions, waitid};

/// One that waits for a paused filesystem cannot die yet, but will never run again.
const PATIENCE: Duration = Duration::from_secs(1);

const KEEPER_NAME: &CStr = c"tarn-keeper";

pub(crate) fn become_keeper() -> io::Result<()> {
    prctl::set_name(KEEPER_NAME)?;
    Ok(prctl::set_child_subreaper(true)?)
}

/// Whether this process is in a run, even if it has lost its environment and its limits, as under `sudo`.
pub fn is_member() -> bool {
    let mut lineage = successors(Some(getpid()), |&pid| Some(look_up(pid)?.0));
    lineage.any(|pid| {
        fs::read(format!("/proc/{pid}/comm"))
            .is_ok_and(|name| name.trim_ascii_end() == KEEPER_NAME.to_bytes())
    })
}

/// Fails unless `/proc` numbers processes as this one does.
pub(crate) fn check_numbering() -> io::Result<()> {
    match fs::read_link("/proc/self") {
        Ok(own) if own.as_os_str() == process::id().to_string().as_str() => Ok(()),
        _ => Err(io::Error::other("/proc is not mounted for this pid namespace")),
    }
}

pub(crate) fn has_children() -> bool {
    waitid(WaitId::All, WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT)
        .is_ok()
}

pub(crate) fn children() -> Vec<Pid> {
    let children = has_children().then(|| families().remove(&getpid())).flatten();
    children.into_iter().flatten().map(|child| child.pid).collect()
}

/// Every descendant of `keepers`.
pub(crate) fn below(keepers: Vec<i32>) -> Vec<Pid> {
    descendants(keepers.into_iter().map(Pid::from_raw).collect(), &[])
        .into_iter()
        .map(|member| member.pid)
        .collect()
}

/// Kills every descendant, but for the children `spared` and theirs.
pub(crate) fn kill_all(spared: &[Pid]) {
    let (mut killed, since) = (HashSet::new(), Instant::now());
    loop {
        let mut is_done = true;
        for Process { pid, is_dead } in descendants(vec![getpid()], spared) {
            _ = kill(pid, Signal::SIGKILL);
            // One that was only now killed may have forked since the list was read.
            is_done &= !killed.insert(pid) && (is_dead || since.elapsed() > PATIENCE);
        }
        if is_done {
            return;
        }
        thread::sleep(Duration::from_millis(1));
    }
}

/// Parents come before their children.
fn descendants(mut parents: Vec<Pid>, spared: &[Pid]) -> Vec<Process> {
    let (mut families, mut found) = (families(), Vec::new());
    while let Some(parent) = parents.pop() {
        let children = families.remove(&parent).into_iter().flatten();
        for child in children.filter(|child| !spared.contains(&child.pid)) {
            parents.push(child.pid);
            found.push(child);
        }
    }
    found
}

struct Process {
    pid: Pid,
    is_dead: bool,
}

/// A process's parent, and the process.
fn look_up(pid: Pid) -> Option<(Pid, Process)> {
    let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
    let after_name = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?;
    let mut fields = after_name.split_whitespace();
    let is_dead = fields.next()? == "Z";
    Some((Pid::from_raw(fields.next()?.parse().ok()?), Process { pid, is_dead }))
}

/// Every process, under its parent.
fn families() -> HashMap<Pid, Vec<Process>> {
    let read =
        |entry: fs::DirEntry| look_up(Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
    let mut families = HashMap::<_, Vec<_>>::new();
    for (parent, child) in fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(read) {
        families.entry(parent).or_default().push(child);
    }
    families
}
