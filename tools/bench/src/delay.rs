//! A wire that takes its time, for network namespaces on a kernel that was built without `netem`.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Write};
use std::num::NonZeroU64;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::parallel;

const PACKET_BYTES_MAX: usize = 1 << 16;
/// Writing a packet also does all the work of receiving it, which is too much for one thread when
/// the host is a busy steward's.
const QUEUES: usize = 4;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// An existing TUN device, made with `multi_queue`.
    device: String,
    /// For how long each packet is held.
    microseconds: u64,
}

/// Hands every packet that is routed to the device back to the kernel, later and in its flow's order.
pub(crate) fn run(options: &Options) -> Result<()> {
    let delay = Duration::from_micros(options.microseconds);
    parallel::all(&queues(&options.device)?, |queue| carry(queue, delay, |_| {})).map(drop)
}

/// Does the same in the background, with each packet's addresses exchanged. That leaves its checksums right.
pub(crate) fn reflect(device: &str, delay: Duration) -> Result<()> {
    let exchange = |packet: &mut [u8]| {
        if packet[0] >> 4 == 4 {
            packet[12..20].rotate_left(4);
        }
    };
    for queue in queues(device)? {
        std::thread::spawn(move || carry(&queue, delay, exchange).expect("the wire has failed"));
    }
    Ok(())
}

fn queues(device: &str) -> Result<Vec<File>> {
    (0..QUEUES).map(|_| attach(device).with_context(|| format!("no {device}"))).collect()
}

fn carry(mut queue: &File, delay: Duration, change: impl Fn(&mut [u8])) -> Result<()> {
    // The usual slack of 50 µs is a large part of a short delay.
    rustix::thread::set_current_timer_slack(Some(NonZeroU64::MIN))?;
    let (mut held, mut buffer) = (VecDeque::<(Instant, Vec<u8>)>::new(), vec![0; PACKET_BYTES_MAX]);
    loop {
        let wait = held.front().map(|(due, _)| due.saturating_duration_since(Instant::now()));
        let wait = wait.map(Timespec::try_from).transpose()?;
        if poll(&mut [PollFd::new(&queue, PollFlags::IN)], wait.as_ref())? > 0 {
            let length = queue.read(&mut buffer)?;
            change(&mut buffer[..length]);
            held.push_back((Instant::now() + delay, buffer[..length].to_vec()));
        }
        if let Some((_, packet)) = held.pop_front_if(|(due, _)| *due <= Instant::now()) {
            // What the kernel refuses is lost, as on any wire.
            _ = queue.write(&packet);
        }
    }
}

fn attach(name: &str) -> Result<File> {
    ensure!(name.len() < libc::IFNAMSIZ, "the name is too long");
    let device = File::options().read(true).write(true).open("/dev/net/tun")?;
    let mut request = libc::ifreq {
        ifr_name: std::array::from_fn(|at| name.as_bytes().get(at).map_or(0, |&byte| byte as _)),
        ifr_ifru: libc::__c_anonymous_ifr_ifru {
            ifru_flags: (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_MULTI_QUEUE) as _,
        },
    };
    // SAFETY: TUNSETIFF reads and writes one `ifreq`, which outlives the call.
    if unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &mut request) } < 0 {
        return Err(io::Error::last_os_error().into());
    }
    Ok(device)
}
