//! Seeing and running real mounts, as a platform would.

mod agent;
mod csi;
mod followers;
mod idle;
mod installing;
mod list;
mod reports;
mod restarting;
mod secrets;
mod status;
mod top;
mod umount;
mod watch;

const TARN: &str = env!("CARGO_BIN_EXE_tarn");
