//! Tasks that no hint foretold, on a fresh volume and on one that has been edited for long.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::Trial;
use crate::process::output;
use crate::testbed::{Target, Volume};
use crate::workspace::{MEBIBYTE, SmallFile};
use crate::{files, parallel};

const VISITS: usize = 16;
const WINDOW: Duration = Duration::from_secs(40);
const EDITED_PERCENT: usize = 2;

/// As a program loads its modules: some of the files of three packages, in no order.
pub(super) fn unforeseen(trial: &Trial) -> Result<()> {
    let (all, mut choices) = (dependencies(trial), trial.choices.clone());
    let mut files = Vec::new();
    for _ in 0..3 {
        let package = package(&all, choices.below(30));
        files.extend((0..trial.scaled(300)).map(|_| package[choices.below(package.len())]));
    }
    read_cold(trial, &fresh_volume(trial)?, &files, "")
}

pub(super) fn aged(trial: &Trial) -> Result<()> {
    let (mut all, mut choices) = (dependencies(trial), trial.choices.clone());
    let (volume, number) = (fresh_volume(trial)?, choices.below(30));
    read_cold(trial, &fresh_volume(trial)?, &package(&all, number), "fresh: ")?;
    let before = trial.testbed.traffic(&volume)?;
    for _ in 0..VISITS {
        let mut edited = Vec::new();
        for file in &mut all {
            if choices.below(100) < EDITED_PERCENT {
                file.text = choices.small_text();
                edited.push(&*file);
            }
        }
        trial.with_mounts(&volume, 1, |mounts| {
            parallel::map(&edited, 64, |file| {
                let (root, path) = (&mounts[0].root, format!("{}.new", file.path));
                SmallFile { path: path.clone(), text: file.text.clone() }.create(root)?;
                Ok(fs::rename(root.join(path), root.join(&file.path))?)
            })
        })?;
    }
    if let Some(traffic) = trial.testbed.traffic_since(&volume, before)? {
        traffic.report(&trial.column, "the visits: ");
    }
    let files = package(&all, number);
    if !matches!(trial.target, Target::Tarn | Target::Baseline) {
        return read_cold(trial, &volume, &files, "aged: ");
    }
    // A fork's reads leave the volume no hint.
    read_fork(trial, (&trial.testbed.fork_volume(&volume)?, &volume), &files, "aged: ")?;
    let ((), seconds) =
        super::timed(|| output(&mut trial.testbed.command_on("gc", &volume)?).map(drop))?;
    trial.column.add("gc", "s", seconds);
    read_cold(trial, &volume, &files, "collected: ")
}

/// Each visit builds all the outputs again. The history has a short window, in place of a wait of two days.
pub(super) fn paused(trial: &Trial) -> Result<()> {
    let Trial { testbed, column, choices, .. } = trial;
    if !matches!(trial.target, Target::Tarn | Target::Baseline) {
        return Ok(());
    }
    let volume = testbed.name_volume(trial.target)?;
    output(testbed.command_on("create", &volume)?.arg(format!("--keep={}s", WINDOW.as_secs())))?;
    let outputs = Vec::from_iter(0..trial.workspace.large_file_mb / 2);
    let content = |visit, number| {
        choices.noise((visit * outputs.len() + number) * 2 * MEBIBYTE, 2 * MEBIBYTE)
    };
    for visit in 0..VISITS {
        trial.with_mounts(&volume, 1, |mounts| {
            let write = |number: &usize| {
                Ok(files::write(
                    &mounts[0].root.join(number.to_string()),
                    &content(visit, *number),
                )?)
            };
            parallel::map(&outputs, 8, write)
        })?;
    }
    std::thread::sleep(WINDOW);
    let report = |when: &str| {
        let status = output(testbed.command_on("status", &volume)?.arg("--json"))?;
        let sizes = &serde_json::from_str::<serde_json::Value>(&status)?["at_last_checkpoint"];
        for name in ["stored", "reclaimable"] {
            let ratio = sizes[format!("{name}_bytes")].as_f64().zip(sizes["live_bytes"].as_f64());
            column.extend(
                &format!("{when}: {name} over live"),
                "",
                ratio.map(|(bytes, live)| bytes / live),
            );
        }
        anyhow::Ok(())
    };
    report("expired")?;
    output(&mut testbed.command_on("gc", &volume)?)?;
    report("collected")?;
    trial.with_mounts(&volume, 1, |mounts| {
        let is_right = |number: &usize| {
            Ok(fs::read(mounts[0].root.join(number.to_string()))? == content(VISITS - 1, *number))
        };
        ensure!(
            !parallel::map(&outputs, 8, is_right)?.contains(&false),
            "an output has wrong bytes"
        );
        Ok(())
    })
}

/// A volume that has no hint, since nothing has read it.
fn fresh_volume(trial: &Trial) -> Result<Volume> {
    trial.testbed.create_volume(trial.target, &trial.testbed.workspace_source()?)
}

fn dependencies(trial: &Trial) -> Vec<SmallFile> {
    (0..trial.workspace.dependency_files()).map(|index| trial.workspace.dependency(index)).collect()
}

/// The files of a direct dependency and of those inside it, in the order of their paths.
fn package(all: &[SmallFile], number: usize) -> Vec<&SmallFile> {
    let prefix = format!("deps/package{number}/");
    let mut files = Vec::from_iter(all.iter().filter(|file| file.path.starts_with(&prefix)));
    files.sort_by_key(|file| &file.path);
    files
}

fn read_cold(trial: &Trial, volume: &Volume, files: &[&SmallFile], prefix: &str) -> Result<()> {
    read_fork(trial, (volume, volume), files, prefix)
}

/// Counts the traffic of the `volume` that stores what the `fork` has.
fn read_fork(
    trial: &Trial,
    (fork, volume): (&Volume, &Volume),
    files: &[&SmallFile],
    prefix: &str,
) -> Result<()> {
    let Trial { testbed, column, .. } = trial;
    let before = testbed.traffic(volume)?;
    trial.with_mounts(fork, 1, |mounts| {
        let ((), seconds) =
            super::timed(|| files.iter().try_for_each(|it| it.verify(&mounts[0].root)))?;
        column.add(&format!("{prefix}time"), "s", seconds);
        // What the task has set off counts too.
        let mut traffic = testbed.traffic_since(volume, before)?;
        while let Some(earlier) = traffic {
            std::thread::sleep(Duration::from_millis(500));
            traffic = testbed.traffic_since(volume, before)?;
            if traffic.is_none_or(|now| now.bytes_out < earlier.bytes_out + 100_000) {
                column.add(&format!("{prefix}GETs"), "", earlier.get as f64);
                column.add(&format!("{prefix}fetched"), "MB", earlier.bytes_out as f64 / 1e6);
                break;
            }
        }
        Ok(())
    })?;
    let opened: usize = files.iter().map(|file| file.text.len()).sum();
    column.add(&format!("{prefix}opened"), "MB", opened as f64 / 1e6);
    Ok(())
}
