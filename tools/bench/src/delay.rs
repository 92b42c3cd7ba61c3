//! A wire that takes its time, for network namespaces on a kernel that was built without `netem`.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

const PACKET_BYTES_MAX: usize = 1 << 16;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// An existing TUN device.
    device: String,
    /// For how long each packet is held.
    microseconds: u64,
}

/// Hands every packet that is routed to the device back to the kernel, later and in order.
pub(crate) fn run(options: &Options) -> Result<()> {
    let device = attach(&options.device).with_context(|| format!("no {}", options.device))?;
    let delay = Duration::from_micros(options.microseconds);
    let (held, released) = mpsc::channel::<(Instant, Vec<u8>)>();
    let mut outlet = device.try_clone()?;
    thread::spawn(move || {
        for (due, packet) in released {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            // What the kernel refuses is lost, as on any wire.
            _ = outlet.write(&packet);
        }
    });
    let mut buffer = vec![0; PACKET_BYTES_MAX];
    loop {
        let length = (&device).read(&mut buffer)?;
        held.send((Instant::now() + delay, buffer[..length].to_vec()))?;
    }
}

fn attach(name: &str) -> Result<File> {
    ensure!(name.len() < libc::IFNAMSIZ, "the name is too long");
    let device = File::options().read(true).write(true).open("/dev/net/tun")?;
    let mut request = libc::ifreq {
        ifr_name: std::array::from_fn(|at| name.as_bytes().get(at).map_or(0, |&byte| byte as _)),
        ifr_ifru: libc::__c_anonymous_ifr_ifru {
            ifru_flags: (libc::IFF_TUN | libc::IFF_NO_PI) as _,
        },
    };
    // SAFETY: TUNSETIFF reads and writes one `ifreq`, which outlives the call.
    if unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &mut request) } < 0 {
        return Err(io::Error::last_os_error().into());
    }
    Ok(device)
}
