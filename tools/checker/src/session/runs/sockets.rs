//! The observer's end of each channel that is a socket.

use std::io;
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;

use anyhow::Result;

use super::STRAGGLING;
use super::ear::Ear;
use crate::history::Channel;
use crate::process::wait_until;

/// The rig's name server.
pub(crate) const RESOLVER: &str = "127.0.0.53";
const DNS_HEADER: usize = 12;

/// Returns the address that the run's program needs.
pub(super) fn listen(channel: Channel, path: &Path, ear: &Ear) -> Result<String> {
    match channel {
        Channel::TcpOut | Channel::Connects => {
            let listener = TcpListener::bind("127.0.0.1:0")?;
            listener.set_nonblocking(true)?;
            let (address, mut count) = (listener.local_addr()?, 0);
            ear.keep_hearing(move |ear| {
                ear.hear_lines(listener.accept()?.0);
                if channel == Channel::Connects {
                    count += 1;
                    ear.hear(&count.to_string());
                }
                Ok(())
            });
            return Ok(address.to_string());
        }
        Channel::Udp => {
            let socket = UdpSocket::bind("127.0.0.1:0")?;
            socket.set_nonblocking(true)?;
            let (address, mut byte) = (socket.local_addr()?, [0]);
            ear.keep_hearing(move |ear| {
                socket.recv(&mut byte).map(|_| ear.hear(&byte[0].to_string()))
            });
            return Ok(address.to_string());
        }
        Channel::Dns => {
            // The last run's observer may still have the port.
            wait_until(STRAGGLING, || {
                UdpSocket::bind((RESOLVER, 53)).and_then(|it| serve_names(it, ear)).is_ok()
            });
        }
        Channel::UnixOut => {
            let listener = UnixListener::bind(path)?;
            listener.set_nonblocking(true)?;
            ear.keep_hearing(move |ear| listener.accept().map(|(it, _)| ear.hear_lines(it)));
        }
        _ => {}
    }
    Ok(path.display().to_string())
}

/// Hears the first label of each question, and answers that there is no such name.
fn serve_names(socket: UdpSocket, ear: &Ear) -> io::Result<()> {
    socket.set_nonblocking(true)?;
    ear.keep_hearing(move |ear| {
        let mut packet = [0; 512];
        let (length, asker) = socket.recv_from(&mut packet)?;
        ear.hear(&String::from_utf8_lossy(&packet[DNS_HEADER + 1..][..packet[DNS_HEADER].into()]));
        (packet[2], packet[3]) = (0x81, 0x83);
        socket.send_to(&packet[..length], asker).map(drop)
    });
    Ok(())
}

/// Calls the run's program, if it is the one that listens.
pub(super) fn connect(channel: Channel, address: &str, ear: &Ear) {
    let connected = match channel {
        Channel::TcpIn => TcpStream::connect(address).map(|stream| ear.hear_lines(stream)),
        Channel::UnixIn => UnixStream::connect(address).map(|stream| ear.hear_lines(stream)),
        _ => Ok(()),
    };
    if let Err(error) = connected {
        ear.hear(&format!("cannot connect to {address}: {error}"));
    }
}
