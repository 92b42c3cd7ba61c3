//! How commands reach a mount's daemon: a Unix socket, named after the mount's device number.
//!
//! A client sends one line that says what it wants. Only root and the mount's owner are heard.

mod client;
mod server;

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

pub(crate) use client::Daemon;
pub(crate) use server::Control;

/// Asks to be told how the daemon ends: [`SAVED`], or a failure.
const AWAIT_EXIT: &str = "await-exit";
/// May follow [`AWAIT_EXIT`], and has the effect of SIGTERM on whichever daemon has taken the connection.
const STOP: &str = "stop";
const SAVED: &str = "saved";
/// Followed by the directory that the client has unmounted, as JSON. It asks the daemon to leave its own
/// directory too. The answer is empty unless that has failed.
const VACATE: &str = "vacate ";
/// Answered with [`SEND`], upon which the client sends the descriptor of the new program. The daemon then ends, or
/// says why it goes on.
const UPGRADE: &str = "upgrade";
const SEND: u8 = b'>';
/// Followed by the variables that hold new keys for the store, as JSON. The answer is whether they are new, or a failure.
const KEYS: &str = "keys ";
/// Asks for the daemon's [`Identity`], once it serves.
const IDENTIFY: &str = "identify";

/// Which process a daemon is, and which file it runs.
#[derive(Serialize, Deserialize)]
pub(crate) struct Identity {
    pub(crate) pid: u32,
    pub(crate) program: Option<(u64, u64)>,
}

/// It depends on no variable, since the daemon and the command may not share an environment.
pub(crate) fn socket_folder(user: u32) -> PathBuf {
    let runtime = if user == 0 { "/run".to_owned() } else { format!("/run/user/{user}") };
    match Path::new(&runtime) {
        runtime if runtime.is_dir() => runtime.join("tarn"),
        _ => format!("/tmp/tarn-{user}").into(),
    }
}
