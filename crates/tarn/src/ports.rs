//! Taking a port: any of a range, or one that an earlier daemon may still hold.

use std::fmt;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::str::FromStr;
use std::time::Duration;

use tokio::time::{Instant, sleep};

/// Several times as long as a daemon takes to leave a volume, if the store is answering.
const PREDECESSOR_WAIT_MAX: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Where to listen: `IP:PORT`, or `IP:FIRST-LAST`.
#[derive(Clone, Copy)]
pub(crate) struct Ports {
    first: SocketAddr,
    last: Option<u16>,
}

impl Ports {
    pub(crate) fn is_range(self) -> bool {
        self.last.is_some()
    }

    /// Has `bind` take one. It waits for a single port, but for none of a range.
    pub(crate) async fn take<T>(
        self,
        bind: impl AsyncFn(SocketAddr) -> io::Result<T>,
    ) -> io::Result<T> {
        let Some(last) = self.last else { return bind_when_free(|| bind(self.first)).await };
        let (mut address, ports) = (self.first, self.first.port()..=last);
        // Daemons that start together begin at different ports.
        let start = std::process::id() as usize % ports.len();
        for port in ports.clone().cycle().skip(start).take(ports.len()) {
            address.set_port(port);
            // `bind` may first look up a name, which is too slow to do for every port that is taken.
            let outcome = match TcpListener::bind(address).map(drop) {
                Ok(()) => bind(address).await,
                Err(error) => Err(error),
            };
            if !outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::AddrInUse) {
                return outcome;
            }
        }
        Err(io::Error::new(ErrorKind::AddrInUse, format!("all of {self} are in use")))
    }
}

impl From<SocketAddr> for Ports {
    fn from(first: SocketAddr) -> Self {
        Self { first, last: None }
    }
}

impl FromStr for Ports {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "it is not of the form IP:PORT or IP:FIRST-LAST";
        let (first, last) = text.rsplit_once('-').map_or((text, None), |it| (it.0, Some(it.1)));
        let first: SocketAddr = first.parse().map_err(|_| FORM)?;
        let last = last.map(str::parse).transpose().map_err(|_| FORM)?;
        if last.is_some_and(|last| !(1..=last).contains(&first.port())) {
            return Err("a range begins with its lowest port, which cannot be 0");
        }
        Ok(Self { first, last })
    }
}

impl fmt::Display for Ports {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.first)?;
        self.last.iter().try_for_each(|last| write!(formatter, "-{last}"))
    }
}

/// Repeats `bind` for a while if its port is in use.
///
/// A daemon that is told to stop removes its mount at once, but listens until it has left the volume:
/// its peers would take a closed port for a crash. A script that mounts again finds the port taken.
pub(crate) async fn bind_when_free<T>(bind: impl AsyncFn() -> io::Result<T>) -> io::Result<T> {
    let deadline = Instant::now() + PREDECESSOR_WAIT_MAX;
    loop {
        match bind().await {
            Err(error) if error.kind() == ErrorKind::AddrInUse && Instant::now() < deadline => {
                sleep(RETRY_INTERVAL).await;
            }
            outcome => return outcome,
        }
    }
}
