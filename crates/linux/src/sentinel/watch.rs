//! The sentinel's process. Its standard input is the connection, and its standard output the abort file, if there is one.

use std::fs::File;
use std::mem::offset_of;
use std::os::fd::{FromRawFd, OwnedFd};
use std::time::{Duration, Instant};
use std::{env, io, process, ptr, thread};

use libc::{SIGCONT, SIGHUP, SIGINT, SIGTERM};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, FdFlags, fcntl_setfd, retry_on_intr};
use rustix::process::{Pid, Signal, getppid, kill_process, set_parent_process_death_signal};

use super::dying::hasten;
use super::refusal::refuse_requests_during;
use super::replacement::replace;
use super::signals::set_of;
use super::sweep::{HoldUps, Sweep};
use super::unmounts::abort_once_unmounted;
use super::{NAME, list};
use crate::bequest::Deposit;
use crate::threads::Thread;

const END_LOOK_INTERVAL: Duration = Duration::from_millis(5);
const END_LOOKS: u32 = 1000;
/// The other mounts wait for a mapper for 30 s from its last sign, which came up to a read lease before the alarm.
const SWEEP_PATIENCE: Duration = Duration::from_secs(27);

/// Returns at once, unless a daemon has started this process as its sentinel. A program that mounts
/// must call this first. Once that daemon has gone, `execute` is given its [will](super::Sentinel::will).
pub fn serve_if_sentinel(execute: fn(File)) {
    if env::args_os().next().is_none_or(|name| name != NAME) {
        return;
    }
    let mut numbers = env::args().skip(1).map_while(|number| number.parse().ok());
    let daemon = numbers.next().and_then(Pid::from_raw);
    // SAFETY: the daemon has passed these descriptors on for us alone.
    let mut files = numbers.map(|number| unsafe { File::from_raw_fd(number) });
    let (Some(daemon), Some(deposit), Some(timer), Some(will), lists) = (
        daemon,
        Deposit::from_files(&mut files),
        files.next(),
        files.next(),
        Vec::from_iter(files),
    ) else {
        process::exit(2)
    };
    // An heir must not be given these.
    [&timer, &will].into_iter().chain(&lists).for_each(|it| _ = fcntl_setfd(it, FdFlags::CLOEXEC));
    // Whoever kills every `tarn` by name means the daemons.
    let _ = rustix::thread::set_name(c"sentinel");
    let _ = thread::Builder::new().spawn(abort_once_unmounted);
    let sweep = |hold_ups| {
        let read = |index: usize| lists.get(index).and_then(|it| list::read(it).ok());
        let [guarded, paged] = [0, 1].map(|index| read(index).unwrap_or_default());
        // The rest may have pages from an earlier daemon, or from a write.
        let nodes = guarded.intersection(&paged).chain(guarded.difference(&paged));
        Sweep::begin(nodes.copied(), hold_ups)
    };
    let Ok(has_killed) = watch(daemon, &timer, || sweep(HoldUps::GoRound)) else {
        process::exit(1)
    };
    hasten(daemon);
    // An heir has died before this took over from the sentinel that started it.
    if deposit.is_relieved() {
        process::exit(0);
    }
    if !has_killed && matches!(deposit.read(), Ok(Some(it)) if it.is_only_for_a_pause == Some(true))
    {
        deposit.withdraw();
    }
    if matches!(deposit.read(), Ok(Some(_))) {
        // The requests that hold pages now wait for the heir, and the pages behind those must not.
        let sweep = sweep(HoldUps::GoRound);
        if replace(daemon, &deposit) {
            drop(deposit);
            sweep.finish();
            process::exit(0);
        }
    }
    // The kernel takes no notification after the abort. But that frees the pages for those that have begun.
    let last = sweep(HoldUps::Wait);
    let _ = rustix::io::write(io::stdout(), b"1");
    refuse_requests_during(&last);
    last.finish();
    // The signal says only that one of its threads has ended.
    for _ in 0..END_LOOKS {
        if getppid() != Some(daemon) {
            execute(will);
            break;
        }
        thread::sleep(END_LOOK_INTERVAL);
    }
    process::exit(0);
}

/// Has the end of the parent's thread send SIGCONT, and blocks that and the signals that ask for an orderly end.
/// No other signal would wake a sentinel that has been stopped, and that keeps the connection open.
pub(super) fn listen_for_death() -> io::Result<()> {
    let blocked = set_of(&[SIGHUP, SIGINT, SIGTERM, SIGCONT]);
    // SAFETY: it reads one whole set.
    unsafe { libc::sigprocmask(libc::SIG_BLOCK, &blocked, ptr::null_mut()) };
    Ok(set_parent_process_death_signal(Some(Signal::CONT))?)
}

/// Begins a `sweep` whenever `timer` goes off, until `daemon` dies. Returns whether this process has killed it.
fn watch(daemon: Pid, timer: &File, sweep: impl Fn() -> Sweep) -> io::Result<bool> {
    // The kernel forgets the request when it runs a program that has capabilities of its own.
    listen_for_death()?;
    // SAFETY: it reads one whole set, and the descriptor that it returns is new.
    let death = match unsafe { libc::signalfd(-1, &set_of(&[SIGCONT]), libc::SFD_NONBLOCK) } {
        -1 => return Err(io::Error::last_os_error()),
        // SAFETY: see above.
        number => unsafe { OwnedFd::from_raw_fd(number) },
    };
    let mut overdue: Option<(Sweep, Instant)> = None;
    let mut has_killed = false;
    while getppid() == Some(daemon) {
        let mut events = [PollFd::new(&death, PollFlags::IN), PollFd::new(timer, PollFlags::IN)];
        let left = overdue.as_ref().map(|(_, end)| end.saturating_duration_since(Instant::now()));
        let left = left.map(|left| left.try_into().expect("it is short"));
        if retry_on_intr(|| poll(&mut events, left.as_ref()))? == 0
            && overdue.take().is_some_and(|(sweep, _)| sweep.is_behind())
        {
            has_killed |= end_if_paused(daemon);
        }
        if !events[0].revents().is_empty() && take_signal(&death)? == Some(daemon) {
            break;
        }
        // There is nothing to read if the daemon has just put the timer off.
        if rustix::io::read(timer, &mut [0; 8]).is_ok() {
            let end = Instant::now() + SWEEP_PATIENCE;
            overdue = Some((sweep(), end)).filter(|(sweep, _)| sweep.is_behind());
        }
    }
    Ok(has_killed)
}

/// Each dirty page holds up a thread until the daemon takes it, so only a paused daemon's end frees those that are left.
/// The other mounts are about to go on without it, and it would then lapse and lose those stores too.
fn end_if_paused(daemon: Pid) -> bool {
    Thread(daemon.as_raw_pid() as u32).is_stopped()
        && getppid() == Some(daemon)
        && kill_process(daemon, Signal::KILL).is_ok()
}

/// Takes a signal that is waiting, and returns its sender.
fn take_signal(signals: &OwnedFd) -> io::Result<Option<Pid>> {
    let mut info = [0; size_of::<libc::signalfd_siginfo>()];
    match rustix::io::read(signals, &mut info) {
        // Being stopped again has discarded it.
        Err(Errno::AGAIN) => return Ok(None),
        outcome => outcome?,
    };
    let sender = info[offset_of!(libc::signalfd_siginfo, ssi_pid)..].first_chunk();
    Ok(sender.and_then(|bytes| Pid::from_raw(i32::from_ne_bytes(*bytes))))
}
