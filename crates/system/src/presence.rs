//! Telling a mount that has died on this machine from one whose address is wrong, or behind a firewall.
//!
//! Each mount holds a name among the kernel's abstract sockets, which no firewall filters, and which
//! ends with its process however that ends.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::{fs, io};

/// Shows that the mount of `volume` which advertises some address is alive, until it is dropped.
pub(crate) struct Presence(pub(crate) UnixDatagram);

impl Presence {
    pub(crate) fn announce(volume: &str, address: &str) -> io::Result<Self> {
        let taken = |error: io::Error| match error.kind() {
            kind @ io::ErrorKind::AddrInUse => {
                io::Error::new(kind, format!("another mount of this volume advertises {address}"))
            }
            _ => error,
        };
        UnixDatagram::bind_addr(&name(volume, address)?).map(Self).map_err(taken)
    }

    /// False in any doubt.
    pub(crate) fn is_missing(volume: &str, address: &str) -> bool {
        let look = || UnixDatagram::unbound()?.connect_addr(&name(volume, address)?);
        look().is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
    }
}

/// Tells apart the sets of abstract sockets: each network namespace of each boot has its own.
pub(crate) fn namespace() -> io::Result<u64> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let network = fs::metadata("/proc/thread-self/ns/net")?.ino();
    let digest = blake3::hash(format!("{network} {boot}").as_bytes());
    Ok(u64::from_le_bytes(digest.as_bytes().as_chunks().0[0]))
}

/// A digest, since a name holds only 107 bytes.
fn name(volume: &str, address: &str) -> io::Result<SocketAddr> {
    let digest = blake3::hash(format!("{address} {volume}").as_bytes());
    SocketAddr::from_abstract_name(format!("tarn/{digest}"))
}
