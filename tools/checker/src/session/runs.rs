//! Starts one `tarn run`, and records all that can be learnt from outside it.

mod ear;
mod sockets;

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Signal, ioctl_tiocsctty, setsid};
use rustix::pty::{self, OpenptFlags};

use self::ear::Ear;
use super::PATIENCE;
use crate::client::{DESCRIPTOR, FINISHED};
use crate::history::{Action, Channel, Errand, Hearing, Outcome, Recorder};
use crate::process::{self, wait_until};

pub(crate) use self::sockets::RESOLVER;

/// How long the observer waits for what is on its way, and for a killed program to go.
const STRAGGLING: Duration = Duration::from_secs(5);

pub(super) struct Observer {
    pub errand: Errand,
    pub tarn: PathBuf,
    /// The node on whose mount it looks, and that mount.
    pub looks_on: (u32, PathBuf),
    pub socket: PathBuf,
}

impl Observer {
    /// `run` lacks only the last argument of its program, which says where the observer is.
    pub(super) fn observe(&self, mut run: Command, recorder: &Recorder) -> Result<Outcome> {
        let ear = Ear::default();
        let mut looker = None;
        let address = self.prepare(&mut run, &ear, &mut looker)?;
        run.arg(address).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut attended = Ok((None, None));
        let outcome = recorder.operation("", &Action::Batch, |_| {
            attended = self.attend(run, &ear, &mut looker);
            match &attended {
                Ok((status, _)) if *status == Some(self.errand.files.into()) => Outcome::Done,
                other => Outcome::Failed(format!("its status and pid: {other:?}")),
            }
        });
        let (status, program) = attended?;
        let has_gone =
            |pid: u32| wait_until(STRAGGLING, || !Path::new(&format!("/proc/{pid}/exe")).exists());
        let outlived = !program.is_none_or(has_gone);
        let is_mute = matches!(self.errand.channel, Channel::Status | Channel::UnixOut);
        if outcome == Outcome::Done && !is_mute && self.errand.channel.sign().is_none() {
            wait_until(STRAGGLING, || ear.has_heard(self.errand.files));
        }
        if let Some(mut looker) = looker {
            process::signal(looker.id(), Signal::TERM);
            // It may be inside a call on a paused mount.
            thread::spawn(move || looker.wait());
        }
        fs::remove_file(&self.socket).ok();
        let (heard, remarks) = ear.close();
        let (errand, looked_on) = (self.errand, self.looks_on.0);
        recorder.hearing(Hearing { errand, looked_on, heard, status, outlived, remarks });
        Ok(outcome)
    }

    /// Opens the outer end of the channel, if that comes first, and returns its address.
    fn prepare(&self, run: &mut Command, ear: &Ear, looker: &mut Option<Child>) -> Result<String> {
        match self.errand.channel {
            Channel::Terminal => ear.hear_lines(give_terminal(run)?),
            Channel::Descriptor => ear.hear_lines(give_descriptor(run)?),
            Channel::Signal => {
                let pid = looker.insert(self.look(ear)?).id();
                wait_until(PATIENCE, || ear.has_heard(0));
                return Ok(pid.to_string());
            }
            channel => return sockets::listen(channel, &self.socket, ear),
        }
        Ok(String::new())
    }

    /// Returns the run's exit status, and the pid of its program.
    fn attend(
        &self,
        mut command: Command,
        ear: &Ear,
        looker: &mut Option<Child>,
    ) -> Result<(Option<i32>, Option<u32>)> {
        let mut run = command.spawn()?;
        drop(command);
        let mut input = run.stdin.take().expect("stdin is a pipe");
        ear.hear_lines(run.stderr.take().expect("stderr is a pipe"));
        let greeting = await_greeting(&mut run, ear);
        if let Some((_, address)) = &greeting {
            sockets::connect(self.errand.channel, address, ear);
            if self.errand.channel.sign().is_some() {
                let looker = looker.insert(self.look(ear)?);
                let has_ended = |child: &mut Child| !matches!(child.try_wait(), Ok(None));
                let mut wait = |limit, is_over: &dyn Fn() -> bool| {
                    wait_until(limit, || is_over() || has_ended(looker) || has_ended(&mut run))
                };
                wait(PATIENCE, &|| ear.has_heard(0));
                input.write_all(b"\n").ok();
                // The program stays until its last sign has been seen, since its lock would go with it.
                wait(PATIENCE, &|| ear.has_heard_word(FINISHED));
                wait(STRAGGLING * 2, &|| ear.has_heard(self.errand.files));
            }
        }
        drop(input);
        let status = process::wait(&mut run, PATIENCE);
        run.kill().ok();
        Ok((status.and_then(|status| status.code()), greeting.map(|(pid, _)| pid)))
    }

    fn look(&self, ear: &Ear) -> Result<Child> {
        let (mut command, mount) = (Command::new("env"), &self.looks_on.1);
        if let Channel::Relayed(_) = self.errand.channel {
            command.arg(&self.tarn).arg("run").arg(mount).arg("--");
        } else if self.errand.channel.sign().is_some() && self.errand.files.is_multiple_of(2) {
            command.arg(&self.tarn).arg("preload").arg(mount).arg("--");
        }
        command.arg(std::env::current_exe()?).args(["look", &self.errand.to_string()]);
        command.arg(mount).arg(&self.tarn).stdin(Stdio::null());
        let mut looker = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        ear.hear_lines(looker.stdout.take().expect("stdout is a pipe"));
        ear.hear_lines(looker.stderr.take().expect("stderr is a pipe"));
        Ok(looker)
    }
}

/// The program's pid, and where it listens. The rest of its output goes to the `ear`.
fn await_greeting(run: &mut Child, ear: &Ear) -> Option<(u32, String)> {
    let mut output = BufReader::new(run.stdout.take().expect("stdout is a pipe"));
    let (ear, (greeted, greeting)) = (ear.clone(), mpsc::channel());
    thread::spawn(move || {
        let mut line = String::new();
        output.read_line(&mut line).ok();
        greeted.send(line).ok();
        ear.hear_lines(output);
    });
    let line = greeting.recv_timeout(PATIENCE).ok()?;
    let (pid, address) = line.split_once(' ')?;
    Some((pid.parse().ok()?, address.trim().into()))
}

/// Gives the command a controlling terminal, which none of its descriptors refers to.
fn give_terminal(command: &mut Command) -> Result<impl io::Read + use<>> {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let master =
        File::from(pty::openpt(flags | OpenptFlags::from_bits_retain(libc::O_NONBLOCK as _))?);
    pty::unlockpt(&master)?;
    let terminal = File::from(pty::ioctl_tiocgptpeer(&master, flags)?);
    // Reads of the master fail while nobody has the terminal open. Being second, this is never read.
    let kept_open = terminal.try_clone()?;
    // SAFETY: it only makes system calls.
    unsafe { command.pre_exec(move || Ok(setsid().and_then(|_| ioctl_tiocsctty(&terminal))?)) };
    Ok(io::Read::chain(master, kept_open))
}

fn give_descriptor(command: &mut Command) -> Result<io::PipeReader> {
    let (reader, writer) = io::pipe()?;
    // SAFETY: it only makes a system call. The rig holds the low numbers, so the two differ.
    unsafe {
        command.pre_exec(move || match libc::dup2(writer.as_raw_fd(), DESCRIPTOR) {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        })
    };
    Ok(reader)
}
