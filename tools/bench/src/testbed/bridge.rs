//! Networks of the benchmark's own: a bridge of machines that can vanish, each a network namespace, and a slow way between mounts.

use std::process::Command;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::{Mount, Options, Testbed, Volume};
use crate::delay;
use crate::process::output;

const BRIDGE: &str = "10.200.0.1";
/// What is sent to the second comes back late, from there to the first.
const REFLECTED: [&str; 2] = ["10.201.0.1", "10.201.0.2"];

/// A mount on a machine of its own.
pub(crate) struct Worker {
    pub(crate) mount: Mount,
    port: String,
}

impl Options {
    /// Moves this thread, and whatever it starts from now on, to the bridge.
    pub(crate) fn on_a_bridge(mut self) -> Result<Self> {
        leave_network()?;
        // Without an address of its own, a bridge changes it as ports come and go.
        ip("link add br0 address 02:00:00:00:00:01 up type bridge")?;
        ip(&format!("address add {BRIDGE}/16 dev br0"))?;
        self.store.host = Some(BRIDGE);
        Ok(self)
    }

    /// Moves this thread, and whatever it starts from now on, to where mounts are `milliseconds` apart. The store is not.
    pub(crate) fn with_round_trip(mut self, milliseconds: Option<f64>) -> Result<Self> {
        let Some(milliseconds) = milliseconds else { return Ok(self) };
        let one_way =
            Duration::try_from_secs_f64(milliseconds / 2e3).context("bad --round-trip")?;
        leave_network()?;
        ip("tuntap add dev slow mode tun multi_queue")?;
        // Few packets, since every one of them is delayed in user space.
        ip("link set slow mtu 60000 txqueuelen 10000 up")?;
        ip(&format!("address add {}/24 dev slow", REFLECTED[0]))?;
        delay::reflect("slow", one_way)?;
        self.advertise = Some(REFLECTED[1]);
        Ok(self)
    }
}

impl Testbed {
    pub(crate) fn mount_elsewhere(&self, volume: &Volume) -> Result<Worker> {
        let number = self.names_given.fetch_add(1, Ordering::Relaxed);
        let (port, home) = (format!("v{number}"), std::process::id());
        let elsewhere = || {
            leave_network()?;
            ip(&format!("link add eth0 up type veth peer name {port} netns {home}"))?;
            ip(&format!(
                "address add 10.200.{}.{}/16 dev eth0",
                1 + number / 250,
                1 + number % 250
            ))?;
            let mut at_home = Command::new("nsenter");
            at_home.arg(format!("--net=/proc/{home}/ns/net"));
            output(at_home.args(["ip", "link", "set", &port, "master", "br0", "up"]))?;
            self.mount(volume)
        };
        let mount =
            std::thread::scope(|it| it.spawn(elsewhere).join()).expect("a thread panicked")?;
        Ok(Worker { mount, port })
    }
}

impl Worker {
    /// Drops all its packets from now on, so that nobody hears of its end.
    pub(crate) fn unplug(&self) -> Result<()> {
        ip(&format!("link set {} nomaster", self.port))
    }
}

fn leave_network() -> Result<()> {
    // SAFETY: only a table of descriptors is unsafe to unshare.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }
        .context("cannot make a network namespace; run this as root")?;
    ip("link set lo up")
}

fn ip(words: &str) -> Result<()> {
    output(Command::new("ip").args(words.split(' '))).map(drop)
}
