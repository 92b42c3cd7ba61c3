//! A run's members, which stay its keeper's descendants because that is a subreaper.

use std::collections::{HashMap, HashSet};
use std::ffi::CStr;
use std::iter::successors;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io, process, thread};

use nix::sys::prctl;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, getpid};
use rustix::process::{
    PidfdFlags, PidfdGetfdFlags, WaitId, WaitIdOptions, pidfd_getfd, pidfd_open, waitid,
};
use socket2::{Domain, Socket, Type};

use crate::cookie::cookie;
use crate::plan::Barrier;

/// One that waits for a paused filesystem cannot die yet, but will never run again.
const PATIENCE: Duration = Duration::from_secs(1);
/// A run must end even if its barrier does not answer.
const ABORT_PATIENCE: Duration = Duration::from_secs(3);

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

/// Ends the run: every descendant, but for the children `spared` and theirs.
///
/// A death closes descriptors, which would commit a file and end a stream as if they were whole, and wake the other members. So
/// all are stopped, and the barrier is told, before any is killed.
pub(crate) fn end_all(barrier: Arc<dyn Barrier>, spared: &[Pid]) {
    let stopped = signal_all(Signal::SIGSTOP, spared);
    let (done, awaited) = mpsc::channel::<()>();
    _ = thread::Builder::new().spawn(move || drop((barrier.abort(), done)));
    stopped.into_iter().for_each(|member| _ = reset_at_close(member));
    _ = awaited.recv_timeout(ABORT_PATIENCE);
    signal_all(Signal::SIGKILL, spared);
}

/// Returns those that it has reached, once no other can appear.
fn signal_all(signal: Signal, spared: &[Pid]) -> HashSet<Pid> {
    let (mut reached, since) = (HashSet::new(), Instant::now());
    loop {
        let (mut is_done, mut members) = (true, descendants(vec![getpid()], spared));
        // A parent sees its child stop. And the kernel wakes a stopped group that a death has orphaned.
        if signal == Signal::SIGKILL {
            members.reverse();
        }
        for Process { pid, state } in members {
            _ = kill(pid, signal);
            let is_still = state == 'Z' || signal == Signal::SIGSTOP && state != 'R';
            // One that was only now signalled may have forked since the list was read.
            is_done &= !reached.insert(pid) && (is_still || since.elapsed() > PATIENCE);
        }
        if is_done {
            return reached;
        }
        thread::sleep(Duration::from_millis(1));
    }
}

/// Has the TCP connections of `member` be reset when they are closed. A guest's are relayed by a keeper that lives on.
fn reset_at_close(member: Pid) -> Option<()> {
    let id = rustix::process::Pid::from_raw(member.as_raw())?;
    let process = pidfd_open(id, PidfdFlags::empty()).ok()?;
    let own_network = cookie(&Socket::new(Domain::UNIX, Type::STREAM, None).ok()?).ok()?;
    let is_socket = |entry: &fs::DirEntry| {
        fs::read_link(entry.path()).is_ok_and(|it| it.to_string_lossy().starts_with("socket:"))
    };
    let entries = fs::read_dir(format!("/proc/{member}/fd")).ok()?.flatten().filter(is_socket);
    for number in entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
        // A listener, or a socket that was exempt, may go on serving other programs.
        if let Ok(socket) =
            pidfd_getfd(&process, number, PidfdGetfdFlags::empty()).map(Socket::from)
            && socket.peer_addr().is_ok()
            && cookie(&socket).is_ok_and(|it| it != own_network)
        {
            _ = socket.set_linger(Some(Duration::ZERO));
        }
    }
    Some(())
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
    /// The letter that `ps` shows.
    state: char,
}

/// A process's parent, and the process.
fn look_up(pid: Pid) -> Option<(Pid, Process)> {
    let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
    let after_name = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?;
    let mut fields = after_name.split_whitespace();
    let state = fields.next()?.chars().next()?;
    Some((Pid::from_raw(fields.next()?.parse().ok()?), Process { pid, state }))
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
