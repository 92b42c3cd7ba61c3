//! The program inside a `tarn run`: it closes files, and tells the outside of each at once.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::net::{TcpListener, TcpStream, ToSocketAddrs, UdpSocket};
use std::os::fd::FromRawFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;

use super::calls::Caller;
use super::signs::{self, COUNTER};
use crate::history::{Action, Channel, Errand, Outcome, Recorder, Sign};

/// The inherited descriptor.
pub(crate) const DESCRIPTOR: i32 = 3;
/// Its last line of output.
pub(crate) const FINISHED: &str = "finished";
/// Several files then fall within even the shortest fault.
const PAUSE_MS_MAX: u64 = 300;

type Teller = Box<dyn FnMut(u8) -> io::Result<()>>;

/// Prints its pid and where it listens, starts on a line of input, and returns at the input's end.
/// `observer` is an address, a path or a pid, as the channel needs.
pub(super) fn tell(errand: Errand, observer: &str, recorder: &Recorder) -> Result<()> {
    let mut tell = open(errand, observer.into()).context("cannot open the channel")?;
    io::stdin().read_line(&mut String::new())?;
    let mut caller = Caller::new(Path::new("."), recorder);
    let mut random = Rng::with_seed(errand.run.0);
    for number in 1..=errand.files {
        sleep(Duration::from_millis(random.u64(..PAUSE_MS_MAX)));
        // Small files travel in the log, and large ones in packs that are stored apart from it.
        let size = if random.u8(..16) == 0 { 256 << 10 } else { 64 };
        let outcome = caller.call(&errand.file(number), Action::Claim { size });
        ensure!(outcome == Outcome::Done, "file {number}: {outcome:?}");
        tell(number).with_context(|| format!("cannot tell of file {number}"))?;
    }
    println!("{FINISHED}");
    io::stdin().read_line(&mut String::new())?;
    Ok(())
}

fn open(errand: Errand, observer: String) -> Result<Teller> {
    let announce = |address: &str| println!("{} {address}", std::process::id());
    let teller: Teller = match errand.channel {
        Channel::Terminal => lines(File::options().write(true).open("/dev/tty")?),
        Channel::Stdout => lines(io::stdout()),
        Channel::Stderr => lines(io::stderr()),
        // SAFETY: it was inherited for this, and nothing else here uses it.
        Channel::Descriptor => lines(unsafe { File::from_raw_fd(DESCRIPTOR) }),
        Channel::Status => Box::new(|_| Ok(())),
        Channel::TcpOut => lines(TcpStream::connect(observer)?),
        Channel::TcpIn => {
            let listener = TcpListener::bind("127.0.0.1:0")?;
            announce(&listener.local_addr()?.to_string());
            return Ok(lines(listener.accept()?.0));
        }
        Channel::Connects => Box::new(move |_| TcpStream::connect(&observer).map(drop)),
        Channel::Udp => {
            let socket = UdpSocket::bind("0.0.0.0:0")?;
            Box::new(move |number| socket.send_to(&[number], &observer).map(drop))
        }
        // No such name is ever found.
        Channel::Dns => Box::new(|number| {
            format!("{number}.test.:0").to_socket_addrs().ok();
            Ok(())
        }),
        Channel::UnixOut => match UnixStream::connect(observer) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Box::new(|_| Ok(())),
            stream => lines(stream?),
        },
        Channel::UnixIn => {
            let listener = UnixListener::bind(&observer)?;
            announce(&observer);
            return Ok(lines(listener.accept()?.0));
        }
        Channel::Signal => {
            let pid = observer.parse()?;
            // SAFETY: it takes no pointer.
            Box::new(move |_| match unsafe { libc::kill(pid, libc::SIGRTMIN()) } {
                0 => Ok(()),
                _ => Err(io::Error::last_os_error()),
            })
        }
        Channel::Here(sign) | Channel::There(sign) | Channel::Relayed(sign) => show(errand, sign)?,
    };
    announce("");
    Ok(teller)
}

fn lines(mut stream: impl Write + 'static) -> Teller {
    Box::new(move |number| stream.write_all(format!("{number}\n").as_bytes()))
}

fn show(errand: Errand, sign: Sign) -> io::Result<Teller> {
    let directory = errand.signs();
    fs::create_dir_all(&directory)?;
    let counter = File::create_new(format!("{directory}/{COUNTER}"))?;
    if sign != Sign::Size {
        counter.write_all_at(&[0], 0)?;
    }
    counter.sync_all()?;
    Ok(match sign {
        Sign::Lookup | Sign::Listing | Sign::Inotify | Sign::Watch => {
            Box::new(move |number| fs::create_dir(format!("{directory}/{number}")))
        }
        Sign::Size | Sign::Read | Sign::Mapping => Box::new(move |number| {
            let offset = if sign == Sign::Size { number - 1 } else { 0 };
            counter.write_all_at(&[number], offset.into())?;
            // Its own mount shows a write at once, and the others only after a close.
            if errand.channel == Channel::Here(sign) {
                Ok(())
            } else {
                counter.try_clone().map(drop)
            }
        }),
        Sign::Lock => {
            signs::lock(&counter, libc::F_SETLK, libc::F_WRLCK, 0)?;
            Box::new(move |it| signs::lock(&counter, libc::F_SETLK, libc::F_UNLCK, it).map(drop))
        }
    })
}
