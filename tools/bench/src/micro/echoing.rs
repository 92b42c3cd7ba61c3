//! The delay of `tarn run`'s gate. Other targets have no gate, and show what the echo itself costs.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::pty::{self, OpenptFlags};
use rustix::termios::{self, OptionalActions};

use super::Trial;
use crate::testbed::RawPut;
use crate::workspace;

/// About as quick as a key repeats. Keys do not wait for their echoes, so that a slow echo hides no others.
const KEY_INTERVAL: Duration = Duration::from_millis(23);
const KEYS: u8 = 200;
const RAW_PUTS: usize = 40;
/// No key has this number.
const STOP: u8 = u8::MAX;

/// The program inside the run.
#[derive(clap::Args)]
pub(crate) struct Echo {
    root: PathBuf,
    /// Echo on a TCP connection, and not on the terminal.
    #[arg(long)]
    tcp: bool,
    /// Unpack this archive meanwhile, over and over.
    #[arg(long)]
    install: Option<PathBuf>,
}

impl Echo {
    pub(crate) fn serve(&self) -> Result<()> {
        let is_over = AtomicBool::new(false);
        thread::scope(|scope| {
            let installing = scope.spawn(|| self.install_until(&is_over));
            let echoed = self.echo();
            is_over.store(true, Ordering::Relaxed);
            echoed.and(installing.join().expect("the install panicked"))
        })
    }

    fn install_until(&self, is_over: &AtomicBool) -> Result<()> {
        while let Some(archive) = self.install.as_ref().filter(|_| !is_over.load(Ordering::Relaxed))
        {
            workspace::unpack(archive, &tempfile::tempdir_in(&self.root)?.keep())?;
        }
        Ok(())
    }

    fn echo(&self) -> Result<()> {
        let mut channel = File::from(io::stdin().as_fd().try_clone_to_owned()?);
        let mut modes = termios::tcgetattr(&channel)?;
        modes.make_raw();
        termios::tcsetattr(&channel, OptionalActions::Now, &modes)?;
        let listener = TcpListener::bind("127.0.0.1:0")?;
        println!("{}", listener.local_addr()?);
        if self.tcp {
            channel = undelayed(listener.accept()?.0)?;
        }
        let mut key = [0];
        loop {
            channel.read_exact(&mut key)?;
            if key == [STOP] {
                return Ok(());
            }
            channel.write_all(&key)?;
        }
    }
}

fn undelayed(stream: TcpStream) -> Result<File> {
    stream.set_nodelay(true)?;
    Ok(File::from(std::os::fd::OwnedFd::from(stream)))
}

pub(super) fn gate(trial: &Trial) -> Result<()> {
    let archive = trial.testbed.fresh_path("package");
    let files = (0..trial.scaled(3_000)).map(|index| trial.workspace.package_file(1, index));
    workspace::pack(files, &archive)?;
    let volume = trial.testbed.create_empty_volume(trial.target)?;
    trial.with_mounts(&volume, 1, |mounts| {
        for (install, when) in [(None, "nothing pending"), (Some(&archive), "during an install")] {
            for (tcp, channel) in [(false, "terminal"), (true, "TCP")] {
                let echo = Echo { root: mounts[0].root.clone(), tcp, install: install.cloned() };
                let row = format!("{channel}, {when}");
                trial.column.extend(&row, "ms", delays(trial, &echo).context(row.clone())?);
            }
        }
        Ok(())
    })?;
    if let Some(mut raw_put) = RawPut::connect(trial.testbed)? {
        for _ in 0..RAW_PUTS {
            trial.column.add("raw PUT", "ms", raw_put.milliseconds()?);
        }
    }
    fs::remove_file(archive)?;
    volume.discard()
}

fn delays(trial: &Trial, echo: &Echo) -> Result<Vec<f64>> {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let terminal = File::from(pty::openpt(flags)?);
    pty::unlockpt(&terminal)?;
    let mut command = trial.testbed.this_program(trial.target, &echo.root)?;
    command.arg("echo").arg(&echo.root).args(echo.tcp.then_some("--tcp"));
    if let Some(archive) = &echo.install {
        command.arg("--install").arg(archive);
    }
    let far_end = || pty::ioctl_tiocgptpeer(&terminal, flags);
    let mut child = command.stdin(far_end()?).stdout(far_end()?).spawn()?;
    // It holds the far end, without which a read would outwait the program's failure.
    drop(command);

    let mut address = String::new();
    BufReader::new(&terminal).read_line(&mut address)?;
    let address: SocketAddr = address.trim().parse()?;
    let channel =
        if echo.tcp { undelayed(TcpStream::connect(address)?)? } else { terminal.try_clone()? };
    let delays = type_keys(&channel);
    (&channel).write_all(&[STOP])?;
    let status = child.wait()?;
    ensure!(status.success(), "the echo failed ({status})");
    delays
}

/// Returns each echo's delay in milliseconds.
fn type_keys(mut channel: &File) -> Result<Vec<f64>> {
    let press = move |key| {
        sleep(KEY_INTERVAL);
        let pressed = Instant::now();
        channel.write_all(&[key]).map(|()| pressed)
    };
    let hear = move |key| {
        let mut echo = [0];
        channel.read_exact(&mut echo)?;
        ensure!(echo == [key], "key {key} was echoed as {echo:?}");
        Ok(Instant::now())
    };
    thread::scope(|scope| {
        let typing = scope.spawn(|| (0..KEYS).map(press).collect::<io::Result<Vec<_>>>());
        let heard = (0..KEYS).map(hear).collect::<Result<Vec<_>>>()?;
        let pressed = typing.join().expect("the typist panicked")?;
        Ok(heard
            .iter()
            .zip(pressed)
            .map(|(end, start)| (*end - start).as_secs_f64() * 1e3)
            .collect())
    })
}
