//! Several mounts that write one file. A cold mount checks every byte afterwards.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};

use super::{Trial, timed};
use crate::workspace::MEBIBYTE;
use crate::{files, parallel};

const PERIOD: Duration = Duration::from_secs(5);

/// What one writer did: how many calls it made, and how long the slowest took.
type Tally = (usize, Duration);

/// Makes calls for `PERIOD`, numbered from zero.
fn repeat(mut call: impl FnMut(usize) -> Result<()>) -> Result<Tally> {
    let (start, mut count, mut longest) = (Instant::now(), 0, Duration::ZERO);
    while start.elapsed() < PERIOD {
        let began = Instant::now();
        call(count)?;
        (count, longest) = (count + 1, longest.max(began.elapsed()));
    }
    Ok((count, longest))
}

/// The time includes the closes, so that what is counted is durable.
fn report(trial: &Trial, what: &str, (tallies, seconds): &(Vec<Tally>, f64)) {
    let calls: usize = tallies.iter().map(|it| it.0).sum();
    let longest = tallies.iter().map(|it| it.1).max().unwrap_or_default();
    trial.column.add(what, "/s", calls as f64 / seconds);
    trial.column.add(&format!("longest of the {what}"), "ms", longest.as_secs_f64() * 1e3);
}

pub(super) fn log(trial: &Trial) -> Result<()> {
    const MOUNTS: usize = 25;
    let record = |mount: usize, serial: usize| format!("{mount:2} {serial:96}\n");
    let volume = trial.testbed.create_empty_volume(trial.target)?;
    let outcome = trial.with_mounts(&volume, MOUNTS, |mounts| {
        files::write(&mounts[0].root.join("log"), b"")?;
        let append = |&mount: &usize| {
            let mut log = File::options().append(true).open(mounts[mount].root.join("log"))?;
            let tally = repeat(|serial| Ok(log.write_all(record(mount, serial).as_bytes())?))?;
            files::close(log)?;
            Ok(tally)
        };
        timed(|| parallel::all(0..MOUNTS, append))
    })?;
    report(trial, "appends of 100 bytes", &outcome);
    trial.with_mounts(&volume, 1, |mounts| {
        let mut counts = [0; MOUNTS];
        for line in fs::read_to_string(mounts[0].root.join("log"))?.split_inclusive('\n') {
            let mount = (0..MOUNTS).find(|&mount| line.starts_with(&format!("{mount:2} ")));
            let Some(mount) = mount.filter(|&it| line == record(it, counts[it])) else {
                bail!("a record is torn or out of order: {line:?}");
            };
            counts[mount] += 1;
        }
        ensure!(counts.into_iter().eq(outcome.0.iter().map(|it| it.0)), "records are missing");
        Ok(())
    })
}

/// Each of two mounts writes its own half of a file, round and round.
pub(super) fn halves(trial: &Trial) -> Result<()> {
    const HALF: usize = 256 * MEBIBYTE;
    let noise = trial.choices.noise(0, 2 * MEBIBYTE);
    for (what, size) in [("writes of 4 KiB", 4096), ("writes of 1 MiB", MEBIBYTE)] {
        let block = |mount: usize, serial: usize| &noise[(2 * serial + mount) % MEBIBYTE..][..size];
        let offset = |mount: usize, serial: usize| (mount * HALF + serial * size % HALF) as u64;
        let volume = trial.testbed.create_empty_volume(trial.target)?;
        let outcome = trial.with_mounts(&volume, 2, |mounts| {
            files::write(&mounts[0].root.join("file"), b"")?;
            let write = |&mount: &usize| {
                let file = File::options().write(true).open(mounts[mount].root.join("file"))?;
                let tally =
                    repeat(|it| Ok(file.write_all_at(block(mount, it), offset(mount, it))?))?;
                files::close(file)?;
                Ok(tally)
            };
            timed(|| parallel::all(0..2, write))
        })?;
        report(trial, what, &outcome);
        trial.with_mounts(&volume, 1, |mounts| {
            let (file, mut found) = (File::open(mounts[0].root.join("file"))?, vec![0; size]);
            for (mount, &(count, _)) in outcome.0.iter().enumerate() {
                for serial in count.saturating_sub(HALF / size)..count {
                    file.read_exact_at(&mut found, offset(mount, serial))?;
                    ensure!(found == block(mount, serial), "mount {mount} lost write {serial}");
                }
            }
            Ok(())
        })?;
        volume.discard()?;
    }
    Ok(())
}
