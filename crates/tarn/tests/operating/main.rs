//! Seeing and running real mounts, as a platform would.

mod followers;
mod idle;
mod installing;
mod restarting;
mod secrets;
mod status;
mod top;
mod umount;
mod watch;

const TARN: &str = env!("CARGO_BIN_EXE_tarn");
