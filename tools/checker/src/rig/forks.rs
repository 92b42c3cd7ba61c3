//! Forks the volume while it is under load and faults, and kills some of those commands. Every fork
//! that was confirmed must stay whole when its ancestors have been cleaned up and destroyed.
//!
//! The forks that are left at the end are also surveyed, and so is a snapshot that was mounted and then
//! deleted early on. Each survey is recorded as if it had run during the command that made its volume. The
//! usual rules then require all that was confirmed before that command, and nothing from after it.

use std::fs;
use std::process::Stdio;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use fastrand::Rng;

use crate::history::{Event, Fault, FaultKind, Outcome, Recorder, Subject, Time, now};
use crate::session::{Machine, Session};
use crate::survey::walk;
use crate::volume::Volume;

const INTERVAL: Duration = Duration::from_secs(4);
/// The minute for which `tarn destroy` says to wait, by a store that counts in whole seconds.
const ABANDONED_AFTER: Duration = Duration::from_secs(62);
/// The forks keep what the load deletes, so only the latest few are kept.
const KEPT_MAX: usize = 3;
/// How many forks are made before the snapshot that stays mounted.
const BEFORE_MOUNTED_SNAPSHOT: u32 = 2;

/// A fork, and what `fsck` first said of its tree.
pub(super) struct Fork {
    volume: Volume,
    tree: Option<String>,
    /// When the command that made it began and ended.
    made: (Time, Time),
}

/// A fork or a snapshot that is mounted, and has yet to be read.
pub(super) struct Mounted<'a> {
    machine: &'a Machine,
    session: Session<'a>,
    number: u32,
    made: (Time, Time),
}

/// Makes forks until `stop` is closed. Any command may be refused while a fault lasts.
pub(super) fn make(
    surveyor: &Machine,
    stop: &Receiver<()>,
    recorder: &Recorder,
    seed: u64,
) -> Result<Vec<Fork>> {
    let parent = &surveyor.volume;
    let named =
        |suffix: String| Volume { url: format!("{}{suffix}", parent.url), ..parent.clone() };
    let (reader, mut snapshot) =
        (Machine { volume: named("@held".into()), ..surveyor.clone() }, None);
    let (mut random, mut forks, mut number) = (Rng::with_seed(seed), Vec::new(), 0);
    while stop.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
        number += 1;
        let began = now();
        if number > BEFORE_MOUNTED_SNAPSHOT
            && snapshot.is_none()
            && parent.run("snapshot", &["held"]).is_ok()
        {
            snapshot = Some(Mounted::new(&reader, (began, now()))?);
            parent.run("snapshot", &["held", "--delete"])?;
        }
        let began = now();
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
            forks.push(Fork::new(volume, began));
        }
        if forks.len() > KEPT_MAX {
            let fork = forks.remove(random.usize(..KEPT_MAX));
            // Only what `fsck` finds counts here, since the store may be down.
            let verdict = fork.check();
            if verdict.as_ref().err().is_none_or(|it| !format!("{it:#}").contains("cannot check")) {
                record(recorder, verdict);
            }
            fork.destroy().ok();
        }
    }
    snapshot.context("no snapshot could be taken")?.survey(recorder)?;
    Ok(forks)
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
pub(super) fn orphan(surveyor: &Machine, forks: &[Fork], recorder: &Recorder) -> Result<()> {
    let parent = &surveyor.volume;
    parent.run("gc", &[])?;
    for line in parent.run("snapshot", &["--list"])?.lines() {
        parent.run("snapshot", &[line.split('\t').next().unwrap_or(line), "--delete"])?;
    }
    if let Err(refusal) = parent.run("destroy", &["--yes"]) {
        // A mount that was killed lately may only have stalled, for all that a command can tell.
        ensure!(format!("{refusal:#}").contains("it is mounted at"), refusal);
        sleep(ABANDONED_AFTER);
        parent.run("destroy", &["--yes"])?;
    }
    for fork in forks {
        record(recorder, fork.check());
        let machine = Machine { volume: fork.volume.clone(), ..surveyor.clone() };
        Mounted::new(&machine, fork.made)?.survey(recorder)?;
    }
    Ok(())
}

impl<'a> Mounted<'a> {
    pub(super) fn new(machine: &'a Machine, made: (Time, Time)) -> Result<Self> {
        fs::remove_dir_all(machine.cache()).ok();
        let number = machine.next_session();
        let session = Session::mount(machine)?;
        let session = session.with_context(|| format!("cannot mount {}", machine.volume.url))?;
        Ok(Self { machine, session, number, made })
    }

    /// For a volume that was chosen only as it was mounted.
    pub(super) fn made_until(self, ended: Time) -> Self {
        Self { made: (self.made.0, ended), ..self }
    }

    /// Reads everything, and moves each call in the history to the time of the volume's making.
    pub(super) fn survey(self, recorder: &Recorder) -> Result<()> {
        walk(self.session)?;
        let (path, (began, ended)) = (self.machine.evidence_file(self.number, "jsonl"), self.made);
        let mut moved = String::new();
        for line in fs::read_to_string(&path)?.lines().filter(|line| !line.is_empty()) {
            let mut event = serde_json::from_str(line)?;
            match &mut event {
                Event::Began { at, .. } => *at = began,
                Event::Ended { at, outcome, .. } => {
                    // No fault that struck while the volume was being made excuses an error now.
                    if let Outcome::Failed(error) = outcome {
                        record(recorder, Err(anyhow!("{}: {error}", self.machine.volume.url)));
                    }
                    *at = ended;
                }
                _ => {}
            }
            moved += &(serde_json::to_string(&event)? + "\n");
        }
        let (kind, label) = (FaultKind::Fork, "fork or snapshot that was surveyed".into());
        recorder.fault(Fault { kind, label, nodes: Vec::new(), began, in_force: began, ended });
        Ok(fs::write(path, moved)?)
    }
}

impl Fork {
    /// One whose command has just ended.
    pub(super) fn new(volume: Volume, began: Time) -> Self {
        Self { made: (began, now()), tree: tree_of(&volume).ok(), volume }
    }

    /// For one whose tree was settled earlier than it was made.
    pub(super) fn made_until(self, ended: Time) -> Self {
        Self { made: (self.made.0, ended), ..self }
    }

    pub(super) fn destroy(self) -> Result<String> {
        self.volume.run("destroy", &["--yes"])
    }

    fn check(&self) -> Result<()> {
        let now = tree_of(&self.volume)?;
        let first = self.tree.as_ref().unwrap_or(&now);
        ensure!(*first == now, "{} had {first}, and now has {now}", self.volume.url);
        Ok(())
    }
}

pub(super) fn tree_of(volume: &Volume) -> Result<String> {
    let report = volume.run("fsck", &["--data"])?;
    Ok(report.lines().find(|line| line.starts_with("Tree:")).context("fsck showed no tree")?.into())
}

pub(super) fn record(recorder: &Recorder, verdict: Result<()>) {
    let detail = verdict.as_ref().err().map(|error| format!("{:.3000}", format!("{error:#}")));
    recorder.inspection(Subject::Fork, verdict.is_ok(), detail.unwrap_or_default());
}
