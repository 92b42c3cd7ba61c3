//! The process that the caller started, which stands in for the command: it takes its signals and its
//! keys, stops when it stops, and has its exit status.

use std::io;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal::{self, *};
use nix::sys::signal::{SigSet, kill, killpg};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use nix::sys::wait::waitpid;
use nix::unistd::{ForkResult, Pid, fork, getpid, getsid};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::process::{WaitOptions, wait};

use crate::group;
use crate::inherited::{Bookmark, Inherited, Lent};
use crate::joining::Place;
use crate::launch::{Launch, Session};
use crate::link::{Link, Report, Resume};
use crate::plan::{Barrier, Failure, Plan};
use crate::session::fork_apart;
use crate::signals::Blocked;
use crate::terminal::Terminal;
use crate::witnesses::Witnesses;
use crate::{keeper, members};

/// How long a run that has been told to end, and whose command has, still waits for its last barrier.
const PATIENCE: Duration = Duration::from_secs(5);
const OWN_GROUP: Pid = Pid::from_raw(0);

/// Runs a command behind a gate, and returns once its exit status and all its output have passed.
///
/// Without a `place`, nobody can join it.
///
/// This process must have one thread. If the command did not start, the process is left as it was.
/// Otherwise it has closed its outputs and blocked signals, and should exit.
pub fn run(
    mut plan: Plan,
    place: Option<Place>,
    barrier: impl Barrier,
) -> Result<ExitStatus, Failure> {
    members::check_numbering()?;
    let (mut terminal, slave) = Terminal::open()?.unzip();
    if let Some((terminal, slave)) = terminal.as_ref().zip(slave.as_ref()) {
        terminal.replace_its_path(&mut plan.command, slave);
    }
    let inherited = Inherited::survey(&plan, terminal.as_ref())?;
    // The keeper has several descriptors for each that is inherited, and two for each of the members' connections.
    let files = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
    let owner = plan.account.as_ref().map(|account| account.user.uid);
    let stand_ins = inherited.stand_ins(slave.as_ref(), owner)?;
    // Programs reach a container's log through /proc/1/fd.
    let lent = if getpid().as_raw() == 1 { stand_ins.lend_outputs()? } else { Lent::default() };
    let (link, keepers_link) = Link::pair()?;
    let strangers = members::children();
    // If the keeper is killed, the members fall to this process, which can then find them.
    nix::sys::prctl::set_child_subreaper(true).map_err(io::Error::from)?;
    let job_control = [SIGTSTP, SIGTTIN, SIGTTOU, SIGCONT];
    let blocked = Blocked::new(if terminal.is_some() { &job_control } else { &[] })?;
    let flags = SfdFlags::SFD_CLOEXEC | SfdFlags::SFD_NONBLOCK;
    let signals = SignalFd::with_flags(&blocked.awaited, flags).map_err(io::Error::from)?;
    // With a terminal, the signals that end a job always go to the whole of it.
    let start_witnesses = || Witnesses::start(group::set_apart(&mut plan.command));
    let witnesses = terminal.is_none().then(start_witnesses).transpose()?;
    let in_foreground = terminal.as_mut().is_some_and(Terminal::take);
    let may_ask_for_keyboard =
        !in_foreground && terminal.as_ref().is_some_and(Terminal::is_in_foreground);
    let is_login = getsid(None) == Ok(getpid());
    let describe_refusal = plan.describe_refusal;
    // SAFETY: this process has one thread, and is a subreaper.
    let forked =
        unsafe { if terminal.is_some() { fork().map_err(io::Error::from) } else { fork_apart() } };
    let keeper = match forked {
        Ok(ForkResult::Parent { child }) => child,
        Ok(ForkResult::Child) => {
            drop((link, signals, lent));
            let session = slave.map(|terminal| Session {
                terminal,
                in_foreground,
                may_ask_for_keyboard,
                is_login,
            });
            let screen = terminal.map(Terminal::into_channel);
            keeper::keep(
                Launch { plan, inherited, stand_ins, files, blocked, session, screen },
                place,
                barrier,
                keepers_link,
            )
        }
        Err(error) => {
            terminal.iter_mut().for_each(Terminal::give_back);
            return Err(error.into());
        }
    };
    let bookmark = stand_ins.bookmark();
    drop((keepers_link, slave, stand_ins, plan, place));
    let mut front = Front {
        link,
        signals,
        witnesses,
        terminal,
        inherited,
        lent,
        describe_refusal,
        keeper,
        stage: Stage::Starting,
        told_to_end: None,
        last_delivery: None,
        typed_signal: None,
    };
    let outcome = front.serve();
    if let Err(Failure::KeeperDied | Failure::Abandoned) = outcome {
        members::end_all(Arc::new(barrier), &strangers);
    }
    bookmark.into_iter().for_each(Bookmark::hand_back);
    front.terminal.iter_mut().for_each(Terminal::give_back);
    if let Stage::Starting = front.stage {
        blocked.restore()?;
        setrlimit(Resource::Nofile, files).map_err(io::Error::from)?;
    }
    // The raw terminal has kept the key from a script that runs us, which would carry on.
    if let (Ok(status), Some(signal)) = (&outcome, front.typed_signal)
        && status.signal() == Some(signal as i32)
    {
        _ = kill(OWN_GROUP, signal);
    }
    outcome
}

#[derive(Clone, Copy)]
enum Stage {
    Starting,
    Running(Pid),
    Ended(Instant),
}

struct Front {
    link: Link,
    signals: SignalFd,
    witnesses: Option<Witnesses>,
    /// `None` also once it has hung up.
    terminal: Option<Terminal>,
    inherited: Inherited,
    lent: Lent,
    describe_refusal: fn(&Path) -> String,
    keeper: Pid,
    stage: Stage,
    /// When the last signal came, or key was typed, that asks a program to end.
    told_to_end: Option<Instant>,
    /// When the keeper last said that it waits only for peers that are reading.
    last_delivery: Option<Instant>,
    typed_signal: Option<Signal>,
}

impl Front {
    fn serve(&mut self) -> Result<ExitStatus, Failure> {
        loop {
            let mut awaited = vec![PollFd::new(&self.link, PollFlags::IN)];
            // Signals and keys stay queued until there is a command to have them.
            if !matches!(self.stage, Stage::Starting) {
                awaited.push(PollFd::new(&self.signals, PollFlags::IN));
                awaited.extend(self.terminal.iter().flat_map(Terminal::awaited));
            }
            let patience = self.patience().and_then(|left| left.try_into().ok());
            if poll(&mut awaited, patience.as_ref()) == Ok(0) {
                return Err(Failure::Abandoned);
            }
            match awaited.iter().position(|it| !it.revents().is_empty()) {
                Some(0) => {
                    if let Some(status) = self.take_report()? {
                        return Ok(status);
                    }
                }
                Some(1) => self.take_signal(),
                Some(_) => self.take_keys(),
                None => {}
            }
        }
    }

    /// A signal that the command has long outlived, such as a ^C in a shell, was not meant for the run.
    fn patience(&self) -> Option<Duration> {
        let (Stage::Ended(ended), Some(told)) = (self.stage, self.told_to_end) else { return None };
        let waited = self.last_delivery.unwrap_or(ended).elapsed();
        (told + PATIENCE > ended).then(|| PATIENCE.saturating_sub(waited))
    }

    fn take_report(&mut self) -> Result<Option<ExitStatus>, Failure> {
        match self.link.receive().ok_or(Failure::KeeperDied)? {
            Report::Started { command } => {
                self.stage = Stage::Running(Pid::from_raw(command));
                self.inherited.close_outputs(&self.lent);
            }
            Report::Refused { socket } => {
                let is_raw = self
                    .terminal
                    .as_ref()
                    .is_some_and(|it| it.is_taken() && it.is_behind(io::stderr()));
                let line =
                    (self.describe_refusal)(socket.as_ref()) + if is_raw { "\r\n" } else { "\n" };
                _ = io::Write::write_all(&mut io::stderr(), line.as_bytes());
            }
            Report::Stopped { signal } => self.stop(signal.try_into().unwrap_or(SIGSTOP)),
            Report::Ended => {
                self.stage = Stage::Ended(Instant::now());
                self.lent.close();
            }
            Report::Delivering => match (self.stage, self.told_to_end) {
                // A signal that comes long after the command's end is meant for this very wait.
                (Stage::Ended(ended), Some(told)) if told > ended + PATIENCE => {}
                _ => self.last_delivery = Some(Instant::now()),
            },
            Report::Finished { outcome, is_last } => {
                if is_last {
                    _ = waitpid(self.keeper, None);
                }
                return outcome.map(|status| Some(ExitStatus::from_raw(status)));
            }
        }
        Ok(None)
    }

    fn take_signal(&mut self) {
        let Ok(Some(details)) = self.signals.read_signal() else { return };
        let Ok(signal) = Signal::try_from(details.ssi_signo as i32) else { return };
        if let SIGINT | SIGQUIT | SIGTERM = signal {
            self.told_to_end = Some(Instant::now());
        }
        if let (Some(witnesses), Stage::Running(command)) = (&self.witnesses, self.stage)
            && signal != SIGCHLD
        {
            return witnesses.pass_on(command, signal, details.ssi_pid as i32);
        }
        match (signal, &self.terminal, self.stage) {
            // As the first process of a container, this one also inherits its orphans.
            (SIGCHLD, ..) => while let Ok(Some(_)) = wait(WaitOptions::NOHANG) {},
            (SIGCONT, ..) => self.resume(),
            (SIGWINCH, Some(terminal), _) => terminal.copy_size(),
            (SIGUSR1 | SIGUSR2 | SIGALRM, _, Stage::Running(command)) => _ = kill(command, signal),
            // Nothing says whether it was sent to our whole group, as these usually are.
            (_, _, Stage::Running(command)) => _ = killpg(command, signal),
            _ => {}
        }
    }

    fn take_keys(&mut self) {
        // The inner terminal hangs up in turn, once the keeper has let go of it too.
        self.terminal.take_if(|terminal| terminal.has_hung_up());
        if let Some(signal) = self.terminal.as_mut().and_then(Terminal::carry_input) {
            (self.typed_signal, self.told_to_end) = (Some(signal), Some(Instant::now()));
        }
    }

    /// Stops as the command has, unless that only wants a keyboard that it may have.
    fn stop(&mut self, signal: Signal) {
        let Some(terminal) = &mut self.terminal else { return self.resume() };
        let wants_keyboard = matches!(signal, SIGTTIN | SIGTTOU);
        if wants_keyboard {
            terminal.want();
            if terminal.is_in_foreground() {
                return self.resume();
            }
        }
        let is_for_job = wants_keyboard || signal == SIGTSTP && terminal.is_taken();
        terminal.give_back();
        _ = kill(if is_for_job { OWN_GROUP } else { getpid() }, signal);
        let only = SigSet::from(signal);
        _ = only.thread_unblock().and_then(|()| only.thread_block());
        // The kernel does not stop a group that no shell could continue. And by going through the queue,
        // this comes after a SIGTERM that was sent meanwhile.
        _ = kill(getpid(), SIGCONT);
    }

    fn resume(&mut self) {
        self.terminal.iter().for_each(Terminal::copy_size);
        self.link
            .send(&Resume { in_foreground: self.terminal.as_mut().is_some_and(Terminal::take) });
    }
}
