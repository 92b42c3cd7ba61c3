//! The programs that learn of a run's closes from the volume or by signals, and print each count.
//!
//! Each prints 0 once it is looking, and goes on until it is killed or a call fails.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::mem::{MaybeUninit, zeroed};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::sleep;

use anyhow::{Result, bail};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

use super::mapping::Mapping;
use crate::history::{Errand, Sign};
use crate::process::POLL_INTERVAL;

pub(super) const COUNTER: &str = "counter";

pub(crate) fn look(errand: Errand, mount: &Path, tarn: &Path) -> Result<()> {
    let Some(sign) = errand.channel.sign() else { return count_signals() };
    std::env::set_current_dir(mount.join(errand.signs()))?;
    let counter = File::open(COUNTER)?;
    match sign {
        Sign::Lookup => poll(|last| Ok(last + u8::from(fs::exists((last + 1).to_string())?))),
        Sign::Listing => poll(|_| highest_listed()),
        Sign::Size => poll(|_| Ok(counter.metadata()?.len() as u8)),
        Sign::Read => poll(|_| {
            let mut byte = [0];
            rustix::io::pread(&counter, &mut byte, 0)?;
            Ok(byte[0])
        }),
        Sign::Mapping => {
            let mapping = Mapping::new(&counter, 1, false)?;
            poll(|_| Ok(mapping.bytes()?[0]))
        }
        // A lock that has gone altogether tells nothing, since its holder may have died.
        Sign::Lock => poll(|_| Ok(lock(&counter, libc::F_GETLK, libc::F_RDLCK, 0)?.l_start as u8)),
        Sign::Inotify => watch_by_inotify(),
        Sign::Watch => watch_by_command(errand, mount, tarn),
    }
}

fn poll(mut count: impl FnMut(u8) -> io::Result<u8>) -> Result<()> {
    let mut last = count(0)?;
    println!("{last}");
    loop {
        match count(last)? {
            new if new > last => {
                println!("{new}");
                last = new;
            }
            _ => sleep(POLL_INTERVAL),
        }
    }
}

fn highest_listed() -> io::Result<u8> {
    let mut entries = fs::read_dir(".")?;
    entries.try_fold(0, |most, it| Ok(number_in(&it?.file_name().to_string_lossy()).max(most)))
}

/// The last name of a path, or 0 if that is no number.
fn number_in(path: &str) -> u8 {
    path.rsplit('/').next().and_then(|name| name.parse().ok()).unwrap_or(0)
}

fn watch_by_inotify() -> Result<()> {
    let watcher = inotify::init(CreateFlags::CLOEXEC)?;
    inotify::add_watch(&watcher, ".", WatchFlags::CREATE)?;
    println!("0");
    let mut buffer = [MaybeUninit::uninit(); 1 << 12];
    let mut events = inotify::Reader::new(&watcher, &mut buffer);
    loop {
        if let Some(name) = events.next()?.file_name() {
            println!("{}", number_in(&name.to_string_lossy()));
        }
    }
}

fn watch_by_command(errand: Errand, mount: &Path, tarn: &Path) -> Result<()> {
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL"]).arg(tarn).args(["watch", "--json"]).arg(mount);
    let mut watch = command.stdout(Stdio::piped()).spawn()?;
    for line in BufReader::new(watch.stdout.take().expect("stdout is a pipe")).lines() {
        let event: serde_json::Value = serde_json::from_str(&line?)?;
        match event["path"].as_str() {
            Some(path) if !path.starts_with(&(errand.signs() + "/")) => {}
            // Changes may have gone unreported, as when the daemon is replaced.
            None if event["event"] == "rescan" => println!("{}", highest_listed()?),
            path => println!("{}", number_in(path.unwrap_or(""))),
        }
    }
    bail!("`tarn watch` ended ({})", watch.wait()?)
}

/// Real-time signals queue, so each is counted.
fn count_signals() -> Result<()> {
    // SAFETY: zeros are an empty set, and every pointer is to a local.
    unsafe {
        let mut set = zeroed();
        libc::sigaddset(&mut set, libc::SIGRTMIN());
        libc::sigprocmask(libc::SIG_BLOCK, &set, std::ptr::null_mut());
        for count in 0..=u8::MAX {
            println!("{count}");
            libc::sigwait(&set, &mut 0);
        }
    }
    Ok(())
}

/// `fcntl` on the first `length` bytes, or on all of them if that is 0.
pub(super) fn lock(file: &File, command: i32, kind: i32, length: u8) -> io::Result<libc::flock> {
    let (l_type, l_len) = (kind as i16, length.into());
    let mut range = libc::flock { l_type, l_whence: 0, l_start: 0, l_len, l_pid: 0 };
    // SAFETY: each of these commands takes one `flock`.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &mut range) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(range),
    }
}
