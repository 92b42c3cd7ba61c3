//! Copies the volume to one target again and again while it is under load and faults, and kills every other command.
//!
//! The target must be sound after each. What the last confirmed command left is forked and detached, and is judged as
//! a fork of the volume that was made during that command.

use std::process::Stdio;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use fastrand::Rng;

use super::forks::{Fork, record, tree_of};
use super::network::HUB_ADDRESS;
use crate::history::{Recorder, now};
use crate::volume::Volume;

const INTERVAL: Duration = Duration::from_secs(1);
const KEPT_MAX: usize = 3;

/// Copies until `stop` is closed. The faults spare the store, so only a copy, which needs a quiet moment, may be refused.
pub(super) fn follow(
    source: &Volume,
    stop: &Receiver<()>,
    recorder: &Recorder,
    seed: u64,
) -> Result<Vec<Fork>> {
    let named = |suffix: &str| Volume { url: format!("{}-{suffix}", source.url), ..source.clone() };
    let (target, listen) = (named("copy"), format!("{HUB_ADDRESS}:0"));
    let arguments = [&target.url, "--listen", &listen];
    let (mut random, mut kept, mut number) = (Rng::with_seed(seed), Vec::new(), 0);
    while stop.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
        let began = now();
        if source.run("copy", &arguments).is_err() {
            continue;
        }
        number += 1;
        let (ended, fork) = (now(), named(&format!("detached-{number}")));
        target.run("fork", &[&fork.url])?;
        fork.run("detach", &[])?;
        kept.push(Fork::new(fork, began).made_until(ended));
        if kept.len() > KEPT_MAX {
            kept.remove(random.usize(..KEPT_MAX)).destroy()?;
        }
        let mut doomed = source.command("copy").args(arguments).stderr(Stdio::null()).spawn()?;
        sleep(Duration::from_millis(random.u64(..2500)));
        doomed.kill()?;
        doomed.wait()?;
        record(recorder, tree_of(&target).map(drop));
    }
    kept.last().context("no copy could be made")?;
    Ok(kept)
}
