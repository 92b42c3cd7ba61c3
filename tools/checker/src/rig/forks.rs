//! Forks the volume while it is under load and faults, and kills some of those commands. Every fork
//! that was confirmed must stay whole when its ancestors have been cleaned up and destroyed.

use std::process::Stdio;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;

use crate::history::{Recorder, Subject};
use crate::volume::Volume;

const INTERVAL: Duration = Duration::from_secs(4);
/// The forks keep what the load deletes, so only the latest few are kept.
const KEPT_MAX: usize = 3;

/// A fork, and what `fsck` first said of its tree.
pub(super) struct Fork {
    volume: Volume,
    tree: Option<String>,
}

/// Makes forks until `stop` is closed. Any command may be refused while a fault lasts.
pub(super) fn make(
    parent: &Volume,
    stop: &Receiver<()>,
    recorder: &Recorder,
    seed: u64,
) -> Vec<Fork> {
    let (mut random, mut forks, mut number) = (Rng::with_seed(seed), Vec::new(), 0);
    while stop.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
        number += 1;
        let named =
            |suffix: String| Volume { url: format!("{}{suffix}", parent.url), ..parent.clone() };
        let (volume, name) = (named(format!("-fork-{number}")), number.to_string());
        let made = match number % 3 {
            0 => interrupt(parent, &volume, &mut random),
            1 => parent.run("fork", &[&volume.url]),
            _ => parent.run("snapshot", &[&name]).and_then(|_| {
                let made = named(format!("@{name}")).run("fork", &[&volume.url]);
                parent.run("snapshot", &[&name, "--delete"]).ok();
                made
            }),
        };
        if made.is_ok() {
            forks.push(Fork { tree: tree_of(&volume).ok(), volume });
        }
        if forks.len() > KEPT_MAX {
            let fork = forks.remove(random.usize(..KEPT_MAX));
            // Only what `fsck` finds counts here, since the store may be down.
            let verdict = fork.check();
            if verdict.as_ref().err().is_none_or(|it| !format!("{it:#}").contains("cannot check")) {
                record(recorder, verdict);
            }
            fork.volume.run("destroy", &["--yes"]).ok();
        }
    }
    forks
}

/// Succeeds if the command was killed too late to stop it.
fn interrupt(parent: &Volume, fork: &Volume, random: &mut Rng) -> Result<String> {
    let mut command = parent.command("fork").arg(&fork.url).stderr(Stdio::null()).spawn()?;
    sleep(Duration::from_millis(random.u64(..600)));
    command.kill()?;
    command.wait()?;
    fork.run("status", &[])
}

/// Collects and destroys the parent, and then checks its forks.
pub(super) fn orphan(parent: &Volume, forks: &[Fork], recorder: &Recorder) -> Result<()> {
    parent.run("gc", &[])?;
    for line in parent.run("snapshot", &["--list"])?.lines() {
        parent.run("snapshot", &[line.split('\t').next().unwrap_or(line), "--delete"])?;
    }
    parent.run("destroy", &["--yes"])?;
    forks.iter().for_each(|fork| record(recorder, fork.check()));
    Ok(())
}

impl Fork {
    fn check(&self) -> Result<()> {
        let now = tree_of(&self.volume)?;
        let first = self.tree.as_ref().unwrap_or(&now);
        ensure!(*first == now, "{} had {first}, and now has {now}", self.volume.url);
        Ok(())
    }
}

fn tree_of(volume: &Volume) -> Result<String> {
    let report = volume.run("fsck", &["--data"])?;
    Ok(report.lines().find(|line| line.starts_with("Tree:")).context("fsck showed no tree")?.into())
}

fn record(recorder: &Recorder, verdict: Result<()>) {
    let detail = verdict.as_ref().err().map(|error| format!("{:.3000}", format!("{error:#}")));
    recorder.inspection(Subject::Fork, verdict.is_ok(), detail.unwrap_or_default());
}
