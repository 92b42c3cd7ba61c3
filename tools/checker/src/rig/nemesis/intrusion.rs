//! A stranger at the steward's port, who holds connections open and sends nonsense.

use std::collections::VecDeque;
use std::io::Write;
use std::net::TcpStream;
use std::thread::sleep;
use std::time::{Duration, Instant};

use fastrand::Rng;

const CONNECTIONS_MAX: usize = 300;
const PATIENCE: Duration = Duration::from_millis(200);
/// The start of a TLS handshake record of the greatest length.
const GREETING: [u8; 5] = [22, 3, 1, 0x40, 0];

pub(super) fn intrude(address: &str, seconds: u64, random: &mut Rng) {
    let Ok(address) = address.parse() else { return };
    let (started, mut held) = (Instant::now(), VecDeque::new());
    while started.elapsed().as_secs() < seconds {
        if let Ok(mut connection) = TcpStream::connect_timeout(&address, PATIENCE) {
            let mut bytes = if random.bool() { GREETING.to_vec() } else { Vec::new() };
            bytes.extend((0..random.usize(..20_000)).map(|_| random.u8(..)));
            // Being turned away is the right answer.
            connection.set_nonblocking(true).and_then(|()| connection.write_all(&bytes)).ok();
            held.push_front(connection);
            held.truncate(CONNECTIONS_MAX);
        }
        sleep(Duration::from_millis(5));
    }
}
