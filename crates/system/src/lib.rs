//! The real machine behind `tarn_host`: its clocks, its randomness and TLS between mounts.

mod address;
mod advertisement;
mod annex;
mod framing;
mod host;
mod identity;
mod listener;
mod network;
mod presence;

pub use host::SystemHost;
pub use network::TlsNetwork;
