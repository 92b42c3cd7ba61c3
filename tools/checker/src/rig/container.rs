//! A container for the daemons, as a storage plug-in would have: they see only each other's
//! processes, and their mounts propagate out to the programs.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;

use anyhow::Result;
use rustix::mount::{MountPropagationFlags, mount_bind, mount_change};

use crate::process::POLL_INTERVAL;

/// Gives a daemon the `/proc` of its own namespace.
pub(super) const LAUNCHER: [&str; 3] = ["unshare", "--mount-proc", "--propagation=unchanged"];

/// Returns the process-id namespace, which lasts as long as the rig.
pub(super) fn build(scratch: &Path) -> Result<PathBuf> {
    fs::create_dir_all(scratch)?;
    mount_bind(scratch, scratch)?;
    mount_change(scratch, MountPropagationFlags::SHARED)?;
    let keeper =
        Command::new("unshare").args(["--pid", "--fork", "sleep", "infinity"]).spawn()?.id();
    let namespace = PathBuf::from(format!("/proc/{keeper}/ns/pid_for_children"));
    let ours = fs::read_link("/proc/self/ns/pid")?;
    while !fs::read_link(&namespace).is_ok_and(|theirs| theirs != ours) {
        thread::sleep(POLL_INTERVAL);
    }
    Ok(namespace)
}
