//! What forks store, over the bytes that they have written and still use.

use std::fs;

use anyhow::{Context, Result, ensure};

use crate::files;
use crate::process::output;
use crate::seeded::Seeded;
use crate::testbed::{Testbed, Volume};

const OUTPUT_BYTES: usize = 4 << 20;
const BUILDS_PER_SESSION: usize = 3;
const SESSIONS: usize = 4;

pub(super) fn run(testbed: &Testbed, template: &Volume) -> Result<()> {
    let column = testbed.figures.column("stored over live, history apart", template.target.name());
    let fork = testbed.fork_volume(template)?;
    for session in 0..SESSIONS {
        build(testbed, &fork, session, 1)?;
        column.add("one fork, with a build in each session", "", stored(testbed, &fork)?);
    }
    // A fork's pin keeps all that its parent stored, even once that has been destroyed.
    let (mut fork, mut in_chain) = (template.clone(), 0.0);
    for session in 0..SESSIONS {
        fork = testbed.fork_volume(&fork)?;
        build(testbed, &fork, session, BUILDS_PER_SESSION)?;
        let own = stored(testbed, &fork)?;
        in_chain += own;
        column.add("a new fork, after three builds", "", own);
        column.add("a chain of such forks, together", "", in_chain);
    }
    Ok(())
}

/// One session, which replaces the same output `builds` times.
fn build(testbed: &Testbed, fork: &Volume, session: usize, builds: usize) -> Result<()> {
    let contents = |build| {
        Seeded::new(testbed.workspace.seed, &format!("{session}/{build}")).noise(0, OUTPUT_BYTES)
    };
    let mount = testbed.mount(fork)?;
    (1..=builds)
        .try_for_each(|build| files::write(&mount.root.join("output"), &contents(build)))?;
    mount.unmount()?;
    let mount = testbed.mount(fork)?;
    ensure!(fs::read(mount.root.join("output"))? == contents(builds), "the output is wrong");
    mount.unmount()
}

/// What lies under the fork's own prefix, as a multiple of the output.
fn stored(testbed: &Testbed, fork: &Volume) -> Result<f64> {
    let report = output(testbed.command_on("fsck", fork)?.arg("--json"))?;
    let report: serde_json::Value = serde_json::from_str(&report)?;
    let bytes = |name: &str| report[name].as_f64().context("fsck has not told a size");
    Ok((bytes("stored_bytes")? - bytes("history_bytes").unwrap_or(0.0)) / OUTPUT_BYTES as f64)
}
